package controlstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestKnownIssueSecondRestorationOfOneCopyRepeatsItsEpochs(t *testing.T) {
	copied := State{Map: &clustermap.Map{Epoch: 5, FormatVersion: clustermap.NewestFormatVersion}, LastEpoch: 5, Settings: &settings.Settings{}}
	restoreCopy := func(now time.Time) clustermap.Epoch {
		entry := copied.BuildRestoration(Restoration{Map: copied.Map, Settings: copied.Settings, Time: now}, nil)
		restored, _ := copied.ApplyCommand(&entry)
		return restored.LastEpoch
	}
	var violation error
	if first, second := restoreCopy(time.Unix(1e9, 0)), restoreCopy(time.Unix(1e9, 0).Add(time.Hour)); second <= first {
		violation = fmt.Errorf("the later override continues at epoch %d, and the sets have seen %d from the earlier one", second, first)
	}
	knownissue.ExpectFailure(t, "bug-second-control-override-repeats-numbers.md", violation)
}
