package policy

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/settings"
)

// CommandInput is what a map command needs from the cluster. Gathering it can take many
// seconds, so it happens before the map is locked, and a full set can divert its slots meanwhile.
type CommandInput struct {
	Servers  clustermap.PoolSpec     // the waiting servers that the command adds
	Measured clustermap.Measurements // for a start
	Health   *clusterhealth.Snapshot
	// Abandonment is the input of `set abandon` and `pool abandon`.
	Abandonment AbandonmentInput
	Err         error // why the input is incomplete
}

// mapCommand is an operator's request with everything that decides it. Its methods perform no I/O.
type mapCommand struct {
	controlstate.Request
	CommandInput
	settings *settings.Settings
	change   *controlstate.MapChange // the result
}

// FindMapTransition returns the function that applies a command to its change, or nil if kind
// does not change the map. The function's error is the reason for a refusal.
func FindMapTransition(kind controlstate.OperationKind) func(*mapCommand) error {
	return map[controlstate.OperationKind]func(*mapCommand) error{
		controlstate.KindClusterInit:       (*mapCommand).refuseSecondInit,
		controlstate.KindClusterUpgrade:    (*mapCommand).raiseFormatVersion,
		controlstate.KindPoolAdd:           (*mapCommand).addPool,
		controlstate.KindPoolRemove:        (*mapCommand).removePool,
		controlstate.KindRebalanceStart:    (*mapCommand).startRun,
		controlstate.KindDecommissionStart: (*mapCommand).startRun,
		controlstate.KindRebalanceStop:     (*mapCommand).stopRun,
		controlstate.KindDecommissionStop:  (*mapCommand).stopRun,
		controlstate.KindNodeEvict:         (*mapCommand).evictNodes,
		controlstate.KindNodeReplace:       (*mapCommand).replaceNode,
		controlstate.KindDriveReplace:      (*mapCommand).replaceDrive,
		controlstate.KindSetAbandon:        (*mapCommand).abandonSets,
		controlstate.KindPoolAbandon:       (*mapCommand).abandonSets,
	}[kind]
}

// DecideMapCommand fills in change, a successor of the map of s, or returns why the command is refused.
func DecideMapCommand(s *controlstate.State, request controlstate.Request, input CommandInput, change *controlstate.MapChange) error {
	if err := s.Settings.CheckNotRevoked(request.Actor); err != nil { // the gateway's keys may be stale
		return err
	}
	if err := FindMapTransition(request.Kind)(&mapCommand{request, input, s.Settings, change}); err != nil || input.Health == nil {
		return err
	}
	return input.Health.Evidence.CheckCovers(s.Map, func(member clustermap.Member) bool {
		return change.Map.GetDrive(member.Drive) == nil || s.Map.IsMember(member.Node) && !change.Map.IsMember(member.Node)
	})
}

func (*mapCommand) refuseSecondInit() error { return errors.New("the cluster is already initialized") }

func (c *mapCommand) removePool() error { return cmp.Or(c.change.Map.RemovePool(c.Name), c.Err) }

func (c *mapCommand) addPool() error {
	m := c.change.Map
	if err := cmp.Or(c.Err, CheckServerFormats(c.Servers.Nodes, m)); err != nil {
		return err
	}
	pool, err := m.AddPool(c.Servers)
	if err != nil {
		return err
	}
	c.change.Operation.Subject, c.change.Operation.Message = m.GetPool(pool).Name, DescribeRackAdvice(m, pool)
	return nil
}

// DescribeRackAdvice returns what the operator should know about the racks of a new pool, or "".
func DescribeRackAdvice(m *clustermap.Map, pool clustermap.PoolID) string {
	var sentences []string
	for _, advice := range m.ListRackAdvice() {
		if advice.Pool == pool {
			sentences = append(sentences, advice.Cause+"; "+advice.Remedy)
		}
	}
	return strings.Join(sentences, "; also, ")
}

