package kernel

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sort"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// The layouts of siginfo_t and struct signalfd_siginfo differ only in the offset of the PID.
const (
	signalInfoSize, signalCodeOffset       = 128, 8
	signalPIDOffset, queuedSignalPIDOffset = 16, 12
)

type signalInfo struct {
	signal, code, pid int32
}

func parseSignalInfo(content []byte, pidOffset int) (info signalInfo, isValid bool) {
	if len(content) < pidOffset+4 {
		return info, false
	}
	readField := func(offset int) int32 { return int32(binary.LittleEndian.Uint32(content[offset:])) }
	return signalInfo{readField(0), readField(signalCodeOffset), readField(pidOffset)}, true
}

// processMessage is an access that refers to another process by its PID.
type processMessage struct {
	accessTime
	pid    int32
	signal int32
	// isInput marks a check without a number. accessTime is then the Entry that follows it.
	isInput bool
}

// lifecycle holds the accesses of one process that involve signals and children.
type lifecycle struct {
	kills, signals []processMessage
	// waits are the accesses that learned of the end of a child.
	waits []processMessage
	// checks learned of the end of any process in another way, or of a group if their pid is negative.
	// missingPIDs have been found absent from /proc by the inputs since the last Entry.
	checks      []processMessage
	missingPIDs []int32
	// listings follow a listing of /proc. hasListed says that there has been one since the last Entry.
	listings  []processMessage
	hasListed bool
	// stateWaits learned that their signal had stopped or continued a child.
	stateWaits []processMessage
	hasEnded   bool
	// childGroups has the calls of setpgid for a child.
	childGroups []groupChange
	// groupID is the process group that the process last put itself in, or 0.
	groupID int32
	// descriptorPIDs has the argument of each pidfd_open, by access number.
	descriptorPIDs map[uint64]uint64
	// childPIDs has the result of each fork, by access number.
	childPIDs map[uint64]int32
	// vforkTimes has the time of the Exit of each fork with CLONE_VFORK, by access number.
	vforkTimes map[uint64]int64
	// firstExec is the first exec that succeeded. Its process is not set.
	firstExec accessTime
	// unrecordedExec is the access number of the last exec of a program that is not recorded, or 0.
	unrecordedExec uint32
}

type processMatcher struct{}

// Scan implements Matcher.
func (processMatcher) Scan(_ context.Context, s *Scanner, scanned *access.Access) error {
	if !scanned.Description.IsSocket() {
		s.lifecycle.addAccess(s.process, scanned)
	}
	return nil
}

// ScanInput implements Matcher.
func (processMatcher) ScanInput(s *Scanner, input *event.Event) {
	switch {
	case input.GetErrno() == unix.ENOENT:
		missingPath := input.Buffers.Find(event.RolePath)
		if len(missingPath) > 0 && missingPath[0] != '/' {
			missingPath = []byte(s.reader.GetTable().ResolvePaths(input)[0])
		}
		if pid := parseMissingPID(missingPath); pid > 0 && !slices.Contains(s.lifecycle.missingPIDs[max(len(s.lifecycle.missingPIDs)-maxSignalSourceCount, 0):], pid) {
			s.lifecycle.missingPIDs = append(s.lifecycle.missingPIDs, pid)
		}
	case input.Call == event.CallUnrecordedExec:
		s.lifecycle.unrecordedExec = s.lastEntry.access
	case input.Call == unix.SYS_SETPGID || input.Call == unix.SYS_SETSID:
		s.lifecycle.noteGroup(input, int32(s.Processes[s.process].PID), s.span.lastTime)
	case input.Call.GetEffects().File == event.FileList:
		if listed := s.reader.GetTable().Get(int(input.Arguments[0])); listed != nil && listed.Path == "/proc" {
			s.lifecycle.hasListed = true
		}
	}
}

// addKill ignores signal 0, which is not delivered. A pid that is not positive matches any process.
func (l *lifecycle) addKill(message processMessage, pid, signal uint64) {
	if message.pid, message.signal = int32(pid), int32(signal); signal != 0 {
		l.kills = append(l.kills, message)
	}
}

// addCheck keeps the first of consecutive checks of one PID.
func (l *lifecycle) addCheck(made accessTime, pid int32, isInput bool) {
	if count := len(l.checks); (pid > 0 || pid < -1) && (count == 0 || l.checks[count-1].pid != pid) {
		l.checks = append(l.checks, processMessage{accessTime: made, pid: pid, isInput: isInput})
	}
}

