package graph

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// MaxMessageSize bounds the requests and replies whose bytes are kept.
const MaxMessageSize = 64 << 10

// Request is one request to a peer or to the file system, with its reply.
type Request struct {
	ID traffic.RequestID
	// Edges name the request by access. FirstAccess and LastSendAccess sent it, and ReplyAccess completed the reply, or is 0.
	Access, FirstAccess, LastSendAccess, ReplyAccess uint64
	// ReplyTime is zero without a reply.
	SendTime, LastSendTime, ReplyTime time.Time
	Thread, Connection                uint32
	// clientProcess is traffic.Connection.ClientProcess.
	clientProcess *int
	ChannelID     uint64
	// Channel is the raw name of the component, and Address that of the socket's peer.
	Channel, Address string
	local            descriptor.Address
	// loopbackNamespace is that of traffic.Connection, and loopbackScope that of its Endpoint.
	loopbackNamespace uint32
	loopbackScope     string
	Outcome           protocol.Outcome
	Transaction       protocol.Transaction
	Server            protocol.Server

	IsBlocking, IsOpaque, IsFile, IsEncrypted, IsNotification bool
	ReplyEnd                                                  protocol.ReplyEnd
	// Sent and Received are raw. They are nil in a multiplexed protocol and above MaxMessageSize.
	Sent, Received []byte
	// firstReplyAccess received the first byte of the reply, which had receivedSize bytes.
	firstReplyAccess uint64
	receivedSize     int64
	Operations       []*Operation
	// Opening is the access that opened the file, or zero.
	Opening causal.AccessID
	// leadingCalls are the status checks and the open that were joined with this read of a file.
	leadingCalls []*Request
	// trailingIDs are the later calls that were joined with it.
	trailingIDs []traffic.RequestID
	// writtenRange holds the start and end offsets of a write to a file. It is zero if they are not known.
	writtenRange [2]int64
	// isSSHChannel marks a request in a channel of SSH, and isExitStatus is protocol.Request.IsExitStatus.
	isSSHChannel, isExitStatus bool
	// CreatesExclusively marks a successful call that would have failed if its path had existed, such as mkdir or an open with O_EXCL.
	CreatesExclusively bool
	// ResultCount and ErrorCount are those of protocol.Request.
	ResultCount, ErrorCount int
	// hasDoubtfulWrite and tableUses cache HasDoubtfulWrite and listTableUses if operationsByKey is not nil.
	hasDoubtfulWrite bool
	tableUses        []*Operation
	// HasUndoneWrite means that resolveDoubtfulWrites has removed a write from Operations.
	HasUndoneWrite bool
	// HasExitStatus marks an SSH command that ended with a non-zero status. It may have had an effect before that.
	HasExitStatus bool
	// LacksExitStatus is traffic.Connection.LacksExitStatus, and IsTruncated marks protocol.RoleTruncated.
	LacksExitStatus, IsTruncated bool
	// IsCheck marks a call that is no access, such as stat. Access is then the number of the next one.
	IsCheck bool
	// MayBeImport marks a listing that the interpreter may have made, and that is therefore no check by the script.
	MayBeImport bool
	// FollowsFile means that the process met the end of the file or returned to its start several times through opening, as a poll does.
	FollowsFile bool
	// Inode holds traffic.FileUse.Device and Inode.
	Inode [2]uint64
	// linkPath is traffic.FileUse.LinkPath.
	linkPath string
	// Text is masked, shortened and escaped, and summary is its one line, as in `GET vlan/12 -> "7"`. Neither is ever parsed.
	Text    protocol.Summary
	Summary string

	Action     protocol.Action
	errorClass protocol.ErrorClass
	// ProtocolName and traits are those of the component.
	ProtocolName string
	Traits       protocol.Traits
	// IsUndecoded marks an opaque request of which not even the words are known.
	IsUndecoded bool
	// Call is that of a request on a file, and waitCount counts the sleeps and polls of its process before it.
	Call      event.Call
	waitCount int
	// Errno is the error of a call on a file.
	Errno syscall.Errno

	// Position is the index in the order of effects, and snapshotPosition that of the state which its snapshot reads saw.
	Position, snapshotPosition int
	// SnapshotID is the request that took that snapshot.
	SnapshotID traffic.RequestID
	// MissedWrite is an earlier write that inference found it not to have seen, or nil.
	MissedWrite *Request
	// Locks are those that its script held. See listHeldLocks.
	Locks []*LockInterval
	// operationsByKey and firstMutation index the operations of a large request, such as the commit of an import. The map is nil for
	// others.
	operationsByKey map[string][]*Operation
	firstMutation   *Operation
	// wholesByKey has those without a Field.
	wholesByKey map[string][]*Operation
	hasRejected bool
	// writtenText is filled by GetWrittenText.
	writtenText string
	// targets is filled by HasTarget.
	targets map[string]bool
}

