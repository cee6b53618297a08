package extenttest

import (
	"flag"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// SeedCount is the number of seeds for RunRandomFaults.
var SeedCount = flag.Int("seeds", 20, "number of seeds of the random fault test")

// DriveFaults are the ways in which member 1 can fail.
var DriveFaults = map[string]func(*Cluster){
	"crash":      func(c *Cluster) { c.Crash(GetAddress(1)) },
	"pause":      func(c *Cluster) { c.Pause(GetAddress(1)) },
	"power loss": func(c *Cluster) { c.CutPower(1, nil) },
	"I/O error":  func(c *Cluster) { c.Drives[1].FailOperations() },
	"slow disk":  func(c *Cluster) { c.Drives[1].SetFaultHook(StallWrites) },
}

// StallWrites is a fault hook that delays each write by 5 s.
func StallWrites(operation drivetest.Operation, _ string) error {
	if operation == drivetest.OperationWrite {
		time.Sleep(5 * time.Second)
	}
	return nil
}

// RestartEmpty restarts a member with an empty drive, and an empty SSD if it has one.
func (c *Cluster) RestartEmpty(member int) {
	if c.Ssds[member] != nil {
		c.Ssds[member] = drivetest.NewFS()
	}
	c.RestartMember(member, drivetest.NewFS())
}

// CutPower restarts a member. random decides which unsynced writes survive; with nil, none does.
func (c *Cluster) CutPower(member int, random *rand.Rand) {
	c.Crash(GetAddress(member))
	if c.Ssds[member] != nil {
		c.Ssds[member] = c.Ssds[member].CrashClone(random)
	}
	c.RestartMember(member, c.Drives[member].CrashClone(random))
}

// SetFaultHooks sets hook on every drive.
func (c *Cluster) SetFaultHooks(hook drivetest.FaultHook) {
	for _, disk := range c.Drives {
		disk.SetFaultHook(hook)
	}
}

// FailShardOperations uses ENOSPC, which does not take the drive out of service.
func (c *Cluster) FailShardOperations(member int, failing drivetest.Operation) {
	c.Drives[member].SetFaultHook(func(operation drivetest.Operation, name string) error {
		if operation == failing && strings.HasPrefix(name, format.ShardsDirectory) {
			return syscall.ENOSPC
		}
		return nil
	})
}

// RunRandomFaults injects the faults of seed while the writers run, and then checks every committed body.
func (c *Cluster) RunRandomFaults(seed uint64, startWriters func(*Cluster, uint64) (stop func())) {
	random := rand.New(rand.NewPCG(seed, 0))
	c.SetConditions(
		rpctest.Conditions{Jitter: 20 * time.Millisecond, DuplicateMessages: 0.1, DuplicateRequests: 0.01},
	)
	stopWriters := startWriters(c, seed)
	for range 12 {
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		injectRandomFault(c, random)
	}
	stopWriters()
	c.Crash(c.GetWriterAddress())
	c.SetConditions(rpctest.Conditions{})
	for member := range c.Drives {
		c.CutPower(member, random)
	}
	for range 2 {
		for _, member := range random.Perm(len(c.Drives))[:2] {
			c.RestartEmpty(member)
		}
		AwaitReconnection()
		c.requireSoundInventory()
		c.RequireBodies(c.Reader)
		c.RequireRepair(rebuild.RepairEnds)
		require.Zero(c.Test, c.RequireRepair(rebuild.RepairAll), "a repair of the ends left damage")
	}
	require.NotEmpty(c.Test, c.Bodies)
}

func injectRandomFault(c *Cluster, random *rand.Rand) {
	defer c.Heal()
	switch member := random.IntN(len(c.Drives)); random.IntN(5) {
	case 0:
		c.CutPower(member, random)
	case 1:
		c.Pause(GetAddress(member))
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
	case 2:
		c.ResetConnections(c.GetWriterAddress())
	case 3:
		// The writer's delayed appends reach a drive that repair could not fence.
		c.Pause(c.GetWriterAddress())
		c.Block(GetAddress(len(c.Drives)+1), GetAddress(member))
		_, _ = c.RepairExtents(rebuild.RepairEnds)
	case 4:
		c.Pause(c.GetWriterAddress())
		_, _ = c.RepairExtents(rebuild.RepairEnds)
	}
}
