package s3api

import (
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// These limits are listed in docs/limits.md.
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
	maxRetentionYears    = 100
	maxDays              = 365 * maxRetentionYears // of a retention, a lifecycle action or a restore

	maxSmallDocumentBytes     = 128 << 10
	maxLifecycleDocumentBytes = 1 << 20
	maxBatchDocumentBytes     = 8 << 20 // DeleteObjects and CompleteMultipartUpload
	maxDocumentElements       = 100000
	maxDocumentDepth          = 16
	maxDiscardedBytes         = 256 << 20 // of an upload that has failed
	maxFormFieldBytes         = 64 << 10

	// DefaultMaxRequests keeps a node busy at 100,000 requests a second and a latency of 15 ms.
	DefaultMaxRequests = 2048
	// DefaultMaxBufferBytes keeps a node with one drive below 1 GiB.
	DefaultMaxBufferBytes = 256 << 20
	// requestWaitTimeout absorbs bursts and a failover. Beyond it, a client's backoff sheds load better.
	requestWaitTimeout = time.Second
	// bufferWaitTimeout is longer, because the transfers that hold buffers last for seconds.
	bufferWaitTimeout = 10 * time.Second
	// formFieldsTimeout is short: a form is authenticated by its fields, so anyone can make a node wait for them.
	formFieldsTimeout = 10 * time.Second
	// transferIdleTimeout ends a request whose client stops sending or receiving.
	transferIdleTimeout = time.Minute
	// listPageTimeout ends a ListObjectsV2 page that is still skipping delete markers.
	listPageTimeout = 10 * time.Second
	// keepAliveDelay is as long as the 60 s timeouts of the AWS clients and nginx, and the 50 s of Debian's
	// HAProxy, safely allow: a response that starts early cannot have the header x-amz-version-id.
	keepAliveDelay = 40 * time.Second
	// keepAliveInterval is short, because whitespace costs nothing.
	keepAliveInterval = 5 * time.Second
)
