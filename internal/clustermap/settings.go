package clustermap

import "time"

// Settings is one immutable revision of the buckets, credentials and tiers.
// Every set applies a bucket change or a revocation in its log before it is acknowledged.
type Settings struct {
	Revision uint64
	Buckets  map[string]*Bucket    // by name
	Keys     map[string]*AccessKey // by access key ID
	Tiers    map[string]*Tier      // by name, which is also the S3 storage class
	Throttle Throttle
	// Runs move data only within Window, and not while Paused is set. Both need format version 3.
	Paused bool   `json:",omitempty"`
	Window Window `json:",omitzero"`
	// No transition to SuspendedTier begins, while `tier add` checks that it is unused. It needs format version 4.
	SuspendedTier string `json:",omitempty"`
	// An operator starts a lifecycle scan by incrementing its generation.
	LifecycleScanGeneration uint64
	// RevokedKeyIDs are never reused. A set checks only a key's ID, so it would
	// accept the old secret through a gateway whose settings are stale.
	RevokedKeyIDs []string `json:",omitempty"`
	// EndedSessions holds the time at which each console session signed out, while its token could still be valid.
	EndedSessions map[string]time.Time `json:",omitempty"`
}

// Versioning is the versioning state of a bucket.
type Versioning uint8

// The versioning states.
const (
	VersioningOff Versioning = iota
	VersioningEnabled
	VersioningSuspended
)

// RetentionMode is an Object Lock mode.
type RetentionMode uint8

// The retention modes.
const (
	RetentionNone RetentionMode = iota
	RetentionGovernance
	RetentionCompliance
)

// Pair is a tag, a header or an item of user metadata.
type Pair struct{ Name, Value string }

// Bucket holds the settings of one bucket.
type Bucket struct {
	ID           BucketID
	Name         string
	CreationTime time.Time
	Versioning   Versioning
	Frozen       bool // DeleteBucket is checking emptiness; sets reject writes
	ObjectLock   ObjectLock
	Tags         []Pair
	Lifecycle    []LifecycleRule
	CORS         []CORSRule
	Import       *Import `json:",omitempty"`
	// HasMFADeleteSetting is stored, from format version 4, once a client has disabled MFA delete. S3 reports it only then.
	HasMFADeleteSetting bool `json:",omitempty"`
}

// ObjectLock is a bucket's Object Lock configuration.
type ObjectLock struct {
	Enabled      bool
	DefaultMode  RetentionMode
	DefaultDays  int
	DefaultYears int
}

// CORSRule is one rule of a bucket's CORS configuration.
type CORSRule struct {
	ID             string
	AllowedOrigins []string
	AllowedMethods []string
	AllowedHeaders []string
	ExposeHeaders  []string
	MaxAgeSeconds  *int
}

// LifecycleRule is one rule of a bucket's lifecycle configuration.
type LifecycleRule struct {
	ID                    string
	Enabled               bool
	Prefix                string
	LegacyPrefix          bool // the client gave Prefix without a Filter element
	Tags                  []Pair
	SizeGreaterThan       *int64
	SizeLessThan          *int64
	Expiration            *LifecycleAction
	NoncurrentExpiration  *LifecycleAction
	Transitions           []LifecycleAction
	NoncurrentTransitions []LifecycleAction
	ExpireDeleteMarkers   bool
	AbortUploadDays       *int
	MinTransitionSize     MinTransitionSize `json:",omitempty"` // the same in all rules of a bucket
	Spelling              RuleSpelling      `json:",omitzero"`
}

// RuleSpelling holds the elements of a rule's XML that have no effect. Terraform waits until it reads them back.
type RuleSpelling struct {
	HasAnd                   bool `json:",omitempty"`
	HasEmptyPrefix           bool `json:",omitempty"`
	HasFalseMarkerExpiration bool `json:",omitempty"`
}

// MinTransitionSize says which small versions a rule without a size filter keeps local. The zero value keeps none.
type MinTransitionSize string

// The values of x-amz-transition-default-minimum-object-size.
const (
	MinTransitionSize128K   MinTransitionSize = "all_storage_classes_128K"
	MinTransitionSizeVaries MinTransitionSize = "varies_by_storage_class"
)

// GetMinTransitionBytes returns the size below which the rule moves no version to tier.
func (r *LifecycleRule) GetMinTransitionBytes(tier string) int64 {
	isExempt := r.MinTransitionSize == MinTransitionSizeVaries && (tier == "GLACIER" || tier == "DEEP_ARCHIVE")
	if r.MinTransitionSize == "" || isExempt || r.SizeGreaterThan != nil || r.SizeLessThan != nil {
		return 0
	}
	return 128 << 10
}

// LifecycleAction says when an expiration or a transition is due.
type LifecycleAction struct {
	Days                    int
	Date                    time.Time // replaces Days unless zero
	NewerNoncurrentVersions int
	Tier                    string // transitions only
}

// Throttle limits the walk. The zero value selects the feedback controller.
type Throttle struct {
	Unlimited      bool
	BytesPerSecond int64 // for the whole cluster, if positive
}
