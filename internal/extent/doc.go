// Package extent stores version bodies in append-only, erasure-coded logs with
// one writer and one file per drive.
//
// # Why this is safe
//
//   - Every acknowledged byte is either in a stripe that all of its extent's drives have synced, or in the journals with
//     protection against the loss of m members (packer's sharedExtent, and package staging). Acknowledgements follow offset
//     order, so that holds for the whole prefix below any referenced offset. The journals release only what is in such stripes.
//   - A full stripe has only one possible content, so writing it again is always safe. Only a last, short stripe can exist
//     in two versions, the writer's and repair's. Its frames state their version, and versions are never decoded together.
//   - After any failure the writer closes the extent at the acknowledged length. Repair rebuilds shards only after it has fenced the writer.
//   - A drive checks every frame that it returns as data, and counts a shard as present only up to the prefix that it has
//     recorded as synced (drivestore's syncTable).
//
// # Packages
//
// This package only assembles the clients, and names what their callers need. Each row imports only later ones:
//
//	internal/packer, writer, rebuild   shared extents; extents of one stream, and copies; repair
//	internal/reader                    reads of ranges
//	internal/stripeio                  the coding and transfer of stripes and pieces
//	internal/members                   requests to a set's drives, their health, and leases
//	internal/tail                      where the bytes are that are not in stripes yet
//	internal/base                      descriptors, errors and sizes
//	protocol, staging, format          the requests; the journal; the geometry and the frames
//
// Package drivestore serves a node's drives. No client imports it.
//
// docs/internals/formats/extent.md describes the files.
package extent
