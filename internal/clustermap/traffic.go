package clustermap

// OtherTraffic replaces the principal, or the bucket too, of traffic beyond a limit on the number of rows.
const OtherTraffic = "(other)"

// Traffic counts S3 requests and the bytes of their bodies.
type Traffic struct {
	Requests      int64 `json:"requests"`
	ReceivedBytes int64 `json:"received_bytes"`
	SentBytes     int64 `json:"sent_bytes"`
}

// Add returns the sum of t and other.
func (t Traffic) Add(other Traffic) Traffic {
	return Traffic{t.Requests + other.Requests, t.ReceivedBytes + other.ReceivedBytes, t.SentBytes + other.SentBytes}
}

// TrafficRow is the traffic of one principal with one bucket.
type TrafficRow struct {
	Bucket    string `json:"bucket"`
	Principal string `json:"principal"` // an access key ID, role/NAME, or * for unsigned requests
	Traffic
}

// TrafficBatch is what one node has counted since its previous batch. It needs format version 5.
type TrafficBatch struct {
	Node NodeID `json:"node"`
	TrafficBatchID
	Rows []TrafficRow `json:"rows"`
}

// TrafficBatchID lets a node send a batch again. It sends the next only after that.
type TrafficBatchID struct {
	Process  uint64 `json:"process"` // random
	Sequence uint64 `json:"sequence"`
}
