package agent

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
)

// A replay cannot pass an overflow, so once a process has recovered from one, the agent saves a checkpoint of it:
//
//  1. It puts a random token in the ring. At its next call the process, or if that is quick a fork of it, sends the token back.
//  2. A goroutine reads the sender's memory into a blob. Without a fork it waits for a time in which the process is idle.
//  3. It asks for an event.CallCheckpoint, and adds the blob's hash to that event.
//
// See journal/checkpoints.md.
const (
	// checkpointCalmTime must pass without a gap before the first attempt. It doubles with each further one.
	checkpointCalmTime        = time.Second
	maxCheckpointAttemptCount = 6
	// minCheckpointInterval bounds the checkpoints of one process, and checkpointSpacing those of the host.
	minCheckpointInterval = 10 * time.Second
	checkpointSpacing     = 250 * time.Millisecond
	// idleTimeout is how long one attempt waits for a process to be idle. Such attempts go on for as long as it runs.
	idleTimeout = 10 * time.Second

	// These estimate how long a fork holds up a process. Time in which it waits for a core adds to that.
	forkBaseTime, forkTimePerMiB, forkTimePerThread = 500 * time.Microsecond, 70 * time.Microsecond, 5 * time.Microsecond
)

// checkpointState is the progress of one process. The zero value needs no checkpoint.
type checkpointState struct {
	// dueTime is that of the next attempt, or zero.
	dueTime, savedTime time.Time
	attemptCount       int
	token              uint64 // of the attempt in progress, or 0
	claimedToken       uint64 // the last one that came back
	blob               *blob  // that waits for its event
	isWaiting          bool   // for the process to be idle
	isResumed          bool   // resumeCheckpoint has run
	isBusyReported     bool
	isDisplaced        bool // its last request was withdrawn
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
	requestTime time.Time // owned by the drain loop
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
		p.script.reader.SetCheckpointDue(p.source.Number, false)
	} else if (e.Call == unix.SYS_DUP2 || e.Call == unix.SYS_DUP3 || e.Call == event.CallImage) && state.isWaiting {
		state.token = 0 // its message describes the descriptors and the program
	} else if e.Kind == event.KindEnd {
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
	if p.checkpoint.isResumed = true; a.options.MaxCheckpointDelay > 0 && p.checkpoint.dueTime.IsZero() && p.script.reader.IsCheckpointDue(p.source.Number) {
		p.checkpoint.dueTime = time.Now().Add(checkpointCalmTime)
	}
}

// requestCheckpoint takes the next step for a process whose events have all been read. The ring has room for one request, so one
// that an idle process has not taken gives way to that of another.
func (a *Agent) requestCheckpoint(p *process) {
	state, reader := &p.checkpoint, p.script.reader
	if !state.isResumed {
		a.resumeCheckpoint(p)
	}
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
		if state.attemptCount >= maxCheckpointAttemptCount {
			a.reportMissingCheckpoint(p, "each attempt failed; the process may not be dumpable, or have installed a seccomp filter")
			state.dueTime = time.Time{}
			return
		}
		var token [8]byte
		rand.Read(token[:])
		state.token, state.attemptCount = binary.LittleEndian.Uint64(token[:])|1, max(0, state.attemptCount)+1
	}
	state.dueTime, a.checkpoints.requestTime = now.Add(checkpointCalmTime<<state.attemptCount), now
	reader.RequestCheckpoint(p.source.Number, state.token, state.token != 0 && a.findForkObstacle(p) == nil)
}

// mayRequestCheckpoint prefers a process that is about to make a call. requested is the one that has the ring's request, or 0.
func (a *Agent) mayRequestCheckpoint(p *process, requested uint32, now time.Time) bool {
	state := &p.checkpoint
	isExpected := state.isCallExpected(now)
	if now.Before(state.dueTime) && (!isExpected || !state.isDisplaced) {
		return false
	}
	for _, other := range p.script.processes {
		if other.source.Number == requested && other.checkpoint.isCallExpected(now) {
			return false
		}
	}
	if requested != 0 && isExpected || requested == 0 && state.blob != nil {
		return true
	}
	return now.Sub(a.checkpoints.requestTime) >= checkpointSpacing
}

func (a *Agent) reportMissingCheckpoint(p *process, reason string) {
	a.logger.Warn("a process has no checkpoint after its gap, so what follows cannot be replayed",
		"run", p.script.Script.Run, "script", p.script.Script.Name, "pid", p.watchedPID, "reason", reason)
}

