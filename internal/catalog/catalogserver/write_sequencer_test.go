package catalogserver_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/socket"
)

// keyWrite is a client's write of the key of a writeSubject.
type keyWrite func(ctx context.Context) error

// writeSubject is a key with a version and an upload of one part, in a bucket with Object Lock.
type writeSubject struct {
	*fixture
	target  catalog.Target
	version catalog.Selector
	upload  record.Sequence
}

func (f *fixture) createWriteSubject() *writeSubject {
	f.PutBucket(clustermap.Bucket{
		ID: testBucket, Name: "bucket", Versioning: clustermap.VersioningEnabled, ObjectLock: clustermap.ObjectLock{Enabled: true},
	})
	s := &writeSubject{fixture: f, target: newTarget("key"), version: f.putVersion("key", "first")}
	var err error
	s.upload, err = f.client.CreateUpload(f.t.Context(), s.target, catalog.Attributes{}, record.Checksum{})
	require.NoError(f.t, err)
	_, err = f.client.PutPart(f.t.Context(), newPutRequest("key", "part"), s.upload, 1)
	require.NoError(f.t, err)
	return s
}

func discardResult[Result any](_ Result, err error) error { return err }

// listKeyWrites returns each kind of write that S3 requests cause. Each changes the result of describeKey.
func (s *writeSubject) listKeyWrites() map[string]keyWrite {
	newUpdate := func(request catalog.UpdateRequest) keyWrite {
		request.Target, request.Version = s.target, s.version
		return func(ctx context.Context) error { return discardResult(s.client.UpdateVersion(ctx, &request)) }
	}
	newDelete := func(version catalog.Selector) keyWrite {
		return func(ctx context.Context) error {
			return discardResult(s.client.DeleteVersion(ctx, &catalog.DeleteRequest{Target: s.target, Version: version}))
		}
	}
	return map[string]keyWrite{
		"put": func(ctx context.Context) error {
			return discardResult(s.client.PutVersion(ctx, newPutRequest("key", "abandoned")))
		},
		"copy onto itself": func(ctx context.Context) error {
			source := catalog.SourceCondition{Sequence: s.version.Sequence, Revision: s.requireBody("key", s.version, "first").Revision}
			return discardResult(s.client.PutSelfCopy(ctx, newPutRequest("key", "first"), source))
		},
		"part": func(ctx context.Context) error {
			return discardResult(s.client.PutPart(ctx, newPutRequest("key", "abandoned"), s.upload, 1))
		},
		"complete": func(ctx context.Context) error {
			parts := []catalog.CompletedPart{{Number: 1, ETag: fmt.Sprintf("%x", md5.Sum([]byte("part")))}}
			return discardResult(s.client.CommitUpload(ctx, &catalog.CompleteRequest{Target: s.target, Upload: s.upload, Parts: parts}))
		},
		"abort":      func(ctx context.Context) error { return s.client.AbortUpload(ctx, s.target, s.upload) },
		"marker":     newDelete(catalog.Selector{}),
		"delete":     newDelete(s.version),
		"tags":       newUpdate(catalog.UpdateRequest{Tags: &[]clustermap.Pair{{Name: "state", Value: "abandoned"}}}),
		"legal hold": newUpdate(catalog.UpdateRequest{LegalHold: new(true)}),
		"retention": newUpdate(catalog.UpdateRequest{Retention: &catalog.Retention{
			Mode: clustermap.RetentionCompliance, RetainUntil: time.Now().AddDate(1, 0, 0).UnixMilli(),
		}}),
	}
}

// describeKey returns the identities and revisions of the key's versions and parts.
func (s *writeSubject) describeKey() (description []string) {
	records, err := s.client.ListHistory(s.t.Context(), s.target, record.Sequence{}, 100)
	require.NoError(s.t, err)
	page, err := s.client.ListParts(s.t.Context(), &catalog.ListPartsRequest{Target: s.target, Upload: s.upload, MaxParts: 100})
	if err == nil {
		records = append(records, page.Parts...)
	} else {
		require.ErrorIs(s.t, err, catalog.ErrNoSuchUpload)
	}
	for _, stored := range records {
		description = append(description, fmt.Sprint(stored.Kind, stored.Sequence, stored.Revision))
	}
	return description
}

