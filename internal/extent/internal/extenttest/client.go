package extenttest

import (
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/reader"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/internal/writer"
)

// Client is extent.Client with its shared parts exposed.
type Client struct {
	*reader.ReadClient
	*writer.WriteClient
	*rebuild.RepairClient
	Sets    *members.Client
	Buffers *base.StreamBuffers
}

// NewClient is extent.NewClient.
func NewClient(config members.ClientConfig) *Client {
	sets, buffers := members.NewClient(config), base.NewStreamBuffers()
	reads := reader.NewReadClient(sets, buffers)
	return &Client{reads, writer.NewWriteClient(sets, reads, buffers), rebuild.NewRepairClient(sets), sets, buffers}
}

// New is extent.NewPacker.
func (c *Client) newPacker() *packer.Packer { return packer.New(c.Sets, c.ReadClient) }

// Close ends the background work.
func (c *Client) Close() { c.Sets.Close() }
