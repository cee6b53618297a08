package sts

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	// maxIDTokenBytes and maxSubjectBytes are the limits of AWS and of OIDC.
	maxIDTokenBytes, maxSubjectBytes = 20000, 255
	// keyLifetime is how long a node may still accept a signing key that its provider has withdrawn. It fetches a new key at once.
	keyLifetime     = 5 * time.Minute
	providerTimeout = 10 * time.Second
	// minFetchInterval protects a provider: anyone can cause a fetch, by sending a token with a wrong signature.
	minFetchInterval = 250 * time.Millisecond
	maxResponseBytes = 1 << 20
)

// signingAlgorithms are the asymmetric ones. With HS256, a client's secret would be enough to forge any user's token.
var signingAlgorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.EdDSA}

// Providers caches the signing keys of OIDC providers. The zero value is ready, and safe for concurrent use.
type Providers struct {
	mutex   sync.Mutex
	clients map[settings.ProviderSpec]*providerClient
}

type providerClient struct {
	spec       settings.ProviderSpec
	httpClient *http.Client
	discovery  singleflight.Group

	mutex         sync.Mutex
	provider      *oidc.Provider
	discoveryTime time.Time
}

// pacedTransport limits the rate of requests, their URLs and the size of their responses.
type pacedTransport struct {
	next    http.RoundTripper
	limiter *rate.Limiter
}

func (t pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !settings.IsSecureURL(request.URL) {
		return nil, errors.New("the URL does not use https")
	}
	if err := t.limiter.Wait(request.Context()); err != nil {
		return nil, err
	}
	response, err := t.next.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxResponseBytes)
	}
	return response, err
}

func newProviderClient(spec settings.ProviderSpec) (*providerClient, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, TLSClientConfig: &tls.Config{}}
	if spec.CACertificates != "" {
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(spec.CACertificates)) {
			return nil, errors.New("the provider's CA file has no PEM certificate")
		}
	}
	const burstCount = 4
	paced := pacedTransport{transport, rate.NewLimiter(rate.Every(minFetchInterval), burstCount)}
	return &providerClient{spec: spec, httpClient: &http.Client{Transport: paced, Timeout: providerTimeout}}, nil
}

// CheckProvider returns an error unless the provider's discovery document can be read, and names its issuer.
func CheckProvider(spec settings.ProviderSpec) error {
	client, err := newProviderClient(spec)
	if err := cmp.Or(spec.Validate(), err); err != nil {
		return err
	}
	_, err = client.discoverProvider(time.Time{})
	return err
}

// discoverProvider returns a provider whose cached keys are at most keyLifetime old at now.
func (c *providerClient) discoverProvider(now time.Time) (*oidc.Provider, error) {
	c.mutex.Lock()
	cached, age := c.provider, now.Sub(c.discoveryTime).Abs()
	c.mutex.Unlock()
	if cached != nil && age < keyLifetime {
		return cached, nil
	}
	discovered, err, _ := c.discovery.Do("", func() (any, error) {
		provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), c.httpClient), c.spec.Issuer)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.provider, c.discoveryTime = provider, now
		return provider, err
	})
	if err != nil {
		return nil, fmt.Errorf("%w %s: %.500s", ErrProviderUnreachable, c.spec.Name, err.Error())
	}
	return discovered.(*oidc.Provider), nil
}

func (p *Providers) getClient(current *settings.Settings, spec settings.ProviderSpec) (*providerClient, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if client := p.clients[spec]; client != nil {
		return client, nil
	}
	if p.clients == nil || len(p.clients) >= settings.Providers.Count(current) { // so some have been removed
		p.clients = map[settings.ProviderSpec]*providerClient{}
	}
	client, err := newProviderClient(spec)
	if err == nil {
		p.clients[spec] = client
	}
	return client, err
}

func (c *providerClient) verifyToken(ctx context.Context, text string, now time.Time) (*oidc.IDToken, error) {
	provider, err := c.discoverProvider(now)
	if err != nil {
		return nil, err
	}
	config := &oidc.Config{ClientID: c.spec.ClientID, SupportedSigningAlgs: signingAlgorithms, Now: func() time.Time { return now }}
	token, err := provider.Verifier(config).Verify(ctx, text)
	expired, isExpired := errors.AsType[*oidc.TokenExpiredError](err)
	switch {
	case isExpired:
		return nil, fmt.Errorf("%w at %s", ErrExpiredIDToken, expired.Expiry.UTC().Format(time.RFC3339))
	case err != nil && strings.Contains(err.Error(), "fetching keys"): // The library has no type for this error.
		return nil, fmt.Errorf("%w %s: %.500s", ErrProviderUnreachable, c.spec.Name, err.Error())
	case err != nil:
		return nil, fmt.Errorf("%w: %.500s", ErrInvalidIDToken, err.Error())
	case token.Subject == "" || len(token.Subject) > maxSubjectBytes:
		return nil, fmt.Errorf("%w: its claim sub must have 1 to %d bytes", ErrInvalidIDToken, maxSubjectBytes)
	}
	return token, nil
}

