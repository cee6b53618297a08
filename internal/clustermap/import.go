package clustermap

import "time"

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

// ImportSource is a bucket in another S3 store.
type ImportSource struct {
	URLs           []string `json:"urls"`
	Region         string   `json:"region,omitempty"`
	Bucket         string   `json:"bucket"`
	AccessKey      string   `json:"access_key,omitempty"`
	SecretKey      string   `json:"secret_key,omitempty"`
	CACertificates string   `json:"ca_certificates,omitempty"` // PEM
}

// UnlistedVersion names a version that the source's listing omits. An empty VersionID means the key's latest.
type UnlistedVersion struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id,omitempty"`
}

// ImportOptions are the choices of one pass.
type ImportOptions struct {
	Source ImportSource `json:"source"`
	// ConnectionCount limits the connections of the whole cluster to the source.
	ConnectionCount int `json:"connections,omitempty"`
	// SkipsAttributes omits the search for changed tags and locks where the listing does not show them.
	SkipsAttributes bool `json:"listing_only,omitempty"`
	// HasOpaqueETags says that the source's ETags are no MD5 digests, although they look like them.
	HasOpaqueETags bool `json:"opaque_etags,omitempty"`
	// Unlisted is sorted by key. The versions of one key are in the source's order, newest first.
	Unlisted []UnlistedVersion `json:"unlisted,omitempty"`
}

// Import describes the import that fills or has filled a bucket. It stays for the bucket's lifetime.
type Import struct {
	ImportOptions
	State ImportState
	// Pass counts the starts. It is zero until the bucket is known to be empty.
	Pass uint32
	// SequenceBase is a random multiple of ImportSequenceSpan that is added to the position of every
	// sequence in the bucket. It keeps the bucket's own version IDs apart from those of another poolstore.
	SequenceBase uint64
	StartTime    time.Time
	EndTime      time.Time `json:",omitzero"`
}

// IsImporting reports whether an import holds the bucket: it takes no other writes, and its lifecycle rules wait.
func (b *Bucket) IsImporting() bool {
	return b.Import != nil && b.Import.State != ImportFinished && b.Import.State != ImportAborted
}

// GetActivePass returns the import pass that may write to the bucket, or zero.
func (b *Bucket) GetActivePass() uint32 {
	if b.Import == nil || b.Import.State != ImportActive {
		return 0
	}
	return b.Import.Pass
}
