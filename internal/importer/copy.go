package importer

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// cutBatch returns the first of pairs, which must be copied, and those that can be appended together with it.
func cutBatch(pairs []versionPair, isKept func(versionPair) bool) []versionPair {
	var batchBytes int64
	for index, pair := range pairs {
		batchBytes += pair.original.Size
		if pair.original.Size > maxBatchedBodyBytes || batchBytes > maxBatchBytes ||
			index == catalog.MaxForeignVersions || isKept(pair) {
			return pairs[:max(index, 1)]
		}
	}
	return pairs
}

// versionCopy is one version of a batch.
type versionCopy struct {
	catalog.ForeignVersion
	body []byte // if it is small
	err  error
}

// copyVersions appends a batch to the key in one entry, without the versions that the source cannot
// deliver, and counts it. The same entry deletes the stored copies of the versions that it appends.
func (k *keyReconciler) copyVersions(batch []versionPair) error {
	var batchBytes int64
	for _, pair := range batch {
		batchBytes += pair.original.Size
	}
	work := throttle.Work{Records: int64(len(batch)), Bytes: min(batchBytes, maxBatchBytes)}
	if err := k.limiter.Wait(k.ctx, work); err != nil {
		return err
	}
	weight := min(batchBytes, maxBodyWeight)
	if err := k.copyBytes.Acquire(k.ctx, weight); err != nil {
		return err
	}
	defer k.copyBytes.Release(weight)
	copies := make([]versionCopy, len(batch))
	if batch[0].original.Size > maxBatchedBodyBytes {
		copies[0].err = k.readChecked(batch[0].original, func() error { return k.streamVersion(batch[0], &copies[0]) })
	} else if err := k.copySmallVersions(batch, copies); err != nil {
		return err
	}
	for index, pair := range batch {
		var stored *storedVersion
		if copies[index].err == nil {
			stored = newStoredVersion(&copies[index].Record)
			k.service.copiedCount.Inc()
		}
		k.countVersion(pair.original, stored)
		if err := k.handleSourceError(pair.original, copies[index].err); err != nil {
			return err
		}
	}
	return nil
}

// readChecked calls read if the version can be stored, and again if its bytes may have been damaged on their way.
func (k *keyReconciler) readChecked(original *source.Version, read func() error) error {
	if err := k.checkNames(original); err != nil {
		return err
	}
	if err := read(); !errors.Is(err, source.ErrDigestMismatch) {
		return err
	}
	return read()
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

// streamVersion copies a large version in constant memory.
func (k *keyReconciler) streamVersion(pair versionPair, copied *versionCopy) error {
	size := pair.original.Size
	body, err := k.source.OpenBody(k.ctx, k.target.Key, pair.original)
	if err != nil {
		return err
	}
	defer body.Close()
	paced := &pacedReader{reconciler: k, body: body, unpaidBytes: -min(size, maxBatchBytes)}
	return k.service.config.Objects.StoreVerified(k.ctx, k.target, paced, size,
		func(stored catalog.Body, crc uint64) error {
			if copied.Record, err = body.Describe(); err != nil {
				return err
			}
			k.completeVersion(&copied.ForeignVersion, pair, crc)
			return k.appendVersions([]catalog.ForeignVersion{copied.ForeignVersion}, stored)
		})
}

// copySmallVersions reads the bodies concurrently, and stores them as one. It sets the error of each
// version that it could not read, and returns that of the cluster.
func (k *keyReconciler) copySmallVersions(batch []versionPair, copies []versionCopy) error {
	errs := requestConcurrently(len(batch), func(index int) error {
		return k.readChecked(batch[index].original,
			func() error { return k.readSmallVersion(batch[index], &copies[index]) })
	})
	versions, bodies := make([]catalog.ForeignVersion, 0, len(batch)), make(net.Buffers, 0, len(batch))
	var bodyBytes int64
	for index := range copies {
		if copies[index].err = errs[index]; errs[index] == nil {
			versions, bodies = append(versions, copies[index].ForeignVersion), append(bodies, copies[index].body)
			bodyBytes += copies[index].Size
		}
	}
	if len(versions) == 0 || k.ctx.Err() != nil {
		return k.ctx.Err()
	}
	k.addReceivedBytes(bodyBytes)
	return k.service.config.Objects.StoreVerified(k.ctx, k.target, &bodies, bodyBytes,
		func(stored catalog.Body, _ uint64) error {
			return k.appendVersions(versions, stored)
		})
}

func (k *keyReconciler) readSmallVersion(pair versionPair, copied *versionCopy) error {
	if copied.Marker = pair.original.IsMarker; !copied.Marker {
		body, err := k.source.OpenBody(k.ctx, k.target.Key, pair.original)
		if err != nil {
			return err
		}
		defer body.Close()
		if copied.body, err = body.ReadAll(); err != nil {
			return err
		}
		if copied.Record, err = body.Describe(); err != nil {
			return err
		}
	}
	k.completeVersion(&copied.ForeignVersion, pair, checksum.ComputeCRC64(copied.body))
	return nil
}

// completeVersion adds what the listing says to what the body says.
func (k *keyReconciler) completeVersion(version *catalog.ForeignVersion, pair versionPair, crc uint64) {
	modTime := pair.original.ModTime
	if modTime.IsZero() { // an unlisted marker may have none
		modTime = time.Now()
	}
	version.ModTime, version.BodyCRC, version.Foreign.Pass = modTime.UnixNano(), crc, k.id.Pass
	if version.Null = pair.original.ID == record.NullVersionID; !version.Null {
		version.Foreign.ID = pair.original.ID
	}
	if pair.stored != nil {
		version.Replaced = pair.stored.sequence
	}
}

func (k *keyReconciler) appendVersions(versions []catalog.ForeignVersion, body catalog.Body) error {
	request := catalog.ForeignAppend{Target: k.target, Latest: k.latest, Versions: versions, Body: body}
	result, err := k.service.config.Objects.AppendForeign(k.ctx, &request)
	if err == nil {
		k.latest = result.Sequence
		k.latest.Position += uint64(len(versions) - 1)
	}
	return err
}

func (w *worker) addReceivedBytes(count int64) {
	w.receivedBytes.Add(count)
	w.service.receivedBytes.Add(float64(count))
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
	k.addReceivedBytes(int64(count))
	if r.unpaidBytes += int64(count); r.unpaidBytes > 0 && err == nil {
		paidBytes := max(r.unpaidBytes, pacingBytes)
		r.unpaidBytes -= paidBytes
		err = k.limiter.Wait(k.ctx, throttle.Work{Bytes: paidBytes})
	}
	return count, err
}
