// Package access_test sends every route of a node as every kind of principal. Its expected answers are those of the
// manual and of AWS's reference. It uses neither the product's table of actions nor its signer.
package access_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	sitePath = "/_poolstore/admin/site/v1/"
	// confidential is in every stored body, tag and metadata value, and in no request of a refused principal.
	confidential = "confidential"
)

var rootCredentials = aws.Credentials{AccessKeyID: nodetest.AccessKey, SecretAccessKey: nodetest.SecretKey}

// fixture is an encrypting cluster with an OIDC provider and a second site.
type fixture struct {
	*nodetest.Cluster
	otherSite *nodetest.Cluster
	// inbound carries the other site's requests, which replicationKey signs.
	inbound        *siteLink
	replicationKey aws.Credentials
	provider       *provider
	// gateway gets the principals' requests.
	gateway   *nodetest.Server
	nameCount int
}

func runWithFixture(t *testing.T, poolSizes []int, test func(*fixture)) {
	provider := startProvider(t) // Its sockets must be outside the simulated time.
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		f := &fixture{Cluster: c, otherSite: nodetest.NewCluster(t), provider: provider, inbound: &siteLink{target: c, requests: map[string]request{}}}
		defer func() { f.otherSite.CrashServers(f.otherSite.Servers...) }()
		c.OtherSite, f.otherSite.OtherSite = &siteLink{target: f.otherSite, requests: map[string]request{}}, f.inbound
		c.RootKeys, f.otherSite.RootKeys = nodetest.GenerateRootKeys(t), nodetest.GenerateRootKeys(t)
		c.CreateCluster(poolSizes...)
		f.otherSite.CreateCluster(3)
		f.gateway = c.GetGateway()
		f.replicationKey = f.createKey(clustermap.AccessKey{Permission: clustermap.PermissionAdmin})
		addSite(c, f.otherSite, rootCredentials)
		addSite(f.otherSite, c, f.replicationKey)
		f.sendAsRoot("PUT /other")
		f.sendAsRoot("PUT /other/studio/source", withBody(confidential))
		test(f)
	})
}

func addSite(c, other *nodetest.Cluster, key aws.Credentials) {
	c.RequireApplied(c.NewSettingsRequest(settings.AddSite{Site: settings.Site{Name: "other", ClusterID: other.GetStatus().ClusterID,
		URLs: []string{"https://site.invalid"}, AccessKey: key.AccessKeyID, SecretKey: key.SecretAccessKey, MaxBacklog: settings.DefaultSiteBacklog}}))
}

// siteLink delivers one site's requests to the other, and records the last one of each route.
type siteLink struct {
	target *nodetest.Cluster

	mutex         sync.Mutex
	requests      map[string]request
	droppedRoutes []string
}

func (l *siteLink) RoundTrip(sent *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(sent.Body)
	if err != nil {
		return nil, err
	}
	recorded := request{method: sent.Method, target: sent.URL.Path, body: string(body), header: sent.Header.Clone()}
	route := strings.TrimPrefix(sent.URL.Path, sitePath)
	l.mutex.Lock()
	l.requests[route] = recorded
	isDropped := slices.Contains(l.droppedRoutes, route)
	l.mutex.Unlock()
	if isDropped {
		return nil, syscall.ECONNREFUSED
	}
	return serveRequest(l.target.Servers[0], recorded.build(sent.URL.Host)).Result(), nil
}

func (l *siteLink) dropRoute(route string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.droppedRoutes = append(l.droppedRoutes, route)
}

func (l *siteLink) getRequest(route string) (recorded request, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	recorded, exists = l.requests[route]
	return recorded, exists
}

func serveRequest(server *nodetest.Server, httpRequest *http.Request) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	server.ServeHTTP(recorder, httpRequest)
	return recorder
}

func findText(response *httptest.ResponseRecorder, element string) string {
	return s3client.FindText(response.Body.Bytes(), element)
}

func requireSuccess(c *nodetest.Cluster, sent request) *httptest.ResponseRecorder {
	c.T.Helper()
	response := serveRequest(c.Servers[0], signHeader(sent, rootCredentials))
	require.Less(c.T, response.Code, http.StatusMultipleChoices, "%s %s: %s", sent.method, sent.target, response.Body)
	return response
}

func (f *fixture) sendAsRoot(line string, options ...requestOption) *httptest.ResponseRecorder {
	f.T.Helper()
	return requireSuccess(f.Cluster, newRequest(line, options...))
}

func (f *fixture) generateName(prefix string) string {
	f.nameCount++
	return fmt.Sprint(prefix, "-", f.nameCount)
}

// execute does not use the gateway, which may be cut off from the control leader.
func (f *fixture) execute(command control.Request) {
	f.T.Helper()
	command.ID = control.NewOperationID()
	operation, err := f.Servers[0].GetAgent().Execute(f.T.Context(), command)
	require.NoError(f.T, err)
	require.Equal(f.T, control.OperationApplied, operation.State, operation.Message)
}

