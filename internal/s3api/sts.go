package s3api

import (
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/sts"
)

// This file serves AWS's query protocol for STS, on the root path of the S3 port.

const (
	stsNamespace = "https://sts.amazonaws.com/doc/2011-06-15/"
	// maxSTSBodyBytes holds the largest web identity token beside a URL-encoded policy.
	maxSTSBodyBytes = 64 << 10
)

// stsRoute is an action of STS. Its route gives it a name in the metrics and the audit log.
type stsRoute struct {
	route
	parameters []string // beside Action and Version; any other would be a restriction or a grant that is ignored
	isSigned   bool
}

func newSTSRoutes() map[string]*stsRoute {
	session := []string{"RoleArn", "RoleSessionName", "DurationSeconds", "Policy"}
	routes := map[string]*stsRoute{
		"GetCallerIdentity": {route{serve: (*Handler).getCallerIdentity}, nil, true},
		// As on AWS, an external ID has no effect unless a role's trust asks for one, and none can.
		"AssumeRole":                {route{serve: (*Handler).assumeRole}, slices.Concat(session, []string{"ExternalId"}), true},
		"AssumeRoleWithWebIdentity": {route{serve: (*Handler).assumeWebIdentityRole}, slices.Concat(session, []string{"WebIdentityToken"}), false},
	}
	for name, selected := range routes {
		selected.operation = name
	}
	return routes
}

func isSTSRequest(r *request) bool {
	return r.bucketName == "" && (r.query.Has("Action") ||
		r.Method == http.MethodPost && strings.HasPrefix(r.getHeader("Content-Type"), "application/x-www-form-urlencoded"))
}

// serveSTS counts as a form throughout, since nothing is known of its client while it waits for a body or a provider.
// Like a denial, a new session needs confirmed settings, because no set checks the decision later.
func (h *Handler) serveSTS(r *request) error {
	if err := h.admission.admitForm(); err != nil {
		return err
	}
	defer h.admission.releaseForm()
	signedQuery := r.query
	body, err := r.readSTSParameters()
	if err != nil {
		return err
	}
	selected := h.stsRoutes[r.query.Get("Action")]
	if selected == nil {
		return errNotImplemented.withMessage("The action %.64q is not implemented. STS has AssumeRole, AssumeRoleWithWebIdentity and "+
			"GetCallerIdentity; the poolstore command manages keys and roles.", r.query.Get("Action"))
	}
	r.route = &selected.route
	for name, values := range r.query {
		if name != "Action" && name != "Version" && !slices.Contains(selected.parameters, name) || hasDifferentValues(values) {
			return errSTSValidation.withMessage("The parameter %.64q of %s is not implemented, or has several values.", name, selected.operation)
		}
	}
	if selected.isSigned {
		if err := h.retryUnknownKey(r, func() (err error) {
			r.identity, err = h.verifier.AuthenticateSTS(r.Request, signedQuery, body)
			return err
		}); err != nil {
			return err
		}
	}
	return selected.serve(h, r)
}

// readSTSParameters returns the request's body, and replaces r.query with the parameters of both.
func (r *request) readSTSParameters() ([]byte, error) {
	_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now().Add(formFieldsTimeout)) // as in extendReadDeadline
	connection := newConnectionReader(r)
	connection.isDeadlineFixed = true
	body, err := io.ReadAll(io.LimitReader(&connection, maxSTSBodyBytes+1))
	if err != nil {
		return nil, err
	}
	parameters, err := url.ParseQuery(string(body))
	if err != nil || len(body) > maxSTSBodyBytes {
		return nil, errSTSValidation.withMessage("The body must be a URL-encoded form of at most %d bytes.", maxSTSBodyBytes)
	}
	for name, values := range r.query {
		parameters[name] = append(parameters[name], values...)
	}
	r.query = parameters
	return body, nil
}

func (h *Handler) confirmPolicies(r *request) error {
	if !r.settingsAreCurrent && h.syncWithAnyQuorum(r.Context()) != nil {
		return errPoliciesUnconfirmed
	}
	r.settings = h.cluster.GetSettings()
	return nil
}

func (h *Handler) getCallerIdentity(r *request) error {
	if err := h.confirmPolicies(r); err != nil {
		return err
	}
	principal, err := r.identity.Describe(r.settings)
	if err != nil {
		return err
	}
	return r.writeSTSResult(struct {
		ARN     string `xml:"Arn"`
		UserID  string `xml:"UserId"`
		Account string
	}{principal.FormatARN(), principal.FormatUserID(), iam.AccountID})
}

func (h *Handler) assumeRole(r *request) error {
	request, err := r.parseSessionRequest()
	if err != nil {
		return err
	}
	if err := h.confirmPolicies(r); err != nil {
		return err
	}
	r.access = h.newAuthorization(r, &action{Action: auth.AssumeRole}, "", request.RoleName, "")
	credentials, err := sts.AssumeRole(r.settings, r.identity.Principal, &r.access, &request, h.now())
	if err != nil {
		return err
	}
	return r.writeCredentials(credentials, sessionXML{})
}

