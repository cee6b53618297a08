package drivestore

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// formerDriveIdleTimeout closes a replaced drive's files, so that their space is freed once they are deleted.
const formerDriveIdleTimeout = time.Minute

// formerDrive is a local drive that its set has replaced. It is opened on demand, and only read.
type formerDrive struct {
	lock      chan struct{} // guards the other fields
	store     *store        // nil while the drive is closed
	idleTimer *time.Timer
}

func (f *formerDrive) closeStore() {
	f.lock <- struct{}{}
	defer func() { <-f.lock }()
	if f.store != nil {
		f.idleTimer.Stop()
		f.store.close()
		f.store = nil
	}
}

// handleReadFormerWindow is handleReadWindow for the drive whose UUID begins the request. That
// drive may still be attached, because an evicted node receives no further map.
func (s *Server) handleReadFormerWindow(ctx context.Context, _ clustermap.NodeID, encoded []byte) ([]byte, error) {
	reader := codec.NewReader(encoded)
	uuid, request := reader.String(), reader.Rest()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	body, set, class, err := protocol.DecodeRequestSuffix(request)
	if err != nil {
		return nil, err
	}
	target := s.acquireAttachedStore(uuid, set)
	var former *formerDrive
	if target == nil {
		if former, target, err = s.acquireFormerStore(ctx, uuid, set); err != nil {
			return nil, err
		}
	}
	defer target.requests.Done()
	ctx, cancel := context.WithCancel(admission.WithClass(ctx, class))
	defer cancel()
	defer context.AfterFunc(target.ctx, cancel)()
	reply, err := target.handleReadWindow(ctx, body)
	if err == nil && former != nil { // A store that keeps failing is opened again.
		former.idleTimer.Reset(formerDriveIdleTimeout)
	}
	return reply, err
}

// acquireAttachedStore returns nil unless the drive is attached. Otherwise the caller must call requests.Done.
func (s *Server) acquireAttachedStore(uuid string, set clustermap.SetID) *store {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	attached := s.stores[set]
	if attached == nil || attached.uuid != uuid {
		return nil
	}
	attached.requests.Add(1)
	return attached
}

// acquireFormerStore opens the drive if necessary. The caller must call requests.Done of the store.
func (s *Server) acquireFormerStore(ctx context.Context, uuid string, set clustermap.SetID) (*formerDrive, *store, error) {
	findDrive := func() (DriveConfig, error) {
		if find := s.config.FindDetachedDrive; find != nil {
			if config, isFound := find(uuid); isFound {
				config.Set = set
				return config, nil
			}
		}
		return DriveConfig{}, fmt.Errorf("%w: no detached drive has the UUID %s", protocol.ErrNoDrive, uuid)
	}
	if _, err := findDrive(); err != nil {
		return nil, nil, err
	}
	entry, _ := s.formerDrives.LoadOrStore(uuid, &formerDrive{lock: make(chan struct{}, 1)})
	former := entry.(*formerDrive)
	select {
	case former.lock <- struct{}{}:
		defer func() { <-former.lock }()
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	if former.store == nil {
		// Asking again under the lock keeps this store from opening beside an attachment, which calls closeStore first.
		config, err := findDrive()
		if err != nil {
			return nil, nil, err
		}
		config.isFormer = true
		if former.store, err = openStore(s, config); err != nil {
			return nil, nil, err
		}
		if former.idleTimer == nil {
			former.idleTimer = time.AfterFunc(formerDriveIdleTimeout, former.closeStore)
		}
		former.idleTimer.Reset(formerDriveIdleTimeout)
	}
	former.store.requests.Add(1)
	return former, former.store, nil
}
