package policy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// settingsLog decides requests and applies their entries.
type settingsLog struct {
	*controlstate.State
	decider SettingsDecider
}

func newSettingsLog(format clustermap.FormatVersion) *settingsLog {
	return &settingsLog{&controlstate.State{Map: &clustermap.Map{FormatVersion: format}, Settings: &settings.Settings{}}, NewSettingsDecider()}
}

// execute returns the reason for a refusal, or "".
func (l *settingsLog) execute(request controlstate.LeaderRequest) string {
	entry, err := l.decider.DecideChange(l.State, request, TierScan{}, controlstate.Operation{})
	if err != nil {
		return err.Error()
	} else if entry.Settings == nil {
		return entry.Operation.Message
	}
	l.State, _ = l.ApplyCommand(&entry)
	return ""
}

func (l *settingsLog) createBucket(bucket clustermap.Bucket) string {
	return l.execute(controlstate.LeaderRequest{Request: controlstate.Request{Kind: controlstate.KindBucketCreate}, Bucket: &bucket})
}

func (l *settingsLog) updateBucket(bucket clustermap.Bucket) string {
	return l.execute(controlstate.LeaderRequest{Request: controlstate.Request{Kind: controlstate.KindBucketUpdate, Name: bucket.Name},
		Bucket: &bucket, ExpectedBucket: l.Settings.GetBucket(bucket.Name), ExpectedRevision: settings.Buckets.GetRevision(l.Settings, bucket.Name)})
}

func (l *settingsLog) createKey(id string, prefixes ...string) string {
	return l.execute(controlstate.LeaderRequest{Request: controlstate.Request{Kind: controlstate.KindKeyCreate,
		Key: clustermap.AccessKey{ID: id, Secret: "long-enough", Permission: clustermap.PermissionRead, Prefixes: prefixes}}})
}

func TestBucketThatFillsTheSettingsBlocksNoOperatorCommand(t *testing.T) {
	for format, countBytes := range map[clustermap.FormatVersion]func(*settings.Settings) int{
		clustermap.FormatVersion4: countDocumentBytes, clustermap.FormatVersion5: (*settings.Settings).CountBytes,
	} {
		l := newSettingsLog(format)
		l.decider.maxBytes = MaxDocumentBytes
		setTagLength := func(length int) string {
			return l.updateBucket(clustermap.Bucket{Name: "large", Tags: []clustermap.Pair{{Value: strings.Repeat("x", length)}}})
		}
		require.Empty(t, l.createKey("second")+l.createBucket(clustermap.Bucket{Name: "large"})+setTagLength(0))
		require.Empty(t, l.createBucket(clustermap.Bucket{Name: "imported", Import: &clustermap.Import{State: clustermap.ImportStopped}}))
		maxLength := MaxDocumentBytes - 1 - countBytes(l.Settings)
		require.Contains(t, setTagLength(maxLength+1), "limited to 8 MiB")
		require.Empty(t, setTagLength(maxLength))

		require.Empty(t, l.createKey("third"))
		for _, request := range []controlstate.Request{
			{Kind: controlstate.KindPause}, {Kind: controlstate.KindSessionEnd, Name: "session"}, {Kind: controlstate.KindKeyRevoke, Name: "second"},
			{Kind: controlstate.KindTierAdd, Tier: clustermap.Tier{Name: "cold", Endpoint: "http://tier.invalid", Bucket: "b", AccessKey: "a", SecretKey: "s"}},
		} {
			require.Empty(t, l.execute(controlstate.LeaderRequest{Request: request}), request.Kind)
		}
		require.Empty(t, l.updateBucket(clustermap.Bucket{Name: "imported", Import: &clustermap.Import{State: clustermap.ImportFinished}}))
		require.Empty(t, setTagLength(maxLength-1), "a bucket may shrink while the settings exceed their limit")
		require.Contains(t, setTagLength(maxLength), "limited to 8 MiB")
		require.Contains(t, l.createKey("oversized", slices.Repeat([]string{strings.Repeat("p", 1024)}, 1024)...), "limited to 9 MiB")
	}
}

func TestLimitOfTheDocumentEndsWithFormatVersion4(t *testing.T) {
	l := newSettingsLog(clustermap.FormatVersion4)
	require.Empty(t, l.createBucket(settingstest.NewLargeBucket(1, MaxDocumentBytes*3/4)))
	require.Contains(t, l.createBucket(settingstest.NewLargeBucket(2, MaxDocumentBytes*3/4)), "limited to 8 MiB")
	l.Map = &clustermap.Map{FormatVersion: clustermap.FormatVersion5}
	require.Empty(t, l.createBucket(settingstest.NewLargeBucket(2, MaxDocumentBytes*3/4)))
}

func TestKeysLeaveEverySetRoomForAllBuckets(t *testing.T) {
	l := newSettingsLog(clustermap.FormatVersion5)
	for l.Settings.CountSetBytes() < settings.MaxSetBytes {
		l.Settings = settingstest.Update(l.Settings, clustermap.FormatVersion5, func(change *settings.Change) {
			for index := 0; index < 10_000 && change.CountSetBytes() < settings.MaxSetBytes; index++ {
				change.PutKey(clustermap.AccessKey{ID: fmt.Sprintf("%0128d", settings.Keys.Count(change.Settings))})
			}
		})
	}
	require.Contains(t, l.createKey("further"), "what each set stores")
	require.Empty(t, l.createBucket(clustermap.Bucket{Name: "further"}))
}

func TestDigestsDoNotLowerTheLimitOfKeys(t *testing.T) {
	l := newSettingsLog(clustermap.FormatVersion6)
	for range 10 {
		l.Settings = settingstest.Update(l.Settings, clustermap.FormatVersion6, func(change *settings.Change) {
			for range 10_000 {
				change.PutKey(clustermap.AccessKey{ID: fmt.Sprintf("%020d", settings.Keys.Count(change.Settings))})
			}
		})
	}
	require.Empty(t, l.createKey("further"))
	require.Greater(t, l.Settings.CountSetBytes(), settings.MaxSetBytes)
}

func TestNotificationRulesExceedOneDeltaOnlyFromFormatVersion6(t *testing.T) {
	l := newSettingsLog(clustermap.FormatVersion5)
	rules := slices.Repeat([]clustermap.NotificationRule{{Prefix: strings.Repeat("p", 10<<10)}}, 100)
	createBucket := func() string {
		return l.createBucket(clustermap.Bucket{Name: fmt.Sprint("bucket-", l.LastBucketID), Notifications: rules})
	}
	refusal := ""
	for index := 0; index < 12 && refusal == ""; index++ {
		refusal = createBucket()
	}
	require.Contains(t, refusal, "until `poolstore cluster upgrade`")
	require.True(t, l.Settings.BuildSetDelta(settings.Version{}).FitsLogEntry())
	require.Empty(t, l.createKey("key"), "the rules do not count as keys")
	l.Map = &clustermap.Map{FormatVersion: clustermap.FormatVersion6}
	require.Empty(t, createBucket()+l.createKey("further"))
}