// abandonWrite returns the request that the gateway has sent for write before its client gave up. No leader has received it.
func (f *fixture) abandonWrite(write keyWrite) (request []byte) {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	gateway := f.Gateway.Transport.GetAddress()
	f.Network.SetConditions(rpctest.Conditions{Delay: time.Millisecond})
	f.Network.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
		if method == catalog.MethodKeyOperation && catalog.Opcode(payload[1]) != catalog.OpGetVersion {
			request = payload
			cancel()
		}
	})
	require.ErrorIs(f.t, write(ctx), catalog.ErrOutcomeUnknown)
	f.Network.ResetConnections(gateway)
	f.Network.SetRequestObserver(nil)
	f.Network.SetConditions(rpctest.Conditions{})
	time.Sleep(100 * time.Millisecond)
	return request
}

// deliverRequest passes a key operation to the leader of set 1, as a relay does after any delay.
func (f *fixture) deliverRequest(request []byte) ([]byte, error) {
	leader := f.WaitForLeader(1)
	return leader.Transport.Call(f.t.Context(), leader.ID, rpc.ClassInteractive, catalog.MethodKeyOperation, request)
}

// queueRequest delivers a write that needs a confirmation, and returns that confirmation.
func (f *fixture) queueRequest(request []byte) (confirmation []byte) {
	reply, err := f.deliverRequest(request)
	require.NoError(f.t, err)
	require.Equal(f.t, catalog.ReplyTicket, catalog.ReplyKind(reply[len(reply)-1]), "the write was applied")
	confirmation = append(catalog.AppendRequestHeader(nil, catalog.OpConfirmWrite, 1), reply[:len(reply)-1]...)
	confirmation[0] = catalog.RequestVersionWithConfirmation
	return confirmation
}

// listLaterWrites returns ways to write the key at another leader than the one that set 1 has before and afterwards.
func listLaterWrites() map[string]func(*fixture) {
	return map[string]func(*fixture){
		"another term": func(f *fixture) {
			leader := f.WaitForLeader(1)
			f.Network.Pause(leader.Transport.GetAddress())
			f.putVersion("key", "later")
			f.Network.Heal()
			for _, node := range catalog.GetVoters(f.View.GetMap(), 1) {
				if time.Sleep(time.Second); node != leader.ID {
					require.NoError(f.t, f.Nodes[node].Set.Group().Resign(f.t.Context()))
				}
			}
			require.Eventually(f.t, leader.Set.Group().IsLeader, 3*time.Second, 10*time.Millisecond)
		},
		"another owner": func(f *fixture) {
			f.HandOff(catalogtest.GetAllSlots(), 2)
			f.putVersion("key", "later")
			f.HandOff(catalogtest.GetAllSlots(), 1)
		},
	}
}

func TestAbandonedWriteOfAnyKindDoesNotFollowALaterWrite(t *testing.T) {
	laterWrites := listLaterWrites()
	laterWrites["the same leader"] = func(f *fixture) { f.putVersion("key", "later") }
	laterWrites["a delete that leaves no record"] = func(f *fixture) { f.deleteVersion("key", f.putVersion("key", "later")) }
	laterWrites["none"] = func(*fixture) {} // shows that the delivered request is effective
	for kind := range new(writeSubject).listKeyWrites() {
		for name, writeLater := range laterWrites {
			t.Run(kind+"/"+name, func(t *testing.T) {
				runWithFixture(t, 2, func(t *testing.T, f *fixture) {
					subject := f.createWriteSubject()
					request := f.abandonWrite(subject.listKeyWrites()[kind])
					writeLater(f)
					expected := subject.describeKey()
					_, err := f.deliverRequest(request)
					require.NoError(t, err)
					time.Sleep(time.Minute)
					require.Equal(t, name != "none", slices.Equal(expected, subject.describeKey()))
				})
			})
		}
	}
}

func (f *fixture) abandonPut(body string) []byte {
	return f.abandonWrite(func(ctx context.Context) error {
		return discardResult(f.client.PutVersion(ctx, newPutRequest("key", body)))
	})
}

