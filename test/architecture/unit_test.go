package architecture

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The Go runtime exits with status 2 after a panic or a fatal error, so no status may be exempt.
func TestSystemdRestartsACrashedServer(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/poolstore.service")
	require.NoError(t, err)
	require.Contains(t, string(unit), "\nRestart=on-failure\n")
	require.Contains(t, string(unit), "\nStartLimitIntervalSec=0\n")
	require.NotRegexp(t, `(?m)^(RestartPreventExitStatus|SuccessExitStatus)=`, string(unit))
}