// findForkObstacle returns the reason why a fork could harm the process, or is of no use.
func (a *Agent) findForkObstacle(p *process) error {
	if p.checkpoint.attemptCount > maxCheckpointAttemptCount/2 {
		return errors.New("its forks could not be saved")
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

// saveCheckpoint serves the message of a process or its fork, which any user may send. It runs outside the drain loop.
func (a *Agent) saveCheckpoint(message []byte, files []*os.File) error {
	source := &checkpoint.Source{OwnDirectory: a.options.RingDirectory}
	_, err := binary.Decode(message, binary.LittleEndian, &source.RecordedProcess)
	if err != nil || !areCheckpointFiles(files) {
		return errors.Join(errors.New("the message is not that of a checkpoint"), err)
	}
	var owner *process
	if !a.runTask(func() { owner = a.claimCheckpointToken(source) }) || owner == nil {
		return errors.New("the token is unknown")
	}
	if source.IsRunning == 0 {
		a.readCheckpoint(owner, source, files)
		return nil
	}
	// The wait must not occupy one of the user's requests, which scans need.
	kept := make([]*os.File, len(files))
	for index, file := range files {
		descriptor, _ := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0) // after an error the first read fails
		kept[index] = os.NewFile(uintptr(descriptor), file.Name())
	}
	go func() {
		a.readCheckpoint(owner, source, kept)
		for _, file := range kept {
			_ = file.Close() // nothing was written
		}
	}()
	return nil
}

func (a *Agent) readCheckpoint(owner *process, source *checkpoint.Source, files []*os.File) {
	ctx, cancel := context.WithTimeout(a.uploader.ctx, idleTimeout)
	defer cancel()
	defer time.AfterFunc(checkpoint.Timeout, func() { _ = files[1].Close() }).Stop() // which ends the reading
	source.Mappings, source.PageMap, source.Memory = files[0], files[1], files[2]
	if source.IsRunning != 0 {
		source.Tracker = checkpoint.NewWriteTracker(files[3], append(files, nil)[4])
	}
	saved, err := source.SaveProcess(ctx, &owner.script.Script, owner.source.Number)
	var encoded *blob
	if err == nil {
		content := (&checkpoint.Script{Processes: []*checkpoint.Process{saved}}).Encode()
		encoded = &blob{hash: sha256.Sum256(content), size: len(content), content: content}
	}
	a.submitTask(func() { a.finishCheckpointAttempt(owner, source, encoded, err) })
}

func (a *Agent) finishCheckpointAttempt(p *process, source *checkpoint.Source, encoded *blob, err error) {
	state := &p.checkpoint
	switch {
	case state.claimedToken != source.Token: // another gap has followed
		return
	case err == nil && state.token == source.Token:
		state.blob, state.dueTime = encoded, time.Now()
	case err == nil, errors.Is(err, checkpoint.ErrBusy) && state.isWaiting:
		state.attemptCount, state.dueTime = state.attemptCount-1, time.Now()
		if err != nil && !state.isBusyReported {
			state.isBusyReported = true
			a.reportMissingCheckpoint(p, fmt.Sprint(errors.Join(err, a.findForkObstacle(p))))
		}
	default:
		a.logger.Info("cannot save a checkpoint", "run", p.script.Script.Run, "script", p.script.Script.Name, "error", err)
		state.dueTime = time.Now().Add(checkpointCalmTime << state.attemptCount)
	}
	state.isWaiting = false
}

// areCheckpointFiles keeps a user from having the agent, with its privileges, read or write any other file.
func areCheckpointFiles(files []*os.File) bool {
	const faultsName = "anon_inode:[userfaultfd]"
	names := []string{"smaps", "pagemap", "mem", "clear_refs", faultsName}
	for index, file := range files[:min(len(files), len(names))] {
		var status unix.Statfs_t
		path, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
		isInProcfs := unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.PROC_SUPER_MAGIC
		if filepath.Base(path) != names[index] || !isInProcfs && path != faultsName {
			return false
		}
	}
	return len(files) >= len(names)-1
}

// claimCheckpointToken returns the process that was given the token of source, once. It postpones that process's next attempt.
func (a *Agent) claimCheckpointToken(source *checkpoint.Source) *process {
	for _, s := range a.scripts {
		for _, p := range s.processes {
			if state := &p.checkpoint; source.Token != 0 && state.token == source.Token && state.claimedToken != source.Token {
				state.claimedToken, state.isWaiting, state.dueTime = source.Token, source.IsRunning != 0, time.Now().Add(checkpoint.Timeout)
				return p
			}
		}
	}
	return nil
}
