package controlstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// A row takes about 100 bytes, so these limits keep the ledger within 6 MB, and a month within one reply.
const (
	maxTrafficMonths, maxTrafficRows = 13, 60000
	// Beyond maxNamedRows in a month, new principals share one row for each bucket. Beyond twice that, new buckets share one.
	maxNamedRows = 15000
)

// TrafficLedger has the traffic of the last months. It needs format version 5.
type TrafficLedger struct {
	Months      map[string]MonthTraffic                         `json:"months"` // by a name like 2027-01
	LastBatches map[clustermap.NodeID]clustermap.TrafficBatchID `json:"last_batches"`
}

// MonthTraffic has the traffic by bucket name and principal.
type MonthTraffic map[string]map[string]clustermap.Traffic

// TrafficUpdate adds a batch to a month.
type TrafficUpdate struct {
	Month string                  `json:"month"`
	Batch clustermap.TrafficBatch `json:"batch"`
}

func (m MonthTraffic) countRows() (rowCount int) {
	for _, principals := range m {
		rowCount += len(principals)
	}
	return rowCount
}

// ListRows returns the rows of one bucket, or of all if bucket is empty, in the order of their names.
func (m MonthTraffic) ListRows(bucket string) (rows []clustermap.TrafficRow) {
	for name, principals := range m {
		for principal, traffic := range principals {
			if bucket == "" || name == bucket {
				rows = append(rows, clustermap.TrafficRow{Bucket: name, Principal: principal, Traffic: traffic})
			}
		}
	}
	slices.SortFunc(rows, func(a, b clustermap.TrafficRow) int {
		return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Principal, b.Principal))
	})
	return rows
}

// addRows returns a copy of m with rows.
func (m MonthTraffic) addRows(rows []clustermap.TrafficRow) MonthTraffic {
	next, isCopied, rowCount := copyMap(m), map[string]bool{}, m.countRows()
	for _, row := range rows {
		if _, exists := next[row.Bucket][row.Principal]; !exists && rowCount >= maxNamedRows {
			if row.Principal = clustermap.OtherTraffic; rowCount >= 2*maxNamedRows && next[row.Bucket] == nil {
				row.Bucket = clustermap.OtherTraffic
			}
		}
		if !isCopied[row.Bucket] {
			next[row.Bucket], isCopied[row.Bucket] = copyMap(next[row.Bucket]), true
		}
		previous, exists := next[row.Bucket][row.Principal]
		if next[row.Bucket][row.Principal] = previous.Add(row.Traffic); !exists {
			rowCount++
		}
	}
	return next
}

// copyMap is maps.Clone that never returns nil.
func copyMap[M ~map[K]V, K comparable, V any](original M) M {
	if original == nil {
		return M{}
	}
	return maps.Clone(original)
}

// applyUpdate returns a copy of l with update, unless l already has its batch.
func (l TrafficLedger) applyUpdate(update *TrafficUpdate) TrafficLedger {
	batch := &update.Batch
	if last := l.LastBatches[batch.Node]; last.Process == batch.Process && last.Sequence >= batch.Sequence {
		return l
	}
	l.Months, l.LastBatches = copyMap(l.Months), copyMap(l.LastBatches)
	l.Months[update.Month], l.LastBatches[batch.Node] = l.Months[update.Month].addRows(batch.Rows), batch.TrafficBatchID
	names, rowCount := slices.Sorted(maps.Keys(l.Months)), 0
	for index, name := range slices.Backward(names) {
		rowCount += l.Months[name].countRows()
		if name != update.Month && (len(names)-index > maxTrafficMonths || rowCount > maxTrafficRows) {
			delete(l.Months, name)
		}
	}
	return l
}

// ListMissingRows returns what l lacks of copied, which has earlier values of month. A row may occur more than once in it.
func (l TrafficLedger) ListMissingRows(month string, copied []clustermap.TrafficRow) (missing []clustermap.TrafficRow) {
	highest, surplusRequests := MonthTraffic{}, int64(0)
	for _, row := range copied {
		if highest[row.Bucket] == nil {
			highest[row.Bucket] = map[string]clustermap.Traffic{}
		}
		if row.Requests > highest[row.Bucket][row.Principal].Requests {
			highest[row.Bucket][row.Principal] = row.Traffic
		}
	}
	for _, row := range highest.ListRows("") {
		held := l.Months[month][row.Bucket][row.Principal]
		if surplusRequests += row.Requests; row.Requests > held.Requests {
			row.Traffic = clustermap.Traffic{Requests: row.Requests - held.Requests,
				ReceivedBytes: max(row.ReceivedBytes-held.ReceivedBytes, 0), SentBytes: max(row.SentBytes-held.SentBytes, 0)}
			missing = append(missing, row)
		}
	}
	for _, row := range l.Months[month].ListRows("") {
		surplusRequests -= row.Requests
	}
	// A full month may have the rows under clustermap.OtherTraffic, and a full ledger has dropped its oldest months.
	isDropped := l.Months[month] == nil && len(l.Months) >= maxTrafficMonths && month < slices.Min(slices.Collect(maps.Keys(l.Months)))
	if isDropped || l.Months[month].countRows() >= maxNamedRows && surplusRequests <= 0 {
		return nil
	}
	return missing
}
