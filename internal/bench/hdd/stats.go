package hdd

// Stats are a disk's totals for the periods in which timing was on.
type Stats struct {
	Reads       int64   `json:"reads"`
	Writes      int64   `json:"writes"`
	Flushes     int64   `json:"flushes"`
	Seeks       int64   `json:"seeks"`
	ReadBytes   int64   `json:"read_bytes"`
	WriteBytes  int64   `json:"write_bytes"`
	BusySeconds float64 `json:"busy_seconds"`
	// WriteSeconds is the part of BusySeconds that writes took.
	WriteSeconds float64 `json:"write_seconds"`
}

// AddScaled returns s plus factor times other. A factor of -1 subtracts.
func (s Stats) AddScaled(other Stats, factor int64) Stats {
	return Stats{
		Reads: s.Reads + factor*other.Reads, Writes: s.Writes + factor*other.Writes,
		Flushes: s.Flushes + factor*other.Flushes, Seeks: s.Seeks + factor*other.Seeks,
		ReadBytes: s.ReadBytes + factor*other.ReadBytes, WriteBytes: s.WriteBytes + factor*other.WriteBytes,
		BusySeconds:  s.BusySeconds + float64(factor)*other.BusySeconds,
		WriteSeconds: s.WriteSeconds + float64(factor)*other.WriteSeconds,
	}
}
