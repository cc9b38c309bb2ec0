package replay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
	"reprise/internal/replay/shm"
)

// feedEdited aligns an edited script with its recording. It works in lockstep, since it
// must see each call before it can choose the answer. An event that is not handled here
// is fed and compared as usual.
func (p *process) feedEdited(owner *thread, e *event.Event) (isHandled, isFed bool, err error) {
	switch {
	case e.Kind == event.KindExit && owner.isSkipping:
		if owner.isSkipping = false; owner.skippedDuplicate < 0 {
			owner.skippedDuplicate = max(e.Result, 0)
		}
		p.checks.push(check{kind: checkSkipped, thread: owner, event: e})
		return true, true, nil
	case e.Call == event.CallSignal || e.Kind == event.KindExit &&
		(edit.MayChangeServedFile(e.Call) || e.Call == unix.SYS_RT_SIGTIMEDWAIT || e.Call == unix.SYS_READ || e.Call.IsKernelTransfer()):
		if !p.checks.isEmpty() {
			return true, false, nil
		}
		err := cmp.Or(p.compareMasks(owner, e), p.compareTransfer(owner, e))
		if err == nil && edit.MayChangeServedFile(e.Call) {
			err = p.editor.ApplyFileCall(&owner.fedEntry, e, p.table)
		} else if err == nil && e.Call == unix.SYS_READ {
			err = p.editor.CheckRead(&owner.fedEntry, e, p.table)
		}
		return err != nil, false, err
	case e.Kind == event.KindExit || !p.isMadeByScript(e) || e.Call == event.CallResume:
		return false, false, nil
	case !p.checks.isEmpty():
		return true, false, nil
	}
	if isMaskChange(e) {
		if _, isKnown := p.findSetting(e); !isKnown {
			p.alignment.stall = stallTimer{} // the script is waiting for the reference
			return true, false, nil
		}
	}
	if err := p.checkAlignment(e); err != nil {
		return true, false, err
	}
	p.rememberTimestamp(e)
	alignDeadline(owner, e)
	actual := &owner.call
	if p.editor.ForgetRestoredStreams(p.table); p.editor.IsRedirecting(p.table) || p.editor.ClosesSavedOutput(actual, p.table) {
		return true, false, p.continueRedirection(owner, e)
	}
	alignEnvironment(actual, e)
	actualTolerance, recordedTolerance := p.classifyCall(actual), p.classifyCall(e)
	if recordedTolerance == edit.Replaced {
		p.editor.RememberStatus(e, p.table)
	}
	if actualTolerance == edit.Replaced && p.hasRecordedFailure(actual) {
		return p.followAllocation(owner, e)
	}
	// A served file keeps the recorded failure of a status call, so the recording first catches up with that call.
	if actualTolerance == edit.Replaced && edit.IsStatusCall(actual) {
		if recordedTolerance == edit.Replaced && !edit.IsStatusCall(e) && len(p.threads) == 1 {
			p.skipEvent(owner, e)
			return true, true, nil
		}
		if recordedTolerance == edit.Replaced && isEqualCall(e, actual, true) {
			p.skipEvent(owner, e)
			return true, true, p.emulateCall(owner)
		}
		if recordedTolerance == edit.Required && isEqualCall(e, actual, true) {
			actualTolerance = edit.Required
		}
	}
	if owner.masks.synchronizeMasks(e); actual.Call == unix.SYS_RT_SIGPROCMASK && owner.masks.getDifference() != 0 {
		actualTolerance = edit.Replaced // the recorded answer is another mask
	}
	if isFutexWait(actual) && !isFutexWait(e) {
		if isAttempted, err := p.wakeThread(owner, recordedTolerance); isAttempted {
			return true, false, err
		}
		actualTolerance = edit.Required
	}
	switch {
	case p.isCloseOfSkippedRedirection(owner, e):
		p.skipEvent(owner, e)
		return true, true, nil
	case actualTolerance == edit.Replaced || p.editor.IsRedirected(actual):
		return true, false, p.emulateCall(owner)
	case recordedTolerance == edit.Replaced:
		p.skipEvent(owner, e)
		return true, true, nil
	case isEqualCall(e, actual, !isMemoryCall(e)):
		if recordedTolerance == edit.Required {
			if isCompared, err := p.compareSetting(owner, e); !isCompared {
				p.alignment.stall = stallTimer{} // the script is waiting for the reference
				return true, false, err
			}
			owner.masks.noteCommonCall()
			if gap, isGap := p.findDiscardedSignalGap(e); isGap {
				return true, p.haltAtGap(gap), nil
			}
		}
		return p.feedMatch(owner, e)
	case isFutexWait(e) && !p.isFutexSleep(e) && (isFutexWait(actual) || actualTolerance == edit.Required):
		p.skipEvent(owner, e)
		return true, true, nil
	case actualTolerance == edit.Optional && (recordedTolerance == edit.Required || !isMemoryCall(e)):
		if recordedTolerance == edit.Optional && edit.IsQuery(actual) && !p.rememberNextQuery(actual) {
			p.alignment.stall = stallTimer{} // the script is waiting for the reference
			return true, false, nil
		}
		return true, false, p.emulateCall(owner)
	case recordedTolerance == edit.Optional:
		p.skipEvent(owner, e)
		return true, true, nil
	}
	return p.emulateRedirection(owner), false, nil
}

