package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
)

const (
	defaultPeerPort = "9001"
	// defaultAuditLogBytes holds about 15 million entries, and fits the system disk of most servers.
	defaultAuditLogBytes = 4 << 30
	// minCacheBytes catches a size without its unit.
	minCacheBytes = 1 << 20
)

var (
	hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_.-]+$`)
	// severalPathsPattern finds another separator than a list's, a range as in MinIO, or YAML syntax inside a string.
	severalPathsPattern = regexp.MustCompile(`[ \t;,]/|\.\.\.|^-| #`)
)

// serverOptions holds the flags of `poolstore server`.
type serverOptions struct {
	Name               string   `json:"name"`
	Rack               string   `json:"rack"`
	Drives             []string `json:"drives"`
	CatalogDirectory   string   `json:"catalog-dir"`
	Listen             string   `json:"listen"`
	PeerListen         string   `json:"peer-listen"`
	AdvertiseHost      string   `json:"advertise-host"`
	Join               []string `json:"join"`
	ClusterSecretFile  string   `json:"cluster-secret-file"`
	PreviousSecretFile string   `json:"previous-secret-file"`

	EncryptionKeyFile         string `json:"encryption-key-file"`
	PreviousEncryptionKeyFile string `json:"previous-encryption-key-file"`

	TLSCertificate string        `json:"tls-cert"`
	TLSKey         string        `json:"tls-key"`
	Region         string        `json:"region"`
	Domains        []string      `json:"domains"`
	TrustedProxies []string      `json:"trusted-proxies"`
	CacheBytes     byteSizeFlag  `json:"cache-size"`
	LinkSpeed      linkSpeedFlag `json:"link-speed"`
	DriveIOPS      driveIOPSFlag `json:"drive-iops"`
	AuditLog       string        `json:"audit-log"`
	AuditLogBytes  byteSizeFlag  `json:"audit-log-size"`
	AuditReads     bool          `json:"audit-reads"`
	LogLevel       slog.Level    `json:"log-level"`
	LogJSON        bool          `json:"json"`
	DayLength      time.Duration `json:"lifecycle-day,omitempty"`
}

