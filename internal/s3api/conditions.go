package s3api

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
)

// readConditions holds the conditional headers of a read or of a copy's source.
type readConditions struct {
	ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string
}

// parseReadConditions reads the headers whose canonical names are prefix followed by the standard name.
func parseReadConditions(r *request, prefix string) readConditions {
	return readConditions{
		r.getListHeader(prefix + "If-Match"), r.getListHeader(prefix + "If-None-Match"),
		r.getHeader(prefix + "If-Modified-Since"), r.getHeader(prefix + "If-Unmodified-Since"),
	}
}

// evaluate returns status 200, 304 or 412. As in RFC 9110, a condition on the
// entity tag overrides the corresponding date, and an invalid date is ignored.
func (c readConditions) evaluate(etag string, modTime int64) int {
	if c.ifMatch != "" {
		if !catalog.MatchesETag(escapeQuotedAsterisks(c.ifMatch), etag) {
			return http.StatusPreconditionFailed
		}
	} else if modified, valid := isModifiedSince(c.ifUnmodifiedSince, modTime); valid && modified {
		return http.StatusPreconditionFailed
	}
	if c.ifNoneMatch != "" {
		if catalog.MatchesETag(escapeQuotedAsterisks(removeWeakPrefixes(c.ifNoneMatch)), etag) {
			return http.StatusNotModified
		}
	} else if modified, valid := isModifiedSince(c.ifModifiedSince, modTime); valid && !modified {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// getListHeader returns all lines of a header whose value is a comma-separated list.
func (r *request) getListHeader(canonicalName string) string {
	return strings.Join(r.Header[canonicalName], ",")
}

// removeWeakPrefixes turns a strong comparison of entity tags into the weak one of If-None-Match.
func removeWeakPrefixes(list string) string { return strings.ReplaceAll(list, `W/"`, `"`) }

// escapeQuotedAsterisks replaces each "*" with a weak entity tag, which matches nothing.
// In RFC 9110, "*" is an entity tag, but catalog.MatchesETag would take it as the wildcard.
func escapeQuotedAsterisks(list string) string {
	if !strings.Contains(list, "*") {
		return list
	}
	elements := strings.Split(list, ",")
	for i, element := range elements {
		if strings.TrimSpace(element) != "*" && strings.Trim(element, " \t\"") == "*" {
			elements[i] = `W/"*"`
		}
	}
	return strings.Join(elements, ",")
}

func isModifiedSince(date string, modTime int64) (modified, valid bool) {
	if date == "" {
		return false, false
	}
	since, err := http.ParseTime(date)
	return time.Unix(0, modTime).Unix() > since.Unix(), err == nil
}

// parseWriteConditions returns the conditions that the owner of the key decides when it applies a write.
// In If-None-Match, "*" stays the wildcard: its sender can only mean that no object may be replaced, and MinIO reads it so.
func parseWriteConditions(r *request) catalog.Conditions {
	return catalog.Conditions{
		IfMatch:     escapeQuotedAsterisks(r.getListHeader("If-Match")),
		IfNoneMatch: removeWeakPrefixes(r.getListHeader("If-None-Match")),
	}
}

// hasWildcard reports whether a list of catalog.Conditions matches every ETag.
func hasWildcard(list string) bool { return catalog.MatchesETag(list, "*") }

func comparesETag(conditions *catalog.Conditions) bool {
	return conditions.IfMatch != "" && !hasWildcard(conditions.IfMatch) || conditions.IfNoneMatch != "" && !hasWildcard(conditions.IfNoneMatch)
}

// parseDeleteConditions parses the conditions of a delete. An empty one is not tested.
func parseDeleteConditions(etag, size, modTime string) (catalog.Conditions, error) {
	conditions := catalog.Conditions{IfMatch: escapeQuotedAsterisks(etag)}
	if size != "" {
		byteCount, err := strconv.ParseInt(size, 10, 64)
		if err != nil {
			return conditions, errInvalidArgument.withMessage("The size condition %q is not an integer.", size)
		}
		conditions.IfSize = &byteCount
	}
	if modTime != "" {
		instant, err := http.ParseTime(modTime)
		if err != nil {
			return conditions, errInvalidArgument.withMessage("The modification time condition %q is not an HTTP date.", modTime)
		}
		conditions.IfModTime = new(instant.Unix())
	}
	return conditions, nil
}
