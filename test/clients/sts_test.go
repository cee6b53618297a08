//go:build clients

package clients

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	oidcClientID = "poolstore"
	userPassword = "password" // also that of the administrator in Glewlwyd's initial database
)

// oidcProvider is Debian's Glewlwyd on loopback. A user's scopes become the claim scope.
type oidcProvider struct {
	t              *testing.T
	apiURL, issuer string
}

func startGlewlwyd(t *testing.T) *oidcProvider {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, directory := listener.Addr().(*net.TCPAddr), t.TempDir()
	require.NoError(t, listener.Close())
	databasePath := filepath.Join(directory, "glewlwyd.db")
	require.NoError(t, exec.Command("sqlite3", databasePath, ".read /usr/share/dbconfig-common/data/glewlwyd/install/sqlite3").Run())
	writeFile(t, directory, "glewlwyd.conf", fmt.Appendf(nil, `port=%d bind_address="127.0.0.1" external_url="http://%s" api_prefix="api"
		login_url="login.html" log_mode="console" log_level="WARNING" cookie_secure=0 admin_scope="g_admin" profile_scope="g_profile"
		user_module_path="/usr/lib/glewlwyd/user" client_module_path="/usr/lib/glewlwyd/client" plugin_module_path="/usr/lib/glewlwyd/plugin"
		user_auth_scheme_module_path="/usr/lib/glewlwyd/scheme" database={type="sqlite3" path=%q}`, address.Port, address, databasePath))
	command := exec.CommandContext(t.Context(), "glewlwyd", "--config-file="+filepath.Join(directory, "glewlwyd.conf"))
	command.Stdout, command.Stderr = t.Output(), t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	waitForProbe(t, endpoint{url: "http://" + address.String(), httpClient: http.DefaultClient}, "/config")

	p := &oidcProvider{t: t, apiURL: "http://" + address.String() + "/api", issuer: "http://" + address.String() + "/api/oidc"}
	p.configure(p.signIn("admin"))
	return p
}

type jsonObject = map[string]any

func (p *oidcProvider) sendJSON(client *http.Client, method, path string, document jsonObject) {
	body, err := json.Marshal(document)
	require.NoError(p.t, err)
	request, err := http.NewRequestWithContext(p.t.Context(), method, p.apiURL+path, bytes.NewReader(body))
	require.NoError(p.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	require.NoError(p.t, err)
	require.NoError(p.t, response.Body.Close())
	require.Equal(p.t, http.StatusOK, response.StatusCode, path)
}

func (p *oidcProvider) signIn(user string) *http.Client {
	jar, err := cookiejar.New(nil)
	require.NoError(p.t, err)
	client := &http.Client{Jar: jar, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	p.sendJSON(client, http.MethodPost, "/auth/", jsonObject{"username": user, "password": userPassword})
	return client
}

func (p *oidcProvider) configure(admin *http.Client) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(p.t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(&key.PublicKey)
	require.NoError(p.t, err)
	p.sendJSON(admin, http.MethodPost, "/mod/plugin/", jsonObject{"module": "oidc", "name": "oidc", "parameters": jsonObject{
		"iss": p.issuer, "jwt-type": "rsa", "jwt-key-size": "256", "jwks-show": true, "subject-type": "public",
		"key":                   string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
		"cert":                  string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicKey})),
		"access-token-duration": 3600, "auth-type-id-token-enabled": true, "email-claim": "mandatory", "scope-claim": "mandatory",
	}})
	p.sendJSON(admin, http.MethodPost, "/client/", jsonObject{"client_id": oidcClientID, "enabled": true,
		"redirect_uri": []string{p.apiURL}, "authorization_type": []string{"id_token"}})
	for user, scope := range map[string]string{"ada": "editors", "bob": "visitors"} {
		p.sendJSON(admin, http.MethodPost, "/scope/", jsonObject{"name": scope, "password_required": true})
		p.sendJSON(admin, http.MethodPost, "/user/", jsonObject{"username": user, "password": userPassword, "email": user + "@example.com",
			"enabled": true, "scope": []string{"openid", "g_profile", scope}})
	}
}

