package features_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
)

// overriddenArchive has two pools of one set each. The SSDs of one are copied, and later restored from that copy.
type overriddenArchive struct {
	*archive
	set       int
	directory string // of the copy
}

func startOverriddenArchive(t *testing.T, set int) *overriddenArchive {
	a := &overriddenArchive{archive: startArchiveWithSSDs(t), set: set, directory: t.TempDir()}
	a.setVersioning("Enabled")
	a.addPool()
	return a
}

func (a *overriddenArchive) listRestoredNodes() []*devcluster.Node {
	return a.GetPoolNodes(fmt.Sprint("pool-", a.set))
}

func (a *overriddenArchive) copySSDs() {
	require.NoError(a.t, devcluster.StopNodes(a.listRestoredNodes()...))
	for _, node := range a.listRestoredNodes() {
		require.NoError(a.t, os.CopyFS(filepath.Join(a.directory, node.Name), os.DirFS(node.CatalogDirectory)))
	}
	require.NoError(a.t, a.StartNodes(a.t.Context(), a.listRestoredNodes()...))
	a.waitUntilStoppable(a.Nodes[0])
}

// overrideFromCopy runs commands while the restored set waits for its override.
func (a *overriddenArchive) overrideFromCopy(commands ...string) {
	nodes := a.listRestoredNodes()
	require.NoError(a.t, devcluster.StopNodes(nodes...))
	for _, node := range nodes {
		require.NoError(a.t, os.RemoveAll(node.CatalogDirectory))
		require.NoError(a.t, os.Rename(filepath.Join(a.directory, node.Name), node.CatalogDirectory))
	}
	ctx, cancel := context.WithTimeout(a.t.Context(), 5*time.Second)
	defer cancel()
	require.ErrorContains(a.t, a.StartNodes(ctx, nodes...), "not ready")
	for _, command := range commands {
		waitUntil(a.t, command+" is accepted", func() bool { return a.RunCLI(strings.Fields(command)...).ExitCode == 0 })
	}
	waitUntil(a.t, "the override is accepted", func() bool {
		return a.RunCLI("cluster", "recover", fmt.Sprint(a.set), "--yes", "--discard-archive").ExitCode == 0
	})
	waitUntil(a.t, "a listing works", func() bool { return a.sendRequest("GET", "?versions", "").status == http.StatusOK })
}

// padBody returns a body that is long enough for the throttle to pace its move.
func padBody(key string) string { return key + strings.Repeat(".", 2000) }

// storeVersions returns the key of each new version, by target.
func (a *overriddenArchive) storeVersions(prefix string, count int) map[string]string {
	keys := map[string]string{}
	for index := range count {
		key := fmt.Sprint(prefix, index)
		keys[a.putVersion(key, padBody(key))] = key
	}
	return keys
}

// selectIntact returns the versions that the pool which is not restored stores.
func (a *overriddenArchive) selectIntact(keys map[string]string) map[string]string {
	intact := map[string]string{}
	for target, key := range keys {
		if strings.Contains(a.MustRunCLI("object", "inspect", bucketName+"/"+key), fmt.Sprintf("pool-%d set", 3-a.set)) {
			intact[target] = key
		}
	}
	require.NotEmpty(a.t, intact)
	return intact
}

func (a *overriddenArchive) requireAnswers(stored, deleted map[string]string) {
	a.t.Helper()
	for target, key := range stored {
		a.requireBody(target, padBody(key))
	}
	for target := range deleted {
		a.requireStatus(http.StatusNotFound, "GET", target, "")
	}
	for _, version := range a.listVersions("", 1000) {
		require.NotContains(a.t, deleted, version.getTarget())
	}
	for index := range 20 { // The null version of an unversioned key needs every source.
		a.requireSuccess("DELETE", fmt.Sprintf("absent%d?versionId=null", index), "")
	}
}

func TestOverrideFromBeforeARebalanceRepeatsItsHandoffs(t *testing.T) {
	for name, set := range map[string]int{"source": 1, "target": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := startOverriddenArchive(t, set)
			early := a.storeVersions("early", 30)
			a.copySSDs()
			a.run = a.requireOperation(a.ConnectAdmin().StartRebalance(t.Context()))
			a.finishRun()
			stored, deleted := a.selectIntact(a.storeVersions("late", 30)), a.selectIntact(early)
			for target := range deleted {
				a.requireSuccess("DELETE", target, "")
			}

			a.overrideFromCopy()
			a.requireAnswers(stored, deleted)
			a.storeVersions("afterwards", 30)
			a.run = a.requireOperation(a.ConnectAdmin().StartDecommission(t.Context(), "pool-2"))
			require.True(t, a.finishRun().SafeToPowerOff)
			a.requireAnswers(stored, deleted)
			a.requireUsageOfListing()
		})
	}
}

