package simulation

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/wait"
)

const restoredBucket = "restored"

// acknowledgedVersion is an acknowledged write. Its times are those of acknowledgements.
type acknowledgedVersion struct {
	path                string
	body                []byte
	putTime, deleteTime time.Time
	mayBeDeleted        bool
}

// versionTracker writes and deletes versions, and knows what the restores have reported as lost.
type versionTracker struct {
	*operator
	mutex    sync.Mutex
	versions []*acknowledgedVersion
	reports  []archive.Report
	listed   map[string]bool // by path
}

// TestLostSSDs empties all SSDs of one pool after another during a decommission, under load, and restores their sets.
// Every version from before the move must survive, and every other difference must be one that a restore has reported.
func TestLostSSDs(t *testing.T) {
	runSeeds(t, "simulation-ssds", func(t *testing.T, seed uint64, logger *slog.Logger) {
		ctx, cancel := context.WithCancel(t.Context())
		o := &operator{cluster: newCluster(ctx, t, seed, logger)}
		defer o.shutDown(cancel)
		for _, s := range o.servers {
			s.storage[ssdIndex] = drivetest.NewFS()
			s.setSyncDelay(o.syncDelay)
		}
		o.createCluster(seed)
		tracker := &versionTracker{operator: o, listed: map[string]bool{}}
		require.NoError(t, o.getAgent().CreateBucket(ctx, clustermap.Bucket{Name: restoredBucket, Versioning: clustermap.VersioningEnabled}))
		stopTraffic := tracker.startTraffic(seed)
		defer stopTraffic()
		time.Sleep(10 * time.Second)
		o.drainStaging()
		time.Sleep(20 * time.Second)

		decommission := control.Request{Kind: control.KindDecommissionStart, Name: getPoolName(0)}
		o.executeUntilApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 200_000}})
		o.executeUntilApplied(decommission)
		for _, pool := range o.random.Perm(poolCount) {
			uploads := tracker.openUploads(pool)
			time.Sleep(o.drawDuration(time.Second << (2 * o.random.IntN(3))))
			if o.random.IntN(2) == 0 {
				o.drainStaging() // Only closed extents are dropped and compacted.
				time.Sleep(o.drawDuration(8 * time.Second))
			}
			tracker.loseSSDs(getPoolName(pool))
			tracker.completeUploads(uploads)
		}
		stopTraffic()
		for path := range tracker.listed { // They would keep the run from completing.
			o.waitUntil("a lost version is deleted", func() error { return tracker.expectStatus(http.MethodDelete, path, http.StatusNoContent) })
		}
		o.executeUntilApplied(control.Request{Kind: control.KindThrottle})
		o.waitUntil("the pool is retired", func() error {
			if slices.Contains(listPools(o.getMap(), clustermap.PoolRetired), decommission.Name) {
				return nil
			} else if o.getMap().Run == nil {
				_ = o.execute(decommission)
			}
			runs, err := o.getAgent().ListRuns(ctx, control.RunQuery{Limit: 1})
			return fmt.Errorf("%+v, %v", runs, err)
		})
		time.Sleep(5 * time.Second)
		o.crash(o.getPoolServers(decommission.Name)...)
		o.useMemberEndpoints()
		tracker.checkVersions()
		o.auditWithoutRedundancy()
	})
}

func (k *versionTracker) sendRequest(method, path string, body []byte) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequestWithContext(k.ctx, method, path, bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Length", fmt.Sprint(len(body)))
	auth.NewSigner(accessKey, secretKey, "us-east-1").Sign(request, auth.HashPayload(body), time.Now())
	recorder.Code = http.StatusServiceUnavailable
	if entry := k.findNewestNode(len(body)); entry != nil {
		recorder.Code = http.StatusOK
		entry.ServeHTTP(recorder, request)
	}
	return recorder
}

func (k *versionTracker) expectStatus(method, path string, expected int) error {
	if response := k.sendRequest(method, path, nil); response.Code != expected {
		return fmt.Errorf("%s %s: %d %s", method, path, response.Code, response.Body)
	}
	return nil
}

