package cli

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/s3api"
)

func TestLimitsFitTheHost(t *testing.T) {
	options := serverOptions{Drives: []string{"drive"}, CacheBytes: 192 << 20}
	ample := options.computeLimits(hostLimits{65536, math.MaxUint64})
	require.Equal(t, serverLimits{
		softMemoryBytes: 896 << 20, cacheBytes: 192 << 20, maxConnections: 8192,
		connectionRemedy: ample.connectionRemedy,
		s3:               s3api.Limits{MaxRequests: 2048, MaxBufferBytes: 256 << 20},
	}, ample)

	fewDescriptors := options.computeLimits(hostLimits{1024, math.MaxUint64})
	require.Equal(t, 384, fewDescriptors.maxConnections)
	require.Equal(t, s3api.Limits{MaxRequests: 192, MaxBufferBytes: 256 << 20}, fewDescriptors.s3)
	require.Contains(t, fewDescriptors.connectionRemedy, "ulimit -n) from 1024")

	littleMemory := options.computeLimits(hostLimits{65536, 560 << 20})
	require.Equal(t, serverLimits{
		softMemoryBytes: 448 << 20, cacheBytes: 48 << 20, maxConnections: 2048,
		connectionRemedy: "raise the cgroup's memory limit from 560 to at least 1120 MiB, and restart the node",
		s3:               s3api.Limits{MaxRequests: 512, MaxBufferBytes: 64 << 20},
	}, littleMemory)
}

func TestDefaultCacheShrinksBeforeTheBudgetsOfClients(t *testing.T) {
	options := serverOptions{Drives: []string{"drive"}, CacheBytes: catalogserver.DefaultCacheBytes}
	const documentedBytes = 2 << 30
	for memoryBytes, expected := range map[uint64]struct{ cacheBytes, softMemoryBytes, maxConnections int64 }{
		documentedBytes: {768 << 20, 1472 << 20, 8192},
		1500 << 20:      {496 << 20, 1200 << 20, 8192},
		1120 << 20:      {192 << 20, 896 << 20, 8192},
		560 << 20:       {48 << 20, 448 << 20, 2048},
	} {
		limits := options.computeLimits(hostLimits{65536, memoryBytes})
		require.Equal(t, expected.cacheBytes, limits.cacheBytes)
		require.Equal(t, expected.softMemoryBytes, limits.softMemoryBytes)
		require.EqualValues(t, expected.maxConnections, limits.maxConnections)
	}
}

func TestMemoryLimitGrowsWithTheSettingsWithinTheCgroup(t *testing.T) {
	options := serverOptions{Drives: []string{"drive"}, CacheBytes: 192 << 20}
	for memoryBytes, expected := range map[uint64]int64{math.MaxUint64: 2896 << 20, 2000 << 20: 1600 << 20, 560 << 20: 448 << 20} {
		host := hostLimits{65536, memoryBytes}
		require.Equal(t, expected, options.computeLimits(host).computeSoftMemoryBytes(host, 200<<20))
	}
}

func TestMemoryHighOfAnyAncestorIsALimit(t *testing.T) {
	require.Equal(t, uint64(math.MaxUint64), readMemoryHigh(fstest.MapFS{}))
	require.EqualValues(t, 600_000_000, readMemoryHigh(fstest.MapFS{
		"proc/self/cgroup":                                    {Data: []byte("1:cpu:/other\n0::/a.slice/b.slice/c.service\n")},
		"sys/fs/cgroup/other/memory.high":                     {Data: []byte("1\n")},
		"sys/fs/cgroup/a.slice/memory.high":                   {Data: []byte("600000000\n")},
		"sys/fs/cgroup/a.slice/b.slice/memory.high":           {Data: []byte("max\n")},
		"sys/fs/cgroup/a.slice/b.slice/c.service/memory.high": {Data: []byte("900000000\n")},
	}))
}