// PlanRun applies a start request to next, a derived map.
func PlanRun(
	request controlstate.Request, input CommandInput, next *clustermap.Map, now time.Time,
) (plan clustermap.Plan, err error) {
	switch request.Kind {
	case controlstate.KindRebalanceStart:
		plan, err = next.StartRebalance(input.Measured, now)
	case controlstate.KindDecommissionStart:
		plan, err = next.StartDecommission(request.GetDrain(), input.Measured, now)
	default:
		err = fmt.Errorf("command %q starts no run", request.Kind)
	}
	return plan, cmp.Or(err, input.Err)
}

func (c *mapCommand) startRun() error {
	change := c.change
	plan, err := PlanRun(c.Request, c.CommandInput, change.Map, change.Operation.Time)
	if err != nil {
		return err
	}
	change.Run = new(controlstate.NewRunRecord(change.Map, c.Actor))
	if c.settings.GetMigration().Throttle.BytesPerSecond == 0 {
		change.Run.ModelSeconds = ModelRun(change.Map, plan, c.Measured.Speeds).Seconds
	}
	change.Run.PoolMachines = controlstate.ListPoolMachines(change.Map, change.Run.ListPools()...)
	change.Operation.Subject, change.Operation.RunID = change.Run.FormatPoolNames(), change.Run.ID
	change.Operation.Message = c.settings.GetMigration().DescribePause(change.Operation.Time)
	return nil
}

func (c *mapCommand) stopRun() error {
	change := c.change
	if run := change.Map.Run; run != nil {
		change.RunEnd, change.Operation.RunID = &controlstate.RunEnd{State: controlstate.RunStopped}, run.ID
	}
	if c.Kind == controlstate.KindRebalanceStop {
		return change.Map.StopRebalance()
	}
	if draining := change.Map.ListDrainingPoolNames(); len(draining) > 1 || c.Name == "" {
		change.Operation.Subject = strings.Join(draining, ", ")
	}
	return change.Map.StopDecommission(c.GetDrain().Pools...)
}

// ListAffectedSets returns the sets that an eviction or a replacement can take a drive from, and the nodes that it evicts.
// It ignores the names that the command will refuse.
func ListAffectedSets(m *clustermap.Map, request controlstate.Request) (sets []clustermap.SetID, evictedNodes []clustermap.NodeID) {
	for _, drive := range m.Drives {
		node := m.GetNode(drive.Node)
		isNamed := func(name string) bool { return strings.EqualFold(name, node.Name) }
		isAffected := request.Name == strconv.Itoa(int(drive.ID)) || strings.HasPrefix(filepath.Clean(request.Name), node.Name+":")
		if request.Kind != controlstate.KindDriveReplace {
			if isAffected = isNamed(request.Name) || slices.ContainsFunc(request.Nodes, isNamed); isAffected {
				evictedNodes = clusterhealth.AppendNew(evictedNodes, node.ID)
			}
		}
		if isAffected && m.GetSetPool(drive.Set).State != clustermap.PoolRetired {
			sets = clusterhealth.AppendNew(sets, drive.Set)
		}
	}
	return sets, evictedNodes
}

func (c *mapCommand) evictNodes() error {
	if len(c.Nodes) == 0 {
		return errors.New("name at least one node to evict")
	}
	c.change.Operation.Subject = phrase.FormatList(c.Nodes)
	if err := c.change.Map.EvictNodes(c.Nodes, c.Health.NewSurvivalCheck()); err != nil {
		return c.explainRefusal(err, c.Nodes...)
	}
	var workingNodes []string
	for _, set := range c.Health.AssessSets() {
		for _, member := range set.Members {
			if node := c.change.Map.GetNode(member.Node); member.IsWorking() && node != nil && node.Evicted {
				workingNodes = clusterhealth.AppendNew(workingNodes, node.Name)
			}
		}
	}
	if slices.Sort(workingNodes); len(workingNodes) > 0 && !c.Force {
		return fmt.Errorf("these nodes are up and have working drives: %s; an eviction cannot be undone and reduces "+
			"their sets' redundancy. To take them out of service, use `poolstore node replace` or decommission "+
			"their pool; to evict them regardless, add --force", phrase.FormatList(workingNodes))
	}
	return c.checkVoterChangeSurvives()
}

