package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// subresourcesV2 lists, sorted, the query parameters that a SigV2 signature covers.
// It must contain every parameter that selects an operation on an object or a bucket's
// settings, or a presigned URL could be extended into another operation.
var subresourcesV2 = [...]string{
	"accelerate", "acl", "analytics", "attributes", "cors", "delete", "encryption", "inventory", "legal-hold",
	"lifecycle", "location", "logging", "metrics", "notification", "object-lock", "ownershipControls",
	"partNumber", "policy", "policyStatus", "publicAccessBlock", "replication", "requestPayment",
	"response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires", "restore", "retention",
	"select", "select-type", "tagging", "torrent", "uploadId", "uploads", "versionId", "versioning",
	"versions", "website",
}

const objectAttributesParameter = "x-amz-object-attributes"

func (v *Verifier) verifyHeaderV2(request *http.Request, query url.Values, hostBucket, parameters string) (Identity, error) {
	keyID, signature, found := strings.Cut(parameters, ":")
	if !found {
		return Identity{}, fmt.Errorf("%w: the Authorization header must have the form AWS KEY:SIGNATURE", ErrInvalidArgument)
	}
	requestTime, _, err := parseRequestTime(request.Header)
	if err != nil {
		return Identity{}, err
	}
	if err := v.checkClockSkew(requestTime); err != nil {
		return Identity{}, err
	}
	date := getHeader(request.Header, "Date")
	if getHeader(request.Header, "X-Amz-Date") != "" {
		date = ""
	}
	if err := checkQueryV2(query); err != nil {
		return Identity{}, err
	}
	identity, err := v.verifySignatureV2(keyID, findSessionToken(request.Header, query), signature, formatStringsToSignV2(request, query, hostBucket, date)...)
	identity.SigningTime = requestTime
	return identity, err
}

func (v *Verifier) verifyQueryV2(request *http.Request, query url.Values, hostBucket string) (Identity, error) {
	expiry, err := strconv.ParseInt(query.Get("Expires"), 10, 64)
	if err != nil || !query.Has("Signature") {
		return Identity{}, fmt.Errorf("%w: query authentication requires Signature, AWSAccessKeyId and a numeric Expires", ErrAccessDenied)
	}
	if v.config.Now().Unix() > expiry {
		return Identity{}, ErrExpired
	}
	if err := checkQueryV2(query); err != nil {
		return Identity{}, err
	}
	// Otherwise the holder of botocore's URL could remove the unsigned subresource, and download the object.
	if !query.Has("attributes") && MergeQueryHeaders(request, query).Values(objectAttributesParameter) != nil {
		return Identity{}, fmt.Errorf("%w: %s requires the subresource attributes", ErrInvalidArgument, objectAttributesParameter)
	}
	candidates := formatStringsToSignV2(request, query, hostBucket, query.Get("Expires"))
	identity, err := v.verifySignatureV2(query.Get("AWSAccessKeyId"), findSessionToken(request.Header, query), query.Get("Signature"), candidates...)
	identity.Presigned = true
	return identity, err
}

// checkQueryV2 refuses a query whose string to sign could also be that of another query. SigV2 joins
// unescaped values, so the holder of a URL could move a signed parameter into the value that precedes it.
func checkQueryV2(query url.Values) error {
	for name, values := range query {
		isSubresource := slices.Contains(subresourcesV2[:], name)
		if !isSubresource && strings.HasPrefix(name, "response-") {
			return fmt.Errorf("%w: a SigV2 signature does not cover the parameter %q", ErrInvalidArgument, name)
		}
		for _, value := range values {
			if isSubresource && containsSubresource(value) ||
				IsHeaderParameter(name) && (!httpguts.ValidHeaderFieldName(name) || strings.Contains(value, "\n")) {
				return fmt.Errorf("%w: the parameter %q is ambiguous in a SigV2 signature; use SigV4", ErrInvalidArgument, name)
			}
		}
	}
	return nil
}

func containsSubresource(value string) bool {
	return slices.ContainsFunc(strings.Split(value, "&")[1:], func(parameter string) bool {
		name, _, _ := strings.Cut(parameter, "=")
		return slices.Contains(subresourcesV2[:], name)
	})
}

// verifySignatureV2 accepts a signature of any of the equivalent stringsToSign.
func (v *Verifier) verifySignatureV2(keyID, token, signature string, stringsToSign ...string) (Identity, error) {
	principal, secret, err := v.findPrincipal(keyID, token)
	if err != nil {
		return Identity{}, err
	}
	for _, stringToSign := range stringsToSign {
		mac := hmac.New(sha1.New, []byte(secret))
		mac.Write([]byte(stringToSign))
		if hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(signature)) {
			return Identity{Principal: principal, payloadHash: UnsignedPayload}, nil
		}
	}
	return Identity{}, ErrSignatureMismatch
}

// formatStringsToSignV2 returns the equivalent strings to sign. botocore trims a metadata
// value that it signs, but not the copy in the query. Other clients trim neither.
func formatStringsToSignV2(request *http.Request, query url.Values, hostBucket, date string) []string {
	candidates := formatPathVariantsV2(request, MergeQueryHeaders(request, query), query, hostBucket, date)
	if HasQueryHeaders(query) {
		header := mergeUntrimmedHeaders(request, query)
		candidates = append(candidates, formatPathVariantsV2(request, header, query, hostBucket, date)...)
	}
	// botocore does not sign the subresource attributes. The operation requires a header, which is signed in its place.
	if query.Has("attributes") && query.Has(objectAttributesParameter) {
		query = maps.Clone(query)
		delete(query, "attributes")
		candidates = append(candidates, formatStringsToSignV2(request, query, hostBucket, date)...)
	}
	return candidates
}

// formatPathVariantsV2 returns the string to sign. For the path "/bucket" it also
// returns the one for "/bucket/", which botocore signs in its place.
func formatPathVariantsV2(request *http.Request, header http.Header, query url.Values, hostBucket, date string) []string {
	// A version stores all values of Content-Type, and a browser uses the last.
	prefix := appendLines(nil, request.Method, getHeader(header, "Content-Md5"), strings.Join(header["Content-Type"], ","), date)
	for _, name := range listAmzHeaders(header) {
		prefix = appendStrings(prefix, name, ":", strings.Join(header.Values(name), ","), "\n")
	}
	if hostBucket != "" {
		prefix = appendStrings(prefix, "/", hostBucket)
	}
	var suffix []byte
	separator := "?"
	for _, name := range subresourcesV2 {
		if !query.Has(name) {
			continue
		}
		suffix, separator = appendStrings(suffix, separator, name), "&"
		if value := query.Get(name); value != "" {
			suffix = appendStrings(suffix, "=", value)
		}
	}
	path := cmp.Or(request.URL.EscapedPath(), "/")
	candidates := []string{string(prefix) + path + string(suffix)}
	if hostBucket == "" && path != "/" && strings.Count(path, "/") == 1 {
		candidates = append(candidates, string(prefix)+path+"/"+string(suffix))
	}
	return candidates
}

// listAmzHeaders returns the sorted lowercase names of the x-amz-* headers.
func listAmzHeaders(header http.Header) []string {
	names := make([]string, 0, len(header))
	for name := range header {
		if strings.HasPrefix(name, "X-Amz-") {
			names = append(names, strings.ToLower(name))
		}
	}
	slices.Sort(names)
	return names
}
