package drivetest

import "slices"

const pageBytes = 4096

// content is a file's bytes. Its pages are immutable, so the visible state, the durable
// state and clones share them. A nil page, and the bytes of a page past size, are zeros.
type content struct {
	size  int
	pages []*[pageBytes]byte
}

func (c *content) clone() content { return content{c.size, slices.Clone(c.pages)} }

// readAt returns the number of bytes that it has copied to dst.
func (c *content) readAt(dst []byte, offset int) int {
	count := max(min(len(dst), c.size-offset), 0)
	for dst = dst[:count]; len(dst) > 0; {
		part := dst[:min(len(dst), pageBytes-offset%pageBytes)]
		if page := c.pages[offset/pageBytes]; page != nil {
			copy(part, page[offset%pageBytes:])
		} else {
			clear(part)
		}
		dst, offset = dst[len(part):], offset+len(part)
	}
	return count
}

// writeAt keeps data, which must not change afterwards.
func (c *content) writeAt(data []byte, offset int) {
	for c.resize(max(c.size, offset+len(data))); len(data) > 0; {
		count := min(len(data), pageBytes-offset%pageBytes)
		if count == pageBytes {
			c.pages[offset/pageBytes] = (*[pageBytes]byte)(data)
		} else {
			copy(c.copyPage(offset), data)
		}
		data, offset = data[count:], offset+count
	}
}

func (c *content) resize(size int) {
	if size < c.size {
		clear(c.copyPage(size))
	}
	pageCount := (size + pageBytes - 1) / pageBytes
	c.size, c.pages = size, append(c.pages, make([]*[pageBytes]byte, max(pageCount-len(c.pages), 0))...)[:pageCount]
}

func (c *content) flipBits(offset int, mask byte) {
	if offset < c.size {
		c.copyPage(offset)[0] ^= mask
	}
}

// copyPage replaces the page at offset by an unshared copy, and returns its bytes from offset on.
func (c *content) copyPage(offset int) []byte {
	page := new([pageBytes]byte)
	if shared := c.pages[offset/pageBytes]; shared != nil {
		*page = *shared
	}
	c.pages[offset/pageBytes] = page
	return page[offset%pageBytes:]
}
