package kernel

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// This file orders the uses of files that are no requests. A write to a script's redirected output precedes the later reads of
// that file, but no other write, since scripts share logs. And a flock lasts until the children that inherited it have closed it.
// A close precedes its inotify event, and the change of a name the check that shows it. Both may name the directory through a symbolic link.
// Inherited eventfds have no identity, so a read of one follows the writes to all of its host.

type fileSignalKind uint8

const (
	signalWrite fileSignalKind = iota
	signalRead
	signalOutputCheck // this and the next kind are described in output_checks.go
	signalOutputRelay
	signalRelease
	signalSharedLock
	signalExclusiveLock
	signalAbandon // it stands for a signalRelease by the fatal kill
	signalClose
	signalCloseEvent
	signalCounterWrite
	signalCounterRead
	signalAddressChange
	signalAddressBind
	signalNameChange
	signalNameCheck
	signalLockCheck
	signalNameExists // it belongs to the signalLockCheck of its access, and its time is one since which that name has existed
	signalLookup
	signalNetworkChange
	signalNetworkRead
	signalOldName // a rename has this and the next kind, with the keys of a signalClose
	signalNewName
	signalStatusChange // this and the next kind are described in file_status.go
	signalStatusCheck
	signalSharedSend // this and the next kind are described in shared_sockets.go
	signalSharedReceive
	signalTableChange // this and the next kind are described in packets.go
	signalPacket
	signalPathChange // this and the next kinds are described in change_times.go
	signalChangeTimeCheck
	signalIntervalCheck
)

// fileSignal has the time of the Entry of a write or release, and otherwise that of the Exit.
type fileSignal struct {
	key uint64
	accessTime
	// pathHash is that of the whole path, if the key has only the file name. For an address it is a protocol.State.
	pathHash uint32
	kind     fileSignalKind
	// isCheck marks an input among the kinds that an access can have too.
	isCheck bool
	// isAbsent marks the removal of a name, and a signalIntervalCheck that follows only those.
	isAbsent bool
}

// newSignal returns a signal of the scanned process. Only the time of a check is not after the Entry of a target.
func (s *Scanner) newSignal(key uint64, made accessTime, pathHash uint32, kind fileSignalKind) fileSignal {
	return fileSignal{key, made, pathHash, kind, made.access == s.lastEntry.access && made.time <= s.lastEntry.time, false}
}

func (s *fileSignal) isSource() bool {
	return s.kind == signalWrite || s.kind == signalAbandon || s.kind == signalRelease || s.kind == signalClose || s.kind == signalCounterWrite || s.kind == signalNameChange ||
		s.kind == signalNetworkChange || s.kind == signalAddressChange || s.kind == signalSharedSend
}

// maxSignalSourceCount bounds the edges into one access. It follows the processes that wrote or released last.
const maxSignalSourceCount = 256

func hashInode(script *event.Script, device, inode uint64) uint64 {
	return infer.CombineHashes(xxhash.Sum64String(script.BootID)+device, inode)
}

// listOutputFiles returns the hashInode of each regular file that is a standard output or error.
func listOutputFiles(processes []event.Process) map[uint64]bool {
	isOutput := map[uint64]bool{}
	for index := range processes {
		if script := processes[index].Script; processes[index].Parent == event.NoParent {
			for _, inherited := range script.Descriptors {
				if (inherited.Descriptor == unix.Stdout || inherited.Descriptor == unix.Stderr) && inherited.Mode&unix.S_IFMT == unix.S_IFREG {
					isOutput[hashInode(script, inherited.Device, inherited.Inode)] = true
				}
			}
		}
	}
	return isOutput
}

type fileMatcher struct{}

// fileScanner is the part of a Scanner that follows files.
type fileScanner struct {
	hasRecordLock map[uint64]bool // by inode
	// checkedOutputs has the keys of the output files that were checked before the last Entry.
	checkedOutputs []uint64
	hasSentPacket  bool
}

// Scan implements Matcher.
func (fileMatcher) Scan(_ context.Context, s *Scanner, scanned *access.Access) error {
	if !mayHavePeer(scanned.Description) || scanned.Entry.Call.IsKernelTransfer() {
		s.addFileSignals(scanned)
	}
	s.addAccessLookup(scanned)
	s.addPacketSignal(scanned)
	return nil
}

