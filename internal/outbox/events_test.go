package outbox_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
	"github.com/poolstore/poolstore/internal/webhook"
)

const tagging = "<Tagging><TagSet><Tag><Key>take</Key><Value>1</Value></Tag></TagSet></Tagging>"

func findMessage(messages []webhook.Message, name string) webhook.Message {
	return messages[slices.IndexFunc(messages, func(message webhook.Message) bool { return message.EventName == name })]
}

func (f *fixture) changeObjects() (expected []string) {
	const path = bucketPath + "/clips/a%20b%2Bc.mov"
	const key = "clips/a+b%2Bc.mov"
	version := path + "?versionId=" + f.requireSuccess(http.MethodPut, path, "body").Header().Get("X-Amz-Version-Id")
	f.requireSuccess(http.MethodPut, bucketPath+"/copy", "", "X-Amz-Copy-Source", path)
	f.requireSuccess(http.MethodPut, bucketPath+"/key-1", "", "X-Amz-Copy-Source", bucketPath+"/key-1", "X-Amz-Metadata-Directive", "REPLACE")
	upload := bucketPath + "/parts?uploadId=" + s3client.FindText(f.requireSuccess(http.MethodPost, bucketPath+"/parts?uploads", "").Body.Bytes(), "UploadId")
	f.requireSuccess(http.MethodPut, upload+"&partNumber=1", "part")
	etag := fmt.Sprintf("%x", md5.Sum([]byte("part")))
	for range 2 {
		f.requireSuccess(http.MethodPost, upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>")
	}
	f.requireSuccess(http.MethodPut, bucketPath+"/key-2?tagging", tagging)
	f.requireSuccess(http.MethodDelete, bucketPath+"/key-3?tagging", "")
	f.requireSuccess(http.MethodDelete, path, "")
	for range 2 {
		f.requireSuccess(http.MethodDelete, version, "")
	}
	require.Equal(f.T, http.StatusPreconditionFailed, f.sendRequest(http.MethodPut, bucketPath+"/copy", "", "If-None-Match", "*").Code)
	f.requireSuccess(http.MethodGet, bucketPath+"/copy", "")
	return []string{
		"ObjectCreated:Put " + key, "ObjectCreated:Copy copy", "ObjectCreated:Copy key-1", "ObjectCreated:CompleteMultipartUpload parts",
		"ObjectTagging:Put key-2", "ObjectTagging:Delete key-3", "ObjectRemoved:DeleteMarkerCreated " + key, "ObjectRemoved:Delete " + key,
	}
}

func TestEachChangeOfAClientFiresOneEvent(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		messages := f.requireEvents("first", f.changeObjects()...)
		put, marker := findMessage(messages, "ObjectCreated:Put"), findMessage(messages, "ObjectRemoved:DeleteMarkerCreated")
		deleted := findMessage(messages, "ObjectRemoved:Delete")
		require.Equal(t, fmt.Sprintf("%x", md5.Sum([]byte("body"))), put.S3.Object.ETag)
		require.EqualValues(t, 4, *put.S3.Object.Size)
		require.Equal(t, []string{nodetest.BucketName, nodetest.AccessKey, "192.0.2.1"},
			[]string{put.S3.Bucket.Name, put.UserIdentity.PrincipalID, put.RequestParameters.SourceAddress})
		require.NotEmpty(t, put.ResponseElements.RequestID)
		require.Equal(t, put.S3.Object.VersionID, deleted.S3.Object.VersionID)
		require.Nil(t, deleted.S3.Object.Size)
		require.IsIncreasing(t, []string{put.S3.Object.Sequencer, marker.S3.Object.Sequencer, deleted.S3.Object.Sequencer})
		require.Zero(t, f.countStored(1))
	})
}

