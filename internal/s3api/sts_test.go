package s3api

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"encoding/xml"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	testRole = "editor"
	allowAll = `'Effect':'Allow','Action':'*','Resource':'*'`
)

func getKeyCredentials(keyID string) aws.Credentials {
	return aws.Credentials{AccessKeyID: keyID, SecretAccessKey: testSecret}
}

func signRequest(httpRequest *http.Request, sender aws.Credentials) *http.Request {
	if sender.SessionToken != "" {
		httpRequest.Header.Set("X-Amz-Security-Token", sender.SessionToken)
	}
	auth.NewSigner(sender.AccessKeyID, sender.SecretAccessKey, defaultRegion).Sign(httpRequest, auth.UnsignedPayload, time.Now())
	return httpRequest
}

func (g *testGateway) commitCommand(t *testing.T, command settings.Command) {
	g.commitChange(func(change *settings.Change) { require.NoError(t, command.Apply(change)) })
}

// putRole creates testRole, or replaces it by a new role of that name.
func (g *testGateway) putRole(t *testing.T, spec settings.RoleSpec, statements ...string) {
	spec.Name, spec.Policy, spec.MaxSessionSeconds = testRole, parseTestPolicy(t, statements...), 7200
	g.commitChange(func(change *settings.Change) {
		settings.Roles.Delete(change, testRole)
		require.NoError(t, settings.CreateRole{RoleSpec: spec}.Apply(change))
	})
}

type stsResponse struct {
	Error  struct{ Code, Message string }
	Result struct {
		XMLName     xml.Name
		ARN         string `xml:"Arn"`
		Credentials struct {
			AccessKeyID                   string `xml:"AccessKeyId"`
			SecretAccessKey, SessionToken string
			Expiration                    time.Time
		}
	} `xml:",any"`
	ResponseMetadata struct{}
	RequestID        string `xml:"RequestId"`
}

func (r *stsResponse) getCredentials() aws.Credentials {
	issued := r.Result.Credentials
	return aws.Credentials{AccessKeyID: issued.AccessKeyID, SecretAccessKey: issued.SecretAccessKey, SessionToken: issued.SessionToken}
}

// callSTS signs with the SDK, unless sender is zero. parameters alternates names and values, and an empty value removes a default.
func (g *testGateway) callSTS(t *testing.T, sender aws.Credentials, action string, parameters ...string) (response stsResponse) {
	form := url.Values{"Action": {action}, "Version": {"2011-06-15"}}
	if strings.HasPrefix(action, "AssumeRole") {
		parameters = append([]string{"RoleArn", iam.RoleARNPrefix + testRole, "RoleSessionName", "cutting-room"}, parameters...)
	}
	for pair := range slices.Chunk(parameters, 2) {
		if form.Set(pair[0], pair[1]); pair[1] == "" {
			form.Del(pair[0])
		}
	}
	httpRequest := newTestRequest(http.MethodPost, "/", form.Encode(), "Content-Type", "application/x-www-form-urlencoded; charset=utf-8")
	if sender.HasKeys() {
		require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), sender, httpRequest, auth.HashPayload([]byte(form.Encode())), "sts", defaultRegion, time.Now()))
	}
	require.NoError(t, xml.Unmarshal(g.sendRequest(httpRequest).Body.Bytes(), &response))
	if response.Error.Code == "" {
		require.Equal(t, action+"Result", response.Result.XMLName.Local)
	}
	return response
}

func (g *testGateway) requireSession(t *testing.T, sender aws.Credentials, parameters ...string) aws.Credentials {
	t.Helper()
	response := g.callSTS(t, sender, "AssumeRole", parameters...)
	require.Zero(t, response.Error)
	return response.getCredentials()
}

func (g *testGateway) getCode(t *testing.T, sender aws.Credentials, method, target string) string {
	return getErrorCode(t, g.sendRequest(signRequest(newTestRequest(method, target, ""), sender)))
}

