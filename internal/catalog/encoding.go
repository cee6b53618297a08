package catalog

import (
	"crypto/md5"
	"encoding/hex"
	"math"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// ReadsNoVersion is the oldestEpoch of a write that reads nothing while versioning is enabled.
const ReadsNoVersion clustermap.Epoch = math.MaxUint32

// The first byte of an encoded Selector.
const (
	nullSelector byte = iota + 1
	externalSelector
	notNullSelector
)

// AppendTo appends the encoding of s.
func (s Selector) AppendTo(dst []byte) []byte {
	if s.ExternalID != "" {
		return codec.AppendString(append(dst, externalSelector), s.ExternalID)
	}
	if s.IsNotNull {
		return record.AppendSequence(append(dst, notNullSelector), s.Sequence)
	}
	return record.AppendSequence(codec.AppendBool(dst, s.Null), s.Sequence)
}

// ReadSelector reads what Selector.AppendTo wrote.
func ReadSelector(r *codec.Reader) Selector {
	kind := codec.ReadEnum(r, "selector kind", notNullSelector)
	if kind == externalSelector {
		return Selector{ExternalID: r.String()}
	}
	return Selector{Null: kind == nullSelector, Sequence: record.ReadSequence(r), IsNotNull: kind == notNullSelector}
}

// IsEmpty reports whether there is no condition to test.
func (c *Conditions) IsEmpty() bool { return *c == Conditions{} }

// AppendTo appends the encoding of c.
func (c *Conditions) AppendTo(dst []byte) []byte {
	dst = codec.AppendBool(dst, !c.IsEmpty())
	if c.IsEmpty() {
		return dst
	}
	dst = codec.AppendString(codec.AppendString(dst, c.IfMatch), c.IfNoneMatch)
	dst = AppendOptional(AppendOptional(dst, c.IfSize, codec.AppendVarint), c.IfModTime, codec.AppendVarint)
	dst = AppendOptional(record.AppendSequence(dst, c.IfSequence), c.IfRevision, record.AppendSequence)
	return codec.AppendBool(codec.AppendUvarint(dst, c.MinNewerCount), c.IfOnlyVersion)
}

// ReadConditions reads what Conditions.AppendTo wrote.
func ReadConditions(r *codec.Reader) (c Conditions) {
	if !r.Bool() {
		return c
	}
	c.IfMatch, c.IfNoneMatch = r.String(), r.String()
	if r.Bool() {
		c.IfSize = new(r.Varint())
	}
	if r.Bool() {
		c.IfModTime = new(r.Varint())
	}
	c.IfSequence = record.ReadSequence(r)
	if r.Bool() {
		c.IfRevision = new(record.ReadSequence(r))
	}
	c.MinNewerCount, c.IfOnlyVersion = int(r.Size()), r.Bool()
	return c
}

// AppendOptional appends whether value is non-nil and, if it is, its encoding.
func AppendOptional[T any](dst []byte, value *T, appendValue func([]byte, T) []byte) []byte {
	dst = codec.AppendBool(dst, value != nil)
	if value == nil {
		return dst
	}
	return appendValue(dst, *value)
}

// KeyHeader is the part of a key operation's request that its log entry repeats.
type KeyHeader struct {
	Target
	Slot             clustermap.Slot
	SettingsRevision uint64 // at which the gateway has authorized the request; the set must have reached it
	ID               RequestID
	Payload          []byte
	Grant            Grant
}

// AppendTo appends the encoding of h.
func (h *KeyHeader) AppendTo(dst []byte) []byte {
	dst = AppendCredential(codec.AppendString(codec.AppendUvarint(dst, h.Bucket), h.Key), h.AccessKey, h.Grant)
	dst = codec.AppendUvarint(codec.AppendUint16(dst, uint16(h.Slot)), h.SettingsRevision)
	return codec.AppendBytes(h.ID.AppendTo(dst), h.Payload)
}

// EstimateSize returns a capacity that usually holds the whole request.
func (h *KeyHeader) EstimateSize() int { return 128 + len(h.Key) + len(h.AccessKey) + len(h.Payload) }

// ReadKeyHeader reads what KeyHeader.AppendTo wrote.
func ReadKeyHeader(r *codec.Reader) (h KeyHeader) {
	h.Bucket, h.Key = clustermap.BucketID(r.Uvarint()), r.String()
	h.AccessKey, h.Grant = ReadCredential(r)
	h.Slot, h.SettingsRevision, h.ID, h.Payload = clustermap.Slot(r.Uint16()), r.Uvarint(), ReadRequestID(r), r.Bytes()
	return h
}

// DecodeRecord decodes a record value and checks its digests.
func DecodeRecord(data []byte) (record.Record, error) {
	value, err := record.ParseValue(data)
	if err != nil {
		return record.Record{}, err
	}
	return value.Decode()
}

// RequestID identifies one attempt of a key write, so that it is applied at most once.
type RequestID struct {
	Nonce uint64
	// Position is a position that the set had reached before the request was sent.
	Position uint64
}

// AppendTo appends the encoding of id.
func (id RequestID) AppendTo(dst []byte) []byte {
	return codec.AppendUvarint(codec.AppendUint64(dst, id.Nonce), id.Position)
}

// ReadRequestID reads what RequestID.AppendTo wrote.
func ReadRequestID(r *codec.Reader) RequestID { return RequestID{r.Uint64(), r.Uvarint()} }

// IsValidAt reports whether the ID is at most maxAge commands old at position.
func (id RequestID) IsValidAt(position, maxAge uint64) bool {
	return id.Position <= position && position-id.Position <= maxAge
}

// NewCounter registers a counter of the catalog subsystem. registerer may be nil.
func NewCounter(registerer prometheus.Registerer, name, help string) prometheus.Counter {
	return promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Namespace: "poolstore", Subsystem: "catalog", Name: name, Help: help,
	})
}

