package explain

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/inspect"
)

// Operation is what a request did to one key.
type Operation struct {
	// Key and Value are raw. Value is empty unless State is protocol.StateKnown.
	Key, Value string
	Kind       protocol.Kind
	State      protocol.State
	// IsGuessed marks an operation that was taken from the words of a request, not from a decoder.
	IsGuessed bool
	// Expires and IsUncertain are those of protocol.Operation.
	Expires, IsUncertain bool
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
	index := slices.IndexFunc(r.Operations, func(operation Operation) bool {
		return !operation.IsGuessed && inspect.IsFieldOf(field, operation.Key)
	})
	if index < 0 {
		return nil
	}
	whole := r.findOperation(r.Operations[index].Key)
	covering := &Operation{Key: field, Kind: whole.Kind, IsUncertain: whole.IsUncertain}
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

// keepRequest copies a request out of its visit.
func (e *Explainer) keepRequest(decoded *inspect.DecodedRequest) *Request {
	channel := decoded.Connection.Channel
	request := &Request{ID: decoded.ID, Access: decoded.GetAccess(), SendTime: decoded.GetSendTime(),
		ChannelID: channel.ID, Channel: channel.Name, Outcome: decoded.Outcome, IsBlocking: decoded.IsBlocking}
	if decoded.Reply.IsPresent() {
		request.ReplyAccess, request.ReplyTime = decoded.GetReplyAccess(), decoded.GetReplyTime()
	}
	for index := range decoded.Operations {
		operation := &decoded.Operations[index]
		value := operation.Value.Bytes[:min(len(operation.Value.Bytes), inspect.MaxValueSize)]
		request.Operations = append(request.Operations, Operation{operation.FormatTarget(), string(value), operation.Kind, operation.Value.State, len(decoded.Request.Operations) == 0, operation.Expires, operation.IsUncertain})
	}
	request.Summary = e.SummarizeRequest(decoded)
	return request
}

// loadRequests returns the requests of the processes that isSelected accepts, by process and
// access. If limit is positive it keeps only the last limit of each process.
func (e *Explainer) loadRequests(ctx context.Context, processIndexes []int, limit int, isSelected func(*inspect.DecodedRequest) bool) ([]*Request, error) {
	requestsByProcess, err := inspect.MapInParallel(ctx, processIndexes, func(ctx context.Context, processIndex int) (requests []*Request, err error) {
		err = e.VisitRequests(ctx, processIndex, func(decoded *inspect.DecodedRequest) {
			if !isSelected(decoded) {
				return
			}
			if requests = append(requests, e.keepRequest(decoded)); limit > 0 && len(requests) > limit {
				requests = requests[1:]
			}
		})
		slices.SortStableFunc(requests, func(first, second *Request) int { return cmp.Compare(first.Access, second.Access) })
		return requests, err
	})
	return slices.Concat(requestsByProcess...), err
}

// listClients returns, in increasing order, the processes that used a component that isSelected accepts.
func (e *Explainer) listClients(isSelected func(*causal.Component) bool) []int {
	var processIndexes []int
	for _, component := range e.Index.ListComponents() {
		if isSelected(&component) {
			processIndexes = append(processIndexes, component.Processes...)
		}
	}
	slices.Sort(processIndexes)
	return slices.Compact(processIndexes)
}

// loadLatestRequests is loadRequests for the limit requests of all processes that were sent last.
// Once it has that many, it does not even summarize an earlier one.
func (e *Explainer) loadLatestRequests(ctx context.Context, processIndexes []int, limit int, isSelected func(*inspect.DecodedRequest) bool) ([]*Request, error) {
	if limit == 0 {
		return e.loadRequests(ctx, processIndexes, 0, isSelected)
	}
	var mutex sync.Mutex
	var latest []*Request
	var minSendTime atomic.Int64
	compareSendTimes := func(first, second *Request) int {
		return cmp.Or(first.SendTime.Compare(second.SendTime), cmp.Compare(first.ID.Process, second.ID.Process), cmp.Compare(first.ID.Number, second.ID.Number))
	}
	keepLatest := func() {
		if slices.SortFunc(latest, compareSendTimes); len(latest) >= limit {
			latest = slices.Delete(latest, 0, len(latest)-limit)
			minSendTime.Store(latest[0].SendTime.UnixNano())
		}
	}
	_, err := inspect.MapInParallel(ctx, processIndexes, func(ctx context.Context, processIndex int) (struct{}, error) {
		return struct{}{}, e.VisitRequests(ctx, processIndex, func(decoded *inspect.DecodedRequest) {
			if !isSelected(decoded) || decoded.GetSendTime().UnixNano() < minSendTime.Load() {
				return
			}
			request := e.keepRequest(decoded)
			mutex.Lock()
			defer mutex.Unlock()
			if latest = append(latest, request); len(latest) >= 2*limit {
				keepLatest()
			}
		})
	})
	keepLatest()
	slices.SortFunc(latest, func(first, second *Request) int {
		return cmp.Or(cmp.Compare(first.ID.Process, second.ID.Process), cmp.Compare(first.Access, second.Access), cmp.Compare(first.ID.Number, second.ID.Number))
	})
	return latest, err
}
