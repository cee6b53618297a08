package architecture

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// nodeConstructors has, for each call that starts a node or one of its layers, the fixture that tests use instead.
var nodeConstructors = map[string]string{
	"rpc.NewTransport(":        "internal/rpc/rpctest",
	"catalogserver.NewServer(": "internal/catalog/catalogtest",
	"node.Start(":              "internal/node/nodetest",
	"devcluster.Up(":           "test/harness",
}

// ownNodePaths are the prefixes of the test files that no fixture can serve.
var ownNodePaths = []string{
	// These inject faults into every disk and clock.
	"internal/simulation/",
	// These need real sockets in the test's process.
	"internal/rpc/secure_network_test.go", "internal/extent/benchmark_test.go", "internal/replica/benchmark_test.go",
	// These start a node on real files, which a release or another process has written.
	"test/features/format_test.go", "test/capacity/loader_linux_test.go",
	// These add a transport that is no member to a fixture's network.
	"internal/rpc/incarnation_test.go", "internal/control/outdated_format_test.go",
}

func TestOnlyTheFourFixturesStartNodes(t *testing.T) {
	root := os.DirFS("../..")
	checkFile := func(name string, _ fs.DirEntry, err error) error {
		isTest := strings.HasPrefix(name, "test/") || strings.HasSuffix(name, "_test.go") || strings.HasSuffix(path.Dir(name), "test")
		if err != nil || !isTest || path.Ext(name) != ".go" || path.Dir(name) == "test/architecture" ||
			slices.ContainsFunc(ownNodePaths, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			return err
		}
		source, err := fs.ReadFile(root, name)
		for call, fixture := range nodeConstructors {
			if path.Dir(name) != fixture && strings.Contains(string(source), call) {
				t.Errorf("%s calls %s...); use %s, as docs/internals/testing.md#fixtures describes", name, call, fixture)
			}
		}
		return err
	}
	for _, directory := range []string{"cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(root, directory, checkFile))
	}
}
