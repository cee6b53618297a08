package settings

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	maxSites    = 100
	maxSiteURLs = 256
	// DefaultSiteBacklog takes about 1 GB of a catalog, and covers a day's outage at 100 changes a second in each set.
	DefaultSiteBacklog = 10_000_000
)

// ErrReplicated refuses a change of a bucket's settings that its replication excludes.
var ErrReplicated = rpc.NewError("control.replicated", "bucket is replicated")

// Sites has the other poolstore clusters by name.
var Sites = DefineKind(Definition{Number: 38, Name: "site", MinFormat: clustermap.FormatVersion5}, deriveFromSite).
	withSecrets(func(site *Site) []*string { return []*string{&site.SecretKey} })

// RemoveSiteCommand is the name of RemoveSite.
const RemoveSiteCommand = "site remove"

func init() {
	DefineCommand[AddSite]("site add")
	DefineCommand[RemoveSite](RemoveSiteCommand)
}

// Site is another poolstore cluster, with which buckets are replicated.
type Site struct {
	Name           string   `json:"name"`
	ClusterID      string   `json:"cluster_id"`
	URLs           []string `json:"urls"`
	AccessKey      string   `json:"access_key"`
	SecretKey      string   `json:"secret_key"`
	CACertificates string   `json:"ca_certificates,omitempty"` // PEM; empty selects the system's
	// MaxBacklog is the number of one bucket's changes in one set at which its writes are refused.
	MaxBacklog int64 `json:"max_backlog"`
}

// Validate checks all fields but ClusterID, without contacting the site.
func (s *Site) Validate() error {
	for _, text := range s.URLs {
		parsed, err := url.Parse(text)
		if strings.Contains(text, "@") {
			return errors.New("a site's URL must not hold a user name or password; give its access key and secret key separately")
		}
		if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Path != "" || parsed.RawQuery != "" {
			return fmt.Errorf("the URL %.200q is invalid: use http://HOST:PORT or https://HOST:PORT of a node or a load balancer", text)
		}
	}
	switch {
	case !targetNamePattern.MatchString(s.Name):
		return fmt.Errorf("site name %.100q is invalid: use up to 80 letters, digits, underscores and hyphens, starting with a letter or digit", s.Name)
	case len(s.URLs) == 0 || len(s.URLs) > maxSiteURLs:
		return fmt.Errorf("a site needs 1 to %d URLs, not %d", maxSiteURLs, len(s.URLs))
	case s.AccessKey == "" || s.SecretKey == "":
		return errors.New("a site needs an access key and a secret key")
	case s.CACertificates != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(s.CACertificates)):
		return errors.New("the site's CA file holds no PEM certificate")
	case s.MaxBacklog < 1:
		return fmt.Errorf("the backlog limit must be at least 1, not %d", s.MaxBacklog)
	}
	return nil
}

// formatSiteLimitName returns the name of a site's entry in backlogLimits. No target's name has a slash.
func formatSiteLimitName(clusterID string) string { return "site/" + clusterID }

func deriveFromSite(c *Change, previous, next *Site) {
	if previous != nil {
		backlogLimits.Delete(c, formatSiteLimitName(previous.ClusterID))
	}
	if next != nil {
		backlogLimits.Put(c, formatSiteLimitName(next.ClusterID), next.MaxBacklog)
	}
}

// FindSite returns the site with the given cluster ID, or nil.
func (s *Settings) FindSite(clusterID string) *Site {
	for _, site := range Sites.List(s) {
		if site.ClusterID == clusterID {
			return site
		}
	}
	return nil
}

// ListSiteBuckets returns the names of the buckets whose peer is at site.
func (s *Settings) ListSiteBuckets(site *Site) (names []string) {
	for name, bucket := range s.ListBuckets() {
		if bucket.Replication != nil && bucket.Replication.Peer.ClusterID == site.ClusterID {
			names = append(names, name)
		}
	}
	return names
}

