package s3api

import "github.com/poolstore/poolstore/internal/clustermap"

// These limits are those of AWS, which clients assume. They are listed in docs/reference/limits.md.
const (
	maxKeyBytes          = clustermap.MaxObjectKeyBytes
	maxUserMetadataBytes = 2 << 10
	maxStoredHeaderBytes = 8 << 10
	maxPutBytes          = 5 << 30 // also of one part and one copy
	maxPartNumber        = 10000
	maxPageEntries       = 1000
	maxListedBuckets     = 10000
	maxDeleteEntries     = 1000
	maxObjectTags        = 10
	maxBucketTags        = 50
	maxTagKeyLength      = 128
	maxTagValueLength    = 256
	maxLifecycleRules    = 1000
	maxCORSRules         = 100
	maxNewerVersions     = 100 // a rule's NewerNoncurrentVersions, which the catalog counts at apply
	maxRuleIDLength      = 255
	maxRetentionYears    = clustermap.MaxRetentionYears
	maxDays              = 365 * maxRetentionYears // of a retention, a lifecycle action or a restore
)