// checkVoterChangeSurvives refuses to evict a present or assigned control voter unless every membership between these
// keeps a quorum. The group adds a successor before it removes a voter, and only assigned voters are certain to stay.
func (c *mapCommand) checkVoterChangeSurvives() error {
	s, survives := c.Health, c.Health.NewSurvivalCheck()
	assigned := clusterhealth.ListVoterNodes(s.Map)
	isLeaving := func(id clustermap.NodeID) bool { return !slices.Contains(assigned, id) }
	isLost := func(id clustermap.NodeID) bool {
		return s.Map.IsMember(id) && !c.change.Map.IsMember(id) && s.GetNodeState(id) == clusterhealth.HealthUp
	}
	if !slices.ContainsFunc(s.ControlVoters, isLeaving) || !slices.ContainsFunc(slices.Concat(s.ControlVoters, assigned), isLost) {
		return nil
	}
	survivorCount := 0
	for _, voter := range s.Map.ControlVoters {
		if slices.Contains(s.ControlVoters, voter.Node) && survives(voter) && !isLost(voter.Node) {
			survivorCount++
		}
	}
	if survivorCount <= max(len(s.ControlVoters), len(assigned)+1)/2 {
		return errors.New("the control group is changing its voters, and may still need these nodes; try again in a few seconds")
	}
	return nil
}

// explainRefusal replaces refusal if a set of the named nodes has no quorum. Its drives then
// count as lost although they may work, which is not what the operator needs to read.
func (c *mapCommand) explainRefusal(refusal error, nodes ...string) error {
	if refusal == nil {
		return nil
	}
	isNamed := func(member clustermap.Member) bool {
		name := c.Health.Map.GetNode(member.Node).Name
		return slices.ContainsFunc(nodes, func(node string) bool { return strings.EqualFold(node, name) })
	}
	return cmp.Or(c.Health.CheckSetsAnswer(func(member clusterhealth.MemberHealth) bool { return isNamed(member.Member) }),
		c.Health.Evidence.ExplainRefusal(refusal, func(member clustermap.Member) bool {
			return !isNamed(member) && c.Health.GetNodeState(member.Node) == clusterhealth.HealthUp
		}))
}

func (c *mapCommand) replaceNode() error {
	if err := cmp.Or(c.Err, CheckServerFormats(c.Servers.Nodes, c.change.Map)); err != nil {
		return err
	}
	c.change.Operation.Subject = fmt.Sprintf("%s with %s", c.Name, c.Servers.Nodes[0].Name)
	if err := c.change.Map.ReplaceNode(c.Name, c.Servers.Nodes[0], c.Health.NewSurvivalCheck()); err != nil {
		return c.explainRefusal(err, c.Name)
	}
	markFounders(c.Health, c.change.Map)
	return cmp.Or(c.checkReplacementSizes(), c.checkRedundancyPreserved(), c.checkVoterChangeSurvives())
}

// checkReplacementSizes refuses, without Force, a new drive that is smaller than both the old one and its shards.
func (c *mapCommand) checkReplacementSizes() error {
	m := c.change.Map
	for _, set := range c.Health.AssessSets() {
		shardBytes := set.Statistics.Stored.Bytes / int64(set.Pool.DataShards)
		for index, member := range set.Members {
			old, added := c.Health.Map.GetDrive(member.Drive), m.GetDrive(m.GetSet(set.ID).Members[index].Drive)
			reservedBytes := format.GetReservedBytes(added.TotalBytes)
			if !c.Force && added.TotalBytes < min(old.TotalBytes, shardBytes+shardBytes/20+reservedBytes) {
				return fmt.Errorf("drive %s has %s, and each drive of set %d holds at least %s, so its rebuild could not end; "+
					"use a drive with room for that plus 5%% and its reserve of %s, or add --force", formatDriveName(m, added.Node, added.Path),
					humanize.IBytes(uint64(added.TotalBytes)), set.ID, humanize.IBytes(uint64(shardBytes)), humanize.IBytes(uint64(reservedBytes)))
			}
		}
	}
	return nil
}

