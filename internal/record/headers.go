package record

import "strings"

// RequestedEncryptionHeader is the first of an upload's Headers if a default has chosen its key. Its value is the algorithm
// that the client has asked for, if any. No HTTP header has this name, and no version keeps it. It needs format version 6.
const RequestedEncryptionHeader = ":encryption"

// IsStandardHeader reports whether a version keeps the header with this canonical name beside its user metadata.
func IsStandardHeader(canonicalName string) bool {
	switch canonicalName {
	case "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires",
		"X-Amz-Website-Redirect-Location":
		return true
	}
	return false
}

// IsStoredHeader reports whether a version keeps the header with this canonical name.
func IsStoredHeader(canonicalName string) bool {
	return strings.HasPrefix(canonicalName, "X-Amz-Meta-") || IsStandardHeader(canonicalName)
}
