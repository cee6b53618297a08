package catalogclient

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// PutSelfCopy is PutVersion for a copy of a version of the same key. It fails with ErrSourceChanged
// unless source still holds, so that the copy cannot undo a write that followed its read.
func (c *ObjectClient) PutSelfCopy(
	ctx context.Context, request *catalog.PutRequest, source catalog.SourceCondition,
) (catalog.WriteResult, error) {
	if c.view.GetMap().GetFormatVersion() < clustermap.FormatVersion4 {
		return c.putSelfCopyAtFormat3(ctx, *request, source)
	}
	return catalog.DecodeWriteResult(c.callKey(ctx, &keyCall{
		op: catalog.OpPutSelfCopy, target: request.Target, body: request.Body,
		payload: appendPutPayload(source.AppendTo(nil), request),
	}))
}

// putSelfCopyAtFormat3 uses OpPutVersion, whose conditions test only the latest version. That suffices for a source that is
// the latest, and detects the replacement of a null version. Any other change of a noncurrent source is tested by a read.
func (c *ObjectClient) putSelfCopyAtFormat3(
	ctx context.Context, request catalog.PutRequest, source catalog.SourceCondition,
) (catalog.WriteResult, error) {
	hasClientConditions, expected := !request.Conditions.IsEmpty(), source
	if !source.IsLatest {
		latest, err := c.GetVersion(ctx, &catalog.GetRequest{Target: request.Target, AllowsPlaceholder: true})
		if err != nil {
			return catalog.WriteResult{}, convertMissingSource(err)
		}
		current, err := c.requireSource(ctx, request.Target, source)
		if err != nil {
			return catalog.WriteResult{}, err
		}
		if !current.Null && current.Sequence != latest.Sequence {
			return c.PutVersion(ctx, &request)
		}
		expected = catalog.SourceCondition{Sequence: latest.Sequence, Revision: latest.Revision, IsLatest: true}
	}
	request.Conditions.IfSequence, request.Conditions.IfRevision = expected.Sequence, &expected.Revision
	result, err := c.PutVersion(ctx, &request)
	if !errors.Is(err, catalog.ErrPreconditionFailed) {
		return result, err
	}
	if !hasClientConditions {
		return result, catalog.ErrSourceChanged
	}
	// If the added conditions hold, one of the client's has failed.
	if _, sourceErr := c.requireSource(ctx, request.Target, expected); sourceErr != nil {
		return result, sourceErr
	}
	return result, err
}

// requireSource returns the version that source names, or ErrSourceChanged unless source holds.
func (c *ObjectClient) requireSource(
	ctx context.Context, target catalog.Target, source catalog.SourceCondition,
) (*catalog.Version, error) {
	version, err := c.GetVersion(ctx, &catalog.GetRequest{Target: target, Version: source.GetSelector(), AllowsPlaceholder: true})
	if err == nil && !source.Matches(version.Sequence, version.Revision) {
		err = catalog.ErrSourceChanged
	}
	return version, convertMissingSource(err)
}

func convertMissingSource(err error) error {
	if matchesAny(err, catalog.ErrNoSuchKey, catalog.ErrNoSuchVersion) {
		return catalog.ErrSourceChanged
	}
	return err
}
