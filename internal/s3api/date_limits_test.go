package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Clients cannot parse a year of five digits, and then cannot download the version.
func TestRetainUntilDateStaysWithinTheYear9999(t *testing.T) {
	stored := time.Date(10000, time.January, 1, 5, 0, 0, 0, time.UTC)
	require.Equal(t, "9999-12-31T23:59:59.999Z", formatRetainUntil(stored.UnixMilli()))
}

func formatRetentionDocument(mode, date string) string {
	return "<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + date + "</RetainUntilDate></Retention>"
}

func TestEveryRouteLimitsRetentionTo100Years(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.enableObjectLock(t)
		gateway.requireSuccess(t, http.MethodPut, "/videos/source", "master")
		limit := time.Now().UTC().AddDate(100, 0, 0)
		for date, expectedCode := range map[string]string{
			limit.Format(time.RFC3339):                "",
			limit.Add(time.Hour).Format(time.RFC3339): "InvalidRetentionPeriod",
			"9999-12-31T23:59:59-05:00":               "InvalidRetentionPeriod",
		} {
			lock := []string{lockModeHeader, "COMPLIANCE", retainUntilHeader, date}
			for route, httpRequest := range map[string]*http.Request{
				"put":       newTestRequest(http.MethodPut, "/videos/put", "master", lock...),
				"copy":      newTestRequest(http.MethodPut, "/videos/copy?x-amz-copy-source=videos/source", "", lock...),
				"multipart": newTestRequest(http.MethodPost, "/videos/multipart?uploads", "", lock...),
				"retention": newTestRequest(http.MethodPut, "/videos/source?retention", formatRetentionDocument("COMPLIANCE", date)),
			} {
				require.Equal(t, expectedCode, getErrorCode(t, gateway.sendAs("writer", httpRequest)), "%s %s", route, date)
			}
			form := newFormRequest(t, "writer", testSecret, "key", routeObjectKey, lock...)
			require.Equal(t, expectedCode, getErrorCode(t, gateway.sendRequest(form)), "form %s", date)
		}
		for period, expectedCode := range map[string]string{
			"<Years>100</Years>": "", "<Years>101</Years>": "InvalidRetentionPeriod", "<Days>36526</Days>": "InvalidRetentionPeriod",
		} {
			document := "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>" +
				"<Mode>COMPLIANCE</Mode>" + period + "</DefaultRetention></Rule></ObjectLockConfiguration>"
			require.Equal(t, expectedCode, getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, "/videos?object-lock", document)), period)
		}
	})
}

func TestStoredRetentionBeyondTheLimitKeepsWorking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.enableObjectLock(t)
		const date = "2999-01-01T00:00:00.000Z"
		lock := []string{lockModeHeader, "GOVERNANCE", retainUntilHeader, date}
		// The handler's clock stands in for a release without the limit.
		gateway.handler.now = func() time.Time { return time.Date(2990, time.January, 1, 0, 0, 0, 0, time.UTC) }
		upload := gateway.createUpload(t, "/videos/key", lock...)
		gateway.handler.now = time.Now
		gateway.requireSuccess(t, http.MethodPut, upload+"&partNumber=1", "part", lock...)
		completed := gateway.requireSuccess(t, http.MethodPost, upload, formatCompleteDocument(map[int]string{1: "part"}, 1), lock...)
		version := "/videos/key?versionId=" + completed.Header().Get("X-Amz-Version-Id")

		putRetention := func(mode, date string) string {
			return getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, version+"&retention", formatRetentionDocument(mode, date),
				"X-Amz-Bypass-Governance-Retention", "true"))
		}
		require.Empty(t, putRetention("GOVERNANCE", date))
		require.Equal(t, "InvalidRetentionPeriod", putRetention("COMPLIANCE", date))
		require.Equal(t, "InvalidRetentionPeriod", putRetention("GOVERNANCE", "3000-01-01T00:00:00Z"))
		gateway.requireSuccess(t, http.MethodPut, version+"&tagging", emptyTagging)
		gateway.requireSuccess(t, http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "videos/key")
		require.Equal(t, date, gateway.requireSuccess(t, http.MethodGet, version, "").Header().Get(retainUntilHeader))
		require.Equal(t, "AccessDenied", getErrorCode(t, gateway.sendAsAdmin(http.MethodDelete, version, "")))
		require.Empty(t, putRetention("GOVERNANCE", time.Now().AddDate(1, 0, 0).Format(time.RFC3339)))
	})
}