// ScanInput implements Matcher. The decoder reports most checks of files, to AddFileOperation and AddExcessCheck.
func (fileMatcher) ScanInput(s *Scanner, input *event.Event) { s.addInputLookup(input) }

// Match implements Matcher.
func (fileMatcher) Match(_ context.Context, p *Pass) error {
	p.matchFileSignals(0)
	p.matchStatusChecks(0)
	p.matchSharedSockets(0)
	p.matchPackets(0)
	p.matchChangeTimes(0)
	return nil
}

// Load implements Matcher. A signal gets its process when it is read.
func (fileMatcher) Load(*Pass) {}

// Carry implements Matcher. Times decide all of these edges, so one from a settled signal is implied.
func (fileMatcher) Carry(p *Pass) {
	for index, retained := range p.allRetained() {
		retained.fileSignals = deleteRecords(retained.fileSignals, func(signal fileSignal) bool {
			return signal.time < p.settledTimes[index]
		})
	}
}

func (s *Scanner) releaseFile(description *descriptor.Description, lastEntry *event.Event) {
	if description.IsLocked && description.ID.Process != int32(s.process) || description.IsReceived { // its sender may have locked it
		s.addFileSignal(description, signalRelease, lastEntry.Time, lastEntry.Access)
	}
	if description.Kind == descriptor.KindFile && description.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY {
		s.addNamedSignal(description.Path, signalClose, lastEntry.Time, lastEntry.Access)
		s.addStatusSignal(s.hashProgramOfPath(description.Path), signalStatusChange, lastEntry.Time, lastEntry.Access)
	}
}

func (s *Scanner) addFileSignals(made *access.Access) {
	description, call := made.Description, made.Entry.Call
	if made.Exit == nil || made.GetErrno() != 0 {
		return
	}
	switch lock, isLock := made.Entry.GetLockRequest(); {
	case call == unix.SYS_FLOCK && lock.Operation == unix.LOCK_SH:
		s.addFileSignal(description, signalSharedLock, made.Exit.Time, made.GetNumber())
	case call == unix.SYS_FLOCK && lock.Operation == unix.LOCK_EX:
		s.addFileSignal(description, signalExclusiveLock, made.Exit.Time, made.GetNumber())
	case isLock && description != nil && lock.Operation != unix.LOCK_UN:
		if s.hasRecordLock == nil {
			s.hasRecordLock = map[uint64]bool{}
		}
		s.hasRecordLock[description.Inode] = true
		s.addFileSignal(description, signalSharedLock, made.Exit.Time, made.GetNumber()) // it may cover only a range
	case made.Exit.Result == 0:
	case made.IsReceive():
		s.addFileSignal(description, signalRead, made.Exit.Time, made.GetNumber())
	case made.IsSend() && description.GetOutput() != descriptor.NoStream:
		s.addFileSignal(description, signalWrite, made.Entry.Time, made.GetNumber())
	case made.GetOutput() != descriptor.NoStream:
		s.addFileSignal(s.reader.GetTable().Get(made.Entry.GetTargetDescriptor()), signalWrite, made.Entry.Time, made.GetNumber())
	}
	if call.IsKernelTransfer() {
		s.addFileSignal(s.reader.GetTable().Get(made.Entry.GetSourceDescriptor()), signalRead, made.Exit.Time, made.GetNumber())
	}
}

func (s *Scanner) addFileSignal(description *descriptor.Description, kind fileSignalKind, instant int64, accessNumber uint64) {
	if description == nil || description.Inode == 0 {
		return
	}
	key := hashInode(s.script, description.Device, description.Inode)
	if kind >= signalRelease {
		key = infer.CombineHashes(key, stateLocks)
	} else if !s.isOutputFile[key] {
		return
	}
	s.fileSignals = append(s.fileSignals, s.newSignal(key, accessTime{time: instant, access: uint32(accessNumber)}, 0, kind))
}