func TestChangesDuringAMoveFireEventsAndTheMoveNone(t *testing.T) {
	runWithTarget(t, []int{3, 3}, func(t *testing.T, f *fixture) {
		f.requireSuccess(http.MethodPut, bucketPath+"/key-2", "")
		f.startStalledDecommission()
		expected := append(f.changeObjects(), "ObjectCreated:Put key-2")
		f.RequireApplied(control.Request{Kind: control.KindResume})
		clear(f.Objects)
		f.RequireRunCompletes()
		messages := f.requireEvents("first", expected...)
		require.Less(t, messages[0].S3.Object.Sequencer, findMessage(messages, "ObjectTagging:Put").S3.Object.Sequencer)
	})
}

func TestUnversionedAndLockedBuckets(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.requireSuccess(http.MethodPut, "/plain", "")
		f.requireSuccess(http.MethodPut, "/locked", "", "X-Amz-Bucket-Object-Lock-Enabled", "true")
		for _, bucket := range []string{"/plain", "/locked"} {
			f.putRules(bucket, formatRule("first", "", "", allEvents...))
			f.requireSuccess(http.MethodPut, bucket+bucket, "")
		}
		f.requireSuccess(http.MethodPut, "/plain/plain", "")
		f.requireSuccess(http.MethodPost, "/plain?delete", "<Delete><Object><Key>plain</Key></Object><Object><Key>absent</Key></Object></Delete>")
		f.requireSuccess(http.MethodPut, "/locked/locked?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
		f.requireSuccess(http.MethodPut, "/locked/locked?retention",
			"<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2100-01-01T00:00:00Z</RetainUntilDate></Retention>")
		messages := f.requireEvents("first", "ObjectCreated:Put plain", "ObjectCreated:Put plain", "ObjectRemoved:Delete plain",
			"ObjectCreated:Put locked", "ObjectRetention:Put locked")
		for _, message := range messages {
			require.Equal(t, message.S3.Bucket.Name == "plain", message.S3.Object.VersionID == "")
		}
	})
}

func TestTransitionAndRestoreFireEvents(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
		f.requireSuccess(http.MethodPut, bucketPath+"?lifecycle", "<LifecycleConfiguration><Rule><Filter><Prefix>key-19</Prefix></Filter>"+
			"<Status>Enabled</Status><Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition></Rule></LifecycleConfiguration>")
		expected := []string{"LifecycleTransition key-19"}
		transition := f.requireEvents("first", expected...)[0]
		require.Equal(t, "COLD", transition.LifecycleEventData.Transition.StorageClass)
		require.Equal(t, "s3.amazonaws.com", transition.UserIdentity.PrincipalID)
		f.requireSuccess(http.MethodPost, bucketPath+"/key-19?restore", "<RestoreRequest><Days>1</Days></RestoreRequest>")
		expected = append(expected, "ObjectRestore:Post key-19", "ObjectRestore:Completed key-19")
		completed := findMessage(f.requireEvents("first", expected...), "ObjectRestore:Completed")
		require.Equal(t, "2000-01-03T00:00:00.000Z", completed.GlacierEventData.Restore.ExpiryTime)
		f.requireSuccess(http.MethodPost, bucketPath+"/key-19?restore", "<RestoreRequest><Days>2</Days></RestoreRequest>")
		f.requireEvents("first", expected...)
	})
}

func TestRulesFilterAndEachTargetGetsOneEvent(t *testing.T) {
	runWithTarget(t, []int{3}, func(_ *testing.T, f *fixture) {
		f.addTarget("second", nil)
		f.putRules(bucketPath, formatRule("first", "raw/", ".mov", "s3:ObjectCreated:Put"), formatRule("first", "raw/", "", "s3:ObjectRemoved:*", "s3:ObjectCreated:Copy"),
			formatRule("first", "", "a.mov", "s3:ObjectCreated:*"), formatRule("second", "final+cut/", "", "s3:ObjectCreated:*"),
			formatRule("second", "raw/a", "", "s3:ObjectCreated:*", "s3:ObjectAccessed:*"))
		for _, key := range []string{"raw/a.mov", "raw/b.mov", "raw/b.txt", "b.mov", "final%20cut/1", "final+cut/2"} {
			f.requireSuccess(http.MethodPut, bucketPath+"/"+key, "")
		}
		f.requireSuccess(http.MethodDelete, bucketPath+"/raw/b.txt", "")
		f.requireEvents("first", "ObjectCreated:Put raw/a.mov", "ObjectCreated:Put raw/b.mov", "ObjectRemoved:DeleteMarkerCreated raw/b.txt")
		f.requireEvents("second", "ObjectCreated:Put raw/a.mov", "ObjectCreated:Put final+cut/1", "ObjectCreated:Put final%2Bcut/2")
	})
}

