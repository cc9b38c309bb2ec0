package replay

import (
	"context"
	"encoding/binary"
	"slices"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// hookDoorbell is the index of ReplicaSet.HookDoorbell.
const hookDoorbell = probeDoorbell - 1

// ReplicaSet makes replicas: copies of a session's processes that replay their own logs, in the same sandbox.
// What a process computes depends only on its own log, so a replica has no gates. It has no
// effect on the session either. Only one of the session, its probes and its replicas may run at a time.
type ReplicaSet struct {
	// HookMemory is shared with code that a debugger places in replicas, for which it lies at HookAddress.
	// To be served, that code arms HookDoorbell, rings WorkerDoorbell and waits.
	HookMemory                   []byte
	HookAddress                  uint64
	HookDoorbell, WorkerDoorbell *shm.Doorbell

	original *Session
	// session has no pollers: the caller's goroutine feeds a replica.
	session *Session
}

// Replica is one process of a ReplicaSet. Between two calls it waits for a command. After an error it can only be closed.
type Replica struct {
	DetachedProcess
	set *ReplicaSet
	// nextIndex is that of the first event that has not been fed.
	nextIndex uint64
	// lastThread ran last before that event.
	lastThread uint32
	// interrupted stands for the next event after RunToTrap, and is otherwise nil. Forks share it.
	interrupted *event.Event
}

// NewReplicaSet returns an empty set. The caller closes it before the session.
func (s *Session) NewReplicaSet() (*ReplicaSet, error) {
	arena, processCount := s.sandbox.Arena, len(s.processes)
	memory, address, err := arena.AllocateRegion()
	if err != nil {
		return nil, err
	}
	if s.symbolTables == nil {
		s.symbolTables = map[event.Hash]*symbolTable{}
	}
	session := &Session{
		options: Options{Log: s.options.Log,
			Processor: s.options.Processor, AvoidsCPUIDFaults: s.options.AvoidsCPUIDFaults},
		sandbox: s.sandbox, processes: make([]*process, processCount), counters: make([]counter, processCount),
		symbolTables: s.symbolTables,
	}
	session.lifetime, session.cancel = context.WithCancel(s.lifetime)
	session.isGateListComplete.Store(true)
	return &ReplicaSet{HookMemory: memory, HookAddress: address, original: s, session: session,
		HookDoorbell: arena.GetDoorbell(hookDoorbell), WorkerDoorbell: arena.GetDoorbell(probeDoorbell)}, nil
}

// InterceptOutput passes what the replicas write from now on to intercept, which may be nil.
func (s *ReplicaSet) InterceptOutput(intercept func(processIndex int, stream descriptor.Stream, content []byte) bool) {
	s.session.options.InterceptOutput = intercept
}

// Close stops reading events. The replicas end with the session.
func (s *ReplicaSet) Close() {
	s.session.cancel()
	s.session.prefetchers.Wait()
}

func (s *ReplicaSet) newReplica(processIndex int) *Replica {
	original := s.original.processes[processIndex]
	created := newProcess(s.session, processIndex, original.summary)
	created.emulation = original.emulation
	created.output = &scriptOutput{scriptIndex: processIndex, options: &s.session.options, outputMerger: &outputMerger{}}
	created.setPoller(&poller{doorbell: s.WorkerDoorbell})
	s.session.processes[processIndex] = created
	return &Replica{DetachedProcess: DetachedProcess{created}, set: s}
}

// StartScript returns a replica of a script's first process, before its first event.
func (s *ReplicaSet) StartScript(scriptIndex int) *Replica {
	replica := s.newReplica(scriptIndex)
	replica.process.table, replica.process.state = descriptor.NewTable(scriptIndex, replica.process.summary.Script), StateRunning
	return replica
}

// findSource returns a process of snapshot, or for nil of the session, if it can be copied.
func (s *ReplicaSet) findSource(processIndex int, snapshot *Snapshot) *process {
	source := s.original.processes[processIndex]
	if snapshot != nil {
		saved, isSaved := snapshot.processes[processIndex]
		if !isSaved {
			return nil
		}
		source = saved.process
	}
	if !source.isStopped() || source.channel == nil || snapshot == nil && !source.isCopyable() {
		return nil
	}
	return source
}

// GetNextIndex returns the event before which a process stands in snapshot, or for nil in the session, if CopyProcess can copy it.
func (s *ReplicaSet) GetNextIndex(processIndex int, snapshot *Snapshot) (eventIndex uint64, isCopyable bool) {
	source := s.findSource(processIndex, snapshot)
	if source == nil {
		return 0, false
	}
	return source.batch[0].Index, true
}

// CopyProcess returns a replica of a process as it is in snapshot, or for nil in the session.
func (s *ReplicaSet) CopyProcess(processIndex int, snapshot *Snapshot) (*Replica, error) {
	source := s.findSource(processIndex, snapshot)
	if source == nil {
		return nil, errNotInProgram
	}
	return s.copyProcess(source, source.batch[0].Index)
}

func (s *ReplicaSet) copyProcess(source *process, nextIndex uint64) (*Replica, error) {
	replica := s.newReplica(source.index)
	replica.nextIndex, replica.lastThread = nextIndex, source.thread.number
	err := startCopy(source, replica.process).finishCopy()
	clear(replica.process.vforkChildren) // they have left its memory, and belong to source
	replica.process.isVforkChild = false
	return replica, err
}

// Fork returns another replica in the same state.
func (r *Replica) Fork() (*Replica, error) {
	fork, err := r.set.copyProcess(r.process, r.nextIndex)
	fork.interrupted, fork.lastThread = r.interrupted, r.lastThread
	return fork, err
}

// OpenProbe returns a probe in which ReplicaStatus.Thread calls functions.
func (r *Replica) OpenProbe() (*Probe, error) { return openProbe(r.process, r.process.thread.number) }

// Close ends the replica, also if it is running.
func (r *Replica) Close() {
	r.endProcess()
	r.set.HookDoorbell.Disarm()
	r.process.events.releaseEvents()
}

// ReplicaStatus says how far a replica has run.
type ReplicaStatus struct {
	// NextIndex is that of the first event that it has not passed, and EnteredCount the last access that it has entered.
	NextIndex, EnteredCount uint64
	// Time is the latest event.Event.Time that it has passed.
	Time int64
	// IsRunnable says that Thread will run before the next event. LastThread ran before the previous one.
	Thread, LastThread uint32
	IsRunnable         bool
	// HasEnded is also true at a gap.
	HasEnded bool
}

// GetStatus may also be called by the functions of a ReplicaControl, for which Time lags behind.
func (r *Replica) GetStatus() ReplicaStatus {
	p := r.process
	return ReplicaStatus{NextIndex: r.nextIndex, EnteredCount: p.fedCount, Time: p.recordedTime, Thread: p.thread.number,
		LastThread: r.lastThread, IsRunnable: p.needsResume, HasEnded: p.state == StateEnded || p.state == StateAtGap}
}

// HasThread reports whether a thread has been created and has not exited.
func (r *Replica) HasThread(number uint32) bool {
	return int(number) < len(r.process.threads) && !r.process.threads[number].hasExited
}

// ReplacePointers changes an array of pointers in any mapped memory. The position of a preemption is then no longer
// recognized by a register that held one of them.
func (r *Replica) ReplacePointers(address uint64, previous, replacements []uint64) {
	encoded, _ := binary.Append(nil, binary.LittleEndian, replacements) // the type has a fixed size
	r.PatchMemory(address, encoded)
	r.process.memory.replacedPointers = slices.Concat(r.process.memory.replacedPointers, previous)
}