// Operation is what a request did to one footprint.
type Operation struct {
	protocol.Operation
	*Request
	// Target is the raw footprint.
	Target string
	// IsGuessed marks an operation that was taken from the words of a request, not from a decoder.
	IsGuessed bool
	// schema is that of a PostgreSQL table, followed by a dot, or empty if it is not certain. For a file, see separatePrivateFiles.
	schema string
	// IsLink marks the read of a symbolic link or a directory on the path of a file.
	IsLink bool
}

// GetAccessID returns the access by which edges name the request.
func (r *Request) GetAccessID() causal.AccessID {
	return causal.AccessID{Process: r.ID.Process, Number: r.Access}
}

// FormatSummary returns Summary, with the error of a call on a file.
func (r *Request) FormatSummary() string {
	if r.Errno == 0 {
		return r.Summary
	}
	return r.Summary + " -> " + display.GetErrnoName(r.Errno)
}

// HasMutation reports whether the request has an operation that changes state.
func (r *Request) HasMutation() bool {
	if r.operationsByKey != nil {
		return r.firstMutation != nil
	}
	return slices.ContainsFunc(r.Operations, func(own *Operation) bool { return own.Kind.IsMutation() })
}

// HasTarget reports whether the request has an operation with that Target.
func (r *Request) HasTarget(target string) bool {
	if r.operationsByKey == nil {
		return slices.ContainsFunc(r.Operations, func(own *Operation) bool { return own.Target == target })
	}
	if r.targets == nil {
		r.targets = map[string]bool{}
		for _, own := range r.Operations {
			r.targets[own.Target] = true
		}
	}
	return r.targets[target]
}

// GetWrittenText returns the body that the request sent, and the target and value of each of its writes.
func (r *Request) GetWrittenText() string {
	if r.writtenText == "" {
		text := bytes.Clone(GetBody(r.Sent))
		for _, own := range r.Operations {
			if own.IsWrite() {
				text = fmt.Appendf(text, " %s %s", own.Target, own.Value.Bytes)
			}
		}
		r.writtenText = string(text)
	}
	return r.writtenText
}

// HasSnapshotRead reports whether the request read an earlier state.
func (r *Request) HasSnapshotRead() bool {
	return slices.ContainsFunc(r.Operations, func(own *Operation) bool { return own.IsSnapshotRead })
}

// minIndexedCount is the number of operations from which an index replaces a scan.
const minIndexedCount = 64

// indexOperations keeps the analysis of each operation from scanning all the others.
func (r *Request) indexOperations() {
	if len(r.Operations) < minIndexedCount {
		return
	}
	r.hasDoubtfulWrite, r.tableUses = slices.ContainsFunc(r.Operations, isDoubtfulWrite), selectTableUses(r.Operations)
	r.operationsByKey, r.wholesByKey = map[string][]*Operation{}, map[string][]*Operation{}
	for _, own := range r.Operations {
		if r.hasRejected = r.hasRejected || own.IsRejected(); len(own.Field) == 0 {
			r.wholesByKey[string(own.Key)] = append(r.wholesByKey[string(own.Key)], own)
		}
		if r.operationsByKey[string(own.Key)] = append(r.operationsByKey[string(own.Key)], own); own.Kind.IsMutation() {
			r.firstMutation = cmp.Or(r.firstMutation, own)
		}
	}
}

// ListKeyCandidates returns operations of the request that include all with key.
func (r *Request) ListKeyCandidates(key []byte) []*Operation {
	if r.operationsByKey == nil {
		return r.Operations
	}
	return r.operationsByKey[string(key)]
}

// getEffectTime estimates when the component applied the request.
func (r *Request) getEffectTime() time.Time {
	if r.ReplyTime.IsZero() {
		return r.SendTime
	}
	if r.IsBlocking {
		return r.ReplyTime
	}
	return r.SendTime.Add(r.ReplyTime.Sub(r.SendTime) / 2)
}

