package traffic

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// usage is what processes have done with one description. Its times are 0 for what has not happened.
type usage struct {
	// socket is set with the first chunk.
	socket *descriptor.Description
	chunks []exitedChunk
	size   int
	// firstUseTime is that of the first transfer or flock of a process that has inherited the description.
	firstUseTime int64
	// lockTime and lockMode are the time and the operation of the last flock.
	lockTime int64
	lockMode int
	// closeTime is that of the last close, which closingProcess made.
	closeTime      int64
	closingProcess int
	// releaseTime is closeTime, or the end of a process that never closed the description.
	releaseTime int64
	// gapTime is that of the last event before the first gap.
	gapTime int64
	// forks have passed the description on to children that may be missing from the log.
	forks                   []protocol.Tag
	isClosed, hasReachedEOF bool
}

// exitedChunk is a chunk and the time of the Exit of its access.
type exitedChunk struct {
	chunk
	exitTime int64
}

func selectEarlier(first, second int64) int64 {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}

// addUsage adds all but isClosed. Apart from the order of the lists, the result does not depend on the order of the calls.
func (u *usage) addUsage(added *usage) {
	u.socket, u.chunks, u.forks = cmp.Or(u.socket, added.socket), append(u.chunks, added.chunks...), append(u.forks, added.forks...)
	u.firstUseTime, u.gapTime = selectEarlier(u.firstUseTime, added.firstUseTime), selectEarlier(u.gapTime, added.gapTime)
	u.size, u.hasReachedEOF = u.size+added.size, u.hasReachedEOF || added.hasReachedEOF
	if added.lockTime > u.lockTime {
		u.lockTime, u.lockMode = added.lockTime, added.lockMode
	}
	if added.isClosed && cmp.Or(cmp.Compare(added.closeTime, u.closeTime), cmp.Compare(u.closingProcess, added.closingProcess)) > 0 {
		u.closeTime, u.closingProcess = added.closeTime, added.closingProcess
	}
}

// usageReading reads one process until it has closed some descriptions.
type usageReading struct {
	process int
	// open is nil for those that the process has inherited, until the reading starts.
	open map[descriptor.ID]*usage
	// position is where the reading has paused, or nil.
	position *access.Position
	// endTime is that of the event.KindEnd, or 0.
	lastTime, endTime int64
	// ignoresTransfers means that only closes and gaps are noted.
	ignoresTransfers bool
}

func (r *usageReading) openReader(ctx context.Context, source *access.Source) (*access.Reader, error) {
	if r.position == nil && r.open != nil {
		firstAccess := uint64(math.MaxUint64)
		for id := range r.open {
			if firstAccess = min(firstAccess, id.Access); int(id.Process) != r.process {
				firstAccess = 0
			}
		}
		return source.OpenBefore(ctx, r.process, firstAccess)
	}
	reader, err := source.OpenAt(ctx, r.process, r.position)
	if err == nil && r.open == nil {
		r.open = map[descriptor.ID]*usage{}
		for _, description := range reader.GetTable().All() {
			if isShareable(description) {
				r.open[description.ID] = &usage{}
			}
		}
	}
	return reader, err
}

