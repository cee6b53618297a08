package members

func (s *Set) ReportSlowMember(member uint8) { s.reportSlowMember(member) }

func (s *Set) SuspendStaging(member uint8) { s.health[member].suspendStaging() }

const (
	MaxHedgeBurst     = maxHedgeBurst
	MinLateReads      = minLateReads
	MinStallTime      = minStallTime
	ProbeInterval     = probeInterval
	StragglerInterval = stragglerInterval
)
