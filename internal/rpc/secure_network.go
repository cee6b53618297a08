package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/socket"
)

// MinSecretLength is the length of the shortest accepted cluster secret.
const MinSecretLength = 16

// ErrWrongSecret means that a peer's key was not derived from the same cluster secret.
var ErrWrongSecret = errors.New("peer has a different cluster secret")

// SecureNetwork is TCP with mutual TLS 1.3. Every node derives the same key pair
// from the cluster secret, and accepts a peer that proves possession of that key.
// Certificate names and dates are not used, so a wrong clock cannot isolate a node.
//
// While the secret is rotated, a node holds two keys. The dialler names the one that it uses in the
// TLS server name, and tries the previous one if the listener does not have the new one.
type SecureNetwork struct {
	configs []*tls.Config // one for each secret, the current one first
}

// NewSecureNetwork derives the TLS credentials from secret. Peers may also use one of previousSecrets.
func NewSecureNetwork(secret string, previousSecrets ...string) (*SecureNetwork, error) {
	n := &SecureNetwork{}
	for _, secret := range append([]string{secret}, previousSecrets...) {
		config, err := deriveTLSConfig(secret)
		if err != nil {
			return nil, err
		}
		n.configs = append(n.configs, config)
	}
	return n, nil
}

// selectConfig returns the credentials that the dialler has named, or else the current ones.
func (n *SecureNetwork) selectConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	index := slices.IndexFunc(n.configs, func(config *tls.Config) bool { return config.ServerName == hello.ServerName })
	return n.configs[max(index, 0)], nil
}

func deriveTLSConfig(secret string) (*tls.Config, error) {
	if len(secret) < MinSecretLength {
		return nil, fmt.Errorf("cluster secret has %d characters; at least %d are required (generate one with `openssl rand -hex 32`)", len(secret), MinSecretLength)
	}
	seed, err := pbkdf2.Key(sha256.New, secret, []byte("poolstore node-to-node key v1"), 20_000, ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive node key: %w", err)
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create node certificate: %w", err)
	}
	return &tls.Config{
		ServerName:                  fmt.Sprintf("key-%x", publicKey[:8]),
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection pins the key instead of verifying a chain
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return ErrWrongSecret
			}
			return nil
		},
	}, nil
}

// Listen implements Network. The handshake runs on a connection's first read.
func (n *SecureNetwork) Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &secureListener{Listener: listener, config: &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: n.selectConfig}}, nil
}

// Dial implements Network.
func (n *SecureNetwork) Dial(ctx context.Context, address string) (conn net.Conn, err error) {
	for _, config := range n.configs {
		conn, err = dialWithConfig(ctx, address, config)
		if !errors.Is(err, ErrWrongSecret) {
			break
		}
	}
	return conn, err
}

func dialWithConfig(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	batching := newBatchingSocket(raw.(*net.TCPConn))
	conn := &secureConn{Conn: tls.Client(batching, config), socket: batching}
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

type secureListener struct {
	net.Listener
	config *tls.Config
}

func (l *secureListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	batching := newBatchingSocket(raw.(*net.TCPConn))
	return &secureConn{Conn: tls.Server(batching, l.config), socket: batching}, nil
}

type secureConn struct {
	*tls.Conn
	socket *batchingSocket
}

// Close omits the TLS close alert, which blocks if the peer is paused. Frame
// lengths already reveal a truncated stream.
func (c *secureConn) Close() error { return c.socket.Close() }

const (
	minSocketBufferBytes = 4 << 10
	maxSocketBufferBytes = 256 << 10
	// batchBytes also holds the records' headers, which would otherwise cost a piece of that size a further write and packet.
	batchBytes = maxSocketBufferBytes + 1<<10
)

// batchingSocket lies below crypto/tls, which by itself makes one system call for
// each 16 KiB record.
type batchingSocket struct {
	*socket.Conn
	readBuffer []byte // grows while reads fill it
	readFilled bool
	unread     []byte

	writeMutex sync.Mutex // crypto/tls also writes alerts from Read
	batch      []byte     // nil outside a batch
}

func newBatchingSocket(raw *net.TCPConn) *batchingSocket {
	useLinearTimeouts(raw)
	return &batchingSocket{Conn: socket.NewConn(raw)}
}

func (s *batchingSocket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.readBuffer == nil || s.readFilled && len(s.readBuffer) < maxSocketBufferBytes {
			s.readBuffer = make([]byte, max(minSocketBufferBytes, 2*len(s.readBuffer)))
		}
		count, err := s.Conn.Read(s.readBuffer)
		if count == 0 {
			return 0, err
		}
		s.unread, s.readFilled = s.readBuffer[:count], count == len(s.readBuffer)
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *batchingSocket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(record)
	}
	if len(s.batch)+len(record) > cap(s.batch) {
		if err := s.flushBatchLocked(); err != nil {
			return 0, err
		}
	}
	s.batch = append(s.batch, record...)
	return len(record), nil
}

func (s *batchingSocket) beginBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batch = GetBuffer(batchBytes)[:0]
}

func (s *batchingSocket) flushBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.flushBatchLocked()
}

func (s *batchingSocket) flushBatchLocked() (err error) {
	if len(s.batch) > 0 {
		_, err = s.Conn.Write(s.batch)
		s.batch = s.batch[:0]
	}
	return err
}

func (s *batchingSocket) endBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.flushBatchLocked()
	ReleaseBuffer(s.batch)
	s.batch = nil
	return err
}
