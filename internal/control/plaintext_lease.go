package control

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// A set refuses the write of a node that has missed the start of encryption only after the plain bytes have reached the drives.
// So a node confirms its settings before it stores a plain body. To spare a cluster without a root key that round trip,
// a confirmation is a lease for a node that has none, and the control leader activates the first key only once no lease is left.

const (
	// plaintextLeaseDuration lets `encryption rotate` end within its minute while a node is down.
	plaintextLeaseDuration = 30 * time.Second
	// plaintextLeaseRenewalAge leaves a renewal twice KeyConfirmationTimeout. With it, 1,000 busy nodes ask 50 times a second.
	plaintextLeaseRenewalAge = 20 * time.Second
	// plaintextLeaseMargin covers the different rates of two nodes' monotonic clocks.
	plaintextLeaseMargin = time.Second
)

type plaintextLease struct {
	startTime  atomic.Pointer[time.Time] // of a successful confirmation of the settings; nil before the first
	isRenewing atomic.Bool
}

// extend may replace a later startTime, which only shortens the lease.
func (l *plaintextLease) extend(startTime time.Time) { l.startTime.Store(&startTime) }

// MayMissEncryptionStart reports whether the node must call ConfirmKey before it selects the key of a new body.
func (a *Agent) MayMissEncryptionStart() bool {
	lease := &a.plaintextLease
	startTime := lease.startTime.Load() // before the settings, which are then at least as new
	current := a.GetSettings()
	if current.IsEncrypting() {
		return false
	}
	if startTime == nil || a.config.RootKeys != nil || current.GetEncryption().RootKeyID != "" {
		return true
	}
	age := time.Since(*startTime)
	if age > plaintextLeaseRenewalAge && age < plaintextLeaseDuration && lease.isRenewing.CompareAndSwap(false, true) {
		go func() {
			defer lease.isRenewing.Store(false)
			_ = a.syncWithAnyQuorum(a.ctx, KeyConfirmationTimeout) // After a failure, the lease expires.
		}()
	}
	return age >= plaintextLeaseDuration
}

// waitUntilPlaintextLeasesEnd must follow the application of s by every set, after which no confirmation grants a lease.
// A node that stores the settings of s has given up its lease.
func (c *settingsChanger) waitUntilPlaintextLeasesEnd(s *controlstate.State) {
	c.monitor.observed.waitUntil(c.ctx, plaintextLeaseDuration+plaintextLeaseMargin, func() bool {
		return !slices.ContainsFunc(s.Map.ListGatewayNodes(), func(node clustermap.Node) bool {
			return c.monitor.getNodeObservation(node.ID).Report.StateVersion.SettingsRevision < s.Settings.Revision
		})
	})
}
