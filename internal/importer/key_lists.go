package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer/keylist"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// A key list can have hundreds of millions of rows, so the settings only name it. Its chunks are objects in
// clustermap.KeyListBucket, which makes them as durable as any other, and each step reads those of its own keys.

// lastKeyHeader has a chunk's last key, so that a binary search reads no bodies.
const lastKeyHeader = "x-amz-meta-last-key"

var keyListIDPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// ChunkRequest stores one chunk of a key list. ListID is a digest of all chunks, so repeating the request changes no content.
type ChunkRequest struct {
	ListID string        `json:"list_id"`
	Index  int           `json:"index"`
	Keys   keylist.Chunk `json:"keys"`
}

func formatChunkKey(listID string, index int) string { return fmt.Sprintf("%s/%08d", listID, index) }

// StoreChunk creates the bucket of key lists if necessary.
func (s *Service) StoreChunk(ctx context.Context, request ChunkRequest) error {
	if !keyListIDPattern.MatchString(request.ListID) || request.Index < 0 {
		return fmt.Errorf("list_id %.80q must be 64 hexadecimal digits, and index %d must not be negative", request.ListID, request.Index)
	}
	content, err := json.Marshal(request.Keys)
	if err := cmp.Or(err, request.Keys.Validate(), s.config.Agent.Sync(ctx)); err != nil {
		return err
	}
	if err := s.checkFormatVersion5("--keys-file or --manifest"); err != nil {
		return err
	}
	if s.config.Agent.GetSettings().GetBucket(clustermap.KeyListBucket) == nil {
		err := s.config.Agent.CreateBucket(ctx, clustermap.Bucket{Name: clustermap.KeyListBucket})
		if err != nil && !errors.Is(err, control.ErrBucketExists) {
			return err
		}
	}
	bucketID, err := s.findKeyListBucket(ctx)
	if err == nil {
		put := objects.PutRequest{
			Target: catalog.Target{Bucket: bucketID, Key: formatChunkKey(request.ListID, request.Index)},
			Size:   int64(len(content)), Body: objects.NewBodyReader(bytes.NewReader(content), record.ChecksumNone),
		}
		put.Headers = []clustermap.Pair{{Name: lastKeyHeader, Value: request.Keys[len(request.Keys)-1].Key}}
		if put.EncryptionKey, err = s.config.Agent.GetSettings().SelectKey(clustermap.EncryptionChoice{}); err == nil {
			_, err = s.config.Objects.Put(ctx, &put)
		}
	}
	if err != nil && !objects.IsFull(err) { // the client repeats the request
		return fmt.Errorf("%w: store chunk %d of the key list: %s", control.ErrOutcomeUnknown, request.Index, err.Error())
	}
	return err
}

// findKeyListBucket fails with catalog.ErrNoSuchBucket if no key list is stored.
func (s *Service) findKeyListBucket(ctx context.Context) (clustermap.BucketID, error) {
	if s.config.Agent.GetSettings().GetBucket(clustermap.KeyListBucket) == nil {
		if err := s.config.Agent.Sync(ctx); err != nil {
			return 0, err
		}
	}
	if bucket := s.config.Agent.GetSettings().GetBucket(clustermap.KeyListBucket); bucket != nil {
		return bucket.ID, nil
	}
	return 0, catalog.ErrNoSuchBucket
}

// findChunk never takes a missing chunk for an empty one.
func (s *Service) findChunk(ctx context.Context, list *clustermap.KeyList, index int) (chunk *catalog.Version, err error) {
	bucketID, err := s.findKeyListBucket(ctx)
	if err == nil {
		target := catalog.Target{Bucket: bucketID, Key: formatChunkKey(list.ID, index)}
		chunk, err = s.config.Objects.GetVersion(ctx, &catalog.GetRequest{Target: target})
	}
	if errors.Is(err, catalog.ErrNoSuchBucket) || errors.Is(err, catalog.ErrNoSuchKey) || err == nil && len(chunk.Headers) != 1 {
		return nil, fmt.Errorf("chunk %d of the key list is missing; give --keys-file or --manifest again", index)
	}
	return chunk, err
}

