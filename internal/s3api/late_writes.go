package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/wait"
)

// contentHeaders tell the writes of one key apart, and are equal in a retry.
var contentHeaders = [...]string{
	"Content-Length", "Content-Md5", "X-Amz-Content-Sha256", "X-Amz-Checksum-Crc32", "X-Amz-Checksum-Crc32c",
	"X-Amz-Checksum-Crc64nvme", "X-Amz-Copy-Source",
}

func (r *request) isWrite() bool { return r.Method != http.MethodGet && r.Method != http.MethodHead }

// attachWrite puts into the context of a write what its leader needs to refuse it if its client has given it up.
func (h *Handler) attachWrite(r *request) {
	if signingTime := r.identity.SigningTime; !signingTime.IsZero() && !sdkattempt.IsOnTime(signingTime, r.write.ArrivalTime) {
		r.write.Delay = h.clockOffsets.EstimateDelay(r.hashClient(), signingTime, r.write.ArrivalTime)
	}
	if !r.isWrite() {
		return
	}
	r.describeWrite()
	ctx := sdkattempt.WithWrite(r.Request.Context(), &r.write)
	// The signature of a presigned URL or a form is not made for the attempt.
	if attempt := sdkattempt.ParseRequest(r.Request, r.hostBucket, cmp.Or(r.identity.SigningTime, r.startTime)); !attempt.IsZero() {
		ctx = sdkattempt.WithAttempt(ctx, attempt)
	}
	r.Request = r.WithContext(ctx)
}

// hashClient returns sdkattempt.Write.Client.
func (r *request) hashClient() uint64 {
	// Any proxy's header is used, because a false address only takes the protection from its sender.
	host := r.getClientHost()
	if forwarded := r.original.Header["X-Forwarded-For"]; len(forwarded) > 0 {
		host, _, _ = strings.Cut(forwarded[0], ",")
		host = parseClientAddress(strings.TrimSpace(host)).String()
	}
	var buffer [512]byte
	return max(1, xxh3.Hash(append(codec.AppendString(buffer[:0], r.identity.GetName()), host...)))
}

// describeWrite completes r.write from the request's identity and headers.
func (r *request) describeWrite() {
	var buffer [512]byte
	content := codec.AppendString(buffer[:0], r.route.operation)
	for _, name := range contentHeaders {
		content = codec.AppendString(content, r.getHeader(name))
	}
	r.write.Client, r.write.Content = r.hashClient(), xxh3.Hash(content)
	if !r.identity.SigningTime.IsZero() {
		r.write.SigningTime, r.write.Pause = r.identity.SigningTime.Unix(), 0
	}
}

// delayRefusal waits until the retry of a write that has failed with err can be told from one that waited for this node's pause.
func (h *Handler) delayRefusal(r *request, err error) {
	if r.write.Pause > 0 && errors.Is(err, sdkattempt.ErrOvertaken) {
		_, drainDuration := h.getRecentPause()
		_ = wait.Sleep(r.Context(), drainDuration)
	}
}
