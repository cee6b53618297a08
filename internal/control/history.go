package control

import (
	"encoding/hex"
	"encoding/json"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// newOperation returns the record of request before its outcome is known.
func (c *coordinator) newOperation(request controlstate.Request) (controlstate.Operation, error) {
	operation := controlstate.Operation{ID: request.ID, Kind: request.Kind, Subject: request.Name, Actor: request.Actor,
		Time: c.getTime()}
	if request.Kind.IsBucketChange() {
		return operation, nil
	}
	request.Actor = ""                            // another key may repeat the command
	if request.Kind == controlstate.KindTierAdd { // these hold the gateway's findings, which differ in a retry
		request.Force, request.Replacement = false, ""
	}
	encoded, err := json.Marshal(request)
	rootKeys := c.agent.config.RootKeys
	if c.getState().GetFormatVersion() < clustermap.FormatVersion6 { // An earlier release would take a retry for another command.
		rootKeys = nil
	}
	operation.Digest = string(rootKeys.GetCurrentID()) + hex.EncodeToString(rootKeys.HashSecret(encoded)[:digestBytes])
	return operation, err
}

// digestBytes is the length of the hash in an operation's Digest, which follows the ID of its root key, if it has one.
const digestBytes = 16

// haveDifferentHashes is false if a digest is missing, or if the two were computed with different root keys.
func haveDifferentHashes(left, right string) bool {
	idLength := len(left) - 2*digestBytes
	return idLength >= 0 && len(left) == len(right) && left[:idLength] == right[:idLength] && left != right
}

// checkOperationID returns an error if the history has another command under the ID of operation.
// Without digests, it can compare only the kind, and the key of a revocation.
func (c *coordinator) checkOperationID(operation controlstate.Operation) error {
	previous, exists := c.getState().FindOperation(operation.ID)
	operation.Truncate()
	if exists && (previous.Kind != operation.Kind ||
		haveDifferentHashes(previous.Digest, operation.Digest) ||
		operation.Kind == controlstate.KindKeyRevoke && previous.Subject != operation.Subject) {
		return fmt.Errorf("operation ID %s was already used for another command: `%s` of %q", previous.ID, previous.Kind,
			previous.Subject)
	}
	return nil
}

// describeOperation returns a record as operators see it. Its digest covers secrets, and an earlier release
// may have logged it at any length.
func describeOperation(operation controlstate.Operation) controlstate.Operation {
	operation.Truncate()
	operation.Digest = ""
	return operation
}
