package auth

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// The example credential and time of the S3 API reference.
const (
	testKeyID  = "AKIAIOSFODNN7EXAMPLE"
	testSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
)

var testTime = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)

func newTestVerifier(now time.Time) *Verifier {
	keys := settingstest.BuildWithKeys(clustermap.AccessKey{ID: testKeyID, Secret: testSecret})
	return NewVerifier(Config{GetSettings: func() *settings.Settings { return keys }, Now: func() time.Time { return now }})
}

func newTestSigner() *Signer { return NewSigner(testKeyID, testSecret, "us-east-1") }

func authenticateAt(now time.Time, request *http.Request) error {
	_, err := newTestVerifier(now).Authenticate(request, request.URL.Query(), "")
	return err
}

func TestAcceptsSignaturesOfAWSSDK(t *testing.T) {
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	credentials := aws.Credentials{AccessKeyID: testKeyID, SecretAccessKey: testSecret}
	rapid.Check(t, func(t *rapid.T) {
		target := "http://localhost:9000/bucket/" + httpbinding.EscapePath(rapid.String().Draw(t, "key"), false) +
			"?uploads&prefix=" + httpbinding.EscapePath(rapid.String().Draw(t, "prefix"), true)
		request := httptest.NewRequest(http.MethodPut, target, strings.NewReader("body"))
		request.Header.Set("X-Amz-Meta-Title", rapid.StringMatching(`[a-c ,]*`).Draw(t, "title"))
		require.NoError(t, signer.SignHTTP(t.Context(), credentials, request, UnsignedPayload, "s3", "eu-west-1", testTime))
		request.Header.Set("X-Amz-Content-Sha256", UnsignedPayload)
		require.NoError(t, authenticateAt(testTime, request))

		request = httptest.NewRequest(http.MethodGet, target+"&X-Amz-Expires=60", nil)
		presigned, _, err := signer.PresignHTTP(t.Context(), credentials, request, UnsignedPayload, "s3", "us-east-1", testTime)
		require.NoError(t, err)
		require.NoError(t, authenticateAt(testTime, httptest.NewRequest(http.MethodGet, presigned, nil)))
	})
}

func TestRejectsModifiedRequests(t *testing.T) {
	signWith := func(keyID, secret string, offset time.Duration) func(*http.Request) {
		return func(r *http.Request) {
			NewSigner(keyID, secret, "us-east-1").Sign(r, EmptyPayloadHash, testTime.Add(offset))
		}
	}
	for name, test := range map[string]struct {
		modify   func(*http.Request)
		expected error
	}{
		"unchanged":       {func(*http.Request) {}, nil},
		"method":          {func(r *http.Request) { r.Method = http.MethodDelete }, ErrSignatureMismatch},
		"path":            {func(r *http.Request) { r.URL.Path += "/" }, ErrSignatureMismatch},
		"query":           {func(r *http.Request) { r.URL.RawQuery += "&tagging" }, ErrSignatureMismatch},
		"host":            {func(r *http.Request) { r.Host = "other" }, ErrSignatureMismatch},
		"payload hash":    {func(r *http.Request) { r.Header.Set("X-Amz-Content-Sha256", UnsignedPayload) }, ErrSignatureMismatch},
		"unsigned header": {func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }, ErrAccessDenied},
		"no signature":    {func(r *http.Request) { r.Header.Del("Authorization") }, ErrMissingCredentials},
		"truncated":       {func(r *http.Request) { r.Header.Set("Authorization", algorithmV4+" Credential=a") }, ErrMalformedHeader},
		"wrong secret":    {signWith(testKeyID, "wrong", 0), ErrSignatureMismatch},
		"unknown key":     {signWith("unknown", testSecret, 0), ErrUnknownAccessKey},
		"old":             {signWith(testKeyID, testSecret, -16*time.Minute), ErrClockSkew},
		"future":          {signWith(testKeyID, testSecret, 16*time.Minute), ErrClockSkew},
	} {
		request := httptest.NewRequest(http.MethodGet, "/bucket/a//b?versionId=1", nil)
		newTestSigner().Sign(request, EmptyPayloadHash, testTime)
		test.modify(request)
		require.ErrorIs(t, authenticateAt(testTime, request), test.expected, name)
	}
}

func TestPresignedV4Expires(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, "http://examplebucket.s3.amazonaws.com/test.txt", nil)
	newTestSigner().Presign(request, 24*time.Hour, testTime)
	require.Equal(t, "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404", request.URL.Query().Get("X-Amz-Signature"))
	require.NoError(t, authenticateAt(testTime.Add(24*time.Hour), request))
	require.ErrorIs(t, authenticateAt(testTime.Add(24*time.Hour+time.Second), request), ErrExpired)
	require.ErrorIs(t, authenticateAt(testTime.Add(-time.Hour), request), ErrAccessDenied)
}