func (o *serverOptions) defineFlags(flags *pflag.FlagSet) {
	flags.SortFlags = false
	flags.String(configFlag, "", "YAML `file` whose fields are named like these flags")
	flags.StringVar(&o.Name, "name", "", "node name, unique in the cluster (default: the host name)")
	flags.StringVar(&o.Rack, "rack", "", "`name` of the rack or other group of machines that may fail together")
	flags.StringSliceVar(&o.Drives, "drives", nil, "one `directory` on each drive, comma-separated or repeated")
	flags.StringVar(&o.CatalogDirectory, "catalog-dir", "", "`directory` on an SSD for the catalogs and for staging new bodies (default: each drive holds its own)")
	flags.StringVar(&o.Listen, "listen", ":9000", "`host:port` for S3, the admin API and the console")
	flags.StringVar(&o.PeerListen, "peer-listen", ":"+defaultPeerPort, "`host:port` for node-to-node traffic")
	flags.StringVar(&o.AdvertiseHost, "advertise-host", "", "`host` at which other nodes reach this one (default: that of --peer-listen, or the host name)")
	flags.StringSliceVar(&o.Join, "join", nil, "node-to-node `host:port` of some other servers; used to join, and after addresses change")
	flags.StringVar(&o.ClusterSecretFile, "cluster-secret-file", "", "`file` that holds the cluster secret (or set POOLSTORE_CLUSTER_SECRET)")
	flags.StringVar(&o.PreviousSecretFile, "previous-secret-file", "", "`file` with the former cluster secret, during a rotation")
	flags.StringVar(&o.EncryptionKeyFile, "encryption-key-file", "", "`file` with the root key, the same on every node; with it the cluster encrypts bodies and secrets")
	flags.StringVar(&o.PreviousEncryptionKeyFile, "previous-encryption-key-file", "", "`file` with the former root key, during a rotation")
	flags.StringVar(&o.TLSCertificate, "tls-cert", "", "PEM certificate chain `file`; makes --listen serve HTTPS; reloaded on SIGHUP")
	flags.StringVar(&o.TLSKey, "tls-key", "", "PEM private key `file` for --tls-cert")
	flags.StringVar(&o.Region, "region", "us-east-1", "S3 region")
	flags.StringSliceVar(&o.Domains, "domains", nil, "`domain` under which buckets are addressed as BUCKET.domain")
	flags.StringSliceVar(&o.TrustedProxies, "trusted-proxies", nil, "`CIDR` of proxies whose X-Forwarded-For and X-Forwarded-Proto policies use")
	o.CacheBytes = catalogserver.DefaultCacheBytes
	flags.Var(&o.CacheBytes, "cache-size", "memory limit of the catalog block cache")
	flags.Var(&o.LinkSpeed, "link-speed", "speed of the node-to-node link, such as 25Gbit; background work takes half (default: what the interface reports)")
	flags.Var(&o.DriveIOPS, "drive-iops", "operations per second to which each drive's volume is limited, such as 150 or read=3000,write=1000 (default: found by its stalls)")
	flags.StringVar(&o.AuditLog, "audit-log", "", "`file` that gets a JSON line for each change, admin command and refused credential")
	o.AuditLogBytes = defaultAuditLogBytes
	flags.Var(&o.AuditLogBytes, "audit-log-size", "limit of the audit log and its rotated files together")
	flags.BoolVar(&o.AuditReads, "audit-reads", false, "also write reads to the audit log")
	flags.TextVar(&o.LogLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	flags.BoolVar(&o.LogJSON, "json", false, "log JSON instead of key=value text")
	flags.DurationVar(&o.DayLength, "lifecycle-day", 0, "for tests: the length of a day in lifecycle rules and restores")
	flags.Lookup("lifecycle-day").Hidden = true
}

func (o *serverOptions) parseTrustedProxies() (networks []netip.Prefix, err error) {
	for _, text := range splitNames(o.TrustedProxies) {
		network, err := iam.ParseNetwork(text)
		if err != nil {
			return nil, fmt.Errorf("trusted-proxies: %q must be an IP address or a network such as 10.0.0.0/24", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

func refuseServerArguments(_ *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return fmt.Errorf("%q belongs to no flag; separate the items of a list with commas, and write a switch as --flag=false", arguments[0])
	}
	return nil
}

// resolveDefaults validates the options and fills those that depend on others.
func (o *serverOptions) resolveDefaults() error {
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	o.Name, o.Domains = cmp.Or(o.Name, hostname), trimItems(o.Domains)
	if o.AuditLogBytes < audit.MinBytes {
		return fmt.Errorf("audit-log-size: %s is below the minimum of %d KiB; add a unit, as in 4GiB", &o.AuditLogBytes, audit.MinBytes>>10)
	}
	if o.CacheBytes < minCacheBytes {
		return fmt.Errorf("cache-size: %s is below the minimum of %d MiB; add a unit, as in 512MiB", &o.CacheBytes, minCacheBytes>>20)
	}
	if strings.ContainsFunc(o.Region, unicode.IsSpace) {
		return fmt.Errorf("region: %q must be one name, such as us-east-1", o.Region)
	}
	for _, domain := range o.Domains {
		if !hostNamePattern.MatchString(domain) {
			return fmt.Errorf("domains: %q must be a name such as s3.example.com, without a wildcard or port; separate several with commas", domain)
		}
	}
	if _, err := o.parseTrustedProxies(); err != nil {
		return err
	}
	if o.AuditReads && o.AuditLog == "" {
		return errors.New("audit-reads needs audit-log")
	}
	if o.Rack = clustermap.NormalizeRackName(o.Rack); o.Rack != "" {
		if err := clustermap.ValidateName("rack", o.Rack); err != nil {
			return err
		}
	}
	if (o.TLSCertificate == "") != (o.TLSKey == "") {
		return errors.New("tls-cert and tls-key must be set together")
	}
	return cmp.Or(clustermap.ValidateName("node", o.Name), o.resolveDrives(), o.resolveAddresses(hostname),
		checkCreatedPath("catalog-dir", o.CatalogDirectory), checkCreatedPath("audit-log", o.AuditLog))
}

// checkCreatedPath keeps the server from creating a directory or file whose name was meant for a shell.
// Expanding a pattern instead would silently omit a drive that is not mounted.
func checkCreatedPath(field, path string) error {
	if strings.ContainsAny(path, "\r\n") {
		return fmt.Errorf("%s: %q has a line break inside one path", field, path)
	}
	if strings.ContainsAny(path, "*?[{$") || strings.HasPrefix(path, "~") {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %q does not exist, and patterns, variables and ~ are not expanded; write each path in full", field, path)
		}
	}
	return nil
}

func trimItems(items []string) []string {
	for index := range items {
		items[index] = strings.TrimSpace(items[index])
	}
	return slices.DeleteFunc(items, func(item string) bool { return item == "" })
}

func (o *serverOptions) resolveDrives() error {
	if o.Drives = trimItems(o.Drives); len(o.Drives) == 0 {
		return errors.New("drives: at least one directory is required, for example --drives /mnt/disk1,/mnt/disk2")
	}
	for index := range o.Drives {
		path, err := filepath.Abs(o.Drives[index])
		if err != nil {
			return fmt.Errorf("drives: %w", err)
		}
		if severalPathsPattern.MatchString(o.Drives[index]) {
			return fmt.Errorf("drives: %q looks like several directories; name each one and separate them with commas", o.Drives[index])
		}
		if err := checkCreatedPath("drives", o.Drives[index]); err != nil {
			return err
		}
		for _, earlier := range o.Drives[:index] {
			if strings.HasPrefix(path+"/", earlier+"/") || strings.HasPrefix(earlier, path+"/") {
				return fmt.Errorf("drives: %s and %s overlap", earlier, path)
			}
		}
		o.Drives[index] = path
	}
	return nil
}

func (o *serverOptions) resolveAddresses(hostname string) error {
	o.Join = trimItems(o.Join)
	for index, address := range o.Join {
		if !strings.Contains(address, ":") {
			o.Join[index] = net.JoinHostPort(address, defaultPeerPort)
		}
		if err := checkAddress("join", o.Join[index]); err != nil {
			return err
		}
	}
	if err := cmp.Or(checkAddress("listen", o.Listen), checkAddress("peer-listen", o.PeerListen)); err != nil {
		return err
	}
	o.AdvertiseHost = cmp.Or(o.AdvertiseHost, getSpecificHost(o.PeerListen), hostname)
	if net.ParseIP(o.AdvertiseHost).IsUnspecified() || !isHost(o.AdvertiseHost) {
		return fmt.Errorf("advertise-host: %q must be a host name or IP address that other nodes can reach, without a port", o.AdvertiseHost)
	}
	return nil
}

func checkAddress(field, address string) error {
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host != "" && !isHost(host) {
		return fmt.Errorf("%s: %q is not host:port with a port from 1 to 65535", field, address)
	}
	return nil
}

func isHost(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil || hostNamePattern.MatchString(text)
}

// getSpecificHost returns the host of a listen address, or "" if that means all interfaces.
func getSpecificHost(address string) string {
	if host, _, _ := net.SplitHostPort(address); !net.ParseIP(host).IsUnspecified() {
		return host
	}
	return ""
}

func replaceHost(address, host string) string {
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(host, port)
}
