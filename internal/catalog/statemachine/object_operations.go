package statemachine

import "github.com/poolstore/poolstore/internal/catalog"

func getObjectsOperation(op catalog.Opcode) operation {
	if unguarded := catalog.GetUnguardedOpcode(op); unguarded != op {
		if op == catalog.OpGuardedCommitTransition || op == catalog.OpGuardedFinishTask {
			return newGuardedOperation(buildOperation(unguarded))
		}
		return newLifecycleOperation(buildOperation(unguarded))
	}
	switch op {
	case catalog.OpListSealed:
		return operation{replicaQuery: serveListSealed}
	case catalog.OpPeekExtents:
		return operation{leaderQuery: newJSONQuery(serveListExtents)}
	case catalog.OpReadRecords:
		return operation{keyRead: evaluateReadRecords, ignoresBucket: true}
	case catalog.OpCreateUpload:
		return operation{keyWrite: newEntryHandler(decodeNewRecord, evaluateCreateUpload)}
	case catalog.OpPutPart:
		return operation{keyWrite: newEntryHandler(decodePutPart, evaluatePutPart)}
	case catalog.OpPullPart:
		return operation{keyWrite: newEntryHandler(decodePullPart, evaluatePullPart)}
	case catalog.OpCompleteUpload:
		return operation{keyWrite: newEntryHandler(catalog.DecodeCompleteRequest, evaluateCompleteUpload)}
	case catalog.OpAbortUpload:
		return operation{keyWrite: newEntryHandler(decodeSequence, evaluateAbortUpload), ignoresBucket: true}
	case catalog.OpBeginTransition:
		return operation{keyWrite: newEntryHandler(decodeTransition, evaluateBeginTransition)}
	case catalog.OpCommitTransition:
		return operation{keyWrite: newEntryHandler(decodeTransition, evaluateCommitTransition)}
	case catalog.OpAbandonTransition:
		return operation{keyWrite: newEntryHandler(decodeAbandonment, evaluateAbandonTransition), ignoresBucket: true}
	case catalog.OpRequestRestore:
		return operation{keyWrite: newEntryHandler(decodeRestoreRequest, evaluateRequestRestore)}
	case catalog.OpCommitRestore:
		return operation{keyWrite: newEntryHandler(decodeTask, evaluateCommitRestore)}
	case catalog.OpFinishTask:
		return operation{keyWrite: newEntryHandler(decodeTask, evaluateFinishTask), ignoresBucket: true}
	case catalog.OpCountTierRecords:
		return operation{query: newJSONQuery(serveCountTierRecords)}
	case catalog.OpCountTierVersions:
		return operation{query: newJSONQuery(serveCountTierVersions)}
	}
	return operation{}
}
