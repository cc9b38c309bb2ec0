package protocol

// ReplyCodec lets an experiment give a script another reply than the recorded one, without knowing the wire format.
type ReplyCodec struct {
	// ParseTable returns nil unless reply is one complete reply that holds values, or says that there are none.
	ParseTable func(reply []byte) *ReplyTable
	// NewSuccess returns a reply that accepts request, or nil if that would need values. rejection is the recorded reply, or nil.
	NewSuccess func(request, rejection []byte) []byte
}

// ReplyTable holds the values of a reply. A reply that says "absent" has no rows, and a nil cell is a null.
type ReplyTable struct {
	Columns []string // empty unless the protocol names them
	Rows    [][][]byte
	// EncodeRows returns the reply with other rows.
	EncodeRows func(rows [][][]byte) []byte
}
