package causal

import (
	"encoding/binary"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/access"
	"reprise/internal/event"
	"reprise/internal/infer"
)

// Offsets and codes of siginfo_t.
const (
	signalCodeOffset = 8
	signalPIDOffset  = 16
	childExited      = 1 // CLD_EXITED; CLD_KILLED and CLD_DUMPED follow
	childDumped      = 3
)

// processMessage is an access that refers to another process by its PID.
type processMessage struct {
	accessTime
	pid    int32
	signal int32
}

// lifecycle holds the accesses of one process that involve signals and children.
type lifecycle struct {
	kills, signals []processMessage
	// waits are the accesses that learned of the end of a child.
	waits []processMessage
	// descriptorPIDs has the argument of each pidfd_open, by access number.
	descriptorPIDs map[uint64]uint64
}

// addKill ignores signal 0, which is not delivered. A pid that is not positive matches any process.
func (l *lifecycle) addKill(message processMessage, pid, signal uint64) {
	if message.pid, message.signal = int32(pid), int32(signal); signal != 0 {
		l.kills = append(l.kills, message)
	}
}

func (l *lifecycle) addAccess(process uint32, made *access.Access) {
	entry, exit := made.Entry, made.Exit
	message := processMessage{accessTime: accessTime{entry.Time, process, uint32(entry.Access)}}
	switch call := entry.Call; {
	case made.GetErrno() != 0:
	case call == unix.SYS_KILL || call == unix.SYS_TKILL || call == unix.SYS_RT_SIGQUEUEINFO:
		l.addKill(message, entry.Arguments[0], entry.Arguments[1])
	case call == unix.SYS_TGKILL || call == unix.SYS_RT_TGSIGQUEUEINFO:
		l.addKill(message, entry.Arguments[0], entry.Arguments[2])
	case call == unix.SYS_PIDFD_SEND_SIGNAL && made.Description != nil:
		l.addKill(message, l.descriptorPIDs[made.Description.ID.Access], entry.Arguments[1])
	case exit == nil:
	case call == unix.SYS_PIDFD_OPEN:
		if l.descriptorPIDs == nil {
			l.descriptorPIDs = map[uint64]uint64{}
		}
		l.descriptorPIDs[entry.Access] = entry.Arguments[0]
	case call == unix.SYS_WAIT4 && exit.Result > 0:
		if status := exit.Buffers.Find(event.RoleStruct); entry.Arguments[1] != 0 && len(status) >= 4 {
			if decoded := syscall.WaitStatus(binary.LittleEndian.Uint32(status)); !decoded.Exited() && !decoded.Signaled() {
				return
			}
		}
		message.time, message.pid = exit.Time, int32(exit.Result)
		l.waits = append(l.waits, message)
	case call == unix.SYS_WAITID || call == unix.SYS_RT_SIGTIMEDWAIT:
		message.time = exit.Time
		l.addSignalInfo(message, exit.Buffers.Find(event.RoleStruct))
	case call == event.CallSignal:
		message.time = exit.Time
		l.addSignalInfo(message, entry.Buffers.Find(event.RoleStruct))
	}
}

func (l *lifecycle) addSignalInfo(message processMessage, info []byte) {
	if len(info) < signalPIDOffset+4 {
		return
	}
	message.signal, message.pid = int32(binary.LittleEndian.Uint32(info)), int32(binary.LittleEndian.Uint32(info[signalPIDOffset:]))
	switch code := int32(binary.LittleEndian.Uint32(info[signalCodeOffset:])); {
	case code <= 0: // a process sent it
		l.signals = append(l.signals, message)
	case message.signal == int32(unix.SIGCHLD) && code >= childExited && code <= childDumped:
		l.waits = append(l.waits, message)
	}
}

type hostPID struct {
	bootID string
	pid    int32
}

// matchLifecycles adds the edges from fork to start, exit to wait and kill to signal.
func (b *builder) matchLifecycles(w *worker) {
	edge := infer.Edge{Label: b.labels.addChannel("process"), Confidence: infer.Recorded, Rule: infer.RuleForkStart}
	byPID := map[hostPID][]uint32{}
	for index, process := range b.processes {
		key := hostPID{process.Script.BootID, int32(process.PID)}
		byPID[key] = append(byPID[key], uint32(index))
		if process.Parent >= 0 && b.scans[index].lastEntry.access > 0 && process.ForkAccess <= uint64(b.scans[process.Parent].lastEntry.access) {
			b.addAccessEdge(w, accessTime{process: uint32(process.Parent), access: uint32(process.ForkAccess)}, accessTime{process: uint32(index), access: 1}, edge)
		}
	}
	// findProcess returns the process that had a PID last before a message.
	findProcess := func(message processMessage) (found uint32, isFound bool) {
		for _, candidate := range byPID[hostPID{b.processes[message.process].Script.BootID, message.pid}] {
			if start := b.metadata.Processes[candidate].Span.FirstTime; start <= message.time && (!isFound || start > b.metadata.Processes[found].Span.FirstTime) {
				found, isFound = candidate, true
			}
		}
		return found, isFound
	}
	for index := range b.scans {
		edge.Rule = infer.RuleExitWait
		for _, wait := range b.scans[index].lifecycle.waits {
			if child, isFound := findProcess(wait); isFound && b.processes[child].Parent == index && !b.isImpossible(b.scans[child].lastEntry, wait.accessTime) {
				b.addAccessEdge(w, b.scans[child].lastEntry, wait.accessTime, edge)
			}
		}
		edge.Rule = infer.RuleKillSignal
		unmatched := map[[2]uint32][]processMessage{} // kills by sender and signal
		for _, signal := range b.scans[index].lifecycle.signals {
			sender, isFound := findProcess(signal)
			if !isFound {
				continue
			}
			key := [2]uint32{sender, uint32(signal.signal)}
			kills, isKnown := unmatched[key]
			if !isKnown {
				kills = slices.DeleteFunc(slices.Clone(b.scans[sender].lifecycle.kills), func(kill processMessage) bool {
					return kill.signal != signal.signal || kill.pid > 0 && kill.pid != int32(b.processes[index].PID)
				})
			}
			// Pending signals merge, so the n-th delivery follows at least the n-th kill.
			if len(kills) > 0 && kills[0].time <= signal.time {
				b.addAccessEdge(w, kills[0].accessTime, signal.accessTime, edge)
				kills = kills[1:]
			}
			unmatched[key] = kills
		}
	}
}
