package tier

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

// ErrUnknownTier means that the settings have no tier with the requested name.
var ErrUnknownTier = errors.New("tier is not configured")

// Config configures a Registry.
type Config struct {
	View      settings.View
	Transport http.RoundTripper // nil selects the real network
	Faults    *fault.Registry   // may be nil
	// IsProber reports whether this node probes the tiers although none of its requests has failed.
	// It is true on one node of a cluster. It may be nil.
	IsProber func() bool
}

// Registry holds the client of each tier in a node's settings, and reports the tiers that fail.
type Registry struct {
	config Config
	cancel context.CancelFunc
	prober sync.WaitGroup

	mutex   sync.Mutex
	clients map[string]*Client
}

// NewRegistry returns a Registry, which the caller must close.
func NewRegistry(config Config) *Registry {
	ctx, cancel := context.WithCancel(context.Background())
	r := &Registry{config: config, cancel: cancel, clients: map[string]*Client{}}
	r.prober.Go(func() {
		for wait.Sleep(ctx, recoveryProbeInterval) == nil {
			r.probeTiers(ctx)
		}
	})
	return r
}

// GetClient returns the client of the named tier.
func (r *Registry) GetClient(name string) (*Client, error) {
	current := r.config.View.GetSettings()
	if err := current.CheckRootKey(); err != nil {
		return nil, err
	}
	config := current.GetTier(name)
	if config == nil {
		r.config.View.RequestRefresh()
		return nil, fmt.Errorf("%w: %q", ErrUnknownTier, name)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.clients[name]
	if previous != nil && previous.config == *config {
		return previous, nil
	}
	client := newClient(*config, r.config.Transport)
	if previous != nil {
		previous.httpClient.CloseIdleConnections()
		client.health.needsProbe.Store(previous.health.needsProbe.Load())
	}
	r.clients[name] = client
	return client, nil
}

// probeTiers probes each tier that is due, and drops the clients of removed tiers.
func (r *Registry) probeTiers(ctx context.Context) {
	settings := r.config.View.GetSettings()
	if settings == nil {
		return
	}
	r.dropRemovedClients(settings)
	isProber := r.config.IsProber != nil && r.config.IsProber()
	var probes sync.WaitGroup
	for name, config := range settings.ListTiers() {
		r.reportPause(name, isProber && config.IsPaused)
		client, err := r.GetClient(name)
		if err == nil && client.health.beginProbe(isProber) {
			probes.Go(func() { r.reportProbe(client, client.Probe(ctx, r.config.View.GetMap().ClusterID)) })
		}
	}
	probes.Wait()
}

func (r *Registry) dropRemovedClients(settings *settings.Settings) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, client := range r.clients {
		if settings.GetTier(name) == nil {
			client.httpClient.CloseIdleConnections()
			delete(r.clients, name)
			r.reportPause(name, false)
			r.config.Faults.ClearReport(fault.KindTierUnavailable, name)
		}
	}
}

func (r *Registry) reportPause(name string, isPaused bool) {
	if !isPaused {
		r.config.Faults.ClearReport(fault.KindTierPaused, name)
		return
	}
	r.config.Faults.SetReport(fault.Report{
		Kind: fault.KindTierPaused, Subject: name, Cause: "the transitions to tier " + name + " and its remote deletes wait",
		Remedy: "Finish the move of its store, and run `poolstore tier resume " + name + "`.",
	})
}

func (r *Registry) reportProbe(client *Client, err error) {
	name := client.config.Name
	if err == nil {
		r.config.Faults.ClearReport(fault.KindTierUnavailable, name)
		return
	}
	r.config.Faults.SetReport(fault.Report{
		Kind: fault.KindTierUnavailable, Subject: name, Cause: err.Error(),
		Remedy: "Restore access to " + client.config.GetRedactedEndpoint() + ", or give the tier new credentials or a new URL " +
			"with `poolstore tier add`. Until then reads of its versions fail, and transitions and remote deletes wait.",
	})
}

// Close ends the probes and closes the idle connections to all tiers.
func (r *Registry) Close() {
	r.cancel()
	r.prober.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, client := range r.clients {
		client.httpClient.CloseIdleConnections()
	}
}
