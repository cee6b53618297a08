package rpctest

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

// windowBytes is how much a pipe buffers before its writer blocks.
const windowBytes = 4 << 20

// pipe is one direction of a connection. The network's mutex guards it.
type pipe struct {
	network            *Network
	link               link
	dialler            string
	changed            *sync.Cond
	partial            []byte // an incomplete frame
	frames             []queuedFrame
	queuedBytes        int
	finished           bool // the writer has closed
	broken             bool
	sentCount          uint32
	retransmittedCount float64
}

type queuedFrame struct {
	data    []byte
	arrival time.Time
}

func (n *Network) newPipe(l link) *pipe {
	p := &pipe{network: n, link: l, changed: sync.NewCond(&n.mutex)}
	n.pipes[p] = struct{}{}
	return p
}

func (p *pipe) discardFrames() {
	p.broken, p.frames = true, nil
	delete(p.network.pipes, p)
	p.changed.Broadcast()
}

func (p *pipe) queueFrame(kind frame.Kind, data []byte) {
	n := p.network
	conditions, found := n.linkConditions[p.link]
	if !found {
		conditions = n.conditions
	}
	p.sentCount, p.retransmittedCount = p.sentCount+1, p.retransmittedCount+conditions.Retransmissions
	copyCount := 1
	if draw := n.random.Float64(); kind == frame.Message && draw < conditions.DuplicateMessages ||
		kind == frame.Request && draw < conditions.DuplicateRequests {
		copyCount = 2
	}
	for range copyCount {
		delay := conditions.Delay + time.Duration(n.random.Int64N(int64(conditions.Jitter)+1))
		p.frames = append(p.frames, queuedFrame{data, time.Now().Add(delay)})
		p.queuedBytes += len(data)
	}
	p.changed.Broadcast()
}

func (p *pipe) waitForChange(timeout time.Duration) {
	defer time.AfterFunc(timeout, func() {
		p.network.mutex.Lock()
		defer p.network.mutex.Unlock()
		p.changed.Broadcast()
	}).Stop()
	p.changed.Wait()
}

type conn struct{ outgoing, incoming *pipe }

func (c *conn) Write(data []byte) (int, error) {
	p := c.outgoing
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for p.queuedBytes > windowBytes && !p.broken && !p.finished {
		p.changed.Wait()
	}
	if p.broken || p.finished {
		return 0, syscall.EPIPE
	}
	p.network.sentBytes[p.link.from] += int64(len(data))
	if p.network.conditions.DeliversPartialFrames {
		p.queueFrame(frame.Keepalive, slices.Clone(data)) // That kind is never duplicated.
		return len(data), nil
	}
	p.partial = append(p.partial, data...)
	for len(p.partial) >= frame.HeaderBytes {
		header := frame.DecodeHeader(p.partial)
		size := frame.HeaderBytes + header.Length
		if len(p.partial) < size {
			p.partial = slices.Grow(p.partial, size-len(p.partial))
			break
		}
		if header.Kind == frame.Tunnel && p.network.refusesTunnels {
			return 0, syscall.EPIPE
		}
		if observe := p.network.observer; observe != nil && header.Kind == frame.Request {
			observe(p.link.to, rpc.Method(header.Method), p.partial[frame.HeaderBytes:size])
		}
		p.queueFrame(header.Kind, p.partial[:size])
		p.partial = p.partial[size:]
	}
	return len(data), nil
}

func (c *conn) Read(destination []byte) (int, error) {
	p := c.incoming
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for {
		switch {
		case p.broken:
			return 0, syscall.ECONNRESET
		case p.network.isBlocked(p.link) || p.network.cannotDial[p.dialler] || len(p.frames) == 0 && !p.finished:
			p.changed.Wait()
		case len(p.frames) == 0:
			return 0, io.EOF
		case time.Until(p.frames[0].arrival) > 0:
			p.waitForChange(time.Until(p.frames[0].arrival))
		default:
			count := copy(destination, p.frames[0].data)
			p.frames[0].data = p.frames[0].data[count:]
			if len(p.frames[0].data) == 0 {
				p.frames = p.frames[1:]
			}
			p.queuedBytes -= count
			p.changed.Broadcast()
			return count, nil
		}
	}
}

func (c *conn) Close() error {
	n := c.outgoing.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	c.incoming.discardFrames()
	c.outgoing.finished = true
	if n.blocked[c.outgoing.link] {
		c.outgoing.frames = nil
	}
	c.outgoing.changed.Broadcast()
	return nil
}

// CountSegments implements rpc.SegmentCounter.
func (c *conn) CountSegments() (sentCount, retransmittedCount uint32) {
	c.outgoing.network.mutex.Lock()
	defer c.outgoing.network.mutex.Unlock()
	return c.outgoing.sentCount, uint32(c.outgoing.retransmittedCount)
}

func (c *conn) LocalAddr() net.Addr              { return hostAddress(c.outgoing.link.from) }
func (c *conn) RemoteAddr() net.Addr             { return hostAddress(c.outgoing.link.to) }
func (c *conn) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (c *conn) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (c *conn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
