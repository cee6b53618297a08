package s3api

import (
	"net/http"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"
	legalHoldOn       = "ON"
	legalHoldOff      = "OFF"
)

var retentionModeNames = []string{clustermap.RetentionGovernance: "GOVERNANCE", clustermap.RetentionCompliance: "COMPLIANCE"}

type objectLockXML struct {
	ObjectLockEnabled string
	Rule              *objectLockRuleXML
}

type objectLockRuleXML struct {
	DefaultRetention struct {
		Mode  string
		Days  *int
		Years *int
	}
}

type retentionXML struct {
	Mode            string
	RetainUntilDate string
}

type legalHoldXML struct{ Status string }

// parseRetentionMode returns errSyntax, which depends on where name came from, for an unknown name.
func parseRetentionMode(name string, errSyntax apiError) (clustermap.RetentionMode, error) {
	index := slices.Index(retentionModeNames, name)
	if index <= 0 {
		return 0, errSyntax.withMessage("The retention mode must be GOVERNANCE or COMPLIANCE, not %q.", name)
	}
	return clustermap.RetentionMode(index), nil
}

// maxDateMilliseconds is the end of the year 9999 in UTC. Clients cannot parse a later date.
const maxDateMilliseconds = 253_402_300_799_999

// parseRetention returns the zero Retention if both mode and date are empty.
func (h *Handler) parseRetention(mode, date string, errSyntax apiError) (retention catalog.Retention, err error) {
	if mode == "" && date == "" {
		return retention, nil
	}
	if retention.Mode, err = parseRetentionMode(mode, errSyntax); err != nil {
		return retention, err
	}
	retainUntil, err := time.Parse(time.RFC3339, date)
	if err != nil {
		return retention, errSyntax.withMessage("The retain-until date must be an ISO 8601 time, not %q.", date)
	}
	if !retainUntil.After(h.now()) {
		return retention, errInvalidArgument.withMessage("The retain-until date %s is not in the future.", date)
	}
	retention.RetainUntil = retainUntil.UnixMilli()
	return retention, nil
}

// checkRetentionLimit bounds the harm of a wrong date, which in compliance mode no key can correct.
func (h *Handler) checkRetentionLimit(retention catalog.Retention) error {
	if limit := h.now().UTC().AddDate(maxRetentionYears, 0, 0).UnixMilli(); retention.RetainUntil > limit {
		return errInvalidRetentionPeriod.withMessage("The retain-until date %s is over %d years from now; the latest is %s.",
			formatRetainUntil(retention.RetainUntil), maxRetentionYears, formatRetainUntil(limit))
	}
	return nil
}

func parseLegalHold(status string, errSyntax apiError) (bool, error) {
	if status != legalHoldOn && status != legalHoldOff {
		return false, errSyntax.withMessage("The legal hold status must be ON or OFF, not %q.", status)
	}
	return status == legalHoldOn, nil
}

func formatLegalHoldStatus(isHeld bool) string {
	if isHeld {
		return legalHoldOn
	}
	return legalHoldOff
}

func formatRetainUntil(milliseconds int64) string {
	return time.UnixMilli(min(milliseconds, maxDateMilliseconds)).UTC().Format(xmlTimeLayout)
}

func (h *Handler) parseLockHeaders(r *request, mutable *record.Mutable) error {
	retention, err := h.parseRetention(r.getHeader(lockModeHeader), r.getHeader(retainUntilHeader), errInvalidArgument)
	// A part or a complete sets no lock. It can only repeat that of its upload.
	if err == nil && !r.query.Has("uploadId") {
		err = h.checkRetentionLimit(retention)
	}
	if err != nil {
		return err
	}
	mutable.RetentionMode, mutable.RetainUntil = retention.Mode, retention.RetainUntil
	if status := r.getHeader(legalHoldHeader); status != "" {
		if mutable.LegalHold, err = parseLegalHold(status, errInvalidArgument); err != nil {
			return err
		}
		if !mutable.LegalHold {
			if mutable.IsLegalHoldReleased, err = h.isObjectLockEnabled(r); err != nil {
				return err
			}
		}
	}
	if mutable.LegalHold || mutable.RetentionMode != clustermap.RetentionNone {
		return h.requireObjectLock(r)
	}
	return nil
}

// requireObjectLock fails unless the bucket has Object Lock.
func (h *Handler) requireObjectLock(r *request) error {
	if isEnabled, err := h.isObjectLockEnabled(r); err != nil || isEnabled {
		return err
	}
	return catalog.ErrObjectLockDisabled
}

// isObjectLockEnabled needs current settings only for a negative answer, because Object Lock is never disabled again.
func (h *Handler) isObjectLockEnabled(r *request) (bool, error) {
	if r.bucket.ObjectLock.Enabled {
		return true, nil
	}
	if err := h.confirmSettings(r); err != nil {
		return false, err
	}
	bucket, err := h.findBucket(r, r.bucketName)
	return err == nil && bucket.ObjectLock.Enabled, err
}

// parseGovernanceBypass reports whether the request asks to bypass governance retention.
func parseGovernanceBypass(r *request) (bool, error) {
	return parseBooleanHeader(r, "X-Amz-Bypass-Governance-Retention")
}

