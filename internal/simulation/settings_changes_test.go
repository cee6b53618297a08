package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const (
	settingsRoundCount = 4
	rulesBucket        = "rules"
	// relocatedTier gets a new URL in each round.
	relocatedTier = "RELOCATED"
	// Objects under tieredPrefix transition to relocatedTier, and those under expiredPrefix expire, in every round.
	tieredPrefix, expiredPrefix = "tiered/", "expired/"
	objectsPerBatch             = 8
	// settingsRequestTimeout is a little longer than a node retries a request.
	settingsRequestTimeout = 12 * time.Second
)

// TestSettingsChanges changes lifecycle rules, a tier's URL and access keys during faults and moves.
// It shares the cluster and the flags with TestSeeds, but has a schedule of its own.
func TestSettingsChanges(t *testing.T) { runSeeds(t, "simulation-settings", runSettingsSeed) }

// tierStores is the remote stores of relocatedTier, one for each round, beside the tier of the other scenarios.
type tierStores struct {
	other       http.RoundTripper
	stores      map[string]*tiertest.Store // by host
	uploadDelay atomic.Int64               // nanoseconds
}

func getTierHost(round int) string { return fmt.Sprintf("tier-%d.invalid", round) }

func (s *tierStores) RoundTrip(request *http.Request) (*http.Response, error) {
	store := s.stores[request.URL.Host]
	if store == nil {
		return s.other.RoundTrip(request)
	}
	if request.Method == http.MethodPut {
		time.Sleep(time.Duration(s.uploadDelay.Load()))
	}
	return store.RoundTrip(request)
}

// copyObjects gives a round's store the objects of the previous one.
func (s *tierStores) copyObjects(round int) {
	objects := s.stores[getTierHost(round-1)].GetObjects()
	maps.Copy(objects, s.stores[getTierHost(round)].GetObjects())
	s.stores[getTierHost(round)].SetObjects(objects)
}

// settingsScenario is an operator who changes the settings, and clients who rely on each acknowledged change.
type settingsScenario struct {
	*operator
	tiers *tierStores

	mutex sync.Mutex
	// storedKeys have an acknowledged version, whose body is the key, and which no rule expires.
	storedKeys []string
	// settledRound is the last round whose tier URL is acknowledged and has every object.
	settledRound int
}

func runSettingsSeed(t *testing.T, seed uint64, logger *slog.Logger) {
	ctx, cancel := context.WithCancel(t.Context())
	s := &settingsScenario{operator: &operator{cluster: newCluster(ctx, t, seed, logger)}}
	defer s.shutDown(cancel)
	s.tiers = &tierStores{other: s.tier, stores: map[string]*tiertest.Store{}}
	for round := range settingsRoundCount + 1 {
		s.tiers.stores[getTierHost(round)] = tiertest.NewStore()
	}
	s.tierTransport = s.tiers
	s.createCluster(seed)
	if seed%2 == 1 { // With tunnels, the nodes that a round cuts off learn of its changes all the same.
		s.network.RefuseTunnels()
	}
	s.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	s.completeRun(control.Request{Kind: control.KindRebalanceStart})
	s.executeUntilApplied(newTierRequest(0))
	require.NoError(t, s.sendRequest(s.servers[0], getAdminKey(), s3client.Request{Method: http.MethodPut, Bucket: rulesBucket}, ""))
	for round := 1; round <= settingsRoundCount; round++ {
		s.runRound(round)
	}

	s.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	s.waitForRun()
	s.executeUntilApplied(control.Request{Kind: control.KindLifecycleScan})
	s.waitUntil("the rules are applied", s.checkRulesApplied)
	for _, key := range s.storedKeys {
		s.waitUntil("a stored key is read", func() error { return s.checkObject(s.drawServer(), key) })
	}
	s.checkCommands()
	s.waitUntilRedundant()
	s.logf("passed with %d stored keys: %s", len(s.storedKeys), s.auditWithoutRedundancy())
}

func getAdminKey() clustermap.AccessKey {
	return clustermap.AccessKey{ID: accessKey, Secret: secretKey}
}

// newTierRequest has Force, as from a gateway that has found the copied objects.
func newTierRequest(round int) control.Request {
	config := *tiertest.NewConfig(relocatedTier)
	config.Endpoint = "http://" + getTierHost(round)
	return control.Request{Kind: control.KindTierAdd, Name: relocatedTier, Tier: config, Force: true}
}

