package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// mapTransition applies a request to change.Map. Its error is the reason for a refusal.
type mapTransition func(context.Context, Request, *mapChange) error

// findMapTransition returns nil if kind does not change the map.
func (c *coordinator) findMapTransition(kind OperationKind) mapTransition {
	return map[OperationKind]mapTransition{
		KindClusterInit:       refuseSecondInit,
		KindClusterUpgrade:    c.raiseFormatVersion,
		KindPoolAdd:           c.addPool,
		KindPoolRemove:        removePool,
		KindRebalanceStart:    c.startRun,
		KindDecommissionStart: c.startRun,
		KindRebalanceStop:     stopRun,
		KindDecommissionStop:  stopRun,
		KindNodeEvict:         c.evictNodes,
		KindNodeReplace:       c.replaceNode,
		KindDriveReplace:      c.replaceDrive,
	}[kind]
}

func refuseSecondInit(context.Context, Request, *mapChange) error {
	return errors.New("the cluster is already initialized")
}

func removePool(_ context.Context, request Request, change *mapChange) error {
	return change.Map.RemovePool(request.Name)
}

func (c *coordinator) addPool(ctx context.Context, request Request, change *mapChange) error {
	for _, name := range request.Pool.Nodes {
		if node := change.Map.GetNodeByName(name); node != nil && change.Map.IsMember(node.ID) {
			return fmt.Errorf("node %s already belongs to %s", node.Name, change.Map.GetPool(node.Pool).Name)
		}
	}
	spec, err := c.agent.selectServers(ctx, request.Pool)
	if err != nil {
		return err
	}
	pool, err := change.Map.AddPool(spec)
	if err != nil {
		return err
	}
	change.Operation.Subject = change.Map.GetPool(pool).Name
	return c.agent.reserveServers(ctx, spec.Nodes, change.Map)
}

// planRun applies a start request to next, a derived map.
func (c *coordinator) planRun(ctx context.Context, request Request, next *clustermap.Map) (clustermap.Plan, error) {
	measured, measureErr := c.measureCluster(ctx, next)
	var plan clustermap.Plan
	var err error
	switch request.Kind {
	case KindRebalanceStart:
		plan, err = next.StartRebalance(measured, c.getTime())
	case KindDecommissionStart:
		plan, err = next.StartDecommission(request.Name, measured, c.getTime())
	default:
		err = fmt.Errorf("command %q starts no run", request.Kind)
	}
	return plan, cmp.Or(err, measureErr)
}

func (c *coordinator) startRun(ctx context.Context, request Request, change *mapChange) error {
	plan, err := c.planRun(ctx, request, change.Map)
	if err != nil {
		return err
	}
	change.Run = &RunRecord{Run: *change.Map.Run, State: RunRunning, StartedBy: request.Actor}
	if c.getState().Settings.Throttle.BytesPerSecond == 0 {
		change.Run.ModelSeconds = computeModelSeconds(change.Map, plan)
	}
	if pool := change.Map.GetPool(change.Run.Pool); pool != nil {
		change.Run.PoolName = pool.Name
	}
	change.Operation.Subject, change.Operation.RunID = change.Run.PoolName, change.Run.ID
	return nil
}

func stopRun(_ context.Context, request Request, change *mapChange) error {
	if run := change.Map.Run; run != nil {
		change.RunEnd, change.Operation.RunID = &runEnd{State: RunStopped}, run.ID
	}
	if request.Kind == KindRebalanceStop {
		return change.Map.StopRebalance()
	}
	return change.Map.StopDecommission(request.Name)
}

// measureHealth polls the cluster and returns a predicate for whether a drive works
// now and holds all its shards. No drive of a set that does not answer qualifies.
func (c *coordinator) measureHealth(ctx context.Context) func(clustermap.Member) bool {
	pollNumber := c.pollNodes(ctx)
	m := c.getState().Map
	isHealthy := c.newHealthCheck(m)
	isUp := func(member clustermap.Member) bool {
		return isHealthy(member) && m.IsMember(member.Node) && c.getNodeObservation(member.Node).pollNumber >= pollNumber
	}
	sets, isComplete := m.ListLiveSets(), map[clustermap.DriveID]bool{}
	rebuilding, errs := mapConcurrently(sets, func(set clustermap.SetID) ([]int, error) {
		return c.waitForDriveChecks(ctx, m.GetSet(set), isUp)
	})
	for setIndex, set := range sets {
		for index, member := range m.GetSet(set).Members {
			isComplete[member.Drive] = errs[setIndex] == nil && !slices.Contains(rebuilding[setIndex], index)
		}
	}
	return func(member clustermap.Member) bool { return isComplete[member.Drive] && isUp(member) }
}