func TestOnlyAnAllowedKeyAssumesARole(t *testing.T) {
	g := newTestGateway(Config{})
	g.putRole(t, settings.RoleSpec{}, allowAll)
	admin, writer := getKeyCredentials("admin"), getKeyCredentials("writer")
	session := g.requireSession(t, admin)
	require.Equal(t, iam.SessionARNPrefix+"editor/cutting-room", g.callSTS(t, session, "GetCallerIdentity").Result.ARN)
	require.Equal(t, iam.UserARNPrefix+"writer", g.callSTS(t, writer, "GetCallerIdentity").Result.ARN)
	require.Contains(t, g.callSTS(t, writer, "AssumeRole").Error.Message, "not authorized to perform sts:AssumeRole on "+iam.RoleARNPrefix+testRole)
	require.Equal(t, accessDenied, g.callSTS(t, session, "AssumeRole").Error.Code)
	require.Equal(t, "MissingAuthenticationToken", g.callSTS(t, aws.Credentials{}, "AssumeRole").Error.Code)
	require.Equal(t, "InvalidClientTokenId", g.callSTS(t, getKeyCredentials("unknown"), "AssumeRole").Error.Code)
	require.Equal(t, "SignatureDoesNotMatch", g.callSTS(t, aws.Credentials{AccessKeyID: "admin", SecretAccessKey: "wrong"}, "AssumeRole").Error.Code)
	require.Equal(t, "NotImplemented", g.callSTS(t, admin, "GetSessionToken").Error.Code)
	// The gateway has missed each of these changes.
	for _, test := range [][2]string{{"editor", ""}, {"other", accessDenied}} {
		g.commitCommand(t, settings.SetKeyPolicy{ID: "writer",
			Policy: parseTestPolicy(t, `'Effect':'Allow','Action':'sts:AssumeRole','Resource':'arn:aws:iam::*:role/`+test[0]+`'`)})
		require.Equal(t, test[1], g.callSTS(t, writer, "AssumeRole").Error.Code)
	}
	largePolicy := parseTestPolicy(t, allowAll+`,'Sid':'`+strings.Repeat("a", 2048)+`'`).GetText()
	for _, test := range [][3]string{
		{"RoleArn", "", "ValidationError"}, {"RoleArn", iam.RoleARNPrefix + "missing", accessDenied}, {"RoleSessionName", "a/b", "ValidationError"},
		{"DurationSeconds", "899", "ValidationError"}, {"DurationSeconds", "7201", "ValidationError"}, {"DurationSeconds", "7200", ""},
		{"PolicyArns.member.1.arn", "a", "ValidationError"}, {"Policy", "{", "MalformedPolicyDocument"}, {"Policy", largePolicy, "PackedPolicyTooLarge"},
		{"Policy", strings.Repeat("a", 1<<20), "ValidationError"},
	} {
		require.Equal(t, test[2], g.callSTS(t, admin, "AssumeRole", test[0], test[1]).Error.Code, "%s=%.50s", test[0], test[1])
	}
}

