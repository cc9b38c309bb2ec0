package build

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/base/parallel"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// An edge into a request holds the Exit of its send. If the request is in flight at the end of a period, only a later
// period may find that edge. So the extent of a process that does nothing but await a reply ends with the Entry of its
// send. The period can still put that Entry before others, and a later one can put others before the Exit.

// maxHeldMarkCount bounds the entries and exits that a process passes on in this way, as when it polls for the reply.
const maxHeldMarkCount = 1 << 14

// isIdleAccess reports whether an access may be part of the wait for a reply. Any other keeps the period of its time,
// at which a user may stop the replay.
func isIdleAccess(call event.Call, made *access.Access) bool {
	switch call {
	case unix.SYS_EPOLL_CTL, unix.SYS_FUTEX, unix.SYS_SCHED_YIELD, unix.SYS_SETSOCKOPT, unix.SYS_GETSOCKOPT:
		return true
	case unix.SYS_IOCTL, unix.SYS_FCNTL:
		return made.Description.IsSocket()
	default:
		return call.IsPoll() || made.IsReceive() && made.Description.IsSocket()
	}
}

// findHeldCount takes marks from the start of the period up to end. It returns how many of them precede the hold, or
// all.
func (p *period) findHeldCount(index int, marks []mark, end *boundary) int {
	own, lastSend, isInFlight := &p.extents[index], uint32(0), false
	for _, record := range own.effects {
		if record.sendAccess < lastSend || record.sendAccess > end.enteredCount {
			continue
		}
		isAwaited := record.replyAccess != 0 && !end.hasExited(record.replyAccess) ||
			record.replyAccess == 0 && own.hasSpanning && p.isSpanning[followedAccess{p.numbers[index], record.sendAccess}]
		lastSend, isInFlight = record.sendAccess, isAwaited || isInFlight && record.sendAccess == lastSend
	}
	if !isInFlight || lastSend < own.start.enteredCount || own.start.hasExited(lastSend) {
		return len(marks)
	}
	count := len(marks)
	for count > 0 && (marks[count-1].access != lastSend || marks[count-1].isExit) {
		if count--; len(marks)-count > maxHeldMarkCount || !marks[count].isIdle && marks[count].access != lastSend {
			return len(marks)
		}
	}
	return count
}

// holdSends shortens the extents before any edge is placed, so that the edges after a hold are set aside.
func (p *period) holdSends() {
	parallel.RunForEach(len(p.extents), func(index int) {
		own := &p.extents[index]
		if count := p.findHeldCount(index, own.marks, &own.end); count < len(own.marks) {
			own.marks = own.marks[:count]
			own.end = own.start.advance(own.marks)
			own.nearby = p.findNearbyEvents(p.getFollowed(index), own)
		}
	})
}

// finishExtents extends each extent to its hold or to the boundary. It takes the edges that were set aside. A hold that
// one of them follows is released, since the evidence for that edge does not outlast the period.
func (p *period) finishExtents(crossings []crossing) {
	lastTimes := slices.Repeat([]int64{math.MinInt64}, len(p.extents))
	noteTime := func(index uint32, instant int64) {
		if instant < p.getBoundary(p.getFollowed(int(index)).host) {
			lastTimes[index] = max(lastTimes[index], instant)
		}
	}
	for _, c := range crossings {
		noteTime(c.edge.From.Process, c.sourceTime)
		noteTime(c.edge.To.Process, c.targetTime)
	}
	parallel.RunForEach(len(p.extents), func(index int) {
		process, own := p.getFollowed(index), &p.extents[index]
		added := process.marks[len(own.marks):]
		added = added[:countMarks(added, p.getBoundary(process.host))]
		marks, end := process.marks[:len(own.marks)+len(added)], own.end.advance(added)
		count := max(p.findHeldCount(index, marks, &end), len(own.marks))
		if count < len(marks) && !slices.ContainsFunc(marks[count:],
			func(held mark) bool { return held.time <= lastTimes[index] }) {
			marks, end = marks[:count], own.end.advance(marks[len(own.marks):count])
		}
		own.marks, own.end = marks, end
	})
}
