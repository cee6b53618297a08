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

	"github.com/poolstore/poolstore/internal/record"
)

// maxPartNumber is S3's limit.
const maxPartNumber = 10000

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

// readLayout finds the numbers and the true sizes of a version's parts.
func (c *Client) readLayout(ctx context.Context, key string, version *Version) (layout, error) {
	count := CountParts(version.ETag)
	if count == 0 {
		return layout{}, nil
	}
	listed, err := c.listParts(ctx, key, version.ID, count)
	if err != nil && !errors.Is(err, ErrUnreadable) { // not every store has GetObjectAttributes
		return layout{}, err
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

func (c *Client) listParts(ctx context.Context, key, versionID string, count int) (listed layout, err error) {
	r := newSubresourceRequest(key, versionID, "attributes")
	r.header.Set("X-Amz-Object-Attributes", "ObjectParts")
	for len(listed.parts) < count { // MinIO calls a complete list truncated if its numbers have gaps
		document, err := getDocument[attributesDocument](ctx, c, r)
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
	isEnd, isAsked := map[int64]bool{version.Size: true}, map[int]bool{}
	for index, part := range parts {
		for _, number := range []int{index + 1, int(part.Number)} {
			if isAsked[number] || len(isEnd) >= len(parts) {
				continue
			}
			isAsked[number] = true
			r := newVersionRequest(http.MethodHead, key, version.ID)
			r.query.Set("partNumber", strconv.Itoa(number))
			header, err := c.getHeader(ctx, r)
			if err != nil && !errors.Is(err, ErrUnreadable) {
				return nil, err
			}
			var first, last int64
			_, err = fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d/", &first, &last)
			if err == nil && 0 <= first && first <= last && last < version.Size {
				isEnd[first], isEnd[last+1] = true, true
				delete(isEnd, 0)
			}
		}
	}
	return completeUniformEnds(slices.Sorted(maps.Keys(isEnd)), len(parts)), nil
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
