package access_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// presentation is a way to send credentials. Each route outside S3 accepts at most one.
type presentation string

const (
	inS3Header     presentation = "SigV4 header"
	inSTSHeader    presentation = "SigV4 header for STS"
	inBasicHeader  presentation = "basic authentication"
	inSignIn       presentation = "sign-in"
	inConsoleToken presentation = "console token"
	notNeeded      presentation = "no credentials"
)

func useSigner(sign signer) func(request, *sender) *http.Request {
	return func(sent request, s *sender) *http.Request { return sign(sent, s.credentials) }
}

func signIn(sent request, s *sender) *http.Request {
	sent.body = fmt.Sprintf(`{"access_key": %q, "secret_key": %q}`, s.credentials.AccessKeyID, s.credentials.SecretAccessKey)
	return sent.build(nodeHost)
}

func sendConsoleToken(sent request, s *sender) *http.Request {
	built := sent.build(nodeHost)
	built.Header.Set("Authorization", "Bearer "+s.consoleToken)
	return built
}

var presentations = map[presentation]func(request, *sender) *http.Request{
	inS3Header: useSigner(signHeader), inSTSHeader: useSigner(signForSTS), "SigV4 URL": useSigner(presignV4), "SigV2 URL": useSigner(presignV2),
	inSignIn: signIn, inConsoleToken: sendConsoleToken,
	inBasicHeader: func(sent request, s *sender) *http.Request {
		built := sent.build(nodeHost)
		built.SetBasicAuth(s.credentials.AccessKeyID, s.credentials.SecretAccessKey)
		return built
	},
	notNeeded: func(sent request, _ *sender) *http.Request { return sent.build(nodeHost) },
}

// otherRow is one request of a route outside S3.
type otherRow struct {
	route        string // as node.ListRoutes names it
	request      request
	presentation presentation
	isAllowed    func(*principal) bool
	// mayFail means that the request is incomplete, so an allowed principal may get any answer but a refusal of its credentials.
	mayFail bool
}

func allowEveryPrincipal(*principal) bool { return true }
func allowNoPrincipal(*principal) bool    { return false }
func canAdminister(p *principal) bool     { return p.canAdminister }
func canMonitor(p *principal) bool        { return p.canMonitor }

func (f *fixture) listOtherRows() []otherRow {
	return slices.Concat(f.listSTSRows(), f.listSiteRows(), listAdminRows(), listMonitoringRows(), listConsoleRows())
}

func (f *fixture) listSTSRows() []otherRow {
	const web = "AssumeRoleWithWebIdentity"
	keyRole, webRole := f.createRole("", allowAll), f.createRole(f.addProvider("poolstore"), allowAll)
	newWebRow := func(role, clientID, group string, isAllowed func(*principal) bool) otherRow {
		return otherRow{route: web, request: newSTSRequest(web, role, "WebIdentityToken", f.issueIDToken(clientID, group)), presentation: notNeeded, isAllowed: isAllowed}
	}
	return []otherRow{
		{route: "GetCallerIdentity", request: newSTSRequest("GetCallerIdentity", ""), presentation: inSTSHeader,
			isAllowed: func(p *principal) bool { return p.isValidKey() || p.isSession() && !p.isInvalid }},
		{route: "AssumeRole", request: newSTSRequest("AssumeRole", keyRole), presentation: inSTSHeader, isAllowed: func(p *principal) bool { return p.canAssumeRoles }},
		{route: "AssumeRole", request: newSTSRequest("AssumeRole", webRole), presentation: inSTSHeader, isAllowed: allowNoPrincipal},
		newWebRow(webRole, "poolstore", "editors", allowEveryPrincipal),
		newWebRow(webRole, "poolstore", "interns", allowNoPrincipal),
		newWebRow(webRole, "another-client", "editors", allowNoPrincipal),
		newWebRow(keyRole, "poolstore", "editors", allowNoPrincipal),
	}
}

