package catalog

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// IsBucketEmpty reports whether a bucket has no version and no marker.
func (c *Client) IsBucketEmpty(context.Context, clustermap.BucketID) (bool, error) {
	return false, errors.ErrUnsupported
}

func (c *Client) List(context.Context, *ListRequest) (*ListPage, error) {
	return nil, errors.ErrUnsupported
}
func (c *Client) PutPart(context.Context, *PutRequest, record.Sequence, uint16) (WriteResult, error) {
	return WriteResult{}, errors.ErrUnsupported
}
func (c *Client) ListParts(context.Context, *ListPartsRequest) (*PartsPage, error) {
	return nil, errors.ErrUnsupported
}
func (c *Client) AbortUpload(context.Context, Target, record.Sequence) error {
	return errors.ErrUnsupported
}
func (c *Client) Restore(context.Context, *RestoreRequest) (bool, error) {
	return false, errors.ErrUnsupported
}
func (c *Client) CompleteUpload(context.Context, *CompleteRequest) (PutResult, error) {
	return PutResult{}, errors.ErrUnsupported
}
func (c *Client) CreateUpload(context.Context, Target, any, record.Checksum) (record.Sequence, error) {
	return record.Sequence{}, errors.ErrUnsupported
}