// fetchIDToken signs a user in and returns the path of a file with the ID token.
func (p *oidcProvider) fetchIDToken(user, scope string) string {
	client := p.signIn(user)
	p.sendJSON(client, http.MethodPut, "/auth/grant/"+oidcClientID, jsonObject{"scope": "openid " + scope})
	response, err := client.Get(p.issuer + "/auth?g_continue&" + url.Values{"response_type": {"id_token"}, "client_id": {oidcClientID},
		"redirect_uri": {p.apiURL}, "nonce": {rand.Text()}, "scope": {"openid " + scope}}.Encode())
	require.NoError(p.t, err)
	require.NoError(p.t, response.Body.Close())
	_, fragment, _ := strings.Cut(response.Header.Get("Location"), "#")
	values, err := url.ParseQuery(fragment)
	require.NoError(p.t, err)
	require.NotEmpty(p.t, values.Get("id_token"), response.Header.Get("Location"))
	directory := p.t.TempDir()
	writeFile(p.t, directory, "token", []byte(values.Get("id_token")+"\n"))
	return filepath.Join(directory, "token")
}

// withoutKey returns a runner that has the variables environment instead of an access key.
func (c commandRunner) withoutKey(environment ...string) commandRunner {
	c.environment = append(slices.DeleteFunc(slices.Clone(c.environment), func(variable string) bool {
		return strings.HasPrefix(variable, "AWS_ACCESS_KEY_ID=") || strings.HasPrefix(variable, "AWS_SECRET_ACCESS_KEY=")
	}), environment...)
	return c
}

func writeEditorPolicy(t *testing.T) string {
	directory := t.TempDir()
	writeFile(t, directory, "policy.json", []byte(`{"Version": "2012-10-17", "Statement": {"Effect": "Allow",
		"Action": ["s3:PutObject", "s3:GetObject", "s3:ListBucket", "s3:GetBucketLocation"], "Resource": ["arn:aws:s3:::cuts", "arn:aws:s3:::cuts/*"]}}`))
	return filepath.Join(directory, "policy.json")
}

