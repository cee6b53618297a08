package s3api

import (
	"encoding/xml"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/settings"
)

func wrapLifecycleRule(content string) string {
	return "<LifecycleConfiguration><Rule>" + content + "</Rule></LifecycleConfiguration>"
}

const corsExample = "<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.com</AllowedOrigin><AllowedMethod>GET</AllowedMethod>" +
	"<AllowedHeader>x-amz-*</AllowedHeader><ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>"

// configurationExamples are in the form in which they are returned. Object Lock needs versioning first.
var configurationExamples = []struct{ subresource, document string }{
	{"versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"},
	{"object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" +
		"<Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Years>7</Years></DefaultRetention></Rule></ObjectLockConfiguration>"},
	{"tagging", "<Tagging><TagSet><Tag><Key>a&lt;b</Key><Value></Value></Tag></TagSet></Tagging>"},
	{"cors", corsExample},
	{"lifecycle", wrapLifecycleRule("<ID>a</ID><Prefix>logs/</Prefix><Status>Disabled</Status>" +
		"<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>" +
		"<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>")},
	{"lifecycle", wrapLifecycleRule("<ID>b</ID><Filter><And><Prefix>p</Prefix><Tag><Key>k</Key><Value>v</Value></Tag>" +
		"<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></And></Filter><Status>Enabled</Status>" +
		"<Expiration><Date>2040-01-01T00:00:00.000Z</Date></Expiration><Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration>")},
	{"lifecycle", wrapLifecycleRule("<ID>c</ID><Filter><Prefix></Prefix></Filter><Status>Enabled</Status>" +
		"<Expiration><Days>1</Days><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>")},
	{"lifecycle", wrapLifecycleRule("<ID>d</ID><Filter><And><Prefix>p</Prefix></And></Filter><Status>Enabled</Status>" +
		"<Expiration><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays></NoncurrentVersionExpiration>")},
	{"lifecycle", wrapLifecycleRule("<ID>e</ID><Filter><And><Tag><Key>z</Key><Value>1</Value></Tag>" +
		"<Tag><Key>a</Key><Value>2</Value></Tag></And></Filter><Status>Enabled</Status><Expiration><Days>1</Days></Expiration>")},
	{"encryption", "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>aws:kms</SSEAlgorithm>" +
		"<KMSMasterKeyID>default</KMSMasterKeyID></ApplyServerSideEncryptionByDefault><BucketKeyEnabled>true</BucketKeyEnabled>" +
		"<BlockedEncryptionTypes><EncryptionType>SSE-C</EncryptionType></BlockedEncryptionTypes></Rule></ServerSideEncryptionConfiguration>"},
}

func generateRootKeys(t *testing.T) *encryption.RootKeys {
	rootKey, err := encryption.ParseRootKey(encryption.GenerateRootKey())
	require.NoError(t, err)
	return &encryption.RootKeys{Current: rootKey}
}

func (g *testGateway) activateDefaultKey(t *testing.T) {
	g.commitChange(func(change *settings.Change) { require.NoError(t, settings.RotateKeys{}.Apply(change)) })
	activation := settings.ActivateKeys{Revision: g.committed.Load().Revision}
	g.commitChange(func(change *settings.Change) { require.NoError(t, activation.Apply(change)) })
	g.cached.Store(g.committed.Load())
}

// newEncryptingGateway returns a testGateway whose default key is active.
func newEncryptingGateway(t *testing.T) *testGateway {
	gateway := newTestGateway(Config{})
	gateway.committed.Store(gateway.committed.Load().WithRootKeys(generateRootKeys(t)))
	gateway.activateDefaultKey(t)
	return gateway
}

func TestConfigurationsRoundTrip(t *testing.T) {
	gateway := newEncryptingGateway(t)
	for _, example := range configurationExamples {
		response := gateway.sendAsAdmin(http.MethodPut, "/videos?"+example.subresource, example.document)
		require.Empty(t, getErrorCode(t, response), response.Body.String())
		expected := xml.Header + strings.Replace(example.document, ">", ` xmlns="`+xmlNamespace+`">`, 1)
		require.Equal(t, expected, gateway.sendAsAdmin(http.MethodGet, "/videos?"+example.subresource, "").Body.String())
	}
	acl := gateway.sendAsAdmin(http.MethodGet, "/videos?acl", "").Body.String()
	require.Equal(t, http.StatusOK, gateway.sendAsAdmin(http.MethodPut, "/videos?acl", acl).Code)
}

func TestMinimumTransitionSizeIsStoredAndReturned(t *testing.T) {
	gateway, document := newTestGateway(Config{}), configurationExamples[4].document
	for value, expectedBytes := range map[string][2]int64{
		"": {0, 0}, "all_storage_classes_128K": {128 << 10, 128 << 10}, "varies_by_storage_class": {128 << 10, 0},
	} {
		stored := gateway.requireSuccess(t, http.MethodPut, "/videos?lifecycle", document, minTransitionSizeHeader,
			value)
		require.Equal(t, value, stored.Header().Get(minTransitionSizeHeader))
		require.Equal(t, value,
			gateway.requireSuccess(t, http.MethodGet, "/videos?lifecycle", "").Header().Get(minTransitionSizeHeader))
		rule := gateway.GetSettings().GetBucket("videos").Lifecycle[0]
		require.Equal(t, expectedBytes,
			[2]int64{rule.GetMinTransitionBytes("COLD"), rule.GetMinTransitionBytes("GLACIER")})
	}
	response := gateway.sendAsAdmin(http.MethodPut, "/videos?lifecycle", document, minTransitionSizeHeader, "64K")
	require.Equal(t, "InvalidArgument", getErrorCode(t, response))
}

