//go:build install

// Package install_test tests what deploy/ ships, with the real tools. `make test-install` builds dist/,
// and runs the tests in network, mount and PID namespaces of their own.
package install_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 200 * time.Millisecond

	clusterSecret, accessKey, secretKey = "the-secret-of-this-cluster", "administrator", "the-administrator's-secret"
)

func TestMain(m *testing.M) { harness.RunMain(m) }

var enableLoopback = sync.OnceValue(exec.Command("ip", "link", "set", "lo", "up").Run)

// beginTest keeps the tests' mounts and fixed ports off the machine itself.
func beginTest(t *testing.T) {
	require.Equal(t, 1, os.Getpid(), "run these tests with `make test-install`")
	require.NoError(t, enableLoopback())
	t.Parallel()
}

func runProgram(name string, arguments ...string) (string, error) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s %s: %w\n%s", name, strings.Join(arguments, " "), err, output)
	}
	return string(output), err
}

func mustRunProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := runProgram(name, arguments...)
	require.NoError(t, err)
	return output
}

// startDaemon runs a program until the test ends.
func startDaemon(t *testing.T, name string, arguments ...string) {
	var output strings.Builder
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() {
			t.Logf("log of %s:\n%s", name, getTail(output.String()))
		}
	})
}

func getTail(text string) string { return text[max(0, len(text)-2000):] }

func writeFile(t *testing.T, path, content string) string {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o755))
	return path
}

func mountFilesystem(t *testing.T, source, target, filesystem string, flags uintptr, options string) {
	require.NoError(t, os.MkdirAll(target, 0o755))
	require.NoError(t, syscall.Mount(source, target, filesystem, flags, options))
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(target, syscall.MNT_DETACH)) })
}

// writeCertificate writes a self-signed certificate for 127.0.0.1 and names, and its key.
func writeCertificate(t *testing.T, names ...string) (certificatePath, keyPath string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Minute), NotAfter: time.Now().AddDate(1, 0, 0),
		DNSNames: names, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	directory := t.TempDir()
	return writeFile(t, directory+"/tls.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))),
		writeFile(t, directory+"/tls.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
}

// loadVersions stores versions through the connections of dial, which stands in for a load balancer.
func loadVersions(t *testing.T, dial func(network, address string) (net.Conn, error)) *bench.Session {
	session, err := bench.Open(bench.Config{Endpoints: []string{"127.0.0.1:1"}, Dial: dial, Directory: t.TempDir(), Seed: 1,
		Credentials: bench.Credentials{AccessKey: accessKey, SecretKey: secretKey}, Workload: bench.Small(), Connections: 8})
	require.NoError(t, err)
	require.NoError(t, session.CreateBucket(t.Context()))
	result, err := session.Load(t.Context(), 500)
	require.NoError(t, err)
	require.NoError(t, result.Err())
	require.NoError(t, session.Snapshot(t.Context()))
	return session
}

func requireCleanAudit(t *testing.T, session *bench.Session) {
	report, err := session.Audit(t.Context(), bench.AuditOptions{Linearizability: true})
	require.NoError(t, err)
	require.NoError(t, report.Err())
}

// rotateRootKey needs a cluster that has encrypted every body, and whose nodes have just got a new root key.
func rotateRootKey(t *testing.T, runCLI func(arguments ...string) string) {
	require.Regexp(t, `pool-1 +[1-9][\d,]* +\S+ \S+ +0 `, runCLI("encryption", "status"), "encrypted, and no plain versions")
	runCLI("encryption", "rotate")
	harness.WaitUntil(t, waitTimeout, "the previous root key is not needed", func() error {
		if output := runCLI("encryption", "status"); !strings.Contains(output, "No other root key is needed") {
			return errors.New(output)
		}
		return nil
	})
}
