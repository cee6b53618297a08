package node

import (
	"encoding/json"
	"net/http"
)

// targetGroup is an element of a response in Prometheus's HTTP service discovery.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// serveTargets lists the nodes that must run, whether or not they do. It reads only the local map, so it works
// without a control leader. Its labels are meta labels, because a target's `pool` would displace that of the metrics.
func (n *Node) serveTargets(writer http.ResponseWriter, _ *http.Request) {
	m, groups := n.agent.GetMap(), []targetGroup{}
	for _, member := range m.ListMemberNodes() {
		groups = append(groups, targetGroup{Targets: []string{member.Endpoint}, Labels: map[string]string{
			"__meta_poolstore_node": member.Name,
			"__meta_poolstore_pool": m.GetPool(member.Pool).Name,
			"__meta_poolstore_rack": member.Rack,
		}})
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(groups) // fails only if the client has gone
}