// addInputChecks takes each Entry, which names the inputs since the last one.
func (l *lifecycle) addInputChecks(entry accessTime) {
	for _, pid := range l.missingPIDs {
		l.addCheck(entry, pid, true)
	}
	if l.hasListed {
		l.listings = append(l.listings, processMessage{accessTime: entry})
	}
	l.missingPIDs, l.hasListed = nil, false
}

// processEntryNames are the entries of /proc/PID that exist until the process ends.
var processEntryNames = []string{
	"", ".", "stat", "statm", "status", "cmdline", "comm", "cwd", "environ", "exe", "fd", "maps", "root", "task",
	"auxv", "cgroup", "fdinfo", "io", "limits", "mem", "mountinfo", "mounts", "net", "ns", "ns/mnt", "ns/net", "ns/pid", "oom_score", "oom_score_adj", "smaps",
}

// parseMissingPID takes the path of a call that failed with ENOENT, and returns the PID whose end that shows, or 0.
func parseMissingPID(path []byte) int32 {
	if rest, isInProc := bytes.CutPrefix(path, []byte("/proc/")); isInProc {
		number, name, _ := strings.Cut(string(rest), "/")
		if pid, err := strconv.ParseInt(number, 10, 32); err == nil && slices.Contains(processEntryNames, strings.TrimSuffix(name, "/")) {
			return int32(pid)
		}
	}
	return 0
}

func (l *lifecycle) addAccess(process uint32, made *access.Access) {
	entry, exit := made.Entry, made.Exit
	message := processMessage{accessTime: accessTime{entry.Time, process, uint32(entry.Access)}}
	switch call := entry.Call; {
	case made.GetErrno() == unix.ENOENT:
		l.addCheck(accessTime{exit.Time, process, message.access}, parseMissingPID(entry.Buffers.Find(event.RolePath)), false)
	case made.GetErrno() == unix.ESRCH && (call == unix.SYS_KILL || call == unix.SYS_PIDFD_OPEN):
		l.addCheck(accessTime{exit.Time, process, message.access}, int32(entry.Arguments[0]), false)
	case made.GetErrno() != 0:
	case call == unix.SYS_KILL || call == unix.SYS_TKILL || call == unix.SYS_RT_SIGQUEUEINFO:
		l.addKill(message, entry.Arguments[0], entry.Arguments[1])
	case call == unix.SYS_TGKILL || call == unix.SYS_RT_TGSIGQUEUEINFO:
		l.addKill(message, entry.Arguments[0], entry.Arguments[2])
	case call == unix.SYS_PIDFD_SEND_SIGNAL && made.Description != nil:
		l.addKill(message, l.descriptorPIDs[made.Description.ID.Access], entry.Arguments[1])
	case exit == nil:
	case call.IsFork():
		if l.childPIDs == nil {
			l.childPIDs, l.vforkTimes = map[uint64]int32{}, map[uint64]int64{}
		}
		l.childPIDs[entry.Access] = int32(exit.Result)
		if call == unix.SYS_VFORK || call == unix.SYS_CLONE && entry.Arguments[0]&unix.CLONE_VFORK != 0 {
			l.vforkTimes[entry.Access] = exit.Time
		}
	case call.IsExec():
		l.firstExec = cmp.Or(l.firstExec, accessTime{time: entry.Time, access: message.access})
	case call == unix.SYS_PIDFD_OPEN:
		if l.descriptorPIDs == nil {
			l.descriptorPIDs = map[uint64]uint64{}
		}
		l.descriptorPIDs[entry.Access] = entry.Arguments[0]
	case call == unix.SYS_WAIT4 && exit.Result > 0:
		message.time, message.pid = exit.Time, int32(exit.Result)
		if status := exit.Buffers.Find(event.RoleStruct); entry.Arguments[1] != 0 && len(status) >= 4 {
			if decoded := syscall.WaitStatus(binary.LittleEndian.Uint32(status)); !decoded.Exited() && !decoded.Signaled() {
				if message.signal = int32(unix.SIGCONT); decoded.Stopped() {
					message.signal = int32(decoded.StopSignal())
				}
				l.stateWaits = append(l.stateWaits, message)
				return
			}
		}
		l.waits = append(l.waits, message)
	case call == unix.SYS_WAITID || call == unix.SYS_RT_SIGTIMEDWAIT:
		l.addSignalInfo(message, exit.Buffers.Find(event.RoleStruct), signalPIDOffset, exit.Time)
	case call == event.CallSignal:
		l.addSignalInfo(message, entry.Buffers.Find(event.RoleStruct), signalPIDOffset, exit.Time)
	case made.Description != nil && made.Description.Path == descriptor.SignalQueuePath:
		for content := range slices.Chunk(exit.Buffers.Find(event.RolePayload), signalInfoSize) {
			l.addSignalInfo(message, content, queuedSignalPIDOffset, exit.Time)
		}
	}
}