func TestAbandonedPutDoesNotFollowADeleteThatFoundNothing(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.setVersioning(clustermap.VersioningOff)
		f.putVersion("other", "body")
		request := f.abandonPut("abandoned")
		require.Zero(t, f.deleteVersion("key", catalog.Selector{}).Sequence)
		f.queueRequest(request)
	})
}

func TestDelayedConfirmationDoesNotFollowALaterWrite(t *testing.T) {
	laterWrites := listLaterWrites()
	laterWrites["the same leader"] = func(f *fixture) {
		startTime := time.Now()
		f.putVersion("key", "later")
		require.Less(f.t, time.Since(startTime), 300*time.Millisecond, "simulated time")
	}
	for name, writeLater := range laterWrites {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 2, func(t *testing.T, f *fixture) {
				f.putVersion("key", "first")
				request := f.abandonPut("abandoned")
				f.putVersion("key", "concurrent")
				confirmation := f.queueRequest(request)
				startTime := time.Now()
				writeLater(f)
				require.Less(t, time.Since(startTime), 10*time.Second, "the queued write must not have reached its timeout")
				_, err := f.deliverRequest(confirmation)
				require.ErrorIs(t, err, replica.ErrOutcomeUnknown)
				f.requireBody("key", catalog.Selector{}, "later")
			})
		})
	}
}

func TestQueuedWritesCommitInQueueOrderAndOnce(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "first")
		earlier, later := f.abandonPut("earlier"), f.abandonPut("later")
		f.putVersion("key", "concurrent")
		earlier, later = f.queueRequest(earlier), f.queueRequest(later)
		var laterCall sync.WaitGroup
		laterCall.Go(func() { assert.NoError(t, discardResult(f.deliverRequest(later))) })
		time.Sleep(200 * time.Millisecond)
		confirmationTime := time.Now()
		require.NoError(t, discardResult(f.deliverRequest(earlier)))
		laterCall.Wait()
		require.ErrorIs(t, discardResult(f.deliverRequest(earlier)), replica.ErrOutcomeUnknown)
		require.GreaterOrEqual(t, f.requireBody("key", catalog.Selector{}, "later").ModTime, confirmationTime.UnixNano())
		require.EqualValues(t, 4, f.getCounts(1).Versions)
	})
}

func TestAbandonedWriteDoesNotFollowAWriteThatIsNotAppliedYet(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "first")
		deleteLatest := func(ctx context.Context) error {
			return discardResult(f.client.DeleteVersion(ctx, &catalog.DeleteRequest{Target: newTarget("key")}))
		}
		abandoned, later := f.abandonWrite(deleteLatest), f.abandonWrite(deleteLatest)
		f.Network.SetConditions(rpctest.Conditions{Delay: 20 * time.Millisecond})
		var laterCall sync.WaitGroup
		laterCall.Go(func() { assert.NoError(t, discardResult(f.deliverRequest(later))) })
		time.Sleep(time.Millisecond)
		f.queueRequest(abandoned)
		laterCall.Wait()
	})
}

// closingConn is a client's connection that is closed after some checks.
type closingConn struct{ remainingChecks atomic.Int64 }

func (c *closingConn) IsDisconnected() bool { return c.remainingChecks.Add(-1) < 0 }

func TestGatewayChecksItsClientBeforeItConfirms(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "first")
		require.NoError(t, discardResult(f.Nodes[2].Client.PutVersion(t.Context(), newPutRequest("key", "later"))))
		conn := &closingConn{}
		conn.remainingChecks.Store(1)
		_, err := f.client.PutVersion(socket.WithClientConn(t.Context(), conn), newPutRequest("key", "abandoned"))
		require.ErrorIs(t, err, socket.ErrClientDisconnected)
		time.Sleep(time.Minute)
		f.requireBody("key", catalog.Selector{}, "later")
	})
}

func TestWriteFromBeforeTheUpgradeDoesNotFollowALaterWrite(t *testing.T) {
	runAtFormat(t, 1, clustermap.FormatVersion4, func(t *testing.T, f *fixture) {
		f.putVersion("key", "first")
		request := f.abandonPut("abandoned")
		f.putVersion("key", "later")
		f.UpgradeFormat()
		time.Sleep(time.Second)
		require.ErrorIs(t, discardResult(f.deliverRequest(request)), catalog.ErrRequestExpired)
		f.requireBody("key", catalog.Selector{}, "later")
	})
}

