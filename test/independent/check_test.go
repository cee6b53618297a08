package main

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

const testKey = "versioned/key"

// fixture is a correct sequential history whose events can be modified by name.
type fixture struct {
	history
	operation map[string]*operation
	command   map[string]*command
	time      int64
}

func (f *fixture) advanceTime() int64 {
	f.time += 1_000_000
	return f.time
}

func (f *fixture) addOperation(name string, o operation) {
	if o.Key == "" {
		o.Key = testKey
	}
	if o.Status == 0 {
		o.Status = 200
	}
	o.Start, o.End = f.advanceTime(), f.advanceTime()
	f.operations, f.operation[name] = append(f.operations, &o), &o
}

func (f *fixture) addCommand(name string, c command) {
	c.Start, c.End = f.advanceTime(), f.advanceTime()
	f.commands, f.command[name] = append(f.commands, &c), &c
}

func (f *fixture) listViolatedRules() (rules []string) {
	for _, v := range checkHistory(&f.history, nil) {
		rules = append(rules, v.rule)
	}
	return rules
}

func buildVersion(id string, writeID uint64) version {
	return version{ID: id, WriteID: writeID, Size: 20, ETag: computeETag(generateBody(writeID, 20))}
}

func buildPut(v version, versioning string) operation {
	sent := v
	sent.ID = ""
	return operation{Kind: kindPut, Versioning: versioning, Sent: sent, Received: v}
}

func buildGet(v version, versionID string) operation {
	return operation{
		Kind: kindGet, VersionID: versionID, IsAudit: versionID != "", Received: v, Headers: formatHeaders(generateHeaders(v.WriteID)),
		BodyLength: v.Size, BodyCRC: crc32.ChecksumIEEE(generateBody(v.WriteID, v.Size)),
	}
}

func buildDelete(versionID string, removesMarker bool) operation {
	return operation{Kind: kindDeleteVersion, VersionID: versionID, Received: version{ID: versionID, IsMarker: removesMarker}}
}

func buildListing(versions ...version) operation {
	o := operation{Kind: kindListVersions, Key: "versioned/", IsAudit: true}
	for index, v := range versions {
		o.Entries = append(o.Entries, entry{version: v, Key: testKey, IsLatest: index == 0})
	}
	return o
}

func formatStatus(runID int, state string, movedCount int) string {
	return fmt.Sprintf(`{"run": {"run_id": %d, "state": %q, "moved_versions": %d}}`, runID, state, movedCount)
}

var (
	oldNull, newNull      = buildVersion(nullID, 1), buildVersion(nullID, 2)
	first, deleted, later = buildVersion("first", 3), buildVersion("deleted", 4), buildVersion("later", 5)
	marker                = version{ID: "marker", IsMarker: true}
)

func newFixture() *fixture {
	f := &fixture{operation: map[string]*operation{}, command: map[string]*command{}}
	f.addOperation("", buildPut(oldNull, versioningOff))
	f.addOperation("", buildPut(newNull, versioningOff))
	f.addOperation("put", buildPut(first, versioningEnabled))
	f.addOperation("copy", buildPut(deleted, versioningEnabled))
	f.operation["copy"].Kind = kindCopy
	f.addOperation("get", buildGet(deleted, ""))
	f.addOperation("conditional put", operation{Kind: kindPut, Versioning: versioningEnabled, IfNoneMatch: true, Status: 412, Error: "PreconditionFailed"})
	f.addOperation("delete", buildDelete(deleted.ID, false))
	f.addOperation("", operation{Kind: kindDelete, Versioning: versioningEnabled, Received: version{ID: "undone", IsMarker: true}})
	f.addOperation("delete marker", buildDelete("undone", true))
	f.addOperation("repeated delete", buildDelete("undone", false))
	f.addOperation("copy source", operation{Kind: kindCopySource, VersionID: first.ID})
	f.addOperation("latest listing", operation{Kind: kindListLatest, Entries: []entry{{version: first, Key: testKey}}})
	f.addOperation("", operation{Kind: kindPutTag, Sent: version{Tag: "new"}, Received: first})
	f.addOperation("get tag", operation{Kind: kindGetTag, Received: version{ID: first.ID, Tag: "new"}})
	f.addOperation("", operation{Kind: kindPutTag, Received: first})
	f.addOperation("add marker", operation{Kind: kindDelete, Versioning: versioningEnabled, Received: marker})
	f.marks = append(f.marks, &outageMark{Fault: "kill", Time: f.advanceTime()}, &outageMark{Time: f.advanceTime()})
	f.addOperation("unknown put", buildPut(later, versioningEnabled))
	f.operation["unknown put"].Status = 503
	f.addOperation("", operation{Kind: kindDelete, Versioning: versioningEnabled, Status: 503}) // never applied
	f.addOperation("get marker", operation{Kind: kindGet, Status: 404, Received: marker})
	for _, bucket := range listBucketNames() {
		if bucket != buckets[0].name {
			f.addOperation("other listing", operation{Kind: kindListVersions, Key: bucket + "/", IsAudit: true})
		}
	}
	f.addOperation("listing", buildListing(later, marker, first, newNull))
	for _, v := range []version{later, first, newNull} {
		f.addOperation("audit get", buildGet(v, v.ID))
	}

	f.addCommand("start", command{Line: finalStart, Output: `{"operation_id": "a", "run_id": 1}`})
	f.addCommand("inspect", command{Line: "object inspect", DrainingPool: "pool-1", Output: `{"versions": [{"pool": "pool-2"}]}`})
	f.addCommand("", command{Line: "status", Output: formatStatus(1, "running", 5)})
	f.marks = append(f.marks, &outageMark{Node: "server", Fault: "pause", Time: f.advanceTime()})
	f.addCommand("refused stop", command{Line: "decommission stop pool-1", ExitCode: exitRefused, Output: `{"operation_id": "b"}`})
	f.marks = append(f.marks, &outageMark{Node: "server", Time: f.advanceTime()})
	f.addCommand("status", command{Line: "status", Output: formatStatus(1, "running", 6)})
	f.addCommand("evict", command{Line: "node evict other"})
	f.addCommand("replace", command{Line: "node replace other spare"})
	f.addCommand("scrub", command{Line: scrubStatus, Output: `[{"state": "completed", "checked_bytes": 1}]`})
	f.addCommand("report", command{Line: finalReport, Output: `{"state": "completed", "safe_to_power_off": true}`})
	f.addCommand("history", command{Line: "migration history", Output: `[{"operation_id": "a", "outcome": "applied"}, {"operation_id": "b", "outcome": "refused"}]`})
	return f
}

