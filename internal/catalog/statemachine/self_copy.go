package statemachine

import (
	"cmp"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
)

type selfCopyRequest struct {
	source catalog.SourceCondition
	put    putRequest
}

func decodeSelfCopy(payload []byte) (request selfCopyRequest, err error) {
	r := codec.NewReader(payload)
	request.source = catalog.ReadSourceCondition(r)
	request.put, err = decodePut(r.Rest())
	return request, cmp.Or(r.Err(), err)
}

func evaluateSelfCopy(k *keyContext, request selfCopyRequest) ([]byte, error) {
	version, err := k.findVersion(request.source.GetSelector())
	if err != nil {
		return nil, err
	}
	if version == nil || !request.source.Matches(version.key.Sequence(), version.value.Revision()) {
		return nil, catalog.ErrSourceChanged
	}
	return evaluatePut(k, request.put)
}
