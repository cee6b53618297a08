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
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc"
)

// formatVersion is the first byte of every message, log entry and file of this package.
const formatVersion = 1

// Methods served by every node.
const (
	methodPublish rpc.Method = rpc.MethodBaseControl + iota
	methodDescribe
	methodAnnounce
	methodListWaiting
	methodProbeLeader
	methodGetView
	methodPrepareRecovery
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
	methodGetWitnessedCommit
	methodRelieveFullSets
)

func stripVersion(encoded []byte) ([]byte, error) {
	if len(encoded) == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	if encoded[0] != formatVersion {
		return nil, fmt.Errorf("%w %d: this build reads version %d", drive.ErrUnknownVersion, encoded[0], formatVersion)
	}
	return encoded[1:], nil
}

// encodeMessage returns the version byte followed by JSON.
func encodeMessage(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	return append([]byte{formatVersion}, encoded...), err
}

func decodeMessage(encoded []byte, value any) error {
	body, err := stripVersion(encoded)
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

func decodeDocument(encoded []byte, value any) error {
	decompressor, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	message, err := io.ReadAll(decompressor)
	if err != nil {
		return err
	}
	return decodeMessage(message, value)
}

func readDocumentFile(filesystem drive.FS, name string, value any) error {
	encoded, err := drive.ReadFile(filesystem, name, formatVersion)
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
	return drive.WriteFile(filesystem, name, formatVersion, encoded)
}

// callNode addresses a node by host:port, because a waiting or wiped node has no ID.
func callNode[Reply any](ctx context.Context, transport *rpc.Transport, address string, method rpc.Method, request any) (Reply, error) {
	var reply Reply
	encoded, err := encodeMessage(request)
	if err == nil {
		encoded, err = transport.CallAddress(ctx, address, rpc.ClassInteractive, method, encoded)
	}
	if err == nil {
		err = decodeMessage(encoded, &reply)
	}
	return reply, err
}

func handleMethod[Request, Reply any](transport *rpc.Transport, method rpc.Method, handler func(context.Context, Request) (Reply, error)) {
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
