package objects

import (
	"errors"
	"io"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// Errors of this package. Its methods also return those of package catalog.
var (
	ErrIncompleteBody  = errors.New("request body length differs from its declared size")
	ErrCorruptBody     = errors.New("stored body does not match the checksum taken at upload")
	ErrTierUnavailable = errors.New("remote tier is unavailable")
	// ErrRemoteObjectUnreadable means that the tier is up, and has lost, archived or denied a version's object.
	ErrRemoteObjectUnreadable = errors.New("remote object is unreadable")
)

// BodyReader is the body of a client's write. Read returns io.EOF only after the
// body has passed its signature and checksums. Its other errors are returned
// wrapped, and nothing visible is stored.
type BodyReader interface {
	io.Reader
	// GetDigests returns the body's MD5 and its client-visible checksum, after io.EOF.
	GetDigests() (md5 [16]byte, checksum record.Checksum)
}

// PutRequest creates a version or, if Upload is set, a part of that upload.
type PutRequest struct {
	catalog.Target
	Attributes                    // for a part, only EncryptionKey, which must be that of its upload
	Conditions catalog.Conditions // ignored for a part
	Upload     record.Sequence
	PartNumber uint16
	Size       int64 // negative if unknown
	Body       BodyReader
	// ArrivalTime, if not zero, is since when the client has been waiting.
	ArrivalTime time.Time

	selfCopySource *catalog.SourceCondition // set by Copy
}

// Attributes is what a client attaches to a new version.
type Attributes = catalog.Attributes

// CopyRequest creates a version or a part from Size bytes of Source, starting at Offset.
type CopyRequest struct {
	PutRequest                  // Body is ignored
	Source     *catalog.Version // from GetVersion
	// IsSourceLatest is set if Source was selected as the latest version of its key, and not by its ID.
	IsSourceLatest bool
	Offset         int64
	Algorithm      record.ChecksumAlgorithm // of the new version or part
}
