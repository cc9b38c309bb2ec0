package pieces

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
	"reprise/internal/replay"
)

// maxLookaheadCount is how many uncommitted writes of a script are searched for later ones that are committed. The
// processes of a script need not end a period at the same time.
const maxLookaheadCount = 64

// scriptOutput is the output of one script, in its order.
type scriptOutput struct {
	stream spooledStream
	reader *bufio.Reader
	// readCount is the number of chunks that have entered window. The next repeatedCount of stream are among them.
	readCount, repeatedCount int
	window                   []queuedChunk
	// isLineOpen says, by stream, that the last chunk that was read ends within a line.
	isLineOpen [descriptor.Stderr + 1]bool
	lastTime   int64
}

// queuedChunk has the Access 0 if it completes the last line of its script.
type queuedChunk struct {
	replay.Output
	isNoticed bool
}

// addStream continues the output, or with isFromBeginning repeats it.
func (o *scriptOutput) addStream(added *spooledStream, isFromBeginning bool) {
	if isFromBeginning {
		o.stream.discardContent()
		o.reader, o.repeatedCount = bufio.NewReader(&o.stream), o.readCount
	}
	o.stream = spooledStream{added.spool, append(o.stream.parts, added.parts...)}
}

// outputWriter shows the output of the committed accesses.
type outputWriter struct {
	*committer
	// merged is nil unless the output of several scripts goes to one destination.
	merged *replay.OutputQueue
	clocks map[string]*infer.HostClock
}

func (w *outputWriter) prepare(owner *committer) {
	if w.committer = owner; w.options.Replay.MergesOutput() && w.options.Replay.WriteOutput != nil {
		w.merged = &replay.OutputQueue{WriteOutput: w.options.Replay.WriteOutput}
		w.clocks = infer.NewHostClocks(w.options.Replay.Log)
		w.merged.SetOrder(&w.options.Replay)
	}
}

// readNextChunk extends the window, and reports whether there was a chunk.
func (w *outputWriter) readNextChunk(script *committedScript) (isRead bool, _ error) {
	for ; script.reader != nil; script.repeatedCount-- {
		chunk, err := readChunk(script.reader)
		if errors.Is(err, io.EOF) {
			return w.terminateLine(script), nil
		} else if err != nil {
			return false, err
		} else if chunk.Process >= len(w.processes) || w.processes[chunk.Process].script != script || chunk.Access == 0 {
			return false, fmt.Errorf("a piece has output of process %d at access %d", chunk.Process, chunk.Access)
		} else if script.repeatedCount > 0 {
			continue
		}
		if len(chunk.Content) > 0 {
			script.isLineOpen[chunk.Stream] = !bytes.HasSuffix(chunk.Content, []byte("\n"))
		}
		script.window, script.lastTime = append(script.window, queuedChunk{Output: chunk}), chunk.Time
		script.readCount++
		return true, nil
	}
	return false, nil
}

// terminateLine follows the last chunk so far, and reports whether it has added a line feed.
func (w *outputWriter) terminateLine(script *committedScript) bool {
	stream := slices.Index(script.isLineOpen[:], true)
	isTerminated := w.options.Replay.TerminatesLines && !w.summaries[script.members[0]].Script.IsStep()
	if !isTerminated || stream < 0 || !script.isFinal || slices.ContainsFunc(script.members, func(index int) bool {
		return w.processes[index].verified.State != replay.StateEnded && w.summaries[index].AccessCount > 0
	}) {
		return false
	}
	script.isLineOpen[stream] = false
	script.window = append(script.window, queuedChunk{Output: replay.Output{Process: script.members[0],
		Stream: descriptor.Stream(stream), Content: []byte("\n"), Time: max(script.lastTime, script.finishTime)}})
	return true
}

func (w *outputWriter) isEntered(chunk *queuedChunk) bool {
	p := &w.processes[chunk.Process]
	return chunk.Access <= p.enteredCount && (chunk.Access != 0 || p.script.unfinishedCount == 0)
}