// listSiteRows makes this site the replica of the bucket mirror. The rows repeat what the other site has sent, and has failed to send.
func (f *fixture) listSiteRows() (rows []otherRow) {
	withLock := withHeader("X-Amz-Bucket-Object-Lock-Enabled", "true")
	f.sendAsRoot("PUT /mirror", withLock)
	requireSuccess(f.otherSite, newRequest("PUT /mirror", withLock))
	requireSuccess(f.otherSite, newRequest("PUT /mirror?replication", withBody(formatReplication("mirror"))))
	putUntilSent := func(key string, size int, route string) {
		requireSuccess(f.otherSite, newRequest("PUT /mirror/"+key, withBody(strings.Repeat("a", size))))
		f.WaitUntil("the other site sends "+key, func() bool {
			sent, _ := f.inbound.getRequest(route)
			return strings.Contains(sent.body, key)
		})
	}
	putUntilSent("delivered", 1, "messages")
	f.WaitUntil("the replica has the version", func() bool { return strings.Contains(f.readReplica(), "delivered") })
	f.inbound.dropRoute("stream")
	putUntilSent("streamed", 2<<20, "stream")
	f.inbound.dropRoute("messages")
	putUntilSent("pending", 1, "messages")
	for route := range strings.FieldsSeq("messages stream describe attach stop resume abort-uploads keys digests history pending settings damaged-bodies lost-bodies quarantine reorder") {
		sent, wasSent := f.inbound.getRequest(route)
		if route == "settings" {
			sent, wasSent = newRequest("POST "+sitePath+route, withBody(`{"keys": [{"ID": "planted", "Secret": "planted-secret", "Permission": 3}]}`)), true
		} else if !wasSent {
			sent = newRequest("POST "+sitePath+route, withBody("{}"))
		}
		sent.header.Del("Authorization")
		rows = append(rows, otherRow{sitePath + route, sent, inS3Header, canAdminister, !wasSent})
	}
	return rows
}

func (f *fixture) readReplica() string { return f.sendAsRoot("GET /mirror?versions").Body.String() }

func listAdminRows() (rows []otherRow) {
	const key = `"key": {"ID": "planted-%s", "Secret": "planted-secret", "Permission": 3}`
	bodies := map[string]string{
		"execute":              `{"operation_id": "op-0000000000000001", "command": "key create", ` + fmt.Sprintf(key, "by-key") + "}",
		"select-lost-versions": "[]",
		"create-key":           `{"operation_id": "op-0000000000000002", ` + fmt.Sprintf(key, "by-secret") + "}",
	}
	addRows := func(isAllowed func(*principal) bool, defaultBody, routes string) {
		for route := range strings.FieldsSeq(routes) {
			path := "/_poolstore/admin/v1/" + route
			body, isComplete := bodies[route]
			if !isComplete {
				body = defaultBody
			}
			rows = append(rows, otherRow{path, newRequest("POST "+path, withBody(body)), inS3Header, isAllowed, !isComplete})
		}
	}
	addRows(canAdminister, "{}", `execute plan plan-pool status runs operations operation-status failures keys roles oidc-providers tiers targets check-nodes scrub usage drain-progress
		lost-versions inspect accept-loss encryption import-start import-end import-status import-compare import-keys sites site-check site-sync
		replication-status replication-compare replication-repair replication-promote set-losses bodiless-versions select-lost-versions`)
	// These would wreck the cluster, so their body is malformed.
	addRows(func(p *principal) bool { return p.hasClusterSecret }, "{", "init create-key recover resume plan-abandon abandon abandon-root-key restore-set restore-status")
	return rows
}

