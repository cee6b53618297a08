package encryption

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/minio/sio"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
)

const rootKeyText = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"

var testKey = Key{KeyReference: record.KeyReference{ID: 7}, Material: "MATERIAL"}

func parseRootKeys(t testing.TB, text string) *RootKeys {
	key, err := ParseRootKey(text)
	require.NoError(t, err)
	return &RootKeys{Current: key}
}

func TestRootKeyIsTheSameInEachSpelling(t *testing.T) {
	material, _ := hex.DecodeString(rootKeyText)
	expected := parseRootKeys(t, rootKeyText).GetCurrentID()
	for _, text := range []string{
		strings.ToUpper(rootKeyText), " " + rootKeyText + "\r\n\r\n", "\ufeff" + rootKeyText,
		base64.StdEncoding.EncodeToString(material), base64.RawStdEncoding.EncodeToString(material),
	} {
		require.Equal(t, expected, parseRootKeys(t, text).GetCurrentID(), text)
	}
	for _, text := range []string{"", "a passphrase of some length", rootKeyText[2:], rootKeyText + "00", rootKeyText + "\n" + rootKeyText, string(material)} {
		_, err := ParseRootKey(text)
		require.ErrorContains(t, err, "openssl rand -hex 32", text)
	}
	require.NotEqual(t, expected, parseRootKeys(t, GenerateRootKey()).GetCurrentID())
}

func TestSecretUnwrapsOnlyWithItsRootKeyAndPurpose(t *testing.T) {
	keys, others := parseRootKeys(t, rootKeyText), parseRootKeys(t, GenerateRootKey())
	wrapped := keys.Current.WrapSecret("secret", "purpose")
	for _, lacking := range []*RootKeys{nil, others} {
		_, err := lacking.UnwrapSecret(wrapped, "purpose")
		require.ErrorIs(t, err, ErrRootKeyMissing)
	}
	others.Previous = keys.Current
	secret, err := others.UnwrapSecret(wrapped, "purpose")
	require.NoError(t, err)
	require.Equal(t, "secret", secret)
	_, err = keys.UnwrapSecret(wrapped, "another purpose")
	require.Error(t, err)
}

// TestStoredFormsStayReadable has the output of the first release with encryption.
func TestStoredFormsStayReadable(t *testing.T) {
	secret, err := parseRootKeys(t, rootKeyText).UnwrapSecret("\x01wrapped:6f3c476867d8a0f7:wvgwnzScGZjVx3NTNTH97OsdW3wr6HnHhAijtdf/yeMzjg", "purpose")
	require.NoError(t, err)
	require.Equal(t, "secret", secret)

	stored, _ := hex.DecodeString("010000000000000007f30af99abff331248bd606f4be9150ba20000300e0593e8d906a932c59c5c47965da99ea53aee12d1ebfb0a2cd817d24cfe67e66")
	version := record.Immutable{Size: 4, Transform: record.Transform{Key: testKey.KeyReference, Salt: record.Salt(stored[9:]), StoredSize: int64(len(stored))}}
	plain, err := decryptRange(&version, stored, 0, 4, len(stored))
	require.NoError(t, err)
	require.Equal(t, "body", string(plain))
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

// encryptParts returns a multipart version whose parts have the given sizes.
func encryptParts(t require.TestingT, sizes ...int) (version *record.Immutable, plain, stored []byte) {
	version = &record.Immutable{Transform: record.Transform{Key: testKey.KeyReference}}
	for _, size := range sizes {
		var part record.Immutable
		encrypted, err := testKey.EncryptBody(&part, generateBytes(size))
		require.NoError(t, err)
		require.EqualValues(t, len(encrypted), testKey.GetStoredSize(int64(size)))
		version.Parts = append(version.Parts, record.Part{Size: part.Size, Salt: part.Transform.Salt})
		plain, stored = append(plain, generateBytes(size)...), append(stored, encrypted...)
	}
	version.Size, version.Transform.StoredSize = int64(len(plain)), int64(len(stored))
	return version, plain, stored
}

func decryptRange(version *record.Immutable, stored []byte, offset, length int64, writeBytes int) ([]byte, error) {
	var plain bytes.Buffer
	decrypter, err := testKey.NewDecrypter(version, offset, length, &plain)
	if err != nil {
		return nil, err
	}
	for chunk := range slices.Chunk(stored[decrypter.StoredOffset:][:decrypter.StoredLength], writeBytes) {
		if _, err := decrypter.Write(chunk); err != nil {
			return plain.Bytes(), err
		}
	}
	return plain.Bytes(), nil
}

// drawNearBoundary prefers the multiples of a segment, and their neighbors.
func drawNearBoundary(t *rapid.T, label string, limit int) int {
	value := rapid.IntRange(0, 3).Draw(t, label+" segments")*segmentPlainBytes + rapid.OneOf(rapid.IntRange(-2, 2), rapid.IntRange(0, segmentPlainBytes)).Draw(t, label)
	return min(max(value, 0), limit)
}

func TestEveryRangeOfEveryPartDecrypts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := make([]int, rapid.IntRange(1, 3).Draw(t, "part count"))
		for index := range sizes {
			sizes[index] = drawNearBoundary(t, "size", 1<<20)
		}
		version, plain, stored := encryptParts(t, sizes...)
		for range 8 {
			offset := drawNearBoundary(t, "offset", len(plain))
			if rapid.Bool().Draw(t, "is in a later part") {
				offset = min(offset+sizes[0], len(plain))
			}
			length := rapid.SampledFrom([]int{drawNearBoundary(t, "length", len(plain)-offset), len(plain) - offset}).Draw(t, "selected length")
			actual, err := decryptRange(version, stored, int64(offset), int64(length), rapid.SampledFrom([]int{13, 4096, segmentStoredBytes, 1 << 20}).Draw(t, "write size"))
			require.NoError(t, err)
			require.True(t, bytes.Equal(plain[offset:][:length], actual))
		}
	})
}

