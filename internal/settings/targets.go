package settings

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The limits of targets. They bound the memory and the connections of a set's leader.
const (
	MaxTargets           = 100
	maxTargetBatchSize   = 1000
	maxTargetConcurrency = 256
	maxTargetTimeout     = 15 * time.Minute
	maxTargetURLBytes    = 4 << 10
	maxTargetTokenBytes  = 8 << 10
)

// ErrNoSuchTarget refuses a notification rule.
var ErrNoSuchTarget = rpc.NewError("control.no_such_target", "target does not exist")

var targetNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,79}$`)

var (
	// Targets has the receivers of events by name.
	Targets = DefineKind(Definition{Number: 35, Name: "target", MinFormat: clustermap.FormatVersion5}, deriveFromTarget).
		withSecrets(func(target *Target) []*string { return []*string{&target.Token, &target.URL} }) // Some services expect a secret in the URL.
	// backlogLimits has each Target.MaxBacklog by the target's name.
	backlogLimits = DefineKind[int64](Definition{Number: 36, Name: "target's backlog limit", MinFormat: clustermap.FormatVersion5, IsSentToSets: true}, nil)
	// backlogDrops has the revision of the last DropBacklog, by "TARGET" or "TARGET/BUCKET-ID". An entry outlives its target.
	backlogDrops = DefineKind[uint64](Definition{Number: 37, Name: "dropped backlog", MinFormat: clustermap.FormatVersion5}, nil)
)

// RemoveTargetCommand is the name of RemoveTarget.
const RemoveTargetCommand = "target remove"

func init() {
	DefineCommand[AddTarget]("target add")
	DefineCommand[RemoveTarget](RemoveTargetCommand)
	DefineCommand[DropBacklog]("target drop-backlog")
}

// Target is a webhook that receives events.
type Target struct {
	Name           string `json:"name"`
	URL            string `json:"url"`
	Token          string `json:"token,omitempty"`           // the only field that is meant to hold a secret
	CACertificates string `json:"ca_certificates,omitempty"` // PEM; empty selects the system's

	Timeout     time.Duration `json:"timeout"`     // of one request
	BatchSize   int           `json:"batch_size"`  // the most events in one request
	Concurrency int           `json:"concurrency"` // the most requests that one set has in progress
	MaxBacklog  int64         `json:"max_backlog"` // the events of one bucket in one set at which writes are refused
}

// NewTarget returns a target with the default limits.
func NewTarget(name, url string) Target {
	return Target{Name: name, URL: url, Timeout: 10 * time.Second, BatchSize: 100, Concurrency: 8, MaxBacklog: 1_000_000}
}

// GetRedactedURL returns the URL without its path and query, in which some services expect a secret.
func (t *Target) GetRedactedURL() string {
	parsed, err := url.Parse(t.URL)
	if err != nil {
		return "..."
	}
	origin := parsed.Scheme + "://" + parsed.Host
	if strings.TrimSuffix(t.URL, "/") == origin {
		return t.URL
	}
	return origin + "/..."
}

// Validate checks the fields without contacting the target.
func (t *Target) Validate() error {
	parsed, err := url.Parse(t.URL)
	switch {
	case !targetNamePattern.MatchString(t.Name):
		return newTargetNameError(t.Name)
	case len(t.URL) > maxTargetURLBytes || err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https":
		return fmt.Errorf("the webhook's URL is invalid: use an http:// or https:// URL of at most %d bytes", maxTargetURLBytes)
	case parsed.User != nil:
		return errors.New(`the webhook's URL must not hold a user name or password; put "Basic BASE64" into the token file`)
	case len(t.Token) > maxTargetTokenBytes || !httpguts.ValidHeaderFieldValue(t.Token):
		return fmt.Errorf("the token must be one line of at most %d bytes, without control characters", maxTargetTokenBytes)
	case t.CACertificates != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(t.CACertificates)):
		return errors.New("the target's CA file holds no PEM certificate")
	case t.Timeout < time.Millisecond || t.Timeout > maxTargetTimeout:
		return fmt.Errorf("the timeout must be from 1ms to %v, not %v", maxTargetTimeout, t.Timeout)
	case t.BatchSize < 1 || t.BatchSize > maxTargetBatchSize:
		return fmt.Errorf("the batch size must be from 1 to %d, not %d", maxTargetBatchSize, t.BatchSize)
	case t.Concurrency < 1 || t.Concurrency > maxTargetConcurrency:
		return fmt.Errorf("the concurrency must be from 1 to %d, not %d", maxTargetConcurrency, t.Concurrency)
	case t.MaxBacklog < 1:
		return fmt.Errorf("the backlog limit must be at least 1, not %d", t.MaxBacklog)
	}
	return nil
}

func newTargetNameError(name string) error {
	return fmt.Errorf("target name %.100q is invalid: use up to 80 letters, digits, underscores and hyphens, "+
		"starting with a letter or digit", name)
}

func deriveFromTarget(c *Change, previous, next *Target) {
	if next == nil {
		backlogLimits.Delete(c, previous.Name)
	} else {
		backlogLimits.Put(c, next.Name, next.MaxBacklog)
	}
}

// GetBacklogLimit returns the named target's MaxBacklog. It also works on a set's copy of the settings.
func (s *Settings) GetBacklogLimit(target string) int64 { return backlogLimits.GetOrZero(s, target) }