func (h *Handler) getObjectLockConfiguration(r *request) error {
	lock := r.bucket.ObjectLock
	if !lock.Enabled {
		return errNoObjectLockConfiguration
	}
	document := objectLockXML{ObjectLockEnabled: "Enabled"}
	if lock.DefaultMode != clustermap.RetentionNone {
		document.Rule = &objectLockRuleXML{}
		retention := &document.Rule.DefaultRetention
		retention.Mode = retentionModeNames[lock.DefaultMode]
		if lock.DefaultYears > 0 {
			retention.Years = &lock.DefaultYears
		} else {
			retention.Days = &lock.DefaultDays
		}
	}
	return r.writeXML("ObjectLockConfiguration", document)
}

func (h *Handler) putObjectLockConfiguration(r *request) error {
	var document objectLockXML
	if err := h.readXML(r, maxSmallDocumentBytes, "ObjectLockConfiguration", &document); err != nil {
		return err
	}
	lock, err := convertObjectLock(&document)
	if err != nil {
		return err
	}
	return h.updateBucket(r, http.StatusOK, func(bucket *clustermap.Bucket) error {
		if bucket.Versioning != clustermap.VersioningEnabled {
			return errInvalidBucketState.withMessage("Object Lock requires that versioning is enabled.")
		}
		bucket.ObjectLock = lock
		return nil
	})
}

func convertObjectLock(document *objectLockXML) (lock clustermap.ObjectLock, err error) {
	lock.Enabled = document.ObjectLockEnabled == "Enabled"
	if !lock.Enabled {
		return lock, errMalformedXML.withMessage("ObjectLockEnabled must be Enabled; Object Lock cannot be disabled.")
	}
	if document.Rule == nil {
		return lock, nil
	}
	retention := document.Rule.DefaultRetention
	if lock.DefaultMode, err = parseRetentionMode(retention.Mode, errMalformedXML); err != nil {
		return lock, err
	}
	switch {
	case (retention.Days == nil) == (retention.Years == nil):
		return lock, errMalformedXML.withMessage("DefaultRetention must have either Days or Years.")
	case retention.Days != nil && *retention.Days > 0 && *retention.Days <= maxDays:
		lock.DefaultDays = *retention.Days
	case retention.Years != nil && *retention.Years > 0 && *retention.Years <= maxRetentionYears:
		lock.DefaultYears = *retention.Years
	default:
		return lock, errInvalidRetentionPeriod.withMessage("The default retention must be from 1 day to %d years.", maxRetentionYears)
	}
	return lock, nil
}

func (h *Handler) findLockableVersion(r *request) (*catalog.Version, error) {
	if err := h.requireObjectLock(r); err != nil {
		return nil, err
	}
	return h.findRequestedVersion(r)
}

func (h *Handler) getObjectRetention(r *request) error {
	version, err := h.findLockableVersion(r)
	if err != nil {
		return err
	}
	if version.RetentionMode == clustermap.RetentionNone {
		return errNoSuchRetention
	}
	return r.writeXML("Retention", retentionXML{Mode: retentionModeNames[version.RetentionMode], RetainUntilDate: formatRetainUntil(version.RetainUntil)})
}

func (h *Handler) putObjectRetention(r *request) error {
	if err := h.requireObjectLock(r); err != nil {
		return err
	}
	var document retentionXML
	if err := h.readXML(r, maxSmallDocumentBytes, "Retention", &document); err != nil {
		return err
	}
	retention, err := h.parseRetention(document.Mode, document.RetainUntilDate, errMalformedXML)
	if err != nil {
		return err
	}
	r.notes.detail = "mode=" + document.Mode + " until=" + document.RetainUntilDate
	bypass, err := parseGovernanceBypass(r)
	if err == nil {
		err = r.access.authorizeAttributes(r.Context(), &record.Mutable{RetentionMode: retention.Mode, RetainUntil: retention.RetainUntil})
	}
	if err == nil {
		bypass, err = r.access.authorizeBypass(r.Context(), bypass)
	}
	if err != nil {
		return err
	}
	if limitErr := h.checkRetentionLimit(retention); limitErr != nil {
		// An imported or older version can have such a date. Repeating it writes nothing, so it cannot race.
		version, err := h.findRequestedVersion(r)
		if err != nil {
			return err
		}
		if version.RetentionMode != retention.Mode || version.RetainUntil != retention.RetainUntil {
			return limitErr
		}
		return r.writeStatus(http.StatusOK)
	}
	return h.updateVersion(r, http.StatusOK, &catalog.UpdateRequest{Retention: &retention, BypassGovernance: bypass})
}

func (h *Handler) getObjectLegalHold(r *request) error {
	version, err := h.findLockableVersion(r)
	if err != nil {
		return err
	}
	return r.writeXML("LegalHold", legalHoldXML{formatLegalHoldStatus(version.LegalHold)})
}

func (h *Handler) putObjectLegalHold(r *request) error {
	var document legalHoldXML
	if err := h.readXML(r, maxSmallDocumentBytes, "LegalHold", &document); err != nil {
		return err
	}
	r.notes.detail = "status=" + document.Status
	legalHold, err := parseLegalHold(document.Status, errMalformedXML)
	if err == nil {
		err = r.access.authorizeAttributes(r.Context(), &record.Mutable{LegalHold: legalHold, IsLegalHoldReleased: !legalHold})
	}
	if err == nil && !legalHold {
		err = r.access.require(r.Context(), releaseLegalHold)
	}
	if err != nil {
		return err
	}
	return h.updateVersion(r, http.StatusOK, &catalog.UpdateRequest{LegalHold: &legalHold})
}
