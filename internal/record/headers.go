package record

import (
	"encoding/base64"
	"strings"
	"unicode/utf8"
)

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

// EncodeHeaderValue returns the value of the stored header with the lowercase name as S3 clients get it. User metadata
// that is not ASCII becomes one encoded word of RFC 2047, as on AWS, because SDKs can neither read nor send other bytes.
func EncodeHeaderValue(name, value string) string {
	if !strings.HasPrefix(name, "x-amz-meta-") || !strings.ContainsFunc(value, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return value
	}
	charset := "UTF-8"
	if !utf8.ValidString(value) {
		charset = "ISO-8859-1"
	}
	return "=?" + charset + "?B?" + base64.StdEncoding.EncodeToString([]byte(value)) + "?="
}

// MeasureMetadataValue returns the length of value, or that from before EncodeHeaderValue if it has that form.
// A client can therefore send back whatever it has read.
func MeasureMetadataValue(value string) int {
	for _, prefix := range []string{"=?UTF-8?B?", "=?ISO-8859-1?B?"} {
		if encoded, hasPrefix := strings.CutPrefix(value, prefix); hasPrefix {
			if decoded, err := base64.StdEncoding.DecodeString(strings.TrimSuffix(encoded, "?=")); err == nil {
				return len(decoded)
			}
		}
	}
	return len(value)
}
