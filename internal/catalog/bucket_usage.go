package catalog

import (
	"github.com/poolstore/poolstore/internal/record"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// OpcodeBaseReports is the first opcode of the usage counters and the properties.
const OpcodeBaseReports Opcode = 160

// The opcodes of the usage counters and the properties.
const (
	OpListBucketUsage = OpcodeBaseReports + iota
	OpSetProperty
	OpListProperties
	OpListBodilessVersions
)

// BodilessVersions is the reply to OpListBodilessVersions, whose payload is the After of the previous one.
type BodilessVersions struct {
	// Keys are those of live versions that have a body, but neither a location nor a tier. A source may hold the body.
	Keys []record.Key `json:"Keys"`
	// After is nil at the end of the set's records.
	After record.Key `json:"After"`
}

// TierUsage counts the versions of one bucket in one storage class that are encrypted, or those that are not.
type TierUsage struct {
	Tier     string `json:"Tier"`     // empty for versions that are not tiered, and for markers
	Versions int64  `json:"Versions"` // markers included
	Markers  int64  `json:"Markers"`
	Bytes    int64  `json:"Bytes"`
	// IsEncrypted needs format version 5.
	IsEncrypted bool `json:"IsEncrypted,omitempty"`
}

// encryptedClassSuffix is in no tier's name.
const encryptedClassSuffix = "+"

// FormatClass returns Tier and IsEncrypted as one name, which is how they are stored.
func (u *TierUsage) FormatClass() string {
	if u.IsEncrypted {
		return u.Tier + encryptedClassSuffix
	}
	return u.Tier
}

// NewTierUsage returns the counts of class, which is a result of FormatClass.
func NewTierUsage(class string, versionCount, markerCount, byteCount int64) TierUsage {
	tier, isEncrypted := strings.CutSuffix(class, encryptedClassSuffix)
	return TierUsage{Tier: tier, IsEncrypted: isEncrypted, Versions: versionCount, Markers: markerCount, Bytes: byteCount}
}

// BucketUsage counts what one set stores of a bucket.
type BucketUsage struct {
	Bucket      clustermap.BucketID `json:"Bucket"`
	Tiers       []TierUsage         `json:"Tiers"`       // by name, without empty ones
	UploadBytes int64               `json:"UploadBytes"` // of the parts of open uploads
	// ChangePosition is the position of the last command that changed a version or part of the bucket in this set.
	ChangePosition uint64 `json:"ChangePosition"`
}

// SetUsageReport is the reply to OpListBucketUsage.
type SetUsageReport struct {
	Buckets []BucketUsage `json:"Buckets"`
	// HasSources means that another set may count the same version, or one that this set has deleted.
	HasSources bool `json:"HasSources"`
	// These are the fractions of all slots that the set owns and has sealed. They need format version 6, and UsageRequest.Buckets.
	OwnedShare  float64 `json:"OwnedShare,omitempty"`
	SealedShare float64 `json:"SealedShare,omitempty"`
}

// MaxPropertyBytes bounds a property's name and value together.
const MaxPropertyBytes = 256 << 10

// Property is a named value that a set stores for a background service, so that the service's progress
// and findings outlast a change of leader. Properties stay in their set, and no request depends on one.
type Property struct {
	Name  string `json:"Name"`
	Value []byte `json:"Value"` // empty deletes the property
}

// UsageRequest is the payload of OpListBucketUsage.
type UsageRequest struct {
	// Buckets, unless empty, selects the buckets. It needs format version 5.
	Buckets []clustermap.BucketID `json:"Buckets,omitempty"`
}

// CountBytes returns the sizes of the versions, in any storage class, and of the parts of open uploads. A quota limits that sum.
func (u *BucketUsage) CountBytes() int64 {
	byteCount := u.UploadBytes
	for _, tier := range u.Tiers {
		byteCount += tier.Bytes
	}
	return byteCount
}
