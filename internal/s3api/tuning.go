package s3api

import "time"

// Request bodies that are held in memory. The limits are listed in docs/reference/limits.md and docs/internals/resource-limits.md.
const (
	// maxSmallDocumentBytes is twice what AWS allows for the largest of them, a CORS configuration.
	maxSmallDocumentBytes = 128 << 10
	// maxLifecycleDocumentBytes gives each rule 1 KiB.
	maxLifecycleDocumentBytes = 1 << 20
	// maxBatchDocumentBytes fits a DeleteObjects of the longest keys, with every byte escaped.
	maxBatchDocumentBytes = 8 << 20
	// maxDocumentElements fits a CompleteMultipartUpload of the most parts.
	maxDocumentElements = 100000
	// maxDocumentDepth is over twice that of the deepest document, a lifecycle rule's tag.
	maxDocumentDepth = 16
	// documentMemoryFactor covers a document's text, its decoded form and the response.
	documentMemoryFactor = 4
	// maxFormFieldBytes is three times the limit of AWS.
	maxFormFieldBytes = 64 << 10
	// maxDiscardedBytes of a failed upload are read, so that the client sees the error. It covers common part sizes.
	maxDiscardedBytes = 256 << 20
)

// Admission.
const (
	// DefaultMaxRequests keeps a node busy at 100,000 requests a second and a latency of 15 ms.
	DefaultMaxRequests = 2048
	// DefaultMaxBufferBytes keeps a node with one drive below 1 GiB.
	DefaultMaxBufferBytes = 256 << 20

	// A holder may take more of a budget only while it has at most a multiple of what would remain free.
	// shareFactor gives a lone client 3/4, a second one 3/4 of the rest, and so on.
	shareFactor = 3
	// classFactor stops all the clients of one class at 7/8.
	classFactor = 7
	// requestsPerForm keeps the connections of unauthenticated forms well below those of requests.
	requestsPerForm = 8

	// unreservedBytes is the memory that every admitted request may use without a reservation.
	// Small requests therefore never wait behind large ones.
	unreservedBytes = 64 << 10
	// streamBufferBytes estimates the memory of one streamed body, whatever its size. Its
	// larger buffers come from the fixed budgets of packages objects and extent, while those last.
	streamBufferBytes = 1 << 20
	// uploadBufferBytes is the same for an upload, which holds two stripes with their parity.
	uploadBufferBytes = 2 << 20
	// tierBufferBytes is the same for a read of a tier: one copy buffer and a TLS connection.
	tierBufferBytes = 128 << 10
	// listEntryBytes estimates the memory of one entry of a listing.
	listEntryBytes = 2 << 10
	// partBytes and rangeBytes estimate a part and a range of a record, encoded and decoded.
	partBytes  = 128
	rangeBytes = 48
	// recordHintCount makes it rare that two busy buckets share a hint.
	recordHintCount = 1024
	// batchEntriesPerRequest gives a lone client 48 full batches, which is three times what keeps a node's deletes busy.
	batchEntriesPerRequest = 32
	// unreservedBatchEntries take four round trips, whatever other batches do.
	unreservedBatchEntries = 8
)

// Timeouts and retries.
const (
	// clientTimeout is the time after which the AWS clients and nginx abandon a silent request.
	clientTimeout = time.Minute
	// requestWaitTimeout absorbs bursts and a failover. Beyond it, a client's backoff sheds load better.
	requestWaitTimeout = time.Second
	// uploadWatchInterval is how often an upload checks whether its set has stalled.
	uploadWatchInterval = 250 * time.Millisecond
	// stalledOwnerTimeout is how long an upload waits for a silent set before it begins. It equals the timeout of a read.
	stalledOwnerTimeout = 13 * time.Second
	// bufferWaitTimeout is longer, because the transfers that hold buffers last for seconds.
	bufferWaitTimeout = 10 * time.Second
	// recordHintLifetime spans the pauses of a client that backs off.
	recordHintLifetime = 5 * time.Second
	// workWaitTimeout is about how long the admitted batches, or a burst of lookups of large records, take on a slow node.
	workWaitTimeout = 5 * time.Second
	// syncTimeout covers an election in the control group.
	syncTimeout = 5 * time.Second
	// writeSyncTimeout is how long a catalog client retries. syncRetryDelay separates the attempts within it.
	writeSyncTimeout, syncRetryDelay = 10 * time.Second, 100 * time.Millisecond
	// optionalSyncTimeout is the delay of an operation that can also use cached settings.
	optionalSyncTimeout = time.Second
	// formFieldsTimeout is short: a form is authenticated by its fields, so anyone can make a node wait for them.
	formFieldsTimeout = 10 * time.Second
	// transferIdleTimeout ends a request whose client stops sending or receiving, when that client would too.
	transferIdleTimeout = clientTimeout
	// listPageTimeout ends a page that is still skipping delete markers or deleted records, long before its client gives up.
	listPageTimeout = 10 * time.Second
	// keepAliveDelay is as long as clientTimeout and the 50 s of Debian's HAProxy safely allow:
	// a response that starts early cannot have the header x-amz-version-id.
	keepAliveDelay = 40 * time.Second
	// keepAliveInterval is short, because whitespace costs nothing.
	keepAliveInterval = 5 * time.Second
	// maxRestarts bounds the reads of a key that is overwritten faster than it can be opened.
	maxRestarts = 3
)

// A relation that does not hold overflows at compile time.
const (
	_ = uint(classFactor - shareFactor - 1)
	_ = uint(DefaultMaxBufferBytes/(classFactor+1) - documentMemoryFactor*maxBatchDocumentBytes)
	_ = uint(maxBatchDocumentBytes - maxDeleteEntries*len("&quot;")*maxKeyBytes)
	_ = uint(maxDocumentElements - maxPartNumber*6) // Part, PartNumber, ETag, a checksum, Size and LastModified
	_ = uint64(clientTimeout - keepAliveDelay - bufferWaitTimeout - syncTimeout - 2*requestWaitTimeout)
)