// isCloseOfSkippedRedirection reports whether the recorded event e belongs to an `echo >&2` whose start the edit has not repeated:
// it closes the duplicate of which the edit does not know, or descriptor 1 just before a dup2 reopens that.
func (p *process) isCloseOfSkippedRedirection(owner *thread, e *event.Event) bool {
	number := int(e.Arguments[0])
	if owner.skippedDuplicate <= 0 || e.Call != unix.SYS_CLOSE || p.table.Get(number).GetOutput() == descriptor.NoStream {
		return false
	}
	if number != unix.Stdout {
		return int64(number) == owner.skippedDuplicate
	}
	p.decodeWholeBlock()
	next := slices.IndexFunc(p.batch, func(other event.Event) bool { return other.Kind == event.KindEntry && other.Access > e.Access })
	return next >= 0 && p.batch[next].Call == unix.SYS_DUP2 && int(p.batch[next].Arguments[1]) == number
}

// emulateRedirection answers the owner's call, and returns true, if it is a step of an added redirection of descriptor 1.
func (p *process) emulateRedirection(owner *thread) bool {
	result, isEmulated := p.editor.EmulateRedirection(&owner.call, p.table)
	if isEmulated {
		p.finishCall(owner, result, nil)
	}
	return isEmulated
}

// continueRedirection answers a call during an added redirection. next is the recorded event that follows that.
func (p *process) continueRedirection(owner *thread, next *event.Event) error {
	switch {
	case p.emulateRedirection(owner):
		return nil
	case p.classifyCall(&owner.call) == edit.Required || p.editor.UsesOtherFile(&owner.call):
		return p.newDivergence(next, &owner.call, "the edit has closed, replaced or duplicated descriptor 1, and has not restored it")
	default:
		return p.emulateCall(owner)
	}
}

// alignEnvironment gives the exec actual the buffers of the recorded one, if only the position of the variable _ differs.
// bash moves that after its first builtin.
func alignEnvironment(actual, recorded *event.Event) {
	moveVariableToEnd := func(buffers event.Buffers) []byte {
		var others, moved event.Buffers
		for role, content := range buffers.All() {
			if role == event.RoleEnvironment && bytes.HasPrefix(content, []byte("_=")) {
				moved = moved.Append(role, content)
			} else {
				others = others.Append(role, content)
			}
		}
		return append(others, moved...)
	}
	if recorded.Call.IsExec() && bytes.Equal(moveVariableToEnd(actual.Buffers), moveVariableToEnd(recorded.Buffers)) {
		copy(actual.Buffers, recorded.Buffers)
	}
}

