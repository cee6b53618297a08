package control

import (
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/replica"
)

// Map changes.
const (
	// archiveWaitTimeout covers a few log blocks of an archive on hard disks.
	archiveWaitTimeout = 10 * time.Second
	// undecidedTimeout is how long a node holds a pending map before it blocks writes to
	// the slots that would move. The margin lets the news of an abort arrive first.
	undecidedTimeout = policy.AcknowledgementTimeout + 2*time.Second
	// setApplyTimeout is how long a command waits for a set before it concludes that the set has no quorum.
	setApplyTimeout = 15 * time.Second
	// deliveryTimeout is how long a command waits for working nodes to learn its outcome. Safety never needs it.
	deliveryTimeout = time.Second
	// pendingRetryInterval gives a node that restarts during a command many chances to acknowledge it.
	pendingRetryInterval = 200 * time.Millisecond
	// setRetryInterval is short, because writes wait between a seal and its acquisition.
	setRetryInterval = 200 * time.Millisecond
	// logTimeout is how long the leader waits for its own replica. A healthy one takes milliseconds.
	logTimeout = 4 * time.Second
	// coordinatorRestartDelay keeps a coordinator that fails at once from spinning.
	coordinatorRestartDelay = 100 * time.Millisecond
)

// A node's copy of the map, and its replica.
const (
	// firstCopyTimeout is how long a node waits for any drive to store the map.
	firstCopyTimeout = 3500 * time.Millisecond
	// otherCopiesTimeout lets healthy drives finish too, and costs little if one hangs.
	otherCopiesTimeout = 500 * time.Millisecond
	// driveCallTimeout is how long a report waits for a call that a cache normally serves.
	driveCallTimeout = 300 * time.Millisecond
	// refreshTimeout covers an election, and is short enough for an S3 request to wait for.
	refreshTimeout = 3 * time.Second
	// refreshSpacing limits one node's fetches, whatever its clients send.
	refreshSpacing = 20 * time.Millisecond
	// leaderPollTimeout is how late the leader's poll may be before a node asks by itself. It is long,
	// because all nodes notice together.
	leaderPollTimeout = 30 * time.Second
	// firstFetchRetryInterval spaces the fetches of a process that no leader has reached. Its map may be
	// outdated, and the leader may then poll another address.
	firstFetchRetryInterval = 5 * time.Second
	// ScrubInterval is the least time between two checks of a node's control files. A check
	// reads a few MiB, and nothing else reads them before the next restart.
	ScrubInterval = 30 * time.Second
	// voterLogBytes spreads each rewrite of the state file over thousands of entries.
	voterLogBytes = 4 << 20
	// voterRetryInterval gives a replica that cannot start three attempts before it loses its vote.
	voterRetryInterval = 10 * time.Second
	// voterMoveRetryInterval spaces the restarts of a replica that cannot be copied to its assigned drive.
	voterMoveRetryInterval = 5 * time.Minute
)

// Calls to the leader.
const (
	// electionTimeout is how long a call waits while no voter leads. It covers several failed elections.
	electionTimeout = 10 * time.Second
	// leaderCallTimeout bounds a call through all leader changes.
	leaderCallTimeout = 2 * time.Minute
	// probeTimeout covers a dial and a TLS handshake.
	probeTimeout = time.Second
	// probeInterval is how often a waiting call checks that its server still leads. Most calls end sooner.
	probeInterval = 500 * time.Millisecond
	// probeRetryInterval is a fraction of an election.
	probeRetryInterval = 100 * time.Millisecond
	// quorumProbeInterval spares the probes to a command that is answered promptly.
	quorumProbeInterval = 250 * time.Millisecond
	// retainedDeletionTimeout is how long a command waits for a node to delete a kept catalog. The deletion continues afterwards.
	retainedDeletionTimeout = 30 * time.Second
	// holdTimeout is how long an override waits for the deletion hold, which needs a poll of the set and a change of the settings.
	holdTimeout = 10 * time.Second
	// forcedRecoveryTimeout is how long a group gets to elect a leader. The replicas' override lasts as long.
	forcedRecoveryTimeout = 15 * time.Second
)

// Health.
const (
	// minNodePollInterval bounds how long a small set can fill unnoticed.
	minNodePollInterval = time.Second
	// nodePollSpacing limits the periodic polls of a large cluster to 25 a second.
	nodePollSpacing = 40 * time.Millisecond
	// statusPollSpacing limits the polls that `status` and the console cause to 500 a second.
	statusPollSpacing = 2 * time.Millisecond
	// Above largeClusterNodeCount, a poll of every node is too costly to repeat for each command.
	largeClusterNodeCount = 100
	// statusTimeout is how long a status waits for a node or a set. It covers an election.
	statusTimeout = 1500 * time.Millisecond
	// returnTimeout is how long a status waits for a peer that was down: a dial and a round trip.
	returnTimeout = 100 * time.Millisecond
	// waitingListTimeout keeps a waiting server that has been paused from delaying a status.
	waitingListTimeout = time.Second
	// witnessInterval spaces the log entries with the sets' commit indexes and figures, which each voter syncs.
	witnessInterval = 10 * time.Second
)

