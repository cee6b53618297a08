package source

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// listStoredHeaders returns the standard headers and the user metadata of a response, sorted by name.
func listStoredHeaders(header http.Header) (headers []clustermap.Pair) {
	for name, values := range header {
		if record.IsStoredHeader(name) {
			headers = append(headers, clustermap.Pair{Name: strings.ToLower(name), Value: strings.Join(values, ",")})
		}
	}
	slices.SortFunc(headers, comparePairs)
	return headers
}

// FindChangedHeader returns the name of a standard header or an item of user metadata in which version differs
// from stored, or "". No listing shows such a change.
func (c *Client) FindChangedHeader(
	ctx context.Context, key string, version *Version, stored []clustermap.Pair,
) (name string, err error) {
	// A copy takes its headers from a GET, so that decides if HEAD disagrees.
	for _, method := range []string{http.MethodHead, http.MethodGet} {
		r := newVersionRequest(method, key, version.ID)
		if slices.ContainsFunc(stored, func(header clustermap.Pair) bool {
			return header.Name == "content-encoding" && strings.Contains(header.Value, "gzip")
		}) {
			r.header.Set("Accept-Encoding", "gzip") // see ErrTranscoded
		}
		header, err := c.getHeader(ctx, r)
		if err != nil {
			return "", classifyAbsence(err)
		}
		current, stored := listStoredHeaders(header), stored
		if hasRelativeExpiry(header, stored) {
			current, stored = removeExpiry(current), removeExpiry(stored)
		}
		all := slices.Concat(current, stored)
		index := slices.IndexFunc(all, func(pair clustermap.Pair) bool {
			return !slices.Contains(current, pair) || !slices.Contains(stored, pair)
		})
		if index < 0 {
			return "", nil
		}
		name = all[index].Name
	}
	return name, nil
}

var maxAgePattern = regexp.MustCompile(`\bmax-age=(\d+)`)

// hasRelativeExpiry reports whether a proxy has computed Expires or max-age from the Date of a response, as nginx does
// with `expires`. The two then agree to the second. An expiry that has passed has no max-age, and advances.
func hasRelativeExpiry(header http.Header, stored []clustermap.Pair) bool {
	date, dateErr := http.ParseTime(header.Get("Date"))
	expiry, expiryErr := http.ParseTime(header.Get("Expires"))
	index := slices.IndexFunc(stored, func(pair clustermap.Pair) bool { return pair.Name == "expires" })
	if dateErr != nil || expiryErr != nil || index < 0 {
		return false
	}
	if match := maxAgePattern.FindStringSubmatch(header.Get("Cache-Control")); match != nil {
		maxAge, err := time.ParseDuration(match[1] + "s")
		return err == nil && (expiry.Sub(date)-maxAge).Abs() <= time.Second
	}
	storedExpiry, err := http.ParseTime(stored[index].Value)
	return err == nil && header.Get("Cache-Control") == "no-cache" && storedExpiry.Before(expiry) && !expiry.After(date)
}

// removeExpiry returns a copy of headers without the values of Expires and max-age.
func removeExpiry(headers []clustermap.Pair) []clustermap.Pair {
	headers = slices.Clone(headers)
	for index, pair := range headers {
		switch pair.Name {
		case "expires":
			headers[index].Value = ""
		case "cache-control":
			headers[index].Value = maxAgePattern.ReplaceAllString(pair.Value, "max-age")
		}
	}
	return headers
}
