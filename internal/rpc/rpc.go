// Package rpc carries all node-to-node traffic: multiplexed requests and one-way
// messages over mutually authenticated connections that are dialled on demand.
//
// The protocols above it rely on two properties. An error that matches ErrNotSent proves that the peer has not
// received the request, whereas after ErrConnectionLost it may have executed it. And all peers admit the same one
// process for a node ID, as incarnation.go argues, so that a copy of a node cannot vote beside its original.
//
// Only this package sends a request through a third node. A failed link gets a tunnel for the whole connection (failed_links.go,
// tunnel.go), which no caller notices. A Forwarder also sends single requests through a relay that joins them for a busy
// node (forwarder.go, relay.go). Neither repeats a request, so both properties hold on every path.
package rpc

import (
	"context"
	"errors"
	"net"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Network opens connections. Tests substitute one that injects faults.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Method selects a handler. Each package numbers its methods from its base.
type Method uint16

// The first method number of each package.
const (
	MethodBaseReplica Method = (iota + 1) << 8
	MethodBaseExtent
	MethodBaseCatalog
	MethodBaseControl
	MethodBaseObjects
	MethodBaseMigration
	MethodBaseRepair
	MethodBaseLifecycle
	MethodBaseNode
	MethodBaseAdmin
	MethodBaseImport
	MethodBaseArchive
	MethodBaseUsage
)

// Class selects a connection, so that bulk transfers never delay small messages.
type Class uint8

// The traffic classes.
const (
	ClassInteractive Class = iota // consensus and small client requests
	ClassBulk                     // large transfers; each admission.Class of a caller's context has its own, which the Link paces
	ClassPieces                   // transfers of up to 2 MB for which a client waits. Behind a bulk transfer on a full link they would take seconds.
	classRelayed                  // requests that a relay joins
)

const (
	// MaxPayloadBytes is the size limit of one request or message, and of one frame of a reply.
	MaxPayloadBytes = 32 << 20
	// MaxReplyBytes is the size limit of a reply, which the transport cuts into frames. So a handler may
	// return a list whose length follows the cluster's state, as long as its node can hold that in memory.
	MaxReplyBytes = 1 << 30
)

// Handler serves one request and may block. It owns request. from is zero for a
// node that has not joined a cluster. The caller receives the text of a
// returned error, and errors.Is works there for errors made by NewError.
type Handler func(ctx context.Context, from clustermap.NodeID, request []byte) (reply []byte, err error)

// AsyncHandler serves one request on the connection's read loop and must not
// block. It owns request and calls respond exactly once, from any goroutine.
// respond does not block.
type AsyncHandler func(from clustermap.NodeID, request []byte, respond func(reply []byte, err error))

// MessageHandler receives a one-way message on the connection's read loop and
// must not block. It owns message.
type MessageHandler func(from clustermap.NodeID, message []byte)

var (
	// ErrNotSent means that the peer certainly did not receive the request.
	ErrNotSent = errors.New("request was not sent")
	// ErrConnectionLost means that the peer may have executed the request.
	ErrConnectionLost = errors.New("connection was lost before the reply")
)
