package members

func (s *Set) ReportSlowMember(member uint8) { s.reportSlowMember(member) }

const (
	MaxHedgeBurst     = maxHedgeBurst
	MinLateReads      = minLateReads
	MinStallTime      = minStallTime
	ProbeInterval     = probeInterval
	StragglerInterval = stragglerInterval
)
