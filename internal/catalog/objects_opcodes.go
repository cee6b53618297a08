package catalog

const (
	opList = opcodeBaseObjects + iota
	opReadRecords
	opCreateUpload
	opPutPart
	opPullPart
	opCompleteUpload
	opAbortUpload
	opBeginTransition
	opCommitTransition
	opAbandonTransition
	opRequestRestore
	opCommitRestore
	opFinishTask
	opCountTierRecords
	opPinExtents
	opListSealed
)

func getObjectsOperation(op opcode) operation {
	switch op {
	case opList:
		return operation{query: serveList}
	case opListSealed: // needs no barrier, because sealed records are only removed, and the page names its seal epochs
		return operation{leaderQuery: serveList}
	case opReadRecords:
		return operation{keyRead: evaluateReadRecords, ignoresBucket: true}
	case opCreateUpload:
		return operation{keyWrite: evaluateCreateUpload}
	case opPutPart:
		return operation{keyWrite: evaluatePutPart}
	case opPullPart:
		return operation{keyWrite: evaluatePullPart}
	case opCompleteUpload:
		return operation{keyWrite: evaluateCompleteUpload}
	case opAbortUpload:
		return operation{keyWrite: evaluateAbortUpload, ignoresBucket: true}
	case opBeginTransition:
		return operation{keyWrite: evaluateBeginTransition}
	case opCommitTransition:
		return operation{keyWrite: evaluateCommitTransition}
	case opAbandonTransition:
		return operation{keyWrite: evaluateAbandonTransition, ignoresBucket: true}
	case opRequestRestore:
		return operation{keyWrite: evaluateRequestRestore}
	case opCommitRestore:
		return operation{keyWrite: evaluateCommitRestore}
	case opFinishTask:
		return operation{keyWrite: evaluateFinishTask, ignoresBucket: true}
	case opCountTierRecords:
		return operation{query: newJSONQuery(serveCountTierRecords)}
	case opPinExtents:
		return operation{leaderQuery: newJSONQuery(servePinExtents)}
	}
	return operation{}
}
