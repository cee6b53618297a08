package control

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/rpc"
)

const methodGetImport = rpc.MethodBaseControl + 0x80

// ImportLog stores the checkpoints of imports during one term of the control leader.
type ImportLog struct{ coordinator *coordinator }

// GetImportLog returns false unless this node leads the control group.
func (a *Agent) GetImportLog() (ImportLog, bool) {
	c := a.voterHost.coordinator.Load()
	return ImportLog{c}, c != nil && c.ctx.Err() == nil
}

// GetContext returns a context that ends with the term.
func (l ImportLog) GetContext() context.Context { return l.coordinator.ctx }

// GetProgress returns a bucket's last checkpoint, or the zero value. It must not be modified.
func (l ImportLog) GetProgress(bucket clustermap.BucketID) clustermap.ImportProgress {
	return l.coordinator.getState().Imports[bucket]
}

// CommitProgress logs a checkpoint with the failures since the last one. An error ends the term.
func (l ImportLog) CommitProgress(bucket clustermap.BucketID, progress clustermap.ImportProgress) error {
	return l.coordinator.commitCommand(controlstate.Command{Import: &controlstate.ImportUpdate{Bucket: bucket, Progress: progress}})
}

// ImportQuery asks for a bucket and its import.
type ImportQuery struct {
	Bucket       string `json:"Bucket"`
	WithFailures bool   `json:"WithFailures"`
}

// ImportRecord is a bucket with its checkpoint, which may be of an earlier pass.
type ImportRecord struct {
	Bucket   *clustermap.Bucket        `json:"Bucket"` // nil if it does not exist
	Progress clustermap.ImportProgress `json:"Progress"`
}

// GetImport reads a bucket and its checkpoint from one state of the control group.
func (a *Agent) GetImport(ctx context.Context, query ImportQuery) (ImportRecord, error) {
	return queryLeader[ImportRecord](ctx, a, methodGetImport, query)
}

func (c *coordinator) handleGetImport(_ context.Context, query ImportQuery) (found ImportRecord, err error) {
	s := c.getState()
	if found.Bucket = s.Settings.GetBucket(query.Bucket); found.Bucket != nil {
		found.Progress = s.Imports[found.Bucket.ID]
	}
	if !query.WithFailures {
		found.Progress.Failures = nil
	}
	return found, nil
}
