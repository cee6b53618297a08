package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/throttle"
)

// cutBatch returns the first of pairs, which must be copied, and those that can be appended together with it.
func cutBatch(pairs []versionPair, isKept func(versionPair) bool) []versionPair {
	var batchBytes int64
	for index, pair := range pairs {
		batchBytes += pair.original.Size
		if pair.original.Size > maxBatchedBodyBytes || batchBytes > maxBatchBytes ||
			index == catalog.MaxExternalVersions || isKept(pair) {
			return pairs[:max(index, 1)]
		}
	}
	return pairs
}

// versionCopy is one version of a batch.
type versionCopy struct {
	catalog.ExternalVersion
	body []byte // if it is small
	err  error
}

// batchCopy appends consecutive versions to a key in one entry, without those that the source
// cannot deliver. The same entry deletes the stored copies of the versions that it appends.
type batchCopy struct {
	*keyReconciler
	ctx       context.Context
	pairs     []versionPair
	byteCount int64
	key       encryption.Key // set by run
	// predecessor, if not nil, is the batch before this one. Both transfer at once, and commit in order.
	predecessor *batchCopy

	done     chan struct{} // closed after the fields below are final, and after the predecessor's done
	copies   []versionCopy
	appended record.Sequence // the last sequence of the entry, or zero
	err      error           // of the cluster, in this batch or an earlier one
}

func (b *batchCopy) run() {
	b.copies = make([]versionCopy, len(b.pairs))
	if b.key, b.err = b.service.selectKey(b.ctx, b.bucket.Name); b.err != nil {
		b.err = fmt.Errorf("select the encryption key: %w", b.err)
	} else if len(b.pairs) == 1 && b.byteCount > catalog.MaxSmallBodyBytes { // the write path buffers it where that helps
		err := b.readChecked(b.pairs[0].original, b.streamVersion)
		if b.copies[0].err = err; !isSourceError(err) {
			b.err = err
		}
	} else {
		b.err = b.copySmallVersions()
	}
	b.err = cmp.Or(b.awaitPredecessor(), b.err)
	b.predecessor = nil
}

// awaitPredecessor must be called without a connection to the source, and before the body's
// last read. After that read, the write path takes buffers that the predecessor may need.
func (b *batchCopy) awaitPredecessor() error {
	if b.predecessor == nil {
		return nil
	}
	<-b.predecessor.done
	return b.predecessor.err
}

