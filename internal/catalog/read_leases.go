package catalog

import (
	"time"

	"github.com/poolstore/poolstore/internal/record"
)

const (
	// ReadLeaseInterval is how often a reader renews its ReadLease.
	ReadLeaseInterval = 10 * time.Second
	// ReadLeaseDuration outlasts a pause of the gateway for the minute after which its client abandons the response.
	ReadLeaseDuration = time.Minute + ReadLeaseInterval + 5*time.Second
)

// ReadLease is the request of OpLeaseExtents. Every voter keeps it in memory, so that no
// leader drops Extents while the reader is silent. A build without that opcode refuses it.
type ReadLease struct {
	ID      uint64            `json:"ID"` // random
	Extents []record.ExtentID `json:"Extents"`
	// RemoteObject names the object of a tier that no leader deletes meanwhile. Extents is then empty.
	RemoteObject string `json:"RemoteObject,omitempty"`
	// IsReleased ends the lease. It also outranks a renewal that arrives later.
	IsReleased bool `json:"IsReleased,omitempty"`
}
