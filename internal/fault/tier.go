package fault

// The faults of remote tiers and of lifecycle work.
const (
	// KindTierUnavailable means that a node's probe of a tier fails. The subject is the tier's name.
	KindTierUnavailable Kind = "tier_unavailable"
	// KindTierPaused means that an operator has paused the tier that the subject names.
	KindTierPaused Kind = "tier_paused"
	// KindRemoteObjectsLost means that a set's scrub found versions without their remote objects.
	KindRemoteObjectsLost Kind = "remote_objects_lost"
	// KindLifecycleFailing means that a set's lifecycle actions or tiering tasks keep failing.
	KindLifecycleFailing Kind = "lifecycle_failing"
)
