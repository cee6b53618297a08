package control

import (
	"context"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	methodRecordTraffic = rpc.MethodBaseControl + 0x90 + iota
	methodGetTraffic
)

// MonthLayout is the time layout of a month's name.
const MonthLayout = "2006-01"

// TrafficQuery selects a month, which defaults to the present one in UTC, and one bucket or all.
type TrafficQuery struct {
	Month  string `json:"month,omitempty"`
	Bucket string `json:"bucket,omitempty"`
}

// TrafficReport is what the nodes have reported for a month.
type TrafficReport struct {
	Month string                  `json:"month"`
	Rows  []clustermap.TrafficRow `json:"rows"`
	// Months lists those that are stored.
	Months []string `json:"months"`
}

func (a *Agent) checkTrafficFormat() error {
	return settings.CheckFormat5(a.GetMap().GetFormatVersion(), "a record of traffic")
}

// RecordTraffic adds batch to the present month, exactly once however often it is sent.
func (a *Agent) RecordTraffic(ctx context.Context, batch clustermap.TrafficBatch) error {
	err := a.checkTrafficFormat()
	if err == nil {
		batch.Node = a.GetNodeID()
		_, err = callLeader[struct{}](ctx, a, methodRecordTraffic, batch)
	}
	return err
}

// GetTraffic reads a month's traffic linearizably.
func (a *Agent) GetTraffic(ctx context.Context, query TrafficQuery) (TrafficReport, error) {
	if err := a.checkTrafficFormat(); err != nil {
		return TrafficReport{}, err
	}
	return queryLeader[TrafficReport](ctx, a, methodGetTraffic, query)
}

func (c *coordinator) handleRecordTraffic(_ context.Context, batch clustermap.TrafficBatch) (struct{}, error) {
	if err := settings.CheckFormat5(c.getState().GetLoggedFormatVersion(), "a record of traffic"); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, c.commitCommand(controlstate.Command{Traffic: &controlstate.TrafficUpdate{Month: c.getTime().UTC().Format(MonthLayout), Batch: batch}})
}

func (c *coordinator) handleGetTraffic(_ context.Context, query TrafficQuery) (TrafficReport, error) {
	if query.Month == "" {
		query.Month = c.getTime().UTC().Format(MonthLayout)
	}
	months := c.getState().Traffic.Months
	return TrafficReport{query.Month, months[query.Month].ListRows(query.Bucket), slices.Sorted(maps.Keys(months))}, nil
}
