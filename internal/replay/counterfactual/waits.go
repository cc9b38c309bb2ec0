package counterfactual

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// scheduler keeps virtual time, which advances to the next deadline when every thread is blocked.
type scheduler struct {
	now int64 // CLOCK_MONOTONIC
	// deadlines has an element for each blocked thread.
	deadlines map[uint32]int64
	// futexes holds the address on which each thread waits.
	futexes map[uint32]uint64
	// hasRun marks the threads that have got an answer. The first wait of any other may have been woken before the copy.
	hasRun map[uint32]bool
	// alarms is the rest of Tail.alarms. isAlarmCanceled means that the copy has stopped its timer.
	alarms          []*event.Event
	isAlarmCanceled bool
}

func newScheduler(startTime int64) scheduler {
	return scheduler{now: startTime, deadlines: map[uint32]int64{}, futexes: map[uint32]uint64{}, hasRun: map[uint32]bool{}}
}

// readClock advances the time a little, so that a loop which polls the clock ends.
func (s *scheduler) readClock() int64 {
	s.now += int64(20 * time.Microsecond)
	return s.now
}

// blockThread returns expired once the thread has been blocked for timeout.
func (s *scheduler) blockThread(thread uint32, timeout time.Duration, expired Answer) Answer {
	if _, isBlocked := s.deadlines[thread]; !isBlocked {
		if s.deadlines[thread] = s.now + int64(timeout); timeout < 0 || s.deadlines[thread] < s.now {
			s.deadlines[thread] = math.MaxInt64
		}
	}
	expired.IsBlocked = s.now < s.deadlines[thread]
	return expired
}

func (s *scheduler) finishWait(thread uint32) {
	delete(s.deadlines, thread)
	delete(s.futexes, thread)
	s.hasRun[thread] = true
}

// AdvanceTime moves to the next deadline, and reports whether there is one.
func (s *scheduler) AdvanceTime() bool {
	next := slices.Min(append(slices.Collect(maps.Values(s.deadlines)), math.MaxInt64))
	if alarm := s.getNextAlarm(); alarm != nil && alarm.Time > s.now {
		next = min(next, alarm.Time)
	}
	if next == math.MaxInt64 {
		return false
	}
	s.now = max(s.now, next)
	return true
}

// getNextAlarm returns the next recorded SIGALRM, or nil if there is none or the timer is stopped.
func (s *scheduler) getNextAlarm() *event.Event {
	if len(s.alarms) == 0 || s.isAlarmCanceled {
		return nil
	}
	return s.alarms[0]
}

// interruptCall returns answer, or EINTR with the recorded SIGALRM if the thread is still blocked at the time of that signal.
func (s *scheduler) interruptCall(call *event.Event, answer Answer) Answer {
	const timerValueOffset = 16 // of it_value in a struct itimerval
	if timer := call.Buffers.Find(event.RoleStruct); call.Call == unix.SYS_SETITIMER && len(timer) > timerValueOffset {
		s.isAlarmCanceled = len(bytes.Trim(timer[timerValueOffset:], "\x00")) == 0
	} else if call.Call == unix.SYS_ALARM {
		s.isAlarmCanceled = call.Arguments[0] == 0
	}
	alarm := s.getNextAlarm()
	if _, isWaiting := s.deadlines[call.Thread]; !answer.IsBlocked || !isWaiting || alarm == nil || alarm.Thread != call.Thread || alarm.Time > s.now {
		return answer
	}
	s.alarms = s.alarms[1:]
	return Answer{Result: -int64(unix.EINTR), Signal: alarm}
}

// WakeFutex ends the waits on an address. A waiter checks its condition again, so waking all is correct.
func (s *scheduler) WakeFutex(address uint64) {
	for thread, awaited := range s.futexes {
		if awaited == address {
			delete(s.futexes, thread)
		}
	}
}

func listBuffers(call *event.Event) (buffers [][]byte) {
	for _, content := range call.Buffers.All() {
		buffers = append(buffers, bytes.Clone(content))
	}
	return buffers
}

// serveWait answers futexes, sleeps and the calls that wait for descriptors.
func (k *Kernel) serveWait(call *event.Event) (answer Answer, isWait bool) {
	if call.Call == unix.SYS_FUTEX {
		return k.serveFutex(call), true
	}
	timeout, isTimeoutKnown := call.GetTimeout()
	switch call.GetEffects().Wait {
	case event.WaitSleep:
		timeout = max(timeout-k.getSleepOrigin(call), 0)
	case event.WaitPoll:
		answer = k.pollDescriptors(call, listBuffers(call))
	case event.WaitSelect:
		answer = k.selectDescriptors(call, listBuffers(call))
	case event.WaitEpoll:
		answer = k.collectEpollEvents(call)
	default:
		return answer, false
	}
	switch {
	case answer.Result > 0:
		return answer, true
	case !isTimeoutKnown:
		return k.StopTrial("it waited in %s, whose timeout is not captured", call.Call), true
	default:
		return k.blockThread(call.Thread, timeout, answer), true
	}
}

