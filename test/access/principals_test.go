package access_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

// The permissions, in the order of docs/procedures/security.md.
const (
	none     = clustermap.PermissionNone
	viewer   = clustermap.PermissionMetrics
	reader   = clustermap.PermissionRead
	appender = clustermap.PermissionAppend
	writer   = clustermap.PermissionWrite
	admin    = clustermap.PermissionAdmin
)

var permissionOrder = []clustermap.Permission{none, viewer, reader, appender, writer, admin}

// rule says which requirements a principal meets.
type rule func(requirement) bool

func matchEverything(requirement) bool { return true }

func matchPermission(granted clustermap.Permission) rule {
	return func(r requirement) bool {
		return slices.Index(permissionOrder, r.permission) <= slices.Index(permissionOrder, granted)
	}
}

// matchActions includes destroyVersion, which needs no Allow.
func matchActions(patterns ...string) rule {
	return func(r requirement) bool {
		return r.action == destroyVersion || slices.ContainsFunc(patterns, func(pattern string) bool {
			isMatch, _ := path.Match(pattern, r.action)
			return isMatch
		})
	}
}

func matchAll(rules ...rule) rule {
	return func(r requirement) bool {
		return !slices.ContainsFunc(rules, func(included rule) bool { return !included(r) })
	}
}

// matchPolicyBuckets matches the buckets that have the principal's bucketPolicy.
func matchPolicyBuckets(r requirement) bool { return slices.Contains(existingBuckets, r.bucket) }

// matchBucketLimit is --bucket with ownBuckets.
func matchBucketLimit(r requirement) bool { return r.bucket != "other" }

// matchPrefixLimit is --prefix.
func matchPrefixLimit(prefix string) rule {
	return func(r requirement) bool {
		return r.bucket == "" || strings.HasPrefix(r.key, prefix) || r.isOpenToPrefixes
	}
}

// matchStudioObjects is the resource masters-*/studio/*.
func matchStudioObjects(r requirement) bool {
	return r.isObject && r.bucket != "other" && strings.HasPrefix(r.key, "studio/")
}

// matchStudioPolicy is the example of docs/procedures/policies.md.
func matchStudioPolicy(r requirement) bool {
	return r.action != destroyVersion && matchAll(matchStudioObjects, matchActions("PutObject", "GetObject", "AbortMultipartUpload"))(r) ||
		r.action == "ListBucket" && r.bucket != "other" && strings.HasPrefix(r.key, "studio/")
}

// principal is a kind of sender, and what the manual allows it.
type principal struct {
	name string
	// key is the principal, or the issuer of its session. Without a permission there is none.
	key        clustermap.AccessKey
	keyPolicy  []string
	isExpiring bool // the key, and with it a session
	// With rolePolicy the principal is a session. Without a key, that is a web identity's.
	rolePolicy, sessionPolicy []string
	// In bucketPolicy, PRINCIPAL is the principal's ARN and BUCKET the bucket's.
	bucketPolicy    []string
	restrictsPublic bool
	// change alters or ends the credentials after the principal has signed in to the console.
	change func(*fixture, *sender)
	// isInvalid means that the credentials identify nobody after the change.
	isInvalid bool

	allows                                    rule // nil allows nothing in S3
	canMonitor, canAdminister, canAssumeRoles bool
	hasClusterSecret                          bool
}

func (p *principal) isSession() bool { return p.rolePolicy != nil }

func (p *principal) isValidKey() bool { return p.key.Permission != 0 && !p.isSession() && !p.isInvalid }

const (
	allowAll        = `'Effect':'Allow','Action':'*','Resource':'*'`
	allowReads      = `'Effect':'Allow','Action':['s3:Get*','s3:List*'],'Resource':'*'`
	onBucket        = `,'Resource':['BUCKET','BUCKET/*']`
	allowEveryone   = `'Effect':'Allow','Action':'s3:*','Principal':'*'` + onBucket
	allowPrincipal  = `'Effect':'Allow','Action':'s3:*','Principal':{'AWS':'PRINCIPAL'}` + onBucket
	denyPrincipal   = `'Effect':'Deny','Action':'s3:*','Principal':{'AWS':'PRINCIPAL'}` + onBucket
	studioResources = `,'Resource':'arn:aws:s3:::masters-*/`
)

