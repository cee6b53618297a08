// Package encryption encrypts bodies, and wraps the keys and secrets of the settings. It performs no I/O of its own.
//
//	root key     from a file on each node; never stored or sent
//	  wraps      the secrets of the settings, among them the material of each Key
//	Key          one generation of a named key; records name it by its random ID
//	  derives    with a random salt, the key of one stream
//	stream       the body of one PUT, or of one attempt to upload a part
//
// docs/internals/formats/encryption.md describes the stored forms.
package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

const (
	keyBytes       = 32
	rootKeyIDBytes = 8
	// wrappedPrefix starts with a control character, which no command accepts at the start of a secret.
	wrappedPrefix = "\x01wrapped:"
)

// ErrRootKeyMissing means that a secret is wrapped by a root key that this node was not started with.
var ErrRootKeyMissing = errors.New("this node lacks the cluster's root key")

// RootKeyID identifies a root key without revealing it. It has 16 hexadecimal digits.
type RootKeyID string

// RootKey wraps secrets.
type RootKey struct {
	id   RootKeyID
	aead cipher.AEAD
	// macKey is that of HashSecret.
	macKey []byte
}

// GenerateRootKey returns the text of a new root key.
func GenerateRootKey() string {
	var material [keyBytes]byte
	_, _ = rand.Read(material[:]) // It never fails.
	return hex.EncodeToString(material[:])
}

// ParseRootKey reads 32 bytes in hexadecimal or base64. It takes no passphrase, which a drive would let anyone guess offline.
func ParseRootKey(text string) (*RootKey, error) {
	text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
	material, err := hex.DecodeString(text)
	if err != nil {
		material, err = base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
	}
	if err != nil || len(material) != keyBytes {
		return nil, fmt.Errorf("a root key is %d random bytes in hexadecimal or base64, as `openssl rand -hex 32` prints them; "+
			"this text of %d characters is not", keyBytes, len(text))
	}
	derived, err := hkdf.Key(sha256.New, material, nil, "poolstore root key v1", keyBytes+rootKeyIDBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived[:keyBytes])
	if err != nil {
		return nil, err
	}
	macKey, err := hkdf.Key(sha256.New, material, nil, "poolstore hash key v1", keyBytes)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &RootKey{RootKeyID(hex.EncodeToString(derived[keyBytes:])), aead, macKey}, err
}

// GetID returns "" for a nil key.
func (k *RootKey) GetID() RootKeyID {
	if k == nil {
		return ""
	}
	return k.id
}

// WrapSecret returns the stored form of secret. Only the same purpose unwraps it.
func (k *RootKey) WrapSecret(secret, purpose string) string {
	sealed := k.aead.Seal(nil, nil, []byte(secret), []byte(purpose))
	return wrappedPrefix + string(k.id) + ":" + base64.RawStdEncoding.EncodeToString(sealed)
}

// IsWrapped reports whether text has the form of a result of WrapSecret. Such a text must never be used as a secret.
func IsWrapped(text string) bool { return strings.HasPrefix(text, wrappedPrefix) }

// GetWrappingKeyID returns the ID of the root key that has wrapped text, or "" if text is not wrapped.
func GetWrappingKeyID(text string) RootKeyID {
	if !IsWrapped(text) {
		return ""
	}
	id, _, _ := strings.Cut(text[len(wrappedPrefix):], ":")
	return RootKeyID(id)
}

// RootKeys are the root keys that a node was started with. A nil value has none.
type RootKeys struct {
	Current  *RootKey
	Previous *RootKey // may be nil
}

// GetCurrentID returns the ID of Current, or "".
func (r *RootKeys) GetCurrentID() RootKeyID {
	if r == nil {
		return ""
	}
	return r.Current.GetID()
}

// HashSecret returns the HMAC-SHA256 of text under Current, so that a stored result confirms no guess. Without that key it returns the SHA-256.
func (r *RootKeys) HashSecret(text []byte) []byte {
	digest := sha256.New()
	if r.GetCurrentID() != "" {
		digest = hmac.New(sha256.New, r.Current.macKey)
	}
	digest.Write(text)
	return digest.Sum(nil)
}

// FindKey returns the root key with id, or nil.
func (r *RootKeys) FindKey(id RootKeyID) *RootKey {
	switch {
	case r == nil:
	case r.Current.GetID() == id:
		return r.Current
	case r.Previous.GetID() == id:
		return r.Previous
	}
	return nil
}

// UnwrapSecret is the inverse of RootKey.WrapSecret.
func (r *RootKeys) UnwrapSecret(wrapped, purpose string) (string, error) {
	key := r.FindKey(GetWrappingKeyID(wrapped))
	if key == nil {
		return "", fmt.Errorf("%w %.16s", ErrRootKeyMissing, GetWrappingKeyID(wrapped))
	}
	sealed, err := base64.RawStdEncoding.DecodeString(strings.TrimPrefix(wrapped, wrappedPrefix+string(key.id)+":"))
	if err == nil {
		sealed, err = key.aead.Open(nil, nil, sealed, []byte(purpose))
	}
	if err != nil {
		return "", fmt.Errorf("unwrap %s with root key %s: %w", purpose, key.id, err)
	}
	return string(sealed), nil
}
