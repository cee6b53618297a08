package encryption

import (
	"errors"
	"fmt"
	"io"

	"github.com/minio/sio"

	"github.com/poolstore/poolstore/internal/record"
)

// ErrNotAuthentic means that stored bytes are not those that were encrypted for their position in the body.
var ErrNotAuthentic = errors.New("the encrypted body fails its authentication")

// streamSpan is the part of one stream that a read needs. It consists of whole segments.
type streamSpan struct {
	salt         record.Salt
	firstSegment uint32
	// The segments take storedBytes, and follow headerBytes that are not needed.
	headerBytes, storedBytes int64
	// The read selects plainBytes of their plain bytes, after skippedBytes.
	skippedBytes, plainBytes int64
	// isWholeSegment is set if the stream has only one segment.
	isWholeSegment bool
}

// Decrypter takes the stored bytes of a range of a body, and writes its plain bytes. It writes no
// byte before its segment is authenticated, and has written all once it has taken StoredLength bytes.
type Decrypter struct {
	// StoredOffset and StoredLength select the bytes that Write needs.
	StoredOffset, StoredLength int64

	key      Key
	spans    []streamSpan // the unfinished ones
	segments io.WriteCloser
	output   io.Writer
}

// NewDecrypter prepares to write length plain bytes from offset of version, which k has encrypted, to output.
func (k *Key) NewDecrypter(version *record.Immutable, offset, length int64, output io.Writer) (*Decrypter, error) {
	d := &Decrypter{key: *k, output: output}
	streams := version.Parts
	if !version.HasEncryptedParts() {
		streams = []record.Part{{Size: version.Size, Salt: version.Transform.Salt}}
	}
	var plainStart, storedStart, selectedBytes int64
	for _, stream := range streams {
		storedSize := k.GetStoredSize(stream.Size)
		if first, end := max(offset-plainStart, 0), min(offset+length-plainStart, stream.Size); first < end {
			start := streamHeaderBytes + first/segmentPlainBytes*segmentStoredBytes
			span := streamSpan{
				salt: stream.Salt, firstSegment: uint32(first / segmentPlainBytes), headerBytes: start,
				storedBytes:  min(streamHeaderBytes+countSegments(end)*segmentStoredBytes, storedSize) - start,
				skippedBytes: first % segmentPlainBytes, plainBytes: end - first, isWholeSegment: stream.Size <= segmentPlainBytes,
			}
			if len(d.spans) == 0 {
				d.StoredOffset, span.headerBytes = storedStart+start, 0
			}
			d.spans, d.StoredLength, selectedBytes = append(d.spans, span), d.StoredLength+span.headerBytes+span.storedBytes, selectedBytes+span.plainBytes
		}
		plainStart, storedStart = plainStart+stream.Size, storedStart+storedSize
	}
	if plainStart != version.Size || storedStart != version.GetStoredSize() || selectedBytes != length {
		return nil, fmt.Errorf("streams of %d plain and %d stored bytes do not fit a body of %d and %d, or lack %d bytes at offset %d",
			plainStart, storedStart, version.Size, version.GetStoredSize(), length, offset)
	}
	return d, nil
}

// Write implements io.Writer. It must not be called again after an error.
func (d *Decrypter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if len(d.spans) == 0 {
			return 0, fmt.Errorf("%w: %d bytes follow its last segment", ErrNotAuthentic, len(rest))
		}
		span := &d.spans[0]
		headerBytes := min(span.headerBytes, int64(len(rest)))
		span.headerBytes, rest = span.headerBytes-headerBytes, rest[headerBytes:]
		count := min(span.storedBytes, int64(len(rest)))
		if err := d.decryptSegments(span, rest[:count]); err != nil {
			if _, isCipherError := errors.AsType[sio.Error](err); isCipherError {
				err = fmt.Errorf("%w: %w", ErrNotAuthentic, err)
			}
			return 0, err
		}
		if rest = rest[count:]; span.storedBytes == 0 && span.plainBytes > 0 {
			return 0, fmt.Errorf("%w: a stream ends %d bytes early", ErrNotAuthentic, span.plainBytes)
		} else if span.storedBytes == 0 {
			d.spans, d.segments = d.spans[1:], nil
		}
	}
	return len(data), nil
}

// decryptSegments takes the next stored bytes of span.
func (d *Decrypter) decryptSegments(span *streamSpan, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	span.storedBytes -= int64(len(data))
	if d.segments == nil {
		config, err := d.key.deriveStreamConfig(span.salt)
		if err != nil {
			return err
		}
		if span.isWholeSegment && span.storedBytes == 0 && len(data) <= maxAllocatedBytes {
			return decryptSmallStream(spanWriter{span, d.output}, data, config)
		}
		config.SequenceNumber = span.firstSegment
		if d.segments, err = sio.DecryptWriter(spanWriter{span, d.output}, config); err != nil {
			return err
		}
	}
	if _, err := d.segments.Write(data); err != nil || span.storedBytes > 0 {
		return err
	}
	return d.segments.Close()
}

// maxAllocatedBytes is the size up to which a buffer of its own costs less than sio's, of which it clears 64 KiB for each stream.
const maxAllocatedBytes = 8 << 10

func decryptSmallStream(output io.Writer, segment []byte, config sio.Config) error {
	plain, err := sio.DecryptBuffer(make([]byte, 0, len(segment)), segment, config)
	if err == nil {
		_, err = output.Write(plain)
	}
	return err
}

// spanWriter passes on the plain bytes that span selects.
type spanWriter struct {
	span   *streamSpan
	output io.Writer
}

func (w spanWriter) Write(plain []byte) (int, error) {
	skippedBytes := min(w.span.skippedBytes, int64(len(plain)))
	selected := plain[skippedBytes:][:min(w.span.plainBytes, int64(len(plain))-skippedBytes)]
	w.span.skippedBytes, w.span.plainBytes = w.span.skippedBytes-skippedBytes, w.span.plainBytes-int64(len(selected))
	if len(selected) > 0 {
		if _, err := w.output.Write(selected); err != nil {
			return 0, err
		}
	}
	return len(plain), nil
}
