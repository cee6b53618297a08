package catalog

// OpcodeBaseLateWrites is the first opcode of the protections against late writes.
const OpcodeBaseLateWrites Opcode = 200

// OpConfirmWrite tells a leader that the client of a queued write still waits. It is sent as a key operation whose
// payload is the write's ticket, and has the reply of that write.
const OpConfirmWrite = OpcodeBaseLateWrites + iota

// ReplyKind is the last byte of the reply to a request with RequestVersionWithConfirmation.
type ReplyKind uint8

// The kinds of replies.
const (
	ReplyResult ReplyKind = iota
	// ReplyTicket follows a ticket(8). The write is queued, and is proposed only after an OpConfirmWrite with that ticket.
	ReplyTicket
)