// AppendRequestHeader appends what every request to a set starts with.
func AppendRequestHeader(dst []byte, op Opcode, set clustermap.SetID) []byte {
	return codec.AppendUvarint(append(dst, RequestVersion, byte(op)), set)
}

// Encode returns the encoding of r.
func (r *CompleteRequest) Encode() []byte {
	dst := AppendChecksum(r.Conditions.AppendTo(record.AppendSequence(nil, r.Upload)), r.Checksum)
	dst = codec.AppendUvarint(AppendOptional(dst, r.Size, codec.AppendVarint), len(r.Parts))
	for _, part := range r.Parts {
		digest, err := hex.DecodeString(strings.Trim(part.ETag, " \t\r\n\""))
		if err != nil {
			digest = nil // matches no part
		}
		dst = AppendChecksum(codec.AppendBytes(codec.AppendUint16(dst, part.Number), digest), part.Checksum)
	}
	return dst
}

// DecodeCompleteRequest returns a request whose ETags are binary MD5 digests.
func DecodeCompleteRequest(payload []byte) (*CompleteRequest, error) {
	r := codec.NewReader(payload)
	request := &CompleteRequest{
		Upload: record.ReadSequence(r), Conditions: ReadConditions(r), Checksum: ReadChecksum(r),
	}
	if r.Bool() {
		request.Size = new(r.Varint())
	}
	for range r.Count() {
		request.Parts = append(request.Parts, CompletedPart{r.Uint16(), r.String(), ReadChecksum(r)})
	}
	return request, r.Finish()
}

// AppendChecksum appends the encoding of value.
func AppendChecksum(dst []byte, value record.Checksum) []byte {
	return codec.AppendBytes(codec.AppendBool(append(dst, byte(value.Algorithm)), value.Composite), value.Value)
}

// ReadChecksum reads what AppendChecksum wrote.
func ReadChecksum(r *codec.Reader) record.Checksum {
	return record.Checksum{
		Algorithm: record.ReadChecksumAlgorithm(r), Composite: r.Bool(), Value: append([]byte(nil), r.Bytes()...),
	}
}

// ComputeMD5 returns the digest of a decoded request's part digests.
func (r *CompleteRequest) ComputeMD5() [md5.Size]byte {
	digests := make([]byte, 0, md5.Size*len(r.Parts))
	for _, part := range r.Parts {
		digests = append(digests, part.ETag...)
	}
	return md5.Sum(digests)
}

// Encode returns the encoding of r.
func (r WriteResult) Encode() []byte { return r.AppendTo(make([]byte, 0, 32)) }

// AppendTo appends the encoding of r, which must end its message.
func (r WriteResult) AppendTo(dst []byte) []byte {
	dst = codec.AppendBool(codec.AppendBool(record.AppendSequence(dst, r.Sequence), r.Null), r.Marker)
	dst = append(codec.AppendUint64(dst, uint64(r.ModTime)), byte(r.Versioning))
	return append(dst, r.ExternalID...)
}

func readWriteResult(r *codec.Reader) WriteResult {
	return WriteResult{
		record.ReadSequence(r), r.Bool(), r.Bool(), int64(r.Uint64()), clustermap.Versioning(r.Byte()),
		string(r.Rest()),
	}
}

// DecodeWriteResult decodes the reply of a write, unless err is set.
func DecodeWriteResult(reply []byte, err error) (WriteResult, error) {
	if err != nil {
		return WriteResult{}, err
	}
	r := codec.NewReader(reply)
	result := readWriteResult(r)
	return result, r.Finish()
}
