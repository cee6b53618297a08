package webhook

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/outbox"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

type fixedView struct {
	settings.View
	settings *settings.Settings
}

func (v fixedView) GetSettings() *settings.Settings { return v.settings }

func newTestSender(t *testing.T, target settings.Target) *Sender {
	change := new(settings.Settings).BeginChange(clustermap.FormatVersion5)
	require.NoError(t, settings.AddTarget{Target: target}.Apply(change))
	sender := NewSender(Config{View: fixedView{settings: change.Settings}})
	t.Cleanup(sender.Close)
	return sender
}

func newRecord(key string, event catalog.Event) catalog.OutboxRecord {
	identity := record.Identity{Kind: record.KindEvent, Bucket: 1, Key: key, Sequence: record.Sequence{Epoch: 2, Position: 0xAB}}
	return catalog.OutboxRecord{
		OutboxReference: catalog.OutboxReference{Key: identity.EncodeOutboxKey("hook")},
		CommitTime:      1_500_000_000, Payload: event.AppendTo(nil),
	}
}

func sendOneEvent(t *testing.T, target settings.Target) error {
	records := []catalog.OutboxRecord{newRecord("key", catalog.Event{Type: clustermap.EventPut})}
	return newTestSender(t, target).Send(t.Context(), &outbox.Batch{Target: "hook", Records: records})
}

func TestDocumentHasTheStructureOfS3(t *testing.T) {
	document := newTestSender(t, settings.NewTarget("hook", "http://receiver.invalid")).encodeDocument([]catalog.OutboxRecord{
		newRecord("a b/\"ü\"\x00+.mov", catalog.Event{
			Type: clustermap.EventPut, BucketName: "masters", RuleID: "rule\n\"1\"", AccessKey: "KEY", ClientAddress: "192.0.2.1",
			RequestID: "8a", VersionID: "null", ETag: "00ff",
		}),
		{OutboxReference: newRecord("corrupt", catalog.Event{}).OutboxReference},
	})
	require.JSONEq(t, `{"Records": [{
		"eventVersion": "2.1", "eventSource": "aws:s3", "awsRegion": "us-east-1", "eventTime": "1970-01-01T00:00:01.500Z",
		"eventName": "ObjectCreated:Put", "userIdentity": {"principalId": "KEY"}, "requestParameters": {"sourceIPAddress": "192.0.2.1"},
		"responseElements": {"x-amz-request-id": "8a", "x-amz-id-2": ""},
		"s3": {"s3SchemaVersion": "1.0", "configurationId": "rule\n\"1\"",
			"bucket": {"name": "masters", "ownerIdentity": {"principalId": "poolstore"}, "arn": "arn:aws:s3:::masters"},
			"object": {"key": "a+b/%22%C3%BC%22%00%2B.mov", "size": 0, "eTag": "00ff", "versionId": "null", "sequencer": "0000000200000000000000AB"}}
	}]}`, string(document))
}

func TestTokenGoesOnlyToAVerifiedServer(t *testing.T) {
	authorizations := make(chan string, 3)
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		authorizations <- request.Header.Get("Authorization")
	}))
	defer server.Close()
	target := settings.NewTarget("hook", server.URL+"/secret?code=secret")
	target.Token = "token"
	err := sendOneEvent(t, target)
	require.ErrorContains(t, err, "certificate")
	require.NotContains(t, err.Error(), "secret")
	target.CACertificates = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	for _, test := range [][2]string{{"token", "Bearer token"}, {"Basic YTpi", "Basic YTpi"}, {"", ""}} {
		target.Token = test[0]
		require.NoError(t, sendOneEvent(t, target))
		require.Equal(t, test[1], <-authorizations)
	}
}

func TestOnlyAStatusOfSuccessAcknowledges(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/accepted", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusAccepted) })
	mux.Handle("/redirect", http.RedirectHandler("/accepted", http.StatusTemporaryRedirect))
	mux.HandleFunc("/hang", func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // the server then notices the closed connection
		<-request.Context().Done()
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	require.NoError(t, sendOneEvent(t, settings.NewTarget("hook", server.URL+"/accepted")))
	require.ErrorContains(t, sendOneEvent(t, settings.NewTarget("hook", server.URL+"/redirect")), "HTTP status 307")
	require.ErrorContains(t, sendOneEvent(t, settings.NewTarget("hook", server.URL+"/absent")), "HTTP status 404")
	target := settings.NewTarget("hook", server.URL+"/hang")
	target.Timeout = 50 * time.Millisecond
	require.ErrorContains(t, sendOneEvent(t, target), "did not answer within 50ms")
}