func TestWebIdentityOfARealProviderWorksDuringADecommission(t *testing.T) {
	t.Parallel()
	provider, policyPath := startGlewlwyd(t), writeEditorPolicy(t)
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	cluster.LoadVersions(bench.Small(), 5000)
	require.Contains(t, cluster.RunCLI("oidc", "add", "company", "--issuer", provider.issuer+"/", "--client-id", oidcClientID).Stderr, "did not match")
	for range 2 {
		cluster.MustRunCLI("oidc", "add", "company", "--issuer", provider.issuer, "--client-id", oidcClientID)
		cluster.MustRunCLI("role", "create", "editor", "--policy", policyPath, "--oidc-provider", "company", "--claim", "scope=editors")
	}
	oldNodeCount := len(cluster.Nodes)
	_, err := cluster.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	gateway := cluster.Nodes[oldNodeCount]
	admin := newCommandRunner(t, newPlainEndpoint(cluster, gateway.Endpoint), "aws")
	admin.runCommand("s3", "mb", "s3://cuts")
	cluster.MustRunCLI("migration", "throttle", "64KiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	require.NoError(t, devcluster.KillNodes(cluster.Nodes[1]))

	signIn := func(user, scope string) commandRunner {
		return admin.withoutKey("HOME="+t.TempDir(), // The CLI caches a role's credentials there.
			"AWS_WEB_IDENTITY_TOKEN_FILE="+provider.fetchIDToken(user, scope), "AWS_ROLE_ARN=arn:aws:iam::000000000000:role/editor")
	}
	ada, directory := signIn("ada", "editors"), t.TempDir()
	writeFile(t, directory, "cut.mov", make([]byte, 20<<20))
	ada.runCommand("s3", "cp", filepath.Join(directory, "cut.mov"), "s3://cuts/")
	require.Contains(t, ada.runCommand("sts", "get-caller-identity"), "arn:aws:sts::000000000000:assumed-role/editor/")
	require.Contains(t, ada.requireFailure("s3", "rm", "s3://cuts/cut.mov"), "AccessDenied")
	require.Contains(t, signIn("bob", "visitors").requireFailure("s3", "ls", "s3://cuts/"), "bob@example.com is not authorized")
	presignedPath := strings.TrimPrefix(ada.runCommand("s3", "presign", "s3://cuts/cut.mov"), gateway.GetURL())
	require.Equal(t, http.StatusOK, getAnonymousStatus(t, gateway.GetURL()+presignedPath))
	harness.WaitUntil(t, 10*time.Second, "the audit log names the person", func() error {
		content, err := os.ReadFile(gateway.GetAuditLogPath())
		for line := range strings.Lines(string(content)) {
			if strings.Contains(line, `"operation":"CompleteMultipartUpload"`) && strings.Contains(line, `"person":"ada@example.com"`) {
				return nil
			}
		}
		return fmt.Errorf("no line does: %w", err)
	})
	require.Contains(t, cluster.MustRunCLI("decommission", "status", "pool-1", "--json"), `"running"`)
	cluster.MustRunCLI("oidc", "remove", "company")
	require.Equal(t, http.StatusForbidden, getAnonymousStatus(t, gateway.GetURL()+presignedPath))
}

func TestClientsUseTheCredentialsOfAssumeRole(t *testing.T) {
	t.Parallel()
	cluster, policyPath := harness.StartCluster(t, 1, harness.SmallShape), writeEditorPolicy(t)
	cluster.MustRunCLI("role", "create", "editor", "--policy", policyPath)
	require.Contains(t, cluster.MustRunCLI("role", "list"), "arn:aws:iam::000000000000:role/editor")
	target := newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint)
	admin := newCommandRunner(t, target, "aws")
	admin.runCommand("s3", "mb", "s3://cuts")
	issued := strings.Fields(admin.runCommand("sts", "assume-role", "--role-arn", "arn:aws:iam::000000000000:role/editor", "--role-session-name", "night-shift",
		"--policy", `{"Statement": {"Effect": "Allow", "Action": "s3:*", "Resource": ["arn:aws:s3:::cuts", "arn:aws:s3:::cuts/night/*"]}}`,
		"--query", "Credentials.[AccessKeyId,SecretAccessKey,SessionToken]", "--output", "text"))
	target = newPlainEndpoint(cluster, cluster.Nodes[1].Endpoint)
	target.accessKey, target.secretKey = issued[0], issued[1]
	newSession := func(program ...string) commandRunner {
		runner := newCommandRunner(t, target, program...)
		runner.environment = append(runner.environment, "AWS_SESSION_TOKEN="+issued[2], "RCLONE_CONFIG_STORE_SESSION_TOKEN="+issued[2],
			"MC_HOST_store=http://"+strings.Join(issued, ":")+"@"+cluster.Nodes[1].Endpoint)
		return runner
	}
	newSession("aws").runCommand("s3", "cp", policyPath, "s3://cuts/night/aws")
	newSession("mc").runCommand("cp", policyPath, "store/cuts/night/mc")
	newSession("s5cmd").runCommand("cp", policyPath, "s3://cuts/night/s5cmd")
	newSession("rclone").runCommand("copyto", "--s3-no-check-bucket", policyPath, "store:cuts/night/rclone")
	require.Contains(t, newSession("aws").requireFailure("s3", "cp", policyPath, "s3://cuts/day/"), "the session's policy does not allow it")
	// boto3 presigns with SigV2.
	presignedURL := newSession("python3", "-c").runCommand(`import boto3
print(boto3.client("s3").generate_presigned_url("get_object", {"Bucket": "cuts", "Key": "night/mc"}))`)
	require.Equal(t, http.StatusOK, getAnonymousStatus(t, presignedURL))
	cluster.MustRunCLI("role", "rotate", "editor")
	require.Equal(t, http.StatusForbidden, getAnonymousStatus(t, presignedURL))
}
