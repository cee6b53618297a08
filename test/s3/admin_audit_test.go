package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/auth"
)

func TestAuditLogShowsTheAdminCommandThatRan(t *testing.T) {
	f := newFixture(t)
	signer := auth.NewSigner("second-admin", f.cluster.CreateKey("second-admin", "--permission", "admin"), "us-east-1")
	f.cluster.CreateKey("victim")
	sendCommand := func(body, credentialPrefix string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			f.cluster.Nodes[0].GetURL()+admin.PathPrefix+"v1/execute", strings.NewReader(body))
		require.NoError(t, err)
		signer.Sign(request, auth.HashPayload([]byte(body)), time.Now())
		request.Header.Set("Authorization",
			strings.Replace(request.Header.Get("Authorization"), "Credential=", credentialPrefix+"Credential=", 1))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	const revocation = `{"operation_id": "a", "command": "key revoke", "name": "victim"}`
	require.Equal(t, http.StatusBadRequest, sendCommand(revocation+"}", ""))
	require.Equal(t, http.StatusConflict, sendCommand(`{"operation_id": "b", "command": "cluster recover"}`, ""))
	require.Equal(t, http.StatusOK, sendCommand(revocation+"\r\n", "Credential="+f.cluster.AccessKey+"/, "))
	f.waitForAuditEntries(`second-admin admin:key revoke OK {"name":"victim"}`)
}
