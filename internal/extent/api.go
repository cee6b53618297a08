package extent

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// LeaseDuration is how long an extent stays open without a renewal.
const LeaseDuration = 15 * time.Second

// MaxPackedBytes is the size limit of a body given to a Packer.
const MaxPackedBytes = 16 << 20

// ServerConfig configures a Server.
type ServerConfig struct {
	Transport *rpc.Transport
	// OnDriveFailure, if set, is called once after a drive's first write error. It must not block.
	OnDriveFailure func(set clustermap.SetID, err error)
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Server serves the shard files of a node's drives.
type Server struct{}

func NewServer(ServerConfig) *Server                                  { return &Server{} }
func (s *Server) AttachDrive(set clustermap.SetID, fs drive.FS) error { return nil }
func (s *Server) DetachDrive(set clustermap.SetID)                    {}
func (s *Server) Close()                                              {}

// ClientConfig configures a Client.
type ClientConfig struct {
	Transport  *rpc.Transport
	View       clustermap.View
	Registry   Registry
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Client reads and writes the extents of any set. A node has one.
type Client struct{}

func NewClient(ClientConfig) *Client { return &Client{} }
func (c *Client) Close()             {}

// NewWriter does no I/O. sizeHint is the expected total size, or 0 if unknown. Always Close the Writer.
func (c *Client) NewWriter(ctx context.Context, set clustermap.SetID, slots clustermap.SlotRange, sizeHint int64) *Writer {
	return &Writer{}
}

// NewReader does no I/O. Always Close the Reader.
func (c *Client) NewReader(ctx context.Context, set clustermap.SetID, location record.Location) *Reader {
	return &Reader{}
}

// ReadBody returns the bytes at location.
func (c *Client) ReadBody(ctx context.Context, set clustermap.SetID, location record.Location) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// ReadRanges fills dst with the concatenation of ranges, which may be in any order.
// It returns nil if every range was read, otherwise one error (or nil) per range.
func (c *Client) ReadRanges(ctx context.Context, set clustermap.SetID, ranges []record.Range, dst []byte) []error {
	return nil
}

type Writer struct{}

func (w *Writer) Write(data []byte) (int, error)   { return 0, errors.ErrUnsupported }
func (w *Writer) Finish() (record.Location, error) { return nil, errors.ErrUnsupported }
func (w *Writer) Verify() error                    { return errors.ErrUnsupported }

// Close does not block: the extents are closed in the background.
func (w *Writer) Close() {}

type Reader struct{}

func (r *Reader) Read(dst []byte) (int, error)         { return 0, errors.ErrUnsupported }
func (r *Reader) WriteTo(dst io.Writer) (int64, error) { return 0, errors.ErrUnsupported }
func (r *Reader) Close() error                         { return nil }

// Packer appends bodies to shared extents. A node has one.
type Packer struct{}

func NewPacker(client *Client) *Packer { return &Packer{} }
func (p *Packer) Append(ctx context.Context, set clustermap.SetID, slot clustermap.Slot, body []byte) (record.Location, error) {
	return nil, errors.ErrUnsupported
}

// AppendAsync does not block. body must not change until done runs. done must not block.
func (p *Packer) AppendAsync(set clustermap.SetID, slot clustermap.Slot, body []byte, done func(record.Location, error)) {
}

// Abandon stops appending to the extents of a location that the catalog rejected. Then append again.
func (p *Packer) Abandon(set clustermap.SetID, location record.Location) {}
func (p *Packer) Close()                                                 {}
