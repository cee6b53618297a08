package checksum

import (
	"hash/crc32"

	"github.com/minio/crc64nvme"
)

var (
	ieee       = newPolynomial(crc32.IEEE, 32)
	castagnoli = newPolynomial(crc32.Castagnoli, 32)
	nvme       = newPolynomial(crc64nvme.NVME, 64)
)

// ComputeCRC64 returns the CRC64NVME of data.
func ComputeCRC64(data []byte) uint64 { return crc64nvme.Checksum(data) }

// UpdateCRC64 extends the CRC64NVME crc with data. The CRC of no data is 0.
func UpdateCRC64(crc uint64, data []byte) uint64 { return crc64nvme.Update(crc, data) }

// CombineCRC64 returns the CRC64NVME of the concatenation of two byte strings,
// given their CRCs and the length of the second.
func CombineCRC64(first, second uint64, secondLength int64) uint64 {
	return nvme.combine(first, second, secondLength)
}

// polynomial implements arithmetic in GF(2)[x] modulo a CRC's generator, in
// reflected bit order: the highest bit is the coefficient of x^0.
type polynomial struct {
	generator uint64
	one       uint64
	shifts    [63]uint64 // shifts[i] is x^(8*2^i), the effect of appending 2^i bytes
}

func newPolynomial(generator uint64, width int) *polynomial {
	p := &polynomial{generator: generator, one: 1 << (width - 1)}
	power := p.one >> 8
	for index := range p.shifts {
		p.shifts[index] = power
		power = p.multiply(power, power)
	}
	return p
}

func (p *polynomial) multiply(left, right uint64) uint64 {
	var product uint64
	for bit := p.one; bit != 0; bit >>= 1 {
		if left&bit != 0 {
			product ^= right
		}
		right = right>>1 ^ p.generator&-(right&1)
	}
	return product
}

// combine uses crc(A|B) = crc(A)*x^(8*len(B)) + crc(B), which holds because the
// initial value and the final XOR of these CRCs are equal.
func (p *polynomial) combine(first, second uint64, secondLength int64) uint64 {
	for index := 0; secondLength > 0 && first != 0; index, secondLength = index+1, secondLength>>1 {
		if secondLength&1 != 0 {
			first = p.multiply(p.shifts[index], first)
		}
	}
	return first ^ second
}
