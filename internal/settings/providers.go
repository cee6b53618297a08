package settings

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"net/url"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// The names of AddProvider and RemoveProvider.
const (
	AddProviderCommand    = "oidc add"
	RemoveProviderCommand = "oidc remove"
)

// Providers has the OIDC providers by name.
var Providers = DefineKind(Definition{Number: 22, Name: "provider of OIDC", MinFormat: clustermap.FormatVersion5}, deriveFromProvider)

// ProviderSpec is what an operator says of an OIDC provider. It holds no secret.
type ProviderSpec struct {
	Name     string `json:"name"`
	Issuer   string `json:"issuer"`    // a URL, exactly as in the claim iss
	ClientID string `json:"client_id"` // which the claim aud must include
	// CACertificates, unless empty, has the authorities to trust instead of the system's, in PEM.
	CACertificates string `json:"ca_certificates,omitempty"`
}

// Provider is an OIDC provider whose ID tokens may assume roles.
type Provider struct {
	ProviderSpec
	ID string `json:"id"` // random, so that a later provider with the same name has another
}

// deriveFromProvider makes every set refuse the requests that were authorized before this change.
func deriveFromProvider(c *Change, previous, next *Provider) {
	if principal := ProviderPrincipalPrefix + cmp.Or(next, previous).Name; next == nil {
		keySummaries.Delete(c, principal)
	} else {
		keySummaries.Put(c, principal, c.derivePrincipalSummary(principal, previous, next))
	}
}

func newNoSuchProviderError(name string) error {
	return fmt.Errorf("OIDC provider %q does not exist; `poolstore oidc list` shows the providers", name)
}

// IsSecureURL reports whether nobody on the network can answer for target: it has TLS, or a loopback host.
func IsSecureURL(target *url.URL) bool {
	address, _ := netip.ParseAddr(target.Hostname())
	return target.Scheme == "https" || target.Scheme == "http" && (address.IsLoopback() || target.Hostname() == "localhost")
}

// Validate returns an error unless s can be added.
func (s *ProviderSpec) Validate() error {
	switch issuer, err := url.Parse(s.Issuer); {
	case !roleNamePattern.MatchString(s.Name):
		return fmt.Errorf("provider name %.100q is invalid: use 1 to 64 letters, digits and the characters _+=,.@-", s.Name)
	case err != nil || !IsSecureURL(issuer) || issuer.Host == "" || issuer.User != nil || issuer.RawQuery != "" || issuer.Fragment != "":
		return errors.New("--issuer must be an https URL without credentials or a query; http is accepted only for a loopback host")
	case s.ClientID == "":
		return errors.New("--client-id is missing")
	}
	return nil
}

// The commands of providers. Each returns once every set has applied it.
type (
	// AddProvider adds a provider. Repeating it with the same issuer and client ID replaces only the certificates.
	AddProvider struct{ ProviderSpec }
	// RemoveProvider removes a provider and ends the sessions that its tokens have begun. Its roles stay.
	RemoveProvider struct {
		Name string `json:"name"`
	}
)

func init() {
	DefineCommand[AddProvider](AddProviderCommand)
	DefineCommand[RemoveProvider](RemoveProviderCommand)
}

// Apply implements Command.
func (command AddProvider) Apply(c *Change) error {
	existing := Providers.GetOrZero(c.Settings, command.Name)
	if c.Subject = command.Name; existing.ID != "" && (existing.Issuer != command.Issuer || existing.ClientID != command.ClientID) {
		return fmt.Errorf("OIDC provider %s already exists with another issuer or client ID; add the new one under another name", command.Name)
	}
	for name, role := range Roles.List(c.Settings) {
		if existing.ID == "" && role.Provider == command.Name {
			return fmt.Errorf("role %s still trusts the removed provider %s; add this one under another name, "+
				"and give it to the role with `poolstore role update`", name, command.Name)
		}
	}
	Providers.Put(c, command.Name, Provider{command.ProviderSpec, cmp.Or(existing.ID, rand.Text())})
	return command.Validate()
}

// Apply implements Command.
func (command RemoveProvider) Apply(c *Change) error {
	if c.Subject = command.Name; Providers.Get(c.Settings, command.Name) == nil {
		return newNoSuchProviderError(command.Name)
	}
	Providers.Delete(c, command.Name)
	return nil
}
