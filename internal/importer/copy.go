package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// copyVersion appends a version of the source to the key. The same entry deletes replaced, which may be nil.
func (k *keyReconciler) copyVersion(original *source.Version, replaced *storedVersion) (*storedVersion, error) {
	if err := k.checkNames(original); err != nil {
		return nil, err
	}
	if err := k.limiter.Wait(k.ctx, throttle.Work{Records: 1, Bytes: min(original.Size, pacingBytes)}); err != nil {
		return nil, err
	}
	request := catalog.ForeignAppend{Target: k.target, Latest: k.latest}
	if replaced != nil {
		request.Replaced = replaced.sequence
	}
	var err error
	if original.IsMarker {
		request.Version.Marker = true
		err = k.appendVersion(&request, original)
	} else if err = k.copyBody(&request, original); errors.Is(err, source.ErrDigestMismatch) {
		err = k.copyBody(&request, original) // the bytes may have been damaged on their way
	}
	if err != nil {
		return nil, err
	}
	k.service.copiedCount.Inc()
	request.Version.Sequence = k.latest
	return newStoredVersion(&request.Version), nil
}

// checkNames refuses a key or ID that no request to this cluster could name.
func (k *keyReconciler) checkNames(original *source.Version) error {
	if len(k.target.Key) > maxKeyBytes || !utf8.ValidString(k.target.Key) {
		return fmt.Errorf("%w: its key is not UTF-8 of at most %d bytes", source.ErrUnreadable, maxKeyBytes)
	}
	selector, ok := catalog.ParseBucketSelector(k.bucket, original.ID)
	if !ok || !selector.Null && selector.ForeignID == "" || !httpguts.ValidHeaderFieldValue(original.ID) {
		return fmt.Errorf("%w: its ID is invalid, or has the form of this bucket's own IDs", source.ErrUnreadable)
	}
	return nil
}

func (k *keyReconciler) copyBody(request *catalog.ForeignAppend, original *source.Version) error {
	weight := min(original.Size, maxBodyWeight)
	if err := k.copyBytes.Acquire(k.ctx, weight); err != nil {
		return err
	}
	defer k.copyBytes.Release(weight)
	body, err := k.source.OpenBody(k.ctx, k.target.Key, original)
	if err != nil {
		return err
	}
	defer body.Close()
	paced := &pacedReader{reconciler: k, body: body, unpaidBytes: -min(original.Size, pacingBytes)}
	return k.service.config.Objects.StoreVerified(k.ctx, k.target, paced, original.Size, func(stored catalog.Body, crc uint64) error {
		if request.Version, err = body.Describe(); err != nil {
			return err
		}
		request.Body, request.Version.BodyCRC = stored, crc
		return k.appendVersion(request, original)
	})
}

func (k *keyReconciler) appendVersion(request *catalog.ForeignAppend, original *source.Version) error {
	version := &request.Version
	version.ModTime = cmp.Or(original.ModTime, time.Now()).UnixNano() // an unlisted marker may have no time
	version.Foreign.Pass = k.id.Pass
	if version.Null = original.ID == record.NullVersionID; !version.Null {
		version.Foreign.ID = original.ID
	}
	result, err := k.service.config.Objects.AppendForeign(k.ctx, request)
	if err == nil {
		k.latest = result.Sequence
	}
	return err
}

// pacedReader reads a body at the throttle's rate, and counts its bytes as progress.
type pacedReader struct {
	reconciler  *keyReconciler
	body        io.Reader
	unpaidBytes int64
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	k := r.reconciler
	count, err := r.body.Read(buffer)
	k.receivedBytes.Add(int64(count))
	k.service.receivedBytes.Add(float64(count))
	if r.unpaidBytes += int64(count); r.unpaidBytes > 0 && err == nil {
		paidBytes := max(r.unpaidBytes, pacingBytes)
		r.unpaidBytes -= paidBytes
		err = k.limiter.Wait(k.ctx, throttle.Work{Bytes: paidBytes})
	}
	return count, err
}
