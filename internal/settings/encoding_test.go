package settings

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// releasedDocument has every field of the document of format version 4.
const releasedDocument = `{"Revision":7,"Buckets":{"videos":{"ID":3,"Name":"videos","CreationTime":"2026-01-02T03:04:05Z","Versioning":1,
"Frozen":true,"ObjectLock":{"Enabled":true,"DefaultMode":2,"DefaultDays":1,"DefaultYears":0},"Tags":null,"Lifecycle":[{"ID":"r",
"Enabled":true,"Prefix":"","LegacyPrefix":false,"Tags":null,"SizeGreaterThan":null,"SizeLessThan":null,"Expiration":null,
"NoncurrentExpiration":null,"Transitions":[{"Days":1,"Date":"0001-01-01T00:00:00Z","NewerNoncurrentVersions":0,"Tier":"COLD"},
{"Days":2,"Date":"0001-01-01T00:00:00Z","NewerNoncurrentVersions":0,"Tier":"WARM"}],
"NoncurrentTransitions":null,"ExpireDeleteMarkers":false,"AbortUploadDays":null}],"CORS":null}},
"Keys":{"ingest":{"ID":"ingest","Secret":"secret-one","Permission":4,"Buckets":null,"CreationTime":"2026-01-02T03:04:05Z"}},
"Tiers":{"COLD":{"Name":"COLD","Endpoint":"https://tier.example","Region":"","Bucket":"b","Prefix":"","AccessKey":"a","SecretKey":"secret-two"}},
"Throttle":{"Unlimited":false,"BytesPerSecond":5},"Paused":true,"Window":{"start_minute":1,"end_minute":2},"SuspendedTier":"WARM",
"LifecycleScanGeneration":9,"RevokedKeyIDs":["old"],"EndedSessions":{"session":"2026-01-02T03:04:05Z"}}`

func decodeReleasedDocument(t require.TestingT) *Settings {
	s := &Settings{}
	require.NoError(t, json.Unmarshal([]byte(releasedDocument), s))
	return s
}

func TestDocumentsOfFormatVersion4AreUnchanged(t *testing.T) {
	s := decodeReleasedDocument(t)
	encoded, err := json.Marshal(s)
	require.NoError(t, err)
	require.JSONEq(t, releasedDocument, string(encoded))
	require.False(t, commitChange(t, s, clustermap.FormatVersion4, func(*Change) {}).HasDigest())

	const setDocument = `{"Revision":7,"Buckets":{"3":{"Versioning":1,"Frozen":true,"ObjectLock":{"Enabled":true,"DefaultMode":2,
"DefaultDays":1,"DefaultYears":0}}},"AccessKeys":{"ingest":true},"TransitionTiers":["COLD"],"AppendOnlyKeys":{"ingest":true}}`
	set, err := s.BuildSetDocument().BuildSettings()
	require.NoError(t, err)
	for _, source := range []*Settings{s, set} {
		encoded, err = json.Marshal(source.BuildSetDocument())
		require.NoError(t, err)
		require.JSONEq(t, setDocument, string(encoded))
	}
	for _, malformed := range []string{`{"Quotas":{}}`, `{"Buckets":{"a":null}}`, `{"Keys":{"a":{"Policy":""}}}`, `["AA=="]`} {
		require.ErrorIs(t, json.Unmarshal([]byte(malformed), &Settings{}), codec.ErrMalformed, malformed)
	}
}

func TestSettingsWithADigestSurviveTheirJSON(t *testing.T) {
	s := putBucket(t, putBucket(t, decodeReleasedDocument(t), 4, pageBytes), 5, pageBytes)
	for _, expected := range []*Settings{s, sendDelta(t, nil, s.BuildDelta())} {
		encoded, err := json.Marshal(expected)
		require.NoError(t, err)
		decoded := &Settings{}
		require.NoError(t, json.Unmarshal(encoded, decoded))
		requireSameSettings(t, expected, decoded)
	}
}

