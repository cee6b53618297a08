package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestReferenceToASurrogateNamesNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		const path = "/videos/clip%EF%BF%BD%EF%BF%BD"
		gateway.requireSuccess(t, http.MethodPut, path, "master")
		deleteKey := func(text string) string {
			return getErrorCode(t, gateway.sendAsAdmin(http.MethodPost, "/videos?delete", "<Delete><Object><Key>"+text+"</Key></Object></Delete>"))
		}
		for _, text := range []string{"clip&#55357;&#56832;", "clip&#xd83d;&#x0DE00;", "clip\ufffd&#xDFFF;"} {
			require.Equal(t, "MalformedXML", deleteKey(text), text)
		}
		for _, text := range []string{"clip&#128512;", "<![CDATA[\ufffd&#55357;]]>", "\ufffd&amp;#55357;"} {
			require.Empty(t, deleteKey(text), text)
		}
		require.Equal(t, "master", gateway.readObject(t, path))
		require.Empty(t, deleteKey("clip\ufffd&#xFFFD;"))
		require.Equal(t, "NoSuchKey", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, path, "")))
	})
}

func TestResponsesNeverNameAnotherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		for path, expectedElement := range map[string]string{
			"/videos/clip%01": "", "/videos/clip%EF%BF%BF": "", "/videos/clip%0D": "<Key>clip&#xD;</Key>",
		} {
			upload := gateway.createUpload(t, path)
			gateway.requireSuccess(t, http.MethodPut, upload+"&partNumber=1", "part")
			for _, document := range []string{
				gateway.requireSuccess(t, http.MethodPost, path+"?uploads", "").Body.String(),
				gateway.readObject(t, upload),
				gateway.sendAsAdmin(http.MethodGet, path, "").Body.String(),
				gateway.requireSuccess(t, http.MethodPost, upload, formatCompleteDocument(map[int]string{1: "part"}, 1)).Body.String(),
			} {
				require.NotContains(t, document, "\ufffd")
				require.Contains(t, document, expectedElement)
			}
		}
		require.Equal(t, "InvalidTag", getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, "/videos/key", "", "X-Amz-Tagging", "a=%EF%BF%BF")))
	})
}
