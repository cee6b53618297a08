package statemachine

import "github.com/poolstore/poolstore/internal/catalog"

func getObjectsOperation(op catalog.Opcode) operation {
	switch op {
	case catalog.OpList:
		return operation{query: serveList}
	case catalog.OpListSealed: // needs no barrier, because sealed records are only removed, and the page names its seal epochs
		return operation{leaderQuery: serveList}
	case catalog.OpReadRecords:
		return operation{keyRead: evaluateReadRecords, ignoresBucket: true}
	case catalog.OpCreateUpload:
		return operation{keyWrite: evaluateCreateUpload}
	case catalog.OpPutPart:
		return operation{keyWrite: evaluatePutPart}
	case catalog.OpPullPart:
		return operation{keyWrite: evaluatePullPart}
	case catalog.OpCompleteUpload:
		return operation{keyWrite: evaluateCompleteUpload}
	case catalog.OpAbortUpload:
		return operation{keyWrite: evaluateAbortUpload, ignoresBucket: true}
	case catalog.OpBeginTransition:
		return operation{keyWrite: evaluateBeginTransition}
	case catalog.OpCommitTransition:
		return operation{keyWrite: evaluateCommitTransition}
	case catalog.OpAbandonTransition:
		return operation{keyWrite: evaluateAbandonTransition, ignoresBucket: true}
	case catalog.OpRequestRestore:
		return operation{keyWrite: evaluateRequestRestore}
	case catalog.OpCommitRestore:
		return operation{keyWrite: evaluateCommitRestore}
	case catalog.OpFinishTask:
		return operation{keyWrite: evaluateFinishTask, ignoresBucket: true}
	case catalog.OpCountTierRecords:
		return operation{query: newJSONQuery(serveCountTierRecords)}
	}
	return operation{}
}
