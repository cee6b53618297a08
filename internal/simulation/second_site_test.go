package simulation

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	// sharedBucket changes its primary. East's loadBucket, which has every kind of version, goes to west's loadReplica.
	sharedBucket, loadBucket, loadReplica = "shared", "poolbench", "load-replica"
	sharedWriterCount, sharedKeyCount     = 4, 6
	maxDelayedSiteRequests                = 200
)

// site is one of two clusters, with the link that leads to it.
type site struct {
	*operator
	name  string
	other *site
	isCut atomic.Bool // so that the sites diverge

	mutex           sync.Mutex
	linkRandom      *rand.Rand
	lossProbability float64 // of a request, and again of its reply
	delayed         []delayedSiteRequest
}

// delayedSiteRequest is a copy of a request, which arrives at some later time.
type delayedSiteRequest struct {
	url    *url.URL
	header http.Header
	body   []byte
}

// siteTransport sends nothing for a node that has stopped.
type siteTransport struct {
	receiver *site
	stopped  <-chan struct{}
}

func (s siteTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err = errors.Join(err, request.Body.Close()); err != nil {
		return nil, err
	}
	select {
	case <-s.stopped:
		return nil, net.ErrClosed
	case <-time.After(40 * time.Millisecond):
	}
	sent := delayedSiteRequest{request.URL, request.Header.Clone(), body}
	isRequestLost, isReplyLost := s.receiver.drawLosses(sent)
	if isRequestLost || s.receiver.isCut.Load() {
		return nil, errors.New("the link has lost the request")
	}
	response, err := s.receiver.deliverRequest(request.Context(), sent)
	if err == nil && isReplyLost {
		return nil, errors.Join(errors.New("the link has lost the reply"), response.Body.Close())
	}
	return response, err
}

// drawLosses also keeps a copy of a small request that changes something.
func (s *site) drawLosses(sent delayedSiteRequest) (isRequestLost, isReplyLost bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	route := strings.TrimPrefix(sent.url.Path, replication.PathPrefix)
	if len(sent.body) < 4<<10 && slices.Contains([]string{"messages", "attach", "stop", "resume", "quarantine"}, route) {
		if len(s.delayed) < maxDelayedSiteRequests {
			s.delayed = append(s.delayed, sent)
		} else {
			s.delayed[s.linkRandom.IntN(len(s.delayed))] = sent
		}
	}
	return s.linkRandom.Float64() < s.lossProbability, s.linkRandom.Float64() < s.lossProbability
}

func (s *site) setLossProbability(probability float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lossProbability = probability
}

func (s *site) newTransport() *http.Transport {
	return &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, network, endpoint string) (net.Conn, error) {
		return s.dialEndpoint(network, endpoint)
	}}
}

func (s *site) deliverRequest(ctx context.Context, sent delayedSiteRequest) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, sent.url.String(), bytes.NewReader(sent.body))
	if err != nil {
		return nil, err
	}
	request.Header = sent.header.Clone()
	return s.newTransport().RoundTrip(request)
}

// deliverLateRequests repeats up to count earlier requests, in a random order.
func (s *site) deliverLateRequests(count int) {
	s.mutex.Lock()
	s.linkRandom.Shuffle(len(s.delayed), func(i, j int) { s.delayed[i], s.delayed[j] = s.delayed[j], s.delayed[i] })
	requests := slices.Clone(s.delayed[:min(count, len(s.delayed))])
	s.mutex.Unlock()
	for _, sent := range requests {
		ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
		if response, err := s.deliverRequest(ctx, sent); err == nil {
			_ = response.Body.Close() // any result is allowed
		}
		cancel()
	}
}

func (s *site) disturbLink(ctx context.Context, random *rand.Rand) {
	defer s.setLossProbability(0)
	for ctx.Err() == nil {
		s.setLossProbability([]float64{0, 0, 0, 0.2, 1}[random.IntN(5)])
		s.deliverLateRequests(3)
		time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))
	}
}

func (s *site) listURLs() (urls []string) {
	for _, server := range s.servers {
		urls = append(urls, "http://"+server.getEndpoint())
	}
	return urls
}

