package s3api

import (
	"errors"

	"github.com/poolstore/poolstore/internal/objects"
)

// restartIfDeleted repeats an operation whose version was deleted between its lookup and the first
// byte of the response. A move frees its source at once, so the body can be gone within milliseconds.
func restartIfDeleted(serve func(*Handler, *request) error) func(*Handler, *request) error {
	return func(h *Handler, r *request) error {
		for restartCount := 0; ; restartCount++ {
			err := serve(h, r)
			if hasSentContent := r.status != 0 && !r.awaitsDocument; hasSentContent ||
				restartCount == maxRestarts || !errors.Is(err, objects.ErrDeletedDuringRead) {
				return err
			}
			for _, name := range []string{"ETag", "Last-Modified", "X-Amz-Version-Id", "X-Amz-Copy-Source-Version-Id"} {
				delete(r.writer.Header(), name)
			}
		}
	}
}
