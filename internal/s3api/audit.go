package s3api

import (
	"cmp"
	"net/http"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/auth"
)

// auditNotes are what an operation adds to its line of the audit log.
type auditNotes struct {
	formKeyID       string // unverified
	versionID       string // if no response header has it
	detail          string
	person, subject string // of an ID token
	isWritten       bool   // the operation has logged each of its objects
}

// auditRequest logs a finished request, unless it is a read with a valid credential or with none.
// errorCode is empty after a success.
func (h *Handler) auditRequest(r *request, errorCode string) {
	if h.auditLog == nil || r.notes.isWritten || r.Method == http.MethodOptions {
		return
	}
	keyID := r.notes.formKeyID
	if !r.identity.IsAnonymous() {
		keyID = r.identity.GetKeyID()
	} else {
		keyID = auth.RedactKeyID(h.cluster.GetSettings(), cmp.Or(keyID, auth.ParseClaimedKeyID(r.original)))
	}
	isRefused := keyID != "" && (r.identity.IsAnonymous() || r.status == http.StatusForbidden)
	if (r.Method == http.MethodGet || r.Method == http.MethodHead) && !isRefused && !r.isSTS && !h.auditLog.IncludesReads() {
		return
	}
	header := r.writer.Header()
	entry := r.newAuditEntry(keyID, errorCode)
	entry.VersionID = cmp.Or(r.notes.versionID, header.Get("X-Amz-Version-Id"), r.query.Get("versionId"))
	entry.DeleteMarker = header.Get("X-Amz-Delete-Marker") == "true"
	if uploadID := r.query.Get("uploadId"); uploadID != "" && entry.Detail == "" {
		entry.Detail = "upload=" + uploadID
	}
	entry.ReceivedBytes, entry.SentBytes, entry.UserAgent = r.receivedBytes, r.sentBytes, r.original.UserAgent()
	entry.Range = header.Get("Content-Range")
	h.auditLog.WriteEntry(entry)
}

// auditDeleteEntry logs one object of a DeleteObjects request.
func (h *Handler) auditDeleteEntry(r *request, name versionNameXML, isMarker bool, errorCode string) {
	entry := r.newAuditEntry(r.identity.GetKeyID(), errorCode)
	entry.Object, entry.VersionID, entry.DeleteMarker = name.Key, name.VersionID, isMarker
	h.auditLog.WriteEntry(entry)
	r.notes.isWritten = true
}

func (r *request) newAuditEntry(keyID, errorCode string) audit.Entry {
	// The original has the client's headers even if a form's fields have replaced them.
	entry := audit.NewRequestEntry(r.original, r.route.operation)
	entry.AccessKey, entry.Bucket, entry.Object = keyID, r.bucketName, r.key
	entry.Detail, entry.Result, entry.RequestID = r.notes.detail, cmp.Or(errorCode, audit.ResultOK), r.id
	entry.Person, entry.Subject = r.notes.person, r.notes.subject
	if session := r.identity.Session; session != nil {
		entry.Role, entry.Session, entry.Person, entry.Subject = session.GetRoleName(), session.Name, session.Person, session.Subject
	}
	return entry
}
