package architecture

import (
	"go/build"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// These imports would form no cycle, but would join packages that internal/extent/doc.go keeps apart.
func TestExtentClientsAreIndependent(t *testing.T) {
	for _, name := range []string{"packer", "writer", "rebuild", "reader", "stripeio", "members", "tail", "base"} {
		client, err := build.ImportDir("../../internal/extent/internal/"+name, 0)
		require.NoError(t, err)
		for _, imported := range client.Imports {
			assert.NotRegexp(t, `/extent/(drivestore|internal/(packer|writer|rebuild))$`, imported, "package %s", name)
		}
	}
}

// A Unix time has no monotonic reading, so a step of the wall clock would move a deadline. Use wait.AtomicTime.
func TestExtentClientsStoreNoUnixTime(t *testing.T) {
	paths, err := filepath.Glob("../../internal/extent/internal/*/*.go")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.False(t, strings.Contains(string(source), ".Unix") && !strings.HasSuffix(path, "_test.go"), path)
	}
}
