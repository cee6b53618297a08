package s3_test

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestPragmaIsNotStoredAsCacheControl(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	connection := f.dialNode()
	for expected, headers := range map[string][]string{
		"":         {"Pragma", "no-cache"},
		"no-cache": {"Pragma", "no-cache", "Cache-Control", "no-cache"},
	} {
		connection.writeRequest(http.MethodPut, "/videos/key", "body", headers...)
		status, _ := connection.readResponse()
		require.Equal(t, http.StatusOK, status)
		_, output := f.readObject(s3.GetObjectInput{Key: new("key")})
		require.Equal(t, expected, aws.ToString(output.CacheControl))
	}
}
