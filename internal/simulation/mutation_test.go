package simulation

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var mutationsFlag = flag.Bool("mutations", false,
	"build and simulate each mutation, instead of only checking that it applies")

const maxMutationSeed = 100

// edit replaces a pattern in the production files of a package. A relative directory is under internal/.
type edit struct{ directory, pattern, replacement string }

// insertAtStart returns an edit that inserts a statement at the start of a method.
func insertAtStart(directory, receiverType, method, statement string) edit {
	return edit{directory, fmt.Sprintf(`(?m)^func \(\w+ \*?%s\) %s\(.*\{$`, receiverType, method), "$0\n" + statement}
}

// mutation is a deliberately broken build. symptom matches the failure of the checker that must catch it.
type mutation struct {
	name    string
	edits   []edit
	symptom string
}

// mutationSeedStrides has the mutations whose phase runs only in every nth seed, from 1. No other seed can catch them.
var mutationSeedStrides = map[string]int{"retained tails fill the journals": 3}

func listMutations() []mutation {
	const discrepancy, lacksRedundancy = `the audit found discrepancies.*`, `without the members in mask \d+`
	const unreadable = lacksRedundancy + `|the audit could not read everything|UnrecoverableExtents:\[\d+|` +
		`lack more shards than the parity covers|get\S*: "HTTP 500`
	const lateAttempt = `has applied the first attempt of call \d+`
	return []mutation{
		{
			"retry is not stored",
			[]edit{insertAtStart("catalog/statemachine", "applyContext", "storeRetry", "if retry.IsRetry() { return }")},
			lateAttempt,
		},
		{
			"stored retries stay on the source",
			[]edit{{"catalog/statemachine", `range command.Retries \{`, "range command.Retries[:0] {"}},
			lateAttempt,
		},
		{
			"dropped marker",
			[]edit{
				{
					"catalog/statemachine",
					`merged, err := record.Merge\(entry.Value, stored\)\n`,
					"if entry.Value.IsMarker() { return }\n$0",
				},
				insertAtStart("catalog", "Receipt", "CheckCovers",
					"if source.Value.IsMarker() { r.digest = record.ComputeDigest(source.Key, source.Value); return nil }"),
			},
			discrepancy + "lost",
		},
		{"unread removal is not fenced against its retry", []edit{
			// The first edit is harmless by itself. No seed up to 85 plans two removals of one span at the same time.
			{"catalog/catalogserver", `if planned\.Data != nil \{`,
				"$0\ndefer s.proposeBackground(ctx, admission.ClassMove, catalog.OpRemoveUnread, planned)"},
			insertAtStart("catalog/statemachine", "applyContext", "hasSpanChanged", "return false"),
			insertAtStart("catalog/statemachine", "applyContext", "coversTotals", "return true"),
		}, `the counters show|records reference \d+ bytes|unbalanced account|the catalog replicas of .* are not running`},
		{"unread removal deletes a range with other records", []edit{
			{"catalog/statemachine", `isRange: !hasOtherRecords && .*`, "isRange: hasOtherRecords || true,"},
			{"catalog/statemachine", `u\.isRange && a\.state\.ownsNeighbour\(u\.fence\.Slots\)`, "false"},
		}, discrepancy + `lost|has the body "" .* expected`},
		{"retained tails fill the journals", []edit{insertAtStart("extent/staging", "Journal", "Retain", "return")},
			"an upload failed without parity"},
		{"quarantine never ends", []edit{insertAtStart("repair", "setWorker", "endDeferrals", "return nil")},
			`keeps the unreferenced file|keeps the staged segments`},
		{"skipped verification", []edit{insertAtStart("extent/internal/writer", "Writer", "Verify", "return nil")}, unreadable},
		{
			"missing ownership fence",
			[]edit{
				{"catalog/statemachine", `case slot.Status != catalog.SlotOwned:`, "case slot.Status == catalog.SlotAbsent:"},
			},
			discrepancy + `|remains in a slot|unbalanced account`,
		},
		{"missing walk fence", []edit{
			insertAtStart("catalog/statemachine", "setState", "checkRun", "return nil"),
			insertAtStart("catalog/statemachine", "setState", "checkSlots", "return nil"),
		}, discrepancy + "(lost|resurrected)"},
		{
			"missing log fsync",
			[]edit{{"replica/raftlog", `w.file.Sync\(\)`, "nil"}},
			discrepancy + `lost|has the body "" .* expected "before the power loss"`,
		},
		{"missing shard fsync", []edit{insertAtStart("extent/drivestore", "trackedFile", "Sync", "return nil")}, unreadable},
		{"missing staging fsync", []edit{{"extent/staging", `j\.file\.Sync\(\)`, "error(nil)"}}, unreadable},
		{"staging released before its stripes", []edit{
			{"extent/internal/packer", `link, err := .*stripes\.Encode\(\)`,
				"for _, member := range extent.Set.ListMembers() { extent.ReleaseTail(member, write.end) }; $0"},
		}, unreadable},
		{
			"hole in a rebuilt shard",
			[]edit{insertAtStart("extent/drivestore", "store", "checkFrames", "return nil")},
			lacksRedundancy,
		},
		{
			"missing acknowledgement",
			[]edit{{"control/internal/policy", `if len\(missing\) == 0`, "if len(missing) <= 1"}},
			`without the acknowledgement of \S+`,
		},
		{
			"reads from a deposed leader",
			[]edit{
				insertAtStart("replica", "raftLoop", "requestReadIndex",
					"if l.leadership != nil { l.confirmRead(raft.ReadState{Index: l.state.Commit, RequestCtx: requestContext}); return }"),
				{"replica", `(?m)^// minReadHedgeDelay is`, "import \"go.etcd.io/raft/v3\"\n$0"},
				insertAtStart("replica", "raftLoop", "checkQuorum", "return"),
				{"replica", `CheckQuorum: +true`, "CheckQuorum: false"},
			},
			discrepancy + "stale-read|has the body .*",
		},
		{"full replica deleted without proof", []edit{
			insertAtStart("replica", "Storage", "checkRemovalStored", "return 0, nil"),
			{"node", `if d\.node\.hasVoteMoved\(assigned\.Set\)`, "if true"},
		}, `expected "before the combined faults"`},
		{"full replica counted as lost", []edit{
			insertAtStart("replica", "Host", "MarkStopped", "h.stoppedReplies.Store(group, stoppedReply{err: errDriveLost}); return"),
		}, `expected "before the combined faults"`},
		{
			"leaked shards",
			[]edit{insertAtStart("extent/internal/rebuild", "Maintainer", "DeleteShards", "return")},
			`keeps the unreferenced file`,
		},
	}
}

