package catalogclient

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
)

// confirmWhileQueued returns the result of a key operation, given its first reply. While the leader answers
// with a ticket, it checks the client again and confirms the write. A write is queued again if its entry lacked source records.
func (r *route) confirmWhileQueued(ctx context.Context, reply []byte, onTimeSince time.Time) (result []byte, err error) {
	for len(reply) > 0 {
		body, kind := reply[:len(reply)-1], catalog.ReplyKind(reply[len(reply)-1])
		if kind == catalog.ReplyResult {
			return body, nil
		}
		if kind != catalog.ReplyTicket {
			break
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if !onTimeSince.IsZero() && r.client.transport.GetOutageSince(onTimeSince) > 0 {
			// The leader's sdkattempt.Write lacks that outage. The caller resolves this request, and sends a new one.
			return nil, fmt.Errorf("%w: the node was paused or cut off before it confirmed the write", replica.ErrOutcomeUnknown)
		}
		header := catalog.AppendRequestHeader(nil, catalog.OpConfirmWrite, r.set)
		header[0] = catalog.RequestVersionWithConfirmation
		if reply, err = r.callLeader(ctx, leaderCall{rpc.ClassInteractive, catalog.MethodKeyOperation, false}, header, body); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: reply of %d bytes does not end with a reply kind", codec.ErrMalformed, len(reply))
}
