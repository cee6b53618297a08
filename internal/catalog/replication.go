package catalog

import (
	"cmp"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The key operations of replication, from format version 5.
const (
	// OpReadHistory reads a page of a key's versions, with a position that the view has reached.
	OpReadHistory Opcode = 247 + iota
	// OpReadPending reads a key's undelivered changes at a primary.
	OpReadPending
	// OpQueueResync adds the record that makes a primary send a key's history. Its payload is the link(8) and, unless it is zero, Change.Version.
	OpQueueResync
	// OpMirrorVersions applies MirrorVersions at a replica. Its reply is the number of versions that the replica now has.
	OpMirrorVersions
	// OpMirrorDeletes applies MirrorDeletes at a replica.
	OpMirrorDeletes
	// OpDropMirroredBody marks a replica's body as lost. Its payload is the link(8) and the version's sequence.
	OpDropMirroredBody
	// OpDeleteQuarantined deletes the replica's version that a quarantine has a copy of, from format version 6. It has the same payload.
	OpDeleteQuarantined
)

const (
	// MaxMirroredVersions bounds one message, and so the time for which it holds the log. A key gains at most so many versions in a round trip.
	MaxMirroredVersions = 1024
	// MaxMessageAge is how long after its read a MirrorVersions can be applied. It has to cover the transfer of the largest body.
	MaxMessageAge = 24 * time.Hour
	// MaxClockLead bounds how far a message's ReadTime may be in the future. It exceeds what a signature's time may be.
	MaxClockLead = time.Hour
	// FenceLifetime exceeds MaxMessageAge by more than MaxClockLead and the difference of the replica's own clocks.
	FenceLifetime = MaxMessageAge + 2*time.Hour
)

// The errors of replication. The operation had no effect.
var (
	ErrBucketReadOnly = rpc.NewError("catalog.bucket_read_only", "bucket takes no writes at this site")
	ErrOtherLink      = rpc.NewError("catalog.other_link", "bucket has another role or generation of replication")
	ErrStaleMessage   = rpc.NewError("catalog.stale_message", "the replica has applied a later read of the key, or the message has expired")
	ErrAnchorMissing  = rpc.NewError("catalog.anchor_missing", "the replica lacks the preceding version")
	ErrVersionDiffers = rpc.NewError("catalog.version_differs", "the replica has another version with that ID")
)

// ChangeType says what a Change has done to its version.
type ChangeType uint8

// The change types.
const (
	ChangeCreated ChangeType = iota // a version or a marker
	ChangeUpdated                   // its tags or its lock
	ChangeDeleted                   // permanently
	ChangeResync                    // unknown; any version from Change.Version on may differ
)

const changeVersion = 1

// Change is the payload of a record of record.KindChange or record.KindResync.
type Change struct {
	Link             uint64
	SettingsRevision uint64 // of the set, when it applied the change
	Type             ChangeType
	Version          record.Sequence
	VersionID        string // only of a deleted version
}

// AppendTo appends the encoding of c.
func (c *Change) AppendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(codec.AppendUint64(append(dst, changeVersion), c.Link), c.SettingsRevision)
	return codec.AppendString(record.AppendSequence(append(dst, byte(c.Type)), c.Version), c.VersionID)
}

// DecodeChange decodes what Change.AppendTo wrote.
func DecodeChange(payload []byte) (Change, error) {
	r := codec.NewReader(payload)
	r.ExpectVersion("replicated change", changeVersion)
	change := Change{r.Uint64(), r.Uvarint(), codec.ReadEnum(r, "change type", ChangeResync), record.ReadSequence(r), r.String()}
	return change, r.Finish()
}

// EncodeResync returns the payload of OpQueueResync.
func EncodeResync(link uint64, oldest record.Sequence) []byte {
	if oldest.IsZero() {
		return codec.AppendUint64(nil, link)
	}
	return record.AppendSequence(codec.AppendUint64(nil, link), oldest)
}

// HistoryRequest reads up to Limit versions of a key, from the one with the sequence From, or else the next older, down.
type HistoryRequest struct {
	Target
	From  record.Sequence // zero selects the latest
	Limit int             // at most MaxMirroredVersions + 1
	// WithBody asks for the first version's Body, as in GetRequest.
	WithBody bool
}

// HistoryPage is the result of a HistoryRequest.
type HistoryPage struct {
	Versions []Version // newest first; a placeholder has only the fields that it has kept
	IsEnd    bool      // the key has no older version
	// Position is at or below the sequence of each change that the page lacks, and is above those that it had to include.
	Position record.Sequence
	// Placeholders has the indexes of the versions whose records are corrupt.
	Placeholders []int
}

// PendingChanges describes a key's undelivered records.
type PendingChanges struct {
	Exists bool `json:"exists"`
	// These have only the newest thousand changes, newest first.
	DeletedIDs      []string          `json:"deleted_ids"`
	CreatedVersions []record.Sequence `json:"created_versions,omitempty"`
	IsTruncated     bool              `json:"is_truncated,omitempty"`
	HasResync       bool              `json:"has_resync,omitempty"`
}

// MirrorVersions makes Versions follow Anchor in a replica's history, in that order and with these tags and locks. It deletes no other version.
// It stops before the first version that has to be stored and comes without its body.
type MirrorVersions struct {
	Link     uint64
	Position record.Sequence // the HistoryPage's
	ReadTime int64           // Unix nanoseconds, by the sender's clock, before that read
	Anchor   string          // the ID of the version before the first, or empty if the primary has none
	// IsUpdate also stops it before a version without bytes that has to be stored. The newer ones would otherwise precede it.
	IsUpdate bool
	// IsLocal means that the replica's own site has read the bodies from its own copies. Only such
	// a message writes to a quarantine, or replaces a body that is under compliance retention.
	IsLocal  bool
	Versions []MirroredVersion
}

