package catalogserver

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/queuewait"
)

var listBarrierQueue = queuewait.NewQueue("list_barrier")

func (s *Set) waitForListBarrier(ctx context.Context) error {
	defer listBarrierQueue.ObserveSince(time.Now())
	return s.group.UrgentReadBarrier(ctx)
}
