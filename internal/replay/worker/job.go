package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// errFinished is the cause with which a coordinator stops a job.
var errFinished = errors.New("the replay is finished")

// job is one worker's share of one replay.
type job struct {
	id       jobID
	spec     jobSpec
	owner    pki.Principal
	identity *pki.Identity
	timeline timeline
	report   *reportWriter
	ranges   rangeReporter // used only if the scripts run ahead
	peers    []*peer
	exports  map[uint32]*exportList // has each selected process
	lease    *stall.Timer
	pieces   pieceTable // used only with jobSpec.RunsPieces

	running context.Context
	stop    context.CancelCauseFunc
	// isDone is closed when the report is complete and err is set.
	isDone     chan struct{}
	err        error
	isDiskHung atomic.Bool

	hasCounters, hasSnapshot signal
	lastPoll                 atomic.Pointer[pollRequest] // without IsFull
	gateBatches              chan gateBatch

	mutex         sync.Mutex
	session       *replay.Session // nil while the recording opens, and after the end
	processCount  int
	earlyCounters map[uint32]uint32 // received without a session
}

// signal wakes one waiter, now or when it next waits.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func newJob(ctx context.Context, id jobID, spec jobSpec, owner pki.Principal, identity *pki.Identity) *job {
	created := &job{
		id: id, spec: spec, owner: owner, identity: identity, report: newReportWriter(), exports: map[uint32]*exportList{}, isDone: make(chan struct{}),
		gateBatches: make(chan gateBatch, queuedBatchCount), hasCounters: make(signal, 1), hasSnapshot: make(signal, 1), earlyCounters: map[uint32]uint32{},
	}
	created.ranges.report, created.ranges.until = created.report, spec.Until
	created.pieces.isOpen, created.pieces.pieces = make(chan struct{}), map[uint64]*runningPiece{}
	created.lastPoll.Store(&pollRequest{})
	created.timeline.startTime = time.Now()
	created.running, created.stop = context.WithCancelCause(ctx)
	for _, address := range spec.Addresses {
		created.peers = append(created.peers, newPeer(created, address))
	}
	for _, process := range spec.Selected {
		created.exports[uint32(process)] = &exportList{process: uint32(process)}
	}
	return created
}

// runJob replays until the job is stopped.
func (j *job) runJob(server *Server) (err error) {
	log, closeLog, err := server.OpenLog(j.running, j.spec.Recording)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeLog()) }()
	if j.timeline.markStage("opened"); j.spec.RunsPieces {
		return j.servePieces(log, server.CoreCount)
	}
	processes := log.ListProcesses()
	if slices.ContainsFunc(j.spec.Selected, func(index int) bool { return index < 0 || index >= len(processes) }) ||
		!slices.Equal(j.spec.Selected, replay.ExpandSelection(processes, j.spec.Selected)) {
		return fmt.Errorf("the %d selected processes are not whole scripts of the recording", len(j.spec.Selected))
	}
	j.processCount = len(processes)
	session, err := replay.Start(j.newOptions(log, server.CoreCount))
	if err != nil {
		return err
	}
	j.timeline.markStage("sandbox_started")
	j.setSession(session)
	final, err := j.runSession(session)
	j.timeline.markStage("finished")
	j.setSession(nil)
	if err != nil {
		j.report.abort() // Close writes the output that is held back, which a later attempt must write in its order
	}
	if err = errors.Join(err, session.Close()); err != nil {
		return err
	}
	return j.addSnapshot(final)
}

func (j *job) newOptions(log event.Log, coreCount int) replay.Options {
	options := replay.Options{Log: log, Selected: j.spec.Selected,
		RunsAhead: j.spec.RunsAhead, IsPartial: true, CoreCount: coreCount, StartsAllScripts: !j.spec.SendsStartRounds}
	options.AnswersGaps = j.spec.AnswersGaps
	if j.spec.ReportsNotices {
		options.ForwardNotice = func(notice replay.WriteNotice) {
			content, _ := binary.Append(nil, binary.LittleEndian, notice) // it has a fixed size
			j.report.addRecord(record{kind: recordWriteNotice, subject: notice.Process, content: content})
		}
	}
	if j.spec.ReportsOpenWrites {
		options.ForwardOpenWrite = func(notice replay.OpenWriteNotice) {
			content, _ := binary.Append(nil, binary.LittleEndian, notice) // it has a fixed size
			j.report.addRecord(record{kind: recordOpenWrite, subject: notice.Process, content: content})
		}
	}
	if j.spec.ReportsOutputTimes {
		options.ForwardOutputTime = func(script int, time int64) {
			j.report.addRecord(record{kind: recordOutputTime, subject: uint32(script), content: binary.LittleEndian.AppendUint64(nil, uint64(time))})
		}
	}
	if options.TerminatesLines = j.spec.TerminatesLines; j.spec.RunsAhead {
		j.ranges.configure(&options, j.processCount, j.spec.ReportsOutput)
		return options
	}
	options.StreamGates = j.streamGates
	options.Advance = func(process int, enteredCount uint64) {
		j.exports[uint32(process)].advanceCounter(uint32(enteredCount), j.peers)
	}
	if j.spec.Until != nil {
		options.Control = j.spec.Until.DecideEvent
	}
	if j.spec.ReportsEvents {
		options.Observe = func(process int, e *event.Event) error {
			kind := recordEntry
			if e.Kind == event.KindExit {
				kind = recordExit
			}
			j.report.addRecord(record{kind: kind, subject: uint32(process), value: e.Access})
			return nil
		}
	}
	if j.spec.ReportsOutput {
		options.WriteOutput = func(script int, stream descriptor.Stream, content []byte) error {
			kind := recordStdout
			if stream == descriptor.Stderr {
				kind = recordStderr
			}
			j.report.addRecord(record{kind: kind, subject: uint32(script), content: content})
			return nil
		}
	}
	return options
}

