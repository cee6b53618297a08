package exhaustion_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/devcluster"
)

const (
	smallDriveBytes = 256 << 20
	smallSSDBytes   = 128 << 20
	bodyBytes       = 400_000
	// writerCount batches enough small writes to fill a catalog in seconds.
	writerCount = 32
)

// readsAndDeletes is what a full cluster must still serve.
var readsAndDeletes = bench.Mix{bench.Get: 3, bench.GetVersion: 3, bench.Head: 1, bench.List: 1, bench.DeleteVersion: 1}

// generateKey returns a key of about 1,000 bytes that does not compress.
func generateKey() string {
	var key strings.Builder
	for key.Len() < 950 {
		key.WriteString(rand.Text())
	}
	return key.String()
}

// storeObjects stores maxCount objects, or fewer if the cluster answers 507, and returns their keys.
func (c *cluster) storeObjects(size, maxCount int) (keys []string) {
	c.t.Helper()
	body := make([]byte, size)
	var mutex sync.Mutex
	var writers errgroup.Group
	for range writerCount {
		writers.Go(func() error {
			conn := c.connect()
			defer conn.Close()
			for range maxCount / writerCount {
				key := generateKey()
				err := sendProbe(conn, http.MethodPut, key, body)
				if s3client.GetStatus(err) == http.StatusInsufficientStorage {
					return nil
				} else if err != nil {
					return err
				}
				mutex.Lock()
				keys = append(keys, key)
				mutex.Unlock()
			}
			return nil
		})
	}
	require.NoError(c.t, writers.Wait(), "after %d objects", len(keys))
	return keys
}

func (c *cluster) storeUntilFull(size int) []string {
	c.t.Helper()
	const maxCount = 1 << 20
	keys := c.storeObjects(size, maxCount)
	require.Less(c.t, len(keys), maxCount)
	require.Contains(c.t, c.MustRunCLI("status"), "answered with 507")
	c.t.Logf("full after %d objects of %d bytes", len(keys), size)
	return keys
}

func (c *cluster) deleteObjects(keys []string) {
	c.t.Helper()
	var deleters errgroup.Group
	for first := range writerCount {
		deleters.Go(func() (err error) {
			conn := c.connect()
			defer conn.Close()
			for index := first; index < len(keys) && err == nil; index += writerCount {
				err = sendProbe(conn, http.MethodDelete, keys[index], nil)
			}
			return err
		})
	}
	require.NoError(c.t, deleters.Wait())
}

func (c *cluster) fillVolumes(getVolume func(*devcluster.Node) *volume.Volume, freeShare float64) {
	c.t.Helper()
	for _, node := range c.Nodes {
		require.NoError(c.t, getVolume(node).Fill(freeShare))
	}
}

func TestFullPoolIsRebalancedAndRetired(t *testing.T) {
	for _, test := range []struct {
		name                     string
		driveBytes, catalogBytes int64
		fill                     func(*cluster)
	}{
		{"drives refuse writes", smallDriveBytes, 0, func(c *cluster) { c.storeUntilFull(bodyBytes) }},
		{"drives are 97% full", largeVolumeBytes, largeVolumeBytes, func(c *cluster) {
			c.storeObjects(bodyBytes, 256)
			c.fillVolumes(c.getDrive, 0.03)
		}},
		{"catalogs refuse writes", largeVolumeBytes, smallSSDBytes, func(c *cluster) {
			// A rebalance equalizes bytes. Among empty objects alone, each written body would displace thousands.
			for range 256 { // One at a time, because this SSD stages only 13 MB.
				require.NoError(c.t, c.sendProbe(http.MethodPut, generateKey(), make([]byte, bodyBytes)))
			}
			c.storeUntilFull(0)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startCluster(t, test.driveBytes, test.catalogBytes)
			test.fill(c)
			c.catalogBytes *= 4 // The new pool must hold every record, and the traffic's.
			c.driveBytes = max(c.driveBytes, 2*smallDriveBytes)
			c.addPool()
			stopTraffic := c.startTraffic(nil)
			c.completeMove("rebalance", "start")
			c.retireFirstPool()
			stopTraffic()
			c.RequireCleanAudit(c.session)
		})
	}
}

func TestFullClusterServesReadsAndDeletesAndRecoversByDeletes(t *testing.T) {
	for _, test := range []struct {
		name                     string
		driveBytes, catalogBytes int64
		fill                     func(*cluster) (keys []string)
		problemKind              string
	}{
		{"drives", smallDriveBytes, largeVolumeBytes, func(c *cluster) []string { return c.storeUntilFull(bodyBytes) }, "drive_full"},
		{"drives and then the catalogs on them", smallDriveBytes, 0, func(c *cluster) []string {
			return append(c.storeUntilFull(bodyBytes), c.storeUntilFull(0)...)
		}, "catalog_full"},
		{"catalogs", largeVolumeBytes, smallSSDBytes, func(c *cluster) []string { return c.storeUntilFull(0) }, "catalog_full"},
		{"drives to the last block by other files", smallDriveBytes, 0, func(c *cluster) []string {
			keys := c.storeUntilFull(bodyBytes)
			c.fillVolumes(c.getDrive, 0)
			return keys
		}, "drive_full"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startCluster(t, test.driveBytes, test.catalogBytes)
			stopTraffic := c.startTraffic(readsAndDeletes)
			keys := test.fill(c)
			c.waitForProblem(test.problemKind, `(?i)full|space|available`, `(?i)delete|add a pool|free`)
			stopTraffic()

			require.NoError(t, errors.Join(devcluster.KillNodes(c.Nodes...), c.StartNodes(t.Context(), c.Nodes...)))
			stopTraffic = c.startTraffic(readsAndDeletes)
			c.deleteObjects(keys)
			c.WaitUntilHealthy(conditionTimeout)
			stopTraffic()
			c.startTraffic(nil)()
			c.RequireCleanAudit(c.session)
		})
	}
}

func TestWritesAvoidOneDeviceThatOtherFilesHaveFilled(t *testing.T) {
	for kind, getVolume := range map[string]func(*cluster, *devcluster.Node) *volume.Volume{
		"drive_full": (*cluster).getDrive, "catalog_full": (*cluster).getSSD,
	} {
		t.Run(kind, func(t *testing.T) {
			c := startCluster(t, largeVolumeBytes, largeVolumeBytes)
			stopTraffic, full := c.startTraffic(nil), getVolume(c, c.Nodes[0])
			require.NoError(t, full.Fill(0))
			require.Len(t, c.storeObjects(bodyBytes, 2*writerCount), 2*writerCount)
			c.waitForProblem(kind, fmt.Sprint(full.Directory, "|", c.Nodes[0].Name), `(?i)delete|free|remove`)
			require.NoError(t, full.Release())
			c.WaitUntilHealthy(conditionTimeout)
			stopTraffic()
			require.NoError(t, c.Nodes[1].Kill()) // The audit then depends on the repair of what was written around.
			c.RequireCleanAudit(c.session)
		})
	}
}
