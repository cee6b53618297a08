package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	routeImportStart   = "import-start"
	routeImportEnd     = "import-end"
	routeImportStatus  = "import-status"
	routeImportCompare = "import-compare"
	routeImportKeys    = "import-keys"
)

// importEndRequest stops, finishes or aborts an import.
type importEndRequest struct {
	OperationID string                `json:"operation_id"`
	Kind        control.OperationKind `json:"command"`
	Bucket      string                `json:"bucket"`
	importer.FinishOptions
}

func (h *Handler) addImportRoutes() {
	getImporter := func() *importer.Service { return h.config.GetDataServices().Importer }
	h.routes[routeImportStart] = newCommandRoute(h.startImport)
	h.routes[routeImportEnd] = newCommandRoute(h.endImport)
	h.routes[routeImportKeys] = newQueryRoute( // a list has no effect until a start names it
		func(ctx context.Context, request importer.ChunkRequest) (struct{}, error) {
			return struct{}{}, getImporter().StoreChunk(ctx, request)
		})
	h.routes[routeImportStatus] = newQueryRoute(
		func(ctx context.Context, query importer.StatusQuery) (importer.Status, error) {
			return getImporter().GetStatus(ctx, query)
		})
	h.routes[routeImportCompare] = newQueryRoute(
		func(ctx context.Context, request importer.CompareRequest) (importer.Comparison, error) {
			return getImporter().Compare(ctx, request)
		})
}

func (h *Handler) startImport(
	ctx context.Context, actor string, request importer.StartRequest,
) (importer.Status, error) {
	status, err := h.config.GetDataServices().Importer.Start(ctx, request)
	if err == nil {
		h.recordImportCommand(ctx,
			control.Request{ID: request.OperationID, Kind: control.KindImportStart, Actor: actor, Name: request.Bucket})
	}
	return status, err
}

func (h *Handler) endImport(ctx context.Context, actor string, request importEndRequest) (importer.Status, error) {
	service := h.config.GetDataServices().Importer
	end := map[control.OperationKind]func(context.Context, string) (importer.Status, error){
		control.KindImportStop: service.Stop, control.KindImportAbort: service.Abort,
		control.KindImportFinish: func(ctx context.Context, bucket string) (importer.Status, error) {
			return service.Finish(ctx, bucket, request.FinishOptions)
		},
	}[request.Kind]
	if end == nil {
		return importer.Status{}, fmt.Errorf("command %q is unknown", request.Kind)
	}
	status, err := end(ctx, request.Bucket)
	if err == nil {
		h.recordImportCommand(ctx,
			control.Request{ID: request.OperationID, Kind: request.Kind, Actor: actor, Name: request.Bucket})
	}
	return status, err
}

func (h *Handler) recordImportCommand(ctx context.Context, request control.Request) {
	if control.ValidateOperationID(request.ID) != nil { // the import's routes do not require one
		request.ID = control.NewOperationID()
	}
	if _, err := h.config.Agent.Execute(ctx, request); err != nil {
		h.config.Logger.Warn("cannot add a command to the history", "command", request.Kind, "error", err)
	}
}

// StartImport starts the first or next pass of an import.
func (c *Client) StartImport(ctx context.Context, request importer.StartRequest) (importer.Status, error) {
	request.OperationID = control.NewOperationID()
	return callRoute[importer.Status](ctx, c, c.signer, routeImportStart, request)
}

// EndImport stops, finishes or aborts the import of a bucket, as kind says. Only finishing has options.
func (c *Client) EndImport(
	ctx context.Context, kind control.OperationKind, bucket string, options importer.FinishOptions,
) (importer.Status, error) {
	options.Comparison = options.Comparison.GetPosition()
	return callRoute[importer.Status](ctx, c, c.signer, routeImportEnd,
		importEndRequest{control.NewOperationID(), kind, bucket, options})
}

// GetImport returns the status of an import.
func (c *Client) GetImport(ctx context.Context, query importer.StatusQuery) (importer.Status, error) {
	return queryRoute[importer.Status](ctx, c, routeImportStatus, query)
}

// FollowImport waits, through any outage, until the bucket's newest pass has ended. onPoll receives
// each status, or the previous one with the error of a failed poll.
func (c *Client) FollowImport(
	ctx context.Context, bucket string, onPoll func(importer.Status, error),
) (last importer.Status, err error) {
	for {
		status, err := c.GetImport(ctx, importer.StatusQuery{Bucket: bucket})
		if failure, ok := errors.AsType[*Error](err); err != nil && (!ok || !failure.isTransient()) {
			return last, err
		}
		if err == nil {
			last = status
		}
		if onPoll(last, err); err == nil && !status.IsActive() {
			return status, nil
		}
		if wait.Sleep(ctx, runPollInterval) != nil {
			return last, c.newInterruptedWaitError("the import")
		}
	}
}

// CompareImport continues request.Previous until the whole bucket is compared, and changes nothing.
// Once it has begun, it waits through any outage of the cluster. onProgress receives the result so far.
func (c *Client) CompareImport(
	ctx context.Context, request importer.CompareRequest, onProgress func(importer.Comparison) error,
) (importer.Comparison, error) {
	for total := request.Previous; ; {
		request.Previous = total.GetPosition()
		reply, err := queryRoute[importer.Comparison](ctx, c, routeImportCompare, request)
		if failure, ok := errors.AsType[*Error](err); ok && failure.isTransient() && total.Subject != "" &&
			wait.Sleep(ctx, runPollInterval) == nil {
			continue
		}
		if err != nil {
			return total, err
		}
		total.Advance(reply)
		if err := onProgress(total); err != nil || total.IsComplete() {
			return total, err
		}
	}
}
