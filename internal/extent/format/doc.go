// Package format defines how an extent lies on its drives: the geometry of its stripes, the frames
// of a shard, and the names of its files. It does no I/O. docs/internals/formats/extent.md describes it.
package format