func TestCorrectHistoryPassesAfterARoundTrip(t *testing.T) {
	f, directory := newFixture(), t.TempDir()
	require.Empty(t, f.listViolatedRules())
	recorder, err := newRecorder(directory)
	require.NoError(t, err)
	for _, o := range f.operations {
		recorder.appendEvent(event{Operation: o})
	}
	for _, c := range f.commands {
		recorder.appendEvent(event{Command: c})
	}
	for _, mark := range f.marks {
		recorder.appendEvent(event{Outage: mark})
	}
	require.NoError(t, recorder.close())
	require.NoError(t, runCheck(directory, nil, false))
	require.Error(t, runCheck(t.TempDir(), nil, false), "an empty history must not pass")
}

func TestEachWrongListingIsFound(t *testing.T) {
	for name, test := range map[string]struct {
		rule   string
		listed []version
	}{
		"lost key":              {"lost-version", nil},
		"lost marker":           {"lost-version", []version{later, first, newNull}},
		"lost null version":     {"lost-version", []version{later, marker, first}},
		"revived version":       {"unexpected-version", []version{later, marker, deleted, first, newNull}},
		"revived null version":  {"unexpected-version", []version{later, marker, first, oldNull}},
		"changed ID":            {"unexpected-version", []version{later, marker, buildVersion("other", 3), newNull}},
		"duplicate":             {"duplicate-version", []version{later, marker, first, first, newNull}},
		"changed order":         {"version-order", []version{later, first, marker, newNull}},
		"request applied twice": {"not-linearizable", []version{buildVersion("again", 5), later, marker, first, newNull}},
	} {
		f := newFixture()
		f.operation["listing"].Entries = buildListing(test.listed...).Entries
		require.Contains(t, f.listViolatedRules(), test.rule, name)
		require.Contains(t, f.listViolatedRules(), "not-linearizable", name)
	}
}

