package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/model/processor"
)

// scriptFinder fills an Origin for one script.
type scriptFinder struct {
	*Origin
	script    Script
	log       event.Log
	processes []event.Process
	// members are the indexes of the script's processes.
	members []int
	// isInRange reports whether a recorded time is at or before the requested one.
	isInRange func(recordedTime int64) bool
	// savedTime and hasEnded are those of the checkpoint from a replay.
	savedTime int64
	hasEnded  map[uint32]bool // by event.ProcessKey.Number
}

// findCheckpoints fills the Origin.
func (f *scriptFinder) findCheckpoints(ctx context.Context, store checkpoint.Store) error {
	if store != nil {
		f.loadSavedCheckpoint(ctx, store)
	}
	for _, index := range f.members {
		if err := errors.Join(f.loadRecordedCheckpoint(ctx, index), f.skipIfPassed(ctx, index)); err != nil {
			return fmt.Errorf("find a checkpoint of %s: %w", f.processes[index].Name, err)
		}
	}
	return nil
}

// loadSavedCheckpoint passes over those that cannot be read, since they are derived data.
func (f *scriptFinder) loadSavedCheckpoint(ctx context.Context, store checkpoint.Store) {
	root := &f.processes[f.members[0]]
	entries := store.ListCheckpoints(root.Script, GetVersion())
	for _, entry := range slices.Backward(entries) {
		if !f.isInRange(entry.Time) {
			continue
		}
		saved, base, err := readWithBase(ctx, store, root.Script, entries, entry)
		if err == nil {
			err = checkProcessor(saved, root.Script)
		}
		if err != nil {
			f.Warnings = append(f.Warnings, fmt.Errorf("a checkpoint of %s is not used: %w", root.Name, err))
			if errors.Is(err, errMissingFeatures) { // the earlier ones are of the same machines
				return
			}
			continue
		}
		restored, isCovered := f.matchProcesses(saved)
		if !isCovered || f.lacksProcess(ctx, saved, entry.Time, restored) {
			continue
		}
		f.script = Script{CheckpointTime: entry.Time, Verifiers: saved.Verifiers, FollowsGap: saved.FollowsGap,
			Base: base, BaseID: cmp.Or(saved.BaseID, entry.ID)}
		f.Checkpoints, f.savedTime, f.hasEnded = restored, entry.Time, map[uint32]bool{}
		for _, number := range saved.EndedNumbers {
			f.hasEnded[number] = true
		}
		return
	}
}

// readWithBase returns a checkpoint and its base, which is the checkpoint itself unless that is a delta.
func readWithBase(
	ctx context.Context, store checkpoint.Store, script *event.Script, entries []checkpoint.Entry, entry checkpoint.Entry,
) (saved, base *checkpoint.Script, err error) {
	saved, err = decodeCheckpoint(store.ReadCheckpoint(ctx, script, GetVersion(), entry))
	if err != nil || saved.BaseID == 0 {
		return saved, saved, err
	}
	index := slices.IndexFunc(entries, func(other checkpoint.Entry) bool { return other.ID == saved.BaseID })
	if index < 0 {
		return nil, nil, fmt.Errorf("its base %x is missing", saved.BaseID)
	}
	if base, err = decodeCheckpoint(store.ReadCheckpoint(ctx, script, GetVersion(), entries[index])); err != nil {
		return nil, nil, fmt.Errorf("its base: %w", err)
	}
	saved.SetBase(base)
	return saved, base, nil
}

var errMissingFeatures = errors.New("its programs may use features that this processor lacks")

// checkProcessor fails if the programs of a checkpoint saw a recorded feature that a replay on this machine would withhold.
func checkProcessor(saved *checkpoint.Script, script *event.Script) error {
	saver, saverErr := processor.Decode(saved.Processor)
	recorded, err := processor.Decode(script.Processor)
	if err != nil || saverErr != nil || len(saver) == 0 || len(recorded) == 0 {
		return errors.Join(err, saverErr)
	}
	withheld := processor.NewEmulation(recorded, saver).MissingFeatures
	for _, feature := range processor.NewEmulation(recorded, processor.GetHost()).MissingFeatures {
		if !slices.Contains(withheld, feature) {
			return fmt.Errorf("%w, such as %v", errMissingFeatures, feature)
		}
	}
	return nil
}

