//go:build install

package install_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/encryption"
)

// ansibleSite runs the playbook on hosts that are overlays of this machine's root directory, which stays unchanged.
type ansibleSite struct {
	t         *testing.T
	directory string
	hosts     map[string]any
	variables map[string]any
}

func (s *ansibleSite) getRoot(index int) string { return fmt.Sprintf("%s/%d/root", s.directory, index) }

func getHostPort(index int) int { return 10000 + 2*index }

func (s *ansibleSite) addPool(pool string) {
	for range 3 {
		index, t := len(s.hosts), s.t
		root, layers := s.getRoot(index), filepath.Dir(s.getRoot(index))
		mountFilesystem(t, "tmpfs", layers, "tmpfs", 0, "")
		require.NoError(t, os.Mkdir(layers+"/upper", 0o755))
		require.NoError(t, os.Mkdir(layers+"/work", 0o755))
		mountFilesystem(t, "overlay", root, "overlay", 0, fmt.Sprintf("lowerdir=/,upperdir=%s/upper,workdir=%[1]s/work", layers))
		for _, shared := range []string{"/proc", "/dev", s.directory + "/transfers"} {
			mountFilesystem(t, shared, root+shared, "", syscall.MS_BIND, "")
		}
		mountFilesystem(t, t.TempDir(), root+"/mnt/disk1", "", syscall.MS_BIND, "")
		mustRunProgram(t, "cp", "testdata/systemctl", root+"/usr/local/bin/")
		t.Cleanup(func() {
			_, _ = runProgram("chroot", root, "/usr/local/bin/systemctl", "stop")
			if log, _ := os.ReadFile(root + "/var/log/poolstore.log"); t.Failed() {
				t.Logf("log of host %d:\n%s", index, getTail(string(log)))
			}
		})
		s.hosts[fmt.Sprint("host-", index)] = map[string]any{
			"poolstore_pool": pool, "poolstore_address": "127.0.0.1", "poolstore_port": getHostPort(index), "poolstore_peer_port": getHostPort(index) + 1,
			"ansible_python_interpreter": writeFile(t, layers+"/python", fmt.Sprintf(
				"#!/bin/sh\nPATH=/usr/local/bin:/usr/sbin:/usr/bin GOMAXPROCS=2 exec chroot %s /usr/bin/python3 \"$@\"\n", root)),
		}
	}
}

// runPlaybook applies overrides for one run.
func (s *ansibleSite) runPlaybook(overrides map[string]any, arguments ...string) (string, error) {
	variables := maps.Clone(s.variables)
	maps.Copy(variables, overrides)
	inventory, err := json.Marshal(map[string]any{"poolstore": map[string]any{"hosts": s.hosts, "vars": variables}})
	require.NoError(s.t, err)
	path := s.directory + "/inventory.json"
	require.NoError(s.t, os.WriteFile(path, inventory, 0o600))
	command := exec.Command("ansible-playbook", append(arguments, "--forks=6", "-i", path, "../../deploy/ansible/site.yml")...)
	// The other facts would probe the machine's hardware and network.
	command.Env = append(os.Environ(), "HOME="+s.directory, "LC_ALL=C.UTF-8", "ANSIBLE_GATHER_SUBSET=!all,!min,platform", "ANSIBLE_PIPELINING=true",
		"ANSIBLE_DISPLAY_SKIPPED_HOSTS=false", "ANSIBLE_REMOTE_TMP="+s.directory+"/transfers")
	output, err := command.CombinedOutput()
	return string(output), err
}

func (s *ansibleSite) mustRunPlaybook(arguments ...string) string {
	s.t.Helper()
	output, err := s.runPlaybook(nil, arguments...)
	require.NoError(s.t, err, output)
	return output
}

func (s *ansibleSite) listProcessIDs(hostCount int) (ids []string) {
	for index := range hostCount {
		ids = append(ids, mustRunProgram(s.t, "cat", s.getRoot(index)+"/run/poolstore.pid"))
	}
	return ids
}