func (s *site) connectAdmin() *admin.Client {
	client, err := admin.NewClient(admin.ClientConfig{
		Endpoints: s.listURLs(), AccessKey: accessKey, SecretKey: secretKey, HTTPClient: &http.Client{Transport: s.newTransport()},
	})
	require.NoError(s.test, err)
	return client
}

// TestSecondSite requires equal sites, and every acknowledged version, after faults and moves at both,
// a lossy link, late requests, and a planned or a forced promotion under writes.
func TestSecondSite(t *testing.T) { runSeeds(t, "second-site", runSecondSiteSeed) }

func runSecondSiteSeed(t *testing.T, seed uint64, logger *slog.Logger) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	east, west := &site{name: "east"}, &site{name: "west"}
	east.other, west.other = west, east
	for index, s := range []*site{east, west} {
		siteSeed := seed + uint64(index)*1001 // with other residues, which select a cluster's shape
		s.operator, s.linkRandom = &operator{cluster: newCluster(ctx, t, siteSeed, logger.With("site", s.name))}, newRandom(siteSeed)
		s.otherSite = s.other
		defer s.shutDown(cancel)
		s.createCluster(siteSeed)
		s.network.SetRequestObserver(s.requests.record)
	}
	pairSites(east, west)
	history := &sharedHistory{versions: map[sharedVersion]*versionState{}}
	runUnderWrites(history, []*site{east}, func() { injectFaultsAtBoth(east, 2) })
	history.requireEqualSites(east, sharedBucket, sharedBucket)

	cancelPromotion(west)
	history.isDiverging = seed%2 == 1
	runUnderWrites(history, []*site{east, west}, func() {
		time.Sleep(east.drawDuration(10 * time.Second))
		for _, s := range []*site{east, west} {
			s.isCut.Store(history.isDiverging)
			defer s.isCut.Store(false)
		}
		time.Sleep(10 * time.Second)
		west.waitUntil("the promotion succeeds", func() error {
			_, err := west.connectAdmin().PromoteBucket(ctx, sharedBucket, admin.PromotionOptions{IsForced: history.isDiverging, ComparesLater: seed%4 == 0}, func(string) {})
			return err
		})
		time.Sleep(5 * time.Second)
	})
	runUnderWrites(history, []*site{west}, func() { injectFaultsAtBoth(east, 1) })
	for _, s := range []*site{east, west} {
		s.retireOnePool()
	}
	history.requireEqualSites(west, sharedBucket, sharedBucket)
	history.requireEqualSites(east, loadBucket, loadReplica)
	east.logf("passed: %d versions in the shared bucket's history", len(history.versions))
}

// cancelPromotion requires that the requests of a cancelled promotion change nothing when they arrive again.
func cancelPromotion(replica *site) {
	t, primary := replica.test, replica.other
	var token uint64
	for _, step := range []replication.PromotionStep{replication.StepBegin, replication.StepCancel} {
		replica.waitUntil("the promotion takes the step "+string(step), func() error {
			if step == replication.StepBegin {
				token++
			}
			_, err := replica.findNewestNode(0).GetServices().Replication.Promote(replica.ctx, replication.PromotionRequest{Bucket: sharedBucket, Step: step, Token: token})
			return err
		})
	}
	primary.mutex.Lock()
	delayed := slices.Clone(primary.delayed)
	primary.mutex.Unlock()
	for _, sent := range delayed {
		if strings.HasSuffix(sent.url.Path, "/stop") {
			if response, err := primary.deliverRequest(primary.ctx, sent); err == nil {
				require.NoError(t, response.Body.Close())
				require.NotEqual(t, http.StatusOK, response.StatusCode, "a late request has stopped the primary")
			}
		}
	}
}

