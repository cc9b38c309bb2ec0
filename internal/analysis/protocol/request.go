// Package protocol defines what a decoder makes of the bytes that a client exchanged
// with a hidden component: requests, each with its outcome and its operations on keys.
// The inference rules are written over these types and know no wire format.
//
// Each subpackage decodes one protocol from a Conversation. Package decode selects the
// decoder for a connection and falls back to package opaque when it fails.
package protocol

// Tag identifies the access that transferred a chunk. Decoders only copy it.
// The zero Tag means "no access".
type Tag struct {
	Access  uint64
	Time    int64  // of the entry for a send, of the exit for a receive
	Process int32  `snapshot:"process"` // a connection can be shared across fork
	Thread  uint32 // event.Event.Thread
}

// Actor is a thread of a recorded process. Requests of different actors can race.
type Actor struct {
	Process int32
	Thread  uint32
}

// GetActor returns the thread that made the access.
func (t *Tag) GetActor() Actor { return Actor{t.Process, t.Thread} }

// Chunk is the part of a stream that one access transferred.
type Chunk struct {
	Tag
	End      int64  // the stream offset after its last byte
	Sequence uint64 // orders the chunks of both directions
}

// Message is one direction of a request.
type Message struct {
	// Bytes is the stream from Start to End. It is nil in multiplexed protocols, where
	// that range also holds frames of other requests.
	Bytes []byte
	// Chunks are the chunks that overlap Bytes.
	Chunks     []Chunk
	Start, End int64
	// First and Last transferred the first and the last byte. They are zero if there is no message.
	First, Last Tag
}

// IsPresent reports whether the message has at least one byte.
func (m *Message) IsPresent() bool { return m.End > m.Start }

// Outcome says what the client learned about a request.
type Outcome uint8

const (
	// OutcomeUnknown means that there is no complete reply, or one that leaves the result
	// open. The operations may have taken effect at any time after the send, or never.
	OutcomeUnknown Outcome = iota
	// OutcomeAcknowledged means that the operations took effect before the end of the reply.
	OutcomeAcknowledged
	// OutcomeFailed means that the component refused the request. It has only reads, the
	// steps of sequences, and the unlocks of a transaction that it aborted, if any.
	OutcomeFailed
)

func (o Outcome) String() string { return [...]string{"unknown", "acknowledged", "failed"}[o] }

// Pairing says how well it is known that the Reply of a Request answers its Send.
type Pairing uint8

// The grades of a pairing. All but the first mean that Reply is what arrived before the next send.
const (
	PairingFramed     Pairing = iota // the rules of a decoded protocol pair them
	PairingAssumed                   // nothing contradicts it
	PairingUnverified                // the peer also sends by itself, or an earlier reply may have been outstanding
	PairingGreeting                  // Reply is the answer or a greeting, so it bounds no effect although the request is acknowledged
	PairingUnknown                   // the peer echoes its input, and has not echoed Send; the Outcome is unknown
	PairingLate                      // as PairingUnknown, and Reply has the echo of an earlier request
)

func (p Pairing) String() string {
	return [...]string{"", "assumed", "unverified", "greeting", "unknown", "late"}[p]
}

// Role is the part that a request has in a longer exchange.
type Role uint8

// The roles of a request.
const (
	RoleNone            Role = iota
	RoleQueued               // a later request has it in Queued, unless it is discarded
	RoleContinuation         // a later step of a listing, such as SCAN, whose elements depend on the server's layout
	RoleChallengeAnswer      // an authentication step that no other server would accept
	RoleCancellation         // a connection of its own that cancels the statement of another
	RoleDisconnect           // the close of a connection; it has no bytes and no reply, and its operations release locks
	RoleTruncated            // an HTTP/1 request without a response, whose end was never sent
)

// ReplyEnd says how the end of a Reply was found.
type ReplyEnd uint8

// The ends of a reply.
const (
	EndFramed   ReplyEnd = iota // by the protocol's framing or, in an opaque request, by the next send
	EndPrompt                   // by heuristics such as a prompt; a live replay expects exactly its bytes
	EndOfStream                 // the client read the end of the stream after an opaque reply
	EndUnread                   // the client did not read the body of an HTTP response to its end
)

