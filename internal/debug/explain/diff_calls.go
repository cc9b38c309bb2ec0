package explain

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// callOutcomes holds the outcomes of a process's calls that no decoded request shows.
type callOutcomes struct {
	connects []*graph.Operation
	// isEmpty says whether a listing had returned no entry by its last call before an access.
	isEmpty map[listingID]bool
}

// listingID has the Key of the operation of a listing, which ends with a slash.
type listingID struct {
	causal.AccessID
	key string
}

// loadCallOutcomes sets connects, and marks the listings among requests that found no entry.
func (s *diffSide) loadCallOutcomes(ctx context.Context, processIndexes []int, requests []*graph.Request) error {
	outcomes, err := parallel.MapSlice(ctx, processIndexes, s.readCallOutcomes)
	if err != nil {
		return err
	}
	for _, own := range outcomes {
		s.connects = append(s.connects, own.connects...)
	}
	slices.SortStableFunc(s.connects, func(first, second *graph.Operation) int { return first.SendTime.Compare(second.SendTime) })
	for _, current := range requests {
		index, _ := slices.BinarySearch(processIndexes, current.ID.Process)
		if read := graph.GetMainOperation(current); current.IsFile && outcomes[index].isEmpty[listingID{current.GetAccessID(), string(read.Key)}] {
			read.Value, current.Summary = protocol.NewExistence(false), current.Summary+" -> empty"
		}
	}
	return nil
}

// ListFailedConnects returns the connects of stream sockets that failed, in order of time. It omits the probes of absent socket files.
func (e *Explainer) ListFailedConnects(ctx context.Context, processIndexes []int) ([]*graph.Operation, error) {
	failed, err := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) ([]*graph.Operation, error) {
		outcomes, err := e.readCallOutcomes(ctx, processIndex)
		return slices.Clone(slices.DeleteFunc(outcomes.connects, func(attempt *graph.Operation) bool {
			return attempt.Errno == 0 || attempt.Errno == unix.ENOENT || attempt.Errno == unix.EINTR
		})), err
	})
	connects := slices.Concat(failed...)
	slices.SortStableFunc(connects, func(first, second *graph.Operation) int { return first.SendTime.Compare(second.SendTime) })
	return connects, err
}

func (e *Explainer) readCallOutcomes(ctx context.Context, processIndex int) (*callOutcomes, error) {
	outcomes := &callOutcomes{isEmpty: map[listingID]bool{}}
	attempts, hasEntry := map[descriptor.ID]*graph.Operation{}, map[descriptor.ID]bool{}
	return outcomes, e.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		description, call, errno := record.Description, record.GetCall(), record.GetErrno()
		switch {
		case description == nil || description.IsDatagram():
		case description.IsSocket():
			if call == unix.SYS_CONNECT && record.Access != nil && errno != unix.EALREADY && errno != unix.EISCONN {
				attempts[description.ID] = newConnectOperation(record)
				outcomes.connects = append(outcomes.connects, attempts[description.ID])
			}
			if attempt := attempts[description.ID]; isConnectionEstablished(record) {
				delete(attempts, description.ID)
			} else if attempt != nil && errno != 0 && record.IsError() &&
				(call == unix.SYS_CONNECT || call == unix.SYS_GETSOCKOPT || errno == unix.ECONNREFUSED) {
				attempt.Outcome, attempt.Errno = protocol.OutcomeFailed, errno
			}
		case record.Access == nil && errno == 0 && call == unix.SYS_GETDENTS64:
			hasEntry[description.ID] = hasEntry[description.ID] || hasDirectoryEntry(record.Event.Buffers.Find(event.RoleStruct))
			id := causal.AccessID{Process: processIndex, Number: record.AccessNumber + 1}
			outcomes.isEmpty[listingID{id, description.Path + "/"}] = !hasEntry[description.ID]
		}
		return true, nil
	})
}

// isConnectionEstablished reports whether the result of record, a call on a stream socket, shows that its connect had succeeded.
func isConnectionEstablished(record *inspect.Record) bool {
	errno := record.GetErrno()
	if errno == 0 {
		return record.Access != nil && (record.GetCall() == unix.SYS_CONNECT || record.Access.IsSend() || record.Access.IsReceive())
	}
	// A reset during the handshake gives ECONNREFUSED.
	return errno == unix.EISCONN || record.GetCall() == unix.SYS_GETSOCKOPT && (errno == unix.ECONNRESET || errno == unix.EPIPE)
}

func newConnectOperation(record *inspect.Record) *graph.Operation {
	address := descriptor.ParseAddress(record.Access.Entry.Buffers.Find(event.RolePeerAddress)).String()
	return &graph.Operation{Operation: protocol.Operation{Kind: protocol.KindRead}, Target: "connections to " + address,
		Request: &graph.Request{ID: traffic.RequestID{Process: record.Process}, Access: record.AccessNumber, SendTime: record.GetTime(),
			Channel: address, Outcome: protocol.OutcomeAcknowledged, Summary: "connect " + display.Escape(address)}}
}

// hasDirectoryEntry reports whether a result of getdents64 has a name other than "." and "..".
func hasDirectoryEntry(entries []byte) bool {
	const sizeOffset, nameOffset = 16, 19 // in struct linux_dirent64
	for len(entries) > nameOffset {
		size := min(max(int(binary.LittleEndian.Uint16(entries[sizeOffset:])), nameOffset), len(entries))
		if name, _, _ := bytes.Cut(entries[nameOffset:size], []byte{0}); string(name) != "." && string(name) != ".." {
			return true
		}
		entries = entries[size:]
	}
	return false
}

// addConnectGroups adds the connects to each address at which one failed in either run.
func addConnectGroups(sides [2]*diffSide) {
	hasFailed := map[string]bool{}
	for _, attempt := range slices.Concat(sides[0].connects, sides[1].connects) {
		hasFailed[attempt.Channel] = hasFailed[attempt.Channel] || attempt.Errno != 0
	}
	for _, side := range sides {
		for _, attempt := range side.connects {
			if hasFailed[attempt.Channel] {
				side.addToGroup(groupKey{attempt.Target, attempt.Target}, attempt)
			}
		}
	}
}
