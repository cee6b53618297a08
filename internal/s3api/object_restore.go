package s3api

import (
	"net/http"

	"github.com/poolstore/poolstore/internal/catalog"
)

func (h *Handler) restoreObject(r *request) error {
	var document struct {
		Days int
		Type string
		// A tier has one speed.
		GlacierJobParameters, Tier, Description ignoredXML
		SelectParameters, OutputLocation        *ignoredXML
	}
	if err := h.readXML(r, maxSmallDocumentBytes, "RestoreRequest", &document); err != nil {
		return err
	}
	if document.Type != "" {
		return errNotImplemented.withMessage("The restore type %q is not implemented.", document.Type)
	}
	if document.SelectParameters != nil || document.OutputLocation != nil {
		return errNotImplemented.withMessage("A restore with SelectParameters or an OutputLocation is not implemented.")
	}
	if document.Days < 1 || document.Days > maxDays {
		return errInvalidArgument.withMessage("Days must be from 1 to %d, not %d.", maxDays, document.Days)
	}
	selector, err := r.parseVersionParameter()
	if err != nil {
		return err
	}
	isStarted, err := h.objects.Restore(r.Context(), &catalog.RestoreRequest{Target: r.getTarget(), Version: selector, Days: document.Days})
	if err != nil {
		return err
	}
	if isStarted {
		return r.writeStatus(http.StatusAccepted)
	}
	return r.writeStatus(http.StatusOK)
}
