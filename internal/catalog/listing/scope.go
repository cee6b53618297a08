package listing

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// Scope is the object keys on which a set's page depends: those of bucket in [lower, upper).
type Scope struct {
	bucket       clustermap.BucketID
	lower, upper string // an empty upper is unbounded
}

// getScope returns the scope of a page that ends at end, which is nil unless the page is truncated.
func (q *Query) getScope(end *listPosition) Scope {
	scope := Scope{q.Bucket, max(q.prefix, q.start.key), string(record.GetPrefixEnd([]byte(q.prefix)))}
	if end != nil {
		scope.upper = getPositionAfterKey(end.key).key
	}
	return scope
}

// Contains reports whether a write to key can change the page.
func (s Scope) Contains(bucket clustermap.BucketID, key string) bool {
	return bucket == s.bucket && s.lower <= key && (s.upper == "" || key < s.upper)
}

// Encode returns the input of DecodeScope.
func (s Scope) Encode() []byte {
	return codec.AppendString(codec.AppendString(codec.AppendUvarint(nil, s.bucket), s.lower), s.upper)
}

// DecodeScope decodes the result of Scope.Encode.
func DecodeScope(data []byte) (Scope, error) {
	r := codec.NewReader(data)
	scope := Scope{clustermap.BucketID(r.Uvarint()), r.String(), r.String()}
	return scope, r.Finish()
}
