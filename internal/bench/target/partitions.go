package target

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

// maxBucketID bounds the search for the ID of a new cluster's bucket.
const maxBucketID = 64

// NewPartitionFilter returns a function that accepts the keys of bucket that fall into partitionCount of the
// catalog's partitions, which are spread evenly over the slots. A small cluster then has partitions as dense
// as those of a large one.
//
// No API returns the key of the slot hash, so this reads it from a drive. It takes the bucket's ID to be the
// one with which that hash gives the slots that `object inspect` shows, and fails if there is none.
func (p *Poolstore) NewPartitionFilter(ctx context.Context, bucket string, partitionCount int) (func(key string) bool, error) {
	if partitionCount < 1 || partitionCount > record.PartitionCount {
		return nil, fmt.Errorf("the partition count is %d, but must be from 1 to %d", partitionCount, record.PartitionCount)
	}
	clusterMap, err := readSlotHashKey(p.GetNodes()[0].Drives[0])
	if err != nil {
		return nil, fmt.Errorf("read the key of the slot hash: %w", err)
	}
	bucketID, err := p.findBucketID(ctx, bucket, clusterMap)
	var isSelected [record.PartitionCount]bool
	for index := range partitionCount {
		isSelected[index*record.PartitionCount/partitionCount] = true
	}
	return func(key string) bool { return isSelected[record.GetPartition(clusterMap.HashSlot(bucketID, key))] }, err
}

func (p *Poolstore) findBucketID(ctx context.Context, bucket string, clusterMap *clustermap.Map) (clustermap.BucketID, error) {
	var candidates []clustermap.BucketID
	for id := range clustermap.BucketID(maxBucketID) {
		candidates = append(candidates, id)
	}
	for _, key := range []string{"a", "b", "c"} {
		slot, err := p.inspectSlot(ctx, bucket, key)
		if err != nil {
			return 0, err
		}
		candidates = slices.DeleteFunc(candidates, func(id clustermap.BucketID) bool {
			return clusterMap.HashSlot(id, key) != slot
		})
	}
	if len(candidates) == 0 {
		return 0, fmt.Errorf("no bucket ID below %d gives the slots that the server reports for bucket %s", maxBucketID, bucket)
	}
	return candidates[0], nil
}

// inspectSlot returns the slot of an absent key in a versioned bucket. It stores a delete marker meanwhile.
func (p *Poolstore) inspectSlot(ctx context.Context, bucket, key string) (clustermap.Slot, error) {
	conn := s3client.NewConn(s3client.Endpoint{Address: p.GetNodes()[0].Endpoint}, p.GetCredentials(), time.Minute)
	defer conn.Close()
	request := s3client.Request{Method: http.MethodDelete, Bucket: bucket, Key: key}
	response, err := conn.Do(&request)
	if err != nil {
		return 0, fmt.Errorf("store a delete marker on key %s: %w", key, err)
	}
	request.Query = []s3client.Field{{Name: "versionId", Value: string(response.GetHeader("x-amz-version-id"))}}
	var inspection struct {
		Slot clustermap.Slot `json:"slot"`
	}
	output, err := p.Run(ctx, "object", "inspect", bucket+"/"+key, "--json")
	if err == nil {
		err = json.Unmarshal(output, &inspection)
	}
	_, deleteErr := conn.Exchange(request, "")
	return inspection.Slot, errors.Join(err, deleteErr)
}

// readSlotHashKey returns a map that has only the SlotHashKey of the one on a drive. It ignores
// unknown fields, unlike a server, so it reads any release. docs/internals/formats/control.md has the format.
func readSlotHashKey(drivePath string) (*clustermap.Map, error) {
	const fileName, fileVersion = "control/node", 1
	filesystem, err := drive.NewOSFS(drivePath)
	if err != nil {
		return nil, err
	}
	var nodeState struct {
		Map []byte `json:"Map"`
	}
	var storedMap struct {
		SlotHashKey uint64 `json:"SlotHashKey"`
	}
	document, err := drive.ReadFile(filesystem, fileName, fileVersion)
	if err == nil {
		err = decodeDocument(document, &nodeState)
	}
	if err == nil {
		err = decodeDocument(nodeState.Map, &storedMap)
	}
	return &clustermap.Map{SlotHashKey: storedMap.SlotHashKey}, err
}

func decodeDocument(document []byte, value any) error {
	message, err := gzip.NewReader(bytes.NewReader(document))
	if err != nil {
		return err
	}
	_, err = io.CopyN(io.Discard, message, 1) // the message's version
	return errors.Join(err, json.NewDecoder(message).Decode(value))
}
