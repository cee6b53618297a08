package replication_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

const (
	bucketName = "masters"
	bucketPath = "/" + bucketName
	tagging    = "<Tagging><TagSet><Tag><Key>take</Key><Value>%v</Value></Tag></TagSet></Tagging>"
)

// siteRequest is a request between the sites, which a test can deliver at any time.
type siteRequest struct {
	host   string
	route  string
	header http.Header
	body   []byte
}

// site is a cluster. As an http.RoundTripper, it receives the other site's requests.
type site struct {
	*nodetest.Cluster
	name          string
	other         *site
	isUnreachable atomic.Bool
	receivedBytes atomic.Int64
	receiver      atomic.Pointer[nodetest.Server] // nil selects the gateway
	// badServer, unless nil, answers in place of the site at badHost.
	badServer atomic.Pointer[serverFunc]
	// responseTimeout, unless zero, cancels a request that the site is still serving.
	responseTimeout atomic.Int64

	mutex     sync.Mutex
	intercept func(siteRequest) error // an error replaces the delivery
}

// runWithSites runs test on two clusters that know each other, and that both have an empty bucket with Object Lock.
func runWithSites(t *testing.T, poolSizes []int, test func(t *testing.T, east, west *site)) {
	synctest.Test(t, func(t *testing.T) {
		east, west := &site{Cluster: nodetest.NewCluster(t), name: "east"}, &site{Cluster: nodetest.NewCluster(t), name: "west"}
		east.other, west.other = west, east
		for _, s := range []*site{east, west} {
			defer func() { s.CrashServers(s.Servers...) }()
			s.OtherSite, s.HasSSDs = s.other, true
			s.CreateCluster(poolSizes...)
			s.requireSuccess(http.MethodPut, bucketPath, "", "X-Amz-Bucket-Object-Lock-Enabled", "true")
		}
		east.addOtherSite(settings.DefaultSiteBacklog)
		west.addOtherSite(settings.DefaultSiteBacklog)
		test(t, east, west)
	})
}

// runWithReplica is runWithSites with east as the primary of the bucket.
func runWithReplica(t *testing.T, poolSizes []int, test func(t *testing.T, east, west *site)) {
	runWithSites(t, poolSizes, func(t *testing.T, east, west *site) {
		east.startReplication(bucketName)
		east.waitUntilSynchronized(bucketName)
		test(t, east, west)
	})
}

func (s *site) setInterceptor(intercept func(siteRequest) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intercept = intercept
}

func (s *site) RoundTrip(request *http.Request) (*http.Response, error) {
	if serve := s.badServer.Load(); serve != nil && request.URL.Host == badHost {
		return (*serve)(request)
	}
	body, err := io.ReadAll(request.Body)
	received := siteRequest{request.URL.Host, strings.TrimPrefix(request.URL.Path, replication.PathPrefix), request.Header, body}
	s.mutex.Lock()
	intercept := s.intercept
	s.mutex.Unlock()
	if time.Sleep(10 * time.Millisecond); s.isUnreachable.Load() || s.GetGateway().Node == nil {
		err = syscall.ECONNREFUSED
	} else if err == nil && intercept != nil {
		err = intercept(received)
	}
	if err != nil {
		return nil, err
	}
	s.receivedBytes.Add(int64(len(body)))
	return s.deliverRequest(received).Result(), nil
}

func (s *site) deliverRequest(received siteRequest) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, "http://"+received.host+replication.PathPrefix+received.route, bytes.NewReader(received.body))
	request.Header = received.header.Clone()
	if timeout := time.Duration(s.responseTimeout.Load()); timeout > 0 {
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		request = request.WithContext(ctx)
	}
	return s.serveRequest(request)
}

func (s *site) serveRequest(request *http.Request) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	request.Header.Set("Content-Length", fmt.Sprint(request.ContentLength))
	cmp.Or(s.receiver.Load(), s.GetGateway()).ServeHTTP(recorder, request)
	return recorder
}