// compareTransfer returns a divergence if exit is that of a kernel transfer from a file that the edit has changed.
func (p *process) compareTransfer(owner *thread, exit *event.Event) error {
	if !exit.Call.IsKernelTransfer() {
		return nil
	}
	path, err := p.editor.FindChangedSource(&owner.fedEntry, exit, p.table)
	if path == "" {
		return err
	}
	return p.newDivergence(&owner.fedEntry, nil, fmt.Sprintf("the call differs: it moves other bytes from %q", path))
}

// rememberNextQuery gives a query that the edited script makes early, because it has changed or left out some output, its recorded answer.
// It returns false until the reference has got far enough.
func (p *process) rememberNextQuery(query *event.Event) (isDone bool) {
	const maxExaminedCount = 64
	if len(p.batch) < maxExaminedCount {
		p.decodeWholeBlock()
	}
	if p.alignment.answeredIndexes == nil {
		p.alignment.answeredIndexes = map[[2]uint64]uint64{}
	}
	key := [2]uint64{uint64(query.Call), query.Arguments[0]}
	clockTime := p.threads[query.Thread].recordedTime
	for index := range p.batch[:min(len(p.batch), maxExaminedCount)] {
		switch e := &p.batch[index]; {
		case e.Thread != query.Thread:
			return true
		case e.Kind == event.KindExit || e.Call == event.CallMappedChange:
		case e.Kind == event.KindInput && e.Index > p.alignment.answeredIndexes[key] && isEqualCall(e, query, true):
			p.alignment.answeredIndexes[key] = e.Index
			p.editor.Remember(e)
			return true
		case e.Kind != event.KindEntry && e.Kind != event.KindInput || p.classifyCall(e) == edit.Required:
			return true
		case isMonotonicRead(e):
			clockTime = parseTimespec(e.Buffers)
		case isFutexWait(e): // a time from after a long wait would shorten its timeout
			encoded, isKnown := p.findSetting(e)
			if timeout := p.decodeTimeout(e, encoded, clockTime, max(clockTime, p.recordedTime)); !isKnown || timeout > timeoutTolerance && timeout != noTimeout {
				return isKnown
			}
		}
	}
	return true
}

// parseTimespec returns the nanoseconds of the RoleStruct in buffers, or 0.
func parseTimespec(buffers event.Buffers) int64 {
	return decodeTimespec(buffers.Find(event.RoleStruct))
}

func decodeTimespec(encoded []byte) int64 {
	var value unix.Timespec
	_, _ = binary.Decode(encoded, binary.LittleEndian, &value)
	return value.Nano()
}

func isMonotonicRead(call *event.Event) bool {
	return call.Call == unix.SYS_CLOCK_GETTIME && call.Arguments[0] == unix.CLOCK_MONOTONIC
}

// alignDeadline gives the owner's sleep the deadline of the recorded one e, if both are equally far from the last read of the clock.
// Output reads that clock too, so an edit changes which recorded answer the last read gets.
func alignDeadline(owner *thread, e *event.Event) {
	actual := &owner.call
	if e.Call == unix.SYS_CLOCK_NANOSLEEP && actual.Call == e.Call && e.Arguments[0] == unix.CLOCK_MONOTONIC && e.Arguments[1]&unix.TIMER_ABSTIME != 0 &&
		parseTimespec(actual.Buffers)-owner.answeredTime == parseTimespec(e.Buffers)-owner.recordedTime {
		copy(actual.Buffers.Find(event.RoleStruct), e.Buffers.Find(event.RoleStruct))
	}
}

// isMemoryCall reports whether a call only manages private memory, of which an edited script needs other amounts.
func isMemoryCall(call *event.Event) bool {
	switch call.Call {
	case unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_MPROTECT, unix.SYS_MADVISE, unix.SYS_BRK:
		return true
	default:
		return call.Call == unix.SYS_MMAP && call.Arguments[3]&(unix.MAP_ANONYMOUS|unix.MAP_SHARED) == unix.MAP_ANONYMOUS
	}
}

