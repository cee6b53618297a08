package control

// IsLeader reports whether this node leads the control group, as far as it knows.
func (a *Agent) IsLeader() bool { return a.voterHost.coordinator.Load() != nil }
