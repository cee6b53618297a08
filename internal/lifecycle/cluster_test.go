package lifecycle

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const (
	testTier = "COLD"
	// The hosts of the two remote stores.
	oldHost, newHost = "old.invalid", "new.invalid"
	// testDayLength is that of the simulated clock, which also times every sleep of these tests.
	testDayLength = time.Minute
)

// laggingView is the view of a node that can miss changes of the settings.
type laggingView struct {
	settings.View
	frozen atomic.Pointer[settings.Settings]
}

func (v *laggingView) GetSettings() *settings.Settings {
	if frozen := v.frozen.Load(); frozen != nil {
		return frozen
	}
	return v.View.GetSettings()
}

// testCluster has two sets, one versioned bucket, and a tier at oldHost. Its services share one laggingView.
type testCluster struct {
	*catalogtest.Cluster
	t       *testing.T
	view    *laggingView
	bucket  clustermap.Bucket
	stores  map[string]*tiertest.Store // by host
	tiers   *tier.Registry
	gateway *objects.Service
	faults  fault.Registry
	// beforeRequest, if set, runs before a store serves a request.
	beforeRequest atomic.Pointer[func(*http.Request)]
	logger        *slog.Logger // of the next startLifecycle, or nil
}

// runAtEachFormat runs test before and after `cluster upgrade`.
func runAtEachFormat(t *testing.T, test func(*testing.T, *testCluster)) {
	for _, format := range []clustermap.FormatVersion{clustermap.OldestActiveFormatVersion, clustermap.NewestFormatVersion} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newTestCluster(t, format)) })
		})
	}
}

func newTestCluster(t *testing.T, format clustermap.FormatVersion) *testCluster {
	c := &testCluster{
		Cluster: catalogtest.NewClusterAtFormat(t, 2, format), t: t,
		bucket: clustermap.Bucket{ID: 1, Name: "bucket", Versioning: clustermap.VersioningEnabled},
		stores: map[string]*tiertest.Store{oldHost: tiertest.NewStore(), newHost: tiertest.NewStore()},
	}
	c.view = &laggingView{View: c.View}
	c.putTier(testTier, oldHost)
	c.PutBucket(c.bucket)
	c.tiers = tier.NewRegistry(tier.Config{View: c.view, Transport: c})
	t.Cleanup(c.tiers.Close)
	c.gateway = c.newObjectService(c.Gateway)
	return c
}

func (c *testCluster) newObjectService(node *catalogtest.Node) *objects.Service {
	return objects.New(objects.Config{
		View: c.view, Catalog: node.Client.ObjectClient, Extents: node.Extents, Packer: node.Packer, Tiers: c.tiers,
		DayLength: testDayLength,
	})
}

