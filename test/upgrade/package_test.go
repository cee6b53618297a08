//go:build released

package upgrade_test

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// An upgrade is followed in the versions of `node list`, so the packages of two commits must differ in theirs.
func TestPackagedVersionDiffersFromTheLastRelease(t *testing.T) {
	const script = `
		git clone --quiet ../.. "$1"
		cp ../../deploy/build-*.sh "$1/deploy"
		cd "$1"
		git -c user.name=test -c user.email=test@example.invalid commit --quiet --allow-empty --message test
		deploy/build-dist.sh >/dev/null
		dpkg-deb --extract dist/*.deb package
		package/usr/bin/poolstore --version`
	command := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", t.TempDir())
	command.Env = append(os.Environ(), "VERSION=", "ARCHITECTURES="+runtime.GOARCH, "GIT_COMMITTER_DATE=2030-01-02T03:04:05Z")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `0\.1\.0\+20300102030405 \(commit [0-9a-f]{12}`, string(output))
}