// measureHotKey returns the simulated time in which 32 writers on all nodes write one key 20 times each.
func measureHotKey(t *testing.T, format clustermap.FormatVersion, delay time.Duration, usesRelays bool) (duration time.Duration) {
	const writerCount, writeCount = 32, 20
	runAtFormat(t, 2, format, func(t *testing.T, f *fixture) {
		if usesRelays {
			f.writeThroughRelay()
		}
		for _, node := range f.Nodes {
			require.NoError(t, discardResult(node.Client.PutVersion(t.Context(), newPutRequest("other", "body"))))
		}
		storedCount, leader := f.getCounts(1).Versions, f.WaitForLeader(1).Transport.GetAddress()
		f.Network.SetConditions(rpctest.Conditions{Delay: 500 * time.Microsecond})
		for _, gateway := range []clustermap.NodeID{4, 5, 6, 7} {
			f.Network.SetLinkConditions(rpctest.GetAddress(gateway), leader, rpctest.Conditions{Delay: delay})
		}
		startTime := time.Now()
		var writers sync.WaitGroup
		for index := range clustermap.NodeID(writerCount) {
			writers.Go(func() {
				for range writeCount {
					assert.NoError(t, discardResult(f.Nodes[4+index%4].Client.PutVersion(t.Context(), newPutRequest("hot", "body"))))
				}
			})
		}
		writers.Wait()
		duration = time.Since(startTime)
		require.Equal(t, storedCount+writerCount*writeCount, f.getCounts(1).Versions)
	})
	return duration
}

func TestHotKeyKeepsHalfOfItsRate(t *testing.T) {
	for _, test := range []struct {
		delay      time.Duration
		usesRelays bool
	}{{500 * time.Microsecond, false}, {500 * time.Microsecond, true}, {300 * time.Millisecond, false}} {
		unconfirmed := measureHotKey(t, clustermap.FormatVersion4, test.delay, test.usesRelays)
		confirmed := measureHotKey(t, clustermap.NewestFormatVersion, test.delay, test.usesRelays)
		t.Logf("%+v: %v without confirmations, %v with them", test, unconfirmed, confirmed)
		require.LessOrEqual(t, confirmed, 2*unconfirmed, "simulated time")
	}
}

func TestSlowGatewayWritesABusyKey(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.openConnections()
		slow := f.WaitForLeader(2)
		for id := range f.Nodes {
			f.Network.SetLinkConditions(rpctest.GetAddress(slow.ID), rpctest.GetAddress(id), rpctest.Conditions{Delay: 400 * time.Millisecond})
		}
		_, err := slow.Client.PutVersion(t.Context(), newPutRequest("key", ""))
		require.NoError(t, err, "the link suffices for an idle key")

		result := make(chan error, 1)
		var writers sync.WaitGroup
		for index := 0; len(result) == 0; index++ {
			writers.Go(func() {
				assert.NoError(t, discardResult(f.client.PutVersion(t.Context(), newPutRequest("key", ""))))
			})
			if time.Sleep(50 * time.Millisecond); index == 0 {
				go func() { result <- discardResult(slow.Client.PutVersion(t.Context(), newPutRequest("key", ""))) }()
			}
		}
		writers.Wait()
		require.NoError(t, <-result)
	})
}

func TestOnlyALateConfirmationLetsAGatewayBlockAKeyLonger(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "first")
		requireBlockedPut := func(expected time.Duration) (confirmation []byte) {
			request := f.abandonPut("abandoned")
			f.putVersion("key", "concurrent")
			confirmation = f.queueRequest(request)
			startTime := time.Now()
			f.putVersion("key", "later")
			require.InEpsilon(t, expected, time.Since(startTime), 0.2, "simulated time")
			return confirmation
		}
		requireBlockedPut(250 * time.Millisecond)
		confirmation := requireBlockedPut(250 * time.Millisecond)
		for _, expected := range []time.Duration{500, 1000, 2000, 2000} {
			require.ErrorIs(t, discardResult(f.deliverRequest(confirmation)), replica.ErrOutcomeUnknown)
			confirmation = requireBlockedPut(expected * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		requireBlockedPut(250 * time.Millisecond)
		f.requireBody("key", catalog.Selector{}, "later")
	})
}
