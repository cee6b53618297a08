package cli

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// Below these limits, the largest background transfers would not end within their timeouts.
	minLinkSpeed linkSpeedFlag = 250e6
	minDriveIOPS               = 50
	maxLinkSpeed linkSpeedFlag = 10e12
	// loopbackSpeed is for a cluster on one machine.
	loopbackSpeed linkSpeedFlag = 10e9
	// processorSpeed keeps one core busy with a move's transfers in both directions. It bounds a reported speed,
	// so that background work takes at most half of the cores too.
	processorSpeed linkSpeedFlag = 1.5e9
	// lookupTimeout bounds the delay of a start when the node's own name does not resolve.
	lookupTimeout = 2 * time.Second
)

// linkSpeedPattern has no unit of bytes, which differs from one of bits only by its case.
var linkSpeedPattern = regexp.MustCompile(`(?i)^\s*([0-9]+(?:\.[0-9]+)?)\s*([mgt])(?:bits?(?:/s)?|(?-i:b)ps|be)\s*$`)

// linkSpeedFlag is a pflag.Value in bits per second, such as "25Gbit".
type linkSpeedFlag float64

func (s *linkSpeedFlag) Type() string { return "speed" }

func (s *linkSpeedFlag) String() string {
	if *s == 0 {
		return ""
	}
	return strings.ReplaceAll(humanize.SI(float64(*s), "bit"), " ", "")
}

// MarshalText returns a value that Set accepts.
func (s linkSpeedFlag) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s *linkSpeedFlag) Set(text string) error {
	match := linkSpeedPattern.FindStringSubmatch(text)
	if match == nil {
		return fmt.Errorf("%q is not a speed in bits per second, such as 25Gbit or 500Mbit", text)
	}
	speed, _, err := humanize.ParseSI(match[1] + strings.ToUpper(match[2]))
	if err != nil || linkSpeedFlag(speed) < minLinkSpeed || linkSpeedFlag(speed) > maxLinkSpeed {
		return fmt.Errorf("%q is not between %v and %v", text, new(minLinkSpeed), new(maxLinkSpeed))
	}
	*s = linkSpeedFlag(speed)
	return nil
}

// getLinkConfig describes the interface that has the advertised address.
func (o *serverOptions) getLinkConfig(logger *slog.Logger) (config rpc.LinkConfig) {
	speed, source := linkSpeedFlag(8*rpc.DefaultLinkBytesPerSecond), "default"
	name, isLoopback := findInterface(o.AdvertiseHost)
	if isLoopback {
		speed, source = loopbackSpeed, "loopback"
	} else if name != "" {
		directory := os.DirFS("/sys/class/net")
		config.ReadSentBytes = newCounterReader(directory, name+"/statistics/tx_bytes", 0)
		config.ReadReceivedBytes = newCounterReader(directory, name+"/statistics/rx_bytes", 0)
		if reported := readInterfaceSpeed(directory, name); reported > 0 {
			speed, source = max(min(reported, processorSpeed*linkSpeedFlag(runtime.GOMAXPROCS(0))), minLinkSpeed), "interface"
		}
	}
	if o.LinkSpeed > 0 {
		speed, source = o.LinkSpeed, "link-speed"
	}
	logger.Info("background work takes up to half of the link", "speed", speed.String(), "source", source, "interface", name)
	config.BytesPerSecond = float64(speed) / 8
	return config
}

// findInterface returns "" if no interface has an address of host, as behind address translation.
func findInterface(host string) (name string, isLoopback bool) {
	if address, err := netip.ParseAddr(host); err == nil && address.IsLoopback() || host == "localhost" {
		return "", true
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	// After any of these errors, the default speed applies.
	hostAddresses, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	interfaces, _ := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs()
		for _, address := range addresses {
			// Debian resolves a machine's own name to 127.0.1.1, which other machines do not.
			if network, isIP := address.(*net.IPNet); isIP && !network.IP.IsLoopback() && slices.ContainsFunc(hostAddresses, network.IP.Equal) {
				return candidate.Name, false
			}
		}
	}
	return "", false
}

// readInterfaceSpeed returns zero unless hardware backs the interface's speed. A veth or a tunnel reports an arbitrary one.
// A bond, a bridge or a VLAN is at most as fast as the interfaces below it.
func readInterfaceSpeed(interfaces fs.FS, name string) linkSpeedFlag {
	speed := linkSpeedFlag(1e6 * max(newCounterReader(interfaces, name+"/speed", 0)(), 0))
	if _, err := fs.Stat(interfaces, name+"/device"); err == nil {
		return speed
	}
	var lowerSpeed linkSpeedFlag
	links, _ := fs.Glob(interfaces, name+"/lower_*") // Only a name with a pattern's syntax fails.
	for _, link := range links {
		lowerSpeed += readInterfaceSpeed(interfaces, strings.TrimPrefix(path.Base(link), "lower_"))
	}
	return min(speed, lowerSpeed)
}

// getVolumeLimit finds the device of directory in the background, because it may hang.
func (o *serverOptions) getVolumeLimit(directory string) drive.VolumeLimit {
	const readCountColumn, writeCountColumn = 0, 4
	var deviceNumber atomic.Uint64
	go func() {
		if status := new(unix.Stat_t); unix.Stat(directory, status) == nil {
			deviceNumber.Store(uint64(status.Dev))
		}
	}()
	return drive.VolumeLimit{RequestsPerSecond: float64(o.DriveIOPS), ReadRequestCount: func() float64 {
		name := fmt.Sprintf("%d:%d/stat", unix.Major(deviceNumber.Load()), unix.Minor(deviceNumber.Load()))
		return newCounterReader(os.DirFS("/sys/dev/block"), name, readCountColumn, writeCountColumn)()
	}}
}

// newCounterReader returns a function that sums columns of a file in sysfs. What cannot be read counts as zero.
func newCounterReader(directory fs.FS, name string, columns ...int) func() float64 {
	return func() (sum float64) {
		content, _ := fs.ReadFile(directory, name)
		for index, field := range strings.Fields(string(content)) {
			if value, err := strconv.ParseFloat(field, 64); err == nil && slices.Contains(columns, index) {
				sum += value
			}
		}
		return sum
	}
}
