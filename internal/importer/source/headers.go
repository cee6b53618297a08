package source

import (
	"context"
	"net/http"
	"slices"
	"strings"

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
		current := listStoredHeaders(header)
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
