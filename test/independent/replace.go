package main

import (
	"context"
	"log"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// evictionDelay is long enough for a stop to be sent, and refused, while the destroyed nodes are still members.
const evictionDelay = 2 * runDuration

// replaceDestroyedNodes evicts the nodes that outages.jsonl in directory marks as destroyed, and replaces them while spares last.
func (s scenario) replaceDestroyedNodes(ctx context.Context, directory string, spares []string) {
	var evictedNodes []string
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		var h history
		if h.readFile(filepath.Join(directory, "outages.jsonl")) != nil {
			continue // not created yet; `check` reports a malformed file
		}
		var nodes []string
		var lastMarkTime time.Time
		for _, mark := range h.marks {
			if mark.Fault == faultDestroy && !slices.Contains(evictedNodes, mark.Node) {
				nodes, lastMarkTime = append(nodes, mark.Node), time.UnixMicro(mark.Time)
			}
		}
		if len(nodes) == 0 || time.Since(lastMarkTime) < evictionDelay || !s.evictNodes(nodes) {
			continue
		}
		evictedNodes = append(evictedNodes, nodes...)
		for ; len(nodes) > 0 && len(spares) > 0; nodes, spares = nodes[1:], spares[1:] {
			s.runCommand("node replace " + nodes[0] + " " + spares[0] + " --yes") // checkReports judges the outcome
		}
		s.refreshEndpoints()
	}
}

// evictNodes reports whether the eviction was accepted. checkReports counts a refusal as a violation.
func (s scenario) evictNodes(nodes []string) bool {
	eviction := s.runCommand("node evict " + strings.Join(nodes, " ") + " --yes")
	s.refreshEndpoints()
	s.runCommand(scrubStatus)
	return eviction.ExitCode == 0
}

// refreshEndpoints directs the load and the commands to the cluster's current members.
func (s scenario) refreshEndpoints() {
	var endpoints []string
	for _, node := range s.runCommand("status").parseOutput().Nodes {
		if node.State != "evicted" {
			endpoints = append(endpoints, formatEndpoint(node.Endpoint))
		}
	}
	if len(endpoints) > 0 {
		log.Printf("using %d endpoints", len(endpoints))
		s.client.endpoints.Store(&endpoints)
	}
}

func formatEndpoint(address string) string { return "http://" + address }
