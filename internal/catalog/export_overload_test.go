package catalog

import (
	"context"
	"slices"
	"sync/atomic"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// LimitKeyOperationRate queues key operations before the server sees them, as a saturated machine's sockets do.
func (s *Server) LimitKeyOperationRate(perSecond rate.Limit) {
	limiter := rate.NewLimiter(perSecond, 1)
	s.config.Transport.HandleAsync(methodKeyOperation, func(from clustermap.NodeID, request []byte, respond func([]byte, error)) {
		time.AfterFunc(limiter.Reserve().Delay(), func() { s.handleKeyOperation(from, request, respond) })
	})
}

// BlockEvaluations blocks the evaluations with the given ordinals, counted from 1, until ctx ends.
func (s *Server) BlockEvaluations(ctx context.Context, ordinals ...int64) {
	synctest.Wait()
	var count atomic.Int64
	s.config.Now = func() time.Time {
		if slices.Contains(ordinals, count.Add(1)) {
			<-ctx.Done()
		}
		return time.Now()
	}
}
