package rpc

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// HandleJSON registers a blocking handler whose request and reply are JSON.
// It refuses a request with an unknown field, which it could not execute as meant.
func HandleJSON[Request, Reply any](t *Transport, method Method, handler func(context.Context, clustermap.NodeID, Request) (Reply, error)) {
	t.Handle(method, func(ctx context.Context, from clustermap.NodeID, encoded []byte) ([]byte, error) {
		var request Request
		if err := codec.DecodeJSON(encoded, &request); err != nil {
			return nil, fmt.Errorf("decode request of method %#x: %w", method, err)
		}
		reply, err := handler(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	})
}

// CallJSON calls a handler that HandleJSON registered on node.
func CallJSON[Reply any](ctx context.Context, t *Transport, node clustermap.NodeID, class Class, method Method, request any) (reply Reply, err error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return reply, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	if encoded, err = t.Call(ctx, node, class, method, encoded); err != nil {
		return reply, err
	}
	err = json.Unmarshal(encoded, &reply)
	return reply, err
}
