package catalog

const (
	opImport = opcodeBaseWalk + iota
	opImportRecords
	opReadReceipts
	opCountTombstones
	opRemove
	opDropSource
	opRelease
	opBeginPass
	opRecordFailures
	opFinishWalk
	opListWalkFailures
	opGetSlotStates
)

func getWalkOperation(op opcode) operation {
	switch op {
	case opImport:
		return operation{leaderQuery: serveImport}
	case opImportRecords:
		return operation{command: applyImport}
	case opReadReceipts:
		return operation{query: serveReadReceipts}
	case opCountTombstones:
		return operation{leaderQuery: newJSONQuery(serveCountTombstones)}
	case opRemove:
		return operation{command: applyRemove}
	case opDropSource:
		return operation{command: newJSONCommand(applyDropSource)}
	case opRelease:
		return operation{command: newJSONCommand(applyRelease)}
	case opBeginPass:
		return operation{command: newJSONCommand(applyBeginPass)}
	case opRecordFailures:
		return operation{command: newJSONCommand(applyRecordFailures)}
	case opFinishWalk:
		return operation{command: newJSONCommand(applyFinishWalk)}
	case opGetSlotStates:
		return operation{query: newJSONQuery(serveGetSlotStates)}
	case opListWalkFailures:
		return operation{query: newJSONQuery(serveListWalkFailures)}
	}
	return operation{}
}