// runSession reports a snapshot whenever the session is idle, and returns the last one.
func (j *job) runSession(session *replay.Session) (snapshot, error) {
	var current snapshot
	for j.running.Err() == nil {
		if request := j.lastPoll.Load(); request.StartRound > current.StartRound {
			current.StartRound = request.StartRound
			session.DiscardProcesses(request.Blocked)
			session.StartMoreScripts()
		}
		result, err := session.Run(j.running)
		if j.running.Err() != nil {
			break
		}
		if err == nil {
			current = snapshot{result.Processes, result.Divergence, j.spec.Until != nil && j.spec.Until.IsReached(), current.StartRound}
			err = j.addSnapshot(current)
		}
		if err != nil {
			return snapshot{}, err
		}
		select {
		case <-j.hasCounters:
		case <-j.running.Done():
		}
	}
	if cause := context.Cause(j.running); !errors.Is(cause, errFinished) {
		return snapshot{}, cause
	}
	current.Statuses = session.ListStatuses()
	return current, nil
}

func (j *job) addSnapshot(current snapshot) error {
	for index := range current.Statuses {
		current.Statuses[index].Next = nil
	}
	j.ranges.flushRanges(j.spec.Selected, true)
	content, err := encodeValue(&current)
	if err == nil {
		j.report.addRecord(record{kind: recordSnapshot, content: content})
		j.hasSnapshot.notify()
	}
	return err
}

func (j *job) setSession(session *replay.Session) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.session = session
	for process, enteredCount := range j.earlyCounters {
		j.setCounterLocked(counterValue{process, enteredCount})
	}
}

func (j *job) wakeSession() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.session != nil {
		j.session.Wake()
	}
}

func (j *job) setCounterLocked(counter counterValue) {
	if j.session == nil {
		j.earlyCounters[counter.process] = max(j.earlyCounters[counter.process], counter.enteredCount)
	} else if int(counter.process) < j.processCount && j.exports[counter.process] == nil {
		j.session.SetCounter(int(counter.process), uint64(counter.enteredCount))
	}
}

func (j *job) receiveCounters(body []byte) error {
	message, err := decodeCounters(body)
	if err != nil {
		return err
	}
	j.report.appendRecord(record{kind: recordReceipt, subject: message.sender, value: message.reportSize})
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, counter := range message.counters {
		j.setCounterLocked(counter)
	}
	j.hasCounters.notify()
	return nil
}

// awaitReport answers a poll: at once if there is much to send, and otherwise within pollInterval.
func (j *job) awaitReport(request pollRequest) (reply pollReply, err error) {
	if !request.IsFull && j.ranges.setPaused(request.Paused) {
		j.wakeSession()
	}
	if !request.IsFull && j.lastPoll.Swap(&request).StartRound < request.StartRound {
		j.hasCounters.notify()
	}
	if _, unreadSize := j.report.getSizes(); request.IsFull {
		time.Sleep(pollInterval)
	} else if unreadSize < maxPollSize/16 {
		select {
		case <-j.hasSnapshot:
		case <-j.isDone:
		case <-time.After(pollInterval):
		}
	}
	select {
	case <-j.isDone:
		reply.IsLast, err = !request.IsFull, j.err
	default:
	}
	if !request.IsFull {
		var isDrained bool
		j.ranges.flushRanges(j.spec.Selected, false)
		reply.Content, isDrained = j.report.takeContent()
		reply.IsLast = reply.IsLast && isDrained
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.session != nil {
		reply.AccessCount = j.session.GetProgress()
	}
	return reply, err
}
