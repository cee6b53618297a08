package replica

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The author of a large command sends its payload to the followers itself, before it asks the leader
// to propose it. The leader's append then names the payload instead of carrying it.
//
// This only abbreviates a message. A follower restores the whole entry before Raft sees it, so every log holds
// the payload and nothing depends on the copy in memory. A follower without that copy drops the append, as the
// network may. The leader abbreviates an entry once for each follower, so Raft's retransmission is complete.

const (
	// maxCachedPayloadBytes is three times what the workers of 16 sources have in flight to one set.
	maxCachedPayloadBytes = 24 << 20
	// payloadLifetime frees the payloads that are never proposed. It exceeds their wait at the lowest admitted rate.
	payloadLifetime = time.Minute
	// minStragglerDelay is the least wait for the other followers once half have answered. The leader serves the rest.
	minStragglerDelay = 50 * time.Millisecond
	// referenceLifetime exceeds maxAppendDelay, after which only a follower that lags has not been sent an entry.
	referenceLifetime = time.Second
)

var errPayloadCacheFull = rpc.NewError("replica.payload_cache_full", "cache of distributed payloads is full")

// Distribution says which nodes have received a payload. The zero value means none.
type Distribution struct {
	id           uint64
	payloadBytes int64
	delayQueues  []clustermap.NodeID
}

// AppendTo appends the encoding of d.
func (d Distribution) AppendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUint64(dst, d.id), d.payloadBytes), len(d.delayQueues))
	for _, node := range d.delayQueues {
		dst = codec.AppendUvarint(dst, node)
	}
	return dst
}

// ReadDistribution reads what Distribution.AppendTo wrote.
func ReadDistribution(r *codec.Reader) Distribution {
	d := Distribution{id: r.Uint64(), payloadBytes: r.Size()}
	for range r.Count() {
		d.delayQueues = append(d.delayQueues, clustermap.NodeID(r.Uvarint()))
	}
	return d
}

// DistributePayload sends payload, with which a later command ends, to the followers of group.
// A follower that fails or is slow is missing from the result.
func DistributePayload(
	ctx context.Context, transport *rpc.Transport, group GroupID, followers []clustermap.NodeID, payload []byte,
) Distribution {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d, startTime := Distribution{id: rand.Uint64(), payloadBytes: int64(len(payload))}, time.Now()
	header := codec.AppendUint64(codec.AppendUint32([]byte{wireFormatVersion}, uint32(group)), d.id)
	results := make(chan clustermap.NodeID, len(followers)) // zero for a failure
	for _, node := range followers {
		go func() {
			if _, err := transport.Call(ctx, node, rpc.ClassBulk, methodCachePayload, header, payload); err != nil {
				node = 0
			}
			results <- node
		}()
	}
	for range followers {
		if node := <-results; node != 0 {
			if d.delayQueues = append(d.delayQueues, node); len(d.delayQueues) == (len(followers)+1)/2 {
				timeout := time.AfterFunc(max(minStragglerDelay, 2*time.Since(startTime)), cancel)
				defer timeout.Stop()
			}
		}
	}
	return d
}

// payloadKey includes a digest that the leader and each follower compute from their own copies.
type payloadKey struct{ id, digest uint64 }

// payloadCache holds the payloads that a follower has received ahead of their entries. The zero value is empty.
type payloadCache struct {
	mutex     sync.Mutex
	payloads  map[payloadKey]cachedPayload
	byteCount int
}

type cachedPayload struct {
	request     []byte // ends with the payload
	headerBytes int    // of request, before the payload
	expiry      *time.Timer
}

func (p cachedPayload) getPayload() []byte { return p.request[p.headerBytes:] }

// buildEntry returns the concatenation of prefix and the payload. It writes prefix over the request's header if it fits.
func (p cachedPayload) buildEntry(prefix []byte) []byte {
	if len(prefix) > p.headerBytes {
		return slices.Concat(prefix, p.getPayload())
	}
	entry := p.request[p.headerBytes-len(prefix):]
	copy(entry, prefix)
	return slices.Clip(entry)
}

