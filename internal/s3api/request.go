package s3api

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
)

// request is the state of one S3 request and its response.
type request struct {
	*http.Request

	query      url.Values
	hostBucket string // bucketName, if the Host header supplied it
	bucketName string
	key        string
	isSTS      bool

	identity           auth.Identity
	settings           *settings.Settings
	settingsAreCurrent bool
	// areSettingsConfirmed means that the node's settings have every policy whose change had returned when the request arrived.
	areSettingsConfirmed atomic.Bool
	bucket               *clustermap.Bucket
	access               authorization // of the route's action
	quota                quotaAuthorizer
	startTime            time.Time
	write                sdkattempt.Write

	notes         auditNotes
	held          reservations
	waiterContext waiterContext
	receivedBytes int64
	sentBytes     int64
	status        int // zero until the response has started
	// awaitsDocument is set while a keep-alive response has begun, and its root element has not.
	awaitsDocument bool

	// headerValues is unused space for the response header's value slices, which saves an allocation per header.
	headerValues []string

	// These are set first, and come last. If the struct ends in a new page, a read before any
	// write would map the zero page, and the next write would interrupt the process's other CPUs.
	original *http.Request // as it was received
	writer   http.ResponseWriter
	id       string
	route    *route
}

// getHeader returns a request header. canonicalName must be in net/http's canonical form.
func (r *request) getHeader(canonicalName string) string {
	if values := r.Header[canonicalName]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// setHeader sets a response header. name is sent in the given letter case.
func (r *request) setHeader(name, value string) {
	const usualHeaderCount = 10
	if len(r.headerValues) == 0 {
		r.headerValues = make([]string, usualHeaderCount)
	}
	r.headerValues[0] = value
	r.writer.Header()[name], r.headerValues = r.headerValues[:1:1], r.headerValues[1:]
}

func (r *request) startResponse(status int) {
	r.status = status
	r.setHeader("X-Amz-Request-Id", r.id)
	r.extendWriteDeadline()
	r.writer.WriteHeader(status)
}

// writeStatus sends a response without a body. Its result is nil, so that an operation can return it.
func (r *request) writeStatus(status int) error {
	r.startResponse(status)
	return nil
}

func buildHostSuffixes(domains []string) []string {
	suffixes := []string{".localhost"}
	for _, domain := range domains {
		suffixes = append(suffixes, "."+strings.ToLower(strings.Trim(domain, ".")))
	}
	slices.SortFunc(suffixes, func(left, right string) int { return len(right) - len(left) })
	return suffixes
}

// parseHostBucket returns the bucket of a virtual-hosted request, or "".
func (h *Handler) parseHostBucket(host string) string {
	host, _, _ = strings.Cut(strings.ToLower(host), ":")
	for _, suffix := range h.hostSuffixes {
		if host == suffix[1:] {
			break
		}
		if bucket, found := strings.CutSuffix(host, suffix); found {
			return bucket
		}
	}
	return ""
}

// IsBucketHost reports whether host is the virtual host of an existing bucket. A node's own name can have the same form.
func (h *Handler) IsBucketHost(host string) bool {
	settings := h.cluster.GetSettings()
	return settings != nil && settings.GetBucket(h.parseHostBucket(host)) != nil
}

// parseTarget sets the bucket name, key and query. The path is decoded once and never cleaned.
func (h *Handler) parseTarget(r *request) (err error) {
	if r.URL.RawQuery != "" {
		// url.ParseQuery refuses literal semicolons, which S3 treats as data.
		if r.query, err = url.ParseQuery(strings.ReplaceAll(r.URL.RawQuery, ";", "%3B")); err != nil {
			return errInvalidURI.withMessage("The query string is invalid: %v.", err)
		}
	}
	path := strings.TrimPrefix(r.URL.Path, "/")
	r.hostBucket = h.parseHostBucket(r.Host)
	if r.hostBucket != "" {
		r.bucketName, r.key = r.hostBucket, path
	} else if r.bucketName, r.key, _ = strings.Cut(path, "/"); r.bucketName == "" && path != "" {
		return errInvalidBucketName.withMessage("The bucket name in the path is empty.")
	}
	return validateKey(r.key)
}

func validateKey(key string) error {
	if len(key) > maxKeyBytes {
		return errKeyTooLong.withMessage("The key has %d bytes; the limit is %d.", len(key), maxKeyBytes)
	}
	if !utf8.ValidString(key) {
		return errInvalidURI.withMessage("The key is not valid UTF-8.")
	}
	return nil
}

// parseCount parses the optional non-negative parameter name.
func parseCount(name, text string, defaultValue int) (int, error) {
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, errInvalidArgument.withMessage("%s must be an integer from 0 to 2147483647, not %q.", name, text)
	}
	return int(count), nil
}

// parsePageSize parses the optional parameter name, which defaults to and is capped at maxPageEntries.
func parsePageSize(name, text string) (int, error) {
	count, err := parseCount(name, text, maxPageEntries)
	return min(count, maxPageEntries), err
}

// splitList returns the trimmed, nonempty elements of comma-separated header values.
func splitList(values ...string) []string {
	var elements []string
	for element := range strings.SplitSeq(strings.Join(values, ","), ",") {
		element = strings.TrimSpace(element)
		if element != "" {
			elements = append(elements, element)
		}
	}
	return elements
}

func parseBooleanHeader(r *request, canonicalName string) (bool, error) {
	switch value := r.getHeader(canonicalName); strings.ToLower(value) {
	case "", "false":
		return false, nil
	case "true":
		return true, nil
	default:
		return false, errInvalidArgument.withMessage("%s must be true or false, not %q.", canonicalName, value)
	}
}
