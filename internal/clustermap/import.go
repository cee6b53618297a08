package clustermap

import (
	"fmt"
	"net/url"
	"time"
)

// ImportState says whether an import may change its bucket.
type ImportState string

// The import states. Until one of the last two, the bucket takes no other writes.
const (
	ImportActive   ImportState = "active" // the newest pass may write, and may have ended
	ImportStopped  ImportState = "stopped"
	ImportFinished ImportState = "finished"
	ImportAborted  ImportState = "aborted" // ended without the proof that finishing needs
)

// ImportSequenceSpan is the number of log positions between two values of Import.SequenceBase.
// A set that applies 50,000 entries a second needs 178 years to use them.
const ImportSequenceSpan = 1 << 48

// MaxRetentionYears bounds a new retention and a bucket's default retention, also one that an import would copy.
const MaxRetentionYears = 100

// ImportSource is a bucket in another S3 store.
type ImportSource struct {
	URLs           []string `json:"urls"`
	Region         string   `json:"region,omitempty"`
	Bucket         string   `json:"bucket"`
	AccessKey      string   `json:"access_key,omitempty"`
	SecretKey      string   `json:"secret_key,omitempty"`
	CACertificates string   `json:"ca_certificates,omitempty"` // PEM
	// SessionToken belongs to temporary credentials.
	SessionToken string `json:"session_token,omitempty"`
}

// UnlistedVersion names a version that the source's listing omits. An empty VersionID means the key's latest.
type UnlistedVersion struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id,omitempty"`
}

// KeyListBucket holds the chunks of key lists. It is no valid bucket name, and S3 requests do not see it. It needs FormatVersion5.
const KeyListBucket = "_import-key-lists"

// KeyList names the stored form of a keys file, or of the manifests of MinIO's drives.
type KeyList struct {
	ID         string     `json:"id"`
	ChunkCount int        `json:"chunks"`
	Scan       *DriveScan `json:"scan,omitempty"` // nil for a keys file
}

// DriveScan describes the manifests from which a KeyList was made.
type DriveScan struct {
	Bucket    string    `json:"bucket"`
	StartTime time.Time `json:"start_time"` // the earliest
	// Gap says which drives are lacking. It is empty if more than half of each erasure set were scanned.
	Gap string `json:"gap,omitempty"`
}

// OperationSupport says whether a source implements an S3 operation.
type OperationSupport string

// The values of OperationSupport.
const (
	OperationSupportUnknown OperationSupport = ""
	OperationSupported      OperationSupport = "supported"
	OperationUnsupported    OperationSupport = "unsupported"
)

// ImportOptions are the choices of one pass.
type ImportOptions struct {
	Source ImportSource `json:"source"`
	// ConnectionCount limits the connections of the whole cluster to the source.
	ConnectionCount int `json:"connections,omitempty"`
	// SkipsAttributes omits the search for changed tags and locks where the listing does not show them.
	SkipsAttributes bool `json:"listing_only,omitempty"`
	// HasOpaqueETags says that the source's ETags are no MD5 digests, although they look like them.
	HasOpaqueETags bool `json:"opaque_etags,omitempty"`
	// IsForced lets the pass delete a large share of the bucket.
	IsForced bool `json:"force,omitempty"`
	// AcceptsPlaintext lets the pass store versions that the source encrypts without encryption. It needs FormatVersion5.
	AcceptsPlaintext bool `json:"accept_plaintext,omitempty"`
	// ObjectAttributes is what the start of the pass has found of GetObjectAttributes. It is stored from FormatVersion5.
	ObjectAttributes OperationSupport `json:"object_attributes,omitempty"`
	// KeyList names keys and versions that the source's listing may omit. It needs FormatVersion5.
	KeyList *KeyList `json:"key_list,omitempty"`
	// Unlisted is the keys file of an earlier release's command, and excludes KeyList. It is sorted by key.
	Unlisted []UnlistedVersion `json:"unlisted,omitzero"`
}

// GetDriveScan returns nil unless the options have a manifest.
func (o *ImportOptions) GetDriveScan() *DriveScan {
	if o.KeyList == nil {
		return nil
	}
	return o.KeyList.Scan
}

// Import describes the import that fills or has filled a bucket. It stays for the bucket's lifetime.
type Import struct {
	ImportOptions
	State       ImportState `json:"State"`
	OperationID string      `json:"OperationID,omitempty"` // of the command that started the pass
	// Pass counts the starts. It and SequenceBase are zero until the bucket is known to be empty.
	Pass uint32 `json:"Pass"`
	// SequenceBase is a random multiple of ImportSequenceSpan that is added to the position of every
	// sequence in the bucket. It keeps the bucket's own version IDs apart from those of another poolstore.
	SequenceBase uint64    `json:"SequenceBase"`
	StartTime    time.Time `json:"StartTime"`
	EndTime      time.Time `json:"EndTime,omitzero"`
}

// IsImporting reports whether an import holds the bucket: it takes no other writes, and its lifecycle rules wait.
func (b *Bucket) IsImporting() bool {
	return b.Import != nil && b.Import.State != ImportFinished && b.Import.State != ImportAborted
}

// ImportIDHeader has the importing bucket's ID in requests to a source. A version listing of that bucket echoes it.
const ImportIDHeader = "X-Poolstore-Import-Id"

// GetImportID distinguishes an imported bucket from those of any cluster, so that an
// import can refuse the bucket itself as its source. It is empty for other buckets.
func (b *Bucket) GetImportID() string {
	if b.Import == nil {
		return ""
	}
	return fmt.Sprintf("%x-%x", b.CreationTime.UnixNano(), b.Import.SequenceBase/ImportSequenceSpan)
}