// GetEndTime returns the time of the reply, or of the send if there is none.
func (r *Request) GetEndTime() time.Time {
	if r.ReplyTime.IsZero() {
		return r.SendTime
	}
	return r.ReplyTime
}

func cloneMessage(content []byte) []byte {
	if len(content) > MaxMessageSize {
		return nil
	}
	return bytes.Clone(content)
}

// keepRequest copies a request out of its visit.
func (r *Reader) keepRequest(decoded *inspect.DecodedRequest) *Request {
	connection := decoded.Connection
	kept := &Request{ID: decoded.ID, Access: decoded.GetAccess(), FirstAccess: decoded.Send.First.Access,
		LastSendAccess: decoded.Send.Last.Access, SendTime: decoded.GetSendTime(),
		Thread: decoded.Send.First.Thread, Connection: connection.Number, clientProcess: connection.ClientProcess,
		ChannelID: connection.Channel.ID, Channel: connection.Channel.Name,
		Outcome: decoded.Outcome, Transaction: decoded.Transaction, IsBlocking: decoded.IsBlocking, IsOpaque: decoded.IsOpaque,
		IsFile: connection.Channel.IsFile, IsEncrypted: connection.IsTLS || connection.IsSSH, IsNotification: decoded.IsNotification,
		Sent: cloneMessage(decoded.Send.Bytes), Received: cloneMessage(decoded.Reply.Bytes), Text: r.DescribeRequest(decoded),
		linkPath: decoded.File.LinkPath,
		Inode:    [2]uint64{decoded.File.Device, decoded.File.Inode}, Call: decoded.File.Call, Errno: decoded.File.Errno,
		ReplyEnd: decoded.ReplyEnd, Action: decoded.Action, errorClass: decoded.ErrorClass,
		IsUndecoded: decoded.IsOpaque && !decoded.IsParsed}
	kept.Summary = kept.Text.String()
	kept.LastSendTime = kept.SendTime.Add(time.Duration(decoded.Send.Last.Time - decoded.Send.First.Time))
	kept.isSSHChannel, kept.IsCheck = connection.IsSSH, decoded.File.IsCheck
	kept.LacksExitStatus, kept.IsTruncated = connection.LacksExitStatus, decoded.Role == protocol.RoleTruncated
	kept.isExitStatus, kept.ResultCount, kept.ErrorCount = decoded.IsExitStatus, decoded.ResultCount, decoded.ErrorCount
	kept.MayBeImport = decoded.File.IsListing && string(decoded.Operations[0].Key) == getImportDirectory(&r.Processes[decoded.ID.Process])
	if decoded.IsEventStream {
		kept.ReplyEnd = protocol.EndUnread
	}
	if !kept.IsFile {
		kept.ProtocolName = r.findProtocolName(kept)
		kept.Traits = decode.GetTraits(kept.ProtocolName)
		kept.Address, kept.local = connection.Endpoint.Address.String(), connection.Local
		kept.loopbackNamespace, kept.loopbackScope = connection.LoopbackNamespace, connection.Endpoint.Scope
	}
	if decoded.Server != nil {
		kept.Server = *decoded.Server
	}
	if decoded.Reply.IsPresent() {
		kept.ReplyAccess, kept.ReplyTime, kept.receivedSize = decoded.GetReplyAccess(), decoded.GetReplyTime(),
			decoded.Reply.End-decoded.Reply.Start
		kept.firstReplyAccess = decoded.Reply.First.Access
	}
	for index := range decoded.Operations {
		shortened := decoded.Operations[index]
		if len(shortened.Value.Bytes) > MaxMessageSize {
			shortened.Value.Bytes = shortened.Value.Bytes[:inspect.MaxValueSize]
		}
		if decoded.File.IsListing {
			shortened = protocol.Operation{Kind: protocol.KindRead, Key: append(slices.Clip(shortened.Key), '/'),
				Extent: protocol.ExtentPrefix}
		}
		kept.Operations = append(kept.Operations, &Operation{Operation: shortened.Clone(), Request: kept, Target: shortened.FormatTarget(),
			IsGuessed: len(decoded.Request.Operations) == 0 && !shortened.IsPresumedRolledBack})
	}
	kept.indexOperations()
	return kept
}

// RequestSelector is called concurrently for different processes.
type RequestSelector func(*inspect.DecodedRequest) bool

