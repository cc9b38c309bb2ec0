package explain

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxMessageSize bounds the requests and replies whose bytes are kept.
const maxMessageSize = 64 << 10

// request is one request to a peer or to the file system, with its reply.
type request struct {
	id traffic.RequestID
	// Edges name the request by access. firstAccess and lastSendAccess sent it, and replyAccess completed the reply, or is 0.
	access, firstAccess, lastSendAccess, replyAccess uint64
	// replyTime is zero without a reply.
	sendTime, replyTime time.Time
	thread, connection  uint32
	// clientProcess is traffic.Connection.ClientProcess.
	clientProcess *int
	channelID     uint64
	// channel is the raw name of the component, and address that of the socket's peer.
	channel, address string
	local            descriptor.Address
	outcome          protocol.Outcome
	transaction      protocol.Transaction
	server           protocol.Server

	isBlocking, isOpaque, isFile, isEncrypted, isNotification, isVerbatim bool
	// sent and received are raw. They are nil in a multiplexed protocol and above maxMessageSize.
	sent, received []byte
	// firstReplyAccess received the first byte of the reply, which had receivedSize bytes.
	firstReplyAccess uint64
	receivedSize     int64
	operations       []*operation
	// opening is the access that opened the file, or zero.
	opening causal.AccessID
	// followsFile means that the process met the end of the file or returned to its start several times through opening, as a poll does.
	followsFile bool
	// inode holds traffic.FileUse.Device and Inode.
	inode [2]uint64
	// linkPath is traffic.FileUse.LinkPath.
	linkPath string
	// text is masked, shortened and escaped, and summary is its one line, as in `GET vlan/12 -> "7"`. Neither is ever parsed.
	text    protocol.Summary
	summary string

	action     protocol.Action
	errorClass protocol.ErrorClass
	// protocolName and traits are those of the component.
	protocolName string
	traits       protocol.Traits
	// isUndecoded marks an opaque request of which not even the words are known.
	isUndecoded bool
	// call is that of a request on a file, and waitCount counts the sleeps and polls of its process before it.
	call      event.Call
	waitCount int

	// position is the index in the order of effects, and snapshotPosition that of the state which its snapshot reads saw.
	position, snapshotPosition int
	// snapshotID is the request that took that snapshot.
	snapshotID traffic.RequestID
	// missedWrite is an earlier write that inference found it not to have seen, or nil.
	missedWrite *request
	// locks are those that its script held. See listHeldLocks.
	locks []*lockInterval
	// operationsByKey and firstMutation index the operations of a large request, such as the commit of an import. The map is nil for others.
	operationsByKey map[string][]*operation
	firstMutation   *operation
}

// operation is what a request did to one footprint.
type operation struct {
	protocol.Operation
	*request
	// target is the raw footprint.
	target string
	// isGuessed marks an operation that was taken from the words of a request, not from a decoder.
	isGuessed bool
	// schema is that of a PostgreSQL table, followed by a dot, or empty if it is not certain.
	schema string
	// isLink marks the read of a symbolic link or a directory on the path of a file.
	isLink bool
}

// getAccessID returns the access by which edges name the request.
func (r *request) getAccessID() causal.AccessID {
	return causal.AccessID{Process: r.id.Process, Number: r.access}
}

// hasMutation reports whether the request has an operation that changes state.
func (r *request) hasMutation() bool {
	if r.operationsByKey != nil {
		return r.firstMutation != nil
	}
	return slices.ContainsFunc(r.operations, func(own *operation) bool { return own.Kind.IsMutation() })
}

func (r *request) hasSnapshotRead() bool {
	return slices.ContainsFunc(r.operations, func(own *operation) bool { return own.IsSnapshotRead })
}

// indexOperations keeps the analysis of each operation from scanning all the others.
func (r *request) indexOperations() {
	const minIndexedCount = 64
	if len(r.operations) < minIndexedCount {
		return
	}
	r.operationsByKey = map[string][]*operation{}
	for _, own := range r.operations {
		if r.operationsByKey[string(own.Key)] = append(r.operationsByKey[string(own.Key)], own); own.Kind.IsMutation() {
			r.firstMutation = cmp.Or(r.firstMutation, own)
		}
	}
}

// listKeyCandidates returns operations of the request that include all with key.
func (r *request) listKeyCandidates(key []byte) []*operation {
	if r.operationsByKey == nil {
		return r.operations
	}
	return r.operationsByKey[string(key)]
}

// getEffectTime estimates when the component applied the request.
func (r *request) getEffectTime() time.Time {
	if r.replyTime.IsZero() {
		return r.sendTime
	}
	if r.isBlocking {
		return r.replyTime
	}
	return r.sendTime.Add(r.replyTime.Sub(r.sendTime) / 2)
}

// getEndTime returns the time of the reply, or of the send if there is none.
func (r *request) getEndTime() time.Time {
	if r.replyTime.IsZero() {
		return r.sendTime
	}
	return r.replyTime
}

func cloneMessage(content []byte) []byte {
	if len(content) > maxMessageSize {
		return nil
	}
	return bytes.Clone(content)
}

