//go:build unix

package replica

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc"
)

type staticDirectory struct{ clustermap.Map }

func (d *staticDirectory) GetMap() *clustermap.Map { return &d.Map }
func (*staticDirectory) RequestRefresh()           {}

// discardingMachine ignores its commands, so that only the runtime is measured.
type discardingMachine struct{ chainMachine }

func (m *discardingMachine) Apply(_ []Command, lastIndex uint64) error {
	return m.chainMachine.Apply(nil, lastIndex)
}

// startRealGroup runs five voters in this process, over TLS and on the disk of the temporary directory.
func startRealGroup(b *testing.B) (leader *Group) {
	network, err := rpc.NewSecureNetwork("secret of the benchmark's own cluster")
	require.NoError(b, err)
	voters, directory, transports := []nodeID{1, 2, 3, 4, 5}, &staticDirectory{}, map[nodeID]*rpc.Transport{}
	for _, node := range voters {
		transports[node], err = rpc.NewTransport(rpc.Config{Network: network, ListenAddress: "127.0.0.1:0"})
		require.NoError(b, err)
		directory.Nodes = append(directory.Nodes, clustermap.Node{ID: node, Address: transports[node].GetAddress()})
	}
	for _, node := range slices.Backward(voters) {
		transports[node].SetIdentity("benchmark", node, directory)
		disk, err := drive.NewOSFS(b.TempDir())
		require.NoError(b, err)
		group, err := NewHost(HostConfig{Transport: transports[node]}).StartGroup(GroupConfig{
			Node: node, FS: disk, Directory: "log", StateMachine: &discardingMachine{chainMachine{fs: disk}},
			MayBootstrap: true, GetFormat: func() clustermap.FormatVersion { return clustermap.NewestFormatVersion },
			GetVoters: func() []nodeID { return voters },
		})
		require.NoError(b, err)
		b.Cleanup(func() {
			assert.NoError(b, group.Close())
			assert.NoError(b, transports[node].Close())
		})
		leader = group
	}
	require.Eventually(b, leader.IsLeader, 10*time.Second, time.Millisecond)
	return leader
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOpenLoop offers a fixed load, one millisecond of it per iteration, and
// reports the cores that all five voters use together.
func BenchmarkOpenLoop(b *testing.B) {
	small, large := make([]byte, 200), make([]byte, 250_000)
	for _, load := range []struct{ proposals, megabytes, barriers int }{ // per second
		{1000, 0, 0}, {3000, 0, 0}, {40_000, 0, 0}, {0, 0, 40_000}, {40_000, 50, 40_000}, {400_000, 0, 0},
	} {
		b.Run(fmt.Sprintf("%+v", load), func(b *testing.B) {
			leader := startRealGroup(b)
			var mutex sync.Mutex
			var latencies []time.Duration
			var pending sync.WaitGroup
			start, startCPU := time.Now(), getProcessCPUTime(b)
			for i := 0; b.Loop(); i++ {
				dueTime := start.Add(time.Duration(i) * time.Millisecond)
				time.Sleep(time.Until(dueTime))
				finish := func(_ any, err error) {
					assert.NoError(b, err)
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, time.Since(dueTime))
					pending.Done()
				}
				pending.Add((load.proposals + load.barriers) / 1000)
				for range load.proposals / 1000 {
					leader.ProposeAsync(small, finish)
				}
				for range load.barriers / 1000 {
					leader.ReadBarrierAsync(func(err error) { finish(nil, err) })
				}
				if load.megabytes > 0 && i%(len(large)/1000/load.megabytes) == 0 {
					pending.Add(1)
					leader.ProposeAsync(large, finish)
				}
			}
			pending.Wait()
			b.ReportMetric(float64(getProcessCPUTime(b)-startCPU)/float64(time.Since(start)), "cores")
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

func BenchmarkIdle(b *testing.B) {
	startRealGroup(b)
	startCPU := getProcessCPUTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*float64(getProcessCPUTime(b)-startCPU)/float64(b.Elapsed())/5, "%core/voter")
}