// addAbandonedLocks notes the locks of a process that ends without an exit.
func (s *Scanner) addAbandonedLocks() {
	for _, description := range s.reader.GetTable().All() {
		if s.reader.GetLastEntry().Call != unix.SYS_EXIT_GROUP && (description.IsLocked || s.hasRecordLock[description.Inode]) {
			s.addFileSignal(description, signalAbandon, s.span.lastTime, uint64(s.lastEntry.access))
		}
	}
}

func (s *Scanner) addNamedSignal(name string, kind fileSignalKind, instant int64, accessNumber uint64) {
	s.fileSignals = append(s.fileSignals, s.newNamedSignal(name, kind, instant, accessNumber))
}

func (s *Scanner) newNamedSignal(name string, kind fileSignalKind, instant int64, accessNumber uint64) fileSignal {
	key := infer.CombineHashes(xxhash.Sum64String(s.script.BootID), xxhash.Sum64String(path.Base(name)))
	if kind >= signalNameChange && kind <= signalLookup {
		key = infer.CombineHashes(key, stateName)
	}
	return s.newSignal(key, accessTime{time: instant, access: uint32(accessNumber)}, hashName(name), kind)
}

// addAddressSignal takes the state of the address that a change makes, or that a bind finds. Scripts bind one as a lock.
func (s *Scanner) addAddressSignal(addressKey uint64, state protocol.State, kind fileSignalKind, instant int64, accessNumber uint64) {
	s.fileSignals = append(s.fileSignals, s.newSignal(addressKey+uint64(state), accessTime{time: instant, access: uint32(accessNumber)}, uint32(state), kind))
}

func (s *Scanner) addBindSignals(bound *endpoint, made *access.Access) {
	port := hashPort(s.reader.GetTable().ResolveAddress(made.Entry.Buffers.Find(event.RolePeerAddress)))
	key := infer.CombineHashes(xxhash.Sum64String(traffic.GetHostScope(s.script))+uint64(made.Description.SocketType), port)
	switch errno := made.GetErrno(); {
	case port == 0:
	case errno == unix.EADDRINUSE:
		s.transfers.refusedAddressKey = key
		s.addAddressSignal(key, protocol.StateExists, signalAddressBind, made.Exit.Time, made.GetNumber())
	case errno == 0:
		bound.addressKey = key
		s.addAddressSignal(key, protocol.StateExists, signalAddressChange, made.Entry.Time, made.GetNumber())
		if key == s.transfers.refusedAddressKey { // otherwise the sockets may share the address
			s.addAddressSignal(key, protocol.StateAbsent, signalAddressBind, made.Exit.Time, made.GetNumber())
		}
	}
}

// addInheritedCounterSignal takes a send or a receive.
func (s *Scanner) addInheritedCounterSignal(made *access.Access) {
	switch {
	case made.Description.ID.Access != 0 || !isEventCounter(made.Description) || made.Exit == nil || made.GetErrno() != 0:
	case made.IsSend():
		s.addNamedSignal(descriptor.EventCounterPath, signalCounterWrite, made.Entry.Time, made.GetNumber())
	default:
		s.addNamedSignal(descriptor.EventCounterPath, signalCounterRead, made.Exit.Time, made.GetNumber())
	}
}