// runRound deletes a rule, revokes a key and gives the tier a new URL, while some nodes cannot learn of it.
// It then lets those nodes lead their sets.
func (s *settingsScenario) runRound(round int) {
	prefix := fmt.Sprintf("round-%d/", round)
	key := clustermap.AccessKey{ID: fmt.Sprint("REVOKEDINROUND", round), Secret: secretKey, Permission: clustermap.PermissionAdmin}
	s.executeUntilApplied(control.Request{Kind: control.KindKeyCreate, Key: key})
	s.waitUntil("the round's rule is stored", func() error { return s.putRules(s.drawServer(), expiredPrefix, prefix) })
	s.putObjects(expiredPrefix + prefix)
	s.putObjects(tieredPrefix + prefix + "before/")
	s.tiers.copyObjects(round)
	s.tiers.uploadDelay.Store(int64(s.drawDuration(15 * time.Second)))
	s.executeUntilApplied(control.Request{Kind: control.KindLifecycleScan})
	if s.random.IntN(2) == 0 {
		s.sendRandomCommand()
	}

	entry, leaders := s.cutOffFromControlGroup()
	s.injectRandomFaults(s.random.IntN(2))
	areRulesReplaced := s.putRules(entry, expiredPrefix) == nil
	revocation, relocation := s.newCommand(control.Request{Kind: control.KindKeyRevoke, Name: key.ID}), s.newCommand(newTierRequest(round))
	isRevoked := s.sendThrough(entry, revocation) == nil
	if s.sendThrough(entry, relocation) == nil {
		s.retireOldStore(round)
	}
	if areRulesReplaced {
		s.putObjects(prefix)
	}
	s.putObjects(tieredPrefix + prefix + "after/")
	s.crash(leaders...)
	s.injectRandomFaults(s.random.IntN(2))
	time.Sleep(3*time.Second + s.drawDuration(20*time.Second))
	s.probeServers(round, key, isRevoked)

	s.endFaults()
	s.tiers.uploadDelay.Store(0)
	s.inFlight.Wait()
	s.waitUntilHealthy()
	if s.settledRound < round {
		s.executeUntilApplied(newTierRequest(round))
		s.retireOldStore(round)
	}
}

// cutOffFromControlGroup cuts the links between the control leader's pool and those servers of another pool that lead no set.
// The sets of that pool still get each change from their leaders, which it returns with the control leader.
func (s *settingsScenario) cutOffFromControlGroup() (controlLeader *server, setLeaders []*server) {
	s.waitUntil("the control group has a leader", func() error {
		index := slices.IndexFunc(s.servers, func(candidate *server) bool { return candidate.process.Load().GetAgent().IsLeader() })
		if index < 0 {
			return errors.New("no server leads it")
		}
		controlLeader = s.servers[index]
		return nil
	})
	pools := slices.DeleteFunc(slices.Sorted(maps.Keys(s.setSizes)), func(pool string) bool { return pool == controlLeader.pool })
	for _, member := range s.getPoolServers(pools[s.random.IntN(len(pools))]) {
		if member.leadsAnySet() {
			setLeaders = append(setLeaders, member)
			continue
		}
		s.logf("cutting %s off from %s", member.name, controlLeader.pool)
		for _, other := range s.getPoolServers(controlLeader.pool) {
			s.network.Block(member.getAddress(), other.getAddress())
			s.network.Block(other.getAddress(), member.getAddress())
		}
	}
	return controlLeader, setLeaders
}

func (s *settingsScenario) injectRandomFaults(count int) {
	faults := slices.DeleteFunc(listFaults(), func(f fault) bool { return f.losesData })
	for range min(count, len(faults)) {
		next, target := faults[s.random.IntN(len(faults))], s.drawServer()
		s.startBurst(5*time.Millisecond, s.workload)
		s.logf("%s: %s", next.name, target.name)
		next.inject(s.cluster, target)
	}
}

func (s *settingsScenario) sendThrough(entry *server, sent *command) error {
	if p := entry.process.Load(); p != nil {
		return s.send(p.GetAgent(), sent)
	}
	return s3client.ErrNotSent
}

// retireOldStore does what the manual allows once a new URL is acknowledged: it copies again, and empties the old store.
func (s *settingsScenario) retireOldStore(round int) {
	s.logf("retiring the tier's old store")
	s.tiers.copyObjects(round)
	s.tiers.stores[getTierHost(round-1)].SetObjects(map[string][]byte{})
	s.settledRound = round
}

func (s *settingsScenario) exchange(entry *server, key clustermap.AccessKey, request s3client.Request, body string) ([]byte, error) {
	conn := s3client.NewConn(s3client.Endpoint{Address: entry.getEndpoint(), Dial: s.dialEndpoint},
		s3client.Credentials{AccessKey: key.ID, SecretKey: key.Secret}, settingsRequestTimeout)
	defer conn.Close()
	return conn.Exchange(request, body)
}

func (s *settingsScenario) sendRequest(entry *server, key clustermap.AccessKey, request s3client.Request, body string) error {
	_, err := s.exchange(entry, key, request, body)
	return err
}

