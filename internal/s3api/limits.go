package s3api

import "time"

// These limits are listed in docs/limits.md.
const (
	maxKeyBytes          = 1024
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
	maxRetentionYears    = 100
	maxDays              = 365 * maxRetentionYears // of a retention, a lifecycle action or a restore

	maxSmallDocumentBytes     = 128 << 10
	maxLifecycleDocumentBytes = 1 << 20
	maxBatchDocumentBytes     = 8 << 20 // DeleteObjects and CompleteMultipartUpload
	maxDocumentElements       = 100000
	maxDocumentDepth          = 16
	maxDiscardedBytes         = 256 << 20 // of an upload that has failed
	maxFormFieldBytes         = 64 << 10

	defaultMaxRequests    = 2048
	defaultMaxBufferBytes = 256 << 20
	requestWaitTimeout    = time.Second
	bufferWaitTimeout     = 10 * time.Second
	// A form is authenticated by its fields, so anyone can make a node wait for them.
	maxUnauthenticatedForms = 256
	formFieldsTimeout       = 10 * time.Second
	// transferIdleTimeout ends a request whose client stops sending or receiving.
	transferIdleTimeout = time.Minute
	// listPageTimeout ends a ListObjectsV2 page that is still skipping delete markers.
	listPageTimeout = 10 * time.Second
	// keepAliveInterval is below the 60 s read timeout of the AWS clients.
	keepAliveInterval = 40 * time.Second
)