func (h *Host) handleCachePayload(_ context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	r.ExpectVersion("Raft payload", wireFormatVersion)
	group, id, payload := GroupID(r.Uint32()), r.Uint64(), r.Rest()
	if err := r.Err(); err != nil {
		return nil, err
	}
	g := h.getGroup(group)
	if g == nil {
		return nil, fmt.Errorf("group %d: %w", group, errNotRunning)
	}
	return nil, g.payloads.addPayload(payloadKey{id, xxh3.Hash(payload)}, cachedPayload{request: request, headerBytes: len(request) - len(payload)})
}

func (c *payloadCache) addPayload(key payloadKey, cached cachedPayload) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isDuplicate := c.payloads[key]; isDuplicate {
		return nil
	}
	if c.byteCount+len(cached.getPayload()) > maxCachedPayloadBytes {
		return errPayloadCacheFull
	}
	if c.payloads == nil {
		c.payloads = map[payloadKey]cachedPayload{}
	}
	cached.expiry = time.AfterFunc(payloadLifetime, func() { c.takePayload(key) })
	c.payloads[key] = cached
	c.byteCount += len(cached.getPayload())
	return nil
}

// takePayload makes its caller the only owner of a payload.
func (c *payloadCache) takePayload(key payloadKey) (cachedPayload, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, found := c.payloads[key]
	if found {
		cached.expiry.Stop()
		delete(c.payloads, key)
		c.byteCount -= len(cached.getPayload())
	}
	return cached, found
}

// expandAppend turns msgAbbreviatedAppend into the MsgApp that it stands for, and reports whether it could.
func (c *payloadCache) expandAppend(m *raftpb.Message) bool {
	for r := codec.NewReader(m.Context); r.Len() > 0; {
		offset, key := r.Uvarint(), payloadKey{r.Uint64(), r.Uint64()}
		payload, found := c.takePayload(key)
		if r.Err() != nil || !found || offset >= uint64(len(m.Entries)) {
			return false
		}
		m.Entries[offset].Data = payload.buildEntry(m.Entries[offset].Data)
	}
	m.Type, m.Context = raftpb.MsgApp.Enum(), nil
	return true
}

// payloadReferences has the distributed payloads of one leader's recent entries, by index.
type payloadReferences map[uint64]*payloadReference

type payloadReference struct {
	key         payloadKey
	prefixBytes int                 // of the entry, before the payload
	delayQueues []clustermap.NodeID // those that have not been sent the entry
	proposeTime time.Time
}

// newPayloadReference returns nil unless some follower holds the end of entryData.
func newPayloadReference(d Distribution, entryData []byte) *payloadReference {
	if len(d.delayQueues) == 0 || d.payloadBytes > int64(len(entryData)) {
		return nil
	}
	prefixBytes := len(entryData) - int(d.payloadBytes)
	return &payloadReference{
		key: payloadKey{d.id, xxh3.Hash(entryData[prefixBytes:])}, prefixBytes: prefixBytes,
		delayQueues: slices.Clone(d.delayQueues),
	}
}

func (p payloadReferences) dropExpired(now time.Time) {
	maps.DeleteFunc(p, func(_ uint64, r *payloadReference) bool { return now.Sub(r.proposeTime) > referenceLifetime })
}

// abbreviateAppend removes the payloads that the recipient holds from m, which must own its slice of entries.
func (p payloadReferences) abbreviateAppend(m *raftpb.Message) {
	for offset, entry := range m.Entries {
		reference := p[entry.GetIndex()]
		if reference == nil {
			continue
		}
		if index := slices.Index(reference.delayQueues, getNode(m.GetTo())); index >= 0 {
			reference.delayQueues = slices.Delete(reference.delayQueues, index, index+1)
			m.Entries[offset] = &raftpb.Entry{Term: entry.Term, Type: entry.Type, Data: entry.Data[:reference.prefixBytes]}
			m.Type, m.Context = msgAbbreviatedAppend.Enum(), codec.AppendUvarint(m.Context, offset)
			m.Context = codec.AppendUint64(codec.AppendUint64(m.Context, reference.key.id), reference.key.digest)
		}
	}
}