func pairSites(east, west *site) {
	t := east.test
	for _, s := range []*site{east, west} {
		request, err := control.NewSettingsRequest(settings.AddSite{Site: settings.Site{
			Name: s.other.name, ClusterID: s.other.getMap().ClusterID, URLs: s.other.listURLs(),
			AccessKey: accessKey, SecretKey: secretKey, MaxBacklog: settings.DefaultSiteBacklog,
		}})
		require.NoError(t, err)
		s.executeUntilApplied(request)
		require.NoError(t, s.getAgent().CreateBucket(s.ctx, clustermap.Bucket{Name: sharedBucket, Versioning: clustermap.VersioningEnabled}))
	}
	require.NoError(t, west.getAgent().CreateBucket(west.ctx,
		clustermap.Bucket{Name: loadReplica, Versioning: clustermap.VersioningEnabled, ObjectLock: clustermap.ObjectLock{Enabled: true}}))
	for _, names := range [][2]string{{sharedBucket, sharedBucket}, {loadBucket, loadReplica}} {
		_, err := east.exchangeDocument(s3client.Request{Method: http.MethodPut, Bucket: names[0], Query: []s3client.Field{{Name: "replication"}}},
			"<ReplicationConfiguration><Role>arn:aws:iam::000000000000:role/west</Role><Rule><Status>Enabled</Status><Destination><Bucket>arn:aws:s3:::"+names[1]+
				"</Bucket></Destination></Rule></ReplicationConfiguration>")
		require.NoError(t, err)
	}
}

// injectFaultsAtBoth returns when both sites have recovered.
func injectFaultsAtBoth(east *site, roundCount int) {
	var faults sync.WaitGroup
	for _, s := range []*site{east, east.other} {
		faults.Go(func() {
			s.injectFaults(roundCount)
			s.waitUntilRedundant()
			s.executeUntilApplied(control.Request{Kind: control.KindThrottle})
			s.waitForRun()
		})
	}
	faults.Wait()
}

// runUnderWrites runs action while both links are disturbed, and clients write at the given sites.
func runUnderWrites(history *sharedHistory, sites []*site, action func()) {
	first := sites[0]
	ctx, cancel := context.WithCancel(first.ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for range sharedWriterCount {
		random := newRandom(first.random.Uint64())
		workers.Go(func() { history.writeVersions(ctx, sites, random) })
	}
	for _, s := range []*site{first, first.other} {
		random := newRandom(first.random.Uint64())
		workers.Go(func() { s.disturbLink(ctx, random) })
	}
	action()
}

type sharedVersion struct{ key, id string }

type versionState struct {
	isDeleteSent, isDeleted bool
	// isAtRisk means that east may have acknowledged the version, or its deletion, too late for a forced promotion.
	isAtRisk bool
	// isDeleteAtRisk means that east has acknowledged such a deletion of a version that it had.
	isFromEast, isDeleteAtRisk bool
}

// sharedHistory has the acknowledged versions of sharedBucket.
type sharedHistory struct {
	mutex       sync.Mutex
	versions    map[sharedVersion]*versionState
	recent      []sharedVersion
	isDiverging bool
}

func (h *sharedHistory) writeVersions(ctx context.Context, sites []*site, random *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(time.Second)))) {
		s, choice := sites[random.IntN(len(sites))], random.IntN(100)
		request := s3client.Request{Method: http.MethodPut, Bucket: sharedBucket, Key: fmt.Sprint("key-", random.IntN(sharedKeyCount))}
		var body string
		var deleted *versionState
		h.mutex.Lock()
		isAtRisk := h.isDiverging && s.name == "east"
		switch {
		case choice < 45 && len(h.recent) > 0:
			version := h.recent[len(h.recent)-1-random.IntN(min(len(h.recent), 20))]
			request.Key, request.Query = version.key, []s3client.Field{{Name: "tagging"}, {Name: "versionId", Value: version.id}}
			body = fmt.Sprintf("<Tagging><TagSet><Tag><Key>take</Key><Value>%d</Value></Tag></TagSet></Tagging>", random.Uint32())
			if choice < 25 {
				request.Method, request.Query, body, deleted = http.MethodDelete, request.Query[1:], "", h.versions[version]
				deleted.isDeleteSent = true
			}
		case choice < 55:
			request.Method = http.MethodDelete
		case choice < 99:
			body = fmt.Sprint(random.Uint64())
		default:
			body = strings.Repeat(fmt.Sprintf("%016x", random.Uint64()), 70_000) // is streamed
		}
		h.mutex.Unlock()
		request.Body, request.BodyLength = strings.NewReader(body), int64(len(body))
		id, err := s.sendWatchedRequest(s.servers[random.IntN(len(s.servers))], &request)
		h.mutex.Lock()
		if version := (sharedVersion{request.Key, id}); err == nil && len(request.Query) == 0 {
			h.versions[version], h.recent = &versionState{isAtRisk: isAtRisk, isFromEast: s.name == "east"}, append(h.recent, version)
		} else if err == nil && deleted != nil && !isAtRisk {
			deleted.isDeleted = true
		} else if err == nil && deleted != nil {
			deleted.isDeleteAtRisk = deleted.isFromEast
		}
		h.mutex.Unlock()
	}
}

