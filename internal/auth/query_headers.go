package auth

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// IsHeaderParameter reports whether a query parameter stands for the header of the same name.
func IsHeaderParameter(name string) bool {
	const prefix = "x-amz-"
	return len(name) >= len(prefix) && strings.EqualFold(name[:len(prefix)], prefix) ||
		strings.EqualFold(name, "content-type") || strings.EqualFold(name, "content-md5")
}

// HasQueryHeaders reports whether MergeQueryHeaders would add a header.
func HasQueryHeaders(query url.Values) bool {
	for parameter := range query {
		if IsHeaderParameter(parameter) {
			return true
		}
	}
	return false
}

// MergeQueryHeaders returns a copy of header with the headers that a URL carries as query parameters.
// Every form of signature covers them. A parameter that differs from its header becomes a further value,
// except for Content-Type, which many HTTP clients set by themselves. Metadata values are trimmed, as in a header.
func MergeQueryHeaders(header http.Header, query url.Values) http.Header {
	trimmed := make(url.Values, len(query))
	for name, values := range query {
		for _, value := range values {
			if strings.HasPrefix(http.CanonicalHeaderKey(name), "X-Amz-Meta-") { // a copy source's key may end with a space
				value = strings.Trim(value, " \t")
			}
			trimmed.Add(name, value)
		}
	}
	return mergeUntrimmedHeaders(header, trimmed)
}

func mergeUntrimmedHeaders(header http.Header, query url.Values) http.Header {
	merged := header.Clone()
	for _, parameter := range slices.Sorted(maps.Keys(query)) {
		name := http.CanonicalHeaderKey(parameter)
		if IsHeaderParameter(name) && !slices.Equal(merged[name], query[parameter]) && (name != "Content-Type" || header[name] == nil) {
			merged[name] = append(merged[name], query[parameter]...)
		}
	}
	return merged
}
