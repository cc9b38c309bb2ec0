package graph

import (
	"cmp"
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxFileReadDuration is the time within which calls on a file always count as one read. For slower ones, see continuesRead.
const maxFileReadDuration = 20 * time.Millisecond

var fileRejections = map[syscall.Errno]protocol.Rejection{unix.EEXIST: protocol.RejectionDuplicate, unix.EAGAIN: protocol.RejectionLocked}

// fileTransfer is what one access did to the content of a file.
type fileTransfer struct {
	call                     event.Call
	errno                    syscall.Errno
	payload                  []byte
	isTruncation, isAppended bool
	isExclusiveOpen          bool
	// isSequential marks a read or write at the descriptor's offset.
	isSequential bool
	// followsRewind means that the process had just set the offset to 0, and followsSeekToEnd that it had sought from the end since its last read.
	followsRewind, followsSeekToEnd bool
	// waitCount counts the earlier sleeps and polls of the process.
	waitCount int
	// writtenRange is Request.writtenRange.
	writtenRange [2]int64
	// opening is the access that opened the descriptor.
	opening causal.AccessID
}

// loadFileContents gives the requests on files their values, and joins the calls by which a process
// reads a file once: stat, open and the reads. The requests are sorted by process and access.
func (r *Reader) loadFileContents(ctx context.Context, requests []*Request, limits *SearchLimits) ([]*Request, error) {
	const maxProcessEventCount = 200_000
	isSmall := r.IsSmall()
	transfers := map[int]map[uint64]*fileTransfer{} // by process and access
	for _, current := range requests {
		if process := current.ID.Process; current.IsFile && !isSmall && r.Processes[process].EventCount > maxProcessEventCount {
			limits.AddSearchLimit(limitFileContents)
		} else if current.IsFile {
			if transfers[process] == nil {
				transfers[process] = map[uint64]*fileTransfer{}
			}
			transfers[process][current.Access] = &fileTransfer{}
		}
	}
	_, err := parallel.MapSlice(ctx, slices.Sorted(maps.Keys(transfers)), func(ctx context.Context, processIndex int) (struct{}, error) {
		isRewound, hasSoughtEnd, waitCount := map[descriptor.ID]bool{}, map[descriptor.ID]bool{}, 0
		offsets := map[descriptor.ID]int64{}
		return struct{}{}, r.VisitRecords(ctx, processIndex, func(record *inspect.Record) (_ bool, err error) {
			writtenRange := trackWrittenRange(offsets, record)
			if isPause(record) {
				waitCount++
			}
			if transfer := transfers[processIndex][record.AccessNumber]; transfer != nil && record.Access != nil {
				transfer.waitCount, transfer.writtenRange = waitCount, writtenRange
				if err = transfer.readRecord(ctx, record); record.Description != nil {
					transfer.followsRewind, transfer.followsSeekToEnd = isRewound[record.Description.ID], hasSoughtEnd[record.Description.ID]
					delete(hasSoughtEnd, record.Description.ID)
					delete(isRewound, record.Description.ID)
				}
			} else if record.Access == nil && record.Description != nil && record.GetCall() == unix.SYS_LSEEK {
				switch record.Event.Arguments[2] {
				case io.SeekStart:
					isRewound[record.Description.ID] = record.Event.Result == 0
				case io.SeekEnd:
					hasSoughtEnd[record.Description.ID] = true
				}
			}
			return true, err
		})
	})
	getTransfer := func(current *Request) *fileTransfer {
		// A status check is named by the access that follows it, and ends before that one.
		if transfer := transfers[current.ID.Process][current.Access]; transfer != nil && current.IsFile && current.Call == transfer.call {
			return transfer
		}
		return &fileTransfer{}
	}
	for _, current := range requests {
		current.Opening, current.writtenRange = getTransfer(current).opening, getTransfer(current).writtenRange
		current.CreatesExclusively = current.Errno == 0 && (getTransfer(current).isExclusiveOpen || current.HasPathEffect(event.FileCreate))
		if transfer := transfers[current.ID.Process][current.Access]; transfer != nil {
			current.waitCount = transfer.waitCount
		}
		if rejection, isRejected := fileRejections[getTransfer(current).errno]; isRejected {
			current.Operations[0].Rejection = rejection
		}
	}
	markFollowedFiles(requests, getTransfer)
	trackFileWrites(requests, getTransfer)
	requests = joinFileReads(requests, getTransfer)
	addLinkReads(requests)
	return requests, err
}

// trackWrittenRange returns the offsets of a pwrite or of a write that directly follows a seek, and otherwise zero.
// offsets holds the result of the seek of each description that has had no access since.
func trackWrittenRange(offsets map[descriptor.ID]int64, record *inspect.Record) (written [2]int64) {
	made, description := record.Access, record.Description
	if description == nil || record.GetErrno() != 0 {
		return written
	} else if made == nil {
		if record.GetCall() == unix.SYS_LSEEK {
			offsets[description.ID] = record.Event.Result
		}
		return written
	}
	start, isKnown := offsets[description.ID]
	delete(offsets, description.ID)
	if made.Entry.Call == unix.SYS_PWRITE64 {
		start = int64(made.Entry.Arguments[3])
	} else if !isKnown || made.Entry.Call != unix.SYS_WRITE {
		return written
	}
	if made.Exit == nil || description.OpenFlags&(unix.O_APPEND|unix.O_TRUNC) != 0 {
		return written
	}
	return [2]int64{start, start + made.Exit.Result}
}

// WritesOtherBytes reports whether two requests certainly wrote disjoint parts of a file.
func (r *Request) WritesOtherBytes(other *Request) bool {
	first, second := r.writtenRange, other.writtenRange
	return first[1] > 0 && second[1] > 0 && (first[1] <= second[0] || second[1] <= first[0])
}

// markFollowedFiles sets FollowsFile.
func markFollowedFiles(requests []*Request, getTransfer func(*Request) *fileTransfer) {
	type reader struct {
		process int
		opening causal.AccessID
	}
	endCounts, rewindCounts := map[reader]int{}, map[reader]int{}
	// An attempt is the first read, or one that follows both a pause and a seek to either end.
	attemptCounts, lastWaitCounts := map[reader]int{}, map[reader]int{}
	for _, current := range requests {
		if transfer, id := getTransfer(current),
			(reader{current.ID.Process, current.Opening}); transfer.isSequential && !current.HasMutation() {
			if attemptCounts[id] == 0 || (transfer.followsRewind || transfer.followsSeekToEnd) && transfer.waitCount > lastWaitCounts[id] {
				attemptCounts[id]++
			}
			lastWaitCounts[id] = transfer.waitCount
			if transfer.followsRewind {
				rewindCounts[id]++
			} else if len(transfer.payload) == 0 {
				endCounts[id]++
			}
		}
	}
	for _, current := range requests {
		id := reader{current.ID.Process, current.Opening}
		current.FollowsFile = max(endCounts[id], rewindCounts[id], attemptCounts[id]) >= MinPollCount
	}
}

// addLinkReads gives each read of a file a read of the links and directories on its path that some request replaces.
func addLinkReads(requests []*Request) {
	isReplaced := map[string]bool{}
	for _, current := range requests {
		for _, own := range current.Operations {
			if own.IsFile && own.Kind == protocol.KindWrite && (own.Call.IsRename() || own.HasPathEffect(event.FileText)) {
				isReplaced[own.Target] = true
			}
		}
	}
	for _, current := range requests {
		if !current.IsFile || len(isReplaced) == 0 || current.HasMutation() || current.Operations[0].IsOnLock() {
			continue
		}
		for name := cmp.Or(current.linkPath, current.Operations[0].Target); len(name) > 1; name = path.Dir(name) {
			if isReplaced[name] && name != current.Operations[0].Target {
				read := protocol.Operation{Kind: protocol.KindRead, Key: []byte(name)}
				current.Operations = append(current.Operations, &Operation{Operation: read, Request: current, Target: name, IsLink: true})
			}
		}
	}
}

// markReadsOfReplacedFiles makes a read a snapshot read if a rename replaced its file after the open. Its descriptor still has the old
// content.
func (g *Graph) markReadsOfReplacedFiles() {
	openPositions, renamePositions := map[causal.AccessID]int{}, map[FootprintID][]int{}
	for _, current := range g.Requests {
		if !current.IsFile {
			continue
		}
		own := current.Operations[len(current.Operations)-1]
		if openPosition, isKnown := openPositions[current.Opening]; current.Opening == current.GetAccessID() {
			openPositions[current.Opening] = current.Position
		} else if own.Kind == protocol.KindWrite && own.Call.IsRename() {
			renamePositions[own.GetFootprintID()] = append(renamePositions[own.GetFootprintID()], current.Position)
		} else if isKnown && own.IsRead() {
			renames := renamePositions[own.GetFootprintID()]
			if index, _ := slices.BinarySearch(renames, openPosition); index < len(renames) {
				own.IsSnapshotRead, current.snapshotPosition = true, renames[index]
			}
		}
	}
}

// IsDatabaseFile reports whether the file of an operation, or the one whose journal it is, is written in pages. A trial cannot give it
// another consistent content.
func (g *Graph) IsDatabaseFile(subject *Operation) bool {
	database := *subject
	database.Target = strings.TrimSuffix(strings.TrimSuffix(subject.Target, "-journal"), "-wal")
	database.Key = []byte(database.Target)
	return !subject.IsOnLock() && !subject.IsWide() && slices.ContainsFunc(g.ListOverlapping(&database), func(other *Operation) bool {
		return other.Call == unix.SYS_PWRITE64 || other.Call == unix.SYS_PWRITEV
	})
}

func (t *fileTransfer) readRecord(ctx context.Context, record *inspect.Record) error {
	made, flags := record.Access, 0
	if record.Description != nil {
		flags, t.opening = record.Description.OpenFlags,
			causal.AccessID{Process: int(record.Description.ID.Process), Number: record.Description.ID.Access}
	}
	t.call, t.errno = made.Entry.Call, made.GetErrno()
	t.isTruncation = t.call.IsOpen() && flags&(unix.O_TRUNC|unix.O_EXCL) != 0 ||
		t.call == unix.SYS_FTRUNCATE && made.Entry.Arguments[1] == 0
	t.isExclusiveOpen = t.call.IsOpen() && flags&unix.O_CREAT != 0 && flags&unix.O_EXCL != 0
	t.isSequential = t.call == unix.SYS_READ || t.call == unix.SYS_WRITE || t.call == unix.SYS_WRITEV
	t.isAppended = flags&unix.O_APPEND != 0
	payload, err := made.ReadPayload(ctx)
	if t.payload = cloneMessage(payload); len(t.payload) < len(payload) {
		t.isSequential = false
	}
	return err
}

// trackFileWrites sets the value of each write to the content that the file then had, if it was written from its start.
func trackFileWrites(requests []*Request, getTransfer func(*Request) *fileTransfer) {
	byTime := slices.DeleteFunc(slices.Clone(requests), func(current *Request) bool { return !current.IsFile || !current.HasMutation() })
	slices.SortStableFunc(byTime, func(first, second *Request) int { return first.SendTime.Compare(second.SendTime) })
	wasAbsent := map[string]bool{}
	for _, current := range requests {
		if current.IsFile && current.Operations[0].Value.State == protocol.StateAbsent {
			wasAbsent[current.Operations[0].Target] = true
		}
	}
	contents := map[string]protocol.Value{}
	for _, current := range byTime {
		transfer, moved := getTransfer(current), protocol.NewExistence(true)
		for _, own := range current.Operations {
			switch known := contents[own.Target]; {
			case !own.IsWrite():
				continue
			case own.Kind == protocol.KindDelete:
				if known.State == protocol.StateKnown {
					moved = known
				}
			case transfer.isTruncation:
				own.Value = protocol.NewValue([]byte{})
			case transfer.isAppended:
				if own.Kind = protocol.KindAppend; len(transfer.payload) == 0 {
					own.Kind = protocol.KindExpire // the open changes nothing
				}
				own.Value, contents[own.Target] = protocol.NewValue(transfer.payload), protocol.Value{}
				continue
			case transfer.call.IsOpen() && (!wasAbsent[own.Target] || known.State == protocol.StateKnown || known.State == protocol.StateExists):
				own.Kind = protocol.KindExpire // O_CREAT changes nothing of a file that exists
				continue
			case transfer.isSequential && known.State == protocol.StateKnown && len(known.Bytes) < MaxMessageSize:
				own.Value = protocol.NewValue(slices.Concat(known.Bytes, transfer.payload))
			case own.Kind == protocol.KindWrite:
				own.Value = moved
			}
			contents[own.Target] = own.Value
		}
	}
}

// joinFileReads keeps the request that first returned content, with all of it as its value.
func joinFileReads(requests []*Request, getTransfer func(*Request) *fileTransfer) (joined []*Request) {
	var open *Operation         // the read that the next calls continue
	var droppedCalls []*Request // since open, before any content
	openIndex, isAtEnd, writeTimes := 0, false, listFileWriteTimes(requests)
	for index, current := range requests {
		if !current.IsFile || len(current.Operations) != 1 || !current.Operations[0].IsRead() || current.Operations[0].IsOnLock() ||
			current.Operations[0].IsRejected() || current.Errno != 0 && current.Errno != unix.ENOENT {
			current.FirstAccess = current.Access
			if joined = append(joined, current); current.IsFile {
				open = nil
			}
			continue
		}
		read, transfer := current.Operations[0], getTransfer(current)
		isRead := transfer.isSequential || transfer.payload != nil
		isContinued := open != nil && open.ID.Process == read.ID.Process && open.Thread == read.Thread && open.Target == read.Target &&
			open.Value.State != protocol.StateAbsent &&
			read.Value.State != protocol.StateAbsent && (isRead || open.Received == nil && !isAtEnd) &&
			(current.SendTime.Sub(open.SendTime) < maxFileReadDuration ||
				!isAtEnd && continuesRead(requests[index-1], current, isRead, writeTimes[read.Target]))
		if !isContinued {
			if read.Value.State != protocol.StateUnknown || !isRead {
				current.FirstAccess = max(current.Access, 2) - 1 // a status check precedes its access
			}
			joined, open, openIndex, isAtEnd, droppedCalls = append(joined, current), read, len(joined), false, nil
		}
		open.linkPath = cmp.Or(open.linkPath, current.linkPath)
		if transfer.isSequential && !isAtEnd {
			open.Received = append(open.Received, transfer.payload...)
			open.Value, isAtEnd = protocol.NewValue(open.Received), len(transfer.payload) == 0
		}
		if isContinued && isRead && len(open.Received) == len(transfer.payload) && open.Call != current.Call {
			current.FirstAccess, current.Received, current.linkPath, read.Value = open.FirstAccess, open.Received, open.linkPath, open.Value
			current.leadingCalls = slices.Concat(open.leadingCalls, []*Request{open.Request}, droppedCalls)
			joined[openIndex], open, droppedCalls = current, read, nil
		} else if isContinued {
			if open.trailingIDs = append(open.trailingIDs, current.ID); !isRead {
				droppedCalls = append(droppedCalls, current)
			}
		}
	}
	return joined
}

// listFileWriteTimes returns, by path, the sorted times at which the calls that changed a file began and returned.
func listFileWriteTimes(requests []*Request) map[string][]time.Time {
	writeTimes := map[string][]time.Time{}
	for _, current := range requests {
		for _, own := range current.Operations {
			if own.IsFile && own.IsWrite() {
				writeTimes[own.Target] = append(writeTimes[own.Target], own.SendTime, own.GetEndTime())
			}
		}
	}
	for _, times := range writeTimes {
		slices.SortFunc(times, time.Time.Compare)
	}
	return writeTimes
}

// continuesRead reports whether current is the next call of the read that previous is part of, however long the process was
// descheduled: no request, pause or change of the file lies between them, and current is no repeated status check.
func continuesRead(previous, current *Request, returnsContent bool, writeTimes []time.Time) bool {
	next, _ := slices.BinarySearchFunc(writeTimes, previous.SendTime, time.Time.Compare)
	return previous.IsFile && previous.waitCount == current.waitCount && (returnsContent || previous.Call != current.Call) &&
		!current.FollowsFile && (next == len(writeTimes) || writeTimes[next].After(current.GetEndTime()))
}

// isPause reports whether a record is a call by which a loop can wait between its attempts.
func isPause(record *inspect.Record) bool {
	if record.Access == nil {
		return record.GetCall() == unix.SYS_FUTEX && record.Event.GetErrno() == unix.ETIMEDOUT
	}
	kind := record.Access.Entry.GetWaitKind()
	return kind != event.WaitNone && kind != event.WaitFileLock
}

// IsPython reports whether the command line of a process names a Python interpreter or script.
func IsPython(process *event.Process) bool {
	return slices.ContainsFunc(process.Argv[:min(len(process.Argv), 2)], func(argument string) bool {
		return strings.HasPrefix(path.Base(argument), "python") || path.Ext(argument) == ".py"
	})
}

// getImportDirectory returns the directory of a Python script, which the interpreter lists to find modules, or "".
func getImportDirectory(process *event.Process) string {
	index := slices.IndexFunc(process.Argv, func(argument string) bool { return path.Ext(argument) == ".py" })
	switch {
	case index < 0 || !IsPython(process):
		return ""
	case path.IsAbs(process.Argv[index]):
		return path.Dir(process.Argv[index])
	default:
		return path.Dir(path.Join(process.Script.WorkingDirectory, process.Argv[index]))
	}
}