// lacksProcess reports whether a checkpoint omits a process that was alive and had lost no event. It was then
// taken from an earlier recording of the run, which had no event of that process, or by an earlier release.
func (f *scriptFinder) lacksProcess(
	ctx context.Context, saved *checkpoint.Script, savedTime int64, restored map[int]*checkpoint.Process,
) bool {
	hasEnded := map[uint32]bool{}
	for _, number := range saved.EndedNumbers {
		hasEnded[number] = true
	}
	return slices.ContainsFunc(f.members, func(index int) bool {
		summary := &f.processes[index]
		if restored[index] != nil || hasEnded[summary.Key.Number] || !summary.Recorded || f.hasGapBefore(ctx, index, savedTime) {
			return false
		}
		parent := restored[summary.Parent]
		return summary.Parent == event.NoParent || hasEnded[f.processes[summary.Parent].Key.Number] ||
			parent != nil && parent.EnteredCount >= summary.ForkAccess
	})
}

// hasGapBefore reports whether a process has a gap, and no event between instant and that gap.
func (f *scriptFinder) hasGapBefore(ctx context.Context, index int, instant int64) bool {
	gaps := f.processes[index].Gaps
	if len(gaps) == 0 || gaps[0].Kind == event.GapStillRunning {
		return false
	}
	lastTime, err := readEndTime(ctx, f.log, index, gaps[0].EventIndex)
	return err == nil && lastTime < instant
}

func decodeCheckpoint(encoded []byte, err error) (*checkpoint.Script, error) {
	if err != nil {
		return nil, err
	}
	return checkpoint.Decode(encoded)
}

// matchProcesses returns the saved processes by index.
// isCovered is false if the recording is an earlier one of the run, which ends before them.
func (f *scriptFinder) matchProcesses(saved *checkpoint.Script) (matched map[int]*checkpoint.Process, isCovered bool) {
	matched = map[int]*checkpoint.Process{}
	for _, process := range saved.Processes {
		position := slices.IndexFunc(f.members, func(index int) bool { return f.processes[index].Key.Number == process.Number })
		if position < 0 || process.NextIndex > f.processes[f.members[position]].EventCount {
			return nil, false
		}
		matched[f.members[position]] = process
	}
	return matched, true
}

// loadRecordedCheckpoint finds the checkpoint that follows the last gap in range, unless the process starts after that gap anyway.
func (f *scriptFinder) loadRecordedCheckpoint(ctx context.Context, index int) error {
	summary := &f.processes[index]
	for _, gap := range slices.Backward(summary.Gaps) {
		if saved := f.Checkpoints[index]; f.hasEnded[summary.Key.Number] || saved != nil && saved.NextIndex > gap.EventIndex {
			return nil
		}
		if gap.Kind != event.GapOverflow {
			continue
		}
		marker, err := f.findMarker(ctx, index, gap)
		if err != nil {
			return err
		} else if marker == nil {
			continue
		}
		saved, err := decodeCheckpoint(f.log.ReadBlob(ctx, event.Hash(marker.Buffers.Find(event.RoleFileContent|event.RoleReference))))
		if err == nil && (len(saved.Processes) != 1 || saved.Processes[0].RecordShim == nil ||
			saved.Processes[0].NextIndex <= gap.EventIndex || saved.Processes[0].NextIndex > marker.Index) {
			err = fmt.Errorf("it is not that of one recorded process between the events %d and %d", gap.EventIndex, marker.Index)
		}
		if err != nil {
			f.Warnings = append(f.Warnings, fmt.Errorf("a checkpoint of %s is not used: %w", summary.Name, err))
			continue
		}
		f.Checkpoints[index] = saved.Processes[0]
		f.script.CheckpointTime, f.script.FollowsGap = max(f.script.CheckpointTime, saved.Processes[0].Time), true
		return f.markOpenAccesses(ctx, index)
	}
	return nil
}

// maxMarkerDistance bounds the events between a gap and its checkpoint, which the agent requests within seconds.
const maxMarkerDistance = 20_000_000

// findMarker returns the event.CallCheckpoint between a gap and the next, or nil. That is also the result if the gap ends out of range.
func (f *scriptFinder) findMarker(ctx context.Context, index int, gap event.Gap) (marker *event.Event, err error) {
	isGapInRange := false
	err = event.ScanEvents(ctx, f.log, index, gap.EventIndex, func(e *event.Event) bool {
		if !isGapInRange && e.Time != 0 {
			if isGapInRange = f.isInRange(e.Time); !isGapInRange {
				return false
			}
		}
		if isMarker(e) {
			marker = new(*e)
		}
		return marker == nil && (e.Kind != event.KindGap || e.Index == gap.EventIndex) && e.Index < gap.EventIndex+maxMarkerDistance
	})
	return marker, err
}

