package catalog

import (
	"errors"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// ErrUnknownMarker means that ListRequest.AfterVersion is a deleted version whose position is unknown.
var ErrUnknownMarker = errors.New("version-id-marker names a deleted version whose position is unknown, such as a null or imported one; continue from NextVersionIdMarker")

// ListMode selects what a listing returns.
type ListMode uint8

// The listing modes.
const (
	ListLatest   ListMode = iota + 1 // each key's latest version, unless it is a marker
	ListVersions                     // all versions and markers, each key's newest first
	ListUploads                      // open multipart uploads, each key's oldest first
)

// ListRequest asks for one page of a bucket's listing.
type ListRequest struct {
	Mode       ListMode
	Bucket     clustermap.BucketID
	AccessKey  string     // as in Target
	Authorizer Authorizer // likewise
	Prefix     string
	Delimiter  string
	// The page starts after AfterKey, and after the common prefix that AfterKey rolls up to.
	AfterKey string
	// AfterVersion, unless zero, starts the page after that version or upload of AfterKey.
	AfterVersion Selector
	// IsAfterVersionID means that AfterVersion comes from a version's ID, which need not have the version's last position.
	IsAfterVersionID bool
	// MaxEntries limits the entries and common prefixes together. Zero gives an empty page.
	MaxEntries int
	// Deadline, unless zero, ends a page that is still not full, even an empty one. Any number
	// of keys whose latest version is a marker, or of deleted records, can lie between two entries.
	Deadline time.Time
	// ResumeKey, unless empty, is that of the previous page and replaces AfterKey.
	ResumeKey string
	// ReserveMemory, unless nil, precedes each round of queries that needs more than the earlier ones.
	// byteCount estimates the calls and the pages of all sets. An error ends the listing.
	ReserveMemory func(byteCount int64) error
}

// ListEntry is a version, a marker or an upload in a listing.
type ListEntry struct {
	Key            string
	Sequence       record.Sequence
	record.Summary // without BodyCRC
	Marker         bool
	Null           bool
	IsLatest       bool
	// Tiering has the remote object and the restore state of a tiered version, otherwise nil.
	Tiering *record.Mutable
}

// ListPage is one page of a listing.
type ListPage struct {
	Entries        []ListEntry
	CommonPrefixes []string
	IsTruncated    bool
	// NextKey and NextSequence name the last entry of a truncated page. NextSequence is
	// zero if that is a common prefix. It stays valid after its version is deleted.
	NextKey      string
	NextSequence record.Sequence
	// ResumeKey replaces them if the deadline ended the page. It is the first key that was not examined.
	// If the deadline came inside a key's history, they name the last record that was examined instead.
	ResumeKey string
}
