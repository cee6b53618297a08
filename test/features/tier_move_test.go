package features_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (r *remoteTier) listKeys() (keys []string) {
	for _, version := range r.listVersions("", 1000) {
		keys = append(keys, version.Key)
	}
	return keys
}

// copyObjectsTo does what `rclone copy` does or, with deletesOthers, `rclone sync`.
func (r *remoteTier) copyObjectsTo(target *remoteTier, deletesOthers bool) {
	keys := r.listKeys()
	for _, key := range keys {
		if object := r.sendRequest("GET", key, ""); object.status == 200 {
			target.requireSuccess("PUT", key, object.body)
		}
	}
	for _, key := range target.listKeys() {
		if deletesOthers && !slices.Contains(keys, key) {
			target.requireSuccess("DELETE", key, "")
		}
	}
}

// The steps are those of docs/procedures/tiering.md.
func TestTierMovesToAnotherStoreUnderTraffic(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	oldStore, newStore := a.addTier(), a.startRemoteStore()
	a.setLifecycleRule("", transitionAll)
	bodies, keyCount := map[string]string{}, 0
	// sendTraffic does not wait for its transitions and remote deletes, so they overlap the next step.
	sendTraffic := func() {
		for _, key := range slices.Sorted(maps.Keys(bodies))[:len(bodies)/4] {
			a.requireSuccess("DELETE", key, "")
			delete(bodies, key)
		}
		for range 8 {
			key := fmt.Sprintf("%03d", keyCount)
			bodies[key], keyCount = generateBody(keyCount, 70_000), keyCount+1
			a.requireSuccess("PUT", key, bodies[key])
		}
		for key, body := range bodies {
			require.True(t, body == a.requireSuccess("GET", key, "").body, key)
		}
		a.MustRunCLI("lifecycle", "scan")
	}
	sendTraffic()
	a.waitForTransitions("")
	oldStore.copyObjectsTo(newStore, false)
	sendTraffic()
	require.Contains(t, a.runTierAdd(tierName, newStore).Stderr, "poolstore tier pause "+tierName)
	sendTraffic()
	a.MustRunCLI("tier", "pause", tierName)
	sendTraffic()
	oldStore.copyObjectsTo(newStore, true)
	sendTraffic()
	result := a.runTierAdd(tierName, newStore)
	require.Zero(t, result.ExitCode, result.Stderr)
	oldStore.isDown.Store(true)
	sendTraffic()
	waitUntil(t, "status shows the pause", func() bool { return strings.Contains(a.RunCLI("status").Stdout, "tier resume "+tierName) })
	a.MustRunCLI("tier", "resume", tierName)
	a.waitForTransitions("")
	sendTraffic()
	a.waitForTransitions("")
	waitUntil(t, "the new store has one object for each version", func() bool { return len(newStore.listKeys()) == len(bodies) })
	waitUntil(t, "status omits the pause", func() bool { return !strings.Contains(a.RunCLI("status").Stdout, "tier resume") })
}

func TestTierWithoutVersionsAcceptsANewURLWhenItsStoreIsGone(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	oldStore, newStore := a.addTier(), a.startRemoteStore()
	a.requireSuccess("PUT", "key", "body")
	a.setLifecycleRule("", transitionAll)
	a.waitForTransitions("")
	a.requireSuccess("DELETE", "?lifecycle", "")
	oldStore.isDown.Store(true)
	require.Contains(t, a.runTierAdd(tierName, newStore).Stderr, "holds versions")
	a.requireSuccess("DELETE", "key", "")
	require.Contains(t, a.RunCLI("tier", "remove", tierName).Stderr, "give the tier another URL")
	result := a.runTierAdd(tierName, newStore)
	require.Zero(t, result.ExitCode, result.Stderr)
	waitUntil(t, "the tier is removed", func() bool { return a.RunCLI("tier", "remove", tierName).ExitCode == 0 })
}
