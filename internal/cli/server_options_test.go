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

func TestConfigurationErrorsNameTheField(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                       "drives: at least one",
		"- /a":                                   "line 1: expected",
		"drives: [/a, /a/b]":                     "drives: /a and /a/b overlap",
		"drives: /a /b":                          "separate them with commas",
		"drives: /a\ndrives: /b":                 `line 2: field "drives" is already set on line 1`,
		"drives: /a\nlisen: x":                   `line 2: unknown field "lisen"`,
		"drives: /a\ncache-size: 1,5GiB":         `line 2: field "cache-size"`,
		"drives: /a\nname: [a]":                  `line 2: field "name"`,
		"drives: /a\nlisten: 9000":               `listen: "9000" is not host:port`,
		"drives: /a\njoin: http://n1:9001":       "join: ",
		"drives: /a\nadvertise-host: 0.0.0.0":    "advertise-host: ",
		"drives: /a\ntls-cert: /certificate.pem": "tls-cert and tls-key",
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
	f.Fuzz(func(t *testing.T, content []byte) {
		var options serverOptions
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		options.defineFlags(flags)
		if applyConfigFile(flags, content) == nil && options.resolveDefaults() == nil {
			require.NotEmpty(t, options.Drives)
			require.Positive(t, options.CacheBytes)
		}
	})
}
