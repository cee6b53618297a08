//go:build install

package install_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/encryption"
)

const chartDirectory = "../../deploy/helm/poolstore"

func TestChartRefusesInvalidValues(t *testing.T) {
	beginTest(t)
	const image = "--set=image.repository=poolstore,image.tag=test"
	mustRunProgram(t, "helm", "lint", "--strict", chartDirectory, image)
	require.NotContains(t, mustRunProgram(t, "helm", "template", chartDirectory, image,
		`--set-json=pools=[{"name":"a","nodes":3,"topologyKey":""}]`), "podAntiAffinity")
	for pools, expectedError := range map[string]string{
		`{"name":"a","nodes":3},{"name":"a","nodes":3}`:        "a is listed twice",
		`{"name":"a","nodes":4,"setSize":3}`:                   "divide its number of drives",
		`{"name":"a","nodes":3,"setsize":3}`:                   "setsize",
		`{"name":"a","nodes":3,"config":{"Drives":["/a"]}}`:    "which the chart sets",
		`{"name":"` + strings.Repeat("a", 40) + `","nodes":3}`: "exceeds 52 characters",
	} {
		_, err := runProgram("helm", "template", chartDirectory, image, "--set-json=pools=["+pools+"]")
		require.ErrorContains(t, err, expectedError)
	}
}

func TestChartInstallsRollsOutAndRetiresAPool(t *testing.T) {
	beginTest(t)
	const (
		firstPool  = `{"name":"pool-1","nodes":3,"drives":{"count":2},"catalog":{"size":"1Gi"},"auditLog":{"size":"5Gi"}}`
		secondPool = `{"name":"pool-2","nodes":4,"setSize":4,"parity":1}`
		bothPools  = firstPool + "," + secondPool
	)
	kubeconfig, k := startControlPlane(t), startKubelet(t)
	certificatePath, keyPath := writeCertificate(t, "poolstore.storage.svc", "*.poolstore-nodes.storage.svc")
	certificate, _ := os.ReadFile(certificatePath)
	key, _ := os.ReadFile(keyPath)
	for name, data := range map[string]object{
		"poolstore": {"cluster-secret": clusterSecret, "access-key": accessKey, "secret-key": secretKey},
		"root-keys": {"root-key": encryption.GenerateRootKey(), "next-key": encryption.GenerateRootKey()},
		"tls":       {"tls.crt": string(certificate), "ca.crt": string(certificate), "tls.key": string(key)},
	} {
		require.NoError(t, callAPI(http.MethodPost, namespacePath+"/secrets", object{"metadata": object{"name": name}, "stringData": data}, nil))
	}
	upgradeRelease := func(pools string, arguments ...string) error {
		_, err := runProgram("helm", append([]string{"upgrade", "--install", "poolstore", chartDirectory, "--kubeconfig=" + kubeconfig,
			"--wait", "--wait-for-jobs", "--timeout=" + waitTimeout.String(), "--set-json=pools=[" + pools + "]",
			"--set=image.repository=poolstore,image.tag=test,tlsSecretName=tls,encryption.secretName=root-keys"}, arguments...)...)
		return err
	}
	runCLI := func(arguments ...string) string {
		pod := k.listEndpoints()[0]
		output, err := k.newCommand(pod, pod.Spec.Containers[0], append([]string{"/usr/bin/poolstore"}, arguments...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	listRunningPods := func(prefix string) []*runningPod {
		return k.listPods(func(pod *runningPod) bool {
			return pod.isRunning.Load() && strings.HasPrefix(pod.Metadata.Name, "poolstore-"+prefix)
		})
	}

	require.NoError(t, upgradeRelease(firstPool))
	session, firstPods := loadVersions(t, k.dialService), listRunningPods("pool-1")
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 50})
	require.NoError(t, upgradeRelease(bothPools))
	require.Equal(t, firstPods, listRunningPods("pool-1"), "adding a pool restarts nothing")
	require.ErrorContains(t, upgradeRelease(secondPool), "pool-1 is missing")
	require.ErrorContains(t, upgradeRelease(strings.Replace(bothPools, `"count":2`, `"count":1`, 1)), "cannot change to")
	require.ErrorContains(t, upgradeRelease(bothPools, "--set=encryption.rootKey=next-key"), "name it in previousRootKey")
	require.ErrorContains(t, upgradeRelease(bothPools, "--set=encryption.secretName="), "keep secretName")

	// The sets are 2+1, so the rollout must stop no pod of pool-1 while another is down.
	const newConfig = "--set=poolDefaults.config.cache-size=64MiB,encryption.rootKey=next-key,encryption.previousRootKey=root-key"
	k.heldPod.Store("poolstore-pool-1-0")
	require.NoError(t, callAPI(http.MethodDelete, namespacePath+"/pods/poolstore-pool-1-0", object{}, nil))
	require.Eventually(t, func() bool { return len(listRunningPods("pool-1")) == 2 }, waitTimeout, pollInterval)
	lastPod, upgraded := listRunningPods("pool-1-2")[0], make(chan error, 1)
	go func() { upgraded <- upgradeRelease(bothPools, newConfig) }()
	require.Eventually(t, lastPod.isTerminating.Load, waitTimeout, pollInterval)
	require.Never(t, func() bool { return !lastPod.isRunning.Load() }, 5*time.Second, pollInterval)
	_, err := runProgram("helm", "template", "poolstore", chartDirectory, "--kubeconfig="+kubeconfig, "--dry-run=server", "--set-json=pools=["+bothPools+"]",
		"--set=image.repository=poolstore,image.tag=test,encryption.secretName=root-keys,encryption.rootKey=next-key")
	require.ErrorContains(t, err, "keep it in previousRootKey")
	k.heldPod.Store("")
	require.NoError(t, <-upgraded)
	for _, pod := range firstPods {
		require.False(t, pod.isRunning.Load(), pod.Metadata.Name)
	}

	rotateRootKey(t, runCLI)
	runCLI("decommission", "start", "pool-1", "--wait")
	runCLI("pool", "remove", "pool-1")
	secondPods := listRunningPods("pool-2")
	require.NoError(t, upgradeRelease(secondPool, newConfig, "--set=removedPools={pool-1}"))
	require.Eventually(t, func() bool { return len(listRunningPods("pool-1")) == 0 }, waitTimeout, pollInterval)
	require.Equal(t, secondPods, listRunningPods("pool-2"), "removing a pool restarts nothing")
	require.NoError(t, upgradeRelease(secondPool, newConfig, "--set=removedPools={pool-1},encryption.previousRootKey="))
	result := traffic.Stop()
	t.Log("client errors:", result.Err())
	require.Zero(t, result.RefusalCount)
	requireCleanAudit(t, session)
}
