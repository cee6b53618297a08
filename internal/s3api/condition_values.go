package s3api

import (
	"crypto/tls"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/record"
)

// GetConditionValue implements iam.Context. Each value is the one that the operation uses, and not
// its spelling in the request, so another encoding of the same argument cannot avoid a Deny.
func (a *authorization) GetConditionValue(key iam.Key, argument string) iam.Value {
	r := a.request
	switch key {
	case iam.KeyPrefix, iam.KeyDelimiter, iam.KeyMaxKeys:
		return a.getListingValue(key)
	case iam.KeyVersionID:
		return iam.NewValue(a.versionID)
	case iam.KeyExistingTag:
		if a.version != nil {
			return getTagValue(a.version.Tags, argument)
		}
		return iam.Value{IsUnknown: !a.isVersionKnown && a.action.Name.HasExistingTags()}
	case iam.KeyLockMode, iam.KeyRetainUntilDate, iam.KeyRemainingRetentionDays, iam.KeyLegalHold, iam.KeyRequestTag, iam.KeyRequestTagKeys:
		if a.attributes != nil {
			return getAttributeValue(a.attributes, key, argument, r.startTime)
		}
		return iam.Value{IsUnknown: a.action.hasAttributes}
	case iam.KeyHeader:
		return a.getHeaderValue(argument)
	case iam.KeyCopySource:
		return iam.NewValue(r.formatCopySource())
	case iam.KeyObjectCreationOperation:
		isUploadStep := r.route.selector == "uploads" || r.query.Has("partNumber")
		return iam.Value{Text: strconv.FormatBool(!isUploadStep), IsPresent: a.action.Name == iam.PutObject}
	}
	return iam.NewValue(a.handler.getConnectionValue(r, key, a.trustsPeer))
}

// getWriteConditions returns what the owner of the key will decide, if the request writes or deletes an object.
func (a *authorization) getWriteConditions() (conditions catalog.Conditions, isWrite bool) {
	switch {
	case a.entryConditions != nil:
		return *a.entryConditions, true
	case a.action.Scope == auth.ScopeObject && (a.action.Name == iam.PutObject || a.action.Name == iam.DeleteObject):
		return parseWriteConditions(a.request), true
	}
	return conditions, false
}

func (a *authorization) getHeaderValue(canonicalName string) iam.Value {
	conditions, isWrite := a.getWriteConditions()
	switch r := a.request; {
	case canonicalName == encryptionHeader || canonicalName == kmsKeyIDHeader:
		return a.getEncryptionValue(canonicalName)
	case canonicalName == "X-Amz-Content-Sha256":
		return iam.NewValue(r.identity.GetPayloadHash(r.Header))
	case canonicalName == "If-Match" && isWrite && hasWildcard(conditions.IfMatch),
		canonicalName == "If-None-Match" && isWrite && hasWildcard(conditions.IfNoneMatch):
		return iam.NewValue("*")
	case canonicalName == "If-Match" && isWrite:
		return iam.NewValue(conditions.IfMatch)
	case canonicalName == "If-None-Match" && isWrite:
		return iam.Value{} // AWS takes only the wildcard, so policies assume that this key prevents an overwrite.
	}
	return iam.NewValue(strings.Join(slices.Compact(slices.Clone(a.request.Header[canonicalName])), ","))
}

func (a *authorization) getListingValue(key iam.Key) iam.Value {
	text, isListing := a.object, a.action.Scope == auth.ScopeListing
	switch {
	case !isListing && (!a.isListing || key != iam.KeyPrefix):
		return iam.Value{}
	case key == iam.KeyDelimiter:
		text = a.request.query.Get("delimiter")
	case key == iam.KeyMaxKeys:
		count, err := strconv.ParseUint(a.request.query.Get("max-keys"), 10, 64)
		return iam.Value{Text: strconv.FormatUint(count, 10), IsPresent: err == nil}
	}
	return iam.Value{Text: text, IsPresent: text != "", IsImplied: true}
}

// getTagValue ignores the letter case of name, which is part of a condition key's name. Several tags can match.
func getTagValue(tags []clustermap.Pair, name string) (value iam.Value) {
	for _, tag := range tags {
		if strings.EqualFold(tag.Name, name) {
			value.Texts, value.IsPresent = append(value.Texts, tag.Value), true
		}
	}
	return value
}

func getAttributeValue(attributes *record.Mutable, key iam.Key, argument string, now time.Time) (value iam.Value) {
	switch {
	case key == iam.KeyRequestTag:
		return getTagValue(attributes.Tags, argument)
	case key == iam.KeyRequestTagKeys:
		for _, tag := range attributes.Tags {
			value.Texts, value.IsPresent = append(value.Texts, tag.Name), true
		}
	case key == iam.KeyLegalHold && attributes.LegalHold:
		return iam.NewValue(legalHoldOn)
	case key == iam.KeyLegalHold && attributes.IsLegalHoldReleased:
		return iam.NewValue(legalHoldOff)
	case attributes.RetentionMode == clustermap.RetentionNone:
	case key == iam.KeyLockMode:
		return iam.NewValue(retentionModeNames[attributes.RetentionMode])
	case key == iam.KeyRetainUntilDate:
		return iam.NewValue(formatRetainUntil(attributes.RetainUntil))
	case key == iam.KeyRemainingRetentionDays:
		days := float64(attributes.RetainUntil-now.UnixMilli()) / float64((24 * time.Hour).Milliseconds())
		return iam.NewValue(strconv.Itoa(int(math.Ceil(days))))
	}
	return value
}

