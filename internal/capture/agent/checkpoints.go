package agent

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
)

// A replay cannot pass an overflow, so once a process has recovered from one, the agent saves a checkpoint of it:
//
//  1. It puts a random token in the ring. At its next call the process forks, and the fork sends the token back.
//  2. A goroutine reads the fork's memory into a blob.
//  3. It asks for an event.CallCheckpoint, and adds the blob's hash to that event.
//
// See journal/checkpoints.md.
const (
	// checkpointCalmTime must pass without a gap before the first attempt. It doubles with each further one.
	checkpointCalmTime        = time.Second
	maxCheckpointAttemptCount = 6
	// minCheckpointInterval bounds the checkpoints of one process.
	minCheckpointInterval = 10 * time.Second
	// An attempt counts against the host's maxActiveAttemptCount until its fork is saved. After checkpointSpacing
	// its process may be idle, so it no longer counts, and another process may take the ring's request.
	maxActiveAttemptCount = 4
	checkpointSpacing     = 250 * time.Millisecond

	// These estimate how long a fork holds up a process. Time in which it waits for a core adds to that.
	forkBaseTime, forkTimePerMiB, forkTimePerThread = 500 * time.Microsecond, 70 * time.Microsecond, 5 * time.Microsecond
)

// checkpointState is the progress of one process. The zero value needs no checkpoint.
type checkpointState struct {
	// dueTime is that of the next attempt, or zero.
	dueTime, savedTime time.Time
	requestTime        time.Time
	attemptCount       int
	token              uint64 // of the attempt in progress, or 0
	blob               *blob  // that waits for its event
	isDisplaced        bool   // its last request was withdrawn
	// activeTime is when the process was seen to reach eventCount, and idleTime the length of its last pause of over checkpointSpacing.
	activeTime time.Time
	idleTime   time.Duration
	eventCount uint64
}

func (s *checkpointState) noteActivity(now time.Time, eventCount uint64) {
	if eventCount != s.eventCount {
		if idleTime := now.Sub(s.activeTime); s.eventCount != 0 && idleTime > checkpointSpacing {
			s.idleTime = idleTime
		}
		s.activeTime, s.eventCount = now, eventCount
	}
}

// isCallExpected reports whether a process that polls at a fixed interval is about to wake.
func (s *checkpointState) isCallExpected(now time.Time) bool {
	return s.idleTime != 0 && (now.Sub(s.activeTime)-s.idleTime).Abs() < checkpointSpacing
}

// checkpointTaker is the state that the processes of a host share.
type checkpointTaker struct {
	active []*checkpointState // owned by the drain loop
	// mutex is held while a fork is saved, so that the agent's memory has one checkpoint at a time.
	mutex     sync.Mutex
	forkCount atomic.Int64 // of the forks that hold or await mutex
}

// applyCheckpointEvent handles the events that concern checkpoints.
func (a *Agent) applyCheckpointEvent(p *process, e *event.Event) {
	state := &p.checkpoint
	if e.Call == event.CallCheckpoint && state.blob != nil {
		p.script.run.addBlob(state.blob)
		p.script.run.batch.blobSize += state.blob.size
		e.Buffers = event.Buffers(nil).Append(event.RoleFileContent|event.RoleReference, state.blob.hash[:])
		a.chargeScriptQuota(p.script, int64(state.blob.size))
		a.metrics.checkpoints.Inc()
		*state = checkpointState{savedTime: time.Now()}
		p.script.run.batch.checkpointed = append(p.script.run.batch.checkpointed, p) // it stays due in the ring until it is durable
	} else if e.Kind == event.KindEnd {
		if !state.dueTime.IsZero() {
			a.abandonCheckpoint(p, errors.New("it has ended first"))
		}
		p.script.reader.SetCheckpointDue(p.source.Number, false)
	} else if e.Kind == event.KindGap && a.options.MaxCheckpointDelay > 0 {
		if gap, _ := event.FindGap(e, 0); gap.Kind == event.GapOverflow {
			*state = checkpointState{savedTime: state.savedTime, dueTime: time.Now().Add(max(checkpointCalmTime, minCheckpointInterval-time.Since(state.savedTime)))}
			p.script.reader.SetCheckpointDue(p.source.Number, true)
		}
	}
}

// resumeCheckpoint schedules the checkpoint that an earlier agent has not taken.
func (a *Agent) resumeCheckpoint(p *process) {
	// The list in the ring may be full.
	isDue := p.script.reader.IsCheckpointDue(p.source.Number) || p.batchedState != nil && p.batchedState.IsCheckpointDue
	if a.options.MaxCheckpointDelay > 0 && isDue {
		p.checkpoint.dueTime = time.Now().Add(checkpointCalmTime)
	}
}

// requestCheckpoint takes the next step for a process whose events have all been read. The ring has room for one request, so one
// that an idle process has not taken gives way to that of another.
func (a *Agent) requestCheckpoint(p *process) {
	state, reader := &p.checkpoint, p.script.reader
	if state.dueTime.IsZero() || p.watchedPID == 0 {
		return
	}
	now, requested := time.Now(), reader.GetCheckpointRequest()
	if state.noteActivity(now, p.source.GetPosition().EventCount); requested == p.source.Number || !a.mayRequestCheckpoint(p, requested, now) {
		return
	}
	if withdrawn := reader.WithdrawCheckpointRequest(); withdrawn != 0 {
		for _, other := range p.script.processes {
			if other.source.Number != withdrawn {
				continue
			}
			if other.checkpoint.isDisplaced = true; other.checkpoint.blob == nil {
				other.checkpoint.attemptCount--
			}
		}
	}
	state.token, state.isDisplaced = 0, false
	if state.blob == nil {
		if err := a.checkCheckpointAttempt(p); err != nil {
			a.abandonCheckpoint(p, err)
			return
		}
		var token [8]byte
		rand.Read(token[:])
		state.token, state.attemptCount = binary.LittleEndian.Uint64(token[:])|1, max(0, state.attemptCount)+1
		a.checkpoints.active = append(a.checkpoints.active, state)
	}
	state.dueTime, state.requestTime = now.Add(checkpointCalmTime<<state.attemptCount), now
	reader.RequestCheckpoint(p.source.Number, state.token)
}