func (f *fixture) changeSettings(command settings.Command) {
	f.T.Helper()
	f.execute(f.NewSettingsRequest(command))
}

// createKey returns once the gateway knows the key.
func (f *fixture) createKey(key clustermap.AccessKey) aws.Credentials {
	if key.Secret = rand.Text(); key.ID == "" {
		key.ID = f.generateName("key")
	}
	f.execute(control.Request{Kind: control.KindKeyCreate, Key: key})
	require.NoError(f.T, f.gateway.GetAgent().Sync(f.T.Context()))
	return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
}

// formatPolicy takes statements without their braces, and with ' for ".
func formatPolicy(statements ...string) string {
	return strings.ReplaceAll(`{'Version':'2012-10-17','Statement':[{`+strings.Join(statements, "},{")+`}]}`, "'", `"`)
}

// parsePolicy returns nil without a statement.
func (f *fixture) parsePolicy(statements ...string) *iam.Policy {
	if len(statements) == 0 {
		return nil
	}
	policy, err := iam.Parse(formatPolicy(statements...))
	require.NoError(f.T, err)
	return policy
}

// createRole returns the role's name. Unless providerName is empty, the role trusts that provider's editors.
func (f *fixture) createRole(providerName string, statements ...string) string {
	role := settings.RoleSpec{Name: f.generateName("role"), Policy: f.parsePolicy(statements...), MaxSessionSeconds: 3600}
	if providerName != "" {
		role.Provider, role.Claims = providerName, map[string]string{"groups": "editors"}
	}
	f.changeSettings(settings.CreateRole{RoleSpec: role})
	return role.Name
}

// addProvider returns the name of a new provider, which takes the tokens for clientID.
func (f *fixture) addProvider(clientID string) string {
	name := f.generateName("provider")
	f.changeSettings(settings.AddProvider{ProviderSpec: settings.ProviderSpec{Name: name, Issuer: f.provider.URL, ClientID: clientID}})
	return name
}

// newSTSRequest takes names and values of further parameters in turn.
func newSTSRequest(action, roleName string, parameters ...string) request {
	form := url.Values{"Action": {action}, "Version": {"2011-06-15"}}
	if roleName != "" {
		parameters = append(parameters, "RoleArn", "arn:aws:iam::000000000000:role/"+roleName, "RoleSessionName", "session")
	}
	for index := 0; index < len(parameters); index += 2 {
		form.Set(parameters[index], parameters[index+1])
	}
	return newRequest("POST /", withBody(form.Encode()), withHeader("Content-Type", "application/x-www-form-urlencoded"))
}

func (f *fixture) requireSession(sent request, issuer aws.Credentials) aws.Credentials {
	f.T.Helper()
	response := serveRequest(f.gateway, signForSTS(sent, issuer))
	require.Equal(f.T, http.StatusOK, response.Code, response.Body.String())
	return aws.Credentials{AccessKeyID: findText(response, "AccessKeyId"), SecretAccessKey: findText(response, "SecretAccessKey"),
		SessionToken: findText(response, "SessionToken")}
}

// describeControlState returns the settings' revision, the map's epoch and the history of commands.
func (f *fixture) describeControlState() string {
	agent := f.Servers[0].GetAgent()
	require.NoError(f.T, agent.Sync(f.T.Context()))
	operations, err := agent.ListOperations(f.T.Context(), "")
	require.NoError(f.T, err)
	encoded, err := json.Marshal([]any{agent.GetSettings().Revision, agent.GetMap().Epoch, operations})
	require.NoError(f.T, err)
	return string(encoded)
}

// provider is an OIDC provider on loopback.
type provider struct {
	*httptest.Server
	key jose.JSONWebKey
}

func startProvider(t *testing.T) *provider {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	p := &provider{key: jose.JSONWebKey{Key: key, KeyID: "key", Algorithm: string(jose.ES256)}}
	p.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		var document any = map[string]string{"issuer": "http://" + httpRequest.Host, "jwks_uri": "http://" + httpRequest.Host + "/keys"}
		if httpRequest.URL.Path == "/keys" {
			document = jose.JSONWebKeySet{Keys: []jose.JSONWebKey{p.key.Public()}}
		}
		_ = json.NewEncoder(writer).Encode(document) // The node reports a response that it cannot read.
	}))
	t.Cleanup(p.Close)
	return p
}

// issueIDToken returns a token of the subject studio.
func (f *fixture) issueIDToken(clientID, group string) string {
	var claims bytes.Buffer
	require.NoError(f.T, json.NewEncoder(&claims).Encode(map[string]any{
		"iss": f.provider.URL, "aud": clientID, "sub": "studio", "groups": []string{group}, "exp": time.Now().Add(24 * time.Hour).Unix()}))
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: f.provider.key}, nil)
	require.NoError(f.T, err)
	signed, err := signer.Sign(claims.Bytes())
	require.NoError(f.T, err)
	token, err := signed.CompactSerialize()
	require.NoError(f.T, err)
	return token
}