// putRules stores the transition of tieredPrefix, and the expiration of everything under expiringPrefixes.
func (s *settingsScenario) putRules(entry *server, expiringPrefixes ...string) error {
	const ruleFormat = "<Rule><Status>Enabled</Status><Filter><Prefix>%s</Prefix></Filter>%s</Rule>"
	rules := fmt.Sprintf(ruleFormat, tieredPrefix, "<Transition><Days>0</Days><StorageClass>"+relocatedTier+"</StorageClass></Transition>")
	for _, prefix := range expiringPrefixes {
		rules += fmt.Sprintf(ruleFormat, prefix, "<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>")
	}
	request := s3client.Request{Method: http.MethodPut, Bucket: rulesBucket, Query: []s3client.Field{{Name: "lifecycle"}}}
	err := s.sendRequest(entry, getAdminKey(), request, "<LifecycleConfiguration>"+rules+"</LifecycleConfiguration>")
	s.logf("rules that expire %v: error %v", expiringPrefixes, err)
	return err
}

// putObjects writes new keys under prefix, all at once.
func (s *settingsScenario) putObjects(prefix string) {
	var writers sync.WaitGroup
	for index := range objectsPerBatch {
		entry, key := s.drawServer(), fmt.Sprint(prefix, index)
		writers.Go(func() {
			err := s.sendRequest(entry, getAdminKey(), s3client.Request{Method: http.MethodPut, Bucket: rulesBucket, Key: key}, key)
			if err == nil && !strings.HasPrefix(key, expiredPrefix) {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.storedKeys = append(s.storedKeys, key)
			}
		})
	}
	writers.Wait()
}

// checkObject fails the test for a wrong answer, and returns an error if a fault may explain the lack of one.
func (s *settingsScenario) checkObject(entry *server, key string) error {
	body, err := s.exchange(entry, getAdminKey(), s3client.Request{Method: http.MethodGet, Bucket: rulesBucket, Key: key}, "")
	switch status := s3client.GetStatus(err); {
	case status == http.StatusNotFound:
		s.test.Errorf("%s has expired although its rule was deleted before it was written: %v", key, err)
	case status/100 == 4:
		s.test.Errorf("%s is unreadable through %s although the tier's present URL got every object: %v", key, entry.name, err)
	case err != nil:
		return err
	case string(body) != key:
		s.test.Errorf("%s has the body %q", key, body)
	}
	return nil
}

// probeServers reads stored keys through every server, and tries the round's key there if its revocation is acknowledged.
func (s *settingsScenario) probeServers(round int, key clustermap.AccessKey, isRevoked bool) {
	var probes sync.WaitGroup
	for _, entry := range s.servers {
		for _, index := range s.random.Perm(len(s.storedKeys))[:min(4, len(s.storedKeys))] {
			// Until the second copy, the new URL may lack an object.
			if stored := s.storedKeys[index]; s.settledRound == round || !strings.HasPrefix(stored, tieredPrefix) {
				probes.Go(func() { _ = s.checkObject(entry, stored) }) // a fault may fail the read
			}
		}
		for _, request := range []s3client.Request{
			{Method: http.MethodPut, Bucket: rulesBucket, Key: expiredPrefix + entry.name},
			{Method: http.MethodGet, Bucket: rulesBucket, Query: []s3client.Field{{Name: "versions"}}},
			{Method: http.MethodDelete, Bucket: rulesBucket, Query: []s3client.Field{{Name: "tagging"}}},
			{Method: http.MethodGet},
		} {
			probes.Go(func() {
				if isRevoked && s.sendRequest(entry, key, request, "") == nil {
					s.test.Errorf("%s has served the revoked key %s: %+v", entry.name, key.ID, request)
				}
			})
		}
	}
	probes.Wait()
}

// checkRulesApplied returns an error while an object has yet to expire or to transition.
func (s *settingsScenario) checkRulesApplied() error {
	conn := s3client.NewConn(s3client.Endpoint{Address: s.drawServer().getEndpoint(), Dial: s.dialEndpoint},
		s3client.Credentials{AccessKey: accessKey, SecretKey: secretKey}, settingsRequestTimeout)
	defer conn.Close()
	var pending []error
	_, err := conn.ListVersions(rulesBucket, s3client.ListCursor{}, func(entry *s3client.ListEntry) {
		key := string(entry.Key)
		if strings.HasPrefix(key, expiredPrefix) || strings.HasPrefix(key, tieredPrefix) && string(entry.StorageClass) != relocatedTier {
			pending = append(pending, fmt.Errorf("%s is in class %s", key, entry.StorageClass))
		}
	})
	return errors.Join(append(pending, err)...)
}
