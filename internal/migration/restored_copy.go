package migration

import (
	"context"
	"fmt"
	"io"

	"github.com/poolstore/poolstore/internal/clustermap"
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
		offset += c.ranges[index].Length
	}
}

// fetchRemotePart overwrites the bytes of b.Ranges[partIndex] with those at source.
func (c *copier) fetchRemotePart(ctx context.Context, b readBuffer, partIndex int, source remoteRange) error {
	client, err := c.config.Tiers.GetClient(source.Tier)
	if err != nil {
		return err
	}
	body, err := client.Open(ctx, source.Object, source.offset, b.Ranges[partIndex].Length)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }() // The reads have reported any error.
	for index, data := range b.IterateData() {
		if index == partIndex && err == nil {
			_, err = io.ReadFull(body, data)
		}
	}
	return err
}

// recoverPart takes a part of b that the source has lost because of cause. Its range is unreadable unless a tier has that part.
func (c *copier) recoverPart(ctx context.Context, b readBuffer, partIndex int, cause error) error {
	index := int(c.order[b.FirstRange+partIndex])
	source, isRestored := c.remoteRanges[index]
	if !isRestored {
		c.unreadable[index] = newMoveFailure(clustermap.FailureUnreadable, cause)
	}
	if c.unreadable[index].isFailure() {
		return nil
	}
	source.offset += b.Ranges[partIndex].Offset - c.ranges[index].Offset
	if err := c.fetchRemotePart(ctx, b, partIndex, source); err != nil {
		c.unreadable[index] = newMoveFailure(clustermap.FailureUnreadable,
			fmt.Errorf("restored copy is damaged beyond its parity, and tier %q did not return its bytes: %w", source.Tier, err))
	}
	return c.reportActivity(ctx)
}
