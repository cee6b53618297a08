package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/time/rate"
)

// lifecycleRules transitions every version under ten prefixes at the next scan. That must change no reply that the checks read.
const lifecycleRules = `<LifecycleConfiguration><Rule><ID>cold</ID><Status>Enabled</Status><Filter><Prefix>0001</Prefix></Filter>
<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition>
<NoncurrentVersionTransition><NoncurrentDays>0</NoncurrentDays><StorageClass>COLD</StorageClass></NoncurrentVersionTransition>
</Rule></LifecycleConfiguration>`

// configureTier adds the store at endpoint as a tier, and gives every bucket lifecycleRules.
// The CLI reads the tier's credentials from POOLSTORE_TIER_ACCESS_KEY and POOLSTORE_TIER_SECRET_KEY.
func (s scenario) configureTier(endpoint string) error {
	remote := newClient([]string{endpoint}, s.client.credentials.AccessKeyID, s.client.credentials.SecretAccessKey, nil)
	if err := remote.configureBucket("cold", versioningOff); err != nil {
		return err
	}
	if err := s.requireCommands("tier add COLD --bucket cold --url " + endpoint); err != nil {
		return err
	}
	body := []byte(lifecycleRules)
	for _, bucket := range buckets {
		o := &operation{Endpoint: s.client.chooseEndpoint()}
		s.client.sendRequest(o, request{method: http.MethodPut, path: bucket.name, query: url.Values{"lifecycle": {""}}, header: buildMD5Header(body), body: body})
		if !o.isSuccess() {
			return fmt.Errorf("put lifecycle rules of bucket %s: status %d: %s %s", bucket.name, o.Status, o.Error, o.Message)
		}
	}
	return nil
}

// requestScans starts a lifecycle scan periodically, so that transitions overlap moves and faults.
func (s scenario) requestScans(ctx context.Context) {
	for limiter := rate.NewLimiter(rate.Every(7*time.Second), 1); limiter.Wait(ctx) == nil; {
		s.runCommand("lifecycle scan")
	}
}