// readChecked calls read if the version can be stored, and again if its bytes may have been changed on their way.
func (k *keyReconciler) readChecked(original *source.Version, read func() error) error {
	if err := k.checkNames(original); err != nil {
		return err
	}
	if err := read(); !errors.Is(err, source.ErrDigestMismatch) && !errors.Is(err, source.ErrTranscoded) {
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
	if !ok || !selector.Null && selector.ExternalID == "" || !httpguts.ValidHeaderFieldValue(original.ID) {
		return fmt.Errorf("%w: its ID is invalid, or has the form of this bucket's own IDs", source.ErrUnreadable)
	}
	return nil
}

// streamVersion copies the batch's only version in constant memory.
func (b *batchCopy) streamVersion() error {
	pair, copied := b.pairs[0], &b.copies[0]
	body, err := b.source.OpenBody(b.ctx, b.target.Key, pair.original)
	if err != nil {
		return err
	}
	defer body.Close()
	paced := &pacedReader{batch: b, body: body, unpaidBytes: -min(b.byteCount, maxBatchBytes)}
	stream, storedSize := b.key.NewEncrypter(paced), b.key.GetStoredSize(b.byteCount)
	commit := func(stored catalog.Body, crc uint64) error {
		if copied.Record, err = body.Describe(); err != nil {
			return err
		}
		stream.DescribeBody(&copied.Immutable, storedSize, crc)
		keepKMSEncryption(&copied.Immutable, body)
		b.completeVersion(&copied.ExternalVersion, pair)
		return b.appendVersions([]catalog.ExternalVersion{copied.ExternalVersion}, stored)
	}
	return b.service.config.Objects.StoreVerified(b.ctx, b.target, stream, storedSize, commit)
}

// copySmallVersions reads the bodies concurrently, and stores them as one. It sets the error of each
// version that it could not read, and returns that of the cluster.
func (b *batchCopy) copySmallVersions() error {
	errs := b.requestConcurrently(len(b.pairs), func(index int) error {
		pair := b.pairs[index]
		return b.readChecked(pair.original, func() error { return b.readSmallVersion(pair, &b.copies[index]) })
	})
	versions, bodies := make([]catalog.ExternalVersion, 0, len(b.pairs)), make(net.Buffers, 0, len(b.pairs))
	var bodyBytes, receivedBytes int64
	for index := range b.copies {
		copied := &b.copies[index]
		if copied.err = errs[index]; copied.err == nil {
			versions, bodies = append(versions, copied.ExternalVersion), append(bodies, copied.body)
			copied.body, bodyBytes, receivedBytes = nil, bodyBytes+copied.GetStoredSize(), receivedBytes+copied.Size
		}
	}
	b.addReceivedBytes(receivedBytes)
	if err := cmp.Or(b.awaitPredecessor(), b.ctx.Err()); err != nil || len(versions) == 0 {
		return err
	}
	commit := func(stored catalog.Body, _ uint64) error { return b.appendVersions(versions, stored) }
	return b.service.config.Objects.StoreVerified(b.ctx, b.target, &bodies, bodyBytes, commit)
}

func (b *batchCopy) readSmallVersion(pair versionPair, copied *versionCopy) error {
	if copied.Marker = pair.original.IsMarker; !copied.Marker {
		body, err := b.source.OpenBody(b.ctx, b.target.Key, pair.original)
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
		if copied.body, err = b.key.EncryptBody(&copied.Immutable, copied.body); err != nil {
			return err
		}
		keepKMSEncryption(&copied.Immutable, body)
	}
	b.completeVersion(&copied.ExternalVersion, pair)
	return nil
}

// keepKMSEncryption lets a copy whose ETag is no MD5 because of SSE-KMS still say so. Clients compare the ETag of any other
// version with its body, and would report this one as corrupt. A plaintext copy cannot say so, and counts as unchecked.
func keepKMSEncryption(copied *record.Immutable, body *source.Body) {
	switch key := &copied.Transform.Key; {
	case !body.HasKMSEncryption() || copied.External.OpaqueETag == "":
	case key.ID == 0:
		copied.External.IsUnchecked = true
	case key.KMSKeyID == "": // SSE-S3 uses the default key
		key.KMSKeyID = settings.KeyARNPrefix + settings.DefaultKeyName
	}
}

// completeVersion adds what the listing says to what the body says.
func (k *keyReconciler) completeVersion(version *catalog.ExternalVersion, pair versionPair) {
	modTime := pair.original.ModTime
	if modTime.IsZero() { // an unlisted marker may have none
		modTime = time.Now()
	}
	version.ModTime, version.External.Pass = modTime.UnixNano(), k.id.Pass
	if version.Null = pair.original.ID == record.NullVersionID; !version.Null {
		version.External.ID = pair.original.ID
	}
	if pair.stored != nil {
		version.Replaced = pair.stored.sequence
	}
}

func (b *batchCopy) appendVersions(versions []catalog.ExternalVersion, body catalog.Body) error {
	if err := b.awaitPredecessor(); err != nil { // so one batch at a time uses the key's latest sequence
		return err
	}
	request := catalog.ExternalAppend{Target: b.target, Latest: b.latest, Versions: versions, Body: body}
	result, err := b.service.config.Objects.AppendExternal(b.ctx, &request)
	if err == nil {
		result.Sequence.Position += uint64(len(versions) - 1)
		b.latest, b.appended = result.Sequence, result.Sequence
	}
	return err
}

func (w *worker) addReceivedBytes(count int64) {
	w.receivedBytes.Add(count)
	w.service.receivedBytes.Add(float64(count))
}

// pacedReader reads a body at the throttle's rate, and counts its bytes as progress.
// It withholds the end of the body until the batch may commit.
type pacedReader struct {
	batch       *batchCopy
	body        io.Reader
	unpaidBytes int64
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	b := r.batch
	count, err := r.body.Read(buffer)
	b.addReceivedBytes(int64(count))
	if err == io.EOF {
		return count, cmp.Or(b.awaitPredecessor(), err)
	}
	if r.unpaidBytes += int64(count); r.unpaidBytes > 0 && err == nil {
		paidBytes := max(r.unpaidBytes, pacingBytes)
		r.unpaidBytes -= paidBytes
		err = b.limiter.WaitForClients(b.ctx, throttle.Work{Bytes: paidBytes})
	}
	return count, err
}
