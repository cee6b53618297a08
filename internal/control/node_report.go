package control

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
)

var errDriveBusy = errors.New("the drive did not answer in time")

// callDrive bounds the wait for a call that a hung drive blocks for good. Calls
// with one key share a goroutine, so such a drive does not accumulate them.
func callDrive[Result any](
	calls *singleflight.Group, key string, call func() (Result, error),
) (result Result, err error) {
	timer := time.NewTimer(driveCallTimeout)
	defer timer.Stop()
	select {
	case outcome := <-calls.DoChan(key, func() (any, error) { return call() }):
		return outcome.Val.(Result), outcome.Err
	case <-timer.C:
		return result, errDriveBusy
	}
}

// nodeReporter describes the node to the leader.
type nodeReporter struct {
	agentPart
	incarnation string // random
	// newVotes has the driveVotes that this process has seen unassigned, and not yet seen in use.
	newVotes   sync.Map
	leaderLink leaderLink
}

// buildReport never waits long for a drive: the leader would take the whole node for down.
func (r *nodeReporter) buildReport() clusterhealth.NodeReport {
	var readSets []clustermap.SetID
	if r.agent.hasJoined() {
		readSets = r.agent.services.ListReadSets() // before the faults, which a read enters when it leaves this list
	}
	report := clusterhealth.NodeReport{StateVersion: r.agent.getStoredStateVersion(), Drives: r.measureDrives(), Incarnation: r.incarnation,
		Faults: r.config.Faults.ListReports(), Build: r.describeBuild(), ReadSets: readSets, RootKeyID: r.config.RootKeys.GetCurrentID()}
	report.IsStopping = r.agent.isStopping.Load()
	if !r.agent.hasJoined() {
		return report
	}
	report.LinkDelay = r.config.Transport.GetLink().GetLongTermDelay()
	if r.agent.GetMap().GetFormatVersion() >= clustermap.FormatVersion5 {
		report.Load = r.measureLoad()
	}
	current := r.agent.voterHost.voter.Load()
	report.IsVoterStopped = (current == nil || current.group.Err() != nil) &&
		slices.Contains(clusterhealth.ListVoterNodes(r.agent.GetMap()), r.agent.GetNodeID())
	report.IsLeaderUnreachable = r.isLeaderUnreachable(slices.ContainsFunc(r.agent.listWorkingDrives(), r.agent.voterHost.isVoterRecovering))
	report.Replicas, _ = mapConcurrently(r.agent.services.ListReplicas(),
		func(local LocalReplica) (clusterhealth.ReplicaReport, error) {
			described := clusterhealth.ReplicaReport{Set: local.Set, Status: local.Status, LeaseHolders: local.LeaseHolders}
			if local.Status.Role == replica.RoleLeader {
				described.Summary, _ = callDrive(&r.agent.driveCalls, fmt.Sprint("summary ", local.Set),
					func() (*clustermap.SetSummary, error) { return new(local.GetSummary()), nil })
			}
			return described, nil
		})
	return report
}

func (r *nodeReporter) measureLoad() clusterhealth.NodeLoad {
	link, limit := r.config.Transport.GetLink(), r.config.DriveLimit
	load := clusterhealth.NodeLoad{Usage: link.ListUsage(), Speeds: clustermap.NodeSpeeds{
		HasClients: link.IsLimited(admission.ClassMove), LinkBytesPerSecond: math.Round(link.GetBudget()),
		DriveReadsPerSecond: limit.ReadsPerSecond, DriveWritesPerSecond: limit.WritesPerSecond, IsDriveLimitShared: limit.IsShared,
	}}
	for _, usage := range load.Usage {
		if usage.Resource == admission.ResourceHardDisk {
			load.Speeds.HardDiskShare += usage.Share / float64(len(r.config.GetDrives()))
		}
	}
	return load
}

func (r *nodeReporter) measureDrives() []clusterhealth.DriveReport {
	faults := r.config.Faults.ListReports()
	reports, _ := mapConcurrently(r.config.GetDrives(), func(local LocalDrive) (clusterhealth.DriveReport, error) {
		report := clusterhealth.DriveReport{DriveSpec: clustermap.DriveSpec{UUID: local.UUID, Path: local.Path},
			Failed: local.Failed}
		report.Recovering, report.IsTakingVote = r.describeVotes(local)
		if local.Failed {
			return report, nil
		}
		usage, err := callDrive(&r.agent.driveCalls, "usage "+local.UUID, local.FS.GetUsage)
		report.TotalBytes, report.FilesystemID = usage.TotalBytes, usage.FilesystemID
		report.AvailableBytes = max(usage.AvailableBytes-format.GetReservedBytes(usage.TotalBytes), 0)
		if slices.ContainsFunc(faults, func(found fault.Report) bool {
			return found.Kind == fault.DriveFull && found.Subject == local.Path
		}) {
			report.AvailableBytes = 0 // a lack of inodes, or a quota, does not show in the bytes
		}
		report.IsUnmeasured, report.Failed = err != nil, drive.IsDeviceError(err) || errors.Is(err, fs.ErrNotExist)
		return report, nil
	})
	return reports
}

// driveVote is a drive's vote in its set, or in the control group.
type driveVote struct {
	uuid      string
	isControl bool
}

// describeVotes returns DriveReport.Recovering and DriveReport.IsTakingVote.
func (r *nodeReporter) describeVotes(local LocalDrive) (isRecovering, isTakingVote bool) {
	isControlBehind, m := r.agent.voterHost.isVoterRecovering(local), r.agent.GetMap()
	isRecovering = local.Recovering || isControlBehind
	if m == nil || !r.agent.hasJoined() {
		return isRecovering, false
	}
	assigned := m.GetDriveByUUID(local.UUID)
	if assigned == nil {
		return isRecovering, false
	}
	hasSetVote := slices.Contains(m.GetVoters(assigned.Set), clustermap.Member{Node: assigned.Node, Drive: assigned.ID})
	isSetVoteLost := r.updateVote(driveVote{local.UUID, false}, hasSetVote, local.Recovering)
	isControlVoteLost := r.updateVote(driveVote{local.UUID, true}, isVoterDrive(m, local), isControlBehind)
	return isRecovering, isRecovering && !isSetVoteLost && !isControlVoteLost
}

// updateVote reports whether the drive's replica is behind for another reason than that the vote is new.
func (r *nodeReporter) updateVote(vote driveVote, isAssigned, isBehind bool) bool {
	if !isAssigned {
		r.newVotes.Store(vote, true)
	} else if !isBehind {
		r.newVotes.Delete(vote)
	}
	_, isNew := r.newVotes.Load(vote)
	return isBehind && !isNew
}