// GetActivePass returns the import pass that may write to the bucket, or zero.
func (b *Bucket) GetActivePass() uint32 {
	if b.Import == nil || b.Import.State != ImportActive {
		return 0
	}
	return b.Import.Pass
}

// KeyBound is an object key as the end of a range. Its JSON is escaped, because a source's key need not be UTF-8.
type KeyBound string

// MarshalText implements encoding.TextMarshaler.
func (b KeyBound) MarshalText() ([]byte, error) { return []byte(url.QueryEscape(string(b))), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *KeyBound) UnmarshalText(text []byte) error {
	key, err := url.QueryUnescape(string(text))
	*b = KeyBound(key)
	return err
}

// KeyRange is the object keys above After, up to and including Through. An empty Through is no limit.
type KeyRange struct {
	After   KeyBound `json:"after,omitempty"`
	Through KeyBound `json:"through,omitempty"`
}

// Contains reports whether key is in the range.
func (r KeyRange) Contains(key string) bool {
	return key > string(r.After) && (r.Through == "" || key <= string(r.Through))
}

// ImportCounts is the account of the keys that one pass has finished.
type ImportCounts struct {
	// What the source has. Versions include markers.
	Versions int64 `json:"source_versions"`
	Markers  int64 `json:"source_markers"`
	Bytes    int64 `json:"source_bytes"`

	CopiedVersions  int64 `json:"copied_versions"`
	CopiedBytes     int64 `json:"copied_bytes"`
	UpdatedVersions int64 `json:"updated_versions"` // with other tags or locks
	DeletedVersions int64 `json:"deleted_versions"`
	// SkippedVersions were deleted or replaced at the source between their listing and their read.
	SkippedVersions int64 `json:"skipped_versions"`
	FailedVersions  int64 `json:"failed_versions"`

	// The limits of the proof, over all versions that the bucket holds.
	UncheckedVersions  int64 `json:"unchecked_versions"`     // have no ETag or checksum that can be recomputed
	PartlessVersions   int64 `json:"versions_without_parts"` // are multipart, but the source hides their parts
	UnlistedVersions   int64 `json:"unlisted_versions"`      // exist at the source, but its listing omits them
	UncomparedVersions int64 `json:"uncompared_versions"`    // may have other tags or locks at the source
}

// Add adds other to c.
func (c *ImportCounts) Add(other ImportCounts) {
	*c = ImportCounts{
		c.Versions + other.Versions, c.Markers + other.Markers, c.Bytes + other.Bytes,
		c.CopiedVersions + other.CopiedVersions, c.CopiedBytes + other.CopiedBytes,
		c.UpdatedVersions + other.UpdatedVersions, c.DeletedVersions + other.DeletedVersions,
		c.SkippedVersions + other.SkippedVersions, c.FailedVersions + other.FailedVersions,
		c.UncheckedVersions + other.UncheckedVersions, c.PartlessVersions + other.PartlessVersions,
		c.UnlistedVersions + other.UnlistedVersions, c.UncomparedVersions + other.UncomparedVersions,
	}
}

// CountChanges returns the number of versions in which the pass found the bucket and its source to differ.
func (c *ImportCounts) CountChanges() int64 {
	return c.CopiedVersions + c.UpdatedVersions + c.DeletedVersions + c.SkippedVersions
}

// ImportFailure names a version that a pass could not make equal to the source's.
type ImportFailure struct {
	Key       string      `json:"key"`
	VersionID string      `json:"version_id"`
	Kind      FailureKind `json:"kind"`
	Cause     string      `json:"cause"`
}

// ImportChange identifies the deletion of an imported version, or an update of its tags and locks.
type ImportChange struct {
	Key KeyBound `json:"Key"`
	// Epoch and Position are the version's sequence.
	Epoch    Epoch  `json:"Epoch"`
	Position uint64 `json:"Position"`
	IsUpdate bool   `json:"IsUpdate,omitempty"`
	// RevisionEpoch and RevisionPosition are the revision that an update replaces.
	RevisionEpoch    Epoch  `json:"RevisionEpoch,omitempty"`
	RevisionPosition uint64 `json:"RevisionPosition,omitempty"`
}

// ImportProgress is the checkpoint of a bucket's newest pass.
type ImportProgress struct {
	Pass       uint32          `json:"Pass"`
	Ranges     []KeyRange      `json:"Ranges"` // that are not finished
	Counts     ImportCounts    `json:"Counts"`
	Failures   []ImportFailure `json:"Failures,omitempty"` // the first ones
	UpdateTime time.Time       `json:"UpdateTime"`         // which is the pass's end once Ranges is empty
	// ExpectedVersions is what the last complete pass found, or zero.
	ExpectedVersions int64 `json:"ExpectedVersions"`
	// UnconfirmedDeletions were granted to steps that have not replied.
	UnconfirmedDeletions int64 `json:"UnconfirmedDeletions,omitempty"`
	// HasFoundChange is logged before the pass first updates or deletes a version.
	HasFoundChange bool `json:"HasFoundChange,omitempty"`
	// PendingChanges may have been made, and are not in Counts.
	PendingChanges []ImportChange `json:"PendingChanges,omitempty"`

	VersionsPerSecond float64  `json:"VersionsPerSecond"`
	BytesPerSecond    float64  `json:"BytesPerSecond"`
	RemainingSeconds  *float64 `json:"RemainingSeconds,omitempty"`
	StallReason       string   `json:"StallReason,omitempty"`
}