func TestRangeNeedsOnlyItsSegments(t *testing.T) {
	version, _, _ := encryptParts(t, 10*segmentPlainBytes, 10*segmentPlainBytes)
	decrypter, err := testKey.NewDecrypter(version, 13*segmentPlainBytes+5, 100, io.Discard)
	require.NoError(t, err)
	require.EqualValues(t, segmentStoredBytes, decrypter.StoredLength)
	require.EqualValues(t, StreamOverheadBytes, testKey.GetStoredSize(1)-1)
}

func TestNoChangedByteIsReturned(t *testing.T) {
	version, plain, stored := encryptParts(t, 2*segmentPlainBytes+10, 2*segmentPlainBytes+10)
	partBytes, header := len(stored)/2, int(streamHeaderBytes)
	swap := func(data []byte, first, second, length int) {
		copy(data[first:], stored[second:][:length])
		copy(data[second:], stored[first:][:length])
	}
	for name, damage := range map[string]func(data []byte){
		"bit of a segment's header": func(data []byte) { data[header+5] ^= 1 },
		"bit of the ciphertext":     func(data []byte) { data[partBytes+1000] ^= 1 },
		"bit of the last tag":       func(data []byte) { data[len(data)-1] ^= 1 },
		"swapped segments":          func(data []byte) { swap(data, header, header+segmentStoredBytes, segmentStoredBytes) },
		"swapped parts":             func(data []byte) { swap(data, 0, partBytes, partBytes) },
	} {
		damaged := slices.Clone(stored)
		damage(damaged)
		actual, err := decryptRange(version, damaged, 0, version.Size, 1<<20)
		require.ErrorIs(t, err, ErrNotAuthentic, name)
		require.True(t, len(actual) < len(plain) && bytes.HasPrefix(plain, actual), name)
	}
}

func TestEachStreamHasItsOwnKey(t *testing.T) {
	version, _, stored := encryptParts(t, 100, 100)
	require.NotEqual(t, version.Parts[0].Salt, version.Parts[1].Salt)
	require.NotEqual(t, stored[50:100], stored[len(stored)/2:][50:100])
}

// TestObjectOfATierDecryptsWithoutItsRecord follows docs/internals/formats/encryption.md.
func TestObjectOfATierDecryptsWithoutItsRecord(t *testing.T) {
	_, plain, stored := encryptParts(t, segmentPlainBytes, 0, 2*segmentPlainBytes+1, 5)
	var actual []byte
	for len(stored) > 0 {
		require.EqualValues(t, testKey.ID, binary.BigEndian.Uint64(stored[1:]))
		config, err := testKey.deriveStreamConfig(record.Salt(stored[9:]))
		require.NoError(t, err)
		stored = stored[streamHeaderBytes:]
		end := 0
		for isFinal := false; !isFinal; end += int(binary.LittleEndian.Uint16(stored[end+2:])) + 1 + segmentOverheadBytes {
			isFinal = stored[end+4]&0x80 != 0
		}
		actual, err = sio.DecryptBuffer(actual, stored[:end], config)
		require.NoError(t, err)
		stored = stored[end:]
	}
	require.True(t, bytes.Equal(plain, actual))
}

