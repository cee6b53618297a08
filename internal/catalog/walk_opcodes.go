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
	OpBeginPass
	OpRecordFailures
	OpFinishWalk
	OpListWalkFailures
	OpGetSlotStates
)
