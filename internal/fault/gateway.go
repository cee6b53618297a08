package fault

// The faults of a node's S3 endpoint.
const (
	// ConnectionLimit means that clients have recently opened as many connections as the node allows.
	ConnectionLimit Kind = "connection_limit"
	// DescriptorsExhausted means that the process or the system has recently had no file descriptor left.
	DescriptorsExhausted Kind = "descriptors_exhausted"
)

// AuditLogFailing means that the audit log has recently dropped entries.
const AuditLogFailing Kind = "audit_log_failing"

// WritesRefused means that the node has recently answered a request with 507 Insufficient Storage.
const WritesRefused Kind = "writes_refused"
