package objects

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// maxUnleasedRemoteBytes fit into a socket's buffer, so their read needs no second request however slow its client is.
const maxUnleasedRemoteBytes = 64 << 10

// leaseRemoteObject delays the deletion of a tiered version's remote object until ctx ends, so that a read can
// send another request after the version is deleted. The lease follows the key's owner, which performs that deletion.
func (s *Service) leaseRemoteObject(ctx context.Context, version *catalog.Version) {
	lease := catalog.ReadLease{ID: rand.Uint64(), RemoteObject: version.Remote.Object}
	var owners []clustermap.SetID
	var leaseTime time.Time
	renewLease := func() {
		if _, owner := s.GetOwner(version.Bucket, version.Key); !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		} else if time.Since(leaseTime) < catalog.ReadLeaseInterval {
			return
		}
		leaseTime = time.Now()
		for _, set := range owners {
			s.SendReadLease(set, lease)(ctx)
		}
	}
	renewLease()
	go func() {
		for wait.Sleep(ctx, catalog.PinInterval) == nil {
			renewLease()
		}
		lease.IsReleased = true
		for _, set := range owners {
			s.SendReadLease(set, lease)
		}
	}()
}