func listPrincipals() []principal {
	return slices.Concat(listAnonymousPrincipals(), listKeys(), listKeysWithPolicies(), listSessions(), listInvalidPrincipals())
}

func listAnonymousPrincipals() []principal {
	return []principal{
		{name: "anonymous"},
		{name: "anonymous, with public downloads", allows: matchAll(matchStudioObjects, matchActions("GetObject")),
			bucketPolicy: []string{`'Effect':'Allow','Action':'s3:GetObject','Principal':'*','Resource':'BUCKET/studio/*'`}},
		{name: "anonymous, with a public bucket", bucketPolicy: []string{allowEveryone}, allows: matchAll(matchPolicyBuckets, matchPermission(writer))},
		{name: "anonymous, with a restricted public bucket", bucketPolicy: []string{allowEveryone}, restrictsPublic: true},
		{name: "anonymous, from an allowed network", restrictsPublic: true, allows: matchAll(matchPolicyBuckets, matchPermission(writer)),
			bucketPolicy: []string{allowEveryone + `,'Condition':{'IpAddress':{'aws:SourceIp':'192.0.2.0/24'}}`}},
		{name: "anonymous, which only claims an allowed network",
			bucketPolicy: []string{allowEveryone + `,'Condition':{'IpAddress':{'aws:SourceIp':'10.0.0.0/8'}}`}},
	}
}

func listKeys() []principal {
	principals := []principal{
		{name: "replication key", key: clustermap.AccessKey{Permission: admin}, allows: matchEverything, canMonitor: true, canAdminister: true, canAssumeRoles: true,
			change: func(f *fixture, s *sender) { s.credentials = f.replicationKey }},
		{name: "admin key of another bucket", key: clustermap.AccessKey{Permission: admin, Buckets: []string{"other"}}, canAssumeRoles: true,
			allows: func(r requirement) bool { return r.bucket == "other" || r.bucket == "" }},
		{name: "admin key of another prefix", key: clustermap.AccessKey{Permission: admin, Prefixes: []string{"studio/cut-"}}, canAssumeRoles: true,
			allows: matchPrefixLimit("studio/cut-")},
		{name: "cluster secret", hasClusterSecret: true, isInvalid: true, change: func(_ *fixture, s *sender) {
			mac := hmac.New(sha256.New, []byte(nodetest.ClusterSecret))
			mac.Write([]byte("poolstore admin bootstrap key v1"))
			s.credentials = aws.Credentials{AccessKeyID: "cluster-secret", SecretAccessKey: hex.EncodeToString(mac.Sum(nil))}
		}},
	}
	for _, permission := range permissionOrder {
		name, allows, isAdmin := permission.String()+" key", matchPermission(permission), permission == admin
		principals = append(principals, principal{name: name, key: clustermap.AccessKey{Permission: permission}, allows: allows,
			canMonitor: permission != none, canAdminister: isAdmin, canAssumeRoles: isAdmin})
		if permission != none && permission != viewer {
			principals = append(principals,
				principal{name: name + " with --bucket", key: clustermap.AccessKey{Permission: permission, Buckets: ownBuckets},
					allows: matchAll(allows, matchBucketLimit), canAssumeRoles: isAdmin},
				principal{name: name + " with --prefix", key: clustermap.AccessKey{Permission: permission, Prefixes: []string{"studio/"}},
					allows: matchAll(allows, matchPrefixLimit("studio/")), canAssumeRoles: isAdmin})
		}
	}
	return principals
}

