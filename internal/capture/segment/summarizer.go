package segment

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/resource"
)

// MaxSummaryTextSize bounds an Exec's Argv and a Gap's Detail. The events hold the rest.
const MaxSummaryTextSize = 64 << 10

// elementSize bounds the fixed fields of an encoded Exec, Gap, Fork or Wait.
const elementSize = 48

// summarizer derives a Range from its events.
type summarizer struct {
	// Tracker may be set to one that has seen the earlier ranges of the process.
	Tracker *resource.Tracker

	summary     Range
	summarySize int // an upper bound on the encoded lists of summary
	blobs       map[event.Hash]bool
	peers       map[string]bool
}

func (s *summarizer) addEvent(e *event.Event) {
	summary := &s.summary
	summary.EventCount++
	if s.Tracker == nil {
		s.Tracker = &resource.Tracker{}
	}
	s.Tracker.ApplyEvent(e, s.addUse)
	switch e.Kind {
	case event.KindEntry:
		summary.NextAccessCount = e.Access
		s.addEntry(e)
	case event.KindExit:
		s.addExit(e)
	case event.KindInput, event.KindGap:
		if e.Call == event.CallUnrecordedExec {
			s.addExec(Exec{EventIndex: e.Index, Phase: ExecUnrecorded})
		}
		if e.Call == event.CallDescriptorState {
			s.addDescriptorState(e)
		}
		if gap, isGap := event.FindGap(e, summary.NextAccessCount); isGap {
			s.addGap(e, gap)
		}
	case event.KindStart:
		summary.Start = &Start{
			Parent: uint32(e.Arguments[event.StartParent]), Ordinal: uint32(e.Arguments[event.StartOrdinal]),
			PID: uint32(e.Arguments[event.StartPID]), ForkAccess: e.Arguments[event.StartForkAccess], Time: e.Time,
		}
	case event.KindEnd:
		summary.End = &End{WaitStatus: e.Result, Time: e.Time}
	}
}

func (s *summarizer) addEntry(e *event.Event) {
	switch {
	case e.Call.IsExec():
		s.addExecEntry(e)
	case e.Call == unix.SYS_CONNECT, e.Call.GetSpec().Flags&event.FlagSend != 0:
		for role, address := range e.Buffers.All() {
			if role == event.RolePeerAddress {
				s.addPeer(address)
			}
		}
	}
}

// addDescriptorState adds the peer of a connection whose connect or accept is in a gap.
func (s *summarizer) addDescriptorState(e *event.Event) {
	if isAccepted := e.Arguments[3] != 0; isAccepted {
		s.addPeer(e.Buffers.Find(event.RoleLocalAddress))
	} else {
		s.addPeer(e.Buffers.Find(event.RoleRemoteAddress))
	}
}

func (s *summarizer) addExit(e *event.Event) {
	switch {
	case e.Call.IsExec():
		s.addExecExit(e)
	case e.Call.IsAccept():
		s.addPeer(e.Buffers.Find(event.RoleLocalAddress)) // what the client has as its peer
	case e.Call.IsFork():
		if e.Result > 0 {
			fork := Fork{EventIndex: e.Index, Access: e.Access, PID: uint32(e.Result)}
			if number := e.Buffers.Find(event.RoleChild); len(number) == 4 {
				fork.Number = binary.LittleEndian.Uint32(number)
			}
			s.summary.Forks = append(s.summary.Forks, fork)
			s.summarySize += elementSize
		}
	case e.Call.GetEffects().Wait == event.WaitChild:
		if wait, isEnd := ParseWait(e); isEnd {
			s.summary.Waits = append(s.summary.Waits, wait)
			s.summarySize += elementSize
		}
	}
}

