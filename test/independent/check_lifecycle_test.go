package main

import (
	"fmt"
	"testing"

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
	a, b, large := listedVersion{ETag: "a"}, listedVersion{ETag: "b"}, listedVersion{ETag: "large", Size: maxAuditedSize}
	for index, test := range []struct {
		objects       []listedVersion
		expectedRules []string
	}{
		{[]listedVersion{b, a, a}, nil},
		{[]listedVersion{a, a, b, large}, nil},
		{[]listedVersion{a, b}, []string{"missing-remote-object"}},
		{[]listedVersion{a, a, b, b}, []string{"leaked-remote-object"}},
		{[]listedVersion{a, b, b}, []string{"missing-remote-object", "leaked-remote-object"}},
	} {
		var rules []string
		for _, v := range compareRemoteObjects([]listedVersion{a, a, b}, test.objects) {
			rules = append(rules, v.rule)
		}
		require.Equal(t, test.expectedRules, rules, "case %d", index)
	}
}
