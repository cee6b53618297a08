package policy

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/settings"
)

// FindExistingResult returns the name of the pool or key that request would create, or "" if that does not exist.
// The error says how the existing one differs from the request.
func FindExistingResult(m *clustermap.Map, current *settings.Settings, request controlstate.Request, now time.Time) (string, error) {
	switch request.Kind {
	case controlstate.KindKeyCreate:
		if existing := current.GetKey(request.Key.ID); existing != nil {
			return existing.ID, settings.CheckSameKey(*existing, request.Key, now)
		}
	case controlstate.KindPoolAdd:
		if pool := findRequestedPool(m, request.Pool); pool != nil {
			return pool.Name, checkSamePool(m, pool, request.Pool)
		}
	case controlstate.KindClusterInit:
		pool := findRequestedPool(m, request.Pool)
		if request.Pool.Name == "" && len(request.Pool.Nodes) == 0 {
			pool = &m.Pools[0]
		}
		if pool == nil {
			return m.Pools[0].Name, errors.New("the cluster is already initialized; add servers with `poolstore pool add`")
		}
		if err := checkSamePool(m, pool, request.Pool); err != nil {
			return pool.Name, fmt.Errorf("the cluster is already initialized, and %w; add servers with `poolstore pool add`", err)
		}
		return pool.Name, checkAdminKeyExists(current, request.Key, now)
	}
	return "", nil
}

// checkAdminKeyExists accepts a key without an ID, which a client sends if its user has chosen no credentials.
func checkAdminKeyExists(current *settings.Settings, requested clustermap.AccessKey, now time.Time) error {
	if existing := current.GetKey(requested.ID); requested.ID == "" ||
		existing != nil && requested.Secret != "" && settings.CheckSameKey(*existing, requested, now) == nil {
		return nil
	}
	return fmt.Errorf("the cluster is already initialized, and access key %s with this secret is not one of its "+
		"permanent admin keys; `poolstore cluster create-key` creates one", requested.ID)
}

// findRequestedPool returns the pool with the request's name or, if it has none, that of one of its servers.
// A count identifies no pool: the operator may mean a further pool of the same size, whose servers are not running.
func findRequestedPool(m *clustermap.Map, request controlstate.PoolRequest) *clustermap.Pool {
	if request.Name != "" {
		return m.GetPoolByName(request.Name)
	}
	for _, node := range m.ListMemberNodes() { // A new server may have the name of a retired or evicted node.
		if slices.ContainsFunc(request.Nodes, func(selector string) bool { return isNodeSelected(node, selector) }) {
			return m.GetPool(node.Pool)
		}
	}
	return nil
}

func isNodeSelected(node clustermap.Node, selector string) bool {
	return strings.EqualFold(selector, node.Name) || selector == node.Address
}

// checkSamePool compares only the fields that request sets. A node that has been replaced has no drives, and does not count.
func checkSamePool(m *clustermap.Map, pool *clustermap.Pool, request controlstate.PoolRequest) error {
	hasDrives := map[clustermap.NodeID]bool{}
	for _, drive := range m.Drives {
		hasDrives[drive.Node] = true
	}
	var unselected []string
	nodeCount, absent := 0, slices.Clone(request.Nodes)
	for _, node := range m.Nodes {
		if node.Pool != pool.ID || !hasDrives[node.ID] {
			continue
		}
		nodeCount++
		isSelected := func(selector string) bool { return isNodeSelected(node, selector) }
		if absent = slices.DeleteFunc(absent, isSelected); len(request.Nodes) > 0 && !slices.ContainsFunc(request.Nodes, isSelected) {
			unselected = append(unselected, node.Name)
		}
	}
	switch setSize := pool.DataShards + pool.ParityShards; {
	case len(absent) > 0:
		return fmt.Errorf("%s already exists without %s, and a pool cannot grow", pool.Name, phrase.FormatList(absent))
	case len(unselected) > 0:
		return fmt.Errorf("%s already exists, and also has %s", pool.Name, phrase.FormatList(unselected))
	case request.NodeCount != 0 && request.NodeCount != nodeCount:
		return fmt.Errorf("%s already exists with %d nodes, not %d", pool.Name, nodeCount, request.NodeCount)
	case request.SetSize != 0 && request.SetSize != setSize:
		return fmt.Errorf("%s already exists with set size %d, not %d", pool.Name, setSize, request.SetSize)
	case request.Parity != 0 && request.Parity != pool.ParityShards:
		return fmt.Errorf("%s already exists with parity %d, not %d", pool.Name, pool.ParityShards, request.Parity)
	}
	return nil
}
