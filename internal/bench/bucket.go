package bench

import (
	"context"
	"errors"
	"fmt"
	"html"
	"net/http"

	"github.com/poolstore/poolstore/internal/bench/s3client"
)

// CreateBucket creates the versioned bucket, unless it exists, with Object Lock
// and a transition rule if the workload needs them. It retries until the
// session's timeout, so it can be called while the servers are starting.
func (s *Session) CreateBucket(ctx context.Context) error {
	w := s.newWorker(0)
	defer w.close()
	// Many clients may start at once, and a change of settings is costly in a large cluster.
	if w.hasSetting("versioning", "Status", "Enabled") &&
		(s.config.TierName == "" || w.hasSetting("lifecycle", "StorageClass", s.config.TierName)) {
		return nil
	}
	put := func(subresource, document string, headers ...field) error {
		request := s3client.Request{Method: http.MethodPut, Bucket: s.config.Bucket, Headers: headers}
		if subresource != "" {
			request.Query = []field{{Name: subresource}}
		}
		return w.retryOperation(ctx, func() error {
			_, err := w.conn.Exchange(request, document)
			if refusal, ok := errors.AsType[*s3client.StatusError](err); ok && refusal.Code == "BucketAlreadyOwnedByYou" {
				return nil
			}
			return err
		})
	}
	var headers []field
	if s.config.Workload.LockedShare > 0 {
		headers = append(headers, field{Name: "x-amz-bucket-object-lock-enabled", Value: "true"})
	}
	err := put("", "", headers...)
	if err == nil {
		err = put("versioning",
			`<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>Enabled</Status></VersioningConfiguration>`)
	}
	if err == nil && s.config.TierName != "" {
		err = put("lifecycle", fmt.Sprintf(`<LifecycleConfiguration><Rule><ID>poolbench</ID><Status>Enabled</Status>`+
			`<Filter><Tag><Key>tier</Key><Value>cold</Value></Tag></Filter>`+
			`<Transition><Days>0</Days><StorageClass>%[1]s</StorageClass></Transition>`+
			`<NoncurrentVersionTransition><NoncurrentDays>0</NoncurrentDays><StorageClass>%[1]s</StorageClass></NoncurrentVersionTransition>`+
			`</Rule></LifecycleConfiguration>`, html.EscapeString(s.config.TierName)))
	}
	if err != nil {
		return fmt.Errorf("create bucket %q: %w", s.config.Bucket, err)
	}
	return nil
}

func (w *worker) hasSetting(subresource, element, expected string) bool {
	document, err := w.conn.Exchange(
		s3client.Request{Method: http.MethodGet, Bucket: w.config.Bucket, Query: []field{{Name: subresource}}}, "")
	return err == nil && s3client.FindText(document, element) == expected
}