// isFailureOf reports whether recorded is an allocation that failed, and actual asks for about as much memory or more.
func isFailureOf(recorded, actual *event.Event) bool {
	if recorded.Kind != event.KindInput || recorded.Call != actual.Call {
		return false
	}
	switch recorded.Call {
	case unix.SYS_BRK: // it returns the old break, which an edit shifts slightly
		requested, current := recorded.Arguments[0], uint64(recorded.Result)
		return requested > current && actual.Arguments[0] >= requested-(requested-current)/16
	case unix.SYS_MMAP:
		return isMemoryCall(recorded) && recorded.GetErrno() == unix.ENOMEM && actual.Arguments[1] >= recorded.Arguments[1]
	case unix.SYS_MREMAP:
		return recorded.GetErrno() == unix.ENOMEM && actual.Arguments[2] >= recorded.Arguments[2]
	default:
		return false
	}
}

// hasRecordedFailure reports whether the allocation actual fails in the recording before the next call that both sides must make.
func (p *process) hasRecordedFailure(actual *event.Event) bool {
	if !isMemoryCall(actual) {
		return false
	}
	p.decodeWholeBlock()
	if lastIndex := p.batch[len(p.batch)-1].Index; lastIndex == p.alignment.failureFreeIndex {
		return false
	} else if !slices.ContainsFunc(p.batch, func(e event.Event) bool { return isFailureOf(&e, &e) }) {
		p.alignment.failureFreeIndex = lastIndex
	}
	for index := range p.batch {
		switch e := &p.batch[index]; {
		case e.Thread != actual.Thread:
			return false
		case isFailureOf(e, actual):
			return true
		case e.Call != event.CallMappedChange && e.Kind != event.KindExit && (e.Kind != event.KindEntry && e.Kind != event.KindInput || p.classifyCall(e) == edit.Required):
			return false
		}
	}
	return false
}

// followAllocation skips the recorded event e on the way to the failure that hasRecordedFailure has found.
// An equal allocation that succeeded before it answers the owner's call, so that the same one of a series fails.
func (p *process) followAllocation(owner *thread, e *event.Event) (isHandled, isFed bool, err error) {
	actual := &owner.call
	switch p.skipEvent(owner, e); {
	case isFailureOf(e, actual) && e.Call == unix.SYS_BRK:
		p.finishCall(owner, int64(p.memory.programBreak), nil)
	case isFailureOf(e, actual):
		p.finishCall(owner, e.Result, nil)
	case e.Call == actual.Call && (e.Call == unix.SYS_MMAP && e.Arguments[1] == actual.Arguments[1] || e.Call == unix.SYS_MREMAP && e.Arguments[2] == actual.Arguments[2]):
		err = p.emulateCall(owner)
	}
	return true, true, err
}

func (p *process) classifyCall(call *event.Event) edit.Tolerance {
	switch {
	case call.Call == unix.SYS_BRK, p.memory.isLayoutChanged && isMemoryCall(call):
		return edit.Replaced
	case isMemoryCall(call), call.Call == event.CallInstruction:
		return edit.Optional
	case p.isFutexSleep(call):
		return edit.Required
	default:
		return p.editor.Classify(call, p.table)
	}
}

// feedMatch keeps the recorded address of a file mapping for as long as that address is known to be free.
func (p *process) feedMatch(owner *thread, e *event.Event) (isHandled, isFed bool, err error) {
	if isMonotonicRead(e) {
		owner.recordedTime = parseTimespec(e.Buffers)
		owner.answeredTime = owner.recordedTime
	}
	if p.applyRecordedMask(owner, e); e.GetErrno() == 0 {
		if err := p.applyEditedMask(owner); err != nil {
			return true, false, err
		}
	}
	p.editor.ApplyCommonCall(e)
	if e.Kind == event.KindInput {
		p.editor.Remember(e)
		p.editor.RememberLink(e, p.table)
	}
	if e.Call != unix.SYS_MMAP || e.GetErrno() != 0 || !p.memory.isLayoutChanged {
		return false, false, nil
	}
	moved := *e
	moved.Result = p.chooseAddress(&owner.call)
	isFed, err = p.feedInput(owner, &moved)
	return true, isFed, err
}

