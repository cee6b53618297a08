package s3api

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"io"
	"net/http"
	"strings"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
)

// requestBody implements objects.BodyReader: it returns io.EOF only after the
// size, signature, Content-MD5 and checksum of the body have been verified.
type requestBody struct {
	connection   connectionReader
	source       io.Reader
	size         int64 // as declared; negative if unknown
	allowedSizes auth.SizeRange
	readBytes    int64
	err          error

	md5Digest   hash.Hash
	md5         [md5.Size]byte
	expectedMD5 []byte

	checksumDigest      hash.Hash
	checksum            record.Checksum
	expectedChecksum    string // base64; empty if the client supplied none
	isChecksumInTrailer bool
	signedBody          *auth.Body   // nil for a form
	httpTrailers        *http.Header // net/http sets it when the body ends
}

// openBody parses the headers that describe the request's body. It reads nothing,
// so a request that it refuses gets no "100 Continue".
func openBody(r *request, maxBytes int64) (*requestBody, error) {
	body := &requestBody{connection: newConnectionReader(r), allowedSizes: auth.SizeRange{Max: maxBytes}}
	signedBody, err := r.identity.OpenBody(r.Request, &body.connection)
	if err != nil {
		return nil, err
	}
	body.source, body.size = signedBody, signedBody.Size
	body.signedBody, body.httpTrailers = signedBody, &r.original.Trailer
	if body.size > maxBytes {
		return nil, errEntityTooLarge.withMessage("The body has %d bytes; the limit of %s is %d.", body.size, r.route.operation, maxBytes)
	}
	if err := body.parseContentMD5(r.Header); err != nil {
		return nil, err
	}
	// The checksum headers of CompleteMultipartUpload describe the object, not the request.
	if r.route.operation == operationCompleteUpload {
		return body, nil
	}
	return body, body.parseChecksumHeaders(r.Header)
}

func (b *requestBody) parseContentMD5(header http.Header) (err error) {
	b.md5Digest = md5.New()
	if values := header["Content-Md5"]; len(values) > 0 {
		b.expectedMD5, err = base64.StdEncoding.DecodeString(values[0])
		if err != nil || len(b.expectedMD5) != md5.Size {
			return errInvalidDigest
		}
	}
	return nil
}

func (b *requestBody) parseChecksumHeaders(header http.Header) error {
	algorithm, expected, err := findChecksumHeader(header)
	if err != nil {
		return err
	}
	if trailers := header["X-Amz-Trailer"]; len(trailers) > 0 {
		trailerAlgorithm, found := checksum.ParseName(strings.TrimPrefix(strings.ToLower(trailers[0]), "x-amz-checksum-"))
		if !found || len(trailers) > 1 || algorithm != record.ChecksumNone {
			return errInvalidRequest.withMessage("x-amz-trailer must name one x-amz-checksum-* trailer, and excludes a checksum header.")
		}
		algorithm, b.isChecksumInTrailer = trailerAlgorithm, true
	}
	if algorithm == record.ChecksumNone {
		if algorithm, err = parseAlgorithmHeader(header); err != nil {
			return err
		}
	}
	b.expectedChecksum = expected
	return b.requireAlgorithm(algorithm)
}

// requireAlgorithm makes the body compute a checksum of algorithm, unless that is record.ChecksumNone.
func (b *requestBody) requireAlgorithm(algorithm record.ChecksumAlgorithm) error {
	if algorithm == record.ChecksumNone || algorithm == b.checksum.Algorithm {
		return nil
	}
	if b.checksum.Algorithm != record.ChecksumNone {
		return errInvalidRequest.withMessage("The part has a %s checksum, but the upload was created with %s.",
			checksum.GetName(b.checksum.Algorithm), checksum.GetName(algorithm))
	}
	b.checksum.Algorithm, b.checksumDigest = algorithm, checksum.New(algorithm)
	return nil
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.source.Read(buffer)
	b.md5Digest.Write(buffer[:count])
	if b.checksumDigest != nil {
		b.checksumDigest.Write(buffer[:count])
	}
	b.readBytes += int64(count)
	if b.readBytes > b.allowedSizes.Max {
		err = errEntityTooLarge.withMessage("The body exceeds the limit of %d bytes.", b.allowedSizes.Max)
	} else if err == io.EOF {
		if mismatch := b.verifyEnd(); mismatch != nil {
			err = mismatch
		}
	}
	b.err = err
	if err != nil && err != io.EOF {
		// io.ReadFull would drop an error that comes with the last bytes.
		return 0, err
	}
	return count, err
}

func (b *requestBody) verifyEnd() error {
	if b.readBytes < b.allowedSizes.Min {
		return errEntityTooSmall.withMessage("The body has %d bytes; the minimum is %d.", b.readBytes, b.allowedSizes.Min)
	}
	if actual := b.md5Digest.Sum(b.md5[:0]); b.expectedMD5 != nil && !bytes.Equal(actual, b.expectedMD5) {
		return errBadDigest
	}
	if r := b.connection.request; r != nil { // The heads of different bodies can be equal.
		r.write.Content ^= binary.BigEndian.Uint64(b.md5[:])
	}
	if b.checksumDigest != nil {
		b.checksum.Value = b.checksumDigest.Sum(nil)
	}
	if b.expectedChecksum != "" {
		if err := b.verifyChecksum(b.expectedChecksum); err != nil {
			return err
		}
	}
	return b.verifyTrailers()
}

func (b *requestBody) verifyChecksum(expected string) error {
	if expected != formatChecksum(b.checksum, 0) {
		return errBadDigest.withMessage("The body does not match its %s checksum.", checksum.GetName(b.checksum.Algorithm))
	}
	return nil
}

// verifyTrailers checks those of aws-chunked and of HTTP's chunked encoding. Of the arguments of a write, only
// the body's checksum may be among them.
func (b *requestBody) verifyTrailers() error {
	var trailerSets [2]http.Header
	if b.signedBody != nil {
		trailerSets[0] = b.signedBody.GetTrailers()
	}
	if b.httpTrailers != nil {
		trailerSets[1] = *b.httpTrailers
	}
	isMissing := b.isChecksumInTrailer
	for _, trailers := range trailerSets {
		for name, values := range trailers {
			if !isWriteArgument(name) {
				continue
			}
			for _, value := range values {
				if b.checksumDigest == nil || name != checksum.GetHeader(b.checksum.Algorithm) {
					return errInvalidRequest.withMessage("The body has the trailer %.64q, which x-amz-trailer does not declare.", name)
				}
				if err := b.verifyChecksum(value); err != nil {
					return err
				}
				isMissing = false
			}
		}
	}
	if isMissing {
		return errInvalidRequest.withMessage("The body lacks the trailer that x-amz-trailer declares.")
	}
	return nil
}

// GetDigests implements objects.BodyReader.
func (b *requestBody) GetDigests() ([md5.Size]byte, record.Checksum) { return b.md5, b.checksum }
