package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/webhook"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
)

const (
	eventBucket = "watched"
	// flakyTarget fails at random. downTarget acknowledges nothing until a pool has been retired and switched off.
	flakyTarget, downTarget = "flaky", "down"
	eventWriterCount        = 4
)

// eventHistory has every change that was sent, as "EVENT-NAME KEY". No key gets one kind of change twice.
type eventHistory struct {
	mutex          sync.Mutex
	isAcknowledged map[string]bool
}

// webhookTransport sends nothing for a node that has stopped.
type webhookTransport struct {
	receiver *webhooktest.Receiver
	stopped  <-chan struct{}
}

func (w webhookTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-w.stopped:
		return nil, errors.Join(net.ErrClosed, request.Body.Close())
	case <-time.After(time.Millisecond):
		return w.receiver.RoundTrip(request)
	}
}

// TestEvents requires an event for every acknowledged change and for no other, through faults, moves and outages of the targets.
func TestEvents(t *testing.T) { runSeeds(t, "events", runEventSeed) }

func runEventSeed(t *testing.T, seed uint64, logger *slog.Logger) {
	ctx, cancel := context.WithCancel(t.Context())
	o := &operator{cluster: newCluster(ctx, t, seed, logger)}
	defer o.shutDown(cancel)
	o.createCluster(seed)
	o.network.SetRequestObserver(o.requests.record)
	o.createEventBucket()
	history := &eventHistory{isAcknowledged: map[string]bool{}}
	writeContext, stopWriters := context.WithCancel(ctx)
	defer stopWriters()
	for index := range eventWriterCount {
		random := newRandom(o.random.Uint64())
		o.inFlight.Go(func() { o.writeWatchedKeys(writeContext, index, random, history) })
	}
	random := newRandom(o.random.Uint64())
	o.inFlight.Go(func() { o.disturbFlakyTarget(writeContext, random) })
	o.injectFaults(faultRoundCount)
	stopWriters()
	o.inFlight.Wait()

	o.waitUntilRedundant()
	o.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	o.waitForRun()
	o.webhooks.SetResponder("/"+flakyTarget, nil)
	o.waitUntil("the flaky target has every event", func() error { return history.checkMessages(t, o.webhooks.ListMessages("/"+flakyTarget)) })
	o.retireOnePool()
	o.webhooks.SetResponder("/"+downTarget, nil)
	o.waitUntil("the outboxes are empty", o.checkOutboxesEmpty)
	for _, target := range []string{flakyTarget, downTarget} {
		require.NoError(t, history.checkMessages(t, o.webhooks.ListMessages("/"+target)), "target %s", target)
	}
	o.logf("passed: %d changes, %d and %d deliveries", len(history.isAcknowledged),
		len(o.webhooks.ListMessages("/"+flakyTarget)), len(o.webhooks.ListMessages("/"+downTarget)))
}

func (o *operator) createEventBucket() {
	var rules []clustermap.NotificationRule
	for _, name := range []string{flakyTarget, downTarget} {
		target := settings.NewTarget(name, "http://receiver.invalid/"+name)
		target.BatchSize, target.Timeout = 1<<o.random.IntN(8), 2*time.Second
		request, err := control.NewSettingsRequest(settings.AddTarget{Target: target})
		require.NoError(o.test, err)
		o.executeUntilApplied(request)
		rules = append(rules, clustermap.NotificationRule{ID: name, ARN: clustermap.FormatTargetARN("us-east-1", name),
			Events: []string{"s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:ObjectTagging:*"}})
	}
	o.webhooks.SetResponder("/"+downTarget, webhooktest.Refuse)
	require.NoError(o.test, o.getAgent().CreateBucket(o.ctx,
		clustermap.Bucket{Name: eventBucket, Versioning: clustermap.VersioningEnabled, Notifications: rules}))
}

func (c *cluster) disturbFlakyTarget(ctx context.Context, random *rand.Rand) {
	respondSlowly := func(*http.Request, []webhook.Message) int {
		time.Sleep(1500 * time.Millisecond)
		return http.StatusOK
	}
	responders := []webhooktest.Responder{nil, nil, respondSlowly, webhooktest.Refuse, webhooktest.Hang}
	for ctx.Err() == nil {
		c.webhooks.SetResponder("/"+flakyTarget, responders[random.IntN(len(responders))])
		time.Sleep(time.Duration(random.Int64N(int64(5 * time.Second))))
	}
}

// writeWatchedKeys takes a few keys at a time through a put, a tagging, a marker and the deletion of the version.
func (c *cluster) writeWatchedKeys(ctx context.Context, writerIndex int, random *rand.Rand, history *eventHistory) {
	type keyState struct {
		key, versionID string
		step           int
	}
	var keys [8]keyState
	for keyCount := 0; ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(400 * time.Millisecond)))) {
		state := &keys[random.IntN(len(keys))]
		if state.step == 0 {
			keyCount++
			*state = keyState{key: fmt.Sprintf("%d-%d", writerIndex, keyCount)}
		}
		version := s3client.Field{Name: "versionId", Value: state.versionID}
		request := []s3client.Request{
			{Method: http.MethodPut}, {Method: http.MethodDelete, Query: []s3client.Field{{Name: "tagging"}, version}},
			{Method: http.MethodDelete}, {Method: http.MethodDelete, Query: []s3client.Field{version}},
		}[state.step]
		change := []string{"ObjectCreated:Put", "ObjectTagging:Delete", "ObjectRemoved:DeleteMarkerCreated", "ObjectRemoved:Delete"}[state.step] + " " + state.key
		request.Bucket, request.Key = eventBucket, state.key
		versionID, err := c.sendWatchedRequest(c.servers[random.IntN(len(c.servers))], &request)
		if !errors.Is(err, s3client.ErrNotSent) {
			history.recordChange(change, err == nil)
		}
		if state.step == 0 {
			state.versionID = versionID
		}
		if state.step = (state.step + 1) % 4; state.versionID == "" {
			state.step = 0
		}
	}
}

