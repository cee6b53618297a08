package outbox_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait/waittest"
	"github.com/poolstore/poolstore/internal/webhook"
)

const bucketPath = "/" + nodetest.BucketName

var allEvents = []string{
	"s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:ObjectTagging:*", "s3:ObjectRestore:*", "s3:LifecycleExpiration:*",
	"s3:LifecycleTransition", "s3:ObjectRetention:Put",
}

// fixture is a cluster whose bucket sends all events to the target "first".
type fixture struct {
	*nodetest.Cluster
	keyCount int
}

func runWithTarget(t *testing.T, poolSizes []int, test func(*testing.T, *fixture)) {
	nodetest.RunWithCluster(t, poolSizes, func(t *testing.T, c *nodetest.Cluster) { test(t, newFixtureWithTarget(c)) })
}

func newFixtureWithTarget(c *nodetest.Cluster) *fixture {
	f := &fixture{Cluster: c}
	f.addTarget("first", nil)
	f.putRules(bucketPath, formatRule("first", "", "", allEvents...))
	return f
}

func (f *fixture) newRequest(command settings.Command) control.Request {
	request, err := control.NewSettingsRequest(command)
	require.NoError(f.T, err)
	return request
}

// addTarget adds a target whose path is "/" and its name. change may be nil.
func (f *fixture) addTarget(name string, change func(*settings.Target)) {
	target := settings.NewTarget(name, "http://receiver.invalid/"+name)
	if change != nil {
		change(&target)
	}
	f.RequireApplied(f.newRequest(settings.AddTarget{Target: target}))
}

func formatRule(target, prefix, suffix string, events ...string) string {
	return fmt.Sprintf("<QueueConfiguration><Queue>%s</Queue><Event>%s</Event><Filter><S3Key>"+
		"<FilterRule><Name>prefix</Name><Value>%s</Value></FilterRule><FilterRule><Name>Suffix</Name><Value>%s</Value></FilterRule>"+
		"</S3Key></Filter></QueueConfiguration>",
		clustermap.FormatTargetARN("us-east-1", target), strings.Join(events, "</Event><Event>"), prefix, suffix)
}

func formatConfiguration(rules ...string) string {
	return "<NotificationConfiguration>" + strings.Join(rules, "") + "</NotificationConfiguration>"
}

func (f *fixture) putRules(bucketPath string, rules ...string) {
	f.T.Helper()
	f.requireSuccess(http.MethodPut, bucketPath+"?notification", formatConfiguration(rules...))
}

func (f *fixture) sendRequest(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	return f.GetGateway().SendS3Request(method, path, []byte(body), headers...)
}

func (f *fixture) requireSuccess(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	f.T.Helper()
	response := f.sendRequest(method, path, body, headers...)
	require.Equal(f.T, 2, response.Code/100, "%s %s: %s", method, path, response.Body)
	return response
}

// putKeys writes count new keys, and returns the result of describeMessages for their events.
func (f *fixture) putKeys(count int) (expected []string) {
	f.T.Helper()
	for range count {
		f.keyCount++
		key := fmt.Sprint("new-", f.keyCount)
		f.requireSuccess(http.MethodPut, bucketPath+"/"+key, "")
		expected = append(expected, "ObjectCreated:Put "+key)
	}
	return expected
}

func describeMessages(messages []webhook.Message) (descriptions []string) {
	for _, message := range messages {
		descriptions = append(descriptions, message.EventName+" "+message.S3.Object.Key)
	}
	return descriptions
}

// requireEvents requires that target gets exactly the expected events, once each. It outlasts a survey and the longest retry delay.
func (f *fixture) requireEvents(target string, expected ...string) []webhook.Message {
	f.T.Helper()
	waittest.WaitUntil(f.T, time.Minute, 100*time.Millisecond, "the target has every event", func() error {
		messages := f.Webhooks.ListMessages("/" + target)
		return waittest.Check(len(messages) >= len(expected), describeMessages(messages))
	})
	time.Sleep(20 * time.Second)
	messages := f.Webhooks.ListMessages("/" + target)
	require.Len(f.T, describeMessages(messages), len(expected))
	require.ElementsMatch(f.T, expected, describeMessages(messages))
	return messages
}

// getTarget returns the zero value if `target list` lacks the target.
func (f *fixture) getTarget(name string) admin.TargetInfo {
	var list admin.TargetList
	require.NoError(f.T, json.Unmarshal(f.requireSuccess(http.MethodPost, admin.PathPrefix+"v1/targets", "{}").Body.Bytes(), &list))
	for _, target := range list.Targets {
		if target.Name == name {
			return target
		}
	}
	return admin.TargetInfo{}
}

// countStored returns the outbox records of a set on its first running voter.
func (f *fixture) countStored(set clustermap.SetID) (count int64) {
	for _, voter := range f.GetAgent().GetMap().GetVoters(set) {
		if s := f.Servers[voter.Node-1]; s.Node != nil {
			for _, queueCount := range s.GetServices().CatalogServer.GetSet(set).CountOutboxRecords() {
				count += queueCount
			}
			break
		}
	}
	return count
}

// startStalledDecommission hands every slot of pool-1 off, and moves no record.
func (f *fixture) startStalledDecommission() {
	f.RequireApplied(control.Request{Kind: control.KindPause})
	require.Equal(f.T, control.OperationApplied, f.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}).State)
}
