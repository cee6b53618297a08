package control

import (
	"context"
	"errors"
)

// EndSession makes every node refuse a console session of an access key.
func (a *Agent) EndSession(ctx context.Context, keyID, sessionID string) error {
	operation, err := a.Execute(ctx, Request{ID: NewOperationID(), Kind: kindSessionEnd, Actor: keyID, Name: sessionID})
	if err == nil && operation.State != OperationApplied {
		return errors.New(operation.Message)
	}
	return err
}