// exchangeDocument sends a request to a node that is up.
func (s *site) exchangeDocument(request s3client.Request, document string) (reply []byte, err error) {
	index := slices.IndexFunc(s.servers, func(server *server) bool { return server.process.Load() != nil && s.isMemberEverywhere(server) })
	conn := s3client.NewConn(s3client.Endpoint{Address: s.servers[index].getEndpoint(), Dial: s.dialEndpoint},
		s3client.Credentials{AccessKey: accessKey, SecretKey: secretKey}, time.Minute)
	defer conn.Close()
	reply, err = conn.Exchange(request, document)
	return bytes.Clone(reply), err
}

func (s *site) readDocument(bucket, key string, query ...s3client.Field) (document []byte) {
	var err error
	for range 5 {
		if document, err = s.exchangeDocument(s3client.Request{Method: http.MethodGet, Bucket: bucket, Key: key, Query: query}, ""); err == nil {
			break
		}
		time.Sleep(time.Second)
	}
	require.NoError(s.test, err, "read %s/%s at %s", bucket, key, s.name)
	return document
}

// describeBucket returns a line for each version of each key, in the order of the listing, from S3 requests alone.
func (s *site) describeBucket(bucket string) (lines map[string][]string, isListed map[sharedVersion]bool) {
	lines, isListed = map[string][]string{}, map[sharedVersion]bool{}
	for query := []s3client.Field{{Name: "versions"}}; query != nil; {
		var page struct {
			IsTruncated   bool
			NextKey       string `xml:"NextKeyMarker"`
			NextVersionID string `xml:"NextVersionIdMarker"`
			Elements      []struct {
				XMLName                 xml.Name
				Key, LastModified, ETag string
				ID                      string `xml:"VersionId"`
				IsLatest                bool
			} `xml:",any"`
		}
		require.NoError(s.test, xml.Unmarshal(s.readDocument(bucket, "", query...), &page))
		for _, version := range page.Elements {
			line, id := fmt.Sprintf("%s %s %s %t", version.ID, version.LastModified, version.ETag, version.IsLatest), s3client.Field{Name: "versionId", Value: version.ID}
			if version.XMLName.Local == "Version" {
				line += fmt.Sprintf(" body %x, tags %x", md5.Sum(s.readDocument(bucket, version.Key, id)),
					md5.Sum(s.readDocument(bucket, version.Key, s3client.Field{Name: "tagging"}, id)))
			}
			if version.Key != "" {
				lines[version.Key], isListed[sharedVersion{version.Key, version.ID}] = append(lines[version.Key], line), true
			}
		}
		if query = nil; page.IsTruncated {
			query = []s3client.Field{{Name: "key-marker", Value: page.NextKey}, {Name: "version-id-marker", Value: page.NextVersionID}, {Name: "versions"}}
		}
	}
	return lines, isListed
}

