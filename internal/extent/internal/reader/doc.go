// Package reader reads ranges of extents: from their data shards, then from the journals, and then from parity.
package reader