func (k *versionTracker) startTraffic(seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(k.ctx)
	var clients sync.WaitGroup
	for client := range uint64(3) {
		clients.Go(func() {
			var live []*acknowledgedVersion
			for random := rand.New(rand.NewPCG(seed, client)); wait.Sleep(ctx, 300*time.Millisecond) == nil; {
				if index := random.IntN(2*len(live) + 1); index < len(live) {
					live[index].mayBeDeleted = true
					if k.expectStatus(http.MethodDelete, live[index].path, http.StatusNoContent) == nil {
						live[index].deleteTime = time.Now()
					}
					live = slices.Delete(live, index, index+1)
				}
				if version := k.putVersion(random); version != nil {
					live = append(live, version)
				}
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (k *versionTracker) putVersion(random *rand.Rand) *acknowledgedVersion {
	path := fmt.Sprintf("/%s/key-%d", restoredBucket, random.IntN(40))
	body := bytes.Repeat(fmt.Append(nil, random.Uint64()), 1<<random.IntN(13))
	response := k.sendRequest(http.MethodPut, path, body)
	if response.Code != http.StatusOK {
		return nil
	}
	version := &acknowledgedVersion{path: path + "?versionId=" + response.Header().Get("x-amz-version-id"), body: body, putTime: time.Now()}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.versions = append(k.versions, version)
	return version
}

// openUploads returns the paths of uploads that each have one acknowledged part, whose body is the path.
func (k *versionTracker) openUploads(round int) (paths []string) {
	for index := range 6 {
		path := fmt.Sprintf("/%s/upload-%d-%d", restoredBucket, round, index)
		if match := regexp.MustCompile("<UploadId>(.*)</UploadId>").FindStringSubmatch(k.sendRequest(http.MethodPost, path+"?uploads", nil).Body.String()); match != nil {
			if path += "?uploadId=" + match[1]; k.sendRequest(http.MethodPut, path+"&partNumber=1", []byte(path)).Code == http.StatusOK {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// completeUploads requires that each completion is refused, or has created a readable version.
func (k *versionTracker) completeUploads(paths []string) {
	for _, path := range paths {
		request := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum([]byte(path)))
		k.waitUntil("an upload is completed or refused", func() error {
			response := k.sendRequest(http.MethodPost, path, request)
			if strings.Contains(response.Body.String(), "CompleteMultipartUploadResult") {
				response = k.sendRequest(http.MethodGet, strings.Split(path, "?")[0], nil)
				require.True(k.test, response.Code == http.StatusServiceUnavailable || response.Body.String() == path, "the completed upload %s has lost its body: %s", path, response.Body)
			}
			if response.Code == http.StatusOK && response.Body.String() == path || regexp.MustCompile("InvalidPart|NoSuchUpload").Match(response.Body.Bytes()) {
				return nil
			}
			return fmt.Errorf("%s: %d %s", path, response.Code, response.Body)
		})
	}
}

// loseSSDs restores each set of a pool, in half of the cases after a crash of one of its nodes.
func (k *versionTracker) loseSSDs(pool string) {
	servers, current := k.getPoolServers(pool), k.getMap()
	sets := slices.DeleteFunc(current.ListLiveSets(), func(set clustermap.SetID) bool { return current.GetSetPool(set).Name != pool })
	k.logf("all SSDs of %s are lost", pool)
	for _, s := range servers {
		if k.random.IntN(2) == 0 { // Otherwise files that were deleted too early may come back.
			s.forEach((*drivetest.FS).SyncAll)
		}
	}
	k.crash(servers...)
	for _, s := range servers {
		s.storage[ssdIndex] = drivetest.NewFS()
	}
	k.start(servers...)
	for _, set := range sets {
		var status archive.RestoreStatus
		isCrashDue := k.random.IntN(2) == 0
		k.waitUntil(fmt.Sprint("set ", set, " is restored"), func() (err error) {
			entry := k.findNewestNode(0)
			if err := entry.GetAgent().Sync(k.ctx); err != nil || !slices.Contains(entry.GetAgent().GetMap().ListLiveSets(), set) {
				return err // Its pool was retired just before the loss.
			}
			if status, err = entry.GetServices().Archive.GetRestoreStatus(k.ctx, archive.RestoreQuery{Set: set}); status.State == archive.RestoreReady {
				status, err = entry.GetServices().Archive.RestoreSet(k.ctx, archive.RestoreRequest{Set: set})
			}
			if err == nil && isCrashDue {
				isCrashDue = false
				time.Sleep(k.drawDuration(100 * time.Millisecond << (3 * k.random.IntN(3))))
				k.restart(servers[k.random.IntN(len(servers))])
			}
			if !status.HasEnded() || status.State == archive.RestoreFailed {
				return fmt.Errorf("%+v, %v", status, err)
			}
			return nil
		})
		require.False(k.test, status.IsTruncated)
	}
	for _, set := range sets {
		k.waitUntil("the lost versions are listed", func() error { return k.recordLosses(k.findNewestNode(0).GetServices().Archive, set) })
	}
}

func (k *versionTracker) recordLosses(service *archive.Service, set clustermap.SetID) error {
	for index, count := 0, 1; index < count; index++ {
		page, err := service.ListLosses(k.ctx, archive.LossQuery{Set: set, Page: index})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(page.Restores, func(report archive.Report) bool { return !report.IsChecked }) {
			return fmt.Errorf("%+v", page.Restores)
		}
		count, k.reports = page.PageCount, append(k.reports, page.Restores...)
		for _, version := range page.Versions {
			require.Equal(k.test, restoredBucket, version.Bucket, "a version from before the move has lost its body: %+v", version)
			if version.PartNumber == 0 {
				k.listed[fmt.Sprintf("/%s/%s?versionId=%s", version.Bucket, version.Key, version.VersionID)] = true
			}
		}
	}
	return nil
}

func (k *versionTracker) checkVersions() {
	isReported := func(ackTime time.Time) bool {
		return slices.ContainsFunc(k.reports, func(report archive.Report) bool {
			return !ackTime.Before(report.RecoveryPoint) && ackTime.Before(report.RestoreTime)
		})
	}
	var differences []string
	paths := map[string]bool{}
	for _, version := range k.versions {
		response := k.sendRequest(http.MethodGet, version.path, nil)
		isPresent, isAbsent := response.Code == http.StatusOK && bytes.Equal(response.Body.Bytes(), version.body), response.Code == http.StatusNotFound
		switch {
		case paths[version.path]:
		case isPresent && (version.deleteTime.IsZero() || isReported(version.deleteTime)),
			isAbsent && (version.mayBeDeleted || isReported(version.putTime) || k.listed[version.path]):
			paths[version.path] = true
			continue
		}
		differences = append(differences, fmt.Sprintf("%s: HTTP %d, written at %s, deleted at %s", version.path, response.Code, version.putTime, version.deleteTime))
	}
	require.Empty(k.test, differences, "differences that no restore has reported: %s\n%+v", strings.Join(differences, "\n"), k.reports)
	k.logf("checked %d versions, of which %d were listed as lost", len(k.versions), len(k.listed))
}

func listLostSSDMutations() []mutation {
	const symptom = `the audit found discrepancies.*|the audit could not read everything|has lost its body|no restore has reported`
	return []mutation{
		{"removal precedes the archive", []edit{insertAtStart("catalog/catalogclient", "WalkClient", "WaitUntilArchived", "if ctx != nil { return nil }")}, symptom},
		{"files are deleted before their drop is archived", []edit{{"repair", `set\.WaitUntilArchived\(ctx\)`, "ctx.Err()"}}, symptom},
		{"lost parts stay in their uploads", []edit{{"archive", `last\.HasParts \{`, "last.HasParts && false {"}}, `the completed upload \S+ has lost its body`},
	}
}