// requireEqualSites waits for the backlog of a primary's bucket, delivers all late requests, and compares the sites and the history.
func (h *sharedHistory) requireEqualSites(primary *site, bucket, replicaBucket string) {
	t, replica := primary.test, primary.other
	var status replication.Status
	primary.waitUntil("the replica of "+bucket+" is synchronized", func() (err error) {
		if status, err = primary.connectAdmin().GetReplicationStatus(primary.ctx, bucket); err == nil && status.State != replication.StateSynchronized {
			err = fmt.Errorf("%+v", status)
		}
		return err
	})
	primary.deliverLateRequests(maxDelayedSiteRequests)
	replica.deliverLateRequests(maxDelayedSiteRequests)
	expected, isListed := primary.describeBucket(bucket)
	actual, _ := replica.describeBucket(replicaBucket)
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		require.True(t, slices.Equal(expected[key], actual[key]), "the sites differ in key %s of bucket %s:\n%s\nreplica:\n%s", key, bucket,
			strings.Join(expected[key], "\n"), strings.Join(actual[key], "\n"))
	}
	require.Equal(t, len(expected), len(actual), "the sites differ in their number of keys")
	require.Empty(t, status.Quarantines)
	var isQuarantined, isUndone map[sharedVersion]bool
	for _, quarantine := range status.SiteQuarantines {
		require.True(t, h.isDiverging && bucket == sharedBucket, "a version was quarantined without a forced promotion")
		_, err := replica.exchangeDocument(s3client.Request{Method: http.MethodDelete, Bucket: quarantine, Query: []s3client.Field{{Name: "policy"}}}, "")
		require.NoError(t, err)
		_, isNamed := replica.describeBucket(quarantine)
		if strings.Contains(quarantine, "-undone-delete-") {
			isUndone = isNamed
		} else {
			isQuarantined = isNamed
		}
	}
	for _, version := range h.recent {
		if state := h.versions[version]; bucket == sharedBucket {
			require.True(t, isListed[version] || state.isDeleteSent || state.isAtRisk && isQuarantined[version], "the acknowledged version %v is lost", version)
			require.False(t, isListed[version] && state.isDeleted, "the deleted version %v has returned", version)
			require.False(t, isListed[version] && state.isDeleteAtRisk && !isUndone[version], "no quarantine lists the undone delete of version %v", version)
		}
	}
}

func listSecondSiteMutations() []mutation {
	const differ, lost = `the sites differ`, `the acknowledged version .* is lost|was quarantined without`
	return []mutation{
		{"replica applies a stale read", []edit{{"catalog/statemachine", `isStale \|\| message`, "isStale && false || message"}}, differ},
		{"replica ignores the order of versions", []edit{
			{"catalog/statemachine", `if message\.Anchor != ""`, "if false"},
		}, differ},
		{"replica accepts an earlier link", []edit{
			{"catalog/statemachine", `replication\.Role != clustermap\.RoleReplica \|\| replication\.Link != link`, "replication.Role == clustermap.RoleFenced"},
			insertAtStart("catalog/statemachine", "keyContext", "assertChangeLogged", "return"), // so that only the checker can catch it
		}, differ + `|has returned`},
		{"move drops fences", []edit{
			{"catalog/statemachine", `merged, err := record.Merge\(entry.Value, stored\)\n`, "if entry.Key.Kind() == record.KindFence { return }\n$0"},
			insertAtStart("catalog", "Receipt", "CheckCovers",
				"if source.Key.Kind() == record.KindFence { r.digest = record.ComputeDigest(source.Key, source.Value); return nil }"),
		}, differ},
		{"promotion does not wait for the backlog", []edit{
			insertAtStart("admin", "Client", "waitForBacklog", "return nil"), insertAtStart("admin", "Client", "requireEqualSites", "return nil"),
		}, lost + `|` + differ},
		{"quarantine keeps no copy", []edit{{"replication", `err = copyVersion\(version\);`, "err = nil;"}}, lost},
		{"former primary drops its deletes", []edit{{"replication", `change\.Type == catalog\.ChangeDeleted && role`, "false && role"}}, `no quarantine lists the undone delete`},
		{"primary accepts the stop of an ended promotion", []edit{{"replication", ` \|\| bucket\.ReplicationHistory\.HasEnded\(request\.StopToken\)`, ""}},
			`a late request has stopped the primary`},
	}
}