// checkSiteUnused refuses a site to which a bucket sends its changes.
func (s *Settings) checkSiteUnused(site *Site) error {
	for _, name := range s.ListSiteBuckets(site) {
		if s.GetBucket(name).Replication.Role.IsSending() {
			return fmt.Errorf("bucket %s is replicated to site %s, which is cluster %s; delete its replication configuration first",
				name, site.Name, site.ClusterID)
		}
	}
	return nil
}

// AddSite adds a site whose ClusterID is known, or replaces the one with its name.
type AddSite struct {
	Site Site `json:"site"`
}

// Apply implements Command.
func (command AddSite) Apply(c *Change) error {
	site := command.Site
	if err := site.Validate(); err != nil {
		return err
	}
	previous := Sites.Get(c.Settings, site.Name)
	switch same := c.FindSite(site.ClusterID); {
	case site.ClusterID == "":
		return errors.New("the site's cluster ID is missing")
	case same != nil && same != previous:
		return fmt.Errorf("cluster %s is already site %s", site.ClusterID, same.Name)
	case previous == nil && Sites.Count(c.Settings) >= maxSites:
		return fmt.Errorf("the cluster has the maximum of %d sites", maxSites)
	case previous != nil && same == nil:
		if err := c.checkSiteUnused(previous); err != nil {
			return fmt.Errorf("the URL leads to another cluster, and %w", err)
		}
	}
	c.Subject = site.Name
	Sites.Put(c, site.Name, site)
	return nil
}

// RemoveSite removes a site to which no bucket is replicated.
type RemoveSite struct {
	Name string `json:"name"`
}

// Apply implements Command.
func (command RemoveSite) Apply(c *Change) error {
	site := Sites.Get(c.Settings, command.Name)
	if c.Subject = command.Name; site == nil {
		return fmt.Errorf("site %.100q does not exist; `poolstore site list` shows the sites", command.Name)
	}
	if err := c.checkSiteUnused(site); err != nil {
		return err
	}
	Sites.Delete(c, command.Name)
	return nil
}

// checkReplication refuses settings with which the two sites could not hold the same versions.
func (c *Change) checkReplication(bucket *clustermap.Bucket) error {
	switch {
	case bucket.HasFormat6Replication() && c.format < clustermap.FormatVersion6:
		return fmt.Errorf("%w: this state of replication needs format version %d", ErrFormatTooOld, clustermap.FormatVersion6)
	case bucket.Replication == nil:
		return nil
	case bucket.Versioning != clustermap.VersioningEnabled:
		return fmt.Errorf("%w, so its versioning must stay enabled", ErrReplicated)
	case bucket.IsImporting():
		return fmt.Errorf("%w, so it cannot be imported into", ErrReplicated)
	}
	return c.requireFormat5("replication")
}

// ReplicationSummary is the part of a clustermap.Replication that decides key operations.
type ReplicationSummary struct {
	BucketName  string                     `json:"bucket_name"`
	PeerCluster string                     `json:"peer_cluster"`
	Role        clustermap.ReplicationRole `json:"role"`
	Link        uint64                     `json:"link"`
	IsDetached  bool                       `json:"is_detached,omitempty"`
	IsScanning  bool                       `json:"is_scanning,omitempty"`
}

// GetSiteBacklogLimit returns the MaxBacklog of the bucket's site. It also works on a set's copy of the settings.
func (s *Settings) GetSiteBacklogLimit(replication *ReplicationSummary) int64 {
	return backlogLimits.GetOrZero(s, formatSiteLimitName(replication.PeerCluster))
}

// deriveReplication returns nil for a bucket without replication.
func deriveReplication(bucket *clustermap.Bucket) *ReplicationSummary {
	state := bucket.Replication
	if state == nil {
		return nil
	}
	return &ReplicationSummary{
		BucketName: bucket.Name, PeerCluster: state.Peer.ClusterID, Role: state.Role, Link: state.Link, IsDetached: state.IsDetached,
		IsScanning: state.ScanID != 0,
	}
}
