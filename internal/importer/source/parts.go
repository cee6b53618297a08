package source

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// maxPartNumber is S3's limit.
const maxPartNumber = 10000

// maxPartRequests HEAD requests of one version run at once. At 5 ms each, 10,000 parts then take 3 s.
const maxPartRequests = 16

// CountParts returns the part count that an ETag states, or zero.
func CountParts(etag string) int {
	_, suffix, _ := strings.Cut(etag, "-")
	count, err := strconv.Atoi(suffix)
	if err != nil || count < 1 || count > maxPartNumber {
		return 0
	}
	return count
}

type attributesDocument struct {
	ObjectParts struct {
		IsTruncated          bool
		NextPartNumberMarker int
		Parts                []struct {
			PartNumber        uint16
			Size              int64
			ChecksumCRC64NVME string
		} `xml:"Part"`
	}
}

// layout is the parts of a version, without their checksums.
type layout struct {
	parts         []record.Part // nil if the version has none, or the source does not reveal them
	hasPartCRC64s bool
}

// RevealsParts reports whether a copy of the version would have its parts.
func (c *Client) RevealsParts(ctx context.Context, key string, version *Version) (bool, error) {
	// Two requests spare a source that reveals no parts one request for each.
	listed, _ := c.listParts(ctx, key, version.ID, 1) // readPartRange reports a failing source
	if _, end, err := c.readPartRange(ctx, key, version, 1); end == 0 && len(listed.parts) == 0 {
		return false, err
	}
	found, err := c.readLayout(ctx, key, version)
	return found.parts != nil, err
}

// detectObjectAttributes finds whether the store implements GetObjectAttributes, by a request for one version.
func (c *Client) detectObjectAttributes(ctx context.Context, key, versionID string) clustermap.OperationSupport {
	switch _, err := c.listParts(ctx, key, versionID, 1); {
	case err == nil:
		return clustermap.OperationSupported
	case isUnsupportedOperation(err):
		return clustermap.OperationUnsupported
	}
	return clustermap.OperationSupportUnknown
}

// readLayout finds the true sizes of a version's parts, and numbers the parts from 1.
func (c *Client) readLayout(ctx context.Context, key string, version *Version) (layout, error) {
	found, err := c.readSourceLayout(ctx, key, version)
	for index := range found.parts {
		found.parts[index].Number = uint16(index + 1)
	}
	return found, err
}

// readSourceLayout keeps the source's part numbers, which may have gaps.
func (c *Client) readSourceLayout(ctx context.Context, key string, version *Version) (layout, error) {
	count := CountParts(version.ETag)
	if count == 0 {
		return layout{}, nil
	}
	listed, err := c.listParts(ctx, key, version.ID, count)
	if err != nil && (c.config.ObjectAttributes == clustermap.OperationSupported || !isUnsupportedOperation(err)) {
		return layout{}, fmt.Errorf("GetObjectAttributes: %w", classifyAbsence(err))
	}
	if len(listed.parts) != count { // AWS lists parts only if they have checksums
		listed = layout{parts: make([]record.Part, count)}
		for index := range listed.parts {
			listed.parts[index].Number = uint16(index + 1)
		}
	}
	var totalBytes int64
	for _, part := range listed.parts {
		totalBytes += part.Size
	}
	if totalBytes == version.Size { // otherwise these are compressed or encrypted sizes
		return listed, nil
	}
	ends, err := c.findPartEnds(ctx, key, version, listed.parts)
	if len(ends) != count {
		return layout{}, err
	}
	var start int64
	for index, end := range ends {
		listed.parts[index].Size, start = end-start, end
	}
	return listed, nil
}

// isUnsupportedOperation reports whether err shows that the store lacks an operation. A denial or a proxy's error page does not.
func isUnsupportedOperation(err error) bool {
	answer := getStatusError(err)
	return answer.status == http.StatusNotImplemented ||
		answer.Code != "" && answer.isPermanent() && (answer.status == http.StatusBadRequest || answer.status == http.StatusMethodNotAllowed)
}

func (c *Client) listParts(ctx context.Context, key, versionID string, count int) (listed layout, err error) {
	r := newSubresourceRequest(key, versionID, "attributes")
	r.header.Set("X-Amz-Object-Attributes", "ObjectParts")
	// MinIO calls a complete list truncated if its numbers have gaps.
	for len(listed.parts) < count && c.config.ObjectAttributes != clustermap.OperationUnsupported {
		document, err := getSubresource[attributesDocument](ctx, c, r, "ObjectAttributes")
		if err != nil {
			return layout{}, err
		}
		page := &document.ObjectParts
		for _, part := range page.Parts {
			listed.parts = append(listed.parts, record.Part{Number: part.PartNumber, Size: part.Size})
			listed.hasPartCRC64s = part.ChecksumCRC64NVME != ""
		}
		if !page.IsTruncated || len(page.Parts) == 0 {
			break
		}
		r.header.Set("X-Amz-Part-Number-Marker", strconv.Itoa(page.NextPartNumberMarker))
	}
	return listed, nil
}

// findPartEnds returns the offsets at which parts end, from the ranges that HEAD requests report. Stores
// differ in whether partNumber is a part's number or its position, so it tries both and uses only the offsets.
func (c *Client) findPartEnds(ctx context.Context, key string, version *Version, parts []record.Part) ([]int64, error) {
	var positions, higherNumbers []int
	for index, part := range parts {
		if positions = append(positions, index+1); int(part.Number) > len(parts) {
			higherNumbers = append(higherNumbers, int(part.Number))
		}
	}
	isEnd := map[int64]bool{version.Size: true}
	for _, numbers := range [][]int{positions, higherNumbers} {
		if len(isEnd) >= len(parts) {
			break
		}
		offsets := make([]int64, 2*len(numbers))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxPartRequests)
		for index, number := range numbers {
			group.Go(func() (err error) {
				offsets[2*index], offsets[2*index+1], err = c.readPartRange(ctx, key, version, number)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for _, offset := range offsets {
			isEnd[offset] = true
		}
		delete(isEnd, 0)
	}
	return completeUniformEnds(slices.Sorted(maps.Keys(isEnd)), len(parts)), nil
}

// readPartRange returns zeros if the source has no such part or does not reveal it. A denied request proves neither.
func (c *Client) readPartRange(
	ctx context.Context, key string, version *Version, number int,
) (start, end int64, err error) {
	r := newVersionRequest(http.MethodHead, key, version.ID)
	r.query.Set("partNumber", strconv.Itoa(number))
	header, err := c.getHeader(ctx, r)
	status := getStatusError(err).status
	if err != nil && !errors.Is(err, ErrUnreadable) || status == http.StatusForbidden || status == http.StatusUnauthorized {
		return 0, 0, err
	}
	var last int64
	fieldCount, _ := fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d/", &start, &last)
	if fieldCount != 2 || start < 0 || start > last || last >= version.Size {
		return 0, 0, nil
	}
	return start, last + 1, nil
}

// completeUniformEnds fills in the ends that the source does not reveal, if all known ones fit parts of
// one size. Nearly every client uploads such parts, and the ETag or checksum then confirms them.
func completeUniformEnds(known []int64, count int) []int64 {
	partBytes, size := known[0], known[len(known)-1]
	if len(known) >= count || partBytes == 0 || (size+partBytes-1)/partBytes != int64(count) ||
		slices.ContainsFunc(known, func(end int64) bool { return end != size && end%partBytes != 0 }) {
		return known
	}
	ends := make([]int64, count)
	for index := range ends {
		ends[index] = min(int64(index+1)*partBytes, size)
	}
	return ends
}