// keepRequest copies a request out of its visit.
func (e *Explainer) keepRequest(decoded *inspect.DecodedRequest) *request {
	connection := decoded.Connection
	kept := &request{id: decoded.ID, access: decoded.GetAccess(), firstAccess: decoded.Send.First.Access, lastSendAccess: decoded.Send.Last.Access, sendTime: decoded.GetSendTime(),
		thread: decoded.Send.First.Thread, connection: connection.Number, clientProcess: connection.ClientProcess, channelID: connection.Channel.ID, channel: connection.Channel.Name,
		outcome: decoded.Outcome, transaction: decoded.Transaction, isBlocking: decoded.IsBlocking, isOpaque: decoded.IsOpaque,
		isFile: connection.Channel.IsFile, isEncrypted: connection.IsTLS || connection.IsSSH, isNotification: decoded.IsNotification,
		sent: cloneMessage(decoded.Send.Bytes), received: cloneMessage(decoded.Reply.Bytes), text: e.DescribeRequest(decoded), linkPath: decoded.File.LinkPath,
		inode: [2]uint64{decoded.File.Device, decoded.File.Inode}, call: decoded.File.Call,
		isVerbatim: decoded.ReplyEnd == protocol.EndPrompt, action: decoded.Action, errorClass: decoded.ErrorClass, isUndecoded: decoded.IsOpaque && !decoded.IsParsed}
	kept.summary = kept.text.String()
	if !kept.isFile {
		kept.protocolName = e.findProtocolName(kept)
		kept.traits = decode.GetTraits(kept.protocolName)
		kept.address, kept.local = connection.Endpoint.Address.String(), connection.Local
	}
	if decoded.Server != nil {
		kept.server = *decoded.Server
	}
	if decoded.Reply.IsPresent() {
		kept.replyAccess, kept.replyTime, kept.receivedSize = decoded.GetReplyAccess(), decoded.GetReplyTime(), decoded.Reply.End-decoded.Reply.Start
		kept.firstReplyAccess = decoded.Reply.First.Access
	}
	for index := range decoded.Operations {
		shortened := decoded.Operations[index]
		if len(shortened.Value.Bytes) > maxMessageSize {
			shortened.Value.Bytes = shortened.Value.Bytes[:inspect.MaxValueSize]
		}
		if decoded.File.IsListing {
			shortened = protocol.Operation{Kind: protocol.KindRead, Key: append(slices.Clip(shortened.Key), '/'), Extent: protocol.ExtentPrefix}
		}
		kept.operations = append(kept.operations, &operation{Operation: shortened.Clone(), request: kept, target: shortened.FormatTarget(), isGuessed: len(decoded.Request.Operations) == 0})
	}
	kept.indexOperations()
	return kept
}

// requestSelector is called concurrently for different processes.
type requestSelector func(*inspect.DecodedRequest) bool

// loadRequests returns the requests of the processes that isSelected accepts, by process and
// access. If limit is positive it keeps only the last limit of each process.
func (e *Explainer) loadRequests(ctx context.Context, processIndexes []int, limit int, isSelected requestSelector) ([]*request, error) {
	requestsByProcess, err := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) (requests []*request, err error) {
		err = e.VisitAllRequests(ctx, processIndex, func(decoded *inspect.DecodedRequest) {
			if !isSelected(decoded) {
				return
			}
			if requests = append(requests, e.keepRequest(decoded)); limit > 0 && len(requests) > limit {
				requests = requests[1:]
			}
		})
		slices.SortStableFunc(requests, func(first, second *request) int { return cmp.Compare(first.access, second.access) })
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
func (e *Explainer) loadLatestRequests(ctx context.Context, processIndexes []int, limit int, isSelected requestSelector) ([]*request, error) {
	if limit == 0 {
		return e.loadRequests(ctx, processIndexes, 0, isSelected)
	}
	var mutex sync.Mutex
	var latest []*request
	var minSendTime atomic.Int64
	compareSendTimes := func(first, second *request) int {
		return cmp.Or(first.sendTime.Compare(second.sendTime), cmp.Compare(first.id.Process, second.id.Process), cmp.Compare(first.id.Number, second.id.Number))
	}
	keepLatest := func() {
		if slices.SortFunc(latest, compareSendTimes); len(latest) >= limit {
			latest = slices.Delete(latest, 0, len(latest)-limit)
			minSendTime.Store(latest[0].sendTime.UnixNano())
		}
	}
	_, err := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) (struct{}, error) {
		return struct{}{}, e.VisitAllRequests(ctx, processIndex, func(decoded *inspect.DecodedRequest) {
			if !isSelected(decoded) || decoded.GetSendTime().UnixNano() < minSendTime.Load() {
				return
			}
			kept := e.keepRequest(decoded)
			mutex.Lock()
			defer mutex.Unlock()
			if latest = append(latest, kept); len(latest) >= 2*limit {
				keepLatest()
			}
		})
	})
	keepLatest()
	slices.SortFunc(latest, func(first, second *request) int {
		return cmp.Or(cmp.Compare(first.id.Process, second.id.Process), cmp.Compare(first.access, second.access), cmp.Compare(first.id.Number, second.id.Number))
	})
	return latest, err
}
