// Package policy holds the control leader's decisions. Each is a function from the replicated state, the
// leader's observations or a request to a log entry or a next step, and performs no I/O.
//
//	map changes   map_commands.go, pending_map.go, format.go
//	handoffs      set_steps.go
//	settings      settings.go
//	runs          run_steps.go, run_duration.go
//	membership    membership.go, slow_leaders.go
//
// The scripts in control's testdata drive them through races.
package policy
