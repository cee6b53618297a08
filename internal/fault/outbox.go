package fault

// EventBacklog means that a target's undelivered events are old, or so many that writes are refused. The subject names the target.
const EventBacklog Kind = "event_backlog"

// The faults of replication. The subject names the bucket.
const (
	// ReplicationBacklog is EventBacklog for the changes that the other site lacks.
	ReplicationBacklog Kind = "replication_backlog"
	// ReplicationInterrupted means that a primary cannot reach its replica, or that the two disagree about their roles.
	ReplicationInterrupted Kind = "replication_interrupted"
)
