package s3api

import (
	"bytes"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// newFormRequest returns an upload form that the AWS SDK has signed, with one field set afterwards.
func newFormRequest(t *testing.T, keyID, secret, field, value string, signedFields ...string) *http.Request {
	client := s3.New(s3.Options{
		Region: defaultRegion, BaseEndpoint: new("http://127.0.0.1"),
		Credentials: credentials.NewStaticCredentialsProvider(keyID, secret, ""),
	})
	fields := map[string]string{}
	for pair := range slices.Chunk(signedFields, 2) {
		fields[pair[0]] = pair[1]
	}
	form, err := s3.NewPresignClient(client).PresignPostObject(t.Context(),
		&s3.PutObjectInput{Bucket: new("videos"), Key: new(routeObjectKey)}, func(options *s3.PresignPostOptions) {
			for name, value := range fields {
				options.Conditions = append(options.Conditions, map[string]string{name: value})
			}
		})
	require.NoError(t, err)
	maps.Copy(form.Values, fields)
	form.Values[field] = value
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	for name, value := range form.Values {
		require.NoError(t, writer.WriteField(name, value))
	}
	require.NoError(t, writer.WriteField("file", "content"))
	require.NoError(t, writer.Close())
	return newTestRequest(http.MethodPost, "/videos", body.String(), "Content-Type", writer.FormDataContentType())
}

func TestPostObjectRefusesInvalidForms(t *testing.T) {
	gateway := newTestGateway(Config{})
	for _, test := range []struct{ keyID, secret, field, value, expectedCode string }{
		{"writer", testSecret, "policy", "", "AccessDenied"},
		{"writer", "wrong", "key", routeObjectKey, "SignatureDoesNotMatch"},
		{"revoked", testSecret, "key", routeObjectKey, "InvalidAccessKeyId"},
		{"reader", testSecret, "key", routeObjectKey, "AccessDenied"},
		{"other-admin", testSecret, "key", routeObjectKey, "AccessDenied"},
		{"writer", testSecret, "key", "another-key", "AccessDenied"},
		{"writer", testSecret, "x-amz-meta-extra", "1", "AccessDenied"},
		{"writer", testSecret, "x-ignore-padding", strings.Repeat("a", maxFormFieldBytes), "MalformedPOSTRequest"},
		// This error follows authentication, so it shows that the unmodified form is valid.
		{"writer", testSecret, "x-amz-checksum-algorithm", "CRC16", "InvalidRequest"},
	} {
		response := gateway.sendRequest(newFormRequest(t, test.keyID, test.secret, test.field, test.value))
		require.Equal(t, test.expectedCode, getErrorCode(t, response), "%s by %s: %s", test.field, test.keyID, response.Body)
	}
	gateway = newTestGateway(Config{Now: func() time.Time { return time.Now().Add(time.Hour) }})
	require.Contains(t,
		gateway.sendRequest(newFormRequest(t, "writer", testSecret, "key", routeObjectKey)).Body.String(), "expired")
}

func TestFormIsStoredOnlyWithItsClosingBoundary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		form := newFormRequest(t, "writer", testSecret, "key", routeObjectKey)
		content, err := io.ReadAll(form.Body)
		require.NoError(t, err)
		sendForm := func(body string) string {
			return getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodPost, "/videos", body,
				"Content-Type", form.Header.Get("Content-Type"))))
		}
		unclosed := strings.TrimSuffix(string(content), "--\r\n")
		boundary := unclosed[strings.LastIndex(unclosed, "\r\n--"):]
		const laterField = "\r\nContent-Disposition: form-data; name=submit\r\n\r\nUpload"
		for _, body := range []string{
			strings.TrimSuffix(unclosed, boundary), unclosed, unclosed + "\r\n", unclosed + "-", unclosed + laterField,
		} {
			require.Equal(t, "MalformedPOSTRequest", sendForm(body), body[len(body)-80:])
		}
		require.Equal(t, "NoSuchKey",
			getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, "/videos/"+routeObjectKey, "")))
		for _, ending := range []string{"--", "--\r\n", laterField + boundary + "--\r\n"} {
			require.Empty(t, sendForm(unclosed+ending))
			require.Equal(t, "content",
				gateway.requireSuccess(t, http.MethodGet, "/videos/"+routeObjectKey, "").Body.String())
		}
	})
}
