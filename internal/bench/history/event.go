// Package history stores what clients sent and received.
//
// A history is split by key into PartitionCount append-only files, so that an
// audit holds only a few partitions in memory. The format is drawn in
// docs/internals/formats/bench-history.md.
package history

// PartitionCount is the number of files in a history.
const PartitionCount = 256

// Key identifies an object key within a shard. Keys sort like their names.
type Key uint32

// GetPartition returns the index of the partition that holds the key's events.
func (k Key) GetPartition() int { return int(k >> 24) }

// GetKeyRange returns the first and the last key of a partition.
func GetKeyRange(partition int) (first, last Key) {
	first = Key(partition) << 24
	return first, first | (1<<24 - 1)
}

// Kind is the type of an operation, as far as checking is concerned.
type Kind uint8

// The kinds of event.
const (
	Write       Kind = iota + 1 // creates a version, or a delete marker if the Marker flag is set
	Delete                      // permanently deletes VersionID
	ReadLatest                  // GET or HEAD without a version ID
	ReadVersion                 // GET or HEAD of VersionID
	WriteTags                   // sets the tag of VersionID to Content
	ReadTags                    // found the tag Content on VersionID
	List                        // ListObjectVersions of the keys from Key to LastKey
)

// Outcome is what the client learned about an operation.
type Outcome uint8

// The outcomes of an operation. Requests that certainly had no effect and
// observed nothing are not recorded.
const (
	OK       Outcome = iota + 1
	NotFound         // the key or version does not exist
	Unknown          // may take effect at any time after Start, or never
)

// Flags describe a version or an observation of it.
type Flags uint16

// The flags of a version.
const (
	Marker      Flags = 1 << iota // a delete marker
	Multipart                     // written by a multipart upload
	Tagged                        // written with a tag equal to Content
	Locked                        // under retention and legal hold
	Tiered                        // write: selected for transition; listing: stored in a tier
	Preloaded                     // written before the traffic began
	Latest                        // listing entry with IsLatest
	Truncated                     // List event: LastKey may have further versions
	BadBody                       // read: the body differs from the one that Content generates
	BadMetadata                   // read: the headers differ from those that Content generates
)

// Has reports whether any flag of mask is set.
func (f Flags) Has(mask Flags) bool { return f&mask != 0 }

// Version is a version as one request or response described it.
type Version struct {
	Key       Key
	Flags     Flags
	VersionID string
	Content   uint64 // seed of the body and the metadata; 0 if not reported
	ETag      uint64 // hash of the ETag
	Size      int64
	Modified  int64 // Unix milliseconds; whole seconds in reads; 0 if not reported
}

// Event is one operation. Start and End are Unix nanoseconds on the client's clock.
type Event struct {
	Version
	Kind       Kind
	Outcome    Outcome
	LastKey    Key // List only
	Start, End int64
	Entries    []Version // List only, in response order
}

// Identity names one version.
type Identity struct {
	Key       Key
	VersionID string
}

// Identify returns the version's identity.
func (v *Version) Identify() Identity { return Identity{v.Key, v.VersionID} }
