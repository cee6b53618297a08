package features_test

import (
	"bytes"
	"fmt"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/webhook"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
	"github.com/poolstore/poolstore/test/harness"
)

// addTargets sends all events of the bucket to each of names, whose path at the receiver is "/" and its name.
func (a *archive) addTargets(names ...string) *webhooktest.Receiver {
	receiver := &webhooktest.Receiver{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer token" {
			a.t.Errorf("a request has the authorization %q", request.Header.Get("Authorization"))
		}
		receiver.ServeHTTP(writer, request)
	}))
	a.t.Cleanup(server.Close)
	tokenFile, rules := filepath.Join(a.t.TempDir(), "token"), ""
	require.NoError(a.t, os.WriteFile(tokenFile, []byte("token\r\n"), 0o600))
	for _, name := range names {
		a.MustRunCLI("target", "add", name, "--webhook", server.URL+"/"+name, "--token-file", tokenFile)
		rules += "<QueueConfiguration><Queue>arn:aws:sqs:us-east-1:000000000000:" + name + "</Queue>"
		for _, group := range []string{"ObjectCreated", "ObjectRemoved", "ObjectTagging", "ObjectRestore", "LifecycleExpiration"} {
			rules += "<Event>s3:" + group + ":*</Event>"
		}
		rules += "</QueueConfiguration>"
	}
	a.requireSuccess("PUT", "?notification", "<NotificationConfiguration>"+rules+"</NotificationConfiguration>")
	return receiver
}

func (a *archive) listEventTargets() (targets []admin.TargetInfo) {
	a.DecodeCLI(&targets, "target", "list")
	return targets
}

func (a *archive) waitForEmptyBacklogs() {
	waitUntil(a.t, "the backlogs are empty", func() bool {
		list, err := a.ConnectAdmin().ListTargets(a.t.Context())
		return err == nil && len(list.UnknownSets) == 0 && !slices.ContainsFunc(list.Targets, func(target admin.TargetInfo) bool { return target.Count > 0 })
	})
}

// listChanges returns "EVENT-NAME KEY" for each distinct event.
func listChanges(messages []webhook.Message) (changes []string) {
	isListed := map[string]bool{}
	for _, message := range messages {
		if id := message.S3.Object.Key + " " + message.S3.Object.Sequencer; !isListed[id] {
			isListed[id], changes = true, append(changes, message.EventName+" "+message.S3.Object.Key)
		}
	}
	return changes
}

