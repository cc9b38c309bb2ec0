package inspect

import (
	"bytes"
	"context"
	"math"
	"slices"
	"strings"
	"time"
	"unsafe"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/opaque"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// MaxValueSize bounds the bytes that are kept of a value or a line of output.
const MaxValueSize = 4096

// DecodedRequest is a request during its visit. Keeping it costs more than inspecting it.
type DecodedRequest struct {
	*traffic.Request
	clock *access.Clock
	// Operations are those of Request, or the one that was guessed if it has none.
	Operations []protocol.Operation
	// followsPrompt marks a request that answers a password prompt.
	followsPrompt bool
	target        []byte // storage for FindOperation
}

// GetSendTime returns the time of the first send, or of the arrival of a notification.
func (d *DecodedRequest) GetSendTime() time.Time {
	return d.clock.GetWallTime(d.GetMonotonicSendTime())
}

// GetMonotonicSendTime is GetSendTime by the CLOCK_MONOTONIC of the host.
func (d *DecodedRequest) GetMonotonicSendTime() int64 {
	if d.IsNotification {
		return d.Reply.Last.Time
	}
	return d.Send.First.Time
}

// GetReplyTime returns the zero time if there is no reply.
func (d *DecodedRequest) GetReplyTime() time.Time {
	if !d.Reply.IsPresent() {
		return time.Time{}
	}
	return d.clock.GetWallTime(d.Reply.Last.Time)
}

// FindOperation returns the first operation whose raw key isMatch accepts, or nil. The key is valid only during that call.
func (d *DecodedRequest) FindOperation(isMatch func(key string) bool) *protocol.Operation {
	for index := range d.Operations {
		if d.target = d.Operations[index].AppendTarget(d.target[:0]); isMatch(unsafe.String(&d.target[0], len(d.target))) {
			return &d.Operations[index]
		}
	}
	return nil
}

// ChangesRangeOf reports whether the request changed a range or prefix of keys, or deleted all of a namespace,
// that holds a key of the glob pattern. No target of such a request need spell the key.
func (d *DecodedRequest) ChangesRangeOf(pattern string) bool {
	return slices.ContainsFunc(d.Operations, func(operation protocol.Operation) bool {
		isRange := operation.Extent == protocol.ExtentRange || operation.Extent == protocol.ExtentPrefix
		if !operation.Kind.IsMutation() || operation.IsIndirect || !isRange && (operation.Kind != protocol.KindDelete || !operation.IsWide()) {
			return false
		}
		key, hasNamespace := strings.CutPrefix(pattern, string(operation.Namespace)+":")
		selected := protocol.Operation{Namespace: operation.Namespace, Key: []byte(key)}
		if index := strings.IndexAny(key, "*?"); index >= 0 {
			selected.Key, selected.Extent = selected.Key[:index], protocol.ExtentPrefix
		}
		return (hasNamespace || len(operation.Namespace) == 0) && len(selected.Key) > 0 && protocol.MayOverlap(&operation, &selected)
	})
}

// VisitRequests decodes the requests of a process to hidden components and data files.
func (a *Analyzer) VisitRequests(ctx context.Context, processIndex int, visit func(*DecodedRequest)) error {
	return a.VisitAllRequests(ctx, processIndex, func(decoded *DecodedRequest) {
		if channel := decoded.Connection.Channel; channel.IsFile || a.IsHidden[channel.ID] {
			visit(decoded)
		}
	})
}

// IncludeAllRequests returns a copy for listings. It also visits what has no part in a race at a hidden component:
// the requests to recorded scripts, the calls on files that were refused or changed only a status, and the reads of installed data.
func (a *Analyzer) IncludeAllRequests() *Analyzer {
	including := *a
	including.includesAllRequests = true
	return &including
}

// isOmitted reports whether a request on a file serves only the inference of edges.
func (a *Analyzer) isOmitted(use *traffic.FileUse) bool {
	return use.IsOrderOnly && (!a.includesAllRequests || use.Errno == 0 && use.Call.GetEffects().Paths[0] != event.FileChangeStatus)
}

// VisitAllRequests is VisitRequests with the requests to recorded scripts too, if the analyzer includes them.
func (a *Analyzer) VisitAllRequests(ctx context.Context, processIndex int, visit func(*DecodedRequest)) error {
	decoded := &DecodedRequest{clock: a.GetClock(a.Processes[processIndex].Script)}
	var guessed [1]protocol.Operation
	promptEnds := map[uint32]int64{} // by connection
	isCodeLoad, err := a.newCodeLoadFilter()
	if err != nil {
		return err
	}
	visitRequest := func(request *traffic.Request) {
		decoded.Request, decoded.Operations = request, request.Operations
		if request.File.IsKernel {
			a.visitKernelRequest(decoded, visit)
			return
		}
		if a.isOmitted(&request.File) || isCodeLoad(request) {
			return
		}
		if request.IsOpaque && guessCommand(request.Request, &guessed[0]) || a.guessRefusedKey(request.Request, &guessed[0]) {
			decoded.Operations = guessed[:]
		}
		lastEnd := promptEnds[request.Connection.Number]
		if end := findPromptEnd(&request.Reply); end != lastEnd {
			promptEnds[request.Connection.Number] = end
		}
		decoded.followsPrompt = request.Send.First.Time < lastEnd
		visit(decoded)
	}
	if a.includesAllRequests {
		return a.Index.GetResolver().ReadRequests(ctx, processIndex, traffic.Handler{OnRequest: visitRequest})
	}
	return a.Index.ReadRequests(ctx, processIndex, visitRequest)
}

// findPromptEnd returns the time until which a send answers a password prompt in reply, or 0. A decoder may continue the reply past the prompt.
func findPromptEnd(reply *protocol.Message) int64 {
	if display.IsSecretPrompt(reply.Bytes) {
		return math.MaxInt64
	}
	for _, chunk := range reply.Chunks {
		if size := chunk.End - reply.Start; size > 0 && size < int64(len(reply.Bytes)) && display.IsSecretPrompt(reply.Bytes[:size]) {
			return reply.Last.Time
		}
	}
	return 0
}

// guessCommand is opaque.GuessOperation with every operand in the key but the value of a write, so
// that `set interfaces ge-0/0/1 mtu 9000` and `set interfaces ge-0/0/2 mtu 9000` share none.
func guessCommand(request *protocol.Request, operation *protocol.Operation) bool {
	if !opaque.GuessOperation(request, operation) {
		return false
	}
	_, operands, _ := bytes.Cut(bytes.TrimSpace(request.Send.Bytes), []byte(" "))
	if operation.Kind == protocol.KindRead {
		operation.Key = operands
	} else if end := bytes.LastIndexByte(operands, ' '); end > 0 && !bytes.ContainsAny(operands, `"{`) {
		operation.Key, operation.Value = operands[:end], protocol.NewValue(operands[end+1:])
	}
	return true
}

// guessRefusedKey takes the first operand of a refused request as its key. Decoders give such
// a request no operation, since it had no effect, but it belongs in the history of the key.
func (a *Analyzer) guessRefusedKey(request *protocol.Request, operation *protocol.Operation) bool {
	if request.Outcome != protocol.OutcomeFailed || len(request.Operations) > 0 {
		return false
	}
	words := bytes.Fields(a.Formatter.MaskBytes([]byte(request.GetRawSummary().Sent)))
	if len(words) > 1 {
		key, _, _ := bytes.Cut(words[1], []byte(`="`)) // the value of an SNMP variable
		*operation = protocol.Operation{Kind: protocol.KindRead, Key: key}
	}
	return len(words) > 1
}

func isSecretKey(key string) bool { return display.IsSecretName(strings.TrimSuffix(key, "]")) }

// SummarizeRequest returns one line, such as `GET vlan/12 -> "7"`.
func (a *Analyzer) SummarizeRequest(decoded *DecodedRequest) string {
	return a.DescribeRequest(decoded).String()
}

// DescribeRequest returns the masked, shortened and escaped text of a request and of its reply.
func (a *Analyzer) DescribeRequest(decoded *DecodedRequest) protocol.Summary {
	if secret := decoded.FindOperation(isSecretKey); secret != nil && !a.Formatter.Reveal {
		return protocol.Summary{Sent: secret.Kind.String() + " " + a.Formatter.FormatText(secret.FormatTarget()) + " " + display.Mask}
	}
	if decoded.IsOpaque && !decoded.IsParsed {
		formatMessage := func(content []byte) string { return string(bytes.TrimSpace(a.Formatter.MaskBytes(content))) }
		sent, received := formatMessage(decoded.Send.Bytes), formatMessage(decoded.Reply.Bytes)
		if !a.Formatter.Reveal && decoded.followsPrompt {
			sent = display.Mask
		}
		if !a.Formatter.Reveal && display.IsSecretQuery(decoded.Send.Bytes) {
			received = display.Mask
		}
		return protocol.NewSummary(decoded.Request.Request, sent, received).ShortenParts().MapParts(display.Escape)
	}
	summary := decoded.GetRawSummary()
	hasMessage := summary.Form != protocol.FormCall && summary.Form != protocol.FormNotification
	if decoded.followsPrompt && hasMessage && !a.Formatter.Reveal && !strings.HasPrefix(summary.Sent, "(") { // a decoder's own label
		summary.Sent = display.Mask
	} else if hasMessage && !strings.Contains(summary.Sent, " ") { // such as COMMIT, which does not say what it writes
		summary.Sent += describeWrites(decoded.Operations)
	}
	return summary.MapParts(a.Formatter.FormatSummary)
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
