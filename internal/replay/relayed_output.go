package replay

// Recordings of earlier releases have the output of privileged programs as event.CallRelayedOutput, which is no access and has no gate.
// Its position is its time: it takes effect once every process of its script has passed that time, or its parent has reaped the program.

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/segment"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// relayedOutput is the part of a scriptOutput that relays wrote.
type relayedOutput struct {
	// chunks have not taken effect, and are sorted by time. The endTime of each is only an upper bound.
	chunks []outputChunk
	// haltTime is 0, or the earliest time at which a process of the script has halted. Later output may depend on what that process then did.
	haltTime int64
	// lastWrites has the latest relayed chunk that was written to each stream.
	lastWrites [descriptor.Stderr + 1]outputChunk
}

// loadRelayedOutput reads the events from firstIndex on. The descriptor table must be that of the exec.
func (p *process) loadRelayedOutput(firstIndex uint64, startTime int64) (err error) {
	var chunks []outputChunk
	startTime = max(startTime, p.getCutTime())
	ctx, resolver := p.session.lifetime, event.Resolver{Log: p.session.options.Log}
	scanErr := scanEvents(ctx, p.session.options.Log, p.index, firstIndex, func(e *event.Event) bool {
		if e.Call != event.CallRelayedOutput {
			return e.Kind != event.KindGap
		}
		if len(chunks) > 0 {
			chunks[len(chunks)-1].endTime = min(chunks[len(chunks)-1].endTime, e.Time)
		}
		stream := p.table.Get(int(e.Arguments[0])).GetOutput()
		if p.isOutputRelayed[stream] = e.Result == 0; e.Result > 0 && stream != descriptor.NoStream && e.Time >= startTime {
			var buffers event.Buffers
			buffers, err = resolver.ResolvePayloads(ctx, e.Buffers)
			chunks = append(chunks, outputChunk{time: e.Time, endTime: math.MaxInt64, stream: stream, content: slices.Clone(buffers.Find(event.RolePayload)),
				process: p.index, access: p.summary.AccessCount, isRelayed: true, mayHaveTimedOut: p.table.Get(int(e.Arguments[0])).Kind != descriptor.KindFile})
		}
		return err == nil
	})
	if o := p.output; len(chunks) > 0 && (o.options.WriteOutput != nil || o.options.ForwardOutput != nil) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.relayed.chunks = slices.Concat(o.relayed.chunks, chunks)
		slices.SortStableFunc(o.relayed.chunks, func(first, second outputChunk) int { return cmp.Compare(first.time, second.time) })
		o.hasPending.Store(true)
	}
	return errors.Join(scanErr, err)
}

// beginRelayedOutput takes each verified Entry, so that the output is loaded before the exec opens the gate of the parent's wait.
func (p *process) beginRelayedOutput(entry *event.Event) error {
	const execEventCount = 4 // the Entry, event.CallUnrecordedExec, the Exit and the end
	if p.summary.Recorded || entry.Access < p.summary.AccessCount || !entry.Call.IsExec() || entry.Index+execEventCount >= p.summary.EventCount {
		return nil
	}
	return p.loadRelayedOutput(entry.Index, 0)
}

// resumeUnrecordedPrograms covers those that were running at the origin: it loads their relayed output, or else the streams that they have.
func (s *Session) resumeUnrecordedPrograms() error {
	if s.options.WriteOutput == nil {
		return nil
	}
	source := access.NewSource(s.options.Log)
	for index, startTime := range s.options.Origin.unrecordedTimes {
		p := s.processes[index]
		endTime, err := readEndTime(s.lifetime, s.options.Log, index, p.summary.EventCount)
		isStillRunning := slices.ContainsFunc(p.summary.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapStillRunning })
		if err == nil && (endTime >= startTime || isStillRunning) {
			err = p.resumeUnrecordedProgram(source, startTime)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *process) resumeUnrecordedProgram(source *access.Source, startTime int64) error {
	reader, err := source.OpenTransient(p.session.lifetime, p.index)
	if err != nil {
		return err
	}
	defer reader.Close()
	var execIndex uint64
	for {
		e, _, err := reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			return p.loadRelayedOutput(execIndex, startTime)
		} else if err != nil {
			return err
		}
		if e.Call == event.CallUnrecordedExec {
			p.table, execIndex = reader.GetTable().Clone(), e.Index
		}
	}
}

// findReapOutcome returns nil unless exit is that of a wait for a child that has ended.
func findReapOutcome(exit *event.Event) *outcome {
	if exit.Call.GetEffects().Wait == event.WaitChild {
		if wait, isEnd := segment.ParseWait(exit); isEnd {
			return &outcome{reapedPID: wait.PID}
		}
	}
	return nil
}

func (o *scriptOutput) queueReapedOutput(pid uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, chunk := range slices.Backward(o.relayed.chunks) {
		if o.options.Log.ListProcesses()[chunk.process].PID == pid {
			o.queueRelayedOutput(chunk.time)
			return
		}
	}
}

// queuePassedOutput requires the mutex, like the functions that follow.
func (o *scriptOutput) queuePassedOutput() {
	if len(o.relayed.chunks) == 0 {
		return
	}
	o.hasPending.Store(true) // before the times are read, so that a process that advances later flushes
	passedTime := int64(math.MaxInt64)
	for _, live := range o.processes {
		passedTime = min(passedTime, live.outputTime.Load())
	}
	o.queueRelayedOutput(passedTime)
}

func (o *scriptOutput) queueRelayedOutput(endTime int64) {
	for ; len(o.relayed.chunks) > 0 && o.relayed.chunks[0].time <= endTime; o.relayed.chunks = o.relayed.chunks[1:] {
		o.queueChunk(o.relayed.chunks[0])
	}
}

func (r *relayedOutput) noteHalt(time int64) {
	r.haltTime = min(cmp.Or(r.haltTime, time), time)
}

// noteWrite reports whether chunk may have begun during a relayed write, whose end was not recorded.
func (r *relayedOutput) noteWrite(chunk *outputChunk) (mayOverlap bool) {
	last := &r.lastWrites[chunk.stream]
	mayOverlap = chunk.mayHaveTimedOut && chunk.time < last.endTime && exceedsOutputTimeout(chunk.time-last.time)
	if chunk.isRelayed {
		*last = *chunk
	}
	return mayOverlap
}

func exceedsOutputTimeout(duration int64) bool {
	return duration >= int64(ring.DefaultParameters.OutputTimeout)
}
