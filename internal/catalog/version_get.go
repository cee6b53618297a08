package catalog

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// GetVersion reads a version or a marker linearizably. If there is none, it returns
// ErrNoSuchKey for the latest version and ErrNoSuchVersion for any other.
func (c *Client) GetVersion(ctx context.Context, request *GetRequest) (*Version, error) {
	call := keyCall{op: opGetVersion, target: request.Target, oldestEpoch: request.Version.Sequence.Epoch}
	call.payload = codec.AppendBool(request.Version.appendTo(make([]byte, 0, 24)), request.WithBody)
	reply, err := c.callKey(ctx, &call)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(reply)
	sequence, version := record.ReadSequence(r), &Version{BodySet: clustermap.SetID(r.Uvarint())}
	value, err := record.ParseValue(r.Bytes())
	if err != nil {
		return nil, err
	}
	if version.Record, err = value.Decode(); err != nil {
		return nil, err
	}
	version.Kind, version.Bucket, version.Key, version.Sequence = record.KindVersion, request.Bucket, request.Key, sequence
	if r.Len() > 0 {
		version.Body = r.Rest()
	}
	return version, nil
}

func evaluateGet(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	selector, withBody := readSelector(r), r.Bool()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	version, err := k.requireVersion(selector)
	if err != nil {
		return nil, err
	}
	if withBody && version.value.Size() <= MaxSmallBodyBytes {
		k.attachedBody = Body{Set: version.bodySet, Location: version.value.Location()}
	}
	reply := record.AppendSequence(make([]byte, 0, 32+len(version.value.Bytes())), version.key.Sequence())
	return codec.AppendBytes(codec.AppendUvarint(reply, version.bodySet), version.value.Bytes()), nil
}
