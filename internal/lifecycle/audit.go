package lifecycle

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// expireVersion deletes a version or adds a marker, and logs that in the audit log. The bucket's
// rule wants no copy to remain. The entry checks the request's conditions and the version's lock again.
func (s *Service) expireVersion(ctx context.Context, d decision, ruleID string, request *catalog.DeleteRequest) error {
	var result catalog.WriteResult
	err := s.writeGuarded(ctx, d, func(guard catalog.Guard) (err error) {
		result, err = s.config.Objects.ExpireVersion(ctx, request, guard)
		return err
	})
	entry := audit.Entry{Operation: "lifecycle:Expire", Bucket: d.bucket.Name, Object: request.Key, Detail: "rule=" + ruleID}
	entry.VersionID = request.Conditions.IfSequence.FormatID()
	if err == nil {
		entry.VersionID, entry.DeleteMarker = result.VersionID(), result.Marker
	}
	s.auditDeletion(entry, err)
	return err
}

// abortUpload cannot remove a version: a completion and an abort exclude each other in the log.
// bucket is nil if it is deleted, which is final.
func (s *Service) abortUpload(
	ctx context.Context, bucket *clustermap.Bucket, ruleID string, target catalog.Target, upload record.Sequence,
) (err error) {
	entry := audit.Entry{
		Operation: "lifecycle:AbortMultipartUpload", Object: target.Key, Detail: "upload=" + upload.FormatID() + " rule=" + ruleID,
	}
	if bucket == nil {
		err = s.config.Objects.AbortUpload(ctx, target, upload)
	} else {
		entry.Bucket = bucket.Name
		err = s.writeGuarded(ctx, decision{bucket: bucket}, func(guard catalog.Guard) error {
			return s.config.Objects.ExpireUpload(ctx, target, upload, guard)
		})
	}
	s.auditDeletion(entry, err)
	return err
}

// auditDeletion logs a deletion that has or may have been applied.
func (s *Service) auditDeletion(entry audit.Entry, err error) {
	switch {
	case err == nil:
		entry.Result = audit.ResultOK
	case errors.Is(err, catalog.ErrOutcomeUnknown):
		entry.Result = "OutcomeUnknown"
	default:
		return
	}
	s.config.AuditLog.WriteEntry(entry)
}
