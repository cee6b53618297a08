package archive

import (
	"cmp"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
)

// requestVersion is the first byte of a request to a drive.
const requestVersion = 1

const (
	methodGetState = rpc.MethodBaseArchive + iota
	methodList
	methodWrite
	methodRead
	methodVerify
	methodDelete
	methodWriteLog
	methodWriteCheckpoint
	methodRebuild
	methodReleaseLog
	methodStartRestore
	methodGetRestoreJob
)

// Config configures a Service. The fields from Now on are optional.
type Config struct {
	Transport *rpc.Transport
	View      settings.View
	Agent     *control.Agent
	Replicas  *replica.Host
	Catalogs  *catalogserver.Server
	Reports   *catalogclient.ReportClient
	Versions  *catalogclient.ObjectClient
	Extents   *extent.Client
	// HasCatalogDirectory makes the sets that this node leads start an archive. Every later leader continues it.
	HasCatalogDirectory bool

	Now        func() time.Time
	Faults     *fault.Registry
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service is one node's part of the archives of its sets.
type Service struct {
	config       Config
	stores       sync.Map // of *pieceStore by clustermap.SetID
	drives       sync.Map // of *setDrives by clustermap.SetID
	leaders      sync.Map // of *leader by clustermap.SetID
	checkpoints  *semaphore.Weighted
	writtenBytes prometheus.Counter
}

// NewService registers the package's handlers on the transport.
func NewService(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	s := &Service{config: config, checkpoints: semaphore.NewWeighted(1)}
	s.writtenBytes = promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "poolstore_archive_written_bytes_total", Help: "Bytes of the catalogs' archives that this node has sent to drives, with parity.",
	})
	s.handleOnDrive(methodGetState, (*pieceStore).handleGetState)
	s.handleOnDrive(methodList, (*pieceStore).handleList)
	s.handleOnDrive(methodWrite, (*pieceStore).handleWrite)
	s.handleOnDrive(methodRead, (*pieceStore).handleRead)
	s.handleOnDrive(methodVerify, (*pieceStore).handleVerify)
	s.handleOnDrive(methodDelete, (*pieceStore).handleDelete)
	rpc.HandleJSON(config.Transport, methodWriteLog, s.handleWriteLog)
	rpc.HandleJSON(config.Transport, methodWriteCheckpoint, s.handleWriteCheckpoint)
	rpc.HandleJSON(config.Transport, methodRebuild, s.handleRebuild)
	rpc.HandleJSON(config.Transport, methodStartRestore, s.handleStartRestore)
	rpc.HandleJSON(config.Transport, methodGetRestoreJob, s.handleGetRestoreJob)
	config.Transport.HandleMessage(methodReleaseLog, s.handleReleaseLog)
	return s
}
