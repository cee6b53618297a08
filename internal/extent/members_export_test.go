package extent

func (s *setClient) ReportSlowMember(member uint8) { s.reportSlowMember(member) }
