package extent

import (
	"flag"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// seedCount is the number of seeds for runRandomFaults.
var seedCount = flag.Int("seeds", 20, "number of seeds of the random fault test")

// driveFaults are the ways in which member 1 can fail.
var driveFaults = map[string]func(*testCluster){
	"crash":      func(c *testCluster) { c.Crash(getAddress(1)) },
	"pause":      func(c *testCluster) { c.Pause(getAddress(1)) },
	"power loss": func(c *testCluster) { c.cutPower(1, nil) },
	"I/O error":  func(c *testCluster) { c.drives[1].FailOperations() },
	"slow disk":  func(c *testCluster) { c.drives[1].SetFaultHook(stallWrites) },
}

// stallWrites is a fault hook that delays each write by 5 s.
func stallWrites(operation drivetest.Operation, _ string) error {
	if operation == drivetest.OperationWrite {
		time.Sleep(5 * time.Second)
	}
	return nil
}

// restartEmpty restarts a member with an empty drive, and an empty SSD if it has one.
func (c *testCluster) restartEmpty(member int) {
	if c.ssds[member] != nil {
		c.ssds[member] = drivetest.NewFS()
	}
	c.restartMember(member, drivetest.NewFS())
}

// cutPower restarts a member. random decides which unsynced writes survive; with nil, none does.
func (c *testCluster) cutPower(member int, random *rand.Rand) {
	c.Crash(getAddress(member))
	if c.ssds[member] != nil {
		c.ssds[member] = c.ssds[member].CrashClone(random)
	}
	c.restartMember(member, c.drives[member].CrashClone(random))
}

// setFaultHooks sets hook on every drive.
func (c *testCluster) setFaultHooks(hook drivetest.FaultHook) {
	for _, disk := range c.drives {
		disk.SetFaultHook(hook)
	}
}

// failShardOperations uses ENOSPC, which does not take the drive out of service.
func (c *testCluster) failShardOperations(member int, failing drivetest.Operation) {
	c.drives[member].SetFaultHook(func(operation drivetest.Operation, name string) error {
		if operation == failing && strings.HasPrefix(name, format.ShardsDirectory) {
			return syscall.ENOSPC
		}
		return nil
	})
}

// runRandomFaults injects the faults of seed while the writers run, and then checks every committed body.
func (c *testCluster) runRandomFaults(seed uint64, startWriters func(*testCluster, uint64) (stop func())) {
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
	c.Crash(c.getWriterAddress())
	c.SetConditions(rpctest.Conditions{})
	for member := range c.drives {
		c.cutPower(member, random)
	}
	for range 2 {
		for _, member := range random.Perm(len(c.drives))[:2] {
			c.restartEmpty(member)
		}
		awaitReconnection()
		c.requireSoundInventory()
		c.requireBodies(c.reader)
		c.requireRepair(RepairEnds)
		require.Zero(c.test, c.requireRepair(RepairAll), "a repair of the ends left damage")
	}
	require.NotEmpty(c.test, c.bodies)
}

func injectRandomFault(c *testCluster, random *rand.Rand) {
	defer c.Heal()
	switch member := random.IntN(len(c.drives)); random.IntN(5) {
	case 0:
		c.cutPower(member, random)
	case 1:
		c.Pause(getAddress(member))
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
	case 2:
		c.ResetConnections(c.getWriterAddress())
	case 3:
		// The writer's delayed appends reach a drive that repair could not fence.
		c.Pause(c.getWriterAddress())
		c.Block(getAddress(len(c.drives)+1), getAddress(member))
		_, _ = c.repairExtents(RepairEnds)
	case 4:
		c.Pause(c.getWriterAddress())
		_, _ = c.repairExtents(RepairEnds)
	}
}
