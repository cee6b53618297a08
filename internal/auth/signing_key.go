package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
	"sync"
)

const (
	algorithmV4     = "AWS4-HMAC-SHA256"
	timestampLayout = "20060102T150405Z"
	dateLength      = len("20060102")
	scopeSuffix     = "/s3/aws4_request"
	// maxCachedSigningKeys bounds the cache at about a megabyte. A key has one entry for each day and region.
	maxCachedSigningKeys = 4096
)

// hexDigest is a SHA-256 digest or HMAC in lowercase hexadecimal.
type hexDigest [2 * sha256.Size]byte

func encodeDigest(digest []byte) (encoded hexDigest) {
	hex.Encode(encoded[:], digest)
	return encoded
}

// equals compares in constant time.
func (d *hexDigest) equals(text string) bool {
	var other hexDigest
	copy(other[:], text)
	return len(text) == len(d) && hmac.Equal(d[:], other[:])
}

func isHexDigest(text string) bool {
	var decoded [sha256.Size]byte
	if len(text) != len(hexDigest{}) {
		return false
	}
	_, err := hex.Decode(decoded[:], []byte(text))
	return err == nil
}

// signingKey is a SigV4 key derived from a secret for one credential scope.
type signingKey struct {
	scope  string
	states sync.Pool // of *signingState
}

// signingState holds the memory that one signature needs, so that signing does not allocate.
type signingState struct {
	mac    hash.Hash
	buffer []byte
}

func deriveSigningKey(secret, scope string) *signingKey {
	material := []byte("AWS4" + secret)
	for component := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(component))
		material = mac.Sum(nil)
	}
	key := &signingKey{scope: scope}
	key.states.New = func() any { return &signingState{mac: hmac.New(sha256.New, material)} }
	return key
}

// sign returns the HMAC of the message that appendMessage appends to an empty buffer.
func (k *signingKey) sign(appendMessage func([]byte) []byte) hexDigest {
	state := k.states.Get().(*signingState)
	defer k.states.Put(state)
	state.buffer = appendMessage(state.buffer[:0])
	state.mac.Reset()
	state.mac.Write(state.buffer)
	return encodeDigest(state.mac.Sum(state.buffer[:0]))
}

// signRequest signs the canonical request that appendCanonical appends to an empty buffer.
func (k *signingKey) signRequest(timestamp string, appendCanonical func([]byte) []byte) hexDigest {
	return k.sign(func(buffer []byte) []byte {
		buffer = appendCanonical(buffer)
		digest := sha256.Sum256(buffer)
		return hex.AppendEncode(appendLines(buffer[:0], algorithmV4, timestamp, k.scope), digest[:])
	})
}

type signingKeyID struct{ secret, scope string }

// signingKeyCache is indexed by secret, so an entry never outlives a changed or revoked key's validity.
type signingKeyCache struct {
	mutex sync.RWMutex
	keys  map[signingKeyID]*signingKey
}

func (c *signingKeyCache) getKey(secret, scope string) *signingKey {
	c.mutex.RLock()
	key := c.keys[signingKeyID{secret, scope}]
	c.mutex.RUnlock()
	if key != nil {
		return key
	}
	key = deriveSigningKey(secret, strings.Clone(scope))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil || len(c.keys) >= maxCachedSigningKeys {
		c.keys = make(map[signingKeyID]*signingKey)
	}
	c.keys[signingKeyID{secret, key.scope}] = key
	return key
}
