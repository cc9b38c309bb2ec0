// Package worker spreads one replay over several machines.
//
// The command that starts the replay is the coordinator. It probes the workers, assigns
// scripts to those that are of use (package placement), streams each its own gates and collects
// the results. It takes no part in any hand-off: a worker sends a counter straight to the workers
// that wait for it, and only when it passes a value that one of their gates names. Workers read
// events and code from the stores. If scripts run ahead, the coordinator keeps the gates instead (epochs.go).
// If a worker fails, the others start again with its scripts, and what has been shown is not shown twice.
//
// A plain replay needs none of that: each worker is a machine of package pieces (piece_machine.go, piece_job.go).
//
// A request is a method byte, the 16 bytes of a jobID and a body. A reply is a status byte and
// either a body or the text of an error. Bodies are gobs, except for the frequent methodSetCounters.
package worker

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"time"

	"reprise/internal/analysis/plan"
	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/transport"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

const protocolName = "reprise-worker/2"

// MaxCount bounds the workers of one replay.
const MaxCount = 1024

// A worker that is silent for the 15 s of package transport has failed too.
const (
	revocationTimeout = 10 * time.Second
	// pollInterval bounds the delay of output and progress. The end of a worker's share is reported at once.
	pollInterval = 200 * time.Millisecond
	// leaseTimeout ends a job whose coordinator has stopped polling.
	leaseTimeout = 30 * time.Second
	// peerTimeout is how long a worker retries after it has failed to send counters. It outlasts
	// a pause that the transport tolerates, during which the send queue may be full.
	peerTimeout = 15 * time.Second
	// replyDelay collects the replies to counter messages, which only detect a lost peer, into one packet.
	replyDelay = 100 * time.Millisecond
)

type method uint8

const (
	methodStart       method = iota + 1 // jobSpec
	methodAddGates                      // gateBatch
	methodPoll                          // pollRequest, answered by pollReply
	methodFinish                        // no body
	methodSetCounters                   // counterMessage, from another worker
	methodProbe                         // probeRequest, answered by probeReply; the jobID is ignored
	methodPing                          // no body, from another worker; the jobID is ignored
	methodPollPiece                     // pieceRequest, answered by pieceReply
)

const (
	statusOK = iota
	statusFailed
)

// jobID is random, and known only to the coordinator and its workers.
type jobID [16]byte

const requestHeaderSize = 1 + len(jobID{})

type probeRequest struct {
	PeerAddress string // another worker, or ""
}

// probeReply has no Speed and no RoundTripTime if the request has no PeerAddress.
type probeReply struct {
	CoreCount     int
	Speed         float64 // of all cores together; comparable between workers
	RoundTripTime time.Duration
	// CheckpointVersion is empty from a release that runs no pieces.
	CheckpointVersion string
}

// jobSpec is one worker's share of a replay.
type jobSpec struct {
	Recording event.Hash
	Addresses []string // of all workers
	Ordinal   int      // this worker's index into Addresses
	Selected  []int
	Until     *replay.Until // nil unless the access is in Selected
	// MessageInterval is the least time between two counter messages to one peer.
	MessageInterval time.Duration

	RunsAhead, ReportsEvents, ReportsOutput, TerminatesLines bool
	// A coordinator of an earlier release may not know recordWriteNotice, recordOpenWrite, recordOutputTime and pollRequest.StartRound.
	ReportsNotices, ReportsOpenWrites, ReportsOutputTimes, SendsStartRounds bool
	// AnswersGaps is replay.Options.AnswersGaps. A worker of an earlier release halts at the gap instead.
	AnswersGaps bool
	// RunsPieces says that the job only keeps the recording open for methodPollPiece. It then has no Selected.
	RunsPieces bool
}

// export asks for the counter of Process to be sent to the worker Peer once it reaches Access.
type export struct {
	Process, Access, Peer uint32
}

type gateBatch struct {
	Updates []plan.GateUpdate
	Exports []export
	IsLast  bool
}

type pollRequest struct {
	// IsFull asks for no content: the coordinator cannot merge what it has yet.
	IsFull bool
	// Paused lists the processes that must not get further ahead of their gates, unless IsFull.
	Paused []int
	// StartRound counts how often no process could advance on any worker. The worker then starts more scripts.
	StartRound int64
	// Blocked is the result of replay.ListBlockedByGaps at the start of that round.
	Blocked []int
}

