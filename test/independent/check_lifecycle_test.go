package main

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listKeyRules(f *fixture) (rules []string) {
	for _, v := range checkOperations(f.operations) {
		rules = append(rules, v.rule)
	}
	return rules
}

// checkExpiringKey writes versions to an expiring key, oldest first, and checks an audit that lists listed.
func checkExpiringKey(versions []version, listed ...version) []string {
	f, listing := &fixture{operation: map[string]*operation{}}, buildListing(listed...)
	listing.Key = noncurrentPrefix + "key"
	for index := range listing.Entries {
		listing.Entries[index].Key = listing.Key
	}
	for _, v := range versions {
		put := buildPut(v, versioningEnabled)
		put.Key = listing.Key
		f.addOperation("", put)
	}
	f.addOperation("", listing)
	return listKeyRules(f)
}

func TestEachWrongExpirationIsFound(t *testing.T) {
	var v []version
	for index := range uint64(5) {
		v = append(v, buildVersion(fmt.Sprint("v", index), index))
	}
	v[0].HasHold = true
	require.Empty(t, checkExpiringKey(v, v[4], v[3], v[2], v[0]))
	require.Equal(t, []string{"expired-too-much"}, checkExpiringKey(v, v[4], v[3], v[2]))
	require.Equal(t, []string{"expired-too-much"}, checkExpiringKey(v, v[4], v[3], v[0]))
	require.Equal(t, []string{"not-expired"}, checkExpiringKey(v, v[4], v[3], v[2], v[1], v[0]))
	require.Contains(t, checkExpiringKey(v, v[3], v[4], v[2], v[0]), "version-order")
	require.Equal(t, []string{"unexpected-version"}, checkExpiringKey(v[:1], marker, v[0]))

	v[0].Tag = expiringTag
	require.Empty(t, checkExpiringKey(v[:1], marker, v[0]))
	require.Equal(t, []string{"not-expired"}, checkExpiringKey(v[:1], v[0]))
	require.Contains(t, checkExpiringKey(v[:1], marker, marker, v[0]), "unexpected-version")
	require.Contains(t, checkExpiringKey(v[:1], marker), "expired-too-much")
}

func TestOnlyALockRefusesADelete(t *testing.T) {
	for _, update := range []operation{{Kind: kindPutHold}, {Kind: kindPutHold, Sent: version{HasHold: true}}, {Kind: kindPutRetention}} {
		for _, deletion := range []operation{{Status: 204}, {Status: 403, Error: "AccessDenied"}} {
			f := &fixture{operation: map[string]*operation{}}
			deletion.Kind, deletion.VersionID, deletion.Received.ID = kindDeleteVersion, first.ID, first.ID
			for _, o := range []operation{buildPut(first, versioningEnabled), update, deletion} {
				f.addOperation("", o)
			}
			isLocked := update.Kind == kindPutRetention || update.Sent.HasHold
			require.Equal(t, isLocked == (deletion.Status == 403), len(listKeyRules(f)) == 0)
		}
	}
}

func TestLostLockAndWrongRestoreAreFound(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		f, read := &fixture{operation: map[string]*operation{}}, buildGet(first, first.ID)
		read.IsRestored = isRestored
		f.addOperation("put", buildPut(first, versioningEnabled))
		f.addOperation("", operation{Kind: kindRestore, VersionID: first.ID, Status: 202})
		f.addOperation("", read)
		require.Equal(t, isRestored != isRestoredBriefly(first.ID), len(listKeyRules(f)) == 0)
		f.operation["put"].Sent.HasRetention = true
		require.Contains(t, listKeyRules(f), "not-linearizable")
	}
}

func TestEachTieredVersionNeedsExactlyOneRemoteObject(t *testing.T) {
	a, b, large := listedVersion{ETag: "a"}, listedVersion{ETag: "b"}, listedVersion{ETag: "large", Size: 10 << 20}
	for index, test := range []struct {
		objects         []listedVersion
		expectedRules   []string
		expectedTimeout time.Duration
	}{
		{[]listedVersion{b, a, large, a}, nil, math.MaxInt64},
		{[]listedVersion{a, a, b}, []string{"missing-remote-object"}, time.Minute},
		{[]listedVersion{a, a, b, large, large}, []string{"leaked-remote-object"}, time.Minute + 160*time.Second},
		{[]listedVersion{a, b, large}, []string{"missing-remote-object"}, time.Minute},
		{[]listedVersion{a, a, b, b, large, large}, []string{"leaked-remote-object", "leaked-remote-object"}, time.Minute},
		{[]listedVersion{a, b, b, large}, []string{"missing-remote-object", "leaked-remote-object"}, time.Minute},
	} {
		var rules []string
		found, timeout := compareRemoteObjects([]listedVersion{a, a, b, large}, test.objects)
		for _, v := range found {
			rules = append(rules, v.rule)
		}
		require.Equal(t, test.expectedTimeout, timeout, "case %d", index)
		require.Equal(t, test.expectedRules, rules, "case %d", index)
	}
}