// formatCopySource returns the decoded BUCKET/KEY of a copy, or "".
func (r *request) formatCopySource() string {
	if source, err := parseCopySource(r.getHeader("X-Amz-Copy-Source")); err == nil {
		return source.bucketName + "/" + source.key
	}
	return ""
}

// getConnectionValue returns "" for an absent key.
func (h *Handler) getConnectionValue(r *request, key iam.Key, trustsPeer bool) string {
	switch key {
	case iam.KeySourceIP, iam.KeySecureTransport, iam.KeyTLSVersion:
		return h.describeClient(r, trustsPeer && key == iam.KeySourceIP).getValue(key)
	case iam.KeyCurrentTime:
		return r.startTime.UTC().Format(time.RFC3339Nano)
	case iam.KeyEpochTime:
		return strconv.FormatInt(r.startTime.Unix(), 10)
	case iam.KeyReferer:
		return r.original.Referer()
	case iam.KeyUserAgent:
		return r.original.UserAgent()
	case iam.KeyRequestedRegion:
		return h.region
	}
	return r.getSignatureValue(key)
}

func (r *request) getSignatureValue(key iam.Key) string {
	switch identity := &r.identity; {
	case identity.IsAnonymous():
	case key == iam.KeyTokenIssueTime && identity.Session != nil:
		return identity.Session.IssueTime.Format(time.RFC3339)
	case key == iam.KeyAuthType && r.route.operation == operationPostObject:
		return "POST"
	case key == iam.KeyAuthType && identity.Presigned:
		return "REST-QUERY-STRING"
	case key == iam.KeyAuthType:
		return "REST-HEADER"
	case key == iam.KeySignatureVersion && identity.IsSigV4():
		return "AWS4-HMAC-SHA256"
	case key == iam.KeySignatureVersion:
		return "AWS"
	case key == iam.KeySignatureAge && identity.GetSignatureTime().IsZero():
		// A SigV2 URL or form does not say when it was signed, so it counts as older than any limit.
		return strconv.FormatInt(math.MaxInt64, 10)
	case key == iam.KeySignatureAge:
		return strconv.FormatInt(r.startTime.Sub(identity.GetSignatureTime()).Milliseconds(), 10)
	}
	return ""
}

// clientConnection describes the connection that the client has opened, to this node or to a trusted proxy.
type clientConnection struct {
	address    netip.Addr // zero if a proxy has sent something else
	isSecure   bool
	tlsVersion uint16 // zero if unknown
}

// isFromUnlistedProxy reports whether r names another client, and comes from an internal address that is not a trusted proxy.
// The forward proxy of a remote office has a public address, which is the one that policies name.
func (h *Handler) isFromUnlistedProxy(r *request) bool {
	if r.original.Header["X-Forwarded-For"] == nil {
		return false
	}
	peer := parseClientAddress(r.RemoteAddr)
	return (peer.IsPrivate() || peer.IsLoopback() || peer.IsLinkLocalUnicast()) && !h.isTrustedProxy(peer)
}

// describeClient takes the peer as a trusted proxy if trustsPeer is set.
func (h *Handler) describeClient(r *request, trustsPeer bool) (client clientConnection) {
	header := r.original.Header // A form's fields replace r.Header.
	if client.address = parseClientAddress(r.RemoteAddr); !trustsPeer && !h.isTrustedProxy(client.address) ||
		header["X-Forwarded-For"] == nil && header["X-Forwarded-Proto"] == nil {
		if r.TLS != nil {
			client.isSecure, client.tlsVersion = true, r.TLS.Version
		}
		return client
	}
	// Each proxy appends its peer. What precedes the first untrusted address from the right is that client's own claim.
	for _, text := range slices.Backward(splitList(header["X-Forwarded-For"]...)) {
		if client.address = parseClientAddress(text); !h.isTrustedProxy(client.address) {
			break
		}
	}
	schemes := splitList(header["X-Forwarded-Proto"]...)
	client.isSecure = len(schemes) > 0 && !slices.ContainsFunc(schemes, func(scheme string) bool { return !strings.EqualFold(scheme, "https") })
	return client
}

// parseClientAddress parses an address with or without a port. It returns zero for anything else.
func parseClientAddress(text string) netip.Addr {
	withPort, err := netip.ParseAddrPort(text)
	address := withPort.Addr()
	if err != nil {
		address, _ = netip.ParseAddr(text)
	}
	return address.Unmap().WithZone("")
}

func (h *Handler) isTrustedProxy(address netip.Addr) bool {
	return slices.ContainsFunc(h.trustedProxies, func(network netip.Prefix) bool { return network.Contains(address) })
}

func (c clientConnection) getValue(key iam.Key) string {
	switch {
	case key == iam.KeySourceIP && c.address.IsValid():
		return c.address.String()
	case key == iam.KeySecureTransport:
		return strconv.FormatBool(c.isSecure)
	case key == iam.KeyTLSVersion && c.tlsVersion != 0:
		return strings.TrimPrefix(tls.VersionName(c.tlsVersion), "TLS ")
	}
	return ""
}
