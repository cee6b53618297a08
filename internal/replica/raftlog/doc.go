// Package raftlog stores the Raft log of one replica in segment files, and indexes it in memory.
//
// A Log is the index, and implements raft.Storage. It belongs to one goroutine, and includes the entries whose write
// is still in flight. A Writer appends frames on another goroutine. The caller passes each change to both: to
// Log.Append at once, and as a Frame to Writer.WriteFrame, whose result goes to Log.RecordWrite. A DeferredRead, a
// Range and a Scrub are copies that a third goroutine may use, so that the owner does not wait for the disk.
//
// # Why this is safe
//
//   - WriteFrame returns after the fsync of the frame and, for a new segment, of its directory.
//   - A frame is padded to whole blocks, and a writer never continues a segment of an earlier process. So a torn
//     write cannot damage a frame that was acknowledged.
//   - A frame's checksum covers its segment number and offset, so the stale frames of a recycled segment are invalid.
//   - Every frame repeats the whole State, so the oldest segment can be deleted without rewriting another.
//   - An entry stays in memory until it is written. Each later read compares it with a checksum in the index.
//
// A replay ends a segment at its first damaged frame. Damage therefore looks like a rollback, which package recovery
// assumes at every start, or like a truncation, which the caller checks against its state machine.
package raftlog
