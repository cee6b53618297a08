package source

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestVersionUnderAnEventHoldIsNotImportedWithoutIt(t *testing.T) {
	for _, status := range []string{"ON", "OFF"} {
		header := http.Header{
			"X-Amz-Object-Lock-Mode": {"COMPLIANCE"}, "X-Amz-Object-Lock-Retain-Until-Date": {"1970-01-01T00:00:01Z"},
			"X-Amz-Object-Lock-Event-Hold": {status},
		}
		client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
			for subresource, document := range map[string]string{
				"retention": "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>1970-01-01T00:00:01Z</RetainUntilDate>" +
					"<EventHold>" + status + "</EventHold></Retention>",
				"legal-hold": "<LegalHold/>", "tagging": "<Tagging/>",
			} {
				if request.URL.Query().Has(subresource) {
					_, _ = fmt.Fprint(writer, document)
				}
			}
		})
		client.config.HasObjectLock = true
		checkResult := func(attributes Attributes, err error) {
			if status == "ON" {
				assert.ErrorIs(t, err, ErrUnreadable)
				assert.ErrorContains(t, err, "event hold")
				return
			}
			require.NoError(t, err)
			require.Equal(t, Attributes{RetentionMode: clustermap.RetentionCompliance, RetainUntil: 1000}, attributes)
		}
		checkResult(client.completeAttributes(t.Context(), "k", "1", header))
		checkResult(client.ReadAttributes(t.Context(), "k", "1", &Attributes{}))
	}
}

func TestBucketWithADefaultEventHoldIsRefused(t *testing.T) {
	client := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"+
			"<Mode>COMPLIANCE</Mode><DefaultEventHold><Years>7</Years></DefaultEventHold></DefaultRetention></Rule></ObjectLockConfiguration>")
	})
	_, err := client.readObjectLock(t.Context())
	require.ErrorContains(t, err, "DefaultEventHold")
}
