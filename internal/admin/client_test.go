package admin_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/control"
)

// scriptedNodes answers as the host name of each request says, and records the commands that it receives.
type scriptedNodes struct{ hosts, operationIDs []string }

func (s *scriptedNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, host := httptest.NewRecorder(), request.URL.Host
	switch {
	case host == "down":
		return nil, syscall.ECONNREFUSED
	case host == "paused" && request.Method == http.MethodHead:
		<-request.Context().Done()
		return nil, context.Canceled
	case request.Method == http.MethodHead:
		return recorder.Result(), nil
	}
	var command control.Request
	if err := json.NewDecoder(request.Body).Decode(&command); err != nil {
		return nil, err
	}
	s.hosts, s.operationIDs = append(s.hosts, host), append(s.operationIDs, command.ID)
	var reply any = control.Operation{ID: command.ID, State: control.OperationApplied}
	switch host {
	case "resets":
		return nil, syscall.ECONNRESET
	case "leaderless":
		time.Sleep(4 * time.Second)
		fallthrough
	case "isolated":
		recorder.WriteHeader(http.StatusServiceUnavailable)
		reply = admin.Error{Code: admin.CodeUnavailable}
	case "denies":
		recorder.WriteHeader(http.StatusForbidden)
		reply = admin.Error{Code: admin.CodeAccessDenied}
	case "refuses":
		reply = control.Operation{ID: command.ID, State: control.OperationRefused}
	}
	err := json.NewEncoder(recorder).Encode(reply)
	return recorder.Result(), err
}

func TestClientFailoverAndExitStatus(t *testing.T) {
	for _, test := range []struct {
		endpoints      []string
		expectedStatus int
	}{
		{[]string{"down", "paused", " isolated ", "", "HTTP://healthy/"}, 0},
		{[]string{"resets", "healthy"}, 0},
		{[]string{"resets", "refuses", "healthy"}, 1},
		{[]string{"down", "paused", "isolated"}, 1},
		{[]string{"resets", "isolated"}, 3},
		{[]string{"denies", "healthy"}, 1},
		{[]string{"resets", "denies"}, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := &scriptedNodes{}
			client, err := admin.NewClient(admin.ClientConfig{Endpoints: test.endpoints, AccessKey: "key",
				SecretKey: "secret", HTTPClient: &http.Client{Transport: nodes}})
			require.NoError(t, err)
			_, err = client.StartRebalance(t.Context())
			require.NotContains(t, nodes.hosts, "paused")
			for _, id := range nodes.operationIDs {
				require.Equal(t, nodes.operationIDs[0], id)
			}
			if test.expectedStatus == 0 {
				require.NoError(t, err)
				return
			}
			var failure *admin.Error
			require.ErrorAs(t, err, &failure)
			require.Equal(t, test.expectedStatus, failure.ExitCode(), test.endpoints)
			if test.expectedStatus == 3 {
				require.Contains(t, failure.Message, nodes.operationIDs[0])
			}
		})
	}
}

func TestClientDoesNotAskEveryNodeOfALeaderlessCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := &scriptedNodes{}
		client, err := admin.NewClient(admin.ClientConfig{Endpoints: slices.Repeat([]string{"leaderless"}, 9),
			HTTPClient: &http.Client{Transport: nodes}})
		require.NoError(t, err)
		_, err = client.GetStatus(t.Context())
		require.Error(t, err)
		require.Len(t, nodes.hosts, 2)
	})
}

func newScriptedClient(t *testing.T, endpoints ...string) *admin.Client {
	client, err := admin.NewClient(admin.ClientConfig{Endpoints: endpoints, HTTPClient: &http.Client{Transport: &scriptedNodes{}}})
	require.NoError(t, err)
	return client
}

func requireExitStatus(t *testing.T, expected int, err error) {
	t.Helper()
	var failure *admin.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expected, failure.ExitCode(), failure)
}

func TestRefusalAfterALostReplyIsAnUnknownOutcomeUnlessTheRequestChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for isDryRun, expected := range map[bool]int{false: 3, true: 1} {
			_, err := newScriptedClient(t, "resets", "denies").RestoreSet(t.Context(), "secret", archive.RestoreRequest{LastResortOptions: control.LastResortOptions{IsDryRun: isDryRun}})
			requireExitStatus(t, expected, err)
		}
		requireExitStatus(t, 3, newScriptedClient(t, "resets", "denies").RepairReplication(t.Context(), "bucket"))
		_, err := newScriptedClient(t, "resets", "denies").GetStatus(t.Context())
		requireExitStatus(t, 1, err)
		_, err = newScriptedClient(t, "isolated").ResolveOperation(t.Context(), "id")
		requireExitStatus(t, 3, err)
	})
}

func TestCommandThatIsCutOffAfterItsChangeIsNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		client, errUnavailable := newScriptedClient(t, "healthy"), &admin.Error{Code: admin.CodeUnavailable}
		requireExitStatus(t, 1, client.ClassifyIncomplete(ctx, errUnavailable))
		operation, err := client.StartRebalance(ctx)
		require.NoError(t, err)
		requireExitStatus(t, 3, client.ClassifyIncomplete(ctx, errUnavailable))
		requireExitStatus(t, 1, client.ClassifyIncomplete(ctx, admin.CheckRunCompleted(admin.RunStatus{State: control.RunFailed})))
		cancel()
		requireExitStatus(t, 3, client.ClassifyIncomplete(ctx, ctx.Err()))
		_, err = client.WaitForRun(ctx, 1, nil)
		requireExitStatus(t, 3, err)
		require.Equal(t, operation.ID, err.(*admin.Error).OperationID)
	})
}