func listKeysWithPolicies() []principal {
	key := clustermap.AccessKey{Permission: none}
	return []principal{
		{name: "key with the manual's policy", key: clustermap.AccessKey{ID: "studio", Permission: none}, allows: matchStudioPolicy, keyPolicy: []string{
			`'Effect':'Allow','Action':['s3:PutObject','s3:GetObject','s3:AbortMultipartUpload']` + studioResources + `${aws:username}/*'`,
			`'Effect':'Allow','Action':'s3:ListBucket','Resource':'arn:aws:s3:::masters-*','Condition':{'StringLike':{'s3:prefix':'${aws:username}/*'}}`,
			`'Effect':'Deny','Action':'poolstore:DestroyVersion','Resource':'*'`}},
		{name: "key whose policy allows everything", key: key, keyPolicy: []string{allowAll}, allows: matchEverything, canAssumeRoles: true},
		{name: "key that may do everything but destroy", key: key, canAssumeRoles: true, allows: func(r requirement) bool { return r.action != destroyVersion },
			keyPolicy: []string{allowAll, `'Effect':'Deny','Action':'poolstore:DestroyVersion','Resource':'*'`}},
		{name: "append key whose policies allow everything", key: clustermap.AccessKey{Permission: appender}, keyPolicy: []string{allowAll},
			bucketPolicy: []string{allowPrincipal}, allows: matchPermission(appender), canMonitor: true, canAssumeRoles: true},
		{name: "key with limits whose policies allow everything", key: clustermap.AccessKey{Permission: none, Buckets: ownBuckets, Prefixes: []string{"studio/"}},
			keyPolicy: []string{allowAll}, bucketPolicy: []string{allowPrincipal}, allows: matchAll(matchBucketLimit, matchPrefixLimit("studio/")), canAssumeRoles: true},
		{name: "write key that its policy denies old versions", key: clustermap.AccessKey{Permission: writer}, canMonitor: true,
			keyPolicy: []string{`'Effect':'Deny','Action':'s3:*ObjectVersion*','Resource':'*'`}, bucketPolicy: []string{allowPrincipal},
			allows: func(r requirement) bool {
				return !strings.Contains(r.action, "ObjectVersion") && (matchPolicyBuckets(r) || matchPermission(writer)(r))
			}},
		{name: "key that the bucket allows", key: key, bucketPolicy: []string{allowPrincipal}, restrictsPublic: true, allows: matchPolicyBuckets},
		{name: "key whose account the bucket allows", key: key, bucketPolicy: []string{strings.Replace(allowPrincipal, "PRINCIPAL", "arn:aws:iam::000000000000:root", 1)}},
		{name: "key with a restricted public bucket", key: key, bucketPolicy: []string{allowEveryone}, restrictsPublic: true},
		{name: "admin key that the bucket denies", key: clustermap.AccessKey{Permission: admin}, bucketPolicy: []string{denyPrincipal},
			canMonitor: true, canAdminister: true, canAssumeRoles: true,
			allows: func(r requirement) bool { return !matchPolicyBuckets(r) || strings.HasSuffix(r.action, "BucketPolicy") }},
	}
}

func listSessions() []principal {
	issuer, everything, reads := clustermap.AccessKey{Permission: admin}, []string{allowAll}, []string{allowReads}
	matchReads := matchActions("Get*", "List*")
	home := []string{`'Effect':'Allow','Action':'s3:*'` + studioResources + `${jwt:sub}/*'`}
	return []principal{
		{name: "session", key: issuer, rolePolicy: everything, allows: matchEverything},
		{name: "session of a role that reads", key: issuer, rolePolicy: reads, allows: matchReads},
		{name: "session with a narrower policy", key: issuer, rolePolicy: everything, sessionPolicy: reads, bucketPolicy: []string{allowPrincipal}, allows: matchReads},
		{name: "session with a wider policy", key: issuer, rolePolicy: reads, sessionPolicy: everything, allows: matchReads},
		{name: "session that the bucket denies", key: issuer, rolePolicy: everything, bucketPolicy: []string{denyPrincipal},
			allows: func(r requirement) bool { return !matchPolicyBuckets(r) }},
		{name: "session of an append key", key: clustermap.AccessKey{Permission: appender}, keyPolicy: everything, rolePolicy: everything, allows: matchPermission(appender)},
		{name: "session of a key with limits", key: clustermap.AccessKey{Permission: admin, Buckets: ownBuckets, Prefixes: []string{"studio/"}},
			rolePolicy: everything, allows: matchAll(matchBucketLimit, matchPrefixLimit("studio/"))},
		{name: "session whose role has lost rights", key: issuer, rolePolicy: everything, allows: matchReads, change: func(f *fixture, s *sender) {
			f.changeSettings(settings.UpdateRole{RoleSpec: settings.RoleSpec{Name: s.roleName, Policy: f.parsePolicy(allowReads), MaxSessionSeconds: 3600}})
		}},
		{name: "web identity", rolePolicy: everything, allows: matchEverything},
		{name: "web identity with a prefix of its subject", rolePolicy: home, allows: matchStudioObjects},
		{name: "web identity with a session policy", rolePolicy: home, sessionPolicy: reads, allows: matchAll(matchStudioObjects, matchReads)},
	}
}

