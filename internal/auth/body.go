package auth

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// Values of the x-amz-content-sha256 header.
const (
	// UnsignedPayload excludes the body from the signature.
	UnsignedPayload = "UNSIGNED-PAYLOAD"
	// EmptyPayloadHash is the payload hash of an empty body.
	EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	streamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	streamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	streamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// Body is a decoded request body. It streams in constant memory, and returns its last
// byte only after the length and every signature have been verified: a caller that has
// received Size > 0 bytes, or io.EOF, has the authentic body.
type Body struct {
	// Size is the declared length after decoding, or -1 for a chunked transfer that declares none.
	Size int64

	source       io.Reader
	chunks       *chunkReader // nil unless the body is aws-chunked
	digest       hash.Hash    // nil unless the signature covers one hash of the whole body
	expectedHash string
	remaining    int64
	err          error
	scratch      [sha256.Size]byte
}

// OpenBody returns the body of the request that produced the identity. source supplies the bytes of request.Body.
// It reads nothing.
func (i *Identity) OpenBody(request *http.Request, source io.Reader) (*Body, error) {
	body := &Body{Size: request.ContentLength, source: source}
	identity, err := i.resolvePayloadHash(request.Header)
	if err != nil {
		return nil, err
	}
	switch identity.payloadHash {
	case UnsignedPayload:
	case streamingSigned, streamingSignedTrailer, streamingUnsignedTrailer:
		size, err := strconv.ParseUint(getHeader(request.Header, "X-Amz-Decoded-Content-Length"), 10, 63)
		if err != nil {
			return nil, fmt.Errorf("%w: an aws-chunked body requires a numeric x-amz-decoded-content-length", ErrMissingLength)
		}
		body.chunks = newChunkReader(source, identity)
		body.Size, body.source = int64(size), body.chunks
	default:
		if !isHexDigest(identity.payloadHash) {
			return nil, fmt.Errorf("%w: x-amz-content-sha256 must be a SHA-256 digest, %s or a STREAMING-* value", ErrInvalidArgument, UnsignedPayload)
		}
		body.digest, body.expectedHash = sha256.New(), strings.ToLower(identity.payloadHash)
	}
	if body.chunks == nil && declaresChunks(request) {
		return nil, fmt.Errorf("%w: Content-Encoding or x-amz-decoded-content-length declares an aws-chunked body, "+
			"which requires a STREAMING-* value in x-amz-content-sha256", ErrInvalidArgument)
	}
	body.remaining = body.Size
	if body.Size < 0 {
		body.remaining = math.MaxInt64
	}
	return body, nil
}

// GetPayloadHash returns the x-amz-content-sha256 that OpenBody enforces. It is empty for an unsigned request without that header.
func (i *Identity) GetPayloadHash(header http.Header) string {
	if i.IsAnonymous() && header["X-Amz-Content-Sha256"] == nil {
		return ""
	}
	resolved, _ := i.resolvePayloadHash(header) // OpenBody reports the error
	return cmp.Or(resolved.payloadHash, UnsignedPayload)
}

// resolvePayloadHash returns a copy of the identity that has the x-amz-content-sha256 of header, even if the
// signature has no payload hash, as in SigV2 and most presigned URLs.
func (i *Identity) resolvePayloadHash(header http.Header) (Identity, error) {
	resolved := *i
	for _, value := range header["X-Amz-Content-Sha256"] {
		if value == resolved.payloadHash || value == UnsignedPayload || value == "" {
			continue
		}
		if resolved.payloadHash != UnsignedPayload || value == streamingSigned || value == streamingSignedTrailer {
			return Identity{}, fmt.Errorf("%w: x-amz-content-sha256 %.64q is not the payload hash of a SigV4 signature", ErrInvalidArgument, value)
		}
		resolved.payloadHash = value
	}
	return resolved, nil
}

// declaresChunks reports whether a header other than x-amz-content-sha256 says that the body is aws-chunked.
func declaresChunks(request *http.Request) bool {
	decodedLength := getHeader(request.Header, "X-Amz-Decoded-Content-Length")
	return decodedLength != "" && decodedLength != strconv.FormatInt(request.ContentLength, 10) ||
		request.ContentLength != 0 && HasChunkedEncoding(request.Header)
}

// HasChunkedEncoding reports whether Content-Encoding lists aws-chunked.
func HasChunkedEncoding(header http.Header) bool {
	return httpguts.HeaderValuesContainsToken(header["Content-Encoding"], "aws-chunked")
}

// Read implements io.Reader.
func (b *Body) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	var count int
	var err error
	if b.remaining > 0 {
		count, err = b.source.Read(buffer[:min(int64(len(buffer)), b.remaining)])
		b.remaining -= int64(count)
		if b.digest != nil {
			b.digest.Write(buffer[:count])
		}
	}
	switch {
	case b.remaining == 0 && (err == nil || err == io.EOF), b.Size < 0 && err == io.EOF:
		b.err = b.verifyEnd()
		if b.err == nil {
			b.err = io.EOF
			return count, io.EOF
		}
	case err == nil:
		return count, nil
	case b.Size >= 0 && (err == io.EOF || errors.Is(err, io.ErrUnexpectedEOF)):
		b.err = fmt.Errorf("%w: received %d of %d bytes", ErrIncompleteBody, b.Size-b.remaining, b.Size)
	default:
		b.err = err
	}
	return 0, b.err
}

func (b *Body) verifyEnd() error {
	if b.digest != nil {
		if actual := encodeDigest(b.digest.Sum(b.scratch[:0])); !actual.equals(b.expectedHash) {
			return ErrPayloadMismatch
		}
	}
	if b.chunks == nil {
		return nil
	}
	switch _, err := io.ReadFull(b.chunks, b.scratch[:1]); err {
	case io.EOF:
		return nil
	case nil:
		return fmt.Errorf("%w: chunks exceed x-amz-decoded-content-length %d", ErrIncompleteBody, b.Size)
	case io.ErrUnexpectedEOF:
		return fmt.Errorf("%w: the final chunk is missing", ErrIncompleteBody)
	default:
		return err
	}
}

// GetTrailers returns the aws-chunked trailers. They are available once the last byte has been read.
func (b *Body) GetTrailers() http.Header {
	if b.chunks == nil {
		return nil
	}
	return b.chunks.trailers
}
