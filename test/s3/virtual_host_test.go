package s3_test

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
)

func TestVirtualHostedKeysMayLookLikeManagementPaths(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	signV2 := func(request *http.Request, date string) string {
		mac := hmac.New(sha1.New, []byte(f.cluster.SecretKey))
		mac.Write([]byte("GET\n\n\n" + date + "\n/videos" + request.URL.Path))
		return base64.StdEncoding.EncodeToString(mac.Sum(nil))
	}
	signers := map[string]func(*http.Request){
		"SigV4": func(request *http.Request) {
			auth.NewSigner(f.cluster.AccessKey, f.cluster.SecretKey, "us-east-1").Sign(request, auth.EmptyPayloadHash, time.Now())
		},
		"SigV2 header": func(request *http.Request) {
			date := time.Now().UTC().Format(http.TimeFormat)
			request.Header = http.Header{"Date": {date}, "Authorization": {"AWS " + f.cluster.AccessKey + ":" + signV2(request, date)}}
		},
		"SigV2 URL": func(request *http.Request) {
			expiry := strconv.FormatInt(time.Now().Add(time.Hour).Unix(), 10)
			request.URL.RawQuery = url.Values{
				"AWSAccessKeyId": {f.cluster.AccessKey}, "Expires": {expiry}, "Signature": {signV2(request, expiry)},
			}.Encode()
		},
	}
	read := func(host, key string, sign func(*http.Request)) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.cluster.Nodes[0].GetURL()+"/"+key, nil)
		require.NoError(t, err)
		request.Host = host
		sign(request)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return strings.TrimSpace(string(content))
	}
	const livenessKey, statusKey = "_poolstore/health/live", "_poolstore/admin/v1/status"
	for _, key := range []string{livenessKey, statusKey} {
		f.requireSuccess(f.putText(key, "object"))
		for name, sign := range signers {
			require.Equal(t, "object", read("videos.localhost", key, sign), "%s of %s", name, key)
		}
	}
	require.Equal(t, "live", read("videos.localhost", livenessKey, func(*http.Request) {}))
	require.Contains(t, read("node1.localhost", statusKey, signers["SigV4"]), "admin API", "the admin API refuses a GET")
}