func listMonitoringRows() (rows []otherRow) {
	addRows := func(accepted presentation, isAllowed func(*principal) bool, paths ...string) {
		for _, path := range paths {
			rows = append(rows, otherRow{route: "GET " + path, request: newRequest("GET " + path), presentation: accepted, isAllowed: isAllowed})
		}
	}
	addRows(inBasicHeader, canMonitor, "/_poolstore/metrics", "/_poolstore/targets")
	addRows(inBasicHeader, canAdminister, "/_poolstore/debug/pprof/")
	addRows(notNeeded, allowEveryPrincipal, "/_poolstore/health/live", "/_poolstore/health/ready", "/_poolstore/health/serving", "/_poolstore/health/recovered",
		"/minio/health/live", "/minio/health/ready", "/minio/health/cluster", "/minio/health/cluster/read", "/_poolstore/console/")
	return append(rows, otherRow{route: "GET /_poolstore/debug/pprof/", request: newRequest("GET /_poolstore/debug/pprof/heap"), presentation: inBasicHeader, isAllowed: canAdminister},
		otherRow{route: "Preflight", presentation: notNeeded, isAllowed: allowNoPrincipal,
			request: newRequest("OPTIONS /other/studio/source", withHeader("Origin", "https://page.invalid"), withHeader("Access-Control-Request-Method", "GET"))})
}

func listConsoleRows() (rows []otherRow) {
	addRow := func(method, path, query string, accepted presentation, isAllowed func(*principal) bool) {
		route := method + " /_poolstore/console/api/" + path
		rows = append(rows, otherRow{route: route, request: newRequest(route + query), presentation: accepted, isAllowed: isAllowed})
	}
	addRow(http.MethodPost, "session", "", inSignIn, (*principal).isValidKey)
	addRow(http.MethodGet, "session", "", inConsoleToken, (*principal).isValidKey)
	addRow(http.MethodGet, "state", "", inConsoleToken, canMonitor)
	addRow(http.MethodGet, "presign", "?operation=ListBuckets", inConsoleToken, (*principal).isValidKey)
	addRow(http.MethodDelete, "session", "", inConsoleToken, (*principal).isValidKey)
	return rows
}

func isRefusal(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

func (f *fixture) checkRefusedPresentations(row otherRow, s *sender) {
	for _, used := range slices.Sorted(maps.Keys(presentations)) {
		if row.isAllowed(s.principal) && (used == row.presentation || row.presentation == notNeeded) {
			continue
		}
		response, description := serveRequest(f.gateway, presentations[used](row.request, s)), fmt.Sprintf("%s by %s with %s", row.route, s.name, used)
		if used == row.presentation && used != notNeeded {
			assert.True(f.T, isRefusal(response.Code), "%s must be refused: %d %s", description, response.Code, response.Body)
		} else { // S3 may take the request for one of its own.
			assert.GreaterOrEqual(f.T, response.Code, http.StatusBadRequest, description)
			assert.False(f.T, row.mayFail && !isRefusal(response.Code), "%s has passed the authentication: %s", description, response.Body)
		}
	}
}

func TestRoutesOutsideS3(t *testing.T) {
	runWithFixture(t, []int{3}, func(f *fixture) {
		rows := f.listOtherRows()
		var senders []*sender
		for _, p := range listPrincipals() {
			s := f.createSender(&p, f.nameBuckets().expand)
			f.applyChange(s)
			senders = append(senders, s)
		}
		stateBefore := f.readReplica() + f.describeControlState()
		for _, s := range senders {
			for _, row := range rows {
				f.checkRefusedPresentations(row, s)
			}
		}
		require.Equal(f.T, stateBefore, f.readReplica()+f.describeControlState(), "a refused request has had an effect")

		for _, s := range senders {
			for _, row := range rows {
				if row.isAllowed(s.principal) {
					response := serveRequest(f.gateway, presentations[row.presentation](row.request, s))
					assert.True(f.T, response.Code == http.StatusOK || row.mayFail && !isRefusal(response.Code),
						"%s by %s must be allowed: %d %s", row.route, s.name, response.Code, response.Body)
				}
			}
		}
		require.Regexp(f.T, "pending.*streamed", f.readReplica())
		for _, id := range []string{"planted", "planted-by-key", "planted-by-secret"} {
			require.NotNil(f.T, f.gateway.GetAgent().GetSettings().GetKey(id), "the request that creates %s is not valid", id)
		}
	})
}
