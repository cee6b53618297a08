package clustermap

import "time"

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
type Pair struct {
	Name  string `json:"Name"`
	Value string `json:"Value"`
}

// Bucket holds the settings of one bucket.
type Bucket struct {
	ID           BucketID        `json:"ID"`
	Name         string          `json:"Name"`
	CreationTime time.Time       `json:"CreationTime"`
	Versioning   Versioning      `json:"Versioning"`
	Frozen       bool            `json:"Frozen"` // DeleteBucket is checking emptiness; sets reject writes
	ObjectLock   ObjectLock      `json:"ObjectLock"`
	Tags         []Pair          `json:"Tags"`
	Lifecycle    []LifecycleRule `json:"Lifecycle"`
	CORS         []CORSRule      `json:"CORS"`
	Import       *Import         `json:"Import,omitempty"`
	// HasMFADeleteSetting is stored once a client has disabled MFA delete. S3 reports it only then.
	HasMFADeleteSetting bool `json:"HasMFADeleteSetting,omitempty"`

	Notifications []NotificationRule `json:"Notifications,omitempty"` // from format version 5
	Replication   *Replication       `json:"Replication,omitempty"`   // likewise
	Mirror        *Mirror            `json:"Mirror,omitempty"`        // likewise
	Access        BucketAccess       `json:"Access,omitzero"`

	ReplicationHistory ReplicationHistory `json:"ReplicationHistory,omitzero"` // from format version 6
	// EventEra, from format version 6, is a time in Unix nanoseconds that is raised above the other site's whenever the bucket becomes a primary.
	EventEra int64 `json:"EventEra,omitempty"`
}

// GetEventEra returns the prefix of the sequencers of the bucket's events. It exceeds that of an earlier bucket with its name.
func (b *Bucket) GetEventEra() int64 { return max(b.EventEra, b.CreationTime.UnixNano(), 1) }

// ObjectLock is a bucket's Object Lock configuration.
type ObjectLock struct {
	Enabled      bool          `json:"Enabled"`
	DefaultMode  RetentionMode `json:"DefaultMode"`
	DefaultDays  int           `json:"DefaultDays"`
	DefaultYears int           `json:"DefaultYears"`
}

// CORSRule is one rule of a bucket's CORS configuration.
type CORSRule struct {
	ID             string   `json:"ID"`
	AllowedOrigins []string `json:"AllowedOrigins"`
	AllowedMethods []string `json:"AllowedMethods"`
	AllowedHeaders []string `json:"AllowedHeaders"`
	ExposeHeaders  []string `json:"ExposeHeaders"`
	MaxAgeSeconds  *int     `json:"MaxAgeSeconds"`
}

// LifecycleRule is one rule of a bucket's lifecycle configuration.
type LifecycleRule struct {
	ID                    string            `json:"ID"`
	Enabled               bool              `json:"Enabled"`
	Prefix                string            `json:"Prefix"`
	LegacyPrefix          bool              `json:"LegacyPrefix"` // the client gave Prefix without a Filter element
	Tags                  []Pair            `json:"Tags"`
	SizeGreaterThan       *int64            `json:"SizeGreaterThan"`
	SizeLessThan          *int64            `json:"SizeLessThan"`
	Expiration            *LifecycleAction  `json:"Expiration"`
	NoncurrentExpiration  *LifecycleAction  `json:"NoncurrentExpiration"`
	Transitions           []LifecycleAction `json:"Transitions"`
	NoncurrentTransitions []LifecycleAction `json:"NoncurrentTransitions"`
	ExpireDeleteMarkers   bool              `json:"ExpireDeleteMarkers"`
	AbortUploadDays       *int              `json:"AbortUploadDays"`
	MinTransitionSize     MinTransitionSize `json:"MinTransitionSize,omitempty"` // the same in all rules of a bucket
	Spelling              RuleSpelling      `json:"Spelling,omitzero"`
}

// RuleSpelling holds the elements of a rule's XML that have no effect. Terraform waits until it reads them back.
type RuleSpelling struct {
	HasAnd                   bool `json:"HasAnd,omitempty"`
	HasEmptyPrefix           bool `json:"HasEmptyPrefix,omitempty"`
	HasFalseMarkerExpiration bool `json:"HasFalseMarkerExpiration,omitempty"`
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
	Days                    int       `json:"Days"`
	Date                    time.Time `json:"Date"` // replaces Days unless zero
	NewerNoncurrentVersions int       `json:"NewerNoncurrentVersions"`
	Tier                    string    `json:"Tier"` // transitions only
}

// Throttle limits the walk. The zero value selects the feedback controller.
type Throttle struct {
	Unlimited      bool  `json:"Unlimited"`
	BytesPerSecond int64 `json:"BytesPerSecond"` // for the whole cluster, if positive
}