func (a *Agent) abandonCheckpoint(p *process, reason error) {
	a.logger.Warn("a process gets no checkpoint after its gap, so what follows cannot be replayed",
		"run", p.script.Script.Run, "script", p.script.Script.Name, "pid", p.source.PID, "reason", reason)
	p.checkpoint.dueTime = time.Time{}
}

// mayRequestCheckpoint prefers a process that is about to make a call. requested is the one that has the ring's request, or 0.
func (a *Agent) mayRequestCheckpoint(p *process, requested uint32, now time.Time) bool {
	state := &p.checkpoint
	isExpected := state.isCallExpected(now)
	if now.Before(state.dueTime) && (!isExpected || !state.isDisplaced) {
		return false
	}
	for _, other := range p.script.processes {
		if other.source.Number == requested &&
			(other.checkpoint.isCallExpected(now) || !isExpected && now.Sub(other.checkpoint.requestTime) < checkpointSpacing) {
			return false
		}
	}
	a.checkpoints.active = slices.DeleteFunc(a.checkpoints.active, func(other *checkpointState) bool {
		return other.token == 0 || other.blob != nil || other.isDisplaced || now.Sub(other.requestTime) >= checkpointSpacing
	})
	return state.blob != nil || len(a.checkpoints.active) < maxActiveAttemptCount
}

// checkCheckpointAttempt returns the reason why a fork could harm the process, or is of no use.
func (a *Agent) checkCheckpointAttempt(p *process) error {
	if p.checkpoint.attemptCount >= maxCheckpointAttemptCount {
		return fmt.Errorf("%d attempts failed; the process may have a subreaper or MADV_DONTFORK pages, or not be dumpable", p.checkpoint.attemptCount)
	}
	if p.source.InitPID != 0 {
		return errors.New("it is in a PID namespace of its script, whose first process would see the fork")
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.watchedPID))
	if err != nil {
		return err
	}
	values := map[string]int64{}
	for line := range strings.Lines(string(status)) {
		var name string
		var value int64
		if _, err := fmt.Sscan(line, &name, &value); err == nil {
			values[name] = value
		}
	}
	if values["Seccomp:"] != 0 {
		return errors.New("it has a seccomp filter, which might kill it at a fork")
	}
	const kibPerMiB = 1024
	delay := forkBaseTime + time.Duration(values["RssAnon:"]+values["VmSwap:"])*forkTimePerMiB/kibPerMiB + time.Duration(values["Threads:"])*forkTimePerThread
	if delay > a.options.MaxCheckpointDelay {
		return fmt.Errorf("its fork would take about %v, and agent.max_checkpoint_delay is %v", delay, a.options.MaxCheckpointDelay)
	}
	return nil
}

// saveCheckpoint serves the message of a fork, which any user may send. It runs outside the drain loop.
func (a *Agent) saveCheckpoint(message []byte, files []*os.File) error {
	fork := &checkpoint.Fork{}
	if _, err := binary.Decode(message, binary.LittleEndian, &fork.RecordedProcess); err != nil || len(files) != 3 || slices.ContainsFunc(files, isOutsideProcfs) {
		return errors.Join(errors.New("the message is not that of a fork"), err)
	}
	fork.Mappings, fork.PageMap, fork.Memory = files[0], files[1], files[2]
	owners := make(chan *process, 1)
	a.submitTask(func() { owners <- a.findCheckpointOwner(fork.Token) })
	var owner *process
	select {
	case owner = <-owners:
	case <-a.stopped:
	}
	if owner == nil {
		return errors.New("the token is unknown")
	}
	defer a.checkpoints.forkCount.Add(-1)
	if a.checkpoints.forkCount.Add(1) > maxActiveAttemptCount { // each occupies one of its user's slots for scans
		return errors.New("too many other checkpoints are being saved")
	}
	a.checkpoints.mutex.Lock()
	defer a.checkpoints.mutex.Unlock()
	defer time.AfterFunc(checkpoint.Timeout, func() { _ = files[1].Close() }).Stop() // which ends the reading
	saved, err := fork.SaveProcess(&owner.script.Script, owner.source.Number, a.options.RingDirectory)
	if err != nil {
		a.logger.Info("cannot save a checkpoint", "run", owner.script.Script.Run, "script", owner.script.Script.Name, "error", err)
		return err
	}
	content := (&checkpoint.Script{Processes: []*checkpoint.Process{saved}}).Encode()
	encoded := &blob{hash: sha256.Sum256(content), size: len(content), content: content}
	a.submitTask(func() {
		if state := &owner.checkpoint; state.token == fork.Token { // and so no gap has followed
			state.blob, state.dueTime = encoded, time.Now()
		}
	})
	return nil
}

func isOutsideProcfs(file *os.File) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &status) != nil || status.Type != unix.PROC_SUPER_MAGIC
}

// findCheckpointOwner also postpones the owner's next attempt.
func (a *Agent) findCheckpointOwner(token uint64) *process {
	for _, s := range a.scripts {
		for _, p := range s.processes {
			if token != 0 && p.checkpoint.token == token {
				p.checkpoint.dueTime = time.Now().Add(checkpointCalmTime << p.checkpoint.attemptCount)
				return p
			}
		}
	}
	return nil
}
