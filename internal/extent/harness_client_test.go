package extent

// testClient is extent.Client with its shared parts exposed.
type testClient struct {
	*ReadClient
	*WriteClient
	*RepairClient
	sets    *memberClient
	buffers *streamBuffers
}

// newTestClient is extent.NewClient.
func newTestClient(config ClientConfig) *testClient {
	sets, buffers := newMemberClient(config), newStreamBuffers()
	reads := newReadClient(sets, buffers)
	return &testClient{reads, newWriteClient(sets, reads, buffers), newRepairClient(sets), sets, buffers}
}

// newPacker is extent.NewPacker.
func (c *testClient) newPacker() *Packer { return newPacker(c.sets, c.ReadClient) }

// Close ends the background work.
func (c *testClient) Close() { c.sets.Close() }