func TestSessionIsValidOnEveryNodeUntilItEnds(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		stale := g.cached.Load()
		g.putRole(t, settings.RoleSpec{}, allowAll)
		session := g.requireSession(t, getKeyCredentials("admin"))
		g.cached.Store(stale)
		g.handler = NewHandler(Config{Cluster: g, Objects: g.handler.objects})
		require.Empty(t, g.getCode(t, session, http.MethodPut, "/videos/key"))
		presigned := newTestRequest(http.MethodGet, "/videos/key?X-Amz-Security-Token="+session.SessionToken, "")
		auth.NewSigner(session.AccessKeyID, session.SecretAccessKey, defaultRegion).Presign(presigned, 24*time.Hour, time.Now())
		require.Empty(t, getErrorCode(t, g.sendRequest(presigned)))

		for _, test := range []struct{ keyID, token, expectedCode string }{
			{session.AccessKeyID, "", "InvalidAccessKeyId"}, {"admin", session.SessionToken, "InvalidToken"},
			{session.AccessKeyID, "IQoJb3JpZ2luX2VjE", "InvalidToken"}, {session.AccessKeyID, strings.Repeat("A", 9000), "InvalidToken"},
			{session.AccessKeyID, session.SessionToken[:40] + "AAAAAAAA" + session.SessionToken[48:], "InvalidAccessKeyId"},
		} {
			sender := aws.Credentials{AccessKeyID: test.keyID, SecretAccessKey: session.SecretAccessKey, SessionToken: test.token}
			require.Equal(t, test.expectedCode, g.getCode(t, sender, http.MethodGet, "/videos/key"), "%+.60v", test)
		}
		g.commitCommand(t, settings.RotateRole{Name: testRole, KeepsSessions: true})
		require.Empty(t, g.getCode(t, session, http.MethodGet, "/videos/key"))
		time.Sleep(time.Hour)
		require.Equal(t, "ExpiredToken", g.getCode(t, session, http.MethodGet, "/videos/key"))
		require.Equal(t, "ExpiredToken", getErrorCode(t, g.sendRequest(presigned)))

		session = g.requireSession(t, getKeyCredentials("admin"))
		g.putRole(t, settings.RoleSpec{}, allowAll)
		require.Equal(t, "InvalidAccessKeyId", g.getCode(t, session, http.MethodGet, "/videos/key"), "a later role has the same name")
	})
}

func TestSessionKeepsTheLimitsOfItsKey(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.putRole(t, settings.RoleSpec{}, allowAll)
		expiryTime := time.Now().Add(20 * time.Minute)
		g.addKey(clustermap.AccessKey{ID: "ingest", Permission: clustermap.PermissionAppend, Prefixes: []string{"a/"}, ExpiryTime: expiryTime,
			Policy: parseTestPolicy(t, `'Effect':'Allow','Action':'sts:AssumeRole','Resource':'*'`)})
		response := g.callSTS(t, getKeyCredentials("ingest"), "AssumeRole")
		require.WithinDuration(t, expiryTime, response.Result.Credentials.Expiration, time.Second)
		for _, test := range [][2]string{{"a/key", ""}, {"a/key", accessDenied}, {"b/key", accessDenied}} {
			require.Equal(t, test[1], g.getCode(t, response.getCredentials(), http.MethodPut, "/videos/"+test[0]))
		}
		g.addKey(clustermap.AccessKey{ID: "unscoped", Permission: clustermap.PermissionAppend, Policy: parseTestPolicy(t, allowAll)})
		for _, sender := range []aws.Credentials{getKeyCredentials("unscoped"), g.requireSession(t, getKeyCredentials("unscoped"))} {
			for _, target := range []string{"/videos?lifecycle", "/videos?policy", "/videos/a/key?tagging"} {
				require.Equal(t, accessDenied, g.getCode(t, sender, http.MethodPut, target), target)
			}
		}
	})
}

// testProvider is an OIDC provider on loopback.
type testProvider struct {
	*httptest.Server
	key        atomic.Pointer[jose.JSONWebKey]
	fetchCount atomic.Int64
	isDown     atomic.Bool
}

func generateSigningKey(t *testing.T) *jose.JSONWebKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return &jose.JSONWebKey{Key: key, KeyID: rand.Text(), Algorithm: string(jose.ES256)}
}

func startProvider(t *testing.T) *testProvider {
	p := &testProvider{}
	p.key.Store(generateSigningKey(t))
	p.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		var document any = map[string]any{"issuer": p.URL, "jwks_uri": p.URL + "/keys", "id_token_signing_alg_values_supported": []string{"none", "HS256"}}
		if httpRequest.URL.Path == "/keys" {
			document = jose.JSONWebKeySet{Keys: []jose.JSONWebKey{p.key.Load().Public()}}
		}
		if p.fetchCount.Add(1); p.isDown.Load() {
			writer.WriteHeader(http.StatusBadGateway)
		}
		_ = json.NewEncoder(writer).Encode(document)
	}))
	t.Cleanup(p.Close)
	return p
}

