//go:build install

package install_test

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/poolstore/poolstore/test/harness"
)

const (
	apiServerURL, apiToken = "https://127.0.0.1:6443", "test-token"
	namespacePath          = "/api/v1/namespaces/storage"
)

// httpClient accepts any certificate, as a kubelet's probes do.
var httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}

type object = map[string]any

// callAPI sends body, and decodes the response into reply. Either may be nil.
func callAPI(method, path string, body, reply any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequest(method, apiServerURL+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+apiToken)
	if request.Header.Set("Content-Type", "application/json"); method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("%s %s: %s", method, path, content)
	case err != nil || reply == nil:
		return err
	}
	return json.Unmarshal(content, reply)
}

// startControlPlane runs etcd, the API server and the workload controllers, and returns a kubeconfig file.
// Its namespace enforces the restricted Pod Security Standard.
func startControlPlane(t *testing.T) string {
	directory := t.TempDir()
	certificate, key := writeCertificate(t)
	startDaemon(t, "etcd", "--data-dir="+directory+"/etcd", "--unsafe-no-fsync", "--listen-peer-urls=http://127.0.0.1:2380",
		"--listen-client-urls=http://127.0.0.1:2379", "--advertise-client-urls=http://127.0.0.1:2379")
	startDaemon(t, "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1",
		"--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.96.0.0/24", "--tls-cert-file="+certificate, "--tls-private-key-file="+key,
		"--service-account-issuer="+apiServerURL, "--service-account-key-file="+certificate, "--service-account-signing-key-file="+key,
		"--authorization-mode=RBAC", "--token-auth-file="+writeFile(t, directory+"/tokens", apiToken+",test,1,system:masters\n"))
	harness.WaitUntil(t, waitTimeout, "the API server is ready", func() error { return callAPI(http.MethodGet, "/readyz", nil, nil) })
	harness.WaitUntil(t, waitTimeout, "the namespace is created", func() error {
		return callAPI(http.MethodPost, "/api/v1/namespaces",
			object{"metadata": object{"name": "storage", "labels": object{"pod-security.kubernetes.io/enforce": "restricted"}}}, nil)
	})
	kubeconfig := writeFile(t, directory+"/kubeconfig", fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: test,
		clusters: [{name: test, cluster: {server: %q, certificate-authority: %q}}], users: [{name: test, user: {token: %q}}],
		contexts: [{name: test, context: {cluster: test, user: test, namespace: storage}}]}`, apiServerURL, certificate, apiToken))
	startDaemon(t, "kube-controller-manager", "--kubeconfig="+kubeconfig, "--leader-elect=false", "--secure-port=0",
		"--controllers=statefulset,job,disruption,garbagecollector,serviceaccount")
	return kubeconfig
}
