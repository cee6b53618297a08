//go:build install

package install_test

import (
	"crypto/x509"
	"debug/elf"
	"encoding/json"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/test/harness"
)

// unpackedImage is an OCI runtime bundle.
type unpackedImage struct {
	root    string
	Process struct {
		User struct{ UID, GID uint32 }
		Args []string
	}
}

// unpackImage reads dist/image with tools that share no code with its builder.
func unpackImage(t *testing.T, architecture string) (image unpackedImage) {
	directory := t.TempDir()
	mustRunProgram(t, "skopeo", "--insecure-policy", "--override-arch", architecture, "copy", "oci:../../dist/image", "oci:"+directory+"/layout:test")
	mustRunProgram(t, "umoci", "unpack", "--image", directory+"/layout:test", directory+"/bundle")
	config, err := os.ReadFile(directory + "/bundle/config.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(config, &image))
	image.root = directory + "/bundle/rootfs"
	return image
}

// newChrootCommand returns a command that sees only root and environment.
func newChrootCommand(root string, userID, groupID uint32, environment, arguments []string) *exec.Cmd {
	return &exec.Cmd{Path: arguments[0], Args: arguments, Env: append([]string{"GOMAXPROCS=2"}, environment...), Dir: "/",
		SysProcAttr: &syscall.SysProcAttr{Chroot: root, Credential: &syscall.Credential{Uid: userID, Gid: groupID}}}
}

func TestImageHasBothArchitectures(t *testing.T) {
	beginTest(t)
	for architecture, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		image := unpackImage(t, architecture)
		executable, err := elf.Open(image.root + image.Process.Args[0])
		require.NoError(t, err)
		require.Equal(t, machine, executable.Machine)
		require.NoError(t, executable.Close())
		certificates, err := os.ReadFile(image.root + "/etc/ssl/certs/ca-certificates.crt")
		require.NoError(t, err)
		require.True(t, x509.NewCertPool().AppendCertsFromPEM(certificates))
	}
}

func TestImageServesAsAnUnprivilegedUser(t *testing.T) {
	beginTest(t)
	image := unpackImage(t, runtime.GOARCH)
	user := image.Process.User
	require.NotZero(t, user.UID)
	environment := []string{"POOLSTORE_CLUSTER_SECRET=" + clusterSecret, "POOLSTORE_LISTEN=127.0.0.1:9000",
		"POOLSTORE_PEER_LISTEN=127.0.0.1:9001", "POOLSTORE_ENDPOINT=127.0.0.1:9000"}
	server := newChrootCommand(image.root, user.UID, user.GID, environment, image.Process.Args)
	require.NoError(t, server.Start())
	defer func() {
		require.NoError(t, server.Process.Signal(syscall.SIGTERM))
		require.NoError(t, server.Wait())
	}()
	harness.WaitUntil(t, waitTimeout, "the cluster is created", func() error {
		return newChrootCommand(image.root, user.UID, user.GID, environment,
			[]string{image.Process.Args[0], "cluster", "init", "--nodes=1", "--set-size=1"}).Run()
	})
	version, err := newChrootCommand(image.root, user.UID, user.GID, nil, []string{image.Process.Args[0], "--version"}).Output()
	require.NoError(t, err)
	require.Regexp(t, `^poolstore version \d.* \(commit [0-9a-f]{12}`, string(version))
}