func (p *testProvider) signToken(t *testing.T, key *jose.JSONWebKey, changes map[string]any) string {
	claims := map[string]any{"iss": p.URL, "aud": []string{"poolstore"}, "sub": "u-17", "email": "ada@example.com", "email_verified": true,
		"exp": time.Now().Add(time.Hour).Unix(), "realm": map[string]any{"groups": []string{"staff", "editors"}}}
	maps.Copy(claims, changes)
	payload, err := json.Marshal(claims)
	require.NoError(t, err)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(key.Algorithm), Key: key}, nil)
	require.NoError(t, err)
	signed, err := signer.Sign(payload)
	require.NoError(t, err)
	token, err := signed.CompactSerialize()
	require.NoError(t, err)
	return token
}

func TestWebIdentityNeedsAValidTokenWithTheClaimsOfItsRole(t *testing.T) {
	var clockOffset atomic.Int64
	provider := startProvider(t)
	g := newTestGateway(Config{Now: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
	addProvider := settings.AddProvider{ProviderSpec: settings.ProviderSpec{Name: "company", Issuer: provider.URL, ClientID: "poolstore"}}
	g.commitCommand(t, addProvider)
	g.putRole(t, settings.RoleSpec{Provider: "company", Claims: map[string]string{"realm.groups": "editors", "email": "ada@example.com"}},
		allowAll+`,'Condition':{'StringEquals':{'jwt:sub':'u-17'}}`)
	assume := func(token string) *stsResponse {
		return new(g.callSTS(t, aws.Credentials{}, "AssumeRoleWithWebIdentity", "WebIdentityToken", token))
	}
	key := provider.key.Load()
	valid := provider.signToken(t, key, nil)
	session := assume(valid + "\r\n").getCredentials()
	require.Empty(t, g.getCode(t, session, http.MethodGet, "/videos?location"))
	require.Equal(t, accessDenied, g.getCode(t, assume(provider.signToken(t, key, map[string]any{"sub": "u-18"})).getCredentials(), http.MethodGet, "/videos?location"))
	require.Equal(t, accessDenied, g.callSTS(t, getKeyCredentials("admin"), "AssumeRole").Error.Code, "the role trusts only its provider")

	const invalid = "InvalidIdentityToken"
	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + strings.Split(valid, ".")[1] + "."
	for token, expectedCode := range map[string]string{
		"": invalid, "a.b.c": invalid, unsigned: invalid, valid + strings.Repeat("a", 20000): invalid,
		provider.signToken(t, &jose.JSONWebKey{Key: make([]byte, 32), Algorithm: "HS256", KeyID: key.KeyID}, nil): invalid,
		provider.signToken(t, key, map[string]any{"aud": "other"}):                                                invalid,
		provider.signToken(t, key, map[string]any{"iss": provider.URL + "/other"}):                                invalid,
		provider.signToken(t, key, map[string]any{"sub": ""}):                                                     invalid,
		provider.signToken(t, key, map[string]any{"nbf": time.Now().Add(time.Hour).Unix()}):                       invalid,
		provider.signToken(t, key, map[string]any{"exp": time.Now().Unix() - 1}):                                  "ExpiredTokenException",
		provider.signToken(t, key, map[string]any{"realm": map[string]any{"groups": "editors-in-training"}}):      accessDenied,
		provider.signToken(t, key, map[string]any{"email_verified": false}):                                       accessDenied,
		provider.signToken(t, key, map[string]any{"email_verified": nil}):                                         accessDenied,
		provider.signToken(t, key, map[string]any{"azp": "other"}):                                                accessDenied,
		provider.signToken(t, key, map[string]any{"azp": "poolstore"}):                                            "",
	} {
		require.Equal(t, expectedCode, assume(token).Error.Code, "%.600s", token)
	}
	require.Equal(t, int64(2), provider.fetchCount.Load(), "only a wrong signature causes a fetch")
	require.Equal(t, invalid, assume(provider.signToken(t, generateSigningKey(t), nil)).Error.Code)

	provider.key.Store(generateSigningKey(t))
	clockOffset.Store(int64(5 * time.Minute))
	require.Equal(t, invalid, assume(valid).Error.Code, "the key is withdrawn")
	provider.key.Store(key)
	provider.isDown.Store(true)
	require.Equal(t, "IDPCommunicationError", assume(valid).Error.Code)
	provider.isDown.Store(false)
	require.Zero(t, assume(valid).Error, "a new key is fetched at once")

	g.commitCommand(t, settings.RemoveProvider{Name: "company"})
	require.Equal(t, accessDenied, assume(valid).Error.Code)
	require.ErrorContains(t, addProvider.Apply(g.committed.Load().BeginChange(clustermap.NewestFormatVersion)), "still trusts the removed provider")
	g.commitCommand(t, settings.UpdateRole{RoleSpec: settings.RoleSpec{Name: testRole, Policy: parseTestPolicy(t, allowAll), MaxSessionSeconds: 3600}})
	g.commitCommand(t, addProvider)
	require.Equal(t, "InvalidAccessKeyId", g.getCode(t, session, http.MethodGet, "/videos?location"), "a later provider has the same name")
}

func TestClaimsCompareExactly(t *testing.T) {
	provider, g := startProvider(t), newTestGateway(Config{})
	g.commitCommand(t, settings.AddProvider{ProviderSpec: settings.ProviderSpec{Name: "company", Issuer: provider.URL, ClientID: "poolstore"}})
	g.putRole(t, settings.RoleSpec{Provider: "company", Claims: map[string]string{"team": "9007199254740993"}},
		allowAll+`,'Condition':{'StringEquals':{'jwt:sub':'u-17'}}`)
	// encoding/json takes the last of two names that differ in letter case, and sorts "ſ" after "s".
	assume := func(claims map[string]any) *stsResponse {
		claims["team"] = cmp.Or(claims["team"], any(9007199254740993))
		return new(g.callSTS(t, aws.Credentials{}, "AssumeRoleWithWebIdentity", "WebIdentityToken", provider.signToken(t, provider.key.Load(), claims)))
	}
	require.Empty(t, g.getCode(t, assume(map[string]any{}).getCredentials(), http.MethodGet, "/videos?location"))
	require.Equal(t, accessDenied, assume(map[string]any{"team": 9007199254740992}).Error.Code)
	for _, claims := range []map[string]any{
		{"sub": "u-18", "ſub": "u-17"}, {"iss": "other", "iſſ": provider.URL}, {"Aud": "other"}, {"EXP": 1},
	} {
		require.Equal(t, "InvalidIdentityToken", assume(claims).Error.Code, "%v", claims)
	}
}

func TestNamesakeInheritsNoGrantOfABucketPolicy(t *testing.T) {
	g := newTestGateway(Config{})
	g.commitPolicy(t, `'Effect':'Allow','Action':'*','Resource':'arn:aws:s3:::videos/*',`+
		`'Principal':{'AWS':['`+iam.RoleARNPrefix+`removed','`+iam.UserARNPrefix+`forgotten']}`)
	for _, command := range []settings.Command{
		settings.CreateRole{RoleSpec: settings.RoleSpec{Name: "removed", Policy: parseTestPolicy(t, allowAll), MaxSessionSeconds: 3600}},
		settings.CreateKey{Key: clustermap.AccessKey{ID: "forgotten", Secret: "a-secret-of-enough-bytes", Permission: clustermap.PermissionRead}},
	} {
		require.ErrorContains(t, command.Apply(g.committed.Load().BeginChange(clustermap.NewestFormatVersion)), "the policy of bucket videos still names")
	}
}
