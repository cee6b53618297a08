package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func runRootCommand(t *testing.T, arguments ...string) (output string, status int) {
	var buffer bytes.Buffer
	root := newRootCommand()
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	status = executeRoot(t.Context(), root, arguments)
	return buffer.String(), status
}

func printServerConfig(t *testing.T, content string, arguments ...string) (output string, status int) {
	path := filepath.Join(t.TempDir(), "poolstore.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return runRootCommand(t, append([]string{"server", "--print-config", "--config", path}, arguments...)...)
}

func TestFlagsOverrideTheEnvironmentWhichOverridesTheFile(t *testing.T) {
	t.Setenv("POOLSTORE_NAME", "environment")
	t.Setenv("POOLSTORE_DRIVES", "/environment")
	output, status := printServerConfig(t, "name: file\ndrives: [/file]\nregion: file\n", "--name", "flag")
	require.Zero(t, status, output)
	require.Contains(t, output, `"name": "flag"`)
	require.Contains(t, output, `"/environment"`)
	require.NotContains(t, output, `"/file"`)
	require.Contains(t, output, `"region": "file"`)
}

func TestEquivalentSpellingsGiveTheSameConfiguration(t *testing.T) {
	expected, status := printServerConfig(t, "drives: [/a, /b]\njoin: ['n1:9001']\ncache-size: 1GiB\nlog-level: warn\n")
	require.Zero(t, status, expected)
	actual, _ := printServerConfig(t, "\ufeff\r\nDrives: /a/, /b,\r\n\r\njoin: n1\r\nCACHE_SIZE: 1 gib\r\nlog-level: WARN\r\ndomains:\r\n")
	require.Equal(t, expected, actual)
}

func TestEveryLineAndDocumentOfAConfigurationCounts(t *testing.T) {
	expected, status := printServerConfig(t, "drives: [/a, /b, /c]\nrack: r7\n")
	require.Zero(t, status, expected)
	for _, content := range []string{
		"drives: |\n  /a\n\n  /b, /c\nrack: r7\n", "---\n---\ndrives: [/a, /b, /c]\n---\nrack: r7\n---\n",
	} {
		actual, _ := printServerConfig(t, content)
		require.Equal(t, expected, actual, content)
	}
	actual, _ := printServerConfig(t, "rack: r7", "--drives", "/a\r\n/b\n", "--drives", "/c")
	require.Equal(t, expected, actual)
	t.Setenv("POOLSTORE_DRIVES", "/a\n/b\n/c")
	actual, _ = printServerConfig(t, "rack: r7")
	require.Equal(t, expected, actual)
}

func TestListFlagOfAnOperatorCommandKeepsEveryLine(t *testing.T) {
	command, _, err := newRootCommand().Find([]string{"node", "check"})
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags([]string{"--rack", "a\nb,c\n"}))
	racks, err := command.Flags().GetStringSlice("rack")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c"}, racks)
}

// An earlier release created such a directory, which can hold data.
func TestExistingDirectoryMayLookLikeAPattern(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "disk*")
	require.NoError(t, os.Mkdir(directory, 0o700))
	output, status := printServerConfig(t, "drives: "+directory)
	require.Zero(t, status, output)
}

func TestPatternThatTheShellExpandedIsExplained(t *testing.T) {
	output, status := printServerConfig(t, "", "--drives", "/mnt/disk1", "/mnt/disk2")
	require.Equal(t, exitStatusUsage, status)
	require.Contains(t, output, `"/mnt/disk2" belongs to no flag`)
}

func TestConfigurationErrorsNameTheField(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                         "drives: at least one",
		"- /a":                                     "line 1: expected",
		"drives: [/a, /a/b]":                       "drives: /a and /a/b overlap",
		"drives: /a /b":                            "separate them with commas",
		"drives: /a\ndrives: /b":                   `line 2: field "drives" is already set on line 1`,
		"drives: /a\nlisen: x":                     `line 2: unknown field "lisen"`,
		"drives: /a\ncache-size: 1,5GiB":           `line 2: field "cache-size"`,
		"drives: /a\nname: [a]":                    `line 2: field "name"`,
		"drives: /a\nlisten: 9000":                 `listen: "9000" is not host:port`,
		"drives: /a\njoin: http://n1:9001":         "join: ",
		"drives: /a\nadvertise-host: 0.0.0.0":      "advertise-host: ",
		"drives: /a\n---\ndrives: /b":              `line 3: field "drives" is already set on line 1`,
		"drives: /a\n---\n- /b":                    "line 3: expected",
		"drives: /a\ncache-size: 512":              "cache-size: 512 B is below the minimum of 1 MiB; add a unit",
		"drives: /mnt/disk*":                       `drives: "/mnt/disk*" does not exist, and patterns`,
		"drives: ['/mnt/disk[1-4]']":               "and patterns",
		"drives: /mnt/disk{1,2}":                   "and patterns",
		"drives: ~/disk":                           "and patterns",
		"drives: /a\ncatalog-dir: $SSD/catalog":    `catalog-dir: "$SSD/catalog" does not exist`,
		"drives:\n- /a,/b":                         "separate them with commas",
		"drives:\n -/a\n -/b":                      "separate them with commas",
		"drives: |\n /a # first\n":                 "separate them with commas",
		"drives:\n- |\n /a\n /b":                   "has a line break",
		"drives: /a\ncatalog-dir: |\n /b\n /c":     `catalog-dir: "/b\n/c" has a line break`,
		"drives: /a\njoin: node{1...4}":            "join: ",
		"drives: /a\nadvertise-host: a,b":          "advertise-host: ",
		"drives: /a\ndomains: a.example b.example": "domains: ",
		"drives: /a\ndomains: '*.a.example'":       "domains: ",
		"drives: /a\ndomains: a.example:9000":      "domains: ",
		"drives: /a\nregion: us east":              "region: ",
		"drives: /a\ntls-cert: /certificate.pem":   "tls-cert and tls-key",
	} {
		output, status := printServerConfig(t, content)
		require.Equal(t, exitStatusUsage, status, content)
		require.Contains(t, output, expected)
	}
}

func TestUsageErrorsAndFailuresHaveDifferentExitStatuses(t *testing.T) {
	for _, test := range []struct {
		arguments []string
		status    int
	}{
		{[]string{"--version"}, 0},
		{[]string{"completion", "bash"}, 0},
		{[]string{"server", "--print-config", "--config", "../../deploy/poolstore.yaml"}, 0},
		{[]string{"dev", "down", "--dir", t.TempDir()}, exitStatusFailed},
		{[]string{"dev", "up", "--dir", t.TempDir(), "--nodes", "5"}, exitStatusUsage},
		{[]string{"dev", "up"}, exitStatusUsage},
		{[]string{"rebalance", "strat"}, exitStatusUsage},
		{[]string{"sever"}, exitStatusUsage},
	} {
		output, status := runRootCommand(t, test.arguments...)
		require.Equal(t, test.status, status, "%v: %s", test.arguments, output)
	}
}

func FuzzConfigFile(f *testing.F) {
	f.Add([]byte("drives: &a [/a, /b]\njoin: *a\ncache-size: 1GiB\n"))
	f.Add([]byte("drives: |\n  /a\n  /b\n---\nrack: a\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		var options serverOptions
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		options.defineFlags(flags)
		splitListsAtLines(flags)
		if applyConfigFile(flags, content) == nil && options.resolveDefaults() == nil {
			require.NotEmpty(t, options.Drives)
			require.Positive(t, options.CacheBytes)
		}
	})
}
