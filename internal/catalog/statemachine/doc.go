// Package statemachine is the state machine of one set's catalog, on Pebble. It applies log
// entries and evaluates reads on the locally applied state. It does no network I/O: an operation
// that needs records of another set returns a SourceQuery, and its caller fetches them.
// The *operations.go files map each opcode to its function. Package catalog lists the invariants.
package statemachine