func TestEventsDuringADecommissionWithKilledNodes(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	for index := range 100 {
		a.putVersion(fmt.Sprint("earlier/", index), generateBody(index, 50<<10))
	}
	a.addPool()
	receiver := a.addTargets("up", "down")
	receiver.SetResponder("/down", webhooktest.Refuse)
	var isAcknowledged sync.Map // by change
	var acknowledgedCount atomic.Int64
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for writer := range 2 * len(a.Nodes) {
		client := a.connectNode(writer)
		writers.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				key := fmt.Sprintf("%d-%d", writer, index/2)
				change := []string{"ObjectCreated:Put ", "ObjectRemoved:DeleteMarkerCreated "}[index%2] + key
				status := client.sendRequest([]string{"PUT", "DELETE"}[index%2], key, "").status
				if isAcknowledged.Store(change, status/100 == 2); status/100 == 2 {
					acknowledgedCount.Add(1)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	stopWriters := func() { isStopped.Store(true); writers.Wait() }
	defer stopWriters()
	waitForWrites := func() {
		expectedCount := acknowledgedCount.Load() + 500
		waitUntil(t, "more writes are acknowledged", func() bool { return acknowledgedCount.Load() >= expectedCount })
	}
	waitForWrites()
	a.beginDrain(500 << 10)
	for _, leader := range []*devcluster.Node{a.Nodes[0], a.Nodes[harness.SmallShape.NodeCount]} { // of the source and of the target
		waitForWrites()
		require.NoError(t, devcluster.KillNodes(leader))
		waitForWrites()
		require.NoError(t, a.StartNodes(t.Context(), leader))
	}
	a.finishDrain()
	waitForWrites()
	stopWriters()
	require.GreaterOrEqual(t, a.listEventTargets()[0].Count, acknowledgedCount.Load())
	receiver.SetResponder("/down", nil)
	a.waitForEmptyBacklogs()

	for _, path := range []string{"/up", "/down"} {
		isDelivered := map[string]bool{}
		for _, change := range listChanges(receiver.ListMessages(path)) {
			_, isSent := isAcknowledged.Load(change)
			require.True(t, isSent && !isDelivered[change], "no client has caused %s at %s", change, path)
			isDelivered[change] = true
		}
		for change, acknowledged := range isAcknowledged.Range {
			require.True(t, !acknowledged.(bool) || isDelivered[change.(string)], "%s has no event at %s", change, path)
		}
		t.Logf("%s: %d deliveries of %d events", path, len(receiver.ListMessages(path)), len(isDelivered))
	}
}

func TestLifecycleEventsDuringDrain(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t, shortDays)
	var expected []string
	for index := range 20 {
		key := fmt.Sprint("expired/", index/4)
		a.putVersion(key, generateBody(index, 50<<10))
		if expected = append(expected, "LifecycleExpiration:Delete "+key); index%4 == 0 {
			expected = append(expected, "LifecycleExpiration:DeleteMarkerCreated "+key, "LifecycleExpiration:Delete "+key)
		}
	}
	receiver := a.addTargets("hook")
	a.beginDrain(stalledRate)
	a.setLifecycleRule("expired/", "<Expiration><Days>1</Days></Expiration>"+
		"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>")
	waitUntil(t, "versions and then markers have expired", func() bool { return len(a.listVersions("", 1000)) == 0 })
	a.finishDrain()
	a.waitForEmptyBacklogs()
	require.ElementsMatch(t, expected, listChanges(receiver.ListMessages("/hook")))
}

func TestFormUploadAndTargetCommands(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	receiver := a.addTargets("hook")
	form, err := s3.NewPresignClient(a.ConnectS3(a.Nodes[0])).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucketName), Key: new("form")})
	require.NoError(t, err)
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	for name, value := range form.Values {
		require.NoError(t, writer.WriteField(name, value))
	}
	require.NoError(t, writer.WriteField("file", "body"))
	require.NoError(t, writer.Close())
	require.Equal(t, http.StatusNoContent, readResponse(http.Post(form.URL, writer.FormDataContentType(), &body)).status)
	a.waitForEmptyBacklogs()
	require.Equal(t, []string{"ObjectCreated:Post form"}, listChanges(receiver.ListMessages("/hook")))

	receiver.SetResponder("/hook", webhooktest.Refuse)
	a.putVersion("dropped", "")
	waitUntil(t, "a delivery has failed", func() bool { return a.listEventTargets()[0].LastError != "" })
	require.Regexp(t, `archive +1 +\d+s +accepted +http.* 503`, a.MustRunCLI("target", "list"))
	require.NotContains(t, a.MustRunCLI("target", "list", "--json"), `"token"`)
	require.Contains(t, a.RunCLI("target", "remove", "hook").Stderr, "has 1 undelivered events")
	require.Contains(t, a.RunCLI("target", "drop-backlog", "hok").Stderr, "does not exist")
	require.Equal(t, 2, a.RunCLI("target", "add", "hook", "--webhook", "receiver").ExitCode)
	a.MustRunCLI("target", "drop-backlog", "hook")
	a.waitForEmptyBacklogs()

	a.putVersion("dropped", "")
	a.requireSuccess("PUT", "?notification", "<NotificationConfiguration/>")
	a.MustRunCLI("target", "remove", "hook", "--drop-backlog")
	waitUntil(t, "the target is not listed", func() bool { return len(a.listEventTargets()) == 0 })
	require.Len(t, receiver.ListMessages("/hook"), 1)
}
