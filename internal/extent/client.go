package extent

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/reader"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/internal/writer"
)

// Client reads, writes and repairs the extents of any set. A node has one.
type Client struct {
	*reader.ReadClient
	*writer.WriteClient
	*rebuild.RepairClient
	sets *members.Client
}

// NewClient returns a Client. It starts goroutines only while it has work.
func NewClient(config ClientConfig) *Client {
	sets, buffers := members.NewClient(config), base.NewStreamBuffers()
	reads := reader.NewReadClient(sets, buffers)
	return &Client{reads, writer.NewWriteClient(sets, reads, buffers), rebuild.NewRepairClient(sets), sets}
}

// NewPacker returns a Packer. It starts a goroutine for each set that it writes to.
func NewPacker(client *Client) *Packer { return packer.New(client.sets, client.ReadClient) }

// ListResponsiveMembers returns the members of set that have not failed their last request or probe, or all if none is left.
func (c *Client) ListResponsiveMembers(set *clustermap.Set) []clustermap.Member {
	return c.sets.ListResponsiveMembers(set)
}

// ProbeMembers updates ListResponsiveMembers in the background. Call it after a request of another service has failed.
func (c *Client) ProbeMembers(set clustermap.SetID) { c.sets.ProbeMembers(set) }

// Close ends the background work. Close the Packer and all Writers first.
func (c *Client) Close() { c.sets.Close() }