// isMarker reports whether an event refers to a recorded checkpoint.
func isMarker(e *event.Event) bool {
	return e.Call == event.CallCheckpoint && len(e.Buffers.Find(event.RoleFileContent|event.RoleReference)) == len(event.Hash{})
}

// ListCheckpointedProcesses returns the indexes of the processes whose memory the recording holds. A checkpoint always follows a gap.
func ListCheckpointedProcesses(ctx context.Context, log event.Log) (indexes []int, err error) {
	for index, summary := range log.ListProcesses() {
		if len(summary.Gaps) == 0 || summary.Gaps[0].EventIndex >= summary.EventCount {
			continue
		}
		err := event.ScanEvents(ctx, log, index, summary.Gaps[0].EventIndex, func(e *event.Event) bool {
			if isMarker(e) {
				indexes = append(indexes, index)
			}
			return !isMarker(e)
		})
		if err != nil {
			return nil, fmt.Errorf("find the checkpoints of %s: %w", summary.Name, err)
		}
	}
	return indexes, nil
}

// skipIfPassed skips a process without a checkpoint that the replay cannot create, because it starts after that.
func (f *scriptFinder) skipIfPassed(ctx context.Context, index int) error {
	summary := &f.processes[index]
	isPassed := f.hasEnded != nil
	if summary.Parent != event.NoParent {
		_, isPassed = f.Skipped[summary.Parent]
		isPassed = isPassed || f.Checkpoints[summary.Parent] != nil && f.Checkpoints[summary.Parent].EnteredCount >= summary.ForkAccess
		// The real parent of a lost descendant is not known.
		isPassed = isPassed || summary.Key.Number == 0 && f.script.CheckpointTime != 0
	}
	if f.Checkpoints[index] != nil || !isPassed {
		return nil
	}
	if f.Skipped[index] = nil; f.hasEnded[summary.Key.Number] || !summary.Recorded { // a replay never runs an unrecorded program
		return nil
	}
	endTime, err := readEndTime(ctx, f.log, index, summary.EventCount)
	if summary.WaitStatus == event.UnknownStatus || endTime == 0 || endTime > f.findStartTime(index) {
		f.Skipped[index] = &event.Gap{Kind: event.GapOverflow, FirstAccess: 1, AccessCount: event.UnknownCount,
			Detail: "a gap precedes the start of the replay, and this process has no checkpoint after it"}
		if len(summary.Gaps) == 1 && summary.Gaps[0].Kind != event.GapOverflow && f.hasGapBefore(ctx, index, f.savedTime) {
			f.Skipped[index] = &summary.Gaps[0]
		}
	}
	return err
}

// findStartTime returns the time from which the nearest ancestor with a checkpoint is replayed.
func (f *scriptFinder) findStartTime(index int) int64 {
	for ; index != event.NoParent; index = f.processes[index].Parent {
		if saved := f.Checkpoints[index]; saved != nil {
			return max(saved.Time, f.savedTime)
		}
	}
	return f.savedTime
}

// markOpenAccesses sets Thread.IsInAccess in a recorded checkpoint, from the first Entry or Exit of each thread after it.
func (f *scriptFinder) markOpenAccesses(ctx context.Context, index int) error {
	saved, unseenThreads := f.Checkpoints[index], map[uint32]*checkpoint.Thread{}
	for position := range saved.Threads {
		unseenThreads[saved.Threads[position].Number] = &saved.Threads[position]
	}
	return event.ScanEvents(ctx, f.log, index, saved.NextIndex, func(e *event.Event) bool {
		if thread := unseenThreads[e.Thread]; thread != nil && (e.Kind == event.KindEntry || e.Kind == event.KindExit) {
			thread.IsInAccess = e.Kind == event.KindExit && e.Access <= saved.EnteredCount
			delete(unseenThreads, e.Thread)
		}
		return len(unseenThreads) > 0
	})
}

// readEndTime returns the time of the last event before eventCount that has one, if that is near, and otherwise 0.
func readEndTime(ctx context.Context, log event.Log, index int, eventCount uint64) (endTime int64, err error) {
	const maxDistance = 4096
	err = event.ScanEvents(ctx, log, index, eventCount-min(eventCount, maxDistance), func(e *event.Event) bool {
		if e.Index < eventCount {
			endTime = max(endTime, e.Time)
		}
		return e.Index < eventCount
	})
	return endTime, err
}