func TestOverrideInMidMoveRepeatsTheReleases(t *testing.T) {
	for name, set := range map[string]int{"source": 1, "target": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := startOverriddenArchive(t, set)
			stored, deleted := a.storeVersions("stored", 30), a.storeVersions("deleted", 30)
			a.copySSDsAndMoveHalf()
			if set == 2 { // It would lose the deletes.
				maps.Copy(stored, deleted)
				deleted = nil
			}
			for target := range deleted {
				a.requireSuccess("DELETE", target, "")
			}

			a.overrideFromCopy()
			lost := map[string]string{}
			if set == 2 { // It has lost exactly what the source has removed.
				maps.Copy(lost, stored)
				for _, version := range a.listVersions("", 1000) {
					delete(lost, version.getTarget())
				}
				require.Len(t, lost, int(a.getRunStatus().MovedVersions))
				maps.DeleteFunc(stored, func(target, _ string) bool { return lost[target] != "" })
				require.NotEmpty(t, stored)
				deleted = lost
			}
			a.requireAnswers(stored, deleted)
			a.MustRunCLI("migration", "resume")
			a.finishDrain()
			a.requireAnswers(stored, deleted)
			require.Len(t, a.listVersions("", 1000), len(stored))
			require.EqualValues(t, len(lost), a.getRunStatus().Account.Missing.Versions)
		})
	}
}

// copySSDsAndMoveHalf copies the SSDs at the start of a decommission of 60 versions, and pauses it in the middle.
func (a *overriddenArchive) copySSDsAndMoveHalf() {
	a.MustRunCLI("migration", "pause")
	a.beginDrain(stalledRate)
	a.copySSDs()
	a.setRate(8 << 10)
	a.MustRunCLI("migration", "resume")
	waitUntil(a.t, "half of the versions have moved", func() bool { return a.getRunStatus().MovedVersions >= 30 })
	a.MustRunCLI("migration", "pause")
	require.True(a.t, a.getRunStatus().State.IsActive())
}

func TestStopBeforeAnOverrideRevivesNoVersion(t *testing.T) {
	t.Parallel()
	a := startOverriddenArchive(t, 1)
	deleted := a.storeVersions("deleted", 60)
	a.copySSDsAndMoveHalf()
	for target := range deleted {
		a.requireSuccess("DELETE", target, "")
	}
	a.overrideFromCopy("decommission stop " + oldPool)
	a.requireAnswers(nil, deleted)
}

func TestOverriddenTargetLosesNoVersionThatItsSourceStillHas(t *testing.T) {
	t.Parallel()
	target := startOverriddenArchive(t, 2)
	source := &overriddenArchive{archive: target.archive, set: 1, directory: t.TempDir()}
	stored := target.storeVersions("stored", 60)
	source.copySSDs()
	target.copySSDsAndMoveHalf()
	target.overrideFromCopy()
	listSurviving := func() map[string]string {
		keys := map[string]string{}
		for _, version := range target.listVersions("", 1000) {
			keys[version.getTarget()] = stored[version.getTarget()]
		}
		return keys
	}
	surviving := listSurviving()
	require.NotEmpty(t, surviving)
	target.requireAnswers(surviving, nil)

	source.overrideFromCopy()
	require.Subset(t, listSurviving(), surviving)
	target.requireAnswers(surviving, nil)
}

// The stop's seal waits for the override, after which set 1 owns the slots at an old epoch, without set 2 as their source.
func TestStopBeforeAnOverrideSealsNoOutdatedOwnership(t *testing.T) {
	t.Parallel()
	a := startOverriddenArchive(t, 1)
	stored := a.storeVersions("stored", 30)
	a.copySSDs()
	a.MustRunCLI("rebalance", "start", "--wait")
	a.MustRunCLI("migration", "pause")
	a.MustRunCLI("decommission", "start", "pool-2")

	a.overrideFromCopy("decommission stop pool-2")
	a.requireAnswers(stored, nil)
	a.MustRunCLI("migration", "resume")
	a.MustRunCLI("decommission", "start", oldPool, "--wait")
	a.requireAnswers(stored, nil)
}
