package migration

import (
	"context"
	"fmt"
	"io"

	"github.com/poolstore/poolstore/internal/record"
)

// The walk reads the lost parts of a restored copy from its tier. Those bytes pass the same checks as the source's, and
// the record moves unchanged. Moving it without the copy would need a revision, which could outrank a client's change.

// remoteRange is where a tier has the bytes of a range of the source.
type remoteRange struct {
	record.Remote
	offset int64
}

// findRemote returns the remote object of an intact record, or nil.
func findRemote(value record.Value) *record.Remote {
	if !value.IsTiered() {
		return nil
	}
	mutable, err := value.DecodeMutable()
	if err != nil {
		return nil
	}
	return &mutable.Remote
}

// addRemoteRanges notes that remote, unless it is nil, has the ranges in [start, end) from offset on.
func (c *copier) addRemoteRanges(start, end int, remote *record.Remote, offset int64) {
	for index := start; index < end && remote != nil; index++ {
		c.remoteRanges[index] = remoteRange{*remote, offset}
		offset += c.Ranges[index].Length
	}
}

// openRemotePart implements extent.Copy.OpenBackup. A range is unreadable unless a tier has the part that the source has lost.
func (c *copier) openRemotePart(ctx context.Context, index int, offset, length int64, cause error) (body io.ReadCloser, err error) {
	source, isRestored := c.remoteRanges[index]
	if !isRestored {
		return nil, cause
	}
	client, err := c.config.Tiers.GetClient(source.Tier)
	if err == nil {
		body, err = client.Open(ctx, source.Object, source.offset+offset, length)
	}
	if err != nil {
		return nil, fmt.Errorf("restored copy is damaged beyond its parity, and tier %q did not return its bytes: %w", source.Tier, err)
	}
	_ = c.reportActivity(ctx) // The next permit fails too if the attempt has ended.
	return body, nil
}