// GetDropRevision returns the settings revision below which the bucket's events for target are dropped, or zero.
func (s *Settings) GetDropRevision(target string, bucket clustermap.BucketID) uint64 {
	if backlogDrops.Count(s) == 0 {
		return 0
	}
	return max(backlogDrops.GetOrZero(s, target), backlogDrops.GetOrZero(s, target+"/"+formatBucketID(bucket)))
}

// AddTarget validates and adds a target, or replaces the one with its name. The backlog then goes to the new URL.
type AddTarget struct {
	Target Target `json:"target"`
}

// Apply implements Command.
func (command AddTarget) Apply(c *Change) error {
	target := command.Target
	if err := target.Validate(); err != nil {
		return err
	}
	if c.Subject = target.Name; Targets.Get(c.Settings, target.Name) == nil && Targets.Count(c.Settings) >= MaxTargets {
		return fmt.Errorf("the cluster has the maximum of %d targets", MaxTargets)
	}
	Targets.Put(c, target.Name, target)
	return nil
}

// RemoveTarget removes a target that no rule names. Its backlog stays unless DropsBacklog is set.
type RemoveTarget struct {
	Name         string `json:"name"`
	DropsBacklog bool   `json:"drop_backlog,omitempty"`
}

// Apply implements Command.
func (command RemoveTarget) Apply(c *Change) error {
	if c.Subject = command.Name; Targets.Get(c.Settings, command.Name) == nil {
		return fmt.Errorf("target %.100q does not exist; `poolstore target list` shows the targets", command.Name)
	}
	for _, bucket := range c.ListBuckets() {
		for _, rule := range bucket.Notifications {
			if rule.GetTargetName() == command.Name {
				return fmt.Errorf("target %s is used by notification rule %q of bucket %s; remove that rule first",
					command.Name, rule.ID, bucket.Name)
			}
		}
	}
	Targets.Delete(c, command.Name)
	if command.DropsBacklog {
		return DropBacklog{Name: command.Name}.Apply(c)
	}
	return nil
}

// DropBacklog discards the events for a target that were committed before it. The target need not exist any longer.
type DropBacklog struct {
	Name   string `json:"name"`
	Bucket string `json:"bucket,omitempty"` // empty selects all buckets
}

// Apply implements Command. Once every set has this revision, no new event has a lower one.
func (command DropBacklog) Apply(c *Change) error {
	name := command.Name
	if !targetNamePattern.MatchString(name) {
		return newTargetNameError(name)
	}
	c.Subject = name
	if command.Bucket != "" {
		bucket := c.GetBucket(command.Bucket)
		if bucket == nil {
			return fmt.Errorf("bucket %.100q does not exist", command.Bucket)
		}
		name += "/" + formatBucketID(bucket.ID)
	}
	backlogDrops.Put(c, name, c.Revision)
	return nil
}

// checkNotificationTargets refuses a rule whose target does not exist.
func (c *Change) checkNotificationTargets(bucket *clustermap.Bucket) error {
	for _, rule := range bucket.Notifications {
		if name := rule.GetTargetName(); Targets.Get(c.Settings, name) == nil {
			return fmt.Errorf("%w: %s", ErrNoSuchTarget, name)
		}
	}
	return nil
}

// EventRules is the part of a bucket's settings from which a set builds its events.
type EventRules struct {
	BucketName string      `json:"bucket_name"`
	Rules      []EventRule `json:"rules"`
	Era        int64       `json:"era,omitempty"` // from format version 6; see clustermap.Bucket.GetEventEra
}

// EventRule is a clustermap.NotificationRule in the form that a set evaluates.
type EventRule struct {
	ID     string                  `json:"id"`
	Target string                  `json:"target"`
	Types  clustermap.EventTypeSet `json:"types"`
	// A key needs one of Prefixes and one of Suffixes.
	Prefixes []string `json:"prefixes"`
	Suffixes []string `json:"suffixes"`
}

// Matches reports whether the rule selects an event of the object key.
func (r *EventRule) Matches(eventType clustermap.EventType, key string) bool {
	return r.Types.Contains(eventType) &&
		slices.ContainsFunc(r.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) &&
		slices.ContainsFunc(r.Suffixes, func(suffix string) bool { return strings.HasSuffix(key, suffix) })
}

// deriveEventRules returns nil for a bucket without rules.
func deriveEventRules(bucket *clustermap.Bucket) *EventRules {
	if len(bucket.Notifications) == 0 {
		return nil
	}
	derived := &EventRules{BucketName: bucket.Name}
	for _, rule := range bucket.Notifications {
		var types clustermap.EventTypeSet
		for _, name := range rule.Events {
			types |= clustermap.ParseEventName(name)
		}
		derived.Rules = append(derived.Rules, EventRule{
			ID: rule.ID, Target: rule.GetTargetName(), Types: types,
			Prefixes: listFilterForms(rule.Prefix), Suffixes: listFilterForms(rule.Suffix),
		})
	}
	return derived
}

// listFilterForms returns value and its URL-decoded form. AWS requires "a+b" or "a%20b" for the key "a b", and other stores "a b".
func listFilterForms(value string) []string {
	if decoded, err := url.QueryUnescape(value); err == nil && decoded != value && strings.ToValidUTF8(decoded, "") == decoded {
		return []string{value, decoded}
	}
	return []string{value}
}
