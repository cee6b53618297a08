// Package extent stores version bodies in append-only, erasure-coded logs with
// one writer and one file per drive.
//
// Every acknowledged byte is either in a stripe that all of its extent's drives
// have synced, or in the journals with protection against the loss of m members (see
// package staging and sharedExtent). Acknowledgements follow
// offset order, so that holds for the whole prefix below any referenced offset.
// A full stripe has only one possible content, so writing it again is always safe.
// Only a last, short stripe can exist in two versions (the writer's and repair's);
// its frames state their version, and versions are never decoded together.
//
// A shard counts as present only up to the prefix that its drive has recorded as synced (see syncTable).
//
// This package has the clients: the Packer and the Writer, the Reader, and the Maintainer for repair. Below it,
// package format has the geometry and the frames, protocol the requests, staging the journal, and
// drivestore serves a node's drives. No client imports drivestore.
//
// docs/internals/formats/extent.md describes the files.
package extent