// RoundTrip implements http.RoundTripper.
func (c *testCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	if hook := c.beforeRequest.Load(); hook != nil {
		(*hook)(request)
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return c.stores[request.URL.Host].RoundTrip(request)
}

// holdRequests delays the requests of a method (empty for all) to a host until release is called.
func (c *testCluster) holdRequests(method, host string) (release func()) {
	released := make(chan struct{})
	c.beforeRequest.Store(new(func(request *http.Request) {
		if strings.HasPrefix(request.Method, method) && request.URL.Host == host {
			select {
			case <-released:
			case <-request.Context().Done():
			}
		}
	}))
	return func() { close(released) }
}

// runOnLeaders runs a service on the leader of each set until stop is called or the test ends.
func (c *testCluster) runOnLeaders(getService func(leader *catalogtest.Node) catalogtest.SetService) (stop func()) {
	var stops []func()
	for _, set := range c.View.GetMap().Sets {
		leader := c.WaitForLeader(set.ID)
		stops = append(stops, c.StartService(getService(leader), leader.Set))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (c *testCluster) startLifecycle() (stop func()) {
	return c.runOnLeaders(func(leader *catalogtest.Node) catalogtest.SetService {
		return New(Config{
			View: c.view, Objects: c.newObjectService(leader), Reports: leader.Client.ReportClient, Tiers: c.tiers,
			DayLength: testDayLength, Logger: c.logger, Faults: &c.faults,
		})
	})
}

func (c *testCluster) freezeSettings() { c.view.frozen.Store(c.View.GetSettings()) }

func (c *testCluster) unfreezeSettings() {
	c.view.frozen.Store(nil)
	c.View.Publish(c.View.GetMap(), c.View.GetSettings())
}

func (c *testCluster) putTier(name, host string) {
	config := tiertest.NewConfig(name)
	config.Endpoint = "http://" + host
	c.UpdateSettings(func(change *settings.Change) { settings.Tiers.Put(change, name, *config) })
}

func (c *testCluster) putRules(rules ...clustermap.LifecycleRule) {
	c.bucket.Lifecycle = rules
	c.PutBucket(c.bucket)
}

func newTransitionRule(prefix, tierName string) clustermap.LifecycleRule {
	return clustermap.LifecycleRule{Enabled: true, Prefix: prefix, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}}
}

// listRuleOfEachKind returns, by the name of its action, a rule that applies to every key within one day.
func listRuleOfEachKind() map[string]clustermap.LifecycleRule {
	oneDay := clustermap.LifecycleAction{Days: 1}
	return map[string]clustermap.LifecycleRule{
		"expiration":            {Enabled: true, Expiration: &oneDay},
		"noncurrent expiration": {Enabled: true, NoncurrentExpiration: &oneDay},
		"abort":                 {Enabled: true, AbortUploadDays: &oneDay.Days},
		"transition":            newTransitionRule("", testTier),
	}
}

func (c *testCluster) getTarget(key string) catalog.Target {
	return catalog.Target{Bucket: c.bucket.ID, Key: key}
}

// putObject stores a version whose body is its key.
func (c *testCluster) putObject(key string) record.Sequence { return c.putBody(key, []byte(key)) }

func (c *testCluster) putBody(key string, body []byte) record.Sequence {
	result, err := c.gateway.Put(c.t.Context(), &objects.PutRequest{
		Target: c.getTarget(key), Size: int64(len(body)), Body: objects.NewBodyReader(bytes.NewReader(body), record.ChecksumCRC32),
	})
	require.NoError(c.t, err)
	return result.Sequence
}

// putTieredObject stores a version, and lets a rule transition it to testTier.
func (c *testCluster) putTieredObject(key string) record.Sequence {
	sequence := c.putObject(key)
	c.putRules(newTransitionRule("", testTier))
	time.Sleep(testDayLength)
	require.True(c.t, c.getLatest(key).IsTiered())
	return sequence
}

// deleteVersion adds a marker if sequence is zero.
func (c *testCluster) deleteVersion(key string, sequence record.Sequence) record.Sequence {
	result, err := c.gateway.DeleteVersion(c.t.Context(), &catalog.DeleteRequest{
		Target: c.getTarget(key), Version: catalog.Selector{Sequence: sequence},
	})
	require.NoError(c.t, err)
	return result.Sequence
}

func (c *testCluster) listHistory(key string) []catalog.Version {
	versions, err := c.gateway.ListHistory(c.t.Context(), c.getTarget(key), record.Sequence{}, chunkRecords)
	require.NoError(c.t, err)
	return versions
}

func (c *testCluster) getLatest(key string) *catalog.Version { return &c.listHistory(key)[0] }

// readLatest returns nil if the body of the key's latest version is its key.
func (c *testCluster) readLatest(key string) error { return c.readBody(key, []byte(key)) }

func (c *testCluster) readBody(key string, expected []byte) error {
	body, err := c.gateway.OpenBody(c.t.Context(), c.getLatest(key), 0, int64(len(expected)))
	require.NoError(c.t, err)
	defer func() { require.NoError(c.t, body.Close()) }()
	data, err := io.ReadAll(body)
	if err == nil {
		require.Equal(c.t, expected, data)
	}
	return err
}

func (c *testCluster) requestRestore(key string, days int) {
	_, err := c.gateway.Restore(c.t.Context(), &catalog.RestoreRequest{Target: c.getTarget(key), Days: days})
	require.NoError(c.t, err)
}
