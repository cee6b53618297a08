package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/control"
)

func TestReportOfANumberThatNamesAPool(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var query control.RunQuery
		var reply any = []control.RunStatus{}
		if json.NewDecoder(request.Body).Decode(&query) == nil && query.Pool != "1" {
			writer.WriteHeader(http.StatusConflict)
			reply = admin.Error{Code: admin.CodeRefused, Message: "the pool does not exist"}
		}
		_ = json.NewEncoder(writer).Encode(reply)
	}))
	defer server.Close()
	client, err := admin.NewClient(admin.ClientConfig{Endpoints: []string{server.URL}, AccessKey: "key", SecretKey: "secret"})
	require.NoError(t, err)
	resolveQuery := func(argument string, flags ...string) (control.RunQuery, error) {
		session := &operatorSession{ctx: t.Context(), command: newRunReportCommand(), client: client}
		require.NoError(t, session.command.ParseFlags(flags))
		return session.resolveRunQuery(argument)
	}
	_, err = resolveQuery("1")
	require.ErrorContains(t, err, "add --pool or --run")
	for expected, arguments := range map[control.RunQuery][]string{{ID: 2}: {"2"}, {ID: 1}: {"1", "--run"}, {Pool: "1"}: {"1", "--pool"}} {
		query, err := resolveQuery(arguments[0], arguments[1:]...)
		require.NoError(t, err)
		require.Equal(t, expected, query)
	}
}
