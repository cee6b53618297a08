package objects

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// extentDamageLifetime is how long a node reuses a set's catalog.ExtentDamage. It is half of repair's poll interval.
const extentDamageLifetime = time.Second

// cachedDamage is one set's last catalog.ExtentDamage.
type cachedDamage struct {
	lock        chan struct{} // held during a request, which the callers that wait for it then share
	damage      catalog.ExtentDamage
	requestTime time.Time
}

// damageCache has a *cachedDamage for each clustermap.SetID.
type damageCache struct{ sync.Map }

// GetExtentDamage returns what the leader of set knew at most extentDamageLifetime before the call.
func (s *Service) GetExtentDamage(ctx context.Context, set clustermap.SetID) (catalog.ExtentDamage, error) {
	oldestTime := time.Now().Add(-extentDamageLifetime)
	entry, exists := s.damage.Load(set)
	if !exists {
		entry, _ = s.damage.LoadOrStore(set, &cachedDamage{lock: make(chan struct{}, 1)})
	}
	cached := entry.(*cachedDamage)
	select {
	case cached.lock <- struct{}{}:
		defer func() { <-cached.lock }()
	case <-ctx.Done():
		return catalog.ExtentDamage{}, ctx.Err()
	}
	if cached.requestTime.Before(oldestTime) {
		requestTime := time.Now()
		damage, err := s.ListDamagedExtents(ctx, set)
		if err != nil {
			return damage, err
		}
		cached.damage, cached.requestTime = damage, requestTime
	}
	return cached.damage, nil
}

// checkPartsReadable reads the listed parts that lie in damaged extents of their owner. A completion reads no body otherwise,
// and would acknowledge a version that is known to be unreadable. Parts on a source are read when they are pulled.
func (s *Service) checkPartsReadable(ctx context.Context, request *catalog.CompleteRequest) error {
	_, owner := s.GetOwner(request.Bucket, request.Key)
	damage, err := s.GetExtentDamage(ctx, owner)
	if err != nil || len(damage.Extents) == 0 {
		return err
	}
	err = s.visitListedParts(ctx, request, func(part *catalog.Version) error {
		if part.BodySet != owner || !damage.Affects(part.Location) {
			return nil
		}
		switch err := s.CheckBodyDamaged(ctx, part); {
		case err == nil:
			return fmt.Errorf("%w: the body of part %d is lost; upload that part again", catalog.ErrInvalidPart, part.PartNumber)
		case errors.Is(err, ErrBodyNotLost):
			return nil
		default:
			return fmt.Errorf("%w: cannot read part %d: %v", catalog.ErrUnavailable, part.PartNumber, err)
		}
	})
	if errors.Is(err, catalog.ErrNoSuchUpload) { // The commit recognizes a repeated request.
		return nil
	}
	return err
}