func (s *Service) readChunk(ctx context.Context, list *clustermap.KeyList, index int) (chunk keylist.Chunk, err error) {
	version, err := s.findChunk(ctx, list, index)
	if err != nil {
		return nil, err
	}
	body, err := s.config.Objects.OpenBody(ctx, version, 0, version.Size)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(body)
	if err := errors.Join(err, body.Close()); err != nil {
		return nil, fmt.Errorf("read chunk %d of the key list: %w", index, err)
	}
	return chunk, codec.DecodeJSON(content, &chunk)
}

// readNamedKeys returns the entries of a range that options name, or the first maxNamedKeys of them.
func (s *Service) readNamedKeys(
	ctx context.Context, options *clustermap.ImportOptions, keys clustermap.KeyRange,
) (entries []keylist.Entry, err error) {
	addEntry := func(entry keylist.Entry) (expectsMore bool) {
		switch last := len(entries) - 1; {
		case entry.Key <= string(keys.After):
		case last >= 0 && entries[last].Key == entry.Key:
			entries[last].Versions = append(entries[last].Versions, entry.Versions...)
		case len(entries) == maxNamedKeys || !keys.Contains(entry.Key):
			return false
		default:
			entries = append(entries, entry)
		}
		return true
	}
	list := options.KeyList
	if list == nil {
		for _, row := range options.Unlisted {
			addEntry(keylist.Entry{Key: row.Key, Versions: []keylist.Version{{ID: row.VersionID}}})
		}
		return entries, nil
	}
	index := sort.Search(list.ChunkCount, func(index int) bool {
		chunk, findErr := s.findChunk(ctx, list, index)
		err = cmp.Or(err, findErr)
		return err != nil || chunk.Headers[0].Value > string(keys.After)
	})
	for ; err == nil && index < list.ChunkCount; index++ {
		var chunk keylist.Chunk
		if chunk, err = s.readChunk(ctx, list, index); slices.ContainsFunc(chunk, func(entry keylist.Entry) bool { return !addEntry(entry) }) {
			break
		}
	}
	return entries, err
}

// cleanUpKeyLists runs on the control leader until the service closes.
func (s *Service) cleanUpKeyLists() {
	for wait.Sleep(s.ctx, keyListCleanupInterval) == nil {
		if _, isLeader := s.config.Agent.GetImportLog(); isLeader {
			if err := s.DeleteUnusedKeyLists(s.ctx, time.Now().Add(-unusedKeyListLifetime)); err != nil && s.ctx.Err() == nil {
				s.config.Logger.Warn("cannot delete the unused key lists of imports", "error", err)
			}
		}
	}
}

// DeleteUnusedKeyLists deletes the chunks from before expiryTime that no import names, and then the bucket if it is empty. A command
// stores every chunk again before it names a list, and a deletion names the sequence that it has listed.
func (s *Service) DeleteUnusedKeyLists(ctx context.Context, expiryTime time.Time) error {
	if s.config.Agent.GetSettings().GetBucket(clustermap.KeyListBucket) == nil {
		return nil
	}
	if err := s.config.Agent.Sync(ctx); err != nil {
		return err
	}
	current, isUsed := s.config.Agent.GetSettings(), map[string]bool{}
	bucket := current.GetBucket(clustermap.KeyListBucket)
	if bucket == nil {
		return nil
	}
	for _, importing := range current.ListBuckets() {
		if importing.Import != nil && importing.Import.KeyList != nil {
			isUsed[importing.Import.KeyList.ID] = true
		}
	}
	keptCount := 0
	request := catalog.ListRequest{Mode: catalog.ListVersions, Bucket: bucket.ID, MaxEntries: catalogPageVersions}
	for isTruncated := true; isTruncated; {
		page, err := s.config.Objects.List(ctx, &request)
		if err != nil {
			return err
		}
		for index := range page.Entries {
			chunk := &page.Entries[index]
			if listID, _, _ := strings.Cut(chunk.Key, "/"); isUsed[listID] || time.Unix(0, chunk.ModTime).After(expiryTime) {
				keptCount++
				continue
			}
			if _, err := s.config.Objects.DeleteVersion(ctx, &catalog.DeleteRequest{
				Target: catalog.Target{Bucket: bucket.ID, Key: chunk.Key}, Version: catalog.Selector{Sequence: chunk.Sequence},
			}); err != nil {
				return err
			}
		}
		isTruncated, request.AfterKey = page.IsTruncated, page.NextKey
	}
	if keptCount > 0 {
		return nil
	}
	return s.config.Agent.DeleteBucket(ctx, bucket.Name, bucket.ID)
}
