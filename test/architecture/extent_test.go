package architecture

import (
	"go/build"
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