// Membership.
const (
	// announceInterval is how long `pool add` without names waits to hear from every server.
	announceInterval = time.Second
	// minAnnounceInterval lets servers that start together find each other at once.
	minAnnounceInterval = announceInterval / 16
	// announceFanOut tolerates two dead join addresses.
	announceFanOut = 3
	// announcementLifetime outlasts an election, during which announcements reach no leader.
	announcementLifetime = 15 * time.Second
	// discoveryTimeout is how long a command waits for servers that it names or counts, which may be starting.
	discoveryTimeout = 15 * time.Second
	// describeTimeout, and handshakeTime for each server, cover the dials of a whole pool from one core.
	describeTimeout = 3 * time.Second
	handshakeTime   = 20 * time.Millisecond
	// reservationLifetime outlasts the wait for the previous handoffs and for every node's acknowledgement.
	reservationLifetime = 15 * time.Second
	// addressExchangeSpacing limits the exchanges of a whole cluster to 200 a second at each join address.
	addressExchangeSpacing = 5 * time.Millisecond
	// addressLifetimeRounds is for how many exchanges an address holds after its node last announced it.
	// It outlasts a cold start of the control group.
	addressLifetimeRounds = 30
)

// Settings.
const (
	// KeyConfirmationTimeout covers an election, and is half of the default timeout of a Prometheus scrape.
	KeyConfirmationTimeout = 5 * time.Second
	// setSyncDelay is how long the control leader, or a set, may be silent before a key's confirmation asks a further set.
	setSyncDelay = 100 * time.Millisecond
	// setSyncSpread is the time within which that confirmation has asked every set of a large cluster.
	setSyncSpread = time.Second
	// emptinessTimeout bounds a scan for a bucket's or a tier's versions while its client waits.
	emptinessTimeout = 20 * time.Second
)

// Runs.
const (
	// stallTimeout is how long a run may wait for something before it counts as stalled. It outlasts an election.
	stallTimeout = 5 * time.Second
	// progressLogInterval bounds the syncs of the control log. At five a second they took 15% of a voter's hard disk.
	progressLogInterval = time.Second
	// maxStallReasons keeps the message of a large cluster readable.
	maxStallReasons = 3
	// finalScanTimeout lets the scan of an empty catalog pass over the deletions that are not compacted yet.
	finalScanTimeout = time.Minute
	// diversionDelay batches the requests of many gateways, and so limits the polls that a full cluster causes.
	diversionDelay = 100 * time.Millisecond
	// freedSpaceTimeout is how long the drives may take to delete the files that a finished walk has dropped.
	freedSpaceTimeout = 20 * time.Second
)

// Each difference must not be negative, or its conversion does not compile.
const (
	// When a start succeeds without a set, that set has stopped taking writes for the slots that it lost.
	_ = uint64(setApplyTimeout - undecidedTimeout - deliveryTimeout)
	// A node with a hung drive still replies in time: it stores the map, and then measures drives and replicas.
	_ = uint64(policy.AcknowledgementTimeout - firstCopyTimeout - otherCopiesTimeout - 2*driveCallTimeout)
	_ = uint64(statusTimeout - otherCopiesTimeout - 2*driveCallTimeout)
	// A caller outwaits a leader that resigns, and the longest command, `node replace`.
	_ = uint64(electionTimeout - 2*logTimeout)
	_ = uint64(leaderCallTimeout - discoveryTimeout - 2*setApplyTimeout - clusterhealth.SetCallTimeout - 2*policy.AcknowledgementTimeout)
	_ = uint64(reservationLifetime - clusterhealth.SetCallTimeout - policy.AcknowledgementTimeout)
	_ = uint64(policy.VoterDownTimeout - 3*voterRetryInterval)
	_ = uint64(replica.MaxProposalBytes - 2*policy.MaxDocumentBytes)
)

func getNodePollInterval(m *clustermap.Map) time.Duration {
	return clusterhealth.ScaleInterval(minNodePollInterval, nodePollSpacing, len(m.Nodes))
}

// getSetPollInterval allows 250 polls a second during a run, whose end they detect.
func getSetPollInterval(m *clustermap.Map) time.Duration {
	if m.Run == nil {
		return clusterhealth.GetIdleSetPollInterval(m)
	}
	return clusterhealth.ScaleInterval(200*time.Millisecond, 4*time.Millisecond, len(m.Sets))
}

// getMaintenanceInterval grows with the drives, because each decision looks at all of them.
func getMaintenanceInterval(m *clustermap.Map) time.Duration {
	return clusterhealth.ScaleInterval(minNodePollInterval, 2*time.Millisecond, len(m.Drives))
}

func getAddressExchangeInterval(m *clustermap.Map) time.Duration {
	return clusterhealth.ScaleInterval(minNodePollInterval, addressExchangeSpacing, len(m.Nodes))
}
