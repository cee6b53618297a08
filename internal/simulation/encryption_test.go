package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

const (
	keyRoundCount   = 3
	encryptedBucket = "encrypted"
	// encryptedText starts each body of encryptedBucket, and is on no drive.
	encryptedText = "plaintext of "
)

// TestEncryptionKeys creates and rotates keys during faults and moves, replaces the root key, and
// rolls the control group back to before a key. Every acknowledged body must stay readable.
func TestEncryptionKeys(t *testing.T) { runSeeds(t, "simulation-encryption", runEncryptionSeed) }

func listEncryptionMutations() []mutation {
	const unreadable = `an encrypted body is read`
	return []mutation{
		{"key is used before it is archived", []edit{{"control", `summary\.Archive != nil && summary\.Archive\.SettingsRevision < revision`, "false"}},
			`has used key \S+ that \S+ cannot have archived`},
		{"set accepts settings without its keys", []edit{insertAtStart("settings", "Settings", "CheckKeysPreserved", "if s != nil { return nil }")}, unreadable},
		{"rotation skips the bodies' keys", []edit{{"settings", `stored\.rootKeyID == id \|\|`, "$0 key.Kind == encryptionKeyKind && stored.rootKeyID != \"\" ||"},
			{"settings", `stored\.rootKeyID != state\.RootKeyID && !stored\.isLocked`, "stored == nil"},
			{"settings", `id != "" && id != present`, "false && $0"}}, unreadable},
	}
}

type encryptionScenario struct{ *settingsScenario }

func runEncryptionSeed(t *testing.T, seed uint64, logger *slog.Logger) {
	ctx, cancel := context.WithCancel(t.Context())
	s := encryptionScenario{&settingsScenario{operator: &operator{cluster: newCluster(ctx, t, seed, logger)}}}
	defer s.shutDown(cancel)
	s.rootKeys = nodetest.GenerateRootKeys(t)
	for _, member := range s.servers {
		member.storage[ssdIndex] = drivetest.NewFS()
		member.setSyncDelay(s.syncDelay)
	}
	s.createCluster(seed)
	s.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	s.completeRun(control.Request{Kind: control.KindRebalanceStart})
	require.NoError(t, s.sendRequest(s.servers[0], getAdminKey(), s3client.Request{Method: http.MethodPut, Bucket: encryptedBucket}, ""))
	for round := range keyRoundCount {
		s.runKeyRound(fmt.Sprint("key-", round))
		if round == int(seed%keyRoundCount) {
			s.replaceRootKey()
		}
	}
	s.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	s.waitForRun()
	s.checkCommands()
	s.rollBackControlGroup(func() {
		s.executeUntilApplied(s.buildRequest(settings.CreateEncryptionKey{Name: "forgotten"}))
		s.waitUntilKeyIsUsed("forgotten")
	})
	for _, key := range s.storedKeys {
		s.waitUntil("an encrypted body is read", func() error { return s.checkEncryptedBody(key) })
	}
	s.checkDrivesForPlaintext()
	s.waitUntilRedundant()
	s.logf("passed with %d encrypted bodies: %s", len(s.storedKeys), s.auditWithoutRedundancy())
}

func (s *settingsScenario) buildRequest(command settings.Command) control.Request {
	request, err := control.NewSettingsRequest(command)
	require.NoError(s.test, err)
	return request
}

// runKeyRound creates a key while one pool cannot archive it, and then rotates all keys.
func (s encryptionScenario) runKeyRound(name string) {
	pools := s.getMap().Pools
	blockedPool := pools[slices.IndexFunc(pools, func(pool clustermap.Pool) bool { return pool.AcceptsSlots() })].Name
	s.waitUntil("each set has an archive", s.checkArchives)
	s.setArchiveError(blockedPool, syscall.ENOMEM)
	s.executeUntilApplied(s.buildRequest(settings.CreateEncryptionKey{Name: name}))
	time.Sleep(s.drawDuration(30 * time.Second))
	if s.putEncryptedBodies(name) > 0 {
		s.test.Errorf("the cluster has used key %s that %s cannot have archived", name, blockedPool)
	}
	s.setArchiveError(blockedPool, nil)
	if s.random.IntN(2) == 0 {
		s.sendRandomCommand()
	}
	for range 2 {
		s.injectRandomFaults(1)
		_ = s.sendThrough(s.drawServer(), s.newCommand(s.buildRequest(settings.RotateKeys{}))) // Either outcome must lose nothing.
		time.Sleep(s.drawDuration(10 * time.Second))
		s.putEncryptedBodies(name)
	}
	s.endFaults()
	s.inFlight.Wait()
	s.waitUntilHealthy()
	s.waitUntilKeyIsUsed(name)
}

func (s encryptionScenario) checkArchives() error {
	for _, set := range s.getMap().ListLiveSets() {
		if summary, err := s.findNewestNode(0).GetServices().Catalog.GetSummary(s.ctx, set); err != nil || summary.Archive == nil {
			return errors.Join(err, fmt.Errorf("set %d has none", set))
		}
	}
	return nil
}

func (s encryptionScenario) setArchiveError(pool string, err error) {
	for _, member := range s.getPoolServers(pool) {
		member.forEach(func(device *drivetest.FS) {
			device.SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationWrite && strings.HasPrefix(name, archive.Directory) {
					return err
				}
				return nil
			})
		})
	}
}

func (s encryptionScenario) waitUntilKeyIsUsed(name string) {
	s.waitUntil("a new key is used", func() error {
		if s.putEncryptedBodies(name) == 0 {
			return errors.New("no write has succeeded")
		}
		return nil
	})
}

