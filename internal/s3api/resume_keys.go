package s3api

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// A page that its deadline has ended continues at a ResumeKey, which can lie inside a common prefix. A client that may
// list only the common prefixes must neither read nor choose such a key, so the client gets it encrypted and authenticated.
const (
	// resumeTokenPrefix marks a continuation token that holds a ResumeKey. No valid key contains this byte.
	resumeTokenPrefix = "\xff"
	// resumeMarkerPadding is not in the base64 alphabet and needs no escaping in a URL or in XML.
	resumeMarkerPadding = "."
)

var errInvalidResumeKey = errInvalidArgument.withMessage("The continuation token or marker is not from a listing with this prefix and delimiter.")

func newResumeKeyCipher(secret string) cipher.AEAD {
	key := sha256.Sum256([]byte("poolstore resume key\x00" + secret))
	block, _ := aes.NewCipher(key[:])                // fails only for another key length
	sealer, _ := cipher.NewGCMWithRandomNonce(block) // fails only for another cipher
	return sealer
}

func (r *request) encodeListingScope() []byte {
	return codec.AppendString(codec.AppendString(codec.AppendUvarint(nil, r.bucket.ID), r.query.Get("prefix")), r.query.Get("delimiter"))
}

// sealResumeKey returns resumeKey itself while a node of an earlier release may get the next request.
func (h *Handler) sealResumeKey(r *request, resumeKey string) string {
	if h.objects.GetFormatVersion() < clustermap.FormatVersion6 {
		return resumeKey
	}
	return string(h.resumeKeyCipher.Seal(nil, nil, []byte(resumeKey), r.encodeListingScope()))
}

// openResumeKey is the inverse of sealResumeKey. It returns "" for "".
func (h *Handler) openResumeKey(r *request, sealed string) (string, error) {
	if sealed == "" {
		return "", nil
	}
	resumeKey, err := h.resumeKeyCipher.Open(nil, nil, []byte(sealed), r.encodeListingScope())
	switch {
	case err == nil:
		return string(resumeKey), nil
	case h.objects.GetFormatVersion() < clustermap.FormatVersion6:
		return sealed, nil
	}
	return "", errInvalidResumeKey
}

// encodeResumeMarker returns the NextMarker for a result of sealResumeKey. A key cannot serve, because a marker inside
// a common prefix skips that prefix. The padding makes the marker longer than any key, so no key is mistaken for one.
func encodeResumeMarker(sealed string) string {
	return strings.Repeat(resumeMarkerPadding, maxKeyBytes) + base64.RawURLEncoding.EncodeToString([]byte(sealed))
}

// decodeResumeMarker returns "" unless marker is a result of encodeResumeMarker.
func decodeResumeMarker(marker string) string {
	encoded := strings.TrimLeft(marker, resumeMarkerPadding)
	sealed, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(marker)-len(encoded) != maxKeyBytes {
		return ""
	}
	return string(sealed)
}
