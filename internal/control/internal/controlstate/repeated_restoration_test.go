package controlstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

func restoreCopy(format clustermap.FormatVersion, now time.Time) *State {
	copied := State{Map: &clustermap.Map{Epoch: 5, FormatVersion: format}, LastEpoch: 5, Settings: &settings.Settings{}}
	entry := copied.BuildRestoration(Restoration{Map: copied.Map, Settings: copied.Settings, Time: now}, nil)
	restored, _ := copied.ApplyCommand(&entry)
	return restored
}

func TestLaterRestorationOfOneCopyUsesHigherNumbers(t *testing.T) {
	firstTime := time.Unix(1e9, 0)
	first, second := restoreCopy(clustermap.FormatVersion6, firstTime), restoreCopy(clustermap.FormatVersion6, firstTime.Add(time.Hour))
	require.Equal(t, first.LastEpoch+3600, second.LastEpoch)
	require.Equal(t, first.LastBucketID+3600, second.LastBucketID)
	require.Equal(t, first.Version+3600, second.Version)
	require.Equal(t, first.Settings.Revision+3600, second.Settings.Revision)
	require.Equal(t, first.Map.LastIDs.Run+3600, second.Map.LastIDs.Run)
	require.Equal(t, first.Map.LastIDs.Drive+3600, second.Map.LastIDs.Drive)
	require.True(t, second.Settings.HasDiscarded(first.Settings))
}

func TestRestorationAtFormatVersion5HasNoSkip(t *testing.T) {
	restored := restoreCopy(clustermap.FormatVersion5, time.Unix(1e9, 0))
	require.EqualValues(t, 5+maxUnseenChanges, restored.LastEpoch)
	require.False(t, restored.IsRestorationUnconfirmed)
}