func TestSetGetsNoSecret(t *testing.T) {
	s := putBucket(t, decodeReleasedDocument(t), 4, 0)
	require.Contains(t, string(s.BuildDelta().appendBody(nil)), "secret-")
	require.NotContains(t, string(s.BuildSetDelta(Version{}).appendBody(nil)), "secret-")
	require.ErrorContains(t, s.BuildDelta().CheckSetDelta(), `holds no entry of kind "bucket"`)
}

func TestDecoderRejectsWhatItDoesNotKnow(t *testing.T) {
	newDelta := func(entries ...keyedEntry) *Delta {
		return &Delta{Target: Position{Version: Version{1, 1}}, entries: entries}
	}
	newEntry := func(kind uint8, name, value string) keyedEntry {
		return keyedEntry{entryKey{kind, name}, &entry{encoded: []byte(value)}}
	}
	valid := newDelta(newEntry(Buckets.number, "a", `{"ID":1}`))
	_, err := DecodeDelta(valid.Encode())
	require.NoError(t, err)
	for message, encoded := range map[string][]byte{
		"kind 62":            newDelta(newEntry(62, "a", `{}`)).Encode(),
		"kind 200":           newDelta(keyedEntry{key: entryKey{200, "deleted"}}).Encode(),
		`unknown field "X"`:  newDelta(newEntry(Buckets.number, "a", `{"X":1}`)).Encode(),
		"versioning state 9": newDelta(newEntry(Buckets.number, "a", `{"Versioning":9}`)).Encode(),
		"out of order":       newDelta(valid.entries[0], valid.entries[0]).Encode(),
		"not UTF-8":          newDelta(newEntry(Buckets.number, "\xff", `{}`)).Encode(),
		"no settings delta":  new(Delta).Encode(),
		"version 6":          append([]byte{6}, valid.Encode()[1:]...),
		"trailing":           append([]byte{5}, s2.Encode(nil, append(valid.appendBody(nil), 0))...),
		"exceeds":            append([]byte{5}, s2.Encode(nil, make([]byte, maxBodyBytes+1))...),
	} {
		_, err := DecodeDelta(encoded)
		require.ErrorIs(t, err, codec.ErrMalformed, message)
		require.ErrorContains(t, err, message)
	}
}

// FuzzDecodeDelta mutates the body, which the compression would hide, and also takes the same bytes for a whole delta.
func FuzzDecodeDelta(f *testing.F) {
	base := putBucket(f, decodeReleasedDocument(f), 4, 0)
	next := commitChange(f, base, clustermap.FormatVersion5, func(c *Change) { Buckets.Delete(c, "videos") })
	page := next.BuildLastDelta()
	page.Target.Transfer = transfer{entryKey{Kind: maxKindNumber}, base.Version}
	for _, d := range []*Delta{base.BuildDelta(), next.BuildLastDelta(), next.BuildSetDelta(Version{}), page} {
		f.Add(d.appendBody(nil))
		f.Add(d.Encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = DecodeDelta(body)
		d, err := decodeBody(bytes.Clone(body))
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		decoded, err := DecodeDelta(d.Encode())
		require.NoError(t, err)
		require.Equal(t, d.appendBody(nil), decoded.appendBody(nil))
		applied, err := base.ApplyDelta(d)
		if err != nil {
			require.ErrorIs(t, err, ErrOtherBase)
		} else if applied.GetPosition().IsComplete() {
			requireSameSettings(t, applied, sendDelta(t, nil, applied.BuildDelta()))
		}
	})
}

func TestReplicasOfOneProcessShareLargeSummaries(t *testing.T) {
	s := commitChange(t, &Settings{}, clustermap.FormatVersion5, func(c *Change) {
		c.PutBucket(clustermap.Bucket{ID: 1, Notifications: make([]clustermap.NotificationRule, 100)})
	})
	first, err := new(Settings).ApplyEncoded(s.BuildDelta().Encode())
	require.NoError(t, err)
	second, err := new(Settings).ApplyEncoded(s.BuildSetDelta(Version{}).Encode())
	require.NoError(t, err)
	require.Same(t, first.GetBucketSummary(1).Events, second.GetBucketSummary(1).Events)
}
