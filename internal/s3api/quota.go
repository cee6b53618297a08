package s3api

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/usage"
)

// quotaAuthorizer admits the commit of a version or a part, after its authorization. A change of a quota counts as
// one of the bucket's policy, so a gateway that has missed it learns of it from the set, and then decides here again.
type quotaAuthorizer struct {
	*authorization
	// body is nil for a copy, which has copiedBytes. It is read to its end before the commit.
	body              *requestBody
	copiedBytes       int64
	claim             usage.Claim
	claimedQuotaBytes int64 // the quota under which claim was granted
}

// enforceQuota refuses put at once if it is known not to fit, and otherwise
// makes its commit claim the room. Unless it fails, the caller must call r.quota.releaseRoom.
func (r *request) enforceQuota(put *objects.PutRequest, body *requestBody) error {
	r.quota = quotaAuthorizer{authorization: &r.access, body: body, copiedBytes: put.Size}
	put.Authorizer = &r.quota
	return r.quota.checkQuota(r.Context(), func(bucket *clustermap.Bucket) error {
		return r.access.handler.quotas.CheckRoom(r.Context(), bucket, max(put.Size, 0))
	})
}

// checkQuota calls check if the bucket has a quota. Like a denial, a refusal is repeated with confirmed settings.
func (q *quotaAuthorizer) checkQuota(ctx context.Context, check func(*clustermap.Bucket) error) error {
	bucket := q.settings.GetBucket(q.bucketName)
	if bucket.Access.QuotaBytes == 0 {
		return nil
	}
	wasConfirmed, refusal := q.request.areSettingsConfirmed.Load(), check(bucket)
	if !errors.Is(refusal, usage.ErrQuotaExceeded) {
		return refusal
	}
	if !wasConfirmed {
		if err := q.confirmSettings(ctx); err != nil {
			return err
		}
	}
	if err := q.decide(ctx); err != nil {
		return err
	}
	if q.settings.GetBucket(q.bucketName).Access.QuotaBytes == bucket.Access.QuotaBytes {
		return refusal
	}
	return q.checkQuota(ctx, check)
}

// Authorize implements catalog.Authorizer. A later attempt keeps its claim, unless the quota has changed.
func (q *quotaAuthorizer) Authorize(ctx context.Context, isOutdated bool) (catalog.Grant, uint64, error) {
	grant, revision, err := q.authorization.Authorize(ctx, isOutdated)
	if err != nil || q.claim != (usage.Claim{}) && q.claimedQuotaBytes == q.settings.GetBucket(q.bucketName).Access.QuotaBytes {
		return grant, revision, err
	}
	q.releaseRoom(false)
	byteCount := q.copiedBytes
	if q.body != nil {
		byteCount = q.body.readBytes
	}
	// If checkQuota gets newer settings, the set refuses revision, and the next attempt has them.
	return grant, revision, q.checkQuota(ctx, func(bucket *clustermap.Bucket) (err error) {
		q.claimedQuotaBytes = bucket.Access.QuotaBytes
		q.claim, err = q.handler.quotas.ClaimRoom(ctx, bucket, byteCount)
		return err
	})
}

func (q *quotaAuthorizer) releaseRoom(isWritePossible bool) {
	if q.claim != (usage.Claim{}) {
		q.handler.quotas.ReleaseRoom(q.claim, isWritePossible)
		q.claim = usage.Claim{}
	}
}

// mayBeApplied reports whether a write that has returned err can have had an effect.
func mayBeApplied(err error) bool { return err == nil || errors.Is(err, catalog.ErrOutcomeUnknown) }
