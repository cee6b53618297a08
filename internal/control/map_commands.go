package control

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// mapCommand is an operator's request with everything that decides it. Its methods perform no I/O.
type mapCommand struct {
	Request
	commandInput
	settings *clustermap.Settings
	change   *mapChange // the result
}

// findMapTransition returns the function that applies a command to its change, or nil if kind
// does not change the map. The function's error is the reason for a refusal.
func findMapTransition(kind OperationKind) func(*mapCommand) error {
	return map[OperationKind]func(*mapCommand) error{
		KindClusterInit:       (*mapCommand).refuseSecondInit,
		KindClusterUpgrade:    (*mapCommand).raiseFormatVersion,
		KindPoolAdd:           (*mapCommand).addPool,
		KindPoolRemove:        (*mapCommand).removePool,
		KindRebalanceStart:    (*mapCommand).startRun,
		KindDecommissionStart: (*mapCommand).startRun,
		KindRebalanceStop:     (*mapCommand).stopRun,
		KindDecommissionStop:  (*mapCommand).stopRun,
		KindNodeEvict:         (*mapCommand).evictNodes,
		KindNodeReplace:       (*mapCommand).replaceNode,
		KindDriveReplace:      (*mapCommand).replaceDrive,
	}[kind]
}

// decideMapCommand fills in change, a successor of the map of s, or returns why the command is refused.
func (s *state) decideMapCommand(request Request, input commandInput, change *mapChange) error {
	if err := s.Settings.CheckNotRevoked(request.Actor); err != nil { // the gateway's keys may be stale
		return err
	}
	return findMapTransition(request.Kind)(&mapCommand{request, input, s.Settings, change})
}

func (*mapCommand) refuseSecondInit() error { return errors.New("the cluster is already initialized") }

func (c *mapCommand) removePool() error { return c.change.Map.RemovePool(c.Name) }

func (c *mapCommand) addPool() error {
	m := c.change.Map
	if err := cmp.Or(c.err, checkServerFormats(c.servers.Nodes, m)); err != nil {
		return err
	}
	pool, err := m.AddPool(c.servers)
	if err != nil {
		return err
	}
	c.change.Operation.Subject, c.change.Operation.Message = m.GetPool(pool).Name, describeRackAdvice(m, pool)
	return nil
}

// describeRackAdvice returns what the operator should know about the racks of a new pool, or "".
func describeRackAdvice(m *clustermap.Map, pool clustermap.PoolID) string {
	var sentences []string
	for _, advice := range m.ListRackAdvice() {
		if advice.Pool == pool {
			sentences = append(sentences, advice.Cause+"; "+advice.Remedy)
		}
	}
	return strings.Join(sentences, "; also, ")
}

// planRun applies a start request to next, a derived map.
func planRun(
	request Request, input commandInput, next *clustermap.Map, now time.Time,
) (plan clustermap.Plan, err error) {
	switch request.Kind {
	case KindRebalanceStart:
		plan, err = next.StartRebalance(input.measured, now)
	case KindDecommissionStart:
		plan, err = next.StartDecommission(request.Name, input.measured, now)
	default:
		err = fmt.Errorf("command %q starts no run", request.Kind)
	}
	return plan, cmp.Or(err, input.err)
}

func (c *mapCommand) startRun() error {
	change := c.change
	plan, err := planRun(c.Request, c.commandInput, change.Map, change.Operation.Time)
	if err != nil {
		return err
	}
	change.Run = &RunRecord{Run: *change.Map.Run, State: RunRunning, StartedBy: c.Actor}
	if c.settings.Throttle.BytesPerSecond == 0 {
		change.Run.ModelSeconds = computeModelSeconds(change.Map, plan)
	}
	if pool := change.Map.GetPool(change.Run.Pool); pool != nil {
		change.Run.PoolName = pool.Name
	}
	change.Operation.Subject, change.Operation.RunID = change.Run.PoolName, change.Run.ID
	change.Operation.Message = c.settings.DescribePause(change.Operation.Time)
	return nil
}

func (c *mapCommand) stopRun() error {
	change := c.change
	if run := change.Map.Run; run != nil {
		change.RunEnd, change.Operation.RunID = &runEnd{State: RunStopped}, run.ID
	}
	if c.Kind == KindRebalanceStop {
		return change.Map.StopRebalance()
	}
	return change.Map.StopDecommission(c.Name)
}

func (c *mapCommand) evictNodes() error {
	if len(c.Nodes) == 0 {
		return errors.New("name at least one node to evict")
	}
	c.change.Operation.Subject = formatList(c.Nodes)
	if err := c.change.Map.EvictNodes(c.Nodes, c.health.newSurvivalCheck()); err != nil {
		return c.explainRefusal(err, c.Nodes...)
	}
	var workingNodes []string
	for _, set := range c.health.assessSets() {
		for _, member := range set.members {
			if node := c.change.Map.GetNode(member.Node); member.isWorking() && node != nil && node.Evicted {
				workingNodes = appendNew(workingNodes, node.Name)
			}
		}
	}
	if slices.Sort(workingNodes); len(workingNodes) > 0 && !c.Force {
		return fmt.Errorf("these nodes are up and have working drives: %s; an eviction cannot be undone and reduces "+
			"their sets' redundancy. To take them out of service, use `poolstore node replace` or decommission "+
			"their pool; to evict them regardless, add --force", formatList(workingNodes))
	}
	return nil
}