// failingOnce returns err with its last bytes, and io.EOF afterwards.
type failingOnce struct {
	data []byte
	err  error
}

func (r *failingOnce) Read(dst []byte) (count int, err error) {
	if count = copy(dst, r.data); count == len(r.data) {
		err, r.err = r.err, io.EOF
	}
	r.data = r.data[count:]
	return count, err
}

func TestFailedSourceNeverEndsAStream(t *testing.T) {
	for _, cause := range []error{io.ErrUnexpectedEOF, errors.New("the checksum differs")} {
		for _, size := range []int{0, 1, 100, segmentPlainBytes, segmentPlainBytes + 1, 2*segmentPlainBytes + 1} {
			_, err := io.ReadAll(testKey.NewEncrypter(&failingOnce{generateBytes(size), cause}))
			require.ErrorIs(t, err, cause, size)
		}
	}
}

func TestEncrypterDescribesItsBodyAfterAnyReads(t *testing.T) {
	for _, size := range []int{0, 1, segmentPlainBytes, segmentPlainBytes + 1} {
		plain := generateBytes(size)
		stream := testKey.NewEncrypter(iotest.DataErrReader(bytes.NewReader(plain)))
		stored, err := io.ReadAll(iotest.OneByteReader(stream))
		require.NoError(t, err)
		var version record.Immutable
		stream.DescribeBody(&version, int64(len(stored)), 0)
		require.Equal(t, checksum.ComputeCRC64(plain), version.GetPlainCRC())
		actual, err := decryptRange(&version, stored, 0, int64(size), 1<<20)
		require.NoError(t, err)
		require.True(t, bytes.Equal(plain, actual), size)
	}
}

func FuzzParseRootKey(f *testing.F) {
	f.Add(rootKeyText)
	f.Add("AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=\n")
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ParseRootKey(text); err == nil {
			require.Len(t, key.GetID(), 2*rootKeyIDBytes)
		}
	})
}

func FuzzUnwrapSecret(f *testing.F) {
	keys := parseRootKeys(f, rootKeyText)
	f.Add(keys.Current.WrapSecret("secret", "purpose"))
	f.Add(wrappedPrefix)
	f.Fuzz(func(t *testing.T, wrapped string) {
		if secret, err := keys.UnwrapSecret(wrapped, "purpose"); err == nil {
			require.Equal(t, "secret", secret)
		}
	})
}

func FuzzDecrypter(f *testing.F) {
	version, plain, stored := encryptParts(f, 100, segmentPlainBytes+100, 0, 9000)
	f.Add(uint32(30), []byte{1}, uint32(0), uint16(100))
	f.Add(uint32(185), []byte{0xff, 0xff}, uint32(90), uint16(60000))
	f.Fuzz(func(t *testing.T, position uint32, replacement []byte, offset uint32, writeBytes uint16) {
		damaged, start := slices.Clone(stored), int(offset)%len(plain)
		copy(damaged[int(position)%len(damaged):], replacement)
		actual, err := decryptRange(version, damaged, int64(start), int64(len(plain)-start), int(writeBytes)+1)
		require.True(t, bytes.HasPrefix(plain[start:], actual))
		require.Equal(t, err == nil, len(actual) == len(plain)-start, err)
	})
}

func BenchmarkStream(b *testing.B) {
	for name, size := range map[string]int{"1KiB": 1 << 10, "8MiB": 8 << 20} {
		version, plain, stored := encryptParts(b, size)
		b.Run("encrypt/"+name, func(b *testing.B) {
			b.SetBytes(int64(size))
			for buffer := make([]byte, len(stored)+1); b.Loop(); {
				_, _ = io.ReadFull(testKey.NewEncrypter(bytes.NewReader(plain)), buffer)
			}
		})
		b.Run("decrypt/"+name, func(b *testing.B) {
			for b.SetBytes(int64(size)); b.Loop(); {
				decrypter, _ := testKey.NewDecrypter(version, 0, version.Size, io.Discard)
				_, _ = decrypter.Write(stored[decrypter.StoredOffset:])
			}
		})
	}
}