func (l *lifecycle) addSignalInfo(message processMessage, content []byte, pidOffset int, exitTime int64) {
	const childExited, childDumped = 1, 3 // CLD_EXITED, CLD_DUMPED; CLD_KILLED lies between
	const childStopped, childContinued = 5, 6
	info, isValid := parseSignalInfo(content, pidOffset)
	message.time, message.signal, message.pid = exitTime, info.signal, info.pid
	switch {
	case !isValid:
	case info.code <= 0: // a process sent it
		l.signals = append(l.signals, message)
	case info.signal == int32(unix.SIGCHLD) && info.code >= childExited && info.code <= childDumped:
		l.waits = append(l.waits, message)
	case info.signal == int32(unix.SIGCHLD) && (info.code == childStopped || info.code == childContinued):
		if message.signal = int32(unix.SIGCONT); info.code == childStopped {
			message.signal = int32(unix.SIGSTOP)
		}
		l.stateWaits = append(l.stateWaits, message)
	}
}

// pidNamespace is the one in which a script started if initIndex is 0, and otherwise the one that this process began.
type pidNamespace struct {
	bootID    string
	initPID   uint32 // of the script
	initIndex int
}

type scopedPID struct {
	namespace pidNamespace
	pid       int32
}

// processPass adds the edges from fork to start, exit to wait and kill to signal.
type processPass struct {
	*Pass
	label      uint64
	byPID      map[scopedPID][]uint32
	namespaces []pidNamespace // by process
	// kills holds, by target process, the kills that name its PID.
	kills map[uint32][]processMessage
	// groupMembers is indexed by the leader. listTargets fills it.
	groupMembers map[uint32][]uint32
	nested       nestedScripts
}

// Match implements Matcher.
func (processMatcher) Match(ctx context.Context, p *Pass) error {
	m := processPass{Pass: p, label: p.AddChannelLabel("process"), byPID: map[scopedPID][]uint32{}, kills: map[uint32][]processMessage{}}
	for index, process := range p.Processes {
		m.addPIDs(index)
		if process.Parent >= 0 && p.scans[index].lastEntry.access > 0 && process.ForkAccess <= uint64(p.scans[process.Parent].lastEntry.access) {
			fork, start := accessTime{process: uint32(process.Parent), access: uint32(process.ForkAccess)}, accessTime{process: uint32(index), access: 1}
			m.addMatch(infer.RuleForkStart, fork, start, 1)
			m.matchVfork(fork, start.process)
		}
	}
	for index := range p.scans {
		for _, kill := range p.scans[index].lifecycle.kills {
			if target, isFound := m.findProcess(kill); isFound {
				m.kills[target] = append(m.kills[target], kill)
			}
		}
	}
	m.matchNestedScripts()
	m.assignGroups()
	m.findDeaths()
	for index := range p.scans {
		m.matchWaits(index)
		m.matchSignals(index)
		for _, check := range p.scans[index].lifecycle.checks {
			if ended, isFound := m.findProcess(check); isFound {
				for _, process := range m.listNestedExits(ended, check.time) {
					m.addAccessEdge(0, m.scans[process].lastEntry, check.accessTime, infer.Edge{Label: m.label, Rule: infer.RuleExitCheck, Confidence: infer.Recorded, IsToCheck: check.isInput})
				}
			} else {
				m.matchGroupCheck(check)
			}
		}
	}
	m.matchListings()
	return m.matchJobControl(ctx)
}

// matchVfork adds the wait of a parent for the child that runs in its memory, which a replay repeats.
func (m *processPass) matchVfork(fork accessTime, child uint32) {
	var isVfork bool
	if fork.time, isVfork = m.scans[fork.process].lifecycle.vforkTimes[uint64(fork.access)]; isVfork {
		release := cmp.Or(m.scans[child].lifecycle.firstExec, m.scans[child].lastEntry)
		release.process = child
		m.addMatch(infer.RuleExecReturn, release, fork, 1)
	}
}

// addPIDs indexes the next process. The first of a PID namespace also has an ID in its parent's.
func (m *processPass) addPIDs(index int) {
	process := &m.Processes[index]
	key := scopedPID{pidNamespace{bootID: process.Script.GetKernelID(), initPID: process.Script.InitPID}, int32(process.PID)}
	if process.Parent >= 0 {
		key.namespace = m.namespaces[process.Parent]
		if process.PID == 1 {
			if pid, isKnown := m.scans[process.Parent].lifecycle.childPIDs[process.ForkAccess]; isKnown {
				outer := scopedPID{key.namespace, pid}
				m.byPID[outer] = append(m.byPID[outer], uint32(index))
			}
			key.namespace.initIndex = index
		}
	}
	m.namespaces, m.byPID[key] = append(m.namespaces, key.namespace), append(m.byPID[key], uint32(index))
}