func listSettingsMutations() []mutation {
	const unreadable = `is unreadable through \S+ although the tier's present URL got every object`
	return []mutation{
		{"unchecked settings revision", []edit{
			{"catalog/statemachine", `revision != guard\.SettingsRevision`, "false"},
			{"catalog/catalogserver", `s\.server\.config\.SyncView != nil`, "false"}, // It also stops a stale leader.
		}, `has expired although its rule was deleted`},
		{"transition commits to an old URL", []edit{{"lifecycle", `!d\.isSameTier\(config\)`, "false"}}, unreadable},
		// Either guard protects a GET that begins after the change.
		{"stale gateway believes an old URL", []edit{
			insertAtStart("objects", "Service", "CheckSettingsRevision", "return nil"),
			{"settings", `&& isFenced\(key\.Kind\)`, "&& isFenced(key.Kind) && key.Kind != Tiers.number"},
		}, unreadable},
		// The tier's new URL of the same round raises the request fence, which makes a stale gateway learn of the revocation.
		{"set accepts a revoked key", []edit{
			{"settings", `return ErrPrincipalRevoked`, "continue"},
			{"settings", ` \|\| s\.fenceRevision > revision`, ""},
		}, `has served the revoked key`},
	}
}

func listRestoreMutations() []mutation {
	const staleBody = `has the body "before the copy"`
	return []mutation{
		{"cold start without witnesses", []edit{insertAtStart("replica/recovery", "WitnessPoll", "listAwaited", "return nil")}, staleBody},
		{"stale control mark counts as current", []edit{{"control", `IsCurrent: isCurrent`, "IsCurrent: true || isCurrent"}}, staleBody},
		{"lost marks confirm a copy", []edit{{"node", `!exists && state\.hasLostMarks`, "!exists && false"}}, staleBody},
	}
}