// Request is one request and its reply. It and every slice in it are valid only during
// the call of the Handler.
type Request struct {
	// Send.Last completed the request, or its first part that the component executes by
	// itself, so most decoded requests take effect after its entry; see traffic.Request.GetStartTime.
	// Reply.Last completed the reply, so the request took effect before its exit.
	Send, Reply Message
	// Operations are in the order in which the component applied them. The writes of a
	// transaction belong to the request that commits it.
	Operations []Operation
	// PossibleOperations only order the request, and are not shown as what it did: a use of the server's
	// settings, or the part of a failed statement that may have been applied.
	PossibleOperations []Operation
	// Queued holds the earlier requests that the component executes only at this one, and whose results
	// are in its reply. They precede Send.Bytes in the request argument of Protocol.CompareReplies.
	Queued []byte
	// Watches has the keys whose change would abort the transaction that the request ends. It is empty unless all are known.
	Watches     []Watch
	Transaction Transaction
	// Server is nil unless this request or an earlier one of the connection has shown the server's identity or role.
	Server   *Server
	Outcome  Outcome
	Pairing  Pairing
	Role     Role
	ReplyEnd ReplyEnd
	// Action is what the request asks for, and ErrorClass the type of the error in its reply.
	Action     Action
	ErrorClass ErrorClass
	// TrialConstraints is set for SQL statements.
	TrialConstraints TrialConstraints
	// IsNotification marks a further reply: a published message, a watch event or
	// unsolicited bytes. Send has only the Tags of the subscribing request, if it is known.
	IsNotification bool
	// IsBlocking marks a request that can wait in the component for a later request of
	// another client, such as a blocking pop or a lock.
	IsBlocking bool
	// MayHaveCommitted marks a failed procedure that may have committed a part of its work.
	MayHaveCommitted bool
	// IsUndoable marks a request that only reads or changes rows, so that a savepoint can undo it; see Trials.
	IsUndoable bool
	// IsOpaque marks a request that no decoder understood. It has no Operations, its
	// boundaries are a guess, and it may take effect as early as the entry of Send.First.
	IsOpaque bool
	// IsParsed marks a request whose Summarize shows its words, also if it is opaque because its effects are unknown.
	IsParsed bool
	// IsEventStream marks a Reply to which the component adds whenever its state changes.
	IsEventStream bool
	// MayCloseConnections marks a request that can end the connections of other clients.
	MayCloseConnections bool
	// IsSettled says that the peer had finished with the request at its reply, even if the Outcome is unknown, as after the error of a script.
	IsSettled bool
	// HasUnknownEffects marks a request that may have written more than its Operations say, such
	// as a transaction with one unknown command. Like an opaque request, it may conflict with every other.
	HasUnknownEffects bool
	// FormatStandalone is set in HTTP/2. It returns the request and its reply, if any, as HTTP/1.1 messages.
	FormatStandalone func() (sent, reply []byte) `snapshot:"-"`
	// IsAborted marks an HTTP/2 request that did not end, because its client gave up or its server refused it early,
	// or that the server did not process, as GOAWAY and REFUSED_STREAM show.
	IsAborted bool
	// IsFragment marks a message of a gRPC call whose other messages share its reply or its request.
	IsFragment bool
	// Summarize returns the text for GetRawSummary, which may exceed MaxSummaryPartSize.
	Summarize func(*Request) Summary `snapshot:"-"`
	// IsExitStatus is true for the non-zero exit status of an SSH command. Its channel has the request itself.
	IsExitStatus bool
	// ResultCount counts the commands that the request ran as a batch, as a Redis EXEC does. ErrorCount of them failed without an effect.
	ResultCount, ErrorCount int
}

// Watch is a key that a client has watched, with the times of the request that began that.
type Watch struct {
	Namespace, Key      []byte
	SendTime, ReplyTime int64
}

// Handler receives each request when its reply is complete or its connection ends.
type Handler func(*Request)

// MayTakeEffectLater reports whether no reply bounds the time of the request's effect.
func (r *Request) MayTakeEffectLater() bool { return r.Outcome == OutcomeUnknown && !r.IsSettled }
