package extenttest

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/record"
)

// StoredBody is a body and its committed location.
type StoredBody struct {
	Data     []byte
	Location record.Location
}

// GenerateData returns size pseudorandom bytes.
func (c *Cluster) GenerateData(size int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data := make([]byte, size)
	_, _ = c.source.Read(data) // ChaCha8.Read never fails.
	return data
}

// GenerateHints returns count distinct hints in sorted order.
func GenerateHints(count int) (hints []base.RecordHint) {
	for index := range count {
		hints = append(hints, base.RecordHint{Bucket: 7, Key: fmt.Sprintf("videos/%06d/%040d", index, index*7919)})
	}
	return hints
}

// CommitBody references location as a record would, or abandons its extents if they are closed.
func (c *Cluster) CommitBody(data []byte, location record.Location) {
	if !c.Registry.commitLocation(location) {
		c.Packer.Abandon(SetID, location)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Bodies = append(c.Bodies, StoredBody{data, location})
}

// PackBody appends and commits a body through the writer's Packer.
func (c *Cluster) PackBody(slot clustermap.Slot, size int) error {
	data := c.GenerateData(size)
	borrowed := slices.Clone(data)
	location, err := c.Packer.Append(c.Test.Context(), SetID, packer.Body{Slot: slot, Data: borrowed})
	if clear(borrowed); err == nil {
		c.CommitBody(data, location)
	}
	return err
}

// PackBodies appends count bodies from 16 goroutines, spread over groupCount slot groups.
func (c *Cluster) PackBodies(count, size, groupCount int) {
	errs := make([]error, count)
	base.RunConcurrently(count, 16, func(index int) {
		errs[index] = c.PackBody(clustermap.Slot(index%groupCount*base.MaxSlotGroupWidth), size)
	})
	require.NoError(c.Test, base.GetFirstError(errs))
}

// PackAtMember appends and commits a body through the member of a slot group.
func (c *Cluster) PackAtMember(group, size int) StoredBody {
	body := packer.Body{Slot: clustermap.Slot(group * base.MaxSlotGroupWidth), Data: c.GenerateData(size)}
	location, err := c.Packer.AppendAtMember(c.Test.Context(), SetID, body)
	require.NoError(c.Test, err)
	c.CommitBody(body.Data, location)
	return StoredBody{body.Data, location}
}

// StreamBody writes a body through a Writer, and calls atMidpoint, if set, after half of it.
func (c *Cluster) StreamBody(size int, atMidpoint func()) (record.Location, error) {
	data := c.GenerateData(size)
	writer := c.Writer.NewWriter(c.Test.Context(), SetID, clustermap.SlotRange{}, int64(size))
	defer writer.Close()
	if err := writer.ClaimSpace(); err != nil {
		return nil, err
	}
	if _, err := writer.Write(data[:size/2]); err != nil {
		return nil, err
	}
	if atMidpoint != nil {
		atMidpoint()
	}
	if _, err := writer.Write(data[size/2:]); err != nil {
		return nil, err
	}
	location, err := writer.Finish()
	if err != nil {
		return nil, err
	}
	c.CommitBody(data, location)
	return location, writer.Verify()
}

// WriteBulk stores size bytes as a move does.
func (c *Cluster) WriteBulk(size int) StoredBody {
	writer, data := c.Writer.NewWriter(c.Test.Context(), SetID, AllSlots, int64(size)), c.GenerateData(size)
	defer writer.Close()
	_, err := writer.Write(data)
	require.NoError(c.Test, err)
	location, err := writer.Finish()
	require.NoError(c.Test, err)
	require.NoError(c.Test, writer.Verify())
	c.CommitBody(data, location)
	return StoredBody{data, location}
}

// RequireBodies reads every committed body, by range and as one stream.
func (c *Cluster) RequireBodies(client *Client) {
	c.Test.Helper()
	var expected []byte
	var location record.Location
	for _, body := range c.Bodies {
		expected, location = append(expected, body.Data...), append(location, body.Location...)
	}
	actual, err := client.ReadBody(c.Test.Context(), SetID, location)
	require.NoError(c.Test, err)
	require.True(c.Test, bytes.Equal(expected, actual), "ReadBody returned other bytes than were written")

	reader := client.NewReader(c.Test.Context(), SetID, location)
	clear(actual)
	_, err = io.ReadFull(reader, actual)
	require.NoError(c.Test, err)
	_, err = reader.Read(make([]byte, 1))
	require.Equal(c.Test, io.EOF, err)
	require.NoError(c.Test, reader.Close())
	require.True(c.Test, bytes.Equal(expected, actual), "Reader returned other bytes than were written")
}

// RequireSlice reads length bytes of body at offset.
func (c *Cluster) RequireSlice(body StoredBody, offset, length int) {
	actual, err := c.Reader.ReadBody(c.Test.Context(), SetID, body.Location.Slice(int64(offset), int64(length)))
	require.NoError(c.Test, err)
	require.True(c.Test, string(body.Data[offset:offset+length]) == string(actual))
}

// RequireBodiesWithout checks the bodies while the given members have empty drives.
func (c *Cluster) RequireBodiesWithout(members ...int) {
	c.Test.Helper()
	for _, member := range members {
		require.NoError(c.Test, c.Servers[member].AttachDrive(SetID, drivetest.NewFS()))
	}
	c.RequireBodies(c.Reader)
	for _, member := range members {
		c.attachDrive(member, c.Drives[member], c.Ssds[member])
	}
}

// RequireFullProtection cuts all power, and then checks the bodies without each pair of drives.
func (c *Cluster) RequireFullProtection() {
	c.Test.Helper()
	for member := range c.Drives {
		c.CutPower(member, nil)
	}
	AwaitReconnection()
	if testing.Short() {
		c.RequireBodiesWithout(0, 2)
		return
	}
	for first := range c.Drives {
		for second := range first {
			c.RequireBodiesWithout(first, second)
		}
	}
}