func TestEachWrongReplyIsFound(t *testing.T) {
	for index, test := range []struct {
		rule, operation string
		modify          func(*operation)
	}{
		{"not-linearizable", "get", func(o *operation) { o.Received = first }},
		{"not-linearizable", "get", func(o *operation) { o.Status, o.Received = 404, version{} }},
		{"not-linearizable", "get marker", func(o *operation) { o.Status, o.Received = 200, first }},
		{"not-linearizable", "get tag", func(o *operation) { o.Received.Tag = "" }},
		{"not-linearizable", "latest listing", func(o *operation) { o.Entries = nil }},
		{"not-linearizable", "conditional put", func(o *operation) { o.IfNoneMatch, o.IfMatch = false, deleted.ETag }},
		{"not-linearizable", "put", func(o *operation) { o.IfNoneMatch = true }},
		{"not-linearizable", "put", func(o *operation) { o.IfMatch = oldNull.ETag }},
		{"not-linearizable", "copy source", func(o *operation) { o.Status = 404 }},
		{"not-linearizable", "copy source", func(o *operation) { o.VersionID = deleted.ID }},
		{"not-linearizable", "copy", func(o *operation) { o.Sent.WriteID++ }},
		{"not-linearizable", "delete", func(o *operation) { o.Received.IsMarker = true }},
		{"not-linearizable", "delete", func(o *operation) { o.Received.ID = "" }},
		{"not-linearizable", "delete marker", func(o *operation) { o.Received.IsMarker = false }},
		{"not-linearizable", "repeated delete", func(o *operation) { o.Received.IsMarker = true }},
		{"not-linearizable", "add marker", func(o *operation) { o.Received.IsMarker = false }},
		{"unexpected-version", "unknown put", func(o *operation) { o.IsUnsent = true }},
		{"unexpected-version", "unknown put", func(o *operation) { o.Message = overtakenMessage }},
		{"body", "get", func(o *operation) { o.BodyCRC++ }},
		{"metadata", "get", func(o *operation) { o.Headers = "" }},
		{"etag", "put", func(o *operation) { o.Received.ETag = "other" }},
		{"version-id", "put", func(o *operation) { o.Received.ID = deleted.ID }},
		{"modification-time", "listing", func(o *operation) { o.Entries[2].ModifiedTime += 1000 }},
		{"latest-flag", "listing", func(o *operation) { o.Entries[1].IsLatest = true }},
		{"key-order", "listing", func(o *operation) { o.Entries[1].Key = "versioned/a" }},
		{"unexpected-status", "get marker", func(o *operation) { o.Error = "NoSuchBucket" }},
		{"audit-failed", "audit get", func(o *operation) { o.Status = 503 }},
		{"unreadable-version", "audit get", func(o *operation) { o.IsAudit = false }},
		{"audit-missing", "other listing", func(o *operation) { o.Start = 0 }},
	} {
		f := newFixture()
		test.modify(f.operation[test.operation])
		require.Contains(t, f.listViolatedRules(), test.rule, "case %d", index)
	}
}

func TestEachWrongCommandOutcomeIsFound(t *testing.T) {
	for index, test := range []struct {
		rule, command string
		exitCode      int
		output        string
	}{
		{"missing-acknowledgement", "refused stop", 0, `{}`},
		{"write-to-draining-pool", "inspect", 0, `{"versions": [{"pool": "pool-1"}]}`},
		{"command-outcome", "start", exitRefused, `{"operation_id": "a"}`},
		{"command-outcome", "history", 0, `[]`},
		{"history-missing", "history", 1, `{}`},
		{"refusal-had-effect", "status", 0, formatStatus(1, "stopped", 6)},
		{"refusal-had-effect", "status", 0, formatStatus(2, "running", 6)},
		{"run-regressed", "status", 0, formatStatus(1, "running", 4)},
		{"run-regressed", "status", 0, formatStatus(0, "running", 6)},
		{"eviction-refused", "evict", exitRefused, `{}`},
		{"replacement-refused", "replace", exitRefused, `{}`},
		{"damaged-shard", "scrub", 0, `[{"state": "completed", "checked_bytes": 1, "corrupt_shards": 1}]`},
		{"damaged-shard", "scrub", 0, `[{"state": "completed", "checked_bytes": 1, "unrecoverable_extents": 1}]`},
		{"scrub-incomplete", "scrub", 0, `[{"state": "running", "checked_bytes": 1}]`},
		{"scrub-incomplete", "scrub", 0, `[{"state": "completed"}]`},
		{"scrub-incomplete", "scrub", exitRefused, `{}`},
		{"unbalanced-account", "report", 0, `{"state": "completed", "account": {"sealed": {"markers": 1}}}`},
		{"unbalanced-account", "report", 0, `{"state": "completed", "account": {"sealed": {"tiered_versions": 1}}}`},
		{"run-failed", "status", 0, formatStatus(1, "failed", 6)},
		{"unbalanced-account", "report", 0, `{"state": "completed", "account": {"sealed": {"versions": 1}}}`},
		{"unbalanced-account", "report", 0, `{"state": "completed", "account": {"source_digest": "1"}}`},
		{"decommission-incomplete", "report", 0, `{"state": "completed"}`},
	} {
		f := newFixture()
		f.command[test.command].ExitCode, f.command[test.command].Output = test.exitCode, test.output
		require.Contains(t, f.listViolatedRules(), test.rule, "case %d", index)
	}
}

func TestSecondLatestFlagNeedsADeleteBetweenPages(t *testing.T) {
	for _, endsPage := range []bool{false, true} {
		for _, isDeleteConcurrent := range []bool{false, true} {
			f := &fixture{operation: map[string]*operation{}}
			f.addOperation("", buildPut(first, versioningEnabled))
			f.addOperation("", buildPut(deleted, versioningEnabled))
			f.addOperation("listing", buildListing(deleted, first))
			f.addOperation("", buildDelete(deleted.ID, false))
			listing := f.operation["listing"]
			listing.Entries[0].EndsPage, listing.Entries[1].IsLatest = endsPage, true
			if isDeleteConcurrent {
				listing.End = f.advanceTime()
			}
			require.Equal(t, endsPage && isDeleteConcurrent, len(checkOperations(f.operations)) == 0)
		}
	}
}
