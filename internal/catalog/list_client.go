package catalog

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// IsBucketEmpty reports whether a bucket has no version and no marker.
func (c *Client) IsBucketEmpty(context.Context, clustermap.BucketID) (bool, error) {
	return false, errors.ErrUnsupported
}