// CheckIDTokenSyntax refuses what cannot be a signed JWT, before any call to another node or a provider.
func CheckIDTokenSyntax(text string) error {
	if len(text) > maxIDTokenBytes || strings.Count(text, ".") != 2 {
		return fmt.Errorf("%w: WebIdentityToken must be a signed JWT of at most %d bytes", ErrInvalidIDToken, maxIDTokenBytes)
	}
	return nil
}

// WebIdentity is the verified holder of an ID token.
type WebIdentity struct {
	Provider        *settings.Provider
	Subject, Person string
	claims          map[string]any
}

// VerifyIDToken verifies text with the provider that the named role trusts.
func (p *Providers) VerifyIDToken(ctx context.Context, current *settings.Settings, roleName, text string, now time.Time) (*WebIdentity, error) {
	identity := &WebIdentity{Provider: settings.Providers.Get(current, settings.Roles.GetOrZero(current, roleName).Provider)}
	if identity.Provider == nil {
		return nil, fmt.Errorf("%w: no role named %.64q trusts an OIDC provider", auth.ErrAccessDenied, roleName)
	}
	client, err := p.getClient(current, identity.Provider.ProviderSpec)
	if err != nil {
		return nil, err
	}
	token, err := client.verifyToken(ctx, text, now)
	if err != nil {
		return nil, err
	}
	if identity.claims, err = decodeClaims(token); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidIDToken, err)
	}
	email, _ := identity.claims["email"].(string)
	userName, _ := identity.claims["preferred_username"].(string)
	if includesValue(identity.claims["email_verified"], "false") { // Person grants nothing, and many providers omit that claim.
		email = ""
	}
	person := cmp.Or(email, userName, token.Subject)
	identity.Subject, identity.Person = token.Subject, strings.ToValidUTF8(person[:min(len(person), maxSubjectBytes)], "")
	return identity, nil
}

// verifiedClaims are those that the library has checked. It finds them in any letter case.
var verifiedClaims = []string{"iss", "sub", "aud", "exp", "nbf"}

// decodeClaims keeps every digit of a number, and refuses a claim that the library may have taken for another.
func decodeClaims(token *oidc.IDToken) (claims map[string]any, _ error) {
	var payload json.RawMessage
	if err := token.Claims(&payload); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.UseNumber()
	if err := decoder.Decode(&claims); err != nil {
		return nil, err
	}
	for name := range claims {
		for _, verified := range verifiedClaims {
			if name != verified && strings.EqualFold(name, verified) {
				return nil, fmt.Errorf("its claim %q differs from %s only in letter case", name, verified)
			}
		}
	}
	return claims, nil
}

func (i *WebIdentity) hasUnverifiedEmail() bool {
	return !includesValue(i.claims["email_verified"], "true")
}

// AssumeRole begins a session of a role whose provider has verified i. current must be confirmed.
func (i *WebIdentity) AssumeRole(current *settings.Settings, request *Request, now time.Time) (*Credentials, error) {
	role := settings.Roles.Get(current, request.RoleName)
	if role == nil || role.Provider != i.Provider.Name {
		return nil, fmt.Errorf("%w: role %.64q does not trust the OIDC provider %s", auth.ErrAccessDenied, request.RoleName, i.Provider.Name)
	}
	if party := i.claims["azp"]; party != nil && role.Claims["azp"] == "" && !includesValue(party, i.Provider.ClientID) {
		return nil, fmt.Errorf("%w: the token's claim azp names another client than %s, and role %s has no --claim azp",
			auth.ErrAccessDenied, i.Provider.ClientID, role.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(role.Claims)) {
		// Some providers let a user enter any address.
		if !includesValue(findClaim(i.claims, name), role.Claims[name]) || name == "email" && i.hasUnverifiedEmail() {
			return nil, fmt.Errorf("%w: %s is not authorized to perform sts:AssumeRoleWithWebIdentity on role %s: "+
				"the token's claim %q lacks the value that the role requires", auth.ErrAccessDenied, i.Person, role.Name, name)
		}
	}
	return issueCredentials(role, request, auth.Session{Issuer: settings.ProviderPrincipalPrefix + i.Provider.Name, IssuerID: i.Provider.ID,
		Subject: i.Subject, Person: i.Person}, now)
}

// findClaim also follows a path with dots, such as realm_access.roles, whose names may contain dots themselves.
func findClaim(claims map[string]any, path string) any {
	if value, exists := claims[path]; exists {
		return value
	}
	for index, character := range path {
		if nested, isObject := claims[path[:index]].(map[string]any); character == '.' && isObject {
			return findClaim(nested, path[index+1:])
		}
	}
	return nil
}

// includesValue reports whether claim is expected, or an array with it.
func includesValue(claim any, expected string) bool {
	switch claim := claim.(type) {
	case string:
		return claim == expected
	case bool:
		return strconv.FormatBool(claim) == expected
	case json.Number:
		return claim.String() == expected
	case []any:
		return slices.ContainsFunc(claim, func(element any) bool { return includesValue(element, expected) })
	}
	return false
}