func TestPresignedV2(t *testing.T) {
	const target = "/johnsmith/photos/puppy.jpg?AWSAccessKeyId=" + testKeyID + "&Signature=NpgCjnDzrM%2BWFzoENXmpNDUsSn8%3D&Expires=1175139620"
	expiry := time.Unix(1175139620, 0)
	require.NoError(t, authenticateAt(expiry, httptest.NewRequest(http.MethodGet, target, nil)))
	require.ErrorIs(t, authenticateAt(expiry.Add(time.Second), httptest.NewRequest(http.MethodGet, target, nil)), ErrExpired)
	for _, suffix := range []string{"&retention", "&versionId=1", "&x-amz-copy-source=a/b", "&content-type=text/html"} {
		require.ErrorIs(t, authenticateAt(expiry, httptest.NewRequest(http.MethodGet, target+suffix, nil)), ErrSignatureMismatch, suffix)
	}
}

func TestReadSignedRequestRequiresSignedBody(t *testing.T) {
	for payloadHash, expected := range map[string]error{
		HashPayload([]byte("body")): nil,
		HashPayload([]byte("else")): ErrPayloadMismatch,
		UnsignedPayload:             ErrAccessDenied,
	} {
		request := httptest.NewRequest(http.MethodPost, "/admin", strings.NewReader("body"))
		newTestSigner().Sign(request, payloadHash, testTime)
		_, body, err := newTestVerifier(testTime).ReadSignedRequest(request, 4)
		require.ErrorIs(t, err, expected)
		require.Equal(t, expected == nil, string(body) == "body")
	}
}

func TestAuthorizeRanksPermissionsWithinAKeysBuckets(t *testing.T) {
	scoped := clustermap.AccessKey{ID: "scoped", Permission: clustermap.PermissionWrite, Buckets: []string{"videos"}}
	admin := clustermap.AccessKey{ID: "admin", Permission: clustermap.PermissionAdmin}
	change := new(settings.Settings).BeginChange(clustermap.NewestFormatVersion)
	change.PutKey(scoped)
	change.PutKey(admin)
	authorize := func(bucket string, permission clustermap.Permission) error {
		_, err := Authorize(change.Settings, &Request{Principal: Principal{Key: &scoped}, Bucket: bucket,
			Action: Action{Permission: permission, Scope: ScopeBucket}})
		return err
	}
	require.NoError(t, authorize("videos", clustermap.PermissionRead))
	require.NoError(t, authorize("videos", clustermap.PermissionWrite))
	require.ErrorIs(t, authorize("videos", clustermap.PermissionAdmin), ErrAccessDenied)
	require.ErrorIs(t, authorize("other", clustermap.PermissionRead), ErrAccessDenied)
	require.ErrorIs(t, AuthorizeKey(change.Settings, &scoped, Monitor), ErrAccessDenied)
	require.NoError(t, AuthorizeKey(change.Settings, &admin, Administer))
	require.ErrorIs(t, AuthorizeKey(change.Settings, &admin, Action{}), ErrAccessDenied)
	admin.Secret = "that of an earlier key with this ID"
	require.ErrorIs(t, AuthorizeKey(change.Settings, &admin, Administer), ErrUnknownAccessKey)
}

// FuzzAuthenticate starts from requests signed with the wrong secret, so no input may be accepted.
func FuzzAuthenticate(f *testing.F) {
	signer := NewSigner(testKeyID, "wrong", "us-east-1")
	signed, presigned := httptest.NewRequest(http.MethodGet, "/b/k", nil), httptest.NewRequest(http.MethodGet, "/b/k", nil)
	signer.Sign(signed, EmptyPayloadHash, testTime)
	signer.Presign(presigned, time.Hour, testTime)
	f.Add(signed.Header.Get("Authorization"), signed.Header.Get("X-Amz-Date"), "uploads")
	f.Add("", "", presigned.URL.RawQuery)
	f.Add("AWS "+testKeyID+":c2ln", testTime.Format(http.TimeFormat), "acl")
	f.Add("", "", "AWSAccessKeyId="+testKeyID+"&Expires=9999999999&Signature=c2ln")
	verifier := newTestVerifier(testTime)
	f.Fuzz(func(t *testing.T, authorization, date, rawQuery string) {
		request := httptest.NewRequest(http.MethodGet, "/b/k", nil)
		request.Header = http.Header{"Authorization": {authorization}, "Date": {date}}
		request.URL.RawQuery = rawQuery
		_, err := verifier.Authenticate(request, request.URL.Query(), "")
		require.Error(t, err)
	})
}

func BenchmarkAuthenticate(b *testing.B) {
	request := httptest.NewRequest(http.MethodGet, "/bucket/videos/2024/000123.mp4", nil)
	newTestSigner().Sign(request, EmptyPayloadHash, testTime)
	verifier := newTestVerifier(testTime)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := verifier.Authenticate(request, nil, ""); err != nil {
			b.Fatal(err)
		}
	}
}