// matchFileSignals loads only the signals of the files that have both ends of an edge.
func (p *Pass) matchFileSignals(worker int) {
	changeTimes := p.listNameChangeTimes()
	hasSource, hasTarget, byKey := map[uint64]bool{}, map[uint64]bool{}, map[uint64][]fileSignal{}
	for process := range p.scans {
		for _, signal := range p.scans[process].fileSignals {
			switch {
			case signal.kind >= signalOldName || signal.kind == signalLookup && changeTimes[signal.key] == nil:
			case !signal.isSource():
				hasTarget[signal.key] = true
			case !signal.isFrequent(): // every written file has those
				hasSource[signal.key] = true
			}
		}
	}
	newKeys := p.listRenamedKeys(hasTarget)
	for process := 0; process < len(p.scans) && len(hasTarget) > 0; process++ {
		followedCounts := map[[2]uint64]int{} // of changeTimes, by key and pathHash
		for _, signal := range p.scans[process].fileSignals {
			if name := [2]uint64{signal.key, uint64(signal.pathHash)}; signal.kind == signalLookup {
				count, _ := slices.BinarySearch(changeTimes[signal.key], signal.time+1)
				if count == followedCounts[name] {
					continue
				}
				followedCounts[name] = count
			}
			if key, isRenamed := newKeys[[2]uint64{signal.key, uint64(signal.pathHash)}]; isRenamed && signal.kind == signalClose {
				byKey[key[0]] = append(byKey[key[0]], fileSignal{key[0], accessTime{signal.time, uint32(process), signal.access}, uint32(key[1]), signalClose, false, false})
			}
			if key := signal.key; hasTarget[key] && (hasSource[key] || signal.isFrequent()) {
				if ended := p.deaths[uint32(process)]; signal.kind != signalAbandon {
					byKey[key] = append(byKey[key], fileSignal{key, accessTime{signal.time, uint32(process), signal.access}, signal.pathHash, signal.kind, signal.isCheck, signal.isAbsent})
				} else if ended != nil && ended.kill.access != 0 {
					byKey[key] = append(byKey[key], fileSignal{key, ended.kill, 0, signalRelease, false, false})
				}
			}
		}
	}
	for _, signals := range byKey {
		slices.SortStableFunc(signals, func(first, second fileSignal) int { return cmp.Compare(first.time, second.time) })
		if signals[0].isByFileName() {
			p.matchSignalsOfName(worker, signals)
		} else if signals[0].kind >= signalNetworkChange {
			p.matchNetworkSignals(worker, signals)
		} else {
			p.matchSignalsOfFile(worker, signals)
		}
	}
}

func (p *Pass) matchSignalsOfFile(worker int, signals []fileSignal) {
	edge := infer.Edge{Label: p.AddChannelLabel("output"), Rule: infer.RuleWriteRead, Confidence: infer.Likely}
	switch kind := signals[0].kind; {
	case kind >= signalAddressChange:
		if edge.Label = p.AddChannelLabel("address"); signals[0].pathHash == uint32(protocol.StateAbsent) {
			edge.Rule, edge.Basis = infer.RuleReleaseAcquire, infer.BasisExclusion
		}
	case kind >= signalCounterWrite:
		edge.Label, edge.Rule, edge.Confidence = p.AddChannelLabel("eventfd"), infer.RuleSendReceive, infer.Guess
	case kind >= signalClose:
		edge.Label, edge.Rule = p.AddChannelLabel("inotify"), infer.RuleCloseNotify
	case kind >= signalRelease:
		edge.Label, edge.Rule, edge.Basis = p.AddChannelLabel("flock"), infer.RuleReleaseAcquire, infer.BasisExclusion
	case slices.ContainsFunc(signals, func(signal fileSignal) bool { return signal.kind == signalOutputCheck }):
		p.linkOutputChecks(worker, signals, edge)
		signals = slices.DeleteFunc(signals, func(signal fileSignal) bool { return signal.kind >= signalOutputCheck })
	}
	p.linkSignals(worker, signals, edge)
}

// linkSignals takes signals by time, and links each target to the last source of each process that is new to it.
func (p *Pass) linkSignals(worker int, signals []fileSignal, edge infer.Edge) {
	var sources []int                  // the index of the last source of each process, in ascending order
	followedCounts := map[uint32]int{} // by process, the signals that precede its last target
	for index := range signals {
		signal := &signals[index]
		if signal.kind == signalAddressChange { // it follows the earlier holders
			sources = nil
		}
		if signal.isSource() {
			sources = slices.DeleteFunc(sources, func(source int) bool { return signals[source].process == signal.process })
			sources = append(sources[max(len(sources)+1-maxSignalSourceCount, 0):], index)
			continue
		}
		for _, source := range sources[sort.SearchInts(sources, followedCounts[signal.process]):] {
			p.addAccessEdge(worker, signals[source].accessTime, signal.accessTime, edge)
		}
		if followedCounts[signal.process] = index; signal.kind == signalExclusiveLock { // later holders follow this one
			sources = nil
		}
	}
}

// The kinds of state of one file, which salt its key.
const (
	stateName uint64 = iota + 2
	stateContent
	stateLocks
)
