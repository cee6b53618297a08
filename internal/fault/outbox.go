package fault

// EventBacklog means that a target's undelivered events are old, or so many that writes are refused. The subject names the target.
const EventBacklog Kind = "event_backlog"
