package catalogserver_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestSetServesNothingUntilItsLogIsRaised(t *testing.T) {
	for name, sendRequest := range map[string]func(*fixture){
		"write": func(f *fixture) { f.putVersion("key", "") },
		"read":  func(f *fixture) { f.requireBody("key", catalog.Selector{}, "body") },
		"query": func(f *fixture) { f.getTally(1) },
	} {
		runWithFixture(t, 1, func(t *testing.T, f *fixture) {
			f.putVersion("key", "body")
			leader := f.WaitForLeader(1).Set
			synctest.Wait()
			leader.GetTestHooks().SetFormatVersion(clustermap.FormatVersion3)
			_, err := leader.DropExtents(t.Context(), nil)
			require.ErrorContains(t, err, "has not been raised from format version 3")

			position := leader.GetSummary().Position
			sendRequest(f)
			require.Greater(t, leader.GetSummary().Position, position, "the %s was served before the raise", name)
			if name == "write" {
				require.Equal(t, position+2, leader.GetSummary().Position)
			}
		})
	}
}
