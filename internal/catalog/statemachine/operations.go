package statemachine

import (
	"encoding/json"
	"math"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// A queryFunc reads the locally applied state and may block on the disk.
type queryFunc func(s *Store, payload []byte) ([]byte, error)

// A keyFunc evaluates a key operation and must be deterministic. It returns every
// error of keyContext unchanged or wrapped: the server then reads the missing
// source records and calls it again. Its writes take effect only if it succeeds
// while its log entry is applied.
type keyFunc func(k *keyContext, payload []byte) ([]byte, error)

// operation describes an opcode. Exactly one of its functions is set.
type operation struct {
	// command must be deterministic. An error of its apply step goes to the proposer
	// and does not undo writes, so that step checks first.
	command *entryHandler[*applyContext]

	query        queryFunc // on the leader, after a read barrier
	leaderQuery  queryFunc // on the leader, without a barrier
	replicaQuery queryFunc // on any replica; it may block only on the disk

	keyRead  keyFunc
	keyWrite *entryHandler[*keyContext] // its apply step is a keyFunc
	// ignoresBucket lets a key operation run although its bucket is frozen or deleted.
	ignoresBucket bool
	// isImport lets a key write run while its bucket is being imported.
	isImport bool
	// needsPrimary is set for a key write that a replicated bucket allows only in the role of the primary.
	needsPrimary bool
	// isReplayOnly marks an opcode that old logs hold, and that no leader proposes.
	isReplayOnly bool
	// minFormat is the format version that added the opcode. Zero means that 0.1.0 had it.
	minFormat clustermap.FormatVersion
}

// operations is built once, because building a handler allocates.
var operations [math.MaxUint8 + 1]operation

func init() {
	for op := range operations {
		operations[op] = buildOperation(catalog.Opcode(op))
		operations[op].needsPrimary = operations[op].keyWrite != nil && !worksWithoutPrimary(catalog.Opcode(op))
	}
}

func getOperation(op catalog.Opcode) operation { return operations[op] }

func buildOperation(op catalog.Opcode) operation {
	switch {
	case op >= catalog.OpConfirmWrite && op <= catalog.OpPurgeRetries:
		return getRetryOperation(op)
	case op >= catalog.OpFinishOutbox && op <= catalog.OpListBacklogs:
		return getOutboxOperation(op)
	case op >= catalog.OpFenceAbandonedSets && op <= catalog.OpRenewLostCopy:
		return getLossOperation(op)
	case op >= catalog.OpReadHistory && op <= catalog.OpDeleteQuarantined:
		return getReplicationOperation(op)
	case op == catalog.OpApplySettingsDelta:
		return operation{command: newEntryHandler(decodeSettingsDelta, applySettingsDelta), minFormat: clustermap.FormatVersion5}
	case op == catalog.OpApplySettingsPage:
		return operation{command: newEntryHandler(decodeSettingsPage, applySettingsPage), minFormat: clustermap.FormatVersion6}
	case op == catalog.OpListEncryptionKeys:
		return operation{query: newJSONQuery(serveListEncryptionKeys)}
	case op == catalog.OpQuarantineExtents || op == catalog.OpEndDeferrals:
		return getDeferralOperation(op)
	case op >= catalog.OpRemoveUnread && op <= catalog.OpFindFirstKeys:
		return getWalkOperation(op)
	case op >= catalog.OpSaveCopy && op <= catalog.OpDropCopies:
		return getCopyOperation(op)
	case op == catalog.OpSuspendArchive:
		return operation{command: newEntryHandler(decodeEmptyPayload, applySuspendArchive), minFormat: clustermap.FormatVersion5}
	case op == catalog.OpStartArchive:
		return operation{command: newEntryHandler(decodeEmptyPayload, applyStartArchive), minFormat: clustermap.FormatVersion5}
	case op >= catalog.OpcodeBaseImport:
		return getImportOperation(op)
	case op >= catalog.OpcodeBaseReports:
		return getReportOperation(op)
	case op >= catalog.OpcodeBaseObjects:
		return getObjectsOperation(op)
	case op >= catalog.OpcodeBaseWalk:
		return getWalkOperation(op)
	}
	return getCoreOperation(op)
}

// OperationKind says where and when a server may run an operation.
type OperationKind uint8

// The kinds of operations.
const (
	KindUnknown      OperationKind = iota
	KindCommand                    // proposed by the leader
	KindQuery                      // on the leader, after a read barrier
	KindLeaderQuery                // on the leader, without a barrier
	KindReplicaQuery               // on any replica
	KindKeyRead
	KindKeyWrite
)

// GetOperationKind returns KindUnknown unless the state machine implements op.
func GetOperationKind(op catalog.Opcode) OperationKind {
	switch operation := getOperation(op); {
	case operation.keyWrite != nil:
		return KindKeyWrite
	case operation.keyRead != nil:
		return KindKeyRead
	case operation.command != nil:
		return KindCommand
	case operation.query != nil:
		return KindQuery
	case operation.leaderQuery != nil:
		return KindLeaderQuery
	case operation.replicaQuery != nil:
		return KindReplicaQuery
	}
	return KindUnknown
}

// RunQuery runs a query of any kind on the locally applied state.
func (s *Store) RunQuery(op catalog.Opcode, payload []byte) ([]byte, error) {
	operation := getOperation(op)
	for _, query := range [...]queryFunc{operation.query, operation.leaderQuery, operation.replicaQuery} {
		if query != nil {
			return query(s, payload)
		}
	}
	return nil, catalog.NewOpcodeError(op)
}

func getCoreOperation(op catalog.Opcode) operation {
	switch op {
	case catalog.OpApplySettings:
		return operation{command: newJSONCommand(applySettingsDocument)}
	case catalog.OpRaiseFormat:
		return operation{command: newEntryHandler(decodeRaiseFormat, applyRaiseFormat), minFormat: 2}
	case catalog.OpApplyEpoch:
		return operation{command: newJSONCommand(applyEpoch)}
	case catalog.OpSeal:
		return operation{command: newJSONCommand(applySeal)}
	case catalog.OpAcquire:
		return operation{command: newJSONCommand(applyAcquire)}
	case catalog.OpPurgeTombstones:
		return operation{command: newJSONCommand(applyPurgeTombstones)}
	case catalog.OpCancelRequest:
		return operation{command: newEntryHandler(decodeRequestID, applyCancelRequest)}
	case catalog.OpReadSource:
		return operation{replicaQuery: serveReadSource}
	case catalog.OpGetUsage:
		return operation{query: serveGetUsage}
	case catalog.OpCheckEmpty:
		return operation{query: newJSONQuery(serveCheckEmpty)}
	case catalog.OpOpenExtent:
		return operation{command: newJSONCommand(applyOpenExtent)}
	case catalog.OpSkipExtentIDs:
		return operation{command: newEntryHandler(decodeEmptyPayload, applySkipExtentIDs), minFormat: 2}
	case catalog.OpKeepExtents:
		return operation{command: newJSONCommand(applyKeepExtents), minFormat: 2}
	case catalog.OpSkipPositions:
		return operation{command: newJSONCommand(applySkipPositions), minFormat: clustermap.FormatVersion4}
	case catalog.OpSkipUnconfirmedExtentIDs:
		return operation{command: newEntryHandler(decodeEmptyPayload, applySkipUnconfirmedExtentIDs), minFormat: clustermap.FormatVersion4}
	case catalog.OpReleaseRetainedExtents:
		return operation{command: newEntryHandler(decodeEmptyPayload, applyReleaseRetainedExtents), minFormat: 2}
	case catalog.OpReleaseRetainedExtentsForKey:
		return operation{command: newJSONCommand(applyReleaseRetainedExtentsForKey), minFormat: clustermap.FormatVersion4}
	case catalog.OpCloseExtent:
		return operation{command: newJSONCommand(applyCloseExtent)}
	case catalog.OpDropExtents:
		return operation{command: newJSONCommand(applyDropExtents)}
	case catalog.OpListExtents:
		return operation{query: newJSONQuery(serveListExtents)}
	case catalog.OpStartScrub:
		return operation{command: newEntryHandler(decodeEmptyPayload, applyStartScrub)}
	case catalog.OpReadCopy:
		return operation{replicaQuery: newJSONQuery(serveReadCopy)}
	case catalog.OpStorePlaceholder:
		return operation{command: newJSONCommand(applyStorePlaceholder)}
	case catalog.OpRelocate:
		return operation{command: newEntryHandler(decodeRelocations, applyRelocate)}
	case catalog.OpGetVersion:
		return operation{keyRead: evaluateGet}
	case catalog.OpPutVersion:
		return operation{keyWrite: newEntryHandler(decodePut, evaluatePut)}
	case catalog.OpPutSelfCopy:
		return operation{keyWrite: newEntryHandler(decodeSelfCopy, evaluateSelfCopy), minFormat: clustermap.FormatVersion4}
	case catalog.OpDeleteVersion:
		return operation{keyWrite: newEntryHandler(decodeDelete, evaluateDelete)}
	case catalog.OpDeleteByID:
		return operation{keyWrite: newEntryHandler(decodeDeleteByID, evaluateDeleteByID), minFormat: clustermap.FormatVersion3, isReplayOnly: true}
	case catalog.OpUpdateVersion:
		return operation{keyWrite: newEntryHandler(decodeUpdate, evaluateUpdate)}
	}
	return operation{}
}

// newJSONCommand adapts an infrequent command whose payload and result are JSON.
func newJSONCommand[Request, Reply any](
	apply func(*applyContext, Request) (Reply, error),
) *entryHandler[*applyContext] {
	decode := func(payload []byte) (request Request, err error) {
		err = codec.DecodeJSON(payload, &request)
		return request, err
	}
	return newEntryHandler(decode, func(a *applyContext, request Request) ([]byte, error) {
		reply, err := apply(a, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	})
}

// newJSONQuery adapts an infrequent query whose payload and result are JSON.
func newJSONQuery[Request, Reply any](serve func(*Store, Request) (Reply, error)) queryFunc {
	return func(s *Store, payload []byte) ([]byte, error) {
		return catalog.ServeJSON(payload, func(request Request) (Reply, error) { return serve(s, request) })
	}
}
