// Package archive keeps a copy of each set's catalog on the set's hard disks, and restores the catalog from it.
//
// The archive is a checkpoint of the database and the log entries since. Both are cut into blocks, and each block is
// erasure-coded into one file per drive. A file's name describes its block completely, so the listings of the drives
// find the archive without a catalog (chain.go). The leader decides what to archive (leader.go), and a follower
// reads, encodes and sends the bytes (writer.go).
//
// # Why a restore finds every body that it refers to
//
// A restored catalog is the state at the end of the archive. Whatever destroys data outside the catalog first calls
// catalogserver.Set.WaitUntilArchived, so the entry that has made the data redundant is part of that state:
//
//   - The files of a dropped extent are deleted once the drop is archived.
//   - A remote object is deleted once its pending delete is archived.
//   - A source removes a record once the owner has archived the state from which it read the receipt.
//   - A source walks once its seal is archived, and leaves a source list once it has archived that it is empty.
//
// In the other direction, a transition uploads its body once its intent is archived, so a restore leaks no remote object.
//
// That holds as long as the end of the archive never moves back:
//
//   - A block counts once every drive that it names has synced its piece, so it survives the loss of m drives.
//   - A new leader completes the last blocks, which its predecessor may not have finished, before it counts them.
//   - Only a leader that has just completed a checkpoint deletes older blocks. It lists them before a read barrier,
//     so a deposed leader never deletes a block of its successor.
//
// A set without space for its archive suspends it (suspension.go). It then deletes its own files and moves its records away
// without waiting, so the stored archive is marked as truncated, if the drives take that, and a restore from it warns. Moves into
// the set and its remote deletes still wait.
//
// A restore can also decrypt each body, because a new key is used only once every set has archived it (settings/encryption.go).
//
// Bodies that were only staged on the SSDs are lost with them. lost_versions.go lists their versions.
// docs/internals/formats/archive.md describes the files.
package archive
