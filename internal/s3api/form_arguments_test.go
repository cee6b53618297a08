package s3api

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestFormRefusesWhatItWouldIgnore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/"+routeObjectKey, "master")
		form := newFormRequest(t, "writer", testSecret, "key", routeObjectKey)
		content, err := io.ReadAll(form.Body)
		require.NoError(t, err)
		valid := string(content)
		boundary, _, _ := strings.Cut(valid, "\r\n")
		formatField := func(name, value string) string {
			return boundary + "\r\nContent-Disposition: form-data; name=" + name + "\r\n\r\n" + value + "\r\n"
		}
		appendField := func(name, value string) string {
			return strings.Replace(valid, boundary+"--", formatField(name, value)+boundary+"--", 1)
		}
		for _, test := range []struct {
			description, query, body string
			headers                  []string
		}{
			{"condition in a header", "", valid, []string{"If-None-Match", "*"}},
			{"lock in a header", "", valid, []string{legalHoldHeader, "ON"}},
			{"digest in a header", "", valid, []string{"Content-Md5", "AAAAAAAAAAAAAAAAAAAAAA=="}},
			{"encryption in the query", "?x-amz-server-side-encryption=AES256", valid, nil},
			{"two keys", "", formatField("key", "other") + valid, nil},
			{"another bucket", "", formatField("bucket", "other") + valid, nil},
			{"checksum after the file", "", appendField("x-amz-checksum-crc32", "AAAAAA=="), nil},
			{"second file", "", appendField("file", "second"), nil},
			{"encoded file", "", strings.Replace(valid, `name="file"`, "name=file\r\nContent-Transfer-Encoding: base64", 1), nil},
		} {
			response := gateway.sendRequest(newTestRequest(http.MethodPost, "/videos"+test.query, test.body,
				append(test.headers, "Content-Type", form.Header.Get("Content-Type"))...))
			require.Contains(t, []string{"InvalidArgument", "AccessDenied"}, getErrorCode(t, response), test.description)
			require.Equal(t, "master", gateway.readObject(t, "/videos/"+routeObjectKey))
		}
	})
}
