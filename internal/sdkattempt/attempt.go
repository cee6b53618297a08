// Package sdkattempt identifies the attempts of an SDK's call, so that an abandoned one cannot follow its retry.
//
// A proxy or the network can hide that a client has closed its connection. But the AWS SDKs send all attempts of a call
// with one amz-sdk-invocation-id, and number them in amz-sdk-request. Whoever applies a retry remembers it, and then
// refuses the earlier attempts. History covers the clients that number no attempts.
package sdkattempt

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// MaxAge is how long after its signature an attempt can be applied.
	MaxAge = 24 * time.Hour
	// maxClockCorrection is how much later than its retry an attempt can be signed. SDKs correct their clocks
	// between attempts, and each signature may be 15 minutes off.
	maxClockCorrection = 30 * time.Minute
	// maxLeaderClockDifference is how much earlier than the one that forgets a retry the next leader's clock may be.
	maxLeaderClockDifference = 30 * time.Minute
)

// The refusals. The attempt has had no effect.
var (
	ErrSuperseded = rpc.NewError("sdkattempt.superseded", "a later attempt with the same amz-sdk-invocation-id has been received")
	ErrTooOld     = rpc.NewError("sdkattempt.too_old", "the request was signed more than 24 hours ago")
)

// CallID is equal for the attempts of one call.
type CallID [16]byte

// Attempt is one request of a call. The zero value stands for a request that names no call.
type Attempt struct {
	Call        CallID `json:"call"`
	Number      uint16 `json:"number"`       // from 1
	SigningTime int64  `json:"signing_time"` // Unix seconds, by the client's clock; without a signature of its own, its arrival
}

// ParseRequest returns the zero Attempt unless request has both headers. hostBucket is the bucket of a virtual-hosted
// request. The CallID covers the method and the resource too, because a client may send one ID with every part of an upload.
func ParseRequest(request *http.Request, hostBucket string, signingTime time.Time) Attempt {
	ids, descriptions := request.Header["Amz-Sdk-Invocation-Id"], request.Header["Amz-Sdk-Request"]
	if len(ids) == 0 || ids[0] == "" || len(descriptions) == 0 {
		return Attempt{}
	}
	for field := range strings.SplitSeq(descriptions[0], ";") {
		text, isAttempt := strings.CutPrefix(strings.TrimSpace(field), "attempt=")
		if !isAttempt {
			continue
		}
		if number, err := strconv.ParseUint(text, 10, 16); err == nil && number > 0 {
			identity := make([]byte, 0, 256)
			for _, part := range [...]string{ids[0], request.Method, hostBucket, request.URL.Path, request.URL.RawQuery} {
				identity = codec.AppendString(identity, part)
			}
			return Attempt{xxh3.Hash128(identity).Bytes(), uint16(number), signingTime.Unix()}
		}
	}
	return Attempt{}
}

// IsZero reports whether the request names no call.
func (a Attempt) IsZero() bool { return a.Number == 0 }

// IsRetry reports whether the call has an earlier attempt.
func (a Attempt) IsRetry() bool { return a.Number > 1 }

// GetHorizon returns the latest SigningTime that an earlier attempt can have. A request
// that is signed later belongs to another call, whose client has used the ID again.
func (a Attempt) GetHorizon() int64 { return a.SigningTime + int64(maxClockCorrection/time.Second) }

// Covers reports whether other is this attempt or an earlier one of its call.
func (a Attempt) Covers(other Attempt) bool {
	return a.Call == other.Call && a.Number >= other.Number && other.SigningTime <= a.GetHorizon()
}

// CheckAgainst returns ErrSuperseded if retry, which may be zero, is a later attempt of the call.
func (a Attempt) CheckAgainst(retry Attempt) error {
	if retry.Number > a.Number && retry.Covers(a) {
		return fmt.Errorf("%w: attempt %d follows attempt %d", ErrSuperseded, a.Number, retry.Number)
	}
	return nil
}

// CheckAge returns ErrTooOld if a retry of the attempt may have been forgotten at now.
func (a Attempt) CheckAge(now time.Time) error {
	if signingTime := time.Unix(a.SigningTime, 0); now.Sub(signingTime) > MaxAge {
		return fmt.Errorf("%w: at %s, and the leader's clock shows %s", ErrTooOld, signingTime.UTC().Format(time.RFC3339),
			now.UTC().Format(time.RFC3339))
	}
	return nil
}

// MayBeForgotten reports whether CheckAge refuses every attempt that a covers.
func (a Attempt) MayBeForgotten(now time.Time) bool {
	return now.Sub(time.Unix(a.GetHorizon(), 0)) > MaxAge+maxLeaderClockDifference
}

// AppendTo appends the encoding of a: number [call(16) signing-time].
func (a Attempt) AppendTo(dst []byte) []byte {
	if dst = codec.AppendUvarint(dst, a.Number); a.IsZero() {
		return dst
	}
	return codec.AppendVarint(append(dst, a.Call[:]...), a.SigningTime)
}

// ReadAttempt reads what AppendTo wrote.
func ReadAttempt(r *codec.Reader) (a Attempt) {
	number := r.Uvarint()
	if number > math.MaxUint16 {
		r.Failf("attempt number %d exceeds %d", number, math.MaxUint16)
	} else if number > 0 {
		copy(a.Call[:], r.Raw(len(a.Call)))
		a.Number, a.SigningTime = uint16(number), r.Varint()
	}
	return a
}

type contextKey struct{}

// WithAttempt returns a context whose writes belong to attempt.
func WithAttempt(ctx context.Context, attempt Attempt) context.Context {
	return context.WithValue(ctx, contextKey{}, attempt)
}

// GetAttempt returns the attempt of WithAttempt, or the zero value.
func GetAttempt(ctx context.Context) Attempt {
	attempt, _ := ctx.Value(contextKey{}).(Attempt)
	return attempt
}