func (c *cluster) sendWatchedRequest(s *server, request *s3client.Request) (versionID string, err error) {
	endpoint := s3client.Endpoint{Address: s.getEndpoint(), Dial: c.dialEndpoint}
	conn := s3client.NewConn(endpoint, s3client.Credentials{AccessKey: accessKey, SecretKey: secretKey}, 5*time.Second)
	defer conn.Close()
	response, err := conn.Do(request)
	if err != nil {
		return "", err
	}
	versionID = string(response.GetHeader("x-amz-version-id"))
	if _, err = response.ReadDocument(); err != nil {
		return "", err
	}
	return versionID, nil
}

func (h *eventHistory) recordChange(change string, isAcknowledged bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isAcknowledged[change] = isAcknowledged
}

// checkMessages fails the test for an event without a change, and returns an error for a change without an event.
// A repeated delivery has the sequencer of the first.
func (h *eventHistory) checkMessages(t *testing.T, messages []webhook.Message) error {
	sequencers := map[string]string{}
	for _, message := range messages {
		change, sequencer := message.EventName+" "+message.S3.Object.Key, message.S3.Object.Sequencer
		_, isSent := h.isAcknowledged[change]
		require.True(t, isSent && (sequencers[change] == "" || sequencers[change] == sequencer), "no client has caused the event %q with sequencer %s", change, sequencer)
		sequencers[change] = sequencer
	}
	for change, isAcknowledged := range h.isAcknowledged {
		name, key, _ := strings.Cut(change, " ")
		if isAcknowledged && sequencers[change] == "" {
			return fmt.Errorf("the acknowledged change %q has no event", change)
		}
		if put := sequencers["ObjectCreated:Put "+key]; isAcknowledged && name != "ObjectCreated:Put" {
			require.Less(t, put, sequencers[change], "the sequencer of %q precedes that of the put", change)
		}
	}
	return nil
}

// retireOnePool decommissions a pool, unless only one remains, moves every record to its owner, and switches the retired pools off.
func (o *operator) retireOnePool() {
	if pools := append(listPools(o.getMap(), clustermap.PoolDraining), listPools(o.getMap(), clustermap.PoolActive)...); len(pools) > 1 {
		o.completeRun(control.Request{Kind: control.KindDecommissionStart, Name: pools[0]})
	}
	o.completeRun(control.Request{Kind: control.KindRebalanceStart})
	for _, pool := range listPools(o.getMap(), clustermap.PoolRetired) {
		o.crash(o.getPoolServers(pool)...)
	}
}

// checkOutboxesEmpty checks the records and the counts of every replica.
func (c *cluster) checkOutboxesEmpty() error {
	current := c.getMap()
	for _, id := range current.ListLiveSets() {
		replicas, err := c.listReplicas(current, id)
		if err != nil {
			return err
		}
		for _, replica := range replicas {
			if counts := replica.CountOutboxRecords(); len(counts) > 0 {
				return fmt.Errorf("set %d counts undelivered events: %v", id, counts)
			}
			if _, err := scanCatalog(current, replica); err != nil {
				return fmt.Errorf("set %d: %w", id, err)
			}
		}
	}
	return nil
}

func listEventMutations() []mutation {
	const missing = `the acknowledged change .* has no event`
	return []mutation{
		{"event finished after a failed request", []edit{{"outbox", `if err == nil \{\n\t\tr\.finishAcknowledged`, "if true {\nr.finishAcknowledged"}}, missing},
		{"new leader ignores stored events", []edit{insertAtStart("outbox", "runner", "surveyRecords", "return")}, missing + `|counts undelivered events`},
		{"move drops events", []edit{
			{"catalog/statemachine", `merged, err := record.Merge\(entry.Value, stored\)\n`, "if entry.Key.Kind().IsOutbox() { return }\n$0"},
			insertAtStart("catalog", "Receipt", "CheckCovers",
				"if source.Key.Kind().IsOutbox() { r.digest = record.ComputeDigest(source.Key, source.Value); return nil }"),
		}, missing},
		{"move fires events", []edit{{"catalog/statemachine", `merged, err := record.Merge\(entry.Value, stored\)\n`,
			`if id := entry.Key.DecodeIdentity(entry.Value.Slot()); id.Kind == record.KindVersion && entry.Value.IsLive() {
				k := keyContext{Target: catalog.Target{Bucket: id.Bucket, Key: id.Key}, slot: id.Slot, reader: &a.reader,
					bucket: a.state.settings.GetBucketSummary(id.Bucket), sequence: record.Sequence{Epoch: id.Sequence.Epoch, Position: 1<<40 + a.position}}
				k.emitEvent(clustermap.EventPut, catalog.WriteResult{}, record.Value{})
				for _, write := range k.writes { a.putRecord(write.key, a.getStored(write.key), write.value) }
			}
			$0`}}, `no client has caused the event`},
		{"source finishes the events that the owner has imported", []edit{{"outbox", `sorted\.elsewhere = append\(sorted\.elsewhere, stored\)`,
			"sorted.dropped = append(sorted.dropped, stored)"}}, missing},
		{"outbox counts are not stored", []edit{insertAtStart("catalog/statemachine", "applyContext", "writeOutboxCounts", "return")},
			missing + `|counts undelivered events`},
	}
}
