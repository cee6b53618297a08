package control

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// messageVersion is the first byte of every message and document that this build writes.
	messageVersion = clustermap.BaseFormatVersion
	// fileVersion is the version of the small file that holds a document.
	fileVersion = 1
)

// Methods served by every node.
const (
	methodPublish rpc.Method = rpc.MethodBaseControl + iota
	methodDescribe
	methodAnnounce
	methodListWaiting
	methodProbeLeader
	methodGetView
	methodPrepareRecovery
	methodExchangeAddresses
	methodGetReplicaStatus
	// The release with format version 4 refuses to override a set while a member serves neither of these two numbers.
	_
	_
	methodScheduleKeyRevocation
	methodDeleteRetainedReplicas
	methodProbePeers // needs format version 6
)

// Methods served by the control leader.
const (
	methodSync rpc.Method = rpc.MethodBaseControl + 32 + iota
	methodRegisterWaiting
	methodExecute
	methodPlan
	methodGetStatus
	methodListRuns
	methodListOperations
	_ // a method of format version 2
	methodDivertFullSets
	methodGetWitnessedMark
	methodPlanPool
	methodConfirmChanges
	methodGetCurrentMark
	methodPlanAbandonment
	methodRecoverKeys
	methodGetEncryptionStatus
	methodResolveOperation // needs format version 6
)

func stripVersion(encoded []byte, newest clustermap.FormatVersion) ([]byte, error) {
	if len(encoded) == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	if version := clustermap.FormatVersion(encoded[0]); version < clustermap.LegacyFormatVersion || version > newest {
		return nil, fmt.Errorf("%w %d: expected at most version %d", drive.ErrUnknownVersion, version, newest)
	}
	return encoded[1:], nil
}

// encodeMessage returns the version byte followed by JSON.
func encodeMessage(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	return append([]byte{byte(messageVersion)}, encoded...), err
}

// decodeMessage drops nothing: an unknown field is an error that matches drive.ErrUnknownVersion.
func decodeMessage(encoded []byte, value any) error {
	return decodeVersioned(encoded, clustermap.NewestFormatVersion, value)
}

func decodeVersioned(encoded []byte, newest clustermap.FormatVersion, value any) error {
	body, err := stripVersion(encoded, newest)
	if err != nil {
		return err
	}
	if err := codec.DecodeJSON(body, value); err != nil {
		return fmt.Errorf("%w: another release of poolstore wrote this: %w", drive.ErrUnknownVersion, err)
	}
	return nil
}

// decodeReply ignores unknown fields, so that a newer release may report more.
// The maps and settings in a reply are documents, which are decoded strictly.
func decodeReply(encoded []byte, value any) error {
	body, err := stripVersion(encoded, clustermap.NewestFormatVersion)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

// compressors saves an allocation of 1.2 MB for each document.
var compressors = sync.Pool{New: func() any {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // fails only for an invalid level
	return compressor
}}

// encodeDocument returns a gzip stream of a message. Its CRC detects damage.
func encodeDocument(value any) ([]byte, error) {
	message, err := encodeMessage(value)
	if err != nil {
		return nil, err
	}
	var buffer bytes.Buffer
	compressor := compressors.Get().(*gzip.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&buffer)
	_, err = compressor.Write(message)
	err = errors.Join(err, compressor.Close())
	return buffer.Bytes(), err
}

func decompressDocument(encoded []byte) ([]byte, error) {
	decompressor, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(decompressor)
}

func decodeDocument(encoded []byte, value any) error {
	message, err := decompressDocument(encoded)
	if err != nil {
		return err
	}
	return decodeMessage(message, value)
}

func readDocumentFile(filesystem drive.FS, name string, value any) error {
	encoded, err := drive.ReadFile(filesystem, name, fileVersion)
	if err == nil {
		err = decodeDocument(encoded, value)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	return nil
}

func writeDocumentFile(filesystem drive.FS, name string, value any) error {
	encoded, err := encodeDocument(value)
	if err != nil {
		return err
	}
	return drive.WriteFile(filesystem, name, fileVersion, encoded)
}

// callNode addresses a node by host:port, because a waiting or wiped node has no ID.
func callNode[Reply any](
	ctx context.Context, transport *rpc.Transport, address string, method rpc.Method, request any,
) (Reply, error) {
	var reply Reply
	encoded, err := encodeMessage(request)
	if err == nil {
		encoded, err = transport.CallAddress(ctx, address, rpc.ClassInteractive, method, encoded)
	}
	if err == nil {
		err = decodeReply(encoded, &reply)
	}
	return reply, err
}

func handleMethod[Request, Reply any](
	transport *rpc.Transport, method rpc.Method, handler func(context.Context, Request) (Reply, error),
) {
	transport.Handle(method, func(ctx context.Context, _ clustermap.NodeID, encoded []byte) ([]byte, error) {
		var request Request
		if err := decodeMessage(encoded, &request); err != nil {
			return nil, err
		}
		reply, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return encodeMessage(reply)
	})
}
