package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// proxyHost is the loopback address that the nodes advertise. Each node listens
// on 127.0.0.1, and a proxy forwards the same port of proxyHost to it.
const proxyHost = "127.0.0.2"

// network carries all node-to-node connections, so that it can partition
// unmodified server processes without privileges. Like TCP over a broken link,
// it delivers the bytes of surviving connections when the partition ends.
type network struct {
	partition atomic.Pointer[partition]
	linkFault atomic.Pointer[linkFault]
	proxies   map[string]bool
}

// linkFault impairs both directions of the connections to some nodes. A reset loses
// replies to requests that were executed, so their senders' retries are duplicates.
type linkFault struct {
	addresses  []string
	maxDelay   time.Duration // of each transfer
	resetShare float64       // of the transfers
}

// partition separates some nodes from the others.
type partition struct {
	addresses                     map[string]bool // of the isolated nodes
	processIDs                    []int
	blocksInbound, blocksOutbound bool
	healed                        chan struct{}
	blockedCount                  atomic.Int64

	mutex     sync.Mutex
	scannedAt time.Time
	dialled   map[portPair]bool // connections that the isolated nodes opened
}

type portPair struct{ source, target int }

// addProxy forwards connections to the node at address until ctx ends.
func (n *network) addProxy(ctx context.Context, address string) error {
	if n.proxies[address] {
		return nil
	}
	listener, err := net.Listen("tcp", strings.Replace(address, "127.0.0.1", proxyHost, 1))
	if err != nil {
		return err
	}
	n.proxies[address] = true
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forwardConnection(client, address)
		}
	}()
	return nil
}

func (n *network) forwardConnection(client net.Conn, address string) {
	server, err := net.Dial("tcp", address)
	if err != nil {
		_ = client.Close()
		return
	}
	acceptedAt, ports := time.Now(), portPair{
		client.RemoteAddr().(*net.TCPAddr).Port,
		client.LocalAddr().(*net.TCPAddr).Port,
	}
	copyStream := func(target, source net.Conn) {
		defer func() { _ = target.Close() }()
		buffer := make([]byte, 32<<10)
		for {
			count, readErr := source.Read(buffer)
			if p := n.partition.Load(); p != nil {
				isolated := map[net.Conn]bool{client: p.isDialledByIsolatedNode(ports, acceptedAt), server: p.addresses[address]}
				p.waitIfBlocked(isolated[source], isolated[target])
			}
			if link := n.linkFault.Load(); link != nil && slices.Contains(link.addresses, address) {
				time.Sleep(rand.N(link.maxDelay + 1))
				if rand.Float64() < link.resetShare {
					return
				}
			}
			if _, err := target.Write(buffer[:count]); err != nil || readErr != nil {
				return
			}
		}
	}
	go copyStream(client, server)
	copyStream(server, client)
}

func (p *partition) waitIfBlocked(fromIsolated, toIsolated bool) {
	if fromIsolated != toIsolated && (fromIsolated && p.blocksOutbound || toIsolated && p.blocksInbound) {
		p.blockedCount.Add(1)
		<-p.healed
	}
}

// isDialledByIsolatedNode finds the process behind a connection in /proc: the
// traffic is encrypted, and every node has the same source address.
func (p *partition) isDialledByIsolatedNode(ports portPair, acceptedAt time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if acceptedAt.After(p.scannedAt) {
		p.scannedAt = time.Now()
		// The kernel's table can skip entries while it changes, so it is read twice.
		for range 2 {
			p.scanSockets()
		}
	}
	return p.dialled[ports]
}

// scanSockets ignores errors, which mean that a process has exited.
func (p *partition) scanSockets() {
	proc, _ := procfs.NewDefaultFS()
	owned := map[string]bool{}
	for _, processID := range p.processIDs {
		if process, err := proc.Proc(processID); err == nil {
			descriptors, _ := process.FileDescriptorTargets()
			for _, descriptor := range descriptors {
				owned[descriptor] = true
			}
		}
	}
	sockets, _ := proc.NetTCP() //nolint:staticcheck // Netlink is faster, but a few scans per partition do not justify a dependency.
	for _, socket := range sockets {
		if owned[fmt.Sprintf("socket:[%d]", socket.Inode)] {
			p.dialled[portPair{int(socket.LocalPort), int(socket.RemPort)}] = true
		}
	}
}
