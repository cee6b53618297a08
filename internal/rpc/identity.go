package rpc

import (
	"encoding/binary"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

const (
	// protocolVersion covers the frames and the hello. What requests may hold follows the cluster's format version.
	protocolVersion = 2
	helloFixedBytes = 13
)

// Directory supplies the cluster ID and the nodes' addresses. A clustermap.View is one.
type Directory interface {
	// GetMap is called for every frame and must not block. It may return nil.
	GetMap() *clustermap.Map
	RequestRefresh()
}

// identity is zero until the node joins a cluster.
type identity struct {
	clusterID string
	node      clustermap.NodeID
	directory Directory
}

func (i *identity) getMap() *clustermap.Map {
	if i.directory == nil {
		return nil
	}
	return i.directory.GetMap()
}

// SetIdentity makes the transport a member of a cluster. Before this call, only
// CallAddress works, and peers of every cluster with the same secret are accepted.
func (t *Transport) SetIdentity(clusterID string, node clustermap.NodeID, directory Directory) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.identity.Store(&identity{clusterID: clusterID, node: node, directory: directory})
	for client := range t.iterateClients {
		client.queueFrame(frame.Header{Kind: frame.Hello}, t.getHello(client.destination.node).encode())
	}
}

// GetNodeID returns this node's ID, or zero before SetIdentity.
func (t *Transport) GetNodeID() clustermap.NodeID { return t.identity.Load().node }

// hello is | version u16 | from u32 | to u32 | oldest format u8 | newest format u8 | active format u8 | cluster ID |.
type hello struct {
	from, to     clustermap.NodeID // to is zero if the dialler accepts any node
	formats      clustermap.FormatRange
	activeFormat clustermap.FormatVersion // in the dialler's map, or zero
	clusterID    string
}

func (h hello) encode() []byte {
	encoded := binary.LittleEndian.AppendUint16(nil, protocolVersion)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(h.from))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(h.to))
	encoded = append(encoded, byte(h.formats.Oldest), byte(h.formats.Newest), byte(h.activeFormat))
	return append(encoded, h.clusterID...)
}

func decodeHello(encoded []byte) (hello, error) {
	if len(encoded) < 2 {
		return hello{}, errMalformedFrame
	}
	if version := binary.LittleEndian.Uint16(encoded); version != protocolVersion {
		return hello{}, fmt.Errorf("%w %d: the called node speaks version %d", ErrProtocolVersion, version,
			protocolVersion)
	}
	if len(encoded) < helloFixedBytes {
		return hello{}, errMalformedFrame
	}
	return hello{
		from: clustermap.NodeID(binary.LittleEndian.Uint32(encoded[2:])),
		to:   clustermap.NodeID(binary.LittleEndian.Uint32(encoded[6:])),
		formats: clustermap.FormatRange{
			Oldest: clustermap.FormatVersion(encoded[10]), Newest: clustermap.FormatVersion(encoded[11]),
		},
		activeFormat: clustermap.FormatVersion(encoded[12]),
		clusterID:    string(encoded[helloFixedBytes:]),
	}, nil
}

// checkPeer returns the reason to refuse a peer, if there is one.
func (i *identity) checkPeer(peer hello, current *clustermap.Map) error {
	switch {
	case i.clusterID != "" && peer.clusterID != "" && i.clusterID != peer.clusterID:
		return fmt.Errorf("%w: %s and %s", ErrForeignCluster, peer.clusterID, i.clusterID)
	case peer.to != 0 && peer.to != i.node:
		return fmt.Errorf("%w: expected node %d, found node %d", ErrWrongNode, peer.to, i.node)
	case peer.from != 0 && current != nil && IsFenced(current, peer.from):
		return fmt.Errorf("%w: node %d", ErrEvicted, peer.from)
	}
	return nil
}

// checkFormats refuses a connection between two members if either is outside the other's active
// format version. A server that has not joined is let through, so that `pool add` can name it.
func checkFormats(peer hello, current *clustermap.Map) error {
	if peer.from == 0 || current == nil {
		return nil
	}
	err := peer.formats.Check("the calling node", current.GetFormatVersion())
	if err == nil && peer.activeFormat != 0 {
		err = clustermap.GetSupportedFormats().Check("the called node", peer.activeFormat)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProtocolVersion, err)
	}
	return nil
}

// IsFenced reports whether a node was evicted or removed. IDs only increase, so an
// ID above the last assigned one belongs to a node of a newer map.
func IsFenced(current *clustermap.Map, id clustermap.NodeID) bool {
	if node := current.GetNode(id); node != nil {
		return node.Evicted
	}
	return id <= current.LastIDs.Node
}

func (i *identity) resolveAddress(id clustermap.NodeID) (string, error) {
	current := i.getMap()
	if current == nil {
		return "", fmt.Errorf("%w: this node has not joined a cluster", ErrNotSent)
	}
	if IsFenced(current, id) {
		return "", fmt.Errorf("%w: %w: node %d", ErrNotSent, ErrPeerEvicted, id)
	}
	node := current.GetNode(id)
	if node == nil {
		i.directory.RequestRefresh()
		return "", fmt.Errorf("%w: node %d is not in the cluster map of epoch %d", ErrNotSent, id, current.Epoch)
	}
	return node.Address, nil
}

// MarkEvicted records that a member has refused this node with ErrEvicted. An evicted node receives no further map, so only that tells it.
func (t *Transport) MarkEvicted() { t.isEvicted.Store(true) }

// IsEvicted reports whether a member has refused this node with ErrEvicted.
func (t *Transport) IsEvicted() bool { return t.isEvicted.Load() }