// MirroredVersion is a version as every replica stores it: an imported one, without a tier, a revision or a location.
type MirroredVersion struct {
	Value   record.Value
	HasBody bool // its bytes follow those of the earlier versions in the request's body
	// IsEncrypted and KMSKeyID describe the sender's copy. Between sites, Value and the body are always plain.
	IsEncrypted bool
	KMSKeyID    string
}

// The flags of an encoded MirroredVersion.
const (
	mirroredHasBody     = 1 << iota
	mirroredIsEncrypted // KMSKeyID follows
	knownMirroredFlags  = 1<<iota - 1
)

func (v *MirroredVersion) appendTo(dst []byte) []byte {
	var flags byte
	if v.HasBody {
		flags = mirroredHasBody
	}
	if !v.IsEncrypted {
		return codec.AppendBytes(append(dst, flags), v.Value.Bytes())
	}
	return codec.AppendBytes(codec.AppendString(append(dst, flags|mirroredIsEncrypted), v.KMSKeyID), v.Value.Bytes())
}

// GetID returns the S3 version ID.
func (v *MirroredVersion) GetID() string { return v.Value.FormatVersionID(record.Sequence{}) }

// CountBodyBytes returns the size of the request's body.
func (m *MirrorVersions) CountBodyBytes() (byteCount int64) {
	for _, version := range m.Versions {
		if version.HasBody {
			byteCount += version.Value.StoredSize()
		}
	}
	return byteCount
}

// Encode returns the payload of OpMirrorVersions.
func (m *MirrorVersions) Encode() []byte {
	dst := record.AppendSequence(codec.AppendUint64(make([]byte, 0, 80+200*len(m.Versions)), m.Link), m.Position)
	dst = codec.AppendBool(codec.AppendString(codec.AppendVarint(dst, m.ReadTime), m.Anchor), m.IsUpdate)
	dst = codec.AppendBool(dst, m.IsLocal)
	for _, version := range m.Versions {
		dst = version.appendTo(dst)
	}
	return dst
}

// DecodeMirrorVersions decodes and checks what MirrorVersions.Encode wrote. The result aliases payload.
func DecodeMirrorVersions(payload []byte) (m MirrorVersions, err error) {
	r := codec.NewReader(payload)
	m = MirrorVersions{Link: r.Uint64(), Position: record.ReadSequence(r), ReadTime: r.Varint(), Anchor: r.String(), IsUpdate: r.Bool(), IsLocal: r.Bool()}
	ids := idSet{m.Anchor: true}
	for r.Len() > 0 && r.Err() == nil {
		flags := codec.ReadEnum(r, "combination of a mirrored version's flags", byte(knownMirroredFlags))
		version := MirroredVersion{HasBody: flags&mirroredHasBody != 0, IsEncrypted: flags&mirroredIsEncrypted != 0}
		if version.IsEncrypted {
			version.KMSKeyID = r.String()
		}
		if version.Value, err = record.ParseNewValue(r.Bytes()); err != nil {
			return m, cmp.Or(r.Err(), err)
		}
		mutable, _ := version.Value.DecodeMutable() // ParseNewValue has read it
		id := version.Value.DecodeSummary().External.ID
		switch {
		case !version.Value.IsImported() || version.Value.IsNull() != (id == "") || id == record.NullVersionID:
			r.Failf("a mirrored version needs either an external ID or the null flag")
		case mutable.IsTiered() || mutable.RestoreOngoing || mutable.RestoreExpiry != 0 || !mutable.Revision.IsZero():
			r.Failf("a mirrored version has no tier, restore or revision")
		case version.Value.IsMarker() && version.Value.StoredSize() != 0 || version.HasBody && mutable.IsBodyLost:
			r.Failf("a mirrored marker has a size, or a lost body is sent")
		}
		ids.addID(r, cmp.Or(id, record.NullVersionID))
		m.Versions = append(m.Versions, version)
	}
	return m, r.Finish()
}

// idSet holds the IDs of one message. A key operation may write each record only once.
type idSet map[string]bool

func (s idSet) addID(r *codec.Reader, id string) {
	if id == "" || len(id) > record.MaxExternalIDBytes || len(s) > MaxMirroredVersions || s[id] {
		r.Failf("version ID %.100q is empty, too long or repeated, or the message has more than %d", id, MaxMirroredVersions)
	}
	s[id] = true
}

// MirrorDeletes permanently deletes versions at a replica. An ID never returns within a link, so it is valid at any time.
type MirrorDeletes struct {
	Link uint64
	// Position is above that of every HistoryPage that has one of the versions.
	Position record.Sequence
	// IsQuarantined means that the replica's own site holds a copy of each version, so no retention period protects it.
	IsQuarantined bool
	IDs           []string
}

// Encode returns the payload of OpMirrorDeletes.
func (m *MirrorDeletes) Encode() []byte {
	dst := codec.AppendBool(record.AppendSequence(codec.AppendUint64(nil, m.Link), m.Position), m.IsQuarantined)
	for _, id := range m.IDs {
		dst = codec.AppendString(dst, id)
	}
	return dst
}

// DecodeMirrorDeletes decodes and checks what MirrorDeletes.Encode wrote.
func DecodeMirrorDeletes(payload []byte) (MirrorDeletes, error) {
	r := codec.NewReader(payload)
	m, ids := MirrorDeletes{Link: r.Uint64(), Position: record.ReadSequence(r), IsQuarantined: r.Bool()}, idSet{"": true}
	for r.Len() > 0 && r.Err() == nil {
		id := r.String()
		ids.addID(r, id)
		m.IDs = append(m.IDs, id)
	}
	return m, r.Finish()
}
