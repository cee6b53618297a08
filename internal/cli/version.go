package cli

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// baseRelease is the last numbered release, to which later builds add a suffix. deploy/build-version.sh reads this line.
const baseRelease = "0.1.0"

// The linker sets these; see deploy/build-version.sh.
var version, commit string

// getCommit falls back to what `go build` records. `go run` records nothing.
func getCommit() string {
	recorded := map[string]string{}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			recorded[setting.Key] = setting.Value
		}
	}
	revision := fmt.Sprintf("%.12s", recorded["vcs.revision"])
	if recorded["vcs.modified"] == "true" {
		revision += "-dirty"
	}
	return cmp.Or(commit, revision, "unknown")
}

// getVersion returns the release as `node list` shows it, where it must tell two builds apart.
func getVersion() string { return cmp.Or(version, baseRelease+"+dev."+getCommit()) }

func describeBuild() string {
	return fmt.Sprintf("%s (commit %s)", cmp.Or(version, baseRelease+"+dev"), getCommit())
}
