package node_test

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// Each kind of write meets the partition in another step. No client closes its connection.
func TestWriteOfAnyKindOnACutOffGatewayDoesNotFollowItsClientsLaterOne(t *testing.T) {
	for _, minoritySize := range []int{1, 2} {
		t.Run(fmt.Sprint("minority=", minoritySize), func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				c.RemoveControlVotes(c.Servers[3:])
				minority, other := c.Servers[3:3+minoritySize], c.Servers[0]
				send := func(server *nodetest.Server, method, path, body string) string {
					response := server.SendS3Request(method, path, []byte(body))
					require.Less(t, response.Code, 300, "%s %s: %s", method, path, response.Body)
					return response.Body.String() + response.Header().Get("ETag")
				}
				largeBody, tags := string(make([]byte, 4<<20)), "<Tagging><TagSet><Tag><Key>t</Key><Value>%s</Value></Tag></TagSet></Tagging>"
				send(other, http.MethodPut, "/late", "")
				// The later write needs the key's set, and the minority can have two of the three members of the other one.
				findKey := func(name string) string {
					for index := 0; ; index++ {
						key, current := fmt.Sprint(name, index), other.GetAgent().GetMap()
						slot := current.HashSlot(other.GetAgent().GetSettings().GetBucket("late").ID, key)
						if current.GetAssignment(slot).Owner == current.Sets[0].ID {
							return "/late/" + key
						}
					}
				}
				source, completed := findKey("source"), findKey("complete")
				send(minority[0], http.MethodPut, source, largeBody)
				upload := completed + "?uploadId=" + regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(send(other, http.MethodPost, completed+"?uploads", ""))[1]
				parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + send(other, http.MethodPut, upload+"&partNumber=1", "part") + "</ETag></Part></CompleteMultipartUpload>"
				type write struct {
					method, path, body, laterPath, laterBody string
					headers                                  []string
				}
				writes := []write{
					{http.MethodPut, findKey("small"), "earlier", findKey("small"), "later", nil},
					{http.MethodPut, findKey("large"), largeBody, findKey("large"), "later", nil},
					{http.MethodPut, findKey("copy"), "", findKey("copy"), "later", []string{"X-Amz-Copy-Source", source}},
					{http.MethodPost, upload, parts, completed, "later", nil},
				}
				if minoritySize == 1 { // a bucket change waits for every set
					writes = append(writes, write{http.MethodPut, "/late?tagging", fmt.Sprintf(tags, "earlier"), "/late?tagging", fmt.Sprintf(tags, "later"), nil})
				}
				c.Partition(nodetest.ListAddresses(minority), nodetest.ListAddresses(slices.Concat(c.Servers[:3], c.Servers[3+minoritySize:])))
				replies := make(chan struct{})
				for _, w := range writes {
					go func() {
						minority[0].SendS3Request(w.method, w.path, []byte(w.body), w.headers...)
						replies <- struct{}{}
					}()
				}
				time.Sleep(3100 * time.Millisecond)
				for _, w := range writes {
					send(other, http.MethodPut, w.laterPath, w.laterBody)
				}
				c.Heal()
				for range writes {
					<-replies
				}
				for _, w := range writes {
					assert.Regexp(t, "^later|>later<", fmt.Sprintf("%.300s", send(other, http.MethodGet, w.laterPath, "")), w.laterPath)
				}
			})
		})
	}
}
