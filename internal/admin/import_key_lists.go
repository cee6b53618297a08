package admin

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/keylist"
)

// maxChunkUploads hide the time of a write behind the reading of the next chunks.
const maxChunkUploads = 8

// StoreKeyList uploads stream, which it reads twice. The first reading finds any error in it, and computes
// the list's ID. onProgress receives the number of chunks that have been sent, and their total.
func (c *Client) StoreKeyList(
	ctx context.Context, stream keylist.Stream, onProgress func(sentCount, totalCount int),
) (*clustermap.KeyList, error) {
	var digests [][sha256.Size]byte
	listDigest := sha256.New()
	for chunk, err := range keylist.SplitIntoChunks(stream) {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		digest := hashChunk(chunk)
		digests = append(digests, digest)
		listDigest.Write(digest[:])
	}
	list := &clustermap.KeyList{ID: fmt.Sprintf("%x", listDigest.Sum(nil)), ChunkCount: len(digests)}
	uploads, uploadCtx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxChunkUploads)
	sentCount := 0
	var readErr error
	for chunk, err := range keylist.SplitIntoChunks(stream) {
		if readErr = err; err != nil || uploadCtx.Err() != nil {
			break
		}
		if sentCount == len(digests) || hashChunk(chunk) != digests[sentCount] {
			sentCount = -1
			break
		}
		request := importer.ChunkRequest{ListID: list.ID, Index: sentCount, Keys: chunk}
		uploads.Go(func() error {
			_, err := queryRoute[struct{}](uploadCtx, c, routeImportKeys, request)
			return err
		})
		sentCount++
		onProgress(sentCount, len(digests))
	}
	if err := errors.Join(readErr, uploads.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if sentCount != len(digests) {
		return nil, errors.New("a file of keys has changed while it was read")
	}
	return list, nil
}

func hashChunk(chunk keylist.Chunk) (digest [sha256.Size]byte) {
	hash := sha256.New()
	_ = json.NewEncoder(hash).Encode(chunk) // the upload reports a chunk that cannot be encoded
	hash.Sum(digest[:0])
	return digest
}
