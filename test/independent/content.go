package main

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
)

const writeIDHeader = "X-Amz-Meta-Write-Id"

// generateBody returns the body of the write with the given ID.
func generateBody(writeID uint64, size int64) []byte {
	source := rand.NewPCG(writeID, 0)
	body := make([]byte, 0, size+8)
	for int64(len(body)) < size {
		body = binary.LittleEndian.AppendUint64(body, source.Uint64())
	}
	return body[:size]
}

// generateHeaders returns the stored headers of the write with the given ID.
func generateHeaders(writeID uint64) http.Header {
	return http.Header{
		writeIDHeader:   {fmt.Sprint(writeID)},
		"Content-Type":  {fmt.Sprintf("video/x-%d", writeID%7)},
		"Cache-Control": {fmt.Sprintf("max-age=%d", writeID%11)},
	}
}

func formatHeaders(header http.Header) string {
	return strings.Join([]string{header.Get("Content-Type"), header.Get("Cache-Control")}, ";")
}

func computeETag(body []byte) string { return fmt.Sprintf("%x", md5.Sum(body)) }

func computeMultipartETag(parts [][]byte) string {
	var digests []byte
	for _, part := range parts {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	return fmt.Sprintf("%s-%d", computeETag(digests), len(parts))
}