// ParseWait returns the child whose end the Exit of wait4 or waitid reports.
func ParseWait(e *event.Event) (wait Wait, isEnd bool) {
	const (
		statusSize, signalInfoSize          = 4, 128
		codeOffset, pidOffset, statusOffset = 8, 16, 24 // in siginfo_t
		codeExited, codeKilled, codeDumped  = 1, 2, 3
		coreDumpFlag                        = 0x80
	)
	output := e.Buffers.Find(event.RoleStruct)
	if e.Call == unix.SYS_WAIT4 && e.Result > 0 && len(output) == statusSize {
		status := unix.WaitStatus(binary.LittleEndian.Uint32(output))
		return Wait{EventIndex: e.Index, PID: uint32(e.Result), WaitStatus: int64(status)}, status.Exited() || status.Signaled()
	}
	if e.Call != unix.SYS_WAITID || e.Result != 0 || len(output) != signalInfoSize {
		return Wait{}, false
	}
	wait = Wait{EventIndex: e.Index, PID: binary.LittleEndian.Uint32(output[pidOffset:]), WaitStatus: int64(output[statusOffset])}
	switch binary.LittleEndian.Uint32(output[codeOffset:]) {
	case codeExited:
		wait.WaitStatus <<= 8
	case codeKilled:
	case codeDumped:
		wait.WaitStatus |= coreDumpFlag
	default:
		return Wait{}, false
	}
	return wait, true
}

func (s *summarizer) addPeer(sockaddr []byte) {
	sockaddr = sockaddr[:min(len(sockaddr), unix.SizeofSockaddrAny)] // the kernel accepts the size of sockaddr_storage
	if len(sockaddr) == 0 || s.peers[string(sockaddr)] {
		return
	}
	if s.peers == nil {
		s.peers = map[string]bool{}
	}
	address := string(sockaddr)
	s.peers[address] = true
	s.summary.Peers = append(s.summary.Peers, address)
	s.summarySize += 1 + len(address)
}

func (s *summarizer) addUse(use resource.Use) { s.addPeer([]byte(use.Encode())) }

func (s *summarizer) addBlobs(reference event.Reference) {
	for hash := range reference.ListBlobs {
		s.addBlob(hash)
	}
}

func (s *summarizer) addBlob(hash event.Hash) {
	if s.blobs == nil {
		s.blobs = map[event.Hash]bool{}
	}
	if !s.blobs[hash] {
		s.blobs[hash] = true
		s.summary.Blobs = append(s.summary.Blobs, hash)
		s.summarySize += len(hash)
	}
}

func (s *summarizer) addExec(exec Exec) {
	s.summary.Execs = append(s.summary.Execs, exec)
	s.summarySize += elementSize
}

func (s *summarizer) addExecEntry(e *event.Event) {
	exec, size := Exec{EventIndex: e.Index, Phase: ExecEntered}, 0
	for role, content := range e.Buffers.All() {
		if role == event.RoleArgument && size < MaxSummaryTextSize {
			content = content[:min(len(content), MaxSummaryTextSize-size)]
			exec.Argv = append(exec.Argv, string(content))
			size += binary.MaxVarintLen16 + len(content)
		}
	}
	s.summarySize += size
	s.addExec(exec)
}

func (s *summarizer) addExecExit(e *event.Event) {
	execs := s.summary.Execs
	switch last := len(execs) - 1; {
	case e.GetErrno() == 0:
		s.addExec(Exec{EventIndex: e.Index, Phase: ExecSucceeded})
	case last >= 0 && execs[last].Phase == ExecEntered:
		s.summary.Execs = execs[:last] // a PATH search fails once per directory
	default:
		s.addExec(Exec{EventIndex: e.Index, Phase: ExecFailed})
	}
}

func (s *summarizer) addGap(e *event.Event, found event.Gap) {
	gap := Gap{Gap: found}
	gap.Detail = gap.Detail[:min(len(gap.Detail), MaxSummaryTextSize)]
	if e.Kind == event.KindGap {
		gap.EventCount = e.GetNextIndex() - e.Index
		if gap.AccessCount > 0 {
			s.summary.NextAccessCount = gap.FirstAccess + uint64(gap.AccessCount) - 1
		}
	}
	s.summary.Gaps = append(s.summary.Gaps, gap)
	s.summarySize += elementSize + len(gap.Detail)
}
