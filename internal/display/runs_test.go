package display

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/control"
)

func TestFailureTableNamesAnUpload(t *testing.T) {
	require.Contains(t, fmt.Sprint(TabulateFailures([]admin.Failure{{UploadID: "0123"}}).Rows), "upload 0123")
}

func TestReportDoesNotShowUncheckedVersionsAsVerified(t *testing.T) {
	var run control.RunStatus
	require.NoError(t, json.Unmarshal([]byte(`{"drain": {"runs": [{}, {}], "moved": {"versions": 15},
		"unchecked_after_override": {"versions": 6}}}`), &run))
	report := DescribeRunReport(run)
	require.Regexp(t, `Moved and verified\D+9\D.*Unchecked after an override\D+6\D`, fmt.Sprint(report.Account.Rows))
	require.Contains(t, fmt.Sprint(report.Verdict), "may be lost")
}

func TestRunNamesTheBytesInFlightThatItsProgressIncludes(t *testing.T) {
	run := control.RunStatus{TotalBytes: 12 << 30, InFlightBytes: 2 << 30}
	require.Contains(t, ListRunStatistics(run), Statistic{"Bytes", "0 B of 12 GiB moved, 2.0 GiB in flight"})
}