// LoadRequests returns the requests of the processes that isSelected accepts, by process and
// access. If limit is positive it keeps only the last limit of each process.
func (r *Reader) LoadRequests(ctx context.Context, processIndexes []int, limit int, isSelected RequestSelector) ([]*Request, error) {
	requestsByProcess := make([][]*Request, len(processIndexes))
	err := r.runPrefetched(ctx, processIndexes, func(ctx context.Context, position int) error {
		var requests []*Request
		err := r.VisitAllRequests(ctx, processIndexes[position], func(decoded *inspect.DecodedRequest) {
			if !isSelected(decoded) {
				return
			}
			if requests = append(requests, r.keepRequest(decoded)); limit > 0 && len(requests) > limit {
				requests = requests[1:]
			}
		})
		slices.SortStableFunc(requests, func(a, b *Request) int { return cmp.Compare(a.Access, b.Access) })
		requestsByProcess[position] = joinExitStatuses(requests)
		return err
	})
	return slices.Concat(requestsByProcess...), err
}

// runPrefetched calls visit in parallel for each position in processIndexes, while the requests of the following
// processes are fetched. Each core has several calls, since each may wait for a blob or for its parent's descriptors.
func (r *Reader) runPrefetched(
	ctx context.Context, processIndexes []int, visit func(ctx context.Context, position int) error,
) error {
	const aheadCount = 256
	for _, processIndex := range processIndexes[:min(len(processIndexes), aheadCount)] {
		r.PrefetchRequests(processIndex)
	}
	limit := 4 * runtime.GOMAXPROCS(0)
	return parallel.RunWithLimit(ctx, len(processIndexes), limit, func(ctx context.Context, position int) error {
		if position+aheadCount < len(processIndexes) {
			r.PrefetchRequests(processIndexes[position+aheadCount])
		}
		return visit(ctx, position)
	})
}

// ListClients returns, in increasing order, the processes that used a component that isSelected accepts.
func (r *Reader) ListClients(isSelected func(*causal.Component) bool) []int {
	var processIndexes []int
	for _, component := range r.Index.ListComponents() {
		if isSelected(&component) {
			processIndexes = append(processIndexes, component.Processes...)
		}
	}
	slices.Sort(processIndexes)
	return slices.Compact(processIndexes)
}

// LoadLatestRequests is LoadRequests for the limit requests of all processes that were sent last.
// Once it has that many, it does not even summarize an earlier one.
func (r *Reader) LoadLatestRequests(ctx context.Context, processIndexes []int, limit int, isSelected RequestSelector) ([]*Request, error) {
	if limit == 0 {
		return r.LoadRequests(ctx, processIndexes, 0, isSelected)
	}
	var mutex sync.Mutex
	var latest []*Request
	var minSendTime atomic.Int64
	compareSendTimes := func(first, second *Request) int {
		return cmp.Or(first.SendTime.Compare(second.SendTime), cmp.Compare(first.ID.Process, second.ID.Process),
			cmp.Compare(first.ID.Number, second.ID.Number))
	}
	keepLatest := func() {
		if slices.SortFunc(latest, compareSendTimes); len(latest) >= limit {
			latest = slices.Delete(latest, 0, len(latest)-limit)
			minSendTime.Store(latest[0].SendTime.UnixNano())
		}
	}
	err := r.runPrefetched(ctx, processIndexes, func(ctx context.Context, position int) error {
		return r.VisitAllRequests(ctx, processIndexes[position], func(decoded *inspect.DecodedRequest) {
			if !isSelected(decoded) || decoded.GetSendTime().UnixNano() < minSendTime.Load() {
				return
			}
			kept := r.keepRequest(decoded)
			mutex.Lock()
			defer mutex.Unlock()
			if latest = append(latest, kept); len(latest) >= 2*limit {
				keepLatest()
			}
		})
	})
	keepLatest()
	slices.SortFunc(latest, func(first, second *Request) int {
		return cmp.Or(cmp.Compare(first.ID.Process, second.ID.Process), cmp.Compare(first.Access, second.Access),
			cmp.Compare(first.ID.Number, second.ID.Number))
	})
	return joinExitStatuses(latest), err
}

// GetStart returns the access from which a trial changes what a request saw.
func (r *Request) GetStart() causal.AccessID {
	if r.IsFile {
		return causal.AccessID{Process: r.ID.Process, Number: r.FirstAccess}
	}
	return r.GetAccessID()
}
