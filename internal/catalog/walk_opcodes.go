package catalog

// The opcodes of the walk.
const (
	OpImport = OpcodeBaseWalk + iota
	OpImportRecords
	OpReadReceipts
	OpCountTombstones
	OpRemove
	OpDropSource
	OpRelease
	OpBeginWalk
	OpRecordFailures
	OpFinishWalk
	OpListWalkFailures
	OpGetSlotStates
	OpSaveSegment
	OpListSegments
	OpDropSegments
	OpImportCompressed
	OpImportCompressedRecords
	OpRemoveWithSequence
	OpResetSlots
	OpPurgeAbsent
	OpHasLostEntries
	OpSealInGeneration
)

// OpRemoveUnread is the log entry that a leader derives from a Remove. No request has this opcode.
const OpRemoveUnread Opcode = 128

// OpPurgeListedTombstones purges the tombstones that have no entry in the tombstone index. Its payload
// is the input of DecodeKeys. It needs format version 6.
const OpPurgeListedTombstones Opcode = 129
