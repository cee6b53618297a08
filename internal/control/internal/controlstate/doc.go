// Package controlstate is the control group's replicated state, and the commands that change it.
// It decides nothing and performs no I/O: State.ApplyCommand is deterministic on every voter.
//
// The names of exported fields are the JSON of the log and of the state file, and so part of a released format.
package controlstate
