package settings

// lifecycles has one entry, without a name.
var lifecycles = DefineKind[Lifecycle](Definition{Number: 8, Name: "lifecycle state", IsSentToSets: true}, nil)

// Lifecycle controls the lifecycle actions of all buckets.
type Lifecycle struct {
	// No transition to SuspendedTier begins, while `tier add` checks that it is unused.
	SuspendedTier string `json:"suspended_tier,omitempty"`
	// Incrementing ScanGeneration starts a scan.
	ScanGeneration uint64 `json:"scan_generation,omitempty"`
}

// GetLifecycle returns a copy of the entry.
func (s *Settings) GetLifecycle() Lifecycle { return lifecycles.GetOrZero(s, "") }

// PutLifecycle replaces the entry.
func (c *Change) PutLifecycle(lifecycle Lifecycle) { lifecycles.Put(c, "", lifecycle) }

// StartLifecycleScan makes every set scan all buckets.
type StartLifecycleScan struct{}

// Apply implements Command.
func (StartLifecycleScan) Apply(c *Change) error {
	lifecycle := c.GetLifecycle()
	lifecycle.ScanGeneration++
	c.PutLifecycle(lifecycle)
	return nil
}