// operatorTransport leads to a site even while the other cannot reach it.
type operatorTransport struct{ *site }

func (o operatorTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	received := httptest.NewRequestWithContext(request.Context(), request.Method, request.URL.String(), request.Body)
	received.Header, received.ContentLength = request.Header.Clone(), request.ContentLength
	return o.serveRequest(received).Result(), nil
}

func (s *site) connectAdmin() *admin.Client {
	client, err := admin.NewClient(admin.ClientConfig{
		Endpoints: []string{s.name}, AccessKey: nodetest.AccessKey, SecretKey: nodetest.SecretKey, HTTPClient: &http.Client{Transport: operatorTransport{s}},
	})
	require.NoError(s.T, err)
	return client
}

func (s *site) newRequest(command settings.Command) control.Request {
	request, err := control.NewSettingsRequest(command)
	require.NoError(s.T, err)
	return request
}

func (s *site) describeOtherSite(maxBacklog int64) settings.Site {
	return settings.Site{
		Name: s.other.name, URLs: []string{"http://" + s.other.name}, AccessKey: nodetest.AccessKey, SecretKey: nodetest.SecretKey, MaxBacklog: maxBacklog,
	}
}

func (s *site) addOtherSite(maxBacklog int64) {
	added := s.describeOtherSite(maxBacklog)
	var err error
	added.ClusterID, err = s.connectAdmin().CheckSite(s.T.Context(), added)
	require.NoError(s.T, err)
	s.RequireApplied(s.newRequest(settings.AddSite{Site: added}))
}

func (s *site) formatConfiguration(destination, elements string) string {
	return "<ReplicationConfiguration><Role>arn:aws:iam::000000000000:role/" + s.other.name + "</Role><Rule><Status>Enabled</Status>" + elements +
		"<Destination><Bucket>arn:aws:s3:::" + destination + "</Bucket></Destination></Rule></ReplicationConfiguration>"
}

func (s *site) startReplication(bucket string) {
	s.T.Helper()
	s.requireSuccess(http.MethodPut, "/"+bucket+"?replication", s.formatConfiguration(bucket, ""))
}

func (s *site) getStatus(bucket string) replication.Status {
	status, err := s.connectAdmin().GetReplicationStatus(s.T.Context(), bucket)
	require.NoError(s.T, err)
	return status
}

func (s *site) waitUntilSynchronized(bucket string) {
	s.T.Helper()
	waittest.WaitUntil(s.T, 3*time.Minute, 100*time.Millisecond, "the bucket is synchronized", func() error {
		status := s.getStatus(bucket)
		return waittest.Check(status.State == replication.StateSynchronized, status)
	})
}

func (s *site) compareSites(bucket string) replication.Comparison {
	result, err := s.connectAdmin().CompareSites(s.T.Context(), bucket, func(replication.Comparison) {})
	require.NoError(s.T, err)
	return result
}

func (s *site) promote(isForced bool) (replication.Promotion, error) {
	return s.connectAdmin().PromoteBucket(s.T.Context(), bucketName, admin.PromotionOptions{IsForced: isForced}, func(string) {})
}

func (s *site) requirePromotion(isForced bool) replication.Promotion {
	s.T.Helper()
	result, err := s.promote(isForced)
	require.NoError(s.T, err)
	require.True(s.T, result.IsPrimary)
	return result
}

func (s *site) sendRequest(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	return s.GetGateway().SendS3Request(method, path, []byte(body), headers...)
}

func (s *site) requireSuccess(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	s.T.Helper()
	response := s.sendRequest(method, path, body, headers...)
	require.Equal(s.T, 2, response.Code/100, "%s %s at %s: %s", method, path, s.name, response.Body)
	return response
}

// putVersion returns the path of the new version.
func (s *site) putVersion(key, body string, headers ...string) string {
	s.T.Helper()
	path := bucketPath + "/" + key
	return path + "?versionId=" + s.requireSuccess(http.MethodPut, path, body, headers...).Header().Get("X-Amz-Version-Id")
}