// addMatch adds an edge, which is inferred if from is one of several candidates.
func (m *processPass) addMatch(rule infer.Rule, from, to accessTime, candidateCount int) {
	edge := infer.Edge{Label: m.label, Rule: rule, Confidence: infer.Recorded}
	if candidateCount > 1 {
		edge.Confidence, edge.Basis, edge.Detail = infer.Likely, infer.BasisAmbiguous, uint64(candidateCount)
	}
	m.addAccessEdge(0, from, to, edge)
}

// findProcess returns the process that had the PID of a message last before it.
func (m *processPass) findProcess(message processMessage) (found uint32, isFound bool) {
	for _, candidate := range m.byPID[scopedPID{m.namespaces[message.process], message.pid}] {
		if start := m.scans[candidate].span.firstTime; start <= message.time && (!isFound || start > m.scans[found].span.firstTime) {
			found, isFound = candidate, true
		}
	}
	return found, isFound
}

// isDescendant reports whether ancestor can wait for process, if only as a subreaper.
func (m *processPass) isDescendant(process, ancestor int) bool {
	parent := m.Processes[process].Parent
	return parent == ancestor || parent >= 0 && parent < process && m.isDescendant(parent, ancestor)
}

func (m *processPass) matchWaits(parent int) {
	for _, wait := range m.scans[parent].lifecycle.waits {
		child, isFound := m.findProcess(wait)
		if child = m.nested.findOutermost(child); isFound && m.isDescendant(int(child), parent) && !m.isImpossible(m.scans[child].lastEntry, wait.accessTime) {
			for _, ended := range m.listNestedExits(child, wait.time) {
				m.matchWait(ended, wait.accessTime)
			}
		}
	}
}

func (m *processPass) matchWait(child uint32, wait accessTime) {
	m.addMatch(infer.RuleExitWait, m.scans[child].lastEntry, wait, 1)
	// A signal that ends a process runs no handler, so only the wait shows it.
	status := syscall.WaitStatus(m.Processes[child].WaitStatus)
	fatal := slices.DeleteFunc(slices.Clone(m.kills[child]), func(kill processMessage) bool {
		return !status.Signaled() || syscall.Signal(kill.signal) != status.Signal() || kill.time > wait.time
	})
	if ended := m.deaths[child]; ended != nil {
		if ended.wait = cmp.Or(ended.wait, wait); len(fatal) == 0 {
			m.addAccessEdge(0, ended.kill, wait, infer.Edge{Label: m.label, Rule: infer.RuleKillSignal, Confidence: infer.Likely})
		}
	}
	for _, kill := range fatal {
		m.addMatch(infer.RuleKillSignal, kill.accessTime, wait, len(fatal))
	}
}

func (m *processPass) matchSignals(receiver int) {
	const firstQueuedSignal = 32                  // SIGRTMIN of the kernel
	unmatched := map[[2]uint32][]processMessage{} // kills by sender and signal
	for _, signal := range m.scans[receiver].lifecycle.signals {
		m.matchForwardedSignal(signal)
		sender, isFound := m.findProcess(signal)
		if !isFound {
			continue
		}
		key := [2]uint32{sender, uint32(signal.signal)}
		kills, isKnown := unmatched[key]
		if !isKnown {
			kills = slices.DeleteFunc(slices.Clone(m.scans[sender].lifecycle.kills), func(kill processMessage) bool {
				return kill.signal != signal.signal || kill.pid > 0 && kill.pid != int32(m.Processes[receiver].PID)
			})
		}
		// The n-th delivery follows at least the n-th kill. It may be of a later one, if pending
		// signals have merged or an earlier kill went to another process group.
		if enteredCount := sort.Search(len(kills), func(index int) bool { return kills[index].time > signal.time }); enteredCount > 0 {
			m.addMatch(infer.RuleKillSignal, kills[0].accessTime, signal.accessTime, 1)
			if enteredCount > 1 && (signal.signal < firstQueuedSignal || kills[0].pid <= 0) {
				m.addMatch(infer.RuleKillSignal, kills[enteredCount-1].accessTime, signal.accessTime, enteredCount)
			}
			m.deliveries, kills = append(m.deliveries, delivery{kills[0], signal}), kills[1:]
		}
		unmatched[key] = kills
	}
}
