package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newAbandonmentFixture loses the version `later`, and the delete of the version `deleted`.
func newAbandonmentFixture() (*fixture, *disaster) {
	f := &fixture{operation: map[string]*operation{}, command: map[string]*command{}}
	f.addOperation("put", buildPut(first, versioningEnabled))
	f.addOperation("", buildPut(deleted, versioningEnabled))
	f.addOperation("delete", buildDelete(deleted.ID, false))
	f.addOperation("lost put", buildPut(later, versioningEnabled))
	f.addOperation("earlier get", buildGet(later, ""))
	d := &disaster{
		Kind: disasterAbandonment, Prefixes: []string{""}, LastLossTime: f.advanceTime(), Start: f.advanceTime(),
		LostVersions: []versionName{{"versioned", "key", later.ID}},
	}
	f.addOperation("", operation{Kind: kindDelete, Versioning: versioningEnabled, Received: marker})
	f.addOperation("baseline", buildListing(marker, deleted, first))
	f.addOperation("baseline get", buildGet(first, first.ID))
	f.addOperation("", buildGet(deleted, deleted.ID))
	d.End, f.disasters = f.advanceTime(), []*disaster{d}
	f.addOperation("", buildDelete(marker.ID, true))
	f.addOperation("later get", buildGet(deleted, ""))
	f.addOperation("listing", buildListing(deleted, first))
	return f, d
}

func (f *fixture) listViolatedKeyRules() []string {
	f.excuseOperations()
	return mapItems(checkOperations(f.operations, f.disasters...), func(v violation) string { return v.rule })
}

func TestDisasterExcusesOnlyWhatItCanHaveLost(t *testing.T) {
	f, _ := newAbandonmentFixture()
	require.Empty(t, f.listViolatedKeyRules())

	setListing := func(name string, versions ...version) func(*fixture, *disaster) {
		return func(f *fixture, _ *disaster) { f.operation[name].Entries = buildListing(versions...).Entries }
	}
	loseBody := func(f *fixture, _ *disaster) {
		f.operation["later get"].Status, f.operation["later get"].Error = 403, "InvalidObjectState"
	}
	for name, test := range map[string]struct {
		rule   string
		modify func(*fixture, *disaster)
	}{
		"unnamed loss":                 {"lost-version", func(_ *fixture, d *disaster) { d.LostVersions = nil }},
		"unaffected key":               {"lost-version", func(_ *fixture, d *disaster) { d.UnaffectedKeys = map[string]bool{testKey: true} }},
		"write after the loss":         {"lost-version", func(f *fixture, d *disaster) { d.LastLossTime = f.operation["delete"].End }},
		"delete before the backlog":    {"unexpected-version", func(f *fixture, d *disaster) { d.FirstLossTime = f.operation["lost put"].Start }},
		"write at the promoted site":   {"lost-version", func(f *fixture, d *disaster) { d.Kind, f.operation["lost put"].IsReplica = disasterPromotion, true }},
		"lost marker":                  {"lost-version", setListing("baseline", deleted, first)},
		"changed order":                {"version-order", setListing("baseline", marker, first, deleted)},
		"loss after the baseline":      {"lost-version", setListing("listing", first)},
		"return after the baseline":    {"unexpected-version", setListing("listing", later, deleted, first)},
		"unreadable survivor":          {"unreadable-version", func(f *fixture, _ *disaster) { f.operation["baseline get"].Status = 500 }},
		"lost retention":               {"unreadable-version", func(f *fixture, _ *disaster) { f.operation["put"].Sent.HasRetention = true }},
		"stale read before the loss":   {"not-linearizable", func(f *fixture, _ *disaster) { f.operation["earlier get"].Received = first }},
		"stale read after the loss":    {"not-linearizable", func(f *fixture, _ *disaster) { f.operation["later get"].Received = first }},
		"retention that nobody set":    {"not-linearizable", func(f *fixture, _ *disaster) { f.operation["later get"].Received.HasRetention = true }},
		"unnamed version without body": {"unexpected-status", loseBody},
	} {
		f, d := newAbandonmentFixture()
		test.modify(f, d)
		require.Contains(t, f.listViolatedKeyRules(), test.rule, name)
	}
}

func TestFailedVersionNeedsInjectedDamage(t *testing.T) {
	const status = `{"run": {"run_id": 1, "state": "failed", "failed_versions": 1, "start_time": "1970-01-01T00:00:05Z"}}`
	damage := []*disaster{{Kind: disasterDamage, LostBodies: []versionName{{"locked", "damaged/1", "id"}}}}
	for name, test := range map[string]struct {
		kind, key      string
		corruptionTime int64
		disasters      []*disaster
		isExplained    bool
	}{
		"corruption during the run":    {failureDiffers, "key", 6_000_000, nil, true},
		"corruption before the run":    {failureDiffers, "key", 4_000_000, nil, false},
		"corruption within the parity": {failureUnreadable, "key", 6_000_000, nil, false},
		"damaged body":                 {failureUnreadable, "damaged/1", 0, damage, true},
		"another body":                 {failureUnreadable, "key", 0, damage, false},
		"another target":               {failureDiffers, "key", 0, damage, false},
	} {
		f := &fixture{command: map[string]*command{}, time: 10_000_000}
		f.disasters, f.marks = test.disasters, []*outageMark{{Fault: faultCorruption, Time: test.corruptionTime}}
		f.addCommand("", command{Line: "status", Output: status})
		f.addCommand("", command{Line: migrationFailures, Output: `[{"bucket": "locked", "key": "` + test.key + `", "version_id": "id", "kind": "` + test.kind + `"}]`})
		require.Equal(t, test.isExplained, len(checkFailures(&f.history)) == 0, name)
	}
}
