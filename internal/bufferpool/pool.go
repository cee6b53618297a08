// Package bufferpool recycles byte buffers of one size.
package bufferpool

import "sync"

// minSharedBytes is the capacity from which an idle buffer for each CPU costs more than a second pool operation.
const minSharedBytes = 1 << 20

// placeholder occupies the slot of a sync.Pool that is private to one CPU.
type placeholder struct{}

// Pool is a sync.Pool in which any CPU can take any large buffer. In a plain one, each CPU keeps an item
// that the others cannot take, so they allocate while it is idle. The zero value is ready.
type Pool struct{ pool sync.Pool }

// Get returns a recycled buffer, or nil.
func (p *Pool) Get() []byte {
	for {
		switch item := p.pool.Get().(type) {
		case nil:
			return nil
		case *[]byte:
			return *item
		}
	}
}

// Put recycles a buffer that nothing references any more.
func (p *Pool) Put(buffer []byte) {
	if cap(buffer) >= minSharedBytes {
		p.pool.Put(&placeholder{})
	}
	p.pool.Put(&buffer)
}