func (p *process) skipEvent(owner *thread, e *event.Event) {
	p.applyRecordedMask(owner, e)
	if e.Call == unix.SYS_MUNMAP || e.Call == unix.SYS_MREMAP {
		p.memory.isLayoutChanged = true
	}
	if isMonotonicRead(e) {
		owner.recordedTime = parseTimespec(e.Buffers)
	}
	if e.Kind == event.KindEntry {
		owner.isSkipping, p.fedCount = true, e.Access
		if e.Call == unix.SYS_FCNTL && e.Arguments[0] == uint64(unix.Stdout) && (e.Arguments[1] == unix.F_DUPFD || e.Arguments[1] == unix.F_DUPFD_CLOEXEC) {
			owner.skippedDuplicate = -1
		} else if e.Call == unix.SYS_CLOSE && int64(e.Arguments[0]) == owner.skippedDuplicate {
			owner.skippedDuplicate = 0
		}
	} else {
		p.editor.Remember(e)
	}
	p.checks.push(check{kind: checkSkipped, thread: owner, event: e})
}

// chooseAddress returns the result of a memory call that the recording does not answer.
func (p *process) chooseAddress(call *event.Event) int64 {
	address, size := call.Arguments[0], call.Arguments[1]
	switch {
	case call.Call == unix.SYS_BRK && address == 0:
		return int64(p.memory.programBreak)
	case call.Call == unix.SYS_BRK, call.Call == unix.SYS_MMAP && call.Arguments[3]&unix.MAP_FIXED != 0:
		return int64(address)
	case call.Call == unix.SYS_MREMAP && call.Arguments[3]&unix.MREMAP_MAYMOVE == 0:
		return -int64(unix.ENOMEM)
	case call.Call == unix.SYS_MREMAP:
		size = call.Arguments[2]
	case call.Call != unix.SYS_MMAP:
		return 0
	}
	address = shm.ScratchAddress + p.memory.scratchSize
	if size > shm.ReservedEnd-address {
		return -int64(unix.ENOMEM)
	}
	p.memory.scratchSize += roundUpToPage(size)
	return int64(address)
}

func (p *process) emulateCall(owner *thread) error {
	if owner.call.Call == event.CallInstruction {
		p.emulateInstruction(owner)
		return nil
	}
	if owner.call.Call == unix.SYS_RT_SIGPROCMASK {
		return p.emulateMaskCall(owner)
	}
	if isMemoryCall(&owner.call) {
		answered := owner.call
		answered.Result = p.chooseAddress(&answered)
		if answered.GetErrno() == 0 {
			if err := p.applyMemoryCall(&answered, &answered); err != nil {
				return err
			}
		}
		p.finishCall(owner, answered.Result, nil)
		return nil
	}
	now := edit.Instant{Monotonic: p.recordedTime + p.table.GetClockOffset(), Wall: access.NewClock(p.session.options.Log, p.summary.Script).GetWallTime(p.recordedTime)}
	answer := p.editor.Emulate(&owner.call, p.table, now)
	if isMonotonicRead(&owner.call) {
		owner.answeredTime = parseTimespec(answer.Buffers)
	}
	p.finishCall(owner, answer.Result, answer.Buffers)
	if len(answer.Output) == 0 {
		return nil
	}
	writeTime := p.recordedTime
	if len(p.batch) > 0 && p.batch[0].Kind == event.KindEntry { // an input without a time may have observed another script until then
		writeTime = max(writeTime, p.batch[0].Time)
	}
	return p.output.addChunk(outputChunk{time: writeTime, stream: answer.Stream, content: answer.Output})
}