// The gateway reads its settings before the source's body, and the rule is added meanwhile.
func TestGatewayWithoutTheRuleStillNamesACopy(t *testing.T) {
	runWithTarget(t, []int{3, 3}, func(t *testing.T, f *fixture) {
		f.putRules(bucketPath)
		gateway := f.Servers[3+slices.IndexFunc(f.Servers[3:], func(s *nodetest.Server) bool { return s != f.GetLeader() })]
		f.RefuseTunnels() // A tunnel through another node has no delay.
		for _, member := range f.Servers[:3] {
			f.SetLinkConditions(gateway.Address, member.Address, rpctest.Conditions{Delay: 400 * time.Millisecond})
		}
		status := make(chan int)
		go func() {
			status <- gateway.SendS3Request(http.MethodPut, bucketPath+"/copy", nil, "X-Amz-Copy-Source", bucketPath+"/key-1").Code
		}()
		time.Sleep(time.Millisecond)
		rules := formatConfiguration(formatRule("first", "", "", "s3:ObjectCreated:Copy"))
		require.Equal(t, http.StatusOK, f.Servers[0].SendS3Request(http.MethodPut, bucketPath+"?notification", []byte(rules)).Code)
		require.Equal(t, http.StatusOK, <-status)
		require.Empty(t, f.requireEvents("first", "ObjectCreated:Copy copy")[0].ResponseElements.RequestID)
	})
}

func TestInvalidConfigurationsAreRefused(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		valid := formatRule("first", "", "", "s3:ObjectCreated:*")
		before := f.requireSuccess(http.MethodGet, bucketPath+"?notification", "").Body.String()
		for _, refused := range [][2]string{
			{formatRule("absent", "", "", "s3:ObjectCreated:*"), "poolstore target add"},
			{formatRule("first", "", "", "s3:ObjectCreated:Putt"), "is not supported"},
			{formatRule("first", "", "", "s3:ObjectAccessed:*"), "is not supported"},
			{formatRule("first", strings.Repeat("a", 1025), "", "s3:ObjectCreated:*"), "the limit is 1024"},
			{strings.Replace(valid, "Suffix", "Prefix", 1), "at most one prefix"},
			{strings.Replace(valid, ":sqs:", ":sns:", 1), "is invalid"},
			{strings.Replace(valid, "000000000000", "123456789012", 1), "is invalid"},
			{strings.ReplaceAll(valid, "Event>", "Events>"), "MalformedXML"},
			{valid + valid, "are equal"},
			{strings.Repeat(valid, 101), "at most 100"},
			{"<TopicConfiguration><Topic>arn:aws:sns:us-east-1:000000000000:first</Topic></TopicConfiguration>", "NotImplemented"},
			{"<EventBridgeConfiguration/>", "NotImplemented"},
		} {
			require.Contains(t, f.sendRequest(http.MethodPut, bucketPath+"?notification", formatConfiguration(refused[0])).Body.String(), refused[1])
		}
		require.Equal(t, before, f.requireSuccess(http.MethodGet, bucketPath+"?notification", "").Body.String())
		f.requireSuccess(http.MethodPut, bucketPath+"?notification", before)
		f.RequireRefused(f.newRequest(settings.RemoveTarget{Name: "first"}), "is used by notification rule")
	})
}
