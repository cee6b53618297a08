package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func getWalkOperation(op catalog.Opcode) operation {
	switch op {
	case catalog.OpImportRecords:
		return operation{command: newEntryHandler(decodeImport, applyImport)}
	case catalog.OpImportCompressedRecords:
		return operation{command: newCompressedImportHandler(), minFormat: clustermap.FormatVersion3}
	case catalog.OpReadReceipts:
		return operation{query: serveReadReceipts}
	case catalog.OpListRevisions:
		return operation{query: serveListRevisions}
	case catalog.OpFindFirstKeys:
		return operation{query: serveFindFirstKeys}
	case catalog.OpMeasureRecords:
		return operation{query: serveMeasureRecords}
	case catalog.OpCountTombstones:
		return operation{leaderQuery: newJSONQuery(serveCountTombstones)}
	case catalog.OpRemove:
		return operation{command: newEntryHandler(decodeRemove, applyRemove)}
	case catalog.OpRemoveWithSequence:
		return operation{
			command: newEntryHandler(decodeRemoveWithSequence, applyRemove), minFormat: clustermap.FormatVersion3,
		}
	case catalog.OpRemoveUnread:
		return operation{command: newEntryHandler(decodeUnreadRemoval, applyUnreadRemoval), minFormat: clustermap.FormatVersion5}
	case catalog.OpPurgeListedTombstones:
		return operation{command: newEntryHandler(catalog.DecodeKeys, applyPurgeListedTombstones), minFormat: clustermap.FormatVersion6}
	case catalog.OpDropSource:
		return operation{command: newJSONCommand(applyDropSource)}
	case catalog.OpRelease:
		return operation{command: newJSONCommand(applyRelease)}
	case catalog.OpResetSlots:
		return operation{command: newJSONCommand(applyResetSlots), minFormat: clustermap.FormatVersion4}
	case catalog.OpPurgeAbsent:
		return operation{command: newJSONCommand(applyPurgeAbsent), minFormat: clustermap.FormatVersion4}
	case catalog.OpBeginWalk:
		return operation{command: newJSONCommand(applyBeginWalk)}
	case catalog.OpRecordFailures:
		return operation{command: newJSONCommand(applyRecordFailures)}
	case catalog.OpFinishWalk:
		return operation{command: newJSONCommand(applyFinishWalk)}
	case catalog.OpGetSlotStates:
		return operation{query: newJSONQuery(serveGetSlotStates)}
	case catalog.OpSaveSegment:
		return operation{command: newJSONCommand(applySaveSegment)}
	case catalog.OpListSegments:
		return operation{query: newJSONQuery(serveListSegments)}
	case catalog.OpDropSegments:
		return operation{command: newJSONCommand(applyDropSegments)}
	}
	return operation{}
}
