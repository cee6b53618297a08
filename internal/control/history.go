package control

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"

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
	digest := sha256.Sum256(encoded)
	operation.Digest = hex.EncodeToString(digest[:16])
	return operation, err
}

// checkOperationID returns an error if the history has another command under the ID of operation.
// Without digests, it can compare only the kind, and the key of a revocation.
func (c *coordinator) checkOperationID(operation controlstate.Operation) error {
	previous, exists := c.getState().FindOperation(operation.ID)
	operation.Truncate()
	if exists && (previous.Kind != operation.Kind ||
		previous.Digest != "" && operation.Digest != "" && previous.Digest != operation.Digest ||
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
