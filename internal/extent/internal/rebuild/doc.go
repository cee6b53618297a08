// Package rebuild gives repair its access to a set's drives: their inventories, scrubs and deletions, and
// the rebuild of an extent's shards after its writer is fenced.
package rebuild