// putEncryptedBodies returns the number of writes with the named key that have succeeded.
func (s encryptionScenario) putEncryptedBodies(name string) int {
	countBefore := len(s.storedKeys)
	var writers sync.WaitGroup
	for range objectsPerBatch {
		entry, key := s.drawServer(), fmt.Sprint(name, "/", s.random.Uint64())
		request := s3client.Request{Method: http.MethodPut, Bucket: encryptedBucket, Key: key, Headers: []s3client.Field{
			{Name: "x-amz-server-side-encryption", Value: "aws:kms"}, {Name: "x-amz-server-side-encryption-aws-kms-key-id", Value: name}}}
		writers.Go(func() {
			if s.sendRequest(entry, getAdminKey(), request, encryptedText+key) == nil {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.storedKeys = append(s.storedKeys, key)
			}
		})
	}
	writers.Wait()
	return len(s.storedKeys) - countBefore
}

func (s encryptionScenario) checkEncryptedBody(key string) error {
	body, err := s.exchange(s.drawServer(), getAdminKey(), s3client.Request{Method: http.MethodGet, Bucket: encryptedBucket, Key: key}, "")
	if err == nil && string(body) != encryptedText+key {
		s.test.Errorf("%s has the body %q", key, body)
	}
	return err
}

// replaceRootKey follows the manual, with faults during the rotation.
func (s encryptionScenario) replaceRootKey() {
	next := nodetest.GenerateRootKeys(s.test)
	s.rootKeys = &encryption.RootKeys{Current: next.Current, Previous: s.rootKeys.Current}
	s.restart(s.servers...)
	s.waitUntilHealthy()
	s.injectRandomFaults(1)
	_ = s.sendThrough(s.drawServer(), s.newCommand(s.buildRequest(settings.RotateKeys{})))
	s.injectRandomFaults(1)
	s.endFaults()
	s.inFlight.Wait()
	s.waitUntil("the previous root key is not needed", func() error {
		status, err := s.getAgent().GetEncryptionStatus(s.ctx)
		if err == nil && status.RootKeyID != next.GetCurrentID() {
			err = errors.Join(errors.New("the rotation was lost"), s.execute(s.buildRequest(settings.RotateKeys{})))
		} else if err == nil && len(status.NeededRootKeyIDs) > 0 {
			err = fmt.Errorf("%+v", status)
		}
		return err
	})
	s.rootKeys = next
	s.restart(s.servers...)
	s.waitUntil("the control group answers", func() error {
		status, err := s.getAgent().GetEncryptionStatus(s.ctx)
		require.Empty(s.test, status.NeededRootKeyIDs, "a replaced root key is needed again")
		return err
	})
	for _, key := range s.storedKeys {
		s.waitUntil("an encrypted body is read", func() error { return s.checkEncryptedBody(key) })
	}
	s.waitUntilHealthy()
}

// rollBackControlGroup gives every node the control files from before makeLostChange, and recovers the control group.
func (s *settingsScenario) rollBackControlGroup(makeLostChange func()) {
	s.waitUntilHealthy()
	time.Sleep(time.Minute) // The votes settle.
	s.crash(s.servers...)
	images := map[*server]storage{}
	for _, member := range s.servers {
		images[member] = member.cloneAfterPowerLoss(nil)
	}
	s.start(s.servers...)
	makeLostChange()
	s.crash(s.servers...)
	for _, member := range s.servers {
		for index, disk := range member.storage[:ssdIndex] {
			if disk != nil {
				require.NoError(s.test, disk.ReplaceDirectory("control", images[member][index]))
			}
		}
	}
	s.start(s.servers...)
	s.overrideControlGroup()
	s.waitUntil("the deletions are held", func() error { return waittest.Check(settings.DeletionHolds.Count(s.getAgent().GetSettings()) > 0) })
	s.executeUntilApplied(s.buildRequest(settings.ReleaseDeletionHold{Sets: []clustermap.SetID{0}}))
}

func (s *settingsScenario) overrideControlGroup() {
	s.waitUntil("the control group answers", func() error { return s.getAgent().Sync(s.ctx) })
	current := s.getMap()
	request, stopped := control.RecoveryRequest{}, []*server{}
	for _, voter := range current.ControlVoters[:len(current.ControlVoters)/2+1] {
		name := current.GetNode(voter.Node).Name
		request.Fence, stopped = append(request.Fence, name), append(stopped, s.getServer(name))
	}
	s.crash(stopped...)
	for _, voter := range stopped { // A majority of the nodes must answer, so these return without their replicas.
		for _, disk := range voter.listDevices() {
			require.NoError(s.test, disk.RemoveAll("control/voter"))
		}
	}
	s.start(stopped...)
	s.waitUntil("the control group is recovered", func() error {
		_, err := s.getAgent().ForceRecovery(s.ctx, request)
		return err
	})
}

func (s encryptionScenario) checkDrivesForPlaintext() {
	for _, member := range s.servers {
		for _, device := range member.listDevices() {
			image := device.CrashClone(nil)
			for _, name := range image.ListFiles(".") {
				content, _ := image.ReadRawFile(name) // A fault may have made a block unreadable.
				require.False(s.test, slices.ContainsFunc([]string{encryptedText, secretKey}, func(text string) bool { return strings.Contains(string(content), text) }),
					"%s of %s has a plain body or secret", name, member.name)
			}
		}
	}
}
