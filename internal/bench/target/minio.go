package target

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/s3client"
)

const peerStartTimeout = 2 * time.Minute

// minIO is a MinIO cluster, tuned for moves. Changing its pools restarts every node.
type minIO struct {
	processGroup
	config Config
	pools  [][]Node
}

func generateCredentials() bench.Credentials {
	return bench.Credentials{AccessKey: rand.Text()[:20], SecretKey: rand.Text()}
}

func startMinIO(ctx context.Context, config Config) (Cluster, error) {
	m := &minIO{config: config, processGroup: processGroup{credentials: generateCredentials()}}
	for range config.Pools {
		m.appendPool()
	}
	if err := m.restart(ctx); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

func (m *minIO) appendPool() {
	nodes, directory := make([]Node, m.config.Nodes), m.config.Directory
	if len(m.pools) < len(m.config.PoolDirectories) {
		directory = m.config.PoolDirectories[len(m.pools)]
	}
	for index := range nodes {
		number := len(m.pools)*m.config.Nodes + index
		name := fmt.Sprintf("minio-%d", number+1)
		nodes[index] = Node{
			Name: name, Pool: fmt.Sprintf("pool-%d", len(m.pools)+1),
			Endpoint: fmt.Sprintf("127.0.0.1:%d", m.config.BasePort+number), Drives: []string{filepath.Join(directory, name)},
		}
	}
	m.pools = append(m.pools, nodes)
}

func (m *minIO) restart(ctx context.Context) error {
	settings := "version: v2\npools:\n"
	for _, nodes := range m.pools {
		settings += fmt.Sprintf("  - set-drive-count: %d\n    args:\n", m.config.SetSize)
		for _, node := range nodes {
			settings += fmt.Sprintf("      - %q\n", "http://"+node.Endpoint+node.Drives[0])
		}
	}
	path := filepath.Join(m.config.Directory, "config.yaml")
	if err := errors.Join(
		m.Close(), os.MkdirAll(m.config.Directory, 0o755), os.WriteFile(path, []byte(settings), 0o600),
	); err != nil {
		return err
	}
	for _, node := range slices.Concat(m.pools...) {
		command := exec.Command(cmp.Or(m.config.Binary, "minio"), "server", "--config", path, "--address", node.Endpoint,
			"--certs-dir", filepath.Join(m.config.Directory, "certs"))
		command.Env = []string{
			"MINIO_ROOT_USER=" + m.credentials.AccessKey,
			"MINIO_ROOT_PASSWORD=" + m.credentials.SecretKey,
			"MINIO_UPDATE=off",
			"MINIO_BROWSER=off",
			"MINIO_CI_CD=1",
			"MINIO_STORAGE_CLASS_STANDARD=EC:" + strconv.Itoa(m.config.Parity),
			"_MINIO_SERVER_LOCAL=" + node.Endpoint,
			"_MINIO_DECOMMISSION_WORKERS=128",
			"_MINIO_REBALANCE_WORKERS=128",
		}
		if err := m.startProcess(node, filepath.Join(m.config.Directory, node.Name+".log"), command); err != nil {
			return err
		}
	}
	return waitUntilWritable(ctx, m)
}

// waitUntilWritable stores an object through every endpoint: the peers refuse
// writes for some time after they report that they are ready.
func waitUntilWritable(ctx context.Context, cluster Cluster) error {
	for _, address := range ListEndpoints(cluster, "") {
		conn := s3client.NewConn(s3client.Endpoint{Address: address}, cluster.GetCredentials(), 10*time.Second)
		err := RetryUntil(ctx, peerStartTimeout, func() error {
			_, bucketErr := conn.Exchange(s3client.Request{Method: http.MethodPut, Bucket: "readiness"}, "")
			for range 16 { // Several keys, to reach every pool.
				if _, err := conn.Exchange(
					s3client.Request{Method: http.MethodPut, Bucket: "readiness", Key: rand.Text()}, "probe",
				); err != nil {
					return errors.Join(bucketErr, err)
				}
			}
			return nil
		})
		conn.Close()
		if err != nil {
			return fmt.Errorf("%s accepts no writes: %w", address, err)
		}
	}
	return nil
}

func (m *minIO) AddPool(ctx context.Context) error {
	m.appendPool()
	return m.restart(ctx)
}

func (m *minIO) StopPool(ctx context.Context, pool string) error {
	m.pools = slices.DeleteFunc(m.pools, func(nodes []Node) bool { return nodes[0].Pool == pool })
	return m.restart(ctx)
}

// minIOPool is an element of the admin API's pool list.
type minIOPool struct {
	CmdLine          string
	DecommissionInfo struct {
		Complete, Failed                                                        bool
		ObjectsDecommissioned, ObjectsDecommissionedFailed, BytesDecommissioned int64
	}
}

func (m *minIO) callAdminAPI(method, name string, query ...s3client.Field) ([]byte, error) {
	conn := s3client.NewConn(s3client.Endpoint{Address: m.nodes[0].Endpoint}, m.credentials, time.Minute)
	defer conn.Close()
	return conn.Exchange(s3client.Request{Method: method, Bucket: "minio", Key: "admin/v3/" + name, Query: query}, "")
}

func (m *minIO) getPool(name string) (minIOPool, error) {
	index := slices.IndexFunc(m.pools, func(nodes []Node) bool { return nodes[0].Pool == name })
	document, err := m.callAdminAPI(http.MethodGet, "pools/list")
	var pools []minIOPool
	if err == nil {
		err = json.Unmarshal(document, &pools)
	}
	if index < 0 || index >= len(pools) {
		return minIOPool{}, errors.Join(fmt.Errorf("no status for %s", name), err)
	}
	return pools[index], err
}

func (m *minIO) StartMove(_ context.Context, move Move) error {
	if move.Pool == "" {
		if len(m.config.PoolDirectories) < len(m.pools) {
			return fmt.Errorf("MinIO rebalances by free space, so --minio-pool-dirs must name %d filesystems: %w",
				len(m.pools), errors.ErrUnsupported)
		}
		_, err := m.callAdminAPI(http.MethodPost, "rebalance/start")
		return err
	}
	pool, err := m.getPool(move.Pool)
	if err == nil {
		_, err = m.callAdminAPI(http.MethodPost, "pools/decommission", s3client.Field{Name: "pool", Value: pool.CmdLine})
	}
	return err
}

func (m *minIO) getRebalanceStatus() (MoveStatus, error) {
	var rebalance struct {
		Pools []struct {
			Status   string
			Progress struct{ Versions, Bytes int64 }
		}
	}
	document, err := m.callAdminAPI(http.MethodGet, "rebalance/status")
	if err == nil {
		err = json.Unmarshal(document, &rebalance)
	}
	status := MoveStatus{State: "completed"}
	for _, pool := range rebalance.Pools {
		status.MovedVersions += pool.Progress.Versions
		// Unlike a decommission, a rebalance counts parity.
		status.MovedBytes += pool.Progress.Bytes * int64(m.config.SetSize-m.config.Parity) / int64(m.config.SetSize)
		if pool.Status == "Failed" || pool.Status == "Stopped" {
			status.State = "failed"
		} else if pool.Status == "Started" && status.State != "failed" {
			status.State = "running"
		}
	}
	return status, err
}

func (m *minIO) GetMoveStatus(_ context.Context, move Move) (MoveStatus, error) {
	if move.Pool == "" {
		return m.getRebalanceStatus()
	}
	pool, err := m.getPool(move.Pool)
	info := pool.DecommissionInfo
	status := MoveStatus{
		State: "running", MovedVersions: info.ObjectsDecommissioned, MovedBytes: info.BytesDecommissioned,
		FailedVersions: info.ObjectsDecommissionedFailed,
	}
	if info.Complete {
		status.State = "completed"
	} else if info.Failed {
		status.State = "failed"
	}
	return status, err
}