func TestAnsibleRoleConvergesAndRestartsSafely(t *testing.T) {
	beginTest(t)
	archives, _ := filepath.Glob("../../dist/*-linux-" + runtime.GOARCH + ".tar.gz")
	require.Len(t, archives, 1)
	archive, err := filepath.Abs(archives[0])
	require.NoError(t, err)
	certificate, key := writeCertificate(t)
	rootKey, nextRootKey := encryption.GenerateRootKey(), encryption.GenerateRootKey()
	site := &ansibleSite{t: t, directory: t.TempDir(), hosts: map[string]any{}, variables: map[string]any{
		"ansible_connection": "local", "ansible_become": false, "poolstore_archive": archive, "poolstore_drives": []string{"/mnt/disk1"},
		"poolstore_cluster_secret": clusterSecret, "poolstore_access_key": accessKey, "poolstore_secret_key": secretKey, "poolstore_root_key": rootKey + "\r\n",
		"poolstore_tls_cert": certificate, "poolstore_tls_key": key, "poolstore_ca_cert": certificate, "poolstore_restart_timeout_seconds": 120,
		"poolstore_keys": []any{map[string]any{"id": "studio", "secret": "the-studio-secret", "buckets": []string{"one", "two"}}},
	}}
	require.NoError(t, os.Mkdir(site.directory+"/transfers", 0o700))
	requireFailure := func(overrides map[string]any, expectedText string) {
		t.Helper()
		output, err := site.runPlaybook(overrides)
		require.Error(t, err, output)
		require.Contains(t, output, expectedText)
	}
	site.addPool("pool-1")
	requireFailure(map[string]any{"poolstore_drives": []string{"/mnt/disk1", "/mnt/disk2"}}, "/mnt/disk2 is not a mount point")
	requireFailure(map[string]any{"poolstore_root_key": "a passphrase"}, "must be 32 bytes")
	require.NotRegexp(t, rootKey+"|"+clusterSecret+"|administrator.*s-secret|studio-secret", site.mustRunPlaybook("-vvv", "--diff"))
	require.NotRegexp(t, `changed=[1-9]`, site.mustRunPlaybook())
	requireFailure(map[string]any{"poolstore_cluster_secret": "another-secret-by-mistake"}, "set poolstore_previous_cluster_secret")
	for _, mistake := range []string{nextRootKey, ""} {
		requireFailure(map[string]any{"poolstore_root_key": mistake}, "set the old one as poolstore_previous_root_key")
	}

	session := loadVersions(t, func(network, _ string) (connection net.Conn, err error) {
		for _, index := range rand.Perm(3) {
			if connection, err = tls.Dial(network, fmt.Sprint("127.0.0.1:", getHostPort(index)), &tls.Config{InsecureSkipVerify: true}); err == nil {
				break
			}
		}
		return connection, err
	})
	traffic, firstIDs := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 50}), site.listProcessIDs(3)
	site.addPool("pool-2")
	site.mustRunPlaybook()
	require.Equal(t, firstIDs, site.listProcessIDs(3), "adding a pool restarts nothing")
	runCLI := func(arguments ...string) string {
		return mustRunProgram(t, "chroot", append([]string{site.getRoot(4), "/usr/local/sbin/poolstore-admin"}, arguments...)...)
	}
	require.Contains(t, runCLI("pool", "list"), "pool-2")

	// The sets are 2+1, so no node of pool-1 may restart while another is down.
	site.variables["poolstore_config"] = map[string]any{"cache-size": "64MiB"}
	site.variables["poolstore_cluster_secret"], site.variables["poolstore_previous_cluster_secret"] = "the-rotated-cluster-secret", clusterSecret
	site.variables["poolstore_root_key"], site.variables["poolstore_previous_root_key"] = nextRootKey, rootKey
	mustRunProgram(t, "chroot", site.getRoot(2), "/usr/local/bin/systemctl", "stop")
	output, err := site.runPlaybook(map[string]any{"poolstore_restart_timeout_seconds": 4}, "--limit=host-0,host-1")
	require.Error(t, err, output)
	require.Contains(t, output, "do not stop host-0 now")
	require.Equal(t, firstIDs, site.listProcessIDs(3))

	runCLI("encryption", "rotate") // under the old key, because no node has read the new one
	requireFailure(map[string]any{"poolstore_previous_root_key": ""}, "previous-root.key is still needed")

	site.mustRunPlaybook()
	for index, id := range site.listProcessIDs(3) {
		require.NotEqual(t, firstIDs[index], id, "the restart must outlive the failed run")
	}
	delete(site.variables, "poolstore_previous_root_key")
	requireFailure(nil, "previous-root.key is still needed")
	rotateRootKey(t, runCLI)
	site.mustRunPlaybook()
	require.NoFileExists(t, site.getRoot(0)+"/etc/poolstore/previous-root.key")
	require.Zero(t, traffic.Stop().RefusalCount)
	requireCleanAudit(t, session)
	require.NotRegexp(t, `changed=[1-9]`, site.mustRunPlaybook("--check"))
}
