package statemachine

import "github.com/poolstore/poolstore/internal/catalog"

func getWalkOperation(op catalog.Opcode) operation {
	switch op {
	case catalog.OpImportRecords:
		return operation{command: applyImport}
	case catalog.OpReadReceipts:
		return operation{query: serveReadReceipts}
	case catalog.OpCountTombstones:
		return operation{leaderQuery: newJSONQuery(serveCountTombstones)}
	case catalog.OpRemove:
		return operation{command: applyRemove}
	case catalog.OpDropSource:
		return operation{command: newJSONCommand(applyDropSource)}
	case catalog.OpRelease:
		return operation{command: newJSONCommand(applyRelease)}
	case catalog.OpBeginPass:
		return operation{command: newJSONCommand(applyBeginPass)}
	case catalog.OpRecordFailures:
		return operation{command: newJSONCommand(applyRecordFailures)}
	case catalog.OpFinishWalk:
		return operation{command: newJSONCommand(applyFinishWalk)}
	case catalog.OpGetSlotStates:
		return operation{query: newJSONQuery(serveGetSlotStates)}
	case catalog.OpListWalkFailures:
		return operation{query: newJSONQuery(serveListWalkFailures)}
	}
	return operation{}
}