func TestNewerNoncurrentVersionsIsLimited(t *testing.T) {
	gateway := newTestGateway(Config{})
	for count, expectedCode := range map[string]string{"100": "", "101": "InvalidArgument", "-1": "InvalidArgument"} {
		document := "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>" +
			"<NewerNoncurrentVersions>" + count + "</NewerNoncurrentVersions></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>"
		require.Equal(t, expectedCode, getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, "/videos?lifecycle", document)), count)
	}
}

// FuzzBucketConfiguration checks that an accepted document is returned in a form that is accepted and stable.
func FuzzBucketConfiguration(f *testing.F) {
	for index, example := range configurationExamples {
		f.Add(uint8(index), example.document)
	}
	f.Fuzz(func(t *testing.T, index uint8, document string) {
		gateway := newEncryptingGateway(t)
		gateway.sendAsAdmin(http.MethodPut, "/videos?versioning", configurationExamples[0].document)
		target := "/videos?" + configurationExamples[int(index)%len(configurationExamples)].subresource
		require.Less(t, gateway.sendAsAdmin(http.MethodPut, target, document).Code, http.StatusBadGateway)
		if stored := gateway.sendAsAdmin(http.MethodGet, target, ""); stored.Code != http.StatusNotFound {
			require.Empty(t, getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, target, stored.Body.String())))
			require.Equal(t, stored.Body.String(), gateway.sendAsAdmin(http.MethodGet, target, "").Body.String())
		}
	})
}

func TestVirtualHostedAddressing(t *testing.T) {
	handler := newTestGateway(Config{Domains: []string{"example.com", "S3.example.com"}}).handler
	for target, expected := range map[string][2]string{
		"http://my.videos.s3.example.com:9000/a//../b+%2B": {"my.videos", "a//../b++"},
		"http://s3.example.com/videos/a/":                  {"videos", "a/"},
		"http://videos.localhost//a":                       {"videos", "/a"},
		"http://[::1]:9000/videos/":                        {"videos", ""},
	} {
		r := &request{Request: newTestRequest(http.MethodGet, target, "")}
		require.NoError(t, handler.parseTarget(r))
		require.Equal(t, expected, [2]string{r.bucketName, r.key}, target)
	}
}

func TestCORS(t *testing.T) {
	gateway := newTestGateway(Config{})
	gateway.sendAsAdmin(http.MethodPut, "/videos?cors", corsExample)
	for _, test := range []struct {
		origin, method, headers string
		expectedStatus          int
	}{
		{"https://app.example.com", "GET", "X-Amz-Date, x-amz-meta-a", http.StatusOK},
		{"https://app.example.com", "GET", "range", http.StatusForbidden},
		{"https://app.example.com", "PUT", "", http.StatusForbidden},
		{"https://app.example.com.test", "GET", "", http.StatusForbidden},
		{"https://app.example.com", "", "", http.StatusBadRequest},
	} {
		response := gateway.sendRequest(newTestRequest(http.MethodOptions, "/videos/key?uploads", "",
			"Origin", test.origin, "Access-Control-Request-Method", test.method, "Access-Control-Request-Headers", test.headers))
		require.Equal(t, test.expectedStatus, response.Code, test)
		require.Equal(t, response.Code == http.StatusOK, response.Header().Get("Access-Control-Allow-Origin") == test.origin, test)
	}
	response := gateway.sendAsAdmin(http.MethodGet, "/videos?location", "", "Origin", "https://app.example.com")
	require.Equal(t, "ETag", response.Header().Get("Access-Control-Expose-Headers"))
}

// mc omits days that are zero, also from the rules that it sends back unchanged.
func TestTransitionWithoutATimeHasZeroDays(t *testing.T) {
	converter := ruleConverter{tiers: map[string]*clustermap.Tier{"COLD": {}}}
	for _, isNoncurrent := range []bool{false, true} {
		actions := converter.convertTransitions([]lifecycleActionXML{{StorageClass: "COLD"}}, isNoncurrent)
		require.NoError(t, converter.err)
		require.Equal(t, []clustermap.LifecycleAction{{Tier: "COLD"}}, actions)
	}
}

func TestDisabledMFADeleteIsReturnedOnceItIsSet(t *testing.T) {
	const element = "<MfaDelete>Disabled</MfaDelete>"
	gateway := newTestGateway(Config{})
	applyVersioning := func(elements string) string {
		gateway.requireSuccess(t, http.MethodPut, "/videos?versioning",
			"<VersioningConfiguration><Status>Enabled</Status>"+elements+"</VersioningConfiguration>")
		return gateway.requireSuccess(t, http.MethodGet, "/videos?versioning", "").Body.String()
	}
	require.NotContains(t, applyVersioning(""), "MfaDelete")
	require.Contains(t, applyVersioning(element), element)
	require.Contains(t, applyVersioning(""), element)
}
