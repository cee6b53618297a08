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
	name, _, err = c.findChangedHeader(ctx, key, version, stored)
	return name, err
}

// CompareHeaders is FindChangedHeader for a proof. Without a change, it returns the name of a stored
// header that a proxy seems to set, which hides whether the version has that header, and its value.
func (c *Client) CompareHeaders(
	ctx context.Context, key string, version *Version, stored []clustermap.Pair,
) (changedName, proxyName string, err error) {
	changedName, hasProxyExpiry, err := c.findChangedHeader(ctx, key, version, stored)
	if changedName != "" || err != nil {
		return changedName, "", err
	} else if hasProxyExpiry {
		return "", "expires", nil
	}
	candidates := slices.DeleteFunc(slices.Clone(stored), func(pair clustermap.Pair) bool {
		return !slices.Contains([]string{"cache-control", "content-disposition", "content-language", "expires"}, pair.Name)
	})
	if len(candidates) == 0 {
		return "", "", nil
	}
	// No store sends a version's headers with its tags, unless it ignores the subresource and sends the version.
	header, err := c.getHeader(ctx, newSubresourceRequest(key, version.ID, "tagging"))
	if answer := getStatusError(err); answer.status == http.StatusNotImplemented || answer.isPermanent() || header.Get("ETag") != "" {
		// A proxy may add nothing to an error. Every import may list, but a proxy can treat the bucket's path differently.
		header, err = c.getHeader(ctx, newListingRequest(listingQuery{prefix: key, maxVersions: 1}))
	}
	ofTags := removeExpiry(listStoredHeaders(header))
	for _, pair := range removeExpiry(candidates) {
		if slices.Contains(ofTags, pair) {
			return "", pair.Name, nil
		}
	}
	return "", "", err
}

func (c *Client) findChangedHeader(
	ctx context.Context, key string, version *Version, stored []clustermap.Pair,
) (name string, hasProxyExpiry bool, err error) {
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
			return "", false, classifyAbsence(err)
		}
		// A source may begin to encode its metadata between two passes. Both forms are served alike.
		current, stored := encodeMetadata(listStoredHeaders(header)), encodeMetadata(stored)
		if hasProxyExpiry = hasRelativeExpiry(header, stored); hasProxyExpiry {
			current, stored = removeExpiry(current), removeExpiry(stored)
		}
		all := slices.Concat(current, stored)
		index := slices.IndexFunc(all, func(pair clustermap.Pair) bool {
			return !slices.Contains(current, pair) || !slices.Contains(stored, pair)
		})
		if index < 0 {
			return "", hasProxyExpiry, nil
		}
		name = all[index].Name
	}
	return name, false, nil
}

// encodeMetadata returns a copy of headers with the values that S3 clients get.
func encodeMetadata(headers []clustermap.Pair) []clustermap.Pair {
	headers = slices.Clone(headers)
	for index, pair := range headers {
		headers[index].Value = record.EncodeHeaderValue(pair.Name, pair.Value)
	}
	return headers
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
