package debugger

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
	"unsafe"

	"reprise/internal/access"
	"reprise/internal/causal"
	"reprise/internal/display"
	"reprise/internal/protocol"
	"reprise/internal/protocol/opaque"
	"reprise/internal/traffic"
)

// maxValueSize bounds the bytes of a value that a Request keeps.
const maxValueSize = 4096

// Analyzer is an Engine with the causal index of its recording.
type Analyzer struct {
	*Engine
	index *causal.Index
	// isHidden holds the channels of the hidden components. Other peers are recorded scripts.
	isHidden map[uint64]bool
	lanes    laneCache
}

// NewAnalyzer returns an analyzer. The caller closes index after the last use.
func NewAnalyzer(engine *Engine, index *causal.Index) *Analyzer {
	analyzer := &Analyzer{Engine: engine, index: index, isHidden: map[uint64]bool{}}
	for _, component := range index.ListComponents() {
		analyzer.isHidden[component.ChannelID] = true
	}
	return analyzer
}

// GetIndex returns the causal index.
func (a *Analyzer) GetIndex() *causal.Index { return a.index }

// Operation is what a request did to one key.
type Operation struct {
	// Key and Value are raw. Value is empty unless State is protocol.StateKnown.
	Key, Value string
	Kind       protocol.Kind
	State      protocol.State
	// IsGuessed marks an operation that was taken from the words of a request, not from a decoder.
	IsGuessed bool
	Expires   bool
}

// Request is one request to a hidden component, with its reply.
type Request struct {
	ID traffic.RequestID
	// Access sent the request, and ReplyAccess completed the reply or is 0.
	Access, ReplyAccess uint64
	// ReplyTime is zero without a reply.
	SendTime, ReplyTime time.Time
	ChannelID           uint64
	// Channel is the raw name of the component.
	Channel    string
	Outcome    protocol.Outcome
	IsBlocking bool
	Operations []Operation
	// Summary is masked and escaped, as in `GET vlan/12 -> "7"`.
	Summary string
}

// GetAccessID returns the access by which edges name the request.
func (r *Request) GetAccessID() causal.AccessID {
	return causal.AccessID{Process: r.ID.Process, Number: r.Access}
}

// findOperation returns the last operation on key, preferring a mutation, or nil.
func (r *Request) findOperation(key string) *Operation {
	var found *Operation
	for index := range r.Operations {
		if operation := &r.Operations[index]; operation.Key == key && (found == nil || operation.Kind.IsMutation() || !found.Kind.IsMutation()) {
			found = operation
		}
	}
	return found
}

// findCoveringOperation returns what an operation on a whole key means for its field, or nil.
func (r *Request) findCoveringOperation(field string) *Operation {
	index := slices.IndexFunc(r.Operations, func(operation Operation) bool { return !operation.IsGuessed && isFieldOf(field, operation.Key) })
	if index < 0 {
		return nil
	}
	whole := r.findOperation(r.Operations[index].Key)
	covering := &Operation{Key: field, Kind: whole.Kind}
	if whole.State == protocol.StateAbsent {
		covering.State = protocol.StateAbsent
	}
	return covering
}

// IsMutation reports whether the request has an operation that changes state.
func (r *Request) IsMutation() bool {
	return slices.ContainsFunc(r.Operations, func(operation Operation) bool { return operation.Kind.IsMutation() })
}

// getEffectTime estimates when the component applied the request.
func (r *Request) getEffectTime() time.Time {
	if r.ReplyTime.IsZero() {
		return r.SendTime
	}
	return r.SendTime.Add(r.ReplyTime.Sub(r.SendTime) / 2)
}

// decodedRequest is a request during its visit. Keeping it costs more than inspecting it.
type decodedRequest struct {
	*traffic.Request
	clock *access.Clock
	// operations are those of the request, or the one that was guessed.
	operations []protocol.Operation
	// followsPrompt marks an opaque request that answers a password prompt.
	followsPrompt bool
	target        []byte // storage for findOperation
}

func (d *decodedRequest) getSendTime() time.Time {
	if d.IsNotification {
		return d.clock.GetWallTime(d.Reply.Last.Time)
	}
	return d.clock.GetWallTime(d.Send.First.Time)
}

// findOperation returns the first operation whose raw key isMatch accepts, or nil. The key is valid only during that call.
func (d *decodedRequest) findOperation(isMatch func(key string) bool) *protocol.Operation {
	for index := range d.operations {
		if d.target = d.operations[index].AppendTarget(d.target[:0]); isMatch(unsafe.String(&d.target[0], len(d.target))) {
			return &d.operations[index]
		}
	}
	return nil
}

// visitRequests decodes the requests of a process to hidden components and data files.
func (a *Analyzer) visitRequests(ctx context.Context, processIndex int, visit func(*decodedRequest)) error {
	decoded := &decodedRequest{clock: access.NewClock(a.log, a.processes[processIndex].Script)}
	var guessed [1]protocol.Operation
	isAtPrompt := map[uint32]bool{} // by connection
	return a.index.ReadRequests(ctx, processIndex, func(request *traffic.Request) {
		decoded.Request, decoded.operations = request, request.Operations
		if channel := request.Connection.Channel; channel.IsFile && isCodePath(string(request.Operations[0].Key)) || !channel.IsFile && !a.isHidden[channel.ID] {
			return
		}
		if request.IsOpaque && opaque.GuessOperation(request.Request, &guessed[0]) || a.guessRefusedKey(request.Request, &guessed[0]) {
			decoded.operations = guessed[:]
		}
		if decoded.followsPrompt = request.IsOpaque && isAtPrompt[request.Connection.Number]; request.IsOpaque {
			isAtPrompt[request.Connection.Number] = display.IsSecretPrompt(request.Reply.Bytes)
		}
		visit(decoded)
	})
}

