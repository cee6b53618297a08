package cli

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestLinkSpeedAcceptsBitsAsPeopleWriteThem(t *testing.T) {
	for text, expected := range map[string]string{
		"25Gbit": "25Gbit", " 25 gbit/s": "25Gbit", "2.5Gbps": "2.5Gbit", "10GbE": "10Gbit", "1000mbit": "1Gbit", "500MBIT": "500Mbit",
	} {
		var speed linkSpeedFlag
		require.NoError(t, speed.Set(text))
		require.Equal(t, expected, speed.String())
	}
	for text, message := range map[string]string{
		"25": "bits per second", "25G": "bits per second", "100MB/s": "bits per second", "500MBps": "bits per second",
		"2,5Gbit": "bits per second", "-1Gbit": "bits per second", "10Mbit": "between 250Mbit and 10Tbit", "25Tbit": "between",
	} {
		require.ErrorContains(t, new(linkSpeedFlag).Set(text), message, text)
	}
}

func TestDriveIOPSIsOneLimitOrTwo(t *testing.T) {
	for text, expected := range map[string]string{"150": "150", " Read = 3000, write=1000": "read=3000,write=1000"} {
		var limit driveIOPSFlag
		require.NoError(t, limit.Set(text))
		require.Equal(t, expected, limit.String())
	}
	for text, message := range map[string]string{
		"3,000": "whole number", "3k": "whole number", "read=150": "whole number", "0": "between 50 and", "read=150,write=1": "between",
		"99999999999999999999999": "between",
	} {
		require.ErrorContains(t, new(driveIOPSFlag).Set(text), message, text)
	}
}

func TestOnlyHardwareBacksAReportedSpeed(t *testing.T) {
	interfaces := fstest.MapFS{}
	for name, content := range map[string]string{
		"eth0/speed": "25000\n", "eth0/device": "", "eth1/speed": "25000\n", "eth1/device": "",
		"virtio/speed": "-1\n", "virtio/device": "", "veth/speed": "10000\n",
		"bond0/speed": "25000\n", "bond0/lower_eth0": "", "bond0/lower_eth1": "",
		"vlan/speed": "25000\n", "vlan/lower_bond0": "", "bridge/speed": "10000\n", "bridge/lower_veth": "",
	} {
		interfaces[name] = &fstest.MapFile{Data: []byte(content)}
	}
	for name, expected := range map[string]linkSpeedFlag{
		"eth0": 25e9, "bond0": 25e9, "vlan": 25e9, "virtio": 0, "veth": 0, "bridge": 0, "missing": 0,
	} {
		require.Equal(t, expected, readInterfaceSpeed(interfaces, name), name)
	}
}

func TestCounterFileFollowsItsContentWithoutReopening(t *testing.T) {
	counters := &counterFile{path: filepath.Join(t.TempDir(), "stat")}
	require.Equal(t, []float64{0, 0}, counters.readNumbers(2))
	require.NoError(t, os.WriteFile(counters.path, []byte("  1000  2000 3\n"), 0o600))
	require.Equal(t, []float64{1000, 2000}, counters.readNumbers(2))
	require.NoError(t, os.WriteFile(counters.path, []byte("7\n"), 0o600))
	require.NoError(t, os.Remove(counters.path))
	require.Equal(t, []float64{7, 0}, counters.readNumbers(2))
}

func TestLinkSpeedOverridesTheInterface(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	require.Zero(t, (&serverOptions{AdvertiseHost: "192.0.2.254"}).getLinkConfig(logger).BytesPerSecond)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	require.Equal(t, 375e6, (&serverOptions{AdvertiseHost: "127.0.0.2"}).getLinkConfig(logger).BytesPerSecond)
	require.Equal(t, 125e6, (&serverOptions{AdvertiseHost: "127.0.0.2", LinkSpeed: 1e9}).getLinkConfig(logger).BytesPerSecond)
}
