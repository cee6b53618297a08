package auth

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// IfMatchParameter is the If-Match of a read whose client can send no header, as in a download of the console.
const IfMatchParameter = "x-poolstore-if-match"

// IsHeaderParameter reports whether a query parameter stands for the header of the same name, in any letter case.
func IsHeaderParameter(name string) bool {
	const prefix = "x-amz-"
	return len(name) >= len(prefix) && strings.EqualFold(name[:len(prefix)], prefix) ||
		strings.EqualFold(name, "content-md5") || isContentHeader(name) || isConditionHeader(name)
}

func isContentHeader(name string) bool {
	return containsFold(name, "content-type", "cache-control", "content-disposition", "content-encoding", "content-language")
}

func isConditionHeader(name string) bool { return containsFold(name, "if-match", "if-none-match") }

func containsFold(name string, names ...string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return len(name) == len(other) && strings.EqualFold(name, other) })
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

// MergeQueryHeaders returns a copy of the request's headers with those that its URL carries as query parameters.
// SigV4 covers them all, and SigV2 those that it would cover as headers. A parameter that differs from its header
// becomes a further value, except that a header such as Content-Type overrides its parameter. As on AWS, a read
// ignores conditions in its URL. Metadata values are trimmed, as in a header.
func MergeQueryHeaders(request *http.Request, query url.Values) http.Header {
	trimmed := make(url.Values, len(query))
	for name, values := range query {
		for _, value := range values {
			if strings.HasPrefix(http.CanonicalHeaderKey(name), "X-Amz-Meta-") { // a copy source's key may end with a space
				value = strings.Trim(value, " \t")
			}
			trimmed.Add(name, value)
		}
	}
	return mergeUntrimmedHeaders(request, trimmed)
}

func mergeUntrimmedHeaders(request *http.Request, query url.Values) http.Header {
	merged := request.Header.Clone()
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	for _, parameter := range slices.Sorted(maps.Keys(query)) {
		name := http.CanonicalHeaderKey(parameter)
		isIgnored := isContentHeader(name) && request.Header[name] != nil || isConditionHeader(name) && isRead
		if IsHeaderParameter(name) && !isIgnored && !slices.Equal(merged[name], query[parameter]) {
			merged[name] = append(merged[name], query[parameter]...)
		}
	}
	return merged
}

// fillSignedHeaders returns a copy of a presigned SigV4 request in which parameters stand in for absent headers.
// aws-sdk-js v2 signs a header that it moves into the URL, so that the URL's holder need not send it.
func fillSignedHeaders(request *http.Request, query url.Values) *http.Request {
	filled := *request
	filled.Header = mergeUntrimmedHeaders(request, query)
	maps.Copy(filled.Header, request.Header)
	return &filled
}