// waitForDriveChecks returns the members of set that may lack shards. It allows time
// for an election, and for the new leader's check of the drives that are up.
func (c *coordinator) waitForDriveChecks(ctx context.Context, set *clustermap.Set, isUp func(clustermap.Member) bool) ([]int, error) {
	for deadline := time.Now().Add(setApplyTimeout); ; {
		callCtx, cancel := context.WithTimeout(ctx, setApplyTimeout)
		health, err := c.agent.services.GetShardHealth(callCtx, set.ID)
		cancel()
		members := health.IncompleteMembers
		isSettled := err == nil && !slices.ContainsFunc(members, func(index int) bool { return isUp(set.Members[index]) })
		if isSettled || time.Now().After(deadline) || !waitForSignal(ctx, nil, setRetryInterval) {
			return members, err
		}
	}
}

func (c *coordinator) evictNodes(ctx context.Context, request Request, change *mapChange) error {
	if len(request.Nodes) == 0 {
		return errors.New("name at least one node to evict")
	}
	change.Operation.Subject = formatList(request.Nodes)
	return change.Map.EvictNodes(request.Nodes, c.measureHealth(ctx))
}

func (c *coordinator) replaceNode(ctx context.Context, request Request, change *mapChange) error {
	if _, err := change.Map.FindNode(request.Name); err != nil {
		return err
	}
	selection := PoolRequest{NodeCount: 1}
	if request.Replacement != "" {
		selection.Nodes = []string{request.Replacement}
	}
	spec, err := c.agent.selectServers(ctx, selection)
	if err != nil {
		return err
	}
	change.Operation.Subject = fmt.Sprintf("%s with %s", request.Name, spec.Nodes[0].Name)
	if err := change.Map.ReplaceNode(request.Name, spec.Nodes[0], c.measureHealth(ctx)); err != nil {
		return err
	}
	return c.agent.reserveServers(ctx, spec.Nodes, change.Map)
}

func formatDriveName(m *clustermap.Map, node clustermap.NodeID, path string) string {
	return m.GetNode(node).Name + ":" + path
}

// findDrive resolves a drive ID or NODE:PATH.
func findDrive(m *clustermap.Map, name string) (clustermap.Drive, error) {
	for _, drive := range m.Drives {
		if name == strconv.Itoa(int(drive.ID)) || filepath.Clean(name) == filepath.Clean(formatDriveName(m, drive.Node, drive.Path)) {
			return drive, nil
		}
	}
	return clustermap.Drive{}, fmt.Errorf("drive %q does not exist; use an ID or NODE:PATH from `poolstore drive list`", name)
}

// listSpareDrives returns the working drives of a node that belong to no set.
func (c *coordinator) listSpareDrives(m *clustermap.Map, node clustermap.NodeID) []driveReport {
	observation := c.getNodeObservation(node)
	if observation.err != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(observation.report.Drives), func(report driveReport) bool {
		return !report.hasSizes() || m.GetDriveByUUID(report.UUID) != nil
	})
}

func (c *coordinator) replaceDrive(ctx context.Context, request Request, change *mapChange) error {
	m, isHealthy := change.Map, c.measureHealth(ctx)
	old, err := findDrive(m, request.Name)
	if err != nil {
		return err
	}
	if err := m.CheckSetSurvives(old.Set, func(member clustermap.Member) bool { return member.Drive != old.ID && isHealthy(member) }); err != nil {
		return err
	}
	oldName, replacement := formatDriveName(m, old.Node, old.Path), filepath.Clean(request.Replacement)
	for _, node := range m.ListMemberNodes() {
		for _, spare := range c.listSpareDrives(m, node.ID) {
			spareName := formatDriveName(m, node.ID, spare.Path)
			if replacement == filepath.Clean(spareName) || node.ID == old.Node && (request.Replacement == "" || replacement == filepath.Clean(spare.Path)) {
				change.Operation.Subject = oldName + " with " + spareName
				return m.ReplaceDrive(old.ID, node.ID, spare.DriveSpec)
			}
		}
	}
	return fmt.Errorf("no spare drive matches for %s; mount an empty drive at %s, which the server adopts by itself, or restart the server with an additional empty drive and run this again",
		oldName, old.Path)
}
