package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
)

func TestUsageErrorIsOneJSONValue(t *testing.T) {
	for _, line := range []string{"decommission start --json", "status extra --json=true", "status --unknown --json",
		"pool add --nodes four --json", "migration throttle 0 --json --endpoint 127.0.0.1:1"} {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(io.Discard)
		require.Equal(t, exitStatusUsage, executeRoot(t.Context(), root, strings.Fields(line)), line)
		var failure admin.Error
		require.NoError(t, json.Unmarshal(output.Bytes(), &failure), line)
		require.Equal(t, admin.CodeInvalidRequest, failure.Code, line)
	}
}