type pollReply struct {
	Content     []byte // continues the report stream
	AccessCount uint64
	IsLast      bool
}

// snapshot is the state of a worker at a moment when none of its processes could advance.
type snapshot struct {
	Statuses       []replay.ProcessStatus
	Divergence     *replay.Divergence
	IsUntilReached bool
	// StartRound is the last pollRequest.StartRound that has taken effect.
	StartRound int64
}

// counterMessage is, little-endian: u32 sender, u64 reportSize, then u32 process and u32 count for each counter.
type counterMessage struct {
	sender uint32
	// reportSize is the length of the sender's report stream, which has the events that were counted.
	reportSize uint64
	counters   []counterValue
}

type counterValue struct{ process, enteredCount uint32 }

const counterHeaderSize, counterValueSize = 12, 8

func (m *counterMessage) encode() []byte {
	encoded := make([]byte, 0, counterHeaderSize+counterValueSize*len(m.counters))
	encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(encoded, m.sender), m.reportSize)
	for _, counter := range m.counters {
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, counter.process), counter.enteredCount)
	}
	return encoded
}

func decodeCounters(encoded []byte) (counterMessage, error) {
	if len(encoded) < counterHeaderSize || (len(encoded)-counterHeaderSize)%counterValueSize != 0 {
		return counterMessage{}, fmt.Errorf("a counter message cannot have %d bytes", len(encoded))
	}
	message := counterMessage{sender: binary.LittleEndian.Uint32(encoded), reportSize: binary.LittleEndian.Uint64(encoded[4:])}
	for rest := encoded[counterHeaderSize:]; len(rest) > 0; rest = rest[counterValueSize:] {
		message.counters = append(message.counters, counterValue{binary.LittleEndian.Uint32(rest), binary.LittleEndian.Uint32(rest[4:])})
	}
	return message, nil
}

func encodeValue(value any) ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(value)
	return encoded.Bytes(), err
}

func decodeValue(encoded []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value)
}

func newWorkerClient(address string, identity *pki.Identity) *transport.Client {
	return transport.NewClient(address, protocolName, identity.NewClientConfig(pki.RoleWorker, ""))
}

// RevocationCheck reports whether the certificate of holder has been revoked.
type RevocationCheck func(ctx context.Context, holder pki.Principal) (bool, error)

func checkRevocation(ctx context.Context, holder pki.Principal, isRevoked RevocationCheck) error {
	ctx, cancel := stall.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	hasRevocation, err := isRevoked(ctx, holder)
	if err != nil {
		return fmt.Errorf("ask the stores whether certificate %s is revoked: %w", holder.Serial, cmp.Or(stall.GetError(ctx), err))
	}
	if hasRevocation {
		return fmt.Errorf("certificate %s of %q is revoked", holder.Serial, holder.Name)
	}
	return nil
}

func newRequestHeader(requested method, id jobID) []byte {
	return append([]byte{byte(requested)}, id[:]...)
}

// reportedError is the text of an error in a reply.
type reportedError string

// The errors that concern only the worker that reports them.
const (
	errUnknownJob reportedError = "the worker does not know this replay: it has restarted, or has not heard from the coordinator in time"
	errStopping   reportedError = "the worker is stopping"
)

func (e reportedError) Error() string { return string(e) }
func (e reportedError) isOfReplay() bool {
	return e != errUnknownJob && e != errStopping && e != errDiskHung
}

const errDiskHung reportedError = "the disk of its cache does not answer"

// parseReply returns the body of a reply, or the error that it or the transport reports.
func parseReply(reply []byte, err error) ([]byte, error) {
	switch {
	case err != nil:
		return nil, err
	case len(reply) == 0:
		return nil, errors.New("the reply is empty")
	case reply[0] != statusOK:
		return nil, reportedError(reply[1:])
	}
	return reply[1:], nil
}

// callWorker makes a call whose bodies are gobs. request and response may be nil.
func callWorker(ctx context.Context, client *transport.Client, requested method, id jobID, request, response any) (err error) {
	var body []byte
	if request != nil {
		if body, err = encodeValue(request); err != nil {
			return err
		}
	}
	if body, err = parseReply(client.Call(ctx, newRequestHeader(requested, id), body)); err != nil || response == nil {
		return err
	}
	return decodeValue(body, response)
}
