package stripeio

const (
	MaxSlowScore     = maxSlowScore
	MinJournalHedge  = minJournalHedge
	MinLastCopyHedge = minLastCopyHedge
)
