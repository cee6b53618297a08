package extent

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/record"
)

// storedBody is a body and its committed location.
type storedBody struct {
	data     []byte
	location record.Location
}

// generateData returns size pseudorandom bytes.
func (c *testCluster) generateData(size int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data := make([]byte, size)
	_, _ = c.source.Read(data) // ChaCha8.Read never fails.
	return data
}

// generateHints returns count distinct hints in sorted order.
func generateHints(count int) (hints []RecordHint) {
	for index := range count {
		hints = append(hints, RecordHint{Bucket: 7, Key: fmt.Sprintf("videos/%06d/%040d", index, index*7919)})
	}
	return hints
}

// commitBody references location as a record would, or abandons its extents if they are closed.
func (c *testCluster) commitBody(data []byte, location record.Location) {
	if !c.registry.commitLocation(location) {
		c.packer.Abandon(testSet, location)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bodies = append(c.bodies, storedBody{data, location})
}

// packBody appends and commits a body through the writer's Packer.
func (c *testCluster) packBody(slot clustermap.Slot, size int) error {
	data := c.generateData(size)
	borrowed := slices.Clone(data)
	location, err := c.packer.Append(c.test.Context(), testSet, Body{Slot: slot, Data: borrowed})
	if clear(borrowed); err == nil {
		c.commitBody(data, location)
	}
	return err
}

// packBodies appends count bodies from 16 goroutines, spread over groupCount slot groups.
func (c *testCluster) packBodies(count, size, groupCount int) {
	errs := make([]error, count)
	runConcurrently(count, 16, func(index int) {
		errs[index] = c.packBody(clustermap.Slot(index%groupCount*maxSlotGroupWidth), size)
	})
	require.NoError(c.test, getFirstError(errs))
}

// packAtMember appends and commits a body through the member of a slot group.
func (c *testCluster) packAtMember(group, size int) storedBody {
	body := Body{Slot: clustermap.Slot(group * maxSlotGroupWidth), Data: c.generateData(size)}
	location, err := c.packer.AppendAtMember(c.test.Context(), testSet, body)
	require.NoError(c.test, err)
	c.commitBody(body.Data, location)
	return storedBody{body.Data, location}
}

// streamBody writes a body through a Writer, and calls atMidpoint, if set, after half of it.
func (c *testCluster) streamBody(size int, atMidpoint func()) (record.Location, error) {
	data := c.generateData(size)
	writer := c.writer.NewWriter(c.test.Context(), testSet, clustermap.SlotRange{}, int64(size))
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
	c.commitBody(data, location)
	return location, writer.Verify()
}

// writeBulk stores size bytes as a move does.
func (c *testCluster) writeBulk(size int) storedBody {
	writer, data := c.writer.NewWriter(c.test.Context(), testSet, allSlots, int64(size)), c.generateData(size)
	defer writer.Close()
	_, err := writer.Write(data)
	require.NoError(c.test, err)
	location, err := writer.Finish()
	require.NoError(c.test, err)
	require.NoError(c.test, writer.Verify())
	c.commitBody(data, location)
	return storedBody{data, location}
}

// requireBodies reads every committed body, by range and as one stream.
func (c *testCluster) requireBodies(client *testClient) {
	c.test.Helper()
	var expected []byte
	var location record.Location
	for _, body := range c.bodies {
		expected, location = append(expected, body.data...), append(location, body.location...)
	}
	actual, err := client.ReadBody(c.test.Context(), testSet, location)
	require.NoError(c.test, err)
	require.True(c.test, bytes.Equal(expected, actual), "ReadBody returned other bytes than were written")

	reader := client.NewReader(c.test.Context(), testSet, location)
	clear(actual)
	_, err = io.ReadFull(reader, actual)
	require.NoError(c.test, err)
	_, err = reader.Read(make([]byte, 1))
	require.Equal(c.test, io.EOF, err)
	require.NoError(c.test, reader.Close())
	require.True(c.test, bytes.Equal(expected, actual), "Reader returned other bytes than were written")
}

// requireSlice reads length bytes of body at offset.
func (c *testCluster) requireSlice(body storedBody, offset, length int) {
	actual, err := c.reader.ReadBody(c.test.Context(), testSet, body.location.Slice(int64(offset), int64(length)))
	require.NoError(c.test, err)
	require.True(c.test, string(body.data[offset:offset+length]) == string(actual))
}

// requireBodiesWithout checks the bodies while the given members have empty drives.
func (c *testCluster) requireBodiesWithout(members ...int) {
	c.test.Helper()
	for _, member := range members {
		require.NoError(c.test, c.servers[member].AttachDrive(testSet, drivetest.NewFS()))
	}
	c.requireBodies(c.reader)
	for _, member := range members {
		c.attachDrive(member, c.drives[member], c.ssds[member])
	}
}

// requireFullProtection cuts all power, and then checks the bodies without each pair of drives.
func (c *testCluster) requireFullProtection() {
	c.test.Helper()
	for member := range c.drives {
		c.cutPower(member, nil)
	}
	awaitReconnection()
	if testing.Short() {
		c.requireBodiesWithout(0, 2)
		return
	}
	for first := range c.drives {
		for second := range first {
			c.requireBodiesWithout(first, second)
		}
	}
}