func revokeKey(f *fixture, s *sender) {
	f.execute(control.Request{Kind: control.KindKeyRevoke, Name: s.keyID})
}

// listInvalidPrincipals gives each a public bucket, so that it must not pass as anonymous either.
func listInvalidPrincipals() []principal {
	key, everything := clustermap.AccessKey{Permission: admin}, []string{allowAll}
	principals := []principal{
		{name: "wrong secret", key: key, change: func(_ *fixture, s *sender) {
			s.credentials.SecretAccessKey, s.consoleToken = "wrong", s.consoleToken+"0"
		}},
		{name: "revoked key", key: key, change: revokeKey},
		{name: "expired key", key: key, isExpiring: true, change: waitForExpiry},
		{name: "expired session", key: key, isExpiring: true, rolePolicy: everything, change: waitForExpiry},
		{name: "session without its token", key: key, rolePolicy: everything, change: func(_ *fixture, s *sender) { s.credentials.SessionToken = "" }},
		{name: "session of a revoked key", key: key, rolePolicy: everything, change: revokeKey},
		{name: "session of a rotated role", key: key, rolePolicy: everything,
			change: func(f *fixture, s *sender) { f.changeSettings(settings.RotateRole{Name: s.roleName}) }},
		{name: "session of a removed role", key: key, rolePolicy: everything,
			change: func(f *fixture, s *sender) { f.changeSettings(settings.RemoveRole{Name: s.roleName}) }},
		{name: "web identity of a removed provider", rolePolicy: everything,
			change: func(f *fixture, s *sender) { f.changeSettings(settings.RemoveProvider{Name: s.providerName}) }},
	}
	for index := range principals {
		principals[index].isInvalid, principals[index].bucketPolicy = true, []string{allowEveryone}
	}
	return principals
}

const keyLifetime = 10 * time.Second

func waitForExpiry(*fixture, *sender) { time.Sleep(keyLifetime) }

// sender is an instance of a principal.
type sender struct {
	*principal
	credentials                        aws.Credentials
	consoleToken                       string // empty if the sign-in has failed
	arn, keyID, roleName, providerName string
}

// createSender does not apply the principal's change. expand replaces the placeholders of buckets.
func (f *fixture) createSender(p *principal, expand func(string) string) *sender {
	s := &sender{principal: p}
	if key := p.key; key.Permission != 0 {
		key.Policy, key.Buckets = f.parsePolicy(p.keyPolicy...), strings.Fields(expand(strings.Join(key.Buckets, " ")))
		if p.isExpiring {
			key.ExpiryTime = time.Now().Add(keyLifetime)
		}
		s.credentials = f.createKey(key)
		s.keyID, s.arn = s.credentials.AccessKeyID, "arn:aws:iam::000000000000:user/"+s.credentials.AccessKeyID
	}
	if p.isSession() {
		f.assumeRole(s)
	}
	if response := serveRequest(f.gateway, signIn(newRequest("POST /_poolstore/console/api/session"), s)); response.Code == http.StatusOK {
		var session struct{ Token string }
		require.NoError(f.T, json.Unmarshal(response.Body.Bytes(), &session))
		s.consoleToken = session.Token
	}
	return s
}

func (f *fixture) assumeRole(s *sender) {
	action, parameters := "AssumeRole", []string{}
	if s.sessionPolicy != nil {
		parameters = append(parameters, "Policy", formatPolicy(s.sessionPolicy...))
	}
	if s.keyID == "" {
		s.providerName = f.addProvider("poolstore")
		action, parameters = "AssumeRoleWithWebIdentity", append(parameters, "WebIdentityToken", f.issueIDToken("poolstore", "editors"))
	}
	s.roleName = f.createRole(s.providerName, s.rolePolicy...)
	s.credentials, s.arn = f.requireSession(newSTSRequest(action, s.roleName, parameters...), s.credentials), "arn:aws:iam::000000000000:role/"+s.roleName
}

func (f *fixture) applyChange(s *sender) {
	if s.change != nil {
		s.change(f, s)
	}
}
