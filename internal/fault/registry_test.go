package fault

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReportKeepsItsStartTimeUntilCleared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var registry Registry
		startTime := time.Now()
		registry.SetReport(Report{Kind: "full", Subject: "/b", Cause: "first"})
		time.Sleep(time.Minute)
		registry.SetReport(Report{Kind: "full", Subject: "/b", Cause: "second"})
		registry.SetReport(Report{Kind: "full", Subject: "/a"})
		require.Equal(t, []Report{
			{Kind: "full", Subject: "/a", StartTime: time.Now()},
			{Kind: "full", Subject: "/b", Cause: "second", StartTime: startTime},
		}, registry.ListReports())

		registry.ClearReport("full", "/b")
		require.Len(t, registry.ListReports(), 1)
	})
}
