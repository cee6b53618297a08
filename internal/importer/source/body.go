package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/record"
)

// ErrTranscoded means that a response has other bytes than the stored ones. Some stores decompress a body
// that was stored with Content-Encoding: gzip unless the request accepts gzip, as the version's next read does.
var ErrTranscoded = errors.New("the source may have decompressed the body")

// Body streams one version. After a broken connection it continues at the same offset. Read
// returns io.EOF only after the bytes have passed the ETag or checksum, where one can be recomputed.
type Body struct {
	ctx     context.Context
	client  *Client
	key     string
	version *Version
	header  http.Header // of the first response
	digests *bodyDigests

	stream  io.ReadCloser // nil between two responses and at the end
	offset  int64
	retries retrier
	result  error // of every further Read
}

// OpenBody starts to read a version that is not a marker. Until the body has ended or is
// closed, the caller must not send another request, which could wait for this connection.
func (c *Client) OpenBody(ctx context.Context, key string, version *Version) (*Body, error) {
	parts, err := c.readLayout(ctx, key, version)
	if err != nil {
		return nil, err
	}
	b := &Body{ctx: ctx, client: c, key: key, version: version, retries: c.newRetrier(true)}
	if b.header, err = b.openStream(); err != nil {
		return nil, err
	}
	if encryption := describeEncryption(b.header); encryption != "" && !c.config.AllowsEncrypted {
		b.Close()
		return nil, fmt.Errorf("%w: it is encrypted there (%s), and would be stored here as plaintext; "+
			"--accept-plaintext allows that", ErrUnreadable, encryption)
	}
	b.digests = newBodyDigests(b.header, parts)
	return b, nil
}

// describeEncryption returns the algorithm of a version's server-side encryption, or "".
func describeEncryption(header http.Header) string {
	return cmp.Or(header.Get("X-Amz-Server-Side-Encryption"), header.Get("X-Amz-Server-Side-Encryption-Customer-Algorithm"))
}

// openStream requests the bytes from b.offset on.
func (b *Body) openStream() (http.Header, error) {
	r := newVersionRequest(http.MethodGet, b.key, b.version.ID)
	if b.version.acceptsGzip {
		r.header.Set("Accept-Encoding", "gzip")
	}
	if b.offset == 0 {
		r.header.Set("X-Amz-Checksum-Mode", "ENABLED")
	} else {
		r.header.Set("Range", fmt.Sprintf("bytes=%d-", b.offset))
	}
	for {
		response, err := b.client.send(b.ctx, r)
		if err == nil {
			b.stream = response.Body
			return response.Header, b.checkResponse(response)
		}
		if err := b.retries.waitForRetry(b.ctx, err); err != nil {
			return nil, classifyAbsence(err)
		}
	}
}

// checkResponse closes the stream unless it belongs to the listed version. A null version may have been replaced.
func (b *Body) checkResponse(response *http.Response) error {
	version, etag := b.version, strings.Trim(response.Header.Get("ETag"), `"`)
	modTime, timeErr := http.ParseTime(response.Header.Get("Last-Modified"))
	var difference string
	switch id := response.Header.Get("X-Amz-Version-Id"); {
	case id != "" && id != version.ID:
		difference = fmt.Sprintf("version ID %q", id)
	case etag == `W/"`+version.ETag:
		return b.refuseTranscoded("a weak ETag")
	case etag != version.ETag:
		difference = fmt.Sprintf("ETag %q, not %q", etag, version.ETag)
	case response.ContentLength >= 0 && response.ContentLength != version.Size-b.offset:
		return b.refuseTranscoded(fmt.Sprintf("%d bytes at offset %d of %d", response.ContentLength, b.offset, version.Size))
	case b.offset > 0 && !strings.HasPrefix(response.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-", b.offset)):
		return b.refuseTranscoded(fmt.Sprintf("another range than that from offset %d", b.offset))
	case version.ID == record.NullVersionID && timeErr == nil && modTime.Sub(version.ModTime).Abs() >= time.Second:
		difference = fmt.Sprintf("the time %s", modTime.Format(time.RFC3339))
	default:
		return nil
	}
	b.Close()
	return fmt.Errorf("%w: its GET returned %s", ErrChanged, difference)
}

func (b *Body) refuseTranscoded(difference string) error {
	b.Close()
	b.version.acceptsGzip = true
	return fmt.Errorf("%w: its GET returned %s; %w", ErrChanged, difference, ErrTranscoded)
}

// verifyEnd returns io.EOF if the response ends at the listed size and the body has passed its digests.
func (b *Body) verifyEnd() error {
	defer b.Close()
	if b.stream != nil {
		if _, err := io.ReadFull(b.stream, make([]byte, 1)); err != io.EOF {
			return b.refuseTranscoded(fmt.Sprintf("no end after the listed %d bytes", b.version.Size))
		}
	}
	return cmp.Or(b.digests.verify(b.version.ETag, b.client.config.HasOpaqueETags), io.EOF)
}

// Read implements io.Reader. Its errors match ErrUnreadable or ErrChanged, or are that of the context.
func (b *Body) Read(buffer []byte) (int, error) {
	for b.result == nil && b.offset < b.version.Size && len(buffer) > 0 {
		if b.stream == nil {
			_, b.result = b.openStream()
			continue
		}
		count, err := b.stream.Read(buffer[:min(int64(len(buffer)), b.version.Size-b.offset)])
		if count > 0 {
			b.offset, b.retries = b.offset+int64(count), b.client.newRetrier(true)
			b.digests.write(buffer[:count])
			return count, nil // the next Read meets any error again
		}
		if err != nil {
			b.Close()
			b.result = b.retries.waitForRetry(b.ctx,
				fmt.Errorf("the source's response broke off at byte %d: %w", b.offset, err))
		}
	}
	if b.result == nil && b.offset == b.version.Size {
		b.result = b.verifyEnd()
	}
	return 0, b.result
}

// ReadAll returns the whole body, once it has passed its digests.
func (b *Body) ReadAll() ([]byte, error) {
	content := make([]byte, b.version.Size)
	_, _ = io.ReadFull(b, content) // the next Read repeats any error
	if _, err := b.Read(nil); err != io.EOF {
		return nil, err
	}
	return content, nil
}

// Close releases the connection. It may be called again.
func (b *Body) Close() {
	if b.stream != nil {
		_ = b.stream.Close() // Nothing was written, so the error carries no information.
		b.stream = nil
	}
}

// HasKMSEncryption reports whether the source serves the version as SSE-KMS, for which S3 defines no ETag.
func (b *Body) HasKMSEncryption() bool { return hasKMSEncryption(b.header) }

// Describe returns the version's record without its ID and time, after Read has returned io.EOF.
func (b *Body) Describe() (described record.Record, err error) {
	attributes := b.version.Attributes
	if attributes == nil {
		read, err := b.client.completeAttributes(b.ctx, b.key, b.version.ID, b.header)
		if err != nil {
			return described, err
		}
		attributes = &read
	} else if announcesTags(b.header) {
		if attributes, err = b.client.CompleteTags(b.ctx, b.key, b.version.ID, *attributes); err != nil {
			return described, err
		}
	}
	described.Immutable, described.Mutable = b.digests.describe(b.version), *attributes
	described.External.IsUnchecked = described.External.IsUnchecked || hasMissingMetadata(b.header) || b.digests.dropsChecksum
	described.Headers = listStoredHeaders(b.header)
	return described, nil
}