// readUsages fills in the values of open. If isStepwise, it pauses at the end of a process that may go on.
func (r *usageReading) readUsages(ctx context.Context, source *access.Source, isStepwise bool) error {
	reader, err := r.openReader(ctx, source)
	if err != nil {
		return err
	}
	defer reader.Close()
	openCount := len(r.open)
	closeUsage := func(used *usage) {
		if used != nil && !used.isClosed {
			used.closeTime, used.closingProcess, used.isClosed = reader.GetLastEntry().Time, r.process, true
			used.releaseTime = max(used.closeTime, r.endTime)
			openCount--
		}
	}
	reader.GetTable().OnRelease = func(description *descriptor.Description) { closeUsage(r.open[description.ID]) }
	for openCount > 0 && err == nil {
		err = r.readEvent(ctx, reader)
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if isStepwise && (errors.Is(err, growing.ErrPaused) || growing.IsRunning(&source.ListProcesses()[r.process])) {
		r.position = reader.GetPosition()
		return nil
	}
	err = nil
	for _, unfinished := range reader.ListPending() {
		err = cmp.Or(err, r.addAccess(ctx, unfinished))
	}
	for _, used := range r.open {
		closeUsage(used)
	}
	return err
}

func (r *usageReading) readEvent(ctx context.Context, reader *access.Reader) error {
	current, scanned, err := reader.ReadEvent()
	if err != nil {
		return err
	}
	r.lastTime = max(r.lastTime, current.Time, 1)
	switch {
	case current.Kind == event.KindEnd:
		r.endTime = current.Time
	case current.Kind == event.KindGap && current.GetNextIndex() > current.Index:
		for id, used := range r.open {
			if r.hasDescription(id, reader.GetEnteredCount()+1) {
				used.gapTime = cmp.Or(used.gapTime, r.lastTime)
			}
		}
	case current.Kind == event.KindExit && scanned != nil:
		return r.addAccess(ctx, scanned)
	}
	return nil
}

// hasDescription reports whether the process has one of open at the Entry of an access that has been read, or of the next.
func (r *usageReading) hasDescription(id descriptor.ID, accessNumber uint64) bool {
	return !r.open[id].isClosed && (int(id.Process) != r.process || id.Access < accessNumber)
}

func (r *usageReading) addFork(fork *access.Access) {
	if fork.Exit == nil || fork.Exit.Result <= 0 || fork.Entry.Arguments[0]&unix.CLONE_THREAD != 0 {
		return
	}
	for id, used := range r.open {
		if r.hasDescription(id, fork.GetNumber()) {
			used.forks = append(used.forks, protocol.Tag{Process: int32(r.process), Access: fork.GetNumber()})
		}
	}
}

func (r *usageReading) addAccess(ctx context.Context, scanned *access.Access) error {
	if scanned.Entry.Call.IsFork() {
		r.addFork(scanned)
	}
	if r.ignoresTransfers || scanned.Description == nil || r.open[scanned.Description.ID] == nil {
		return nil
	}
	used := r.open[scanned.Description.ID]
	noteUse := func() {
		if int(scanned.Description.ID.Process) != r.process {
			used.firstUseTime = cmp.Or(used.firstUseTime, r.lastTime)
		}
	}
	if scanned.Entry.Call == unix.SYS_FLOCK && scanned.Exit != nil && scanned.GetErrno() == 0 {
		_, used.lockMode, _ = parseLockCall(scanned)
		used.lockTime = scanned.Exit.Time
		noteUse()
	}
	if !scanned.Description.IsSocket() || scanned.IsPeek() || used.size > maxSharedSize {
		return nil
	}
	if used.hasReachedEOF = used.hasReachedEOF || isEndOfStream(scanned); hasUnrecordedPayload(scanned) {
		used.gapTime = cmp.Or(used.gapTime, r.lastTime)
	}
	payload, err := scanned.ReadPayload(ctx)
	if len(payload) > 0 {
		used.chunks = append(used.chunks, exitedChunk{chunk{bytes.Clone(payload), newTag(scanned), scanned.IsSend()}, r.lastTime})
		used.socket, used.size = scanned.Description, used.size+len(payload)+chunkOverhead
		noteUse()
	}
	return err
}

// newTag returns the Tag of a send, or of a receive that has an Exit.
func newTag(made *access.Access) protocol.Tag {
	tag := protocol.Tag{Access: made.GetNumber(), Time: made.Entry.Time, Process: int32(made.GetProcessIndex()), Thread: made.Entry.Thread}
	if !made.IsSend() {
		tag.Time = made.Exit.Time
	}
	return tag
}