// guessRefusedKey takes the first operand of a refused request as its key. Decoders give such
// a request no operation, since it had no effect, but it belongs in the history of the key.
func (a *Analyzer) guessRefusedKey(request *protocol.Request, operation *protocol.Operation) bool {
	if request.Outcome != protocol.OutcomeFailed || len(request.Operations) > 0 {
		return false
	}
	sent, _, _ := strings.Cut(request.Summarize(request), " -> ")
	words := bytes.Fields(a.Formatter.MaskBytes([]byte(sent)))
	if len(words) > 1 {
		key, _, _ := bytes.Cut(words[1], []byte(`="`)) // the value of an SNMP variable
		*operation = protocol.Operation{Kind: protocol.KindRead, Key: key}
	}
	return len(words) > 1
}

// keepRequest copies a request out of its visit.
func (a *Analyzer) keepRequest(decoded *decodedRequest) *Request {
	channel := decoded.Connection.Channel
	request := &Request{ID: decoded.ID, Access: decoded.GetAccess(), SendTime: decoded.getSendTime(),
		ChannelID: channel.ID, Channel: channel.Name, Outcome: decoded.Outcome, IsBlocking: decoded.IsBlocking}
	if decoded.Reply.IsPresent() {
		request.ReplyAccess, request.ReplyTime = decoded.GetReplyAccess(), decoded.clock.GetWallTime(decoded.Reply.Last.Time)
	}
	for index := range decoded.operations {
		operation := &decoded.operations[index]
		value := operation.Value.Bytes[:min(len(operation.Value.Bytes), maxValueSize)]
		request.Operations = append(request.Operations, Operation{operation.FormatTarget(), string(value), operation.Kind, operation.Value.State, len(decoded.Operations) == 0, operation.Expires})
	}
	request.Summary = a.summarizeRequest(decoded)
	return request
}

func isSecretKey(key string) bool { return display.IsSecretName(strings.TrimSuffix(key, "]")) }

func (a *Analyzer) summarizeRequest(decoded *decodedRequest) string {
	if secret := decoded.findOperation(isSecretKey); secret != nil && !a.Formatter.Reveal {
		return secret.Kind.String() + " " + a.Formatter.FormatText(secret.FormatTarget()) + " " + display.Mask
	}
	if decoded.IsOpaque {
		formatMessage := func(content []byte) string { return string(bytes.TrimSpace(a.Formatter.MaskBytes(content))) }
		sent, received := formatMessage(decoded.Send.Bytes), formatMessage(decoded.Reply.Bytes)
		if !a.Formatter.Reveal && decoded.followsPrompt {
			sent = display.Mask
		}
		if !a.Formatter.Reveal && display.IsSecretQuery(decoded.Send.Bytes) {
			received = display.Mask
		}
		return display.Escape(protocol.FormatSummary(decoded.Request.Request, sent, received))
	}
	sent, received, hasReply := strings.Cut(decoded.Summarize(decoded.Request.Request), " -> ")
	if !strings.Contains(sent, " ") { // such as COMMIT, which does not say what it writes
		sent += describeWrites(decoded.operations)
	}
	if !hasReply {
		return a.Formatter.FormatSummary(sent)
	}
	return a.Formatter.FormatSummary(sent) + " -> " + a.Formatter.FormatSummary(received)
}

// describeWrites returns a raw text such as ` (write vlan 7, ...)`, or "".
func describeWrites(operations []protocol.Operation) string {
	const maxWriteCount = 2
	var writes []string
	for index := 0; index < len(operations) && len(writes) <= maxWriteCount; index++ {
		operation := &operations[index]
		if !operation.Kind.IsMutation() || operation.Kind == protocol.KindUnlock {
			continue
		}
		text := operation.Kind.String() + " " + operation.FormatTarget()
		if len(writes) == maxWriteCount {
			text = "..."
		} else if value := operation.Value; value.State == protocol.StateKnown && len(value.Bytes) <= protocol.MaxSummaryPartSize {
			text += " " + string(value.Bytes)
		}
		writes = append(writes, text)
	}
	if len(writes) == 0 {
		return ""
	}
	return " (" + strings.Join(writes, ", ") + ")"
}

// loadRequests returns the requests of the processes that isSelected accepts, by process and
// access. If limit is positive it keeps only the last limit of each process.
func (a *Analyzer) loadRequests(ctx context.Context, processIndexes []int, limit int, isSelected func(*decodedRequest) bool) ([]*Request, error) {
	requestsByProcess, err := mapInParallel(ctx, processIndexes, func(ctx context.Context, processIndex int) (requests []*Request, err error) {
		err = a.visitRequests(ctx, processIndex, func(decoded *decodedRequest) {
			if !isSelected(decoded) {
				return
			}
			if requests = append(requests, a.keepRequest(decoded)); limit > 0 && len(requests) > limit {
				requests = requests[1:]
			}
		})
		slices.SortStableFunc(requests, func(first, second *Request) int { return cmp.Compare(first.Access, second.Access) })
		return requests, err
	})
	return slices.Concat(requestsByProcess...), err
}

// listClients returns, in increasing order, the processes that used a component that isSelected accepts.
func (a *Analyzer) listClients(isSelected func(*causal.Component) bool) []int {
	var processIndexes []int
	for _, component := range a.index.ListComponents() {
		if isSelected(&component) {
			processIndexes = append(processIndexes, component.Processes...)
		}
	}
	slices.Sort(processIndexes)
	return slices.Compact(processIndexes)
}