// explainRefusal replaces refusal if a set of the named nodes has no quorum. Its drives then
// count as lost although they may work, which is not what the operator needs to read.
func (c *mapCommand) explainRefusal(refusal error, nodes ...string) error {
	if refusal == nil {
		return nil
	}
	return cmp.Or(c.health.checkSetsAnswer(func(member memberHealth) bool {
		name := c.health.Map.GetNode(member.Node).Name
		return slices.ContainsFunc(nodes, func(node string) bool { return strings.EqualFold(node, name) })
	}), refusal)
}

func (c *mapCommand) replaceNode() error {
	if err := cmp.Or(c.err, checkServerFormats(c.servers.Nodes, c.change.Map)); err != nil {
		return err
	}
	c.change.Operation.Subject = fmt.Sprintf("%s with %s", c.Name, c.servers.Nodes[0].Name)
	if err := c.change.Map.ReplaceNode(c.Name, c.servers.Nodes[0], c.health.newSurvivalCheck()); err != nil {
		return c.explainRefusal(err, c.Name)
	}
	return c.checkRedundancyKept()
}

// checkRedundancyKept refuses, without Force, a change that takes a working drive out of a set that is already degraded.
func (c *mapCommand) checkRedundancyKept() error {
	for _, set := range c.health.assessSets() {
		isReplaced := func(member memberHealth) bool { return c.change.Map.GetDrive(member.Drive) == nil }
		incompleteNodes := c.health.listMemberNames(set, func(member memberHealth) bool {
			return !isReplaced(member) && !member.hasAllShards
		})
		if !c.Force && len(incompleteNodes) > 0 &&
			set.countMembers(func(member memberHealth) bool { return isReplaced(member) && member.hasAllShards }) > 0 {
			return fmt.Errorf("this would discard a working drive, and set %d already lacks shards on %s; repair those "+
				"first, or add --force", set.id, formatList(incompleteNodes))
		}
	}
	return nil
}

func formatDriveName(m *clustermap.Map, node clustermap.NodeID, path string) string {
	return m.GetNode(node).Name + ":" + path
}

// findDrive resolves a drive ID or NODE:PATH.
func findDrive(m *clustermap.Map, name string) (clustermap.Drive, error) {
	for _, drive := range m.Drives {
		if name == strconv.Itoa(int(drive.ID)) ||
			filepath.Clean(name) == filepath.Clean(formatDriveName(m, drive.Node, drive.Path)) {
			return drive, nil
		}
	}
	if id, err := strconv.Atoi(name); err == nil && id > 0 && id <= int(m.LastIDs.Drive) {
		return clustermap.Drive{}, fmt.Errorf("drive %d has already been replaced, or its pool removed; an empty drive "+
			"at the same path is adopted under a new ID, which `poolstore drive list` shows", id)
	}
	return clustermap.Drive{}, fmt.Errorf("drive %q does not exist; use an ID or NODE:PATH from `poolstore drive "+
		"list`", name)
}

func (c *mapCommand) replaceDrive() error {
	m := c.change.Map
	old, err := findDrive(m, c.Name)
	if err != nil {
		return err
	}
	sets := c.health.assessSets()
	setIndex := slices.IndexFunc(sets, func(set *setHealth) bool { return set.id == old.Set })
	if setIndex < 0 {
		return fmt.Errorf("drive %s belongs to a retired pool", c.Name)
	}
	set := sets[setIndex]
	member := set.members[slices.IndexFunc(set.members, func(member memberHealth) bool { return member.Drive == old.ID })]
	if err := c.checkDriveReplaceable(set, member); err != nil {
		return err
	}
	oldName := formatDriveName(m, old.Node, old.Path)
	node, spare := c.selectSpareDrive(member)
	if spare == nil {
		return fmt.Errorf("no spare drive matches for %s; "+
			"mount an empty drive at %s, which the server adopts by itself, or restart the server with an additional "+
			"empty drive and run this again",
			oldName, old.Path)
	}
	c.change.Operation.Subject = oldName + " with " + formatDriveName(m, node, spare.Path)
	if err := m.ReplaceDrive(old.ID, node, spare.DriveSpec); err != nil {
		return err
	}
	return c.checkRedundancyKept()
}

// checkDriveReplaceable requires that set can rebuild the drive. Force gives up the shards of one that has failed.
func (c *mapCommand) checkDriveReplaceable(set *setHealth, old memberHealth) error {
	isHealthy := c.health.newSurvivalCheck()
	err := c.change.Map.CheckSetSurvives(set.id, func(member clustermap.Member) bool {
		return member != old.Member && isHealthy(member)
	})
	if err != nil && set.hasQuorum && !old.isWorking() {
		if c.Force {
			return nil
		}
		return fmt.Errorf("%w. Only if the failed drives are gone for good, --force gives up the bodies that they held", err)
	}
	return c.explainRefusal(err, c.change.Map.GetNode(old.Node).Name)
}

// selectSpareDrive returns the spare that Replacement names. The default is the drive at old's path, or any of its node.
func (c *mapCommand) selectSpareDrive(old memberHealth) (clustermap.NodeID, *driveReport) {
	if swapped := c.health.findSwappedDrive(old); swapped != nil && c.Replacement == "" {
		return old.Node, swapped
	}
	replacement := filepath.Clean(c.Replacement)
	for _, node := range c.change.Map.ListMemberNodes() {
		for _, spare := range c.health.listSpareDrives(node.ID) {
			if replacement == filepath.Clean(node.Name+":"+spare.Path) || node.ID == old.Node &&
				(c.Replacement == "" || replacement == filepath.Clean(spare.Path)) {
				return node.ID, &spare
			}
		}
	}
	return 0, nil
}
