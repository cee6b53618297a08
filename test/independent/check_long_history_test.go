package main

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newLongFixture returns a correct history of one hot key, with its events. The writes of B and C overlap.
func newLongFixture() *fixture {
	f := &fixture{operation: map[string]*operation{}}
	a, b, c, unknown := buildVersion("A", 1), buildVersion("B", 2), buildVersion("C", 3), buildVersion("U", 4)
	marker := version{ID: "M", IsMarker: true}
	for _, step := range []struct {
		name string
		operation
	}{
		{"put A", buildPut(a, versioningEnabled)},
		{"get A", buildGet(a, "")},
		{"put B", buildPut(b, versioningEnabled)},
		{"put C", buildPut(c, versioningEnabled)},
		{"get C", buildGet(c, "")},
		{"first listing", buildListing(c, b, a)},
		{"put marker", operation{Kind: kindDelete, Versioning: versioningEnabled, Received: marker}},
		{"get marker", operation{Kind: kindGet, Status: http.StatusNotFound, Received: marker}},
		{"delete marker", buildDelete("M", true)},
		{"get C again", buildGet(c, "")},
		{"unknown put", buildPut(unknown, versioningEnabled)},
		{"get by ID", buildGet(a, "A")},
		{"last listing", buildListing(unknown, c, b, a)},
	} {
		step.Key = hotPrefix + "key"
		f.addOperation(step.name, step.operation)
	}
	f.operation["put B"].End = f.operation["put C"].End
	f.operation["unknown put"].Status, f.operation["unknown put"].Received = http.StatusServiceUnavailable, version{}
	f.watchTime = 1
	for index, id := range []string{"A", "B", "C", "M", "U"} {
		f.notifications = append(f.notifications, &notification{"ObjectCreated:Put", hotPrefix + "key", id, string(rune('1' + index))})
	}
	f.notifications = append(f.notifications, &notification{"ObjectRemoved:Delete", hotPrefix + "key", "M", "9"})
	return f
}

func TestChecksOfLongHistoriesEventsAndAccess(t *testing.T) {
	changeListing := func(change func([]entry) []entry) func(*fixture) {
		return func(f *fixture) { f.operation["last listing"].Entries = change(f.operation["last listing"].Entries) }
	}
	replaceReply := func(name string, v version) func(*fixture) {
		return func(f *fixture) { f.operation[name].Received = v }
	}
	for name, test := range map[string]struct {
		modify       func(*fixture)
		expectedRule string
	}{
		"correct":                  {func(*fixture) {}, ""},
		"stale by real time":       {replaceReply("get C", buildVersion("A", 1)), "stale-read"},
		"stale by a listing":       {replaceReply("get C again", buildVersion("B", 2)), "stale-read"},
		"false absence":            {replaceReply("get marker", version{}), "stale-read"},
		"deleted marker returns":   {replaceReply("get C again", version{ID: "M", IsMarker: true}), "unexpected-version"},
		"read of a later write":    {replaceReply("get A", buildVersion("B", 2)), "unexpected-version"},
		"another version by ID":    {replaceReply("get by ID", buildVersion("B", 2)), "unexpected-version"},
		"delete of the wrong kind": {replaceReply("delete marker", version{ID: "M"}), "delete-reply"},
		"not found by ID":          {func(f *fixture) { f.operation["get by ID"].Status = http.StatusNotFound }, "lost-version"},
		"not listed":               {changeListing(func(e []entry) []entry { return e[:3] }), "lost-version"},
		"listed twice":             {changeListing(func(e []entry) []entry { return append(e, e[3]) }), "duplicate-version"},
		"against real time":        {changeListing(func(e []entry) []entry { return []entry{e[1], e[2], e[3], e[0]} }), "version-order"},
		"against a listing":        {changeListing(func(e []entry) []entry { return []entry{e[0], e[2], e[1], e[3]} }), "version-order"},
		"unknown write applied twice": {changeListing(func(e []entry) []entry {
			second := e[0]
			second.ID = "V"
			return slices.Insert(e, 0, second)
		}), "unexpected-version"},
		"missing event":     {func(f *fixture) { f.notifications = f.notifications[1:] }, "missing-event"},
		"events disordered": {func(f *fixture) { f.notifications[0].Sequencer = "8" }, "event-order"},
		"second sequencer": {func(f *fixture) {
			f.notifications = append(f.notifications, &notification{"ObjectRemoved:Delete", hotPrefix + "key", "M", "8"})
		}, "duplicate-event"},
		"event without a request": {func(f *fixture) {
			f.notifications = append(f.notifications, &notification{"ObjectCreated:Put", hotPrefix + "key", "X", "8"})
		}, "unexpected-event"},
		"denied request succeeds": {func(f *fixture) { f.addOperation("probe", operation{Kind: kindDenied}) }, "access"},
		"allowed request fails": {func(f *fixture) {
			f.addOperation("probe", operation{Kind: kindAllowed, Status: http.StatusForbidden})
		}, "access"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLongFixture()
			test.modify(f)
			keyOperations := slices.DeleteFunc(slices.Clone(f.operations), (*operation).isProbe)
			found := slices.Concat(checkLongHistory(keyOperations), checkNotifications(&f.history), checkAccess(f.operations))
			if test.expectedRule == "" {
				require.Empty(t, found)
			} else {
				require.Contains(t, mapItems(found, func(v violation) string { return v.rule }), test.expectedRule)
			}
		})
	}
}