// getSleepOrigin returns the reading of the clock of an absolute sleep, and 0 for a relative one.
func (k *Kernel) getSleepOrigin(call *event.Event) time.Duration {
	switch {
	case call.Call != unix.SYS_CLOCK_NANOSLEEP || call.Arguments[1]&unix.TIMER_ABSTIME == 0:
		return 0
	case call.Arguments[0] == unix.CLOCK_REALTIME:
		return time.Duration(k.clock.GetWallTime(k.now).UnixNano())
	default:
		return time.Duration(k.now + k.tail.table.GetClockOffset())
	}
}

// getReadyEvents returns those of POLLIN and POLLOUT that are requested and hold. Every connected descriptor is writable.
func (k *Kernel) getReadyEvents(number int, requested uint32) uint32 {
	file := k.files[number]
	switch {
	case file == nil || file.isConnecting():
		return 0
	case requested&unix.POLLIN != 0 && k.isReadable(file) && !k.awaitsKill(file):
		return requested & (unix.POLLIN | unix.POLLOUT)
	default:
		return requested & unix.POLLOUT
	}
}

func (k *Kernel) pollDescriptors(call *event.Event, buffers [][]byte) (answer Answer) {
	const entrySize = 8
	if call.Arguments[0] == 0 || len(buffers) == 0 {
		return answer
	}
	for entries := buffers[0]; len(entries) >= entrySize; entries = entries[entrySize:] {
		ready := k.getReadyEvents(int(int32(binary.LittleEndian.Uint32(entries))), uint32(binary.LittleEndian.Uint16(entries[4:])))
		if binary.LittleEndian.PutUint16(entries[6:], uint16(ready)); ready != 0 {
			answer.Result++
		}
	}
	answer.Buffers = answer.Buffers.Append(event.RoleStruct, buffers[0])
	return answer
}

func (k *Kernel) selectDescriptors(call *event.Event, buffers [][]byte) (answer Answer) {
	for index, requested := range []uint32{unix.POLLIN, unix.POLLOUT, 0} {
		if call.Arguments[1+index] == 0 || len(buffers) == 0 {
			continue
		}
		set := buffers[0]
		for number := range 8 * len(set) {
			if bit := byte(1) << (number % 8); set[number/8]&bit != 0 && k.getReadyEvents(number, requested) != 0 {
				answer.Result++
			} else {
				set[number/8] &^= bit
			}
		}
		answer.Buffers, buffers = answer.Buffers.Append(event.RoleStruct, set), buffers[1:]
	}
	return answer
}

func (k *Kernel) collectEpollEvents(call *event.Event) (answer Answer) {
	const eventSize = 12
	epoll := k.files[int(call.Arguments[0])]
	if epoll == nil {
		return answer
	}
	var events []byte
	for _, number := range slices.Sorted(maps.Keys(epoll.interests)) {
		if interest := epoll.interests[number]; len(interest) == eventSize && answer.Result < int64(call.Arguments[2]) {
			if ready := k.getReadyEvents(number, binary.LittleEndian.Uint32(interest)); ready != 0 {
				events = append(binary.LittleEndian.AppendUint32(events, ready), interest[4:]...)
				answer.Result++
			}
		}
	}
	answer.Buffers = answer.Buffers.Append(event.RoleStruct, events)
	return answer
}

func (k *Kernel) serveFutex(call *event.Event) Answer {
	if call.GetSpec().Flags&event.FlagBlocking == 0 {
		k.WakeFutex(call.Arguments[0])
		return Answer{}
	}
	_, isBlocked := k.deadlines[call.Thread]
	if _, isWaiting := k.futexes[call.Thread]; !k.hasRun[call.Thread] || isBlocked && !isWaiting {
		return Answer{}
	}
	k.futexes[call.Thread] = call.Arguments[0]
	timeout := event.NoTimeout
	if !isBlocked {
		timeout = k.readFutexTimeout(call)
	}
	return k.blockThread(call.Thread, timeout, newFailure(unix.ETIMEDOUT))
}

// readFutexTimeout returns the time for which a futex wait may block. That of FUTEX_WAIT_BITSET is absolute; see futex(2).
func (k *Kernel) readFutexTimeout(call *event.Event) time.Duration {
	const commandMask, waitBitset, clockRealtime = 0x7f, 9, 0x100
	var timespec [16]byte
	if k.ReadFutexTimeout == nil || !k.ReadFutexTimeout(timespec[:]) {
		return event.NoTimeout
	}
	timeout := time.Duration(binary.LittleEndian.Uint64(timespec[:]))*time.Second + time.Duration(binary.LittleEndian.Uint64(timespec[8:]))
	switch {
	case call.Arguments[1]&commandMask != waitBitset:
		return timeout
	case call.Arguments[1]&clockRealtime != 0:
		return max(timeout-time.Duration(k.clock.GetWallTime(k.now).UnixNano()), 0)
	default:
		return max(timeout-time.Duration(k.now+k.tail.table.GetClockOffset()), 0)
	}
}

// isConnecting reports whether the recording left a non-blocking connect of the socket without learning its result.
func (f *openFile) isConnecting() bool {
	isConnect := func(call *recordedCall) bool { return call.entry.Call == unix.SYS_CONNECT }
	index := slices.IndexFunc(f.calls, isConnect)
	return index >= 0 && f.calls[index].exit.GetErrno() == unix.EINPROGRESS && len(f.transfers) == 0 &&
		!slices.ContainsFunc(f.calls[index+1:], func(call *recordedCall) bool { return isConnect(call) || call.entry.Call == unix.SYS_GETSOCKOPT })
}