func (s *site) putMultipart(key string, parts ...string) {
	path := bucketPath + "/" + key
	path += "?uploadId=" + s3client.FindText(s.requireSuccess(http.MethodPost, path+"?uploads", "").Body.Bytes(), "UploadId")
	var document string
	for index, part := range parts {
		s.requireSuccess(http.MethodPut, fmt.Sprint(path, "&partNumber=", index+1), part)
		document += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%x</ETag></Part>", index+1, md5.Sum([]byte(part)))
	}
	s.requireSuccess(http.MethodPost, path, "<CompleteMultipartUpload>"+document+"</CompleteMultipartUpload>")
}

func (s *site) getReplicationHeader(path string) string {
	return s.requireSuccess(http.MethodHead, path, "").Header().Get("X-Amz-Replication-Status")
}

type listedVersion struct {
	XMLName                         xml.Name
	Key, LastModified, ETag         string
	VersionID                       string `xml:"VersionId"`
	IsLatest                        bool
	Size                            int64
	ChecksumAlgorithm, ChecksumType string
}

func (s *site) listVersions(bucket string) (versions []listedVersion) {
	for markers := ""; ; {
		var page struct {
			IsTruncated   bool
			NextKey       string          `xml:"NextKeyMarker"`
			NextVersionID string          `xml:"NextVersionIdMarker"`
			Elements      []listedVersion `xml:",any"`
		}
		require.NoError(s.T, xml.Unmarshal(s.requireSuccess(http.MethodGet, "/"+bucket+"?versions&max-keys=100"+markers, "").Body.Bytes(), &page))
		for _, element := range page.Elements {
			if element.Key != "" {
				versions = append(versions, element)
			}
		}
		if !page.IsTruncated {
			return versions
		}
		markers = "&key-marker=" + url.QueryEscape(page.NextKey) + "&version-id-marker=" + page.NextVersionID
	}
}

// describeBucket returns all that S3 shows of each version, without the code under test.
func (s *site) describeBucket(bucket string) (lines []string) {
	for _, version := range s.listVersions(bucket) {
		path := "/" + bucket + "/" + url.PathEscape(version.Key) + "?versionId=" + version.VersionID
		line := fmt.Sprint(version)
		if version.XMLName.Local == "Version" {
			response := s.requireSuccess(http.MethodGet, path, "", "X-Amz-Checksum-Mode", "ENABLED")
			for _, name := range []string{"X-Amz-Request-Id", "X-Amz-Replication-Status", "X-Amz-Storage-Class"} {
				response.Header().Del(name)
			}
			line += fmt.Sprintf(" %v %x %s", response.Header(), md5.Sum(response.Body.Bytes()), s.requireSuccess(http.MethodGet, path+"&tagging", "").Body)
		}
		lines = append(lines, line)
	}
	return lines
}

// requireMirrored waits for the backlog, and requires both sites to show the same versionCount versions.
func (s *site) requireMirrored(bucket string, versionCount int) {
	s.T.Helper()
	s.waitUntilSynchronized(bucket)
	expected := s.describeBucket(bucket)
	require.Equal(s.T, expected, s.other.describeBucket(bucket))
	require.Len(s.T, expected, versionCount)
	for _, comparing := range []*site{s, s.other} {
		result := comparing.compareSites(bucket)
		require.Empty(s.T, result.Differences)
		require.EqualValues(s.T, versionCount, result.VersionCount)
	}
}

// startStalledDecommission hands every slot of pool-1 off, and moves no record.
func (s *site) startStalledDecommission() {
	s.RequireApplied(control.Request{Kind: control.KindPause})
	require.Equal(s.T, control.OperationApplied, s.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}).State)
}

func (s *site) finishDecommission() {
	s.RequireApplied(control.Request{Kind: control.KindResume})
	s.RequireRunCompletes()
}
