package catalog

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/poolstore/poolstore/internal/rpc"
)

// formatVersion versions the catalog's requests, log entries, database and snapshots.
const formatVersion = 1

const (
	methodSetOperation = rpc.MethodBaseCatalog + iota // a command or a query
	methodKeyOperation
	methodGetLeader
)

// opcode identifies an operation in requests and log entries. Values are never reused.
type opcode uint8

const (
	opApplySettings opcode = iota + 2
	opApplyEpoch
	opSeal
	opAcquire
	opPurgeTombstones
	opCancelRequest
	opResolveRequest
	opReadSource
	opGetSummary
	opGetUsage
	opCheckEmpty
	opOpenExtent
	opRenewExtents
	opCloseExtent
	opDropExtents
	opListExtents
	opRelocate
	opGetVersion
	opPutVersion
	opDeleteVersion
	opUpdateVersion
	opStartScrub
	opReadCopy
	opStorePlaceholder
)

// The first opcode of each group of operations that has a table of its own.
const (
	opcodeBaseWalk    opcode = 64
	opcodeBaseObjects opcode = 96 // listings, uploads and tiering
)

// A commandFunc applies a command and must be deterministic. A returned error goes
// to the proposer and does not undo writes, so the function validates first.
type commandFunc func(a *applyContext, payload []byte) ([]byte, error)

// A queryFunc serves a query and may block.
type queryFunc func(ctx context.Context, s *Set, payload []byte) ([]byte, error)

// A keyFunc evaluates a key operation and must be deterministic. It returns every
// error of keyContext unchanged or wrapped: the server then reads the missing
// source records and calls it again. Its writes take effect only if it succeeds
// while its log entry is applied.
type keyFunc func(k *keyContext, payload []byte) ([]byte, error)

// operation describes an opcode. Exactly one of its functions is set.
type operation struct {
	command commandFunc

	query        queryFunc // on the leader, after a read barrier
	leaderQuery  queryFunc // on the leader, without a barrier
	replicaQuery queryFunc // on any replica; it may block only on the disk

	keyRead  keyFunc
	keyWrite keyFunc
	// ignoresBucket lets a key operation run although its bucket is frozen or deleted.
	ignoresBucket bool
}

func getOperation(op opcode) operation {
	switch {
	case op >= opcodeBaseObjects:
		return getObjectsOperation(op)
	case op >= opcodeBaseWalk:
		return getWalkOperation(op)
	}
	return getCoreOperation(op)
}

func getCoreOperation(op opcode) operation {
	switch op {
	case opApplySettings:
		return operation{command: newJSONCommand(applySettings)}
	case opApplyEpoch:
		return operation{command: newJSONCommand(applyEpoch)}
	case opSeal:
		return operation{command: newJSONCommand(applySeal)}
	case opAcquire:
		return operation{command: newJSONCommand(applyAcquire)}
	case opPurgeTombstones:
		return operation{command: newJSONCommand(applyPurgeTombstones)}
	case opCancelRequest:
		return operation{command: applyCancelRequest}
	case opResolveRequest:
		return operation{leaderQuery: serveResolveRequest}
	case opReadSource:
		return operation{replicaQuery: serveReadSource}
	case opGetSummary:
		return operation{query: newJSONQuery(serveGetSummary)}
	case opGetUsage:
		return operation{query: serveGetUsage}
	case opCheckEmpty:
		return operation{query: newJSONQuery(serveCheckEmpty)}
	case opOpenExtent:
		return operation{command: newJSONCommand(applyOpenExtent)}
	case opRenewExtents:
		return operation{query: newJSONQuery(serveRenewExtents)}
	case opCloseExtent:
		return operation{command: newJSONCommand(applyCloseExtent)}
	case opDropExtents:
		return operation{command: newJSONCommand(applyDropExtents)}
	case opListExtents:
		return operation{query: newJSONQuery(serveListExtents)}
	case opStartScrub:
		return operation{command: applyStartScrub}
	case opReadCopy:
		return operation{replicaQuery: newJSONQuery(serveReadCopy)}
	case opStorePlaceholder:
		return operation{command: newJSONCommand(applyStorePlaceholder)}
	case opRelocate:
		return operation{command: applyRelocate}
	case opGetVersion:
		return operation{keyRead: evaluateGet}
	case opPutVersion:
		return operation{keyWrite: evaluatePut}
	case opDeleteVersion:
		return operation{keyWrite: evaluateDelete}
	case opUpdateVersion:
		return operation{keyWrite: evaluateUpdate}
	}
	return operation{}
}

func newOpcodeError(op opcode) error {
	return fmt.Errorf("%w: opcode %d is not supported by this build", ErrInvalidRequest, op)
}

// newJSONCommand adapts an infrequent command whose payload and result are JSON.
func newJSONCommand[Request, Reply any](apply func(*applyContext, Request) (Reply, error)) commandFunc {
	return func(a *applyContext, payload []byte) ([]byte, error) {
		return serveJSON(payload, func(request Request) (Reply, error) { return apply(a, request) })
	}
}

// newJSONQuery adapts an infrequent query whose payload and result are JSON.
func newJSONQuery[Request, Reply any](serve func(context.Context, *Set, Request) (Reply, error)) queryFunc {
	return func(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
		return serveJSON(payload, func(request Request) (Reply, error) { return serve(ctx, s, request) })
	}
}

func serveJSON[Request, Reply any](payload []byte, serve func(Request) (Reply, error)) ([]byte, error) {
	var request Request
	if err := json.Unmarshal(payload, &request); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	reply, err := serve(request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply)
}

func exchangeJSON[Reply any](request any, exchange func([]byte) ([]byte, error)) (reply Reply, err error) {
	payload, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	encoded, err := exchange(payload)
	if err != nil {
		return reply, err
	}
	err = json.Unmarshal(encoded, &reply)
	return reply, err
}
