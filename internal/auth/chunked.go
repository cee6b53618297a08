package auth

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
)

const (
	// maxChunkLineBytes is ten times a chunk's size with its signature.
	maxChunkLineBytes = 1024
	// maxTrailerLines is far above the checksum and the signature that a trailer holds.
	maxTrailerLines = 16
)

// chunkReader decodes the aws-chunked encoding:
//
//	chunk   = hex-size [";chunk-signature=" signature] CRLF data CRLF
//	body    = *chunk "0" [";chunk-signature=" signature] CRLF *trailer CRLF
//	trailer = name ":" value [LF] CRLF
//
// Each signature covers the previous one, starting with the request's. A chunk's data is
// returned before its signature is checked, so only io.EOF proves the data authentic.
type chunkReader struct {
	source           *bufio.Reader
	identity         Identity  // its signature is the last verified one
	digest           hash.Hash // of the current chunk; nil if chunks are unsigned
	claimedSignature string
	remaining        int64 // bytes of the current chunk
	inChunk          bool
	trailers         http.Header
}

func newChunkReader(source io.Reader, identity Identity) *chunkReader {
	reader := &chunkReader{source: bufio.NewReaderSize(source, maxChunkLineBytes), identity: identity}
	if identity.payloadHash != streamingUnsignedTrailer {
		reader.digest = sha256.New()
	}
	return reader
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if r.remaining == 0 {
		if err := r.startNextChunk(); err != nil {
			return 0, convertEOF(err)
		}
		if r.remaining == 0 {
			if err := r.readTrailers(); err != nil {
				return 0, err
			}
			return 0, io.EOF
		}
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), r.remaining)])
	r.remaining -= int64(count)
	if r.digest != nil {
		r.digest.Write(buffer[:count])
	}
	return count, convertEOF(err)
}

func convertEOF(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

// startNextChunk verifies the chunk that has just ended and parses the next chunk's header.
func (r *chunkReader) startNextChunk() error {
	if r.inChunk {
		if line, err := r.readLine(); err != nil {
			return err
		} else if line != "" {
			return fmt.Errorf("%w: chunk data is longer than its declared size", ErrMalformedChunk)
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := r.readLine()
	if err != nil {
		return err
	}
	sizeText, extension, _ := strings.Cut(line, ";")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return fmt.Errorf("%w: chunk size %.32q is not a hexadecimal number", ErrMalformedChunk, sizeText)
	}
	r.remaining, r.inChunk = int64(size), true
	r.claimedSignature = strings.TrimPrefix(extension, "chunk-signature=")
	if size == 0 {
		return r.verifyChunk()
	}
	return nil
}

func (r *chunkReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", fmt.Errorf("%w: a line exceeds %d bytes", ErrMalformedChunk, maxChunkLineBytes)
	}
	if err == io.EOF && len(line) > 0 {
		err = io.ErrUnexpectedEOF
	}
	return strings.TrimSuffix(strings.TrimSuffix(string(line), "\n"), "\r"), err
}

func (r *chunkReader) verifyChunk() error {
	if r.digest == nil {
		return nil
	}
	return r.verifySignature(algorithmV4+"-PAYLOAD", EmptyPayloadHash+"\n")
}

// verifySignature checks claimedSignature against the bytes in digest, and resets digest.
func (r *chunkReader) verifySignature(algorithm, headerHashLine string) error {
	identity := &r.identity
	identity.signature = identity.signingKey.sign(func(buffer []byte) []byte {
		digest := [sha256.Size]byte(r.digest.Sum(buffer))
		buffer = appendLines(buffer, algorithm, identity.timestamp, identity.signingKey.scope)
		buffer = appendStrings(append(buffer, identity.signature[:]...), "\n", headerHashLine)
		return hex.AppendEncode(buffer, digest[:])
	})
	r.digest.Reset()
	if !identity.signature.equals(r.claimedSignature) {
		return fmt.Errorf("aws-chunked body: %w", ErrSignatureMismatch)
	}
	return nil
}

// readTrailers consumes the rest of the body. Clients differ in where they write empty lines.
func (r *chunkReader) readTrailers() error {
	r.claimedSignature, r.trailers = "", make(http.Header, 1)
	signed := r.identity.payloadHash == streamingSignedTrailer
	for range maxTrailerLines {
		line, err := r.readLine()
		name, value, found := strings.Cut(line, ":")
		switch {
		case err == io.EOF && signed:
			return r.verifySignature(algorithmV4+"-TRAILER", "")
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case line == "":
		case !found || r.identity.payloadHash == streamingSigned:
			return fmt.Errorf("%w: unexpected line %.32q after the final chunk", ErrMalformedChunk, line)
		case strings.EqualFold(name, "x-amz-trailer-signature"):
			r.claimedSignature = strings.TrimSpace(value)
		default:
			r.trailers.Add(name, strings.TrimSpace(value))
			if signed {
				r.digest.Write([]byte(line + "\n"))
			}
		}
	}
	return fmt.Errorf("%w: more than %d trailer lines", ErrMalformedChunk, maxTrailerLines)
}
