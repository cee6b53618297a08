package cli

import (
	"encoding/csv"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/control"
)

func TestKeysOfLostVersionsStayText(t *testing.T) {
	losses := setLosses{Restores: []archive.Report{{Set: 1, IsChecked: true}}, Abandonment: &control.AbandonedSet{SlotRanges: []string{"0-9"}}}
	keys := []string{"=cmd()", "-1+2", "@sum", "\t=1", "a,\"b\"\r\nc", "\x1b[2J", "plus+ and space", "é"}
	for _, key := range keys {
		losses.Versions = append(losses.Versions, archive.LostVersion{Bucket: "masters", Key: key, VersionID: "id"})
	}
	var output strings.Builder
	require.NoError(t, (&printer{output: &output}).writeLossesAsCSV(losses))
	rows, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
	require.NoError(t, err)
	for index, row := range rows[len(rows)-len(keys):] {
		require.NotRegexp(t, `^[=+\-@\t\r]`, row[2])
		require.NotRegexp(t, `^[=+\-@\t\r]`, row[3])
		key, err := url.PathUnescape(row[3])
		require.NoError(t, err)
		require.Equal(t, keys[index], key)
	}
	(&printer{output: &output}).printLosses(1, losses)
	require.NotContains(t, output.String(), "\x1b")
}
