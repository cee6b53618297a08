package node

import (
	"context"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
)

// attachment is one drive's service in one set. Requests name only the set, so a node has one current attachment for each.
//
// A drive whose I/O does not return cannot detach, so its spare abandons that attachment. The old drive can
// resume at any step of attaching, serving or detaching. None of those affects the spare: what it registers after
// the abandonment is refused or abandoned at once, and it unregisters only its own store, replica and attachment.
type attachment struct {
	drive clustermap.Drive
	// ctx ends when the attachment is abandoned, and not when the node closes.
	ctx      context.Context
	abandon  context.CancelFunc
	detached chan struct{}
}

// attachments holds a node's current attachments.
type attachments struct {
	mutex sync.Mutex
	bySet map[clustermap.SetID]*attachment
}

// beginAttachment makes the drive the node's member of its set. It returns nil if the drive has lost that
// assignment, or the node has closed, while its predecessor detached. Otherwise endAttachment must follow.
func (d *localDrive) beginAttachment(assigned clustermap.Drive) *attachment {
	all := &d.node.attachments
	for hasTimedOut := false; ; {
		all.mutex.Lock()
		// With the mutex held, this check keeps a replaced drive from abandoning its spare.
		if current := d.getAssignment(); current == nil || current.ID != assigned.ID {
			all.mutex.Unlock()
			return nil
		}
		previous := all.bySet[assigned.Set]
		// The same disk at another path must wait, because both attachments would use its directories in catalog-dir.
		if previous == nil || hasTimedOut && previous.drive.UUID != assigned.UUID {
			defer all.mutex.Unlock()
			return d.replaceAttachment(previous, assigned)
		}
		all.mutex.Unlock()
		select {
		case <-previous.detached:
		case <-time.After(drive.HangTimeout):
			hasTimedOut = true
		case <-d.node.ctx.Done():
			return nil
		}
	}
}

// replaceAttachment needs the mutex of the attachments, and performs no I/O. previous may be nil.
func (d *localDrive) replaceAttachment(previous *attachment, assigned clustermap.Drive) *attachment {
	if previous != nil {
		d.logger.Warn("abandoning the replaced drive, which does not detach", "set", assigned.Set, "replaced_drive", previous.drive.ID)
		previous.abandon()
		services := d.node.services.Load()
		services.ExtentServer.AbandonDrive(assigned.Set)
		services.Replicas.ClearMark(replica.GroupID(assigned.Set))
	}
	next := &attachment{drive: assigned, detached: make(chan struct{})}
	next.ctx, next.abandon = context.WithCancel(context.Background())
	if d.node.attachments.bySet == nil {
		d.node.attachments.bySet = map[clustermap.SetID]*attachment{}
	}
	d.node.attachments.bySet[assigned.Set] = next
	d.attachment.Store(next)
	return next
}

func (d *localDrive) endAttachment(ended *attachment) {
	all := &d.node.attachments
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.bySet[ended.drive.Set] == ended {
		delete(all.bySet, ended.drive.Set)
	}
	d.attachment.Store(nil)
	close(ended.detached)
}

// getAttachedSet returns zero if the drive is not attached, or its attachment was abandoned.
func (d *localDrive) getAttachedSet() clustermap.SetID {
	if current := d.attachment.Load(); current != nil && current.ctx.Err() == nil {
		return current.drive.Set
	}
	return 0
}

// getReplica returns nil unless the drive has a replica that speaks for the node.
func (d *localDrive) getReplica() *catalogserver.Set {
	if d.getAttachedSet() == 0 {
		return nil
	}
	return d.replica.Load()
}