func (h *Handler) assumeWebIdentityRole(r *request) error {
	request, err := r.parseSessionRequest()
	if err != nil {
		return err
	}
	token := strings.TrimSpace(r.query.Get("WebIdentityToken")) // SDKs send a token's file with its line ending.
	if err := sts.CheckIDTokenSyntax(token); err != nil {
		return err
	}
	if err := h.confirmPolicies(r); err != nil {
		return err
	}
	identity, err := h.providers.VerifyIDToken(r.Context(), r.settings, request.RoleName, token, h.now())
	if err != nil {
		return err
	}
	r.notes.person, r.notes.subject = identity.Person, identity.Subject
	credentials, err := identity.AssumeRole(r.settings, &request, h.now())
	if err != nil {
		return err
	}
	return r.writeCredentials(credentials, sessionXML{Subject: identity.Subject, Provider: identity.Provider.Issuer, Audience: identity.Provider.ClientID})
}

func (r *request) parseSessionRequest() (sts.Request, error) {
	request, err := sts.ParseRequest(r.query)
	r.notes.detail = "role=" + request.RoleName + " session=" + request.SessionName
	return request, err
}

type sessionXML struct {
	AccessKeyID string `xml:"Credentials>AccessKeyId"`
	Secret      string `xml:"Credentials>SecretAccessKey"`
	Token       string `xml:"Credentials>SessionToken"`
	Expiration  string `xml:"Credentials>Expiration"`
	ARN         string `xml:"AssumedRoleUser>Arn"`
	RoleID      string `xml:"AssumedRoleUser>AssumedRoleId"`
	Subject     string `xml:"SubjectFromWebIdentityToken,omitempty"`
	Provider    string `xml:",omitempty"`
	Audience    string `xml:",omitempty"`
}

// writeCredentials completes result and sends it.
func (r *request) writeCredentials(credentials *sts.Credentials, result sessionXML) error {
	result.AccessKeyID, result.Secret, result.Token = credentials.AccessKeyID, credentials.Secret, credentials.Token
	result.Expiration = credentials.ExpiryTime.Format(time.RFC3339)
	result.ARN, result.RoleID = credentials.Principal.FormatARN(), credentials.Principal.FormatUserID()
	r.notes.detail += " access_key=" + result.AccessKeyID + " expires=" + result.Expiration
	r.setHeader("Cache-Control", "no-store")
	return r.writeSTSResult(result)
}

// namedXML encodes value as an element with a name that is known only at run time.
type namedXML struct {
	name  string
	value any
}

// MarshalXML implements xml.Marshaler.
func (n namedXML) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	return encoder.EncodeElement(n.value, xml.StartElement{Name: xml.Name{Local: n.name}})
}

func (r *request) writeSTSResult(result any) error {
	return r.writeXMLWithStatus(http.StatusOK, xml.Name{Space: stsNamespace, Local: r.route.operation + "Response"}, struct {
		Result    namedXML
		RequestID string `xml:"ResponseMetadata>RequestId"`
	}{namedXML{r.route.operation + "Result", result}, r.id})
}

var errSTSValidation = apiError{status: http.StatusBadRequest, code: "ValidationError"}

// translateSTSError returns err with the code of STS, where that differs from the one of S3.
func translateSTSError(err error) error {
	for _, translation := range []struct {
		cause  error
		status int
		code   string
	}{
		{sts.ErrInvalidParameter, http.StatusBadRequest, errSTSValidation.code},
		{sts.ErrPolicyTooLarge, http.StatusBadRequest, "PackedPolicyTooLarge"},
		{sts.ErrInvalidIDToken, http.StatusBadRequest, "InvalidIdentityToken"},
		{sts.ErrExpiredIDToken, http.StatusBadRequest, "ExpiredTokenException"},
		{sts.ErrProviderUnreachable, http.StatusBadRequest, "IDPCommunicationError"},
		{iam.ErrMalformed, http.StatusBadRequest, "MalformedPolicyDocument"},
		{auth.ErrMissingCredentials, http.StatusForbidden, "MissingAuthenticationToken"},
		{auth.ErrUnknownAccessKey, http.StatusForbidden, "InvalidClientTokenId"},
		{auth.ErrExpiredAccessKey, http.StatusForbidden, "InvalidClientTokenId"},
		{auth.ErrMalformedToken, http.StatusForbidden, "InvalidClientTokenId"},
		{auth.ErrExpiredToken, http.StatusForbidden, "ExpiredToken"},
	} {
		if errors.Is(err, translation.cause) {
			return apiError{translation.status, translation.code, err.Error()}
		}
	}
	return err
}

func (r *request) writeSTSError(response apiError) error {
	party := "Sender"
	if response.status > http.StatusNotImplemented || response.status == http.StatusInternalServerError {
		party = "Receiver"
	}
	return r.writeXMLWithStatus(response.status, xml.Name{Space: stsNamespace, Local: "ErrorResponse"}, struct {
		Type      string `xml:"Error>Type"`
		Code      string `xml:"Error>Code"`
		Message   string `xml:"Error>Message"`
		RequestID string `xml:"RequestId"`
	}{party, response.code, response.message, r.id})
}