func (w *outputWriter) hasExited(chunk *queuedChunk) bool {
	return w.isEntered(chunk) && (chunk.Access == 0 || w.processes[chunk.Process].hasExited(chunk.EnteredCount))
}

// writeCommitted follows each step of the committer. Until isFinal, a chunk that is not committed holds back the later
// ones of its script.
func (w *outputWriter) writeCommitted(isFinal bool) error {
	if w.options.Replay.WriteOutput == nil {
		return nil
	}
	write := w.options.Replay.WriteOutput
	if w.merged != nil {
		write = w.merged.AddOutput
		if err := w.addNotices(); err != nil {
			return err
		}
	}
	for _, script := range w.scripts {
		if err := w.releaseChunks(script, isFinal, write); err != nil {
			return err
		}
		if script.lastEntries = nil; w.options.Replay.SortsOutput() {
			w.merged.AddOutputTime(script.members[0], script.getOutputTime(), 0)
		}
	}
	switch {
	case w.merged == nil:
		return nil
	case isFinal:
		return w.merged.FlushOutput()
	default:
		return w.merged.WriteSorted()
	}
}

func (w *outputWriter) releaseChunks(script *committedScript, isFinal bool,
	write func(int, descriptor.Stream, []byte) error) error {
	for ; ; script.window[0], script.window = (queuedChunk{}), script.window[1:] {
		if len(script.window) == 0 {
			if isRead, err := w.readNextChunk(script); !isRead {
				return err
			}
		}
		if next := &script.window[0]; w.hasExited(next) {
			if w.merged != nil && !next.isNoticed {
				w.merged.AddNotice(w.newNotice(next))
			}
			if err := write(script.members[0], next.Stream, next.Content); err != nil {
				return err
			}
		} else if !isFinal {
			return nil
		}
	}
}

// getOutputTime returns a lower bound of the times of the chunks that have not been released.
func (s *committedScript) getOutputTime() int64 {
	switch {
	case len(s.window) > 0:
		return s.window[0].Time
	case s.isFinal:
		return math.MaxInt64
	default:
		return s.boundaryTime
	}
}

func (w *outputWriter) newNotice(chunk *queuedChunk) replay.WriteNotice {
	chunk.isNoticed = true
	clock := w.clocks[w.summaries[chunk.Process].Script.BootID]
	notice := replay.WriteNotice{Script: uint32(w.processes[chunk.Process].script.members[0]),
		Process: uint32(chunk.Process), Access: uint32(chunk.Access), Time: chunk.Time, Host: clock.Host}
	notice.CommonTime, notice.ClockError = clock.ConvertTime(chunk.Time)
	return notice
}

// addNotices passes the writes that the last step has entered to merged, in an order that honors the edges.
func (w *outputWriter) addNotices() error {
	var entered []rankedNotice
	for _, script := range w.scripts {
		for position, skippedCount := 0, 0; skippedCount < maxLookaheadCount; position++ {
			if position == len(script.window) {
				if isRead, err := w.readNextChunk(script); err != nil {
					return err
				} else if !isRead {
					break
				}
			}
			switch next := &script.window[position]; {
			case next.isNoticed:
			case !w.isEntered(next):
				skippedCount++
			case next.Access == 0:
				entered = append(entered, rankedNotice{WriteNotice: w.newNotice(next), entries: script.lastEntries})
			default:
				entries := []causal.AccessID{{Process: next.Process, Number: next.Access}}
				entered = append(entered, rankedNotice{WriteNotice: w.newNotice(next), entries: entries})
			}
		}
	}
	if err := sortByLevel(w.options.Index, entered); err != nil {
		return err
	}
	for _, next := range entered {
		w.merged.AddNotice(next.WriteNotice)
	}
	return nil
}

func (w *outputWriter) prefetchLevels(periods [][]causal.PeriodProcess) {
	for number := 0; w.merged != nil && number < len(periods); number++ {
		w.options.Index.ListPeriods()[number].PrefetchLevels(periods[number])
	}
}
