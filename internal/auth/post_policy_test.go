package auth

import (
	"encoding/base64"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

const examplePolicy = `{"expiration": "2030-01-01T00:00:00.000Z", "conditions":
	[{"bucket": "videos"}, ["starts-with", "$key", "user/"], ["content-length-range", 1, "5368709120"]]}`

func TestPostPolicyConditions(t *testing.T) {
	policy, err := parsePostPolicy(base64.StdEncoding.EncodeToString([]byte(examplePolicy)))
	require.NoError(t, err)
	require.Equal(t, SizeRange{1, 5 << 30}, policy.sizes)
	require.NoError(t, policy.checkFields(http.Header{"Bucket": {"videos"}, "Key": {"user/a"}}))
	for _, fields := range []http.Header{
		{"Bucket": {"videos2"}, "Key": {"user/a"}},
		{"Bucket": {"videos"}, "Key": {"admin/a"}},
		{"Bucket": {"videos"}, "Key": {"user/a"}, "Content-Type": {"text/html"}},
	} {
		require.ErrorIs(t, policy.checkFields(fields), ErrAccessDenied, fields)
	}
}

func TestEachContentTypeOfAListMustMatch(t *testing.T) {
	policy := &postPolicy{conditions: []fieldCondition{{"Content-Type", "image/", true}, {"Key", "user/", true}}}
	for value, isAllowed := range map[string]bool{"image/png": true, "image/png, image/gif": true,
		"image/png,text/html": false} {
		require.Equal(t, isAllowed,
			policy.checkFields(http.Header{"Content-Type": {value}, "Key": {"user/a,b"}}) == nil, value)
	}
}

func FuzzPostPolicy(f *testing.F) {
	f.Add([]byte(examplePolicy))
	f.Fuzz(func(t *testing.T, content []byte) {
		if policy, err := parsePostPolicy(base64.StdEncoding.EncodeToString(content)); err == nil {
			require.GreaterOrEqual(t, min(policy.sizes.Min, policy.sizes.Max), int64(0))
		}
	})
}
