package inspect

import (
	"bytes"
	"context"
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
	"reprise/internal/model/masking"
)

// MaxValueSize bounds the bytes that are kept of a value or a line of output.
const MaxValueSize = 4096

// DecodedRequest is a request during its visit. Keeping it costs more than inspecting it.
type DecodedRequest struct {
	*traffic.Request
	clock *access.Clock
	// Operations are those of Request, or the one that was guessed if it has none, and its writes
	// with IsPresumedRolledBack.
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
		if d.target = d.Operations[index].AppendTarget(d.target[:0]); isMatch(unsafe.String(unsafe.SliceData(d.target), len(d.target))) {
			return &d.Operations[index]
		}
	}
	return nil
}

// ChangesRangeOf reports whether the request changed a range or prefix of keys, or deleted all of a namespace,
// that holds a key of the glob pattern. No target of such a request need spell the key.
func (d *DecodedRequest) ChangesRangeOf(pattern string) bool {
	return slices.ContainsFunc(d.Operations, func(operation protocol.Operation) bool {
		if !operation.ChangesRange() {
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

// PrefetchRequests starts to fetch what a visit of the requests of a process reads.
func (a *Analyzer) PrefetchRequests(processIndex int) {
	a.Index.PrefetchSections(processIndex, a.isSelectedSection)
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
		if request.IsOpaque && opaque.GuessCommand(request.Request, &guessed[0]) ||
			opaque.GuessRefusedKey(request.Request, a.Formatter.MaskBytes, &guessed[0]) {
			decoded.Operations = guessed[:]
		}
		for index := range request.PossibleOperations {
			if write := &request.PossibleOperations[index]; write.IsPresumedRolledBack {
				if len(decoded.Operations) == len(request.Operations) { // the decoder owns that array
					decoded.Operations = slices.Clip(decoded.Operations)
				}
				decoded.Operations = append(decoded.Operations, *write)
			}
		}
		decoded.followsPrompt = request.FollowsPrompt
		visit(decoded)
	}
	return a.Index.ReadSections(ctx, processIndex, a.isSelectedSection, func(request *traffic.Request) {
		if channel := request.Connection.Channel; a.includesAllRequests || channel.IsFile || a.IsHidden[channel.ID] {
			visitRequest(request)
		}
	})
}

func isSecretKey(key string) bool { return masking.IsSecretName(strings.TrimSuffix(key, "]")) }

// SummarizeRequest returns one line, such as `GET vlan/12 -> "7"`.
func (a *Analyzer) SummarizeRequest(decoded *DecodedRequest) string {
	return a.DescribeRequest(decoded).String()
}

// DescribeRequest returns the masked, shortened and escaped text of a request and of its reply.
func (a *Analyzer) DescribeRequest(decoded *DecodedRequest) protocol.Summary {
	if secret := decoded.FindOperation(isSecretKey); secret != nil && !a.Formatter.Reveal {
		return protocol.Summary{Sent: secret.Kind.String() + " " + a.Formatter.FormatText(secret.FormatTarget()) + " " +
			masking.Mask}
	}
	if decoded.IsOpaque && !decoded.IsParsed {
		formatMessage := func(content []byte) string { return string(bytes.TrimSpace(a.Formatter.MaskBytes(content))) }
		sent, received := formatMessage(decoded.Send.Bytes), formatMessage(decoded.Reply.Bytes)
		if !a.Formatter.Reveal && decoded.followsPrompt {
			sent = masking.Mask
		}
		if !a.Formatter.Reveal && masking.IsSecretQuery(decoded.Send.Bytes) {
			received = masking.Mask
		}
		return protocol.NewSummary(decoded.Request.Request, sent, received).ShortenParts().MapParts(display.Escape)
	}
	summary := decoded.GetRawSummary()
	hasMessage := summary.Form != protocol.FormCall && summary.Form != protocol.FormNotification
	if decoded.followsPrompt && hasMessage && !a.Formatter.Reveal && !strings.HasPrefix(summary.Sent, "(") { // a decoder's own label
		summary.Sent = masking.Mask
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
		if !operation.Kind.IsMutation() || operation.Kind == protocol.KindUnlock || operation.IsPresumedRolledBack {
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
