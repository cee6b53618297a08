// Package objects performs a gateway's object operations across erasure sets: it
// stores and reads bodies, and commits their records through package catalog.
package objects

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// Config configures a Service.
type Config struct {
	Catalog *catalog.Client
	Logger  *slog.Logger
}

// Service performs object operations. It is safe for concurrent use.
type Service struct{}

// New returns a Service.
func New(Config) *Service { return &Service{} }

// Put stores a body and commits it as a version or a part.
func (s *Service) Put(context.Context, *PutRequest) (catalog.PutResult, error) {
	return catalog.PutResult{}, errors.ErrUnsupported
}

// Copy is Put with a body read from another version.
func (s *Service) Copy(context.Context, *CopyRequest) (catalog.PutResult, error) {
	return catalog.PutResult{}, errors.ErrUnsupported
}

// GetVersion reads a version or a marker.
func (s *Service) GetVersion(context.Context, *catalog.GetRequest) (*catalog.Version, error) {
	return nil, errors.ErrUnsupported
}

// OpenBody streams length bytes of a version's body from offset.
func (s *Service) OpenBody(_ context.Context, _ *catalog.Version, _, _ int64) (io.ReadCloser, error) {
	return nil, errors.ErrUnsupported
}

// DeleteVersion adds a marker or permanently deletes a version.
func (s *Service) DeleteVersion(context.Context, *catalog.DeleteRequest) (catalog.WriteResult, error) {
	return catalog.WriteResult{}, errors.ErrUnsupported
}

// DeleteResult is the outcome of one request of DeleteVersions.
type DeleteResult struct {
	catalog.WriteResult
	Err error
}

// DeleteVersions runs requests concurrently, except that those of one key run in order.
func (s *Service) DeleteVersions(context.Context, []catalog.DeleteRequest) []DeleteResult { return nil }

// UpdateVersion changes tags, retention or the legal hold.
func (s *Service) UpdateVersion(context.Context, *catalog.UpdateRequest) (catalog.WriteResult, error) {
	return catalog.WriteResult{}, errors.ErrUnsupported
}

// List returns one page of a bucket's objects, versions or uploads.
func (s *Service) List(context.Context, *catalog.ListRequest) (*catalog.ListPage, error) {
	return nil, errors.ErrUnsupported
}

// CreateUpload opens a multipart upload. checksum has the Algorithm and Composite of the future version.
func (s *Service) CreateUpload(_ context.Context, _ catalog.Target, _ Attributes, _ record.Checksum) (record.Sequence, error) {
	return record.Sequence{}, errors.ErrUnsupported
}

// ListParts returns an upload's record and a page of its parts.
func (s *Service) ListParts(context.Context, *catalog.ListPartsRequest) (*catalog.PartsPage, error) {
	return nil, errors.ErrUnsupported
}

// CompleteUpload creates a version from an upload's parts.
func (s *Service) CompleteUpload(context.Context, *catalog.CompleteRequest) (catalog.PutResult, error) {
	return catalog.PutResult{}, errors.ErrUnsupported
}

// AbortUpload deletes an upload and its parts.
func (s *Service) AbortUpload(context.Context, catalog.Target, record.Sequence) error {
	return errors.ErrUnsupported
}

// Restore requests a temporary local copy of a tiered version.
func (s *Service) Restore(context.Context, *catalog.RestoreRequest) (isStarted bool, err error) {
	return false, errors.ErrUnsupported
}
