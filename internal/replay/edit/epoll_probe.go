package edit

import (
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// epollProbe is the state of the epoll instance that the module selectors creates and closes as it loads.
// subprocess, socket and asyncio import that module.
type epollProbe uint8

const (
	probeNotDue epollProbe = iota
	// probeDue follows an added import of selectors.
	probeDue
	probeAnswered
	// probeRepeated is between the two recorded calls, if the unedited script imported selectors later.
	probeRepeated
	probeFinished
)

func (p *epollProbe) noteImport(path string) {
	if *p == probeNotDue && strings.HasSuffix(path, "/selectors.py") {
		*p = probeDue
	}
}

func (p *epollProbe) isStartedBy(call *event.Event) bool {
	return *p == probeDue && call.Call == unix.SYS_EPOLL_CREATE1
}

// skipRecordedCall reports whether a recorded call repeats the probe that has been answered, and then passes it.
func (p *epollProbe) skipRecordedCall(call *event.Event) bool {
	isNext := *p == probeAnswered && call.Call == unix.SYS_EPOLL_CREATE1 || *p == probeRepeated && call.Call == unix.SYS_CLOSE
	if isNext {
		*p++
	}
	return isNext
}

func (p *Process) answerEpollProbe() Answer {
	p.epollProbe = probeAnswered
	return p.addDescriptor(&descriptor.Description{ID: descriptor.ID{Process: addedProcess, Ordinal: int32(p.addedCount)}})
}