// checkRedundancyPreserved refuses, without Force, a change that takes a working drive out of a set that is already degraded.
func (c *mapCommand) checkRedundancyPreserved() error {
	for _, set := range c.Health.AssessSets() {
		isReplaced := func(member clusterhealth.MemberHealth) bool { return c.change.Map.GetDrive(member.Drive) == nil }
		incompleteNodes := c.Health.ListMemberNames(set, func(member clusterhealth.MemberHealth) bool {
			return !isReplaced(member) && (!member.HasAllShards || !set.IsUnformed && !c.Health.Evidence.Confirms(member.Member))
		})
		if c.Force || set.CountMembers(func(member clusterhealth.MemberHealth) bool { return isReplaced(member) && member.HasAllShards }) == 0 {
			continue
		}
		if len(incompleteNodes) > 0 {
			return fmt.Errorf("this would discard a working drive, and set %d already lacks shards on %s; repair those "+
				"first, or add --force", set.ID, phrase.FormatList(incompleteNodes))
		}
		if count := set.Check.CountUnsalvagedExtents(); count > 0 {
			return fmt.Errorf("this would discard a working drive before set %d has copied the readable versions out of %s, "+
				"which waits while a drive is full, a run moves them, or a hold keeps all bodies; try again later, or add --force",
				set.ID, phrase.FormatCount(count, "unrecoverable extent"))
		}
	}
	return nil
}

func formatDriveName(m *clustermap.Map, node clustermap.NodeID, path string) string {
	return m.GetNode(node).Name + ":" + path
}

// findDrive resolves a drive ID or NODE:PATH. The result has the path at which the drive is now.
func (c *mapCommand) findDrive(name string) (clustermap.Drive, error) {
	m := c.change.Map
	for _, drive := range slices.Backward(m.Drives) { // a member may have the name of an older, retired or evicted node
		if drive.Path = c.Health.FindDrivePath(&drive); name == strconv.Itoa(int(drive.ID)) ||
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
	old, err := c.findDrive(c.Name)
	if err != nil {
		return err
	}
	sets := c.Health.AssessSets()
	setIndex := slices.IndexFunc(sets, func(set *clusterhealth.SetHealth) bool { return set.ID == old.Set })
	if setIndex < 0 {
		return fmt.Errorf("drive %s belongs to a retired pool", c.Name)
	}
	set := sets[setIndex]
	member := set.Members[slices.IndexFunc(set.Members, func(member clusterhealth.MemberHealth) bool { return member.Drive == old.ID })]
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
	markFounders(c.Health, m)
	return cmp.Or(c.checkReplacementSizes(), c.checkRedundancyPreserved())
}

// checkDriveReplaceable requires that set can rebuild the drive. Force gives up the shards of one that has failed.
func (c *mapCommand) checkDriveReplaceable(set *clusterhealth.SetHealth, old clusterhealth.MemberHealth) error {
	isHealthy := c.Health.NewSurvivalCheck()
	err := c.change.Map.CheckSetSurvives(set.ID, func(member clustermap.Member) bool {
		return member != old.Member && isHealthy(member)
	})
	if err != nil && set.HasQuorum && !old.IsWorking() {
		if c.Force {
			return nil
		}
		return fmt.Errorf("%w. Only if the failed drives are gone for good, --force gives up the bodies that they held", err)
	}
	return c.explainRefusal(err, c.change.Map.GetNode(old.Node).Name)
}

// selectSpareDrive returns the spare that Replacement names. The default is the drive at old's path, or any of its node.
func (c *mapCommand) selectSpareDrive(old clusterhealth.MemberHealth) (clustermap.NodeID, *clusterhealth.DriveReport) {
	if swapped := c.Health.FindSwappedDrive(old); swapped != nil && c.Replacement == "" {
		return old.Node, swapped
	}
	replacement := filepath.Clean(c.Replacement)
	for _, node := range c.change.Map.ListMemberNodes() {
		for _, spare := range c.Health.ListSpareDrives(node.ID) {
			if replacement == filepath.Clean(node.Name+":"+spare.Path) || node.ID == old.Node &&
				(c.Replacement == "" || replacement == filepath.Clean(spare.Path)) {
				return node.ID, &spare
			}
		}
	}
	return 0, nil
}