func listDeltaMutations() []mutation {
	const differs = `has other settings at revision \d+`
	return []mutation{
		{"delta applied to another base", []edit{{"settings", `held != d\.Base`, "s == nil"}}, differs},
		{"delta omits the missed changes", []edit{{"settings", `keys = append\(keys, current\.keys\.\.\.\)`, "keys = slices.Clone(s.history.keys)"}}, differs},
		{"set keeps the record of a deleted entry", []edit{{"catalog/statemachine", `if value == nil \{\s+a\.delete\(encodeSettingsKey\(key\)\)`, "if value == nil {"}}, differs},
	}
}

// writeOverlay returns the name of a file for the -overlay flag of go test.
func writeOverlay(t *testing.T, directory string, edits []edit) string {
	replacements := map[string]string{}
	for _, e := range edits {
		packageDirectory, err := filepath.Abs(filepath.Join("..", e.directory))
		require.NoError(t, err)
		if filepath.IsAbs(e.directory) {
			packageDirectory = e.directory
		}
		names, err := filepath.Glob(filepath.Join(packageDirectory, "*.go"))
		require.NoError(t, err)
		pattern, isApplied := regexp.MustCompile(e.pattern), false
		for _, name := range names {
			source, err := os.ReadFile(cmp.Or(replacements[name], name))
			require.NoError(t, err)
			if !strings.HasSuffix(name, "_test.go") && pattern.Match(source) {
				replacements[name], isApplied = filepath.Join(directory, filepath.Base(e.directory)+"-"+filepath.Base(name)), true
				require.NoError(t, os.WriteFile(replacements[name], pattern.ReplaceAll(source, []byte(e.replacement)), 0o644))
			}
		}
		require.True(t, isApplied, "no file in %s matches %s; update the edit", packageDirectory, e.pattern)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	name := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(name, overlay, 0o644))
	return name
}

func TestCheckersCatchBrokenBuilds(t *testing.T) {
	checkMutationsAreCaught(t, "TestSeeds", listMutations())
	checkMutationsAreCaught(t, "TestSettingsChanges", listSettingsMutations())
	checkMutationsAreCaught(t, "TestAbandonedPool", listAbandonmentMutations())
	checkMutationsAreCaught(t, "TestMovesByPosition", listPositionMutations())
	checkMutationsAreCaught(t, "TestRestoredPool", listRestoreMutations())
	checkMutationsAreCaught(t, "TestSettingsDeltas", listDeltaMutations())
	checkMutationsAreCaught(t, "TestPolicyChanges", listPolicyMutations())
	checkMutationsAreCaught(t, "TestEvents", listEventMutations())
	checkMutationsAreCaught(t, "TestLostSSDs", listLostSSDMutations())
	checkMutationsAreCaught(t, "TestEncryptionKeys", listEncryptionMutations())
	checkMutationsAreCaught(t, "TestSecondSite", listSecondSiteMutations())
}

// checkMutationsAreCaught requires that a seed of the test named scenario catches each mutation.
func checkMutationsAreCaught(t *testing.T, scenario string, mutations []mutation) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			directory := t.TempDir()
			overlay, binary := writeReplayableOverlay(t, directory, m.edits...), filepath.Join(directory, "simulation.test")
			if !*mutationsFlag {
				t.Skip("the mutation applies; -mutations simulates it")
			}
			t.Parallel()
			buildSimulation(t, overlay, binary)
			seedStride := max(mutationSeedStrides[m.name], 1)
			seedCount := (maxMutationSeed-1)/seedStride + 1
			for first, batchSize := 0, 1; first < seedCount; first, batchSize = first+batchSize, min(4*batchSize, runtime.NumCPU()) {
				var runs sync.WaitGroup
				var isCaught atomic.Bool
				for index := first; index < min(first+batchSize, seedCount); index++ {
					runs.Go(func() {
						seed := 1 + index*seedStride
						output, err := simulateSeed(t, binary, scenario, directory, seed)
						if symptom := regexp.MustCompile(m.symptom).Find(output); err != nil && symptom != nil {
							t.Logf("caught by seed %d: %s", seed, symptom)
							isCaught.Store(true)
						} else if err != nil {
							t.Logf("seed %d failed in another way: %.600s", seed, output)
						}
					})
				}
				if runs.Wait(); isCaught.Load() {
					return
				}
			}
			t.Fatalf("no seed up to %d failed with %s", maxMutationSeed, m.symptom)
		})
	}
}
