package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/display"
)

// `node check` refers to this column for the end of a rebuild.
func TestScrubStatusShowsARebuildBesideOtherConditions(t *testing.T) {
	require.Equal(t, "full", display.DescribeRedundancy(admin.ScrubStatus{}))
	require.Equal(t, "1 drives offline", display.DescribeRedundancy(admin.ScrubStatus{OfflineDrives: 1}))
	require.Contains(t, display.DescribeRedundancy(admin.ScrubStatus{OfflineDrives: 1, Rebuilding: true, PendingExtents: 3}),
		"1 drives offline; rebuilding: 3 extents queued")
	require.Contains(t, display.DescribeRedundancy(admin.ScrubStatus{UnrecoverableExtents: 2, Rebuilding: true, PendingExtents: 3}),
		"2 extents are unrecoverable; rebuilding: 3 extents queued")
}

func TestScrubStatusDoesNotCallUnrecoverableExtentsARebuild(t *testing.T) {
	require.Equal(t, "2 extents are unrecoverable",
		display.DescribeRedundancy(admin.ScrubStatus{UnrecoverableExtents: 2, Rebuilding: true, PendingExtents: 2}))
}
