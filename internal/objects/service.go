// Package objects performs a gateway's object operations across erasure sets: it
// stores and reads bodies, and commits their records through package catalog.
//
// A body is durable before the record that points to it is proposed, so a failed
// write leaves only unreferenced bytes, which extent garbage collection frees.
package objects

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier"
)

// Config configures a Service.
type Config struct {
	View    settings.View
	Catalog *catalogclient.ObjectClient
	Extents *extent.Client
	Packer  *extent.Packer
	Tiers   *tier.Registry
	Faults  *fault.Registry // may be nil
	Logger  *slog.Logger    // may be nil
	// SyncSettings, if set, returns once View has every change that all sets had applied before the call.
	SyncSettings func(context.Context) error
	// DivertFullSets, if set, returns once full sets have handed off their slots, where another set has room.
	// bodyBytes is the size of a streamed body for which the drives of refusing had no room, and otherwise zero.
	DivertFullSets func(refusing clustermap.SetID, bodyBytes int64) error
	// DayLength replaces the calendar day in restores and lifecycle rules unless zero. It is for tests.
	DayLength time.Duration
	Now       func() time.Time // may be nil
}

// Service performs object operations. It is safe for concurrent use. Operations
// that involve no body are those of the embedded catalog client.
type Service struct {
	*catalogclient.ObjectClient
	view                     settings.View
	extents                  *extent.Client
	packer                   *extent.Packer
	tiers                    *tier.Registry
	faults                   *fault.Registry
	logger                   *slog.Logger
	bufferBytes, replayBytes *semaphore.Weighted
	bufferHolders            bufferHolders
	deleteSlots              chan struct{}
	divertFullSets           func(clustermap.SetID, int64) error
	syncSettings             func(context.Context) error
	dayLength                time.Duration
	now                      func() time.Time
	openReads                openReads
	damage                   damageCache
	searchedHistories        searchedHistories
	corruptionHandler        atomic.Pointer[func(context.Context, *catalog.Version, error)]
}

// GetFormatVersion returns the cluster's active format version.
func (s *Service) GetFormatVersion() clustermap.FormatVersion {
	return s.view.GetMap().GetFormatVersion()
}

// New returns a Service.
func New(config Config) *Service {
	if config.Now == nil {
		config.Now = time.Now
	}
	return &Service{
		ObjectClient:   config.Catalog,
		view:           config.View,
		extents:        config.Extents,
		packer:         config.Packer,
		replayBytes:    semaphore.NewWeighted(maxReplayBytes),
		tiers:          config.Tiers,
		faults:         config.Faults,
		logger:         cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		bufferBytes:    semaphore.NewWeighted(maxBufferedBytes),
		deleteSlots:    make(chan struct{}, sharedDeleteSlots),
		divertFullSets: config.DivertFullSets,
		syncSettings:   config.SyncSettings,
		dayLength:      config.DayLength,
		now:            config.Now,
	}
}
