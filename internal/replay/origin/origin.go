// Package origin decides where the processes of a replay start, if not at their first events.
//
// An Origin has the last checkpoints before some time (finder.go). It may also have a cut (cut.go): one instant of
// the common clock, up to which a session runs the scripts without gates. failure.go chooses the cut for a failure.
package origin

import (
	"context"
	"maps"
	"sync"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/capture/shim"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// GetVersion returns the version under which checkpoints are stored. They contain the replay shim's variables and addresses.
var GetVersion = sync.OnceValue(func() string {
	const formatSuffix = ".2"
	return shim.ReplayImage.GetVersion() + formatSuffix
})

// Origin says where each process of a replay starts. One that it does not name starts as usual.
type Origin struct {
	// Scripts is indexed by the first process of each script.
	Scripts map[int]Script
	// Checkpoints has the processes that are restored.
	Checkpoints map[int]*checkpoint.Process
	// Skipped has the processes that do not run, with the gap that keeps one from running, or nil if it had ended.
	Skipped map[int]*event.Gap
	// Cut is nil if the gates apply from the checkpoints on.
	Cut *Cut
	// Warnings say why checkpoints were not used.
	Warnings []error
}

// Script describes the start of one script.
type Script struct {
	// CheckpointTime is that of its latest checkpoint, or 0 if it has none.
	CheckpointTime int64
	// Verifiers and FollowsGap are as in checkpoint.Script.
	Verifiers  []string
	FollowsGap bool
	// HasEnded says that the script is skipped because it ended before the cut.
	HasEnded bool
	// Base, whose checkpoint.Entry has BaseID, is the checkpoint to which the deltas of a later one can refer, or nil.
	Base   *checkpoint.Script
	BaseID uint64
}

func newOrigin() *Origin {
	return &Origin{Scripts: map[int]Script{}, Checkpoints: map[int]*checkpoint.Process{}, Skipped: map[int]*event.Gap{}}
}

// IsSkipped reports whether an access precedes the checkpoints.
func (o *Origin) IsSkipped(processIndex int, access uint64) bool {
	_, isSkipped := o.Skipped[processIndex]
	return isSkipped || o.Checkpoints[processIndex] != nil && access <= o.Checkpoints[processIndex].EnteredCount
}

// HasStoredCheckpoint reports whether a script starts from a checkpoint that is derived data.
func (o *Origin) HasStoredCheckpoint() bool {
	for _, script := range o.Scripts {
		if script.Base != nil {
			return true
		}
	}
	return false
}

// GroupByScript returns the processes of each script, for a result of replay.ExpandSelection.
func GroupByScript(processes []event.Process, selected []int) (scripts [][]int) {
	positions := map[event.ScriptID]int{}
	for _, index := range selected {
		script := processes[index].Key.Script
		if _, isKnown := positions[script]; !isKnown {
			positions[script], scripts = len(scripts), append(scripts, nil)
		}
		scripts[positions[script]] = append(scripts[positions[script]], index)
	}
	return scripts
}

// Finder finds the origins of one recording. It is safe for concurrent use.
type Finder struct {
	Log event.Log
	// Store is nil if only the checkpoints in the recording are used.
	Store checkpoint.Store
	// GetEndTime, if not nil, returns the time of the last event of a process without reading the events.
	GetEndTime func(processIndex int) int64

	getClocks func() map[string]*infer.HostClock
}

// NewFinder returns a finder whose Store is log, if that is a checkpoint.Store.
func NewFinder(log event.Log) *Finder {
	store, _ := log.(checkpoint.Store)
	return &Finder{Log: log, Store: store, getClocks: sync.OnceValue(func() map[string]*infer.HostClock { return infer.NewHostClocks(log) })}
}

// HasCheckpoint reports whether the Store has a checkpoint of the script of a process.
func (f *Finder) HasCheckpoint(processIndex int) bool {
	return f.Store != nil && len(f.Store.ListCheckpoints(f.Log.ListProcesses()[processIndex].Script, GetVersion())) > 0
}

// FindByWallTime returns the last checkpoints at or before instant, or for the zero time the last of all.
func (f *Finder) FindByWallTime(ctx context.Context, selected []int, instant time.Time) (*Origin, error) {
	return f.findEach(ctx, selected, func(ctx context.Context, finder *scriptFinder) error {
		clock := access.NewClock(f.Log, finder.processes[finder.members[0]].Script)
		finder.isInRange = func(recordedTime int64) bool {
			return instant.IsZero() || !clock.GetWallTime(recordedTime).After(instant)
		}
		return finder.findCheckpoints(ctx, f.Store)
	})
}

// FindBefore returns the last checkpoints at or before instant. That after a gap counts from the end of its gap.
func (f *Finder) FindBefore(ctx context.Context, selected []int, instant Instant) (*Origin, error) {
	return f.findEach(ctx, selected, func(ctx context.Context, finder *scriptFinder) error {
		maxTime := f.ConvertInstant(instant, finder.members[0])
		finder.isInRange = func(recordedTime int64) bool { return recordedTime <= maxTime }
		return finder.findCheckpoints(ctx, f.Store)
	})
}

// readConcurrency bounds the scripts that are examined at once, which is mostly waiting for the stores.
const readConcurrency = 16

// findEach merges what find finds for each script.
func (f *Finder) findEach(ctx context.Context, selected []int, find func(context.Context, *scriptFinder) error) (*Origin, error) {
	processes := f.Log.ListProcesses()
	var finders []*scriptFinder
	for _, members := range GroupByScript(processes, selected) {
		finders = append(finders, &scriptFinder{Origin: newOrigin(), log: f.Log, processes: processes, members: members})
	}
	err := parallel.RunWithLimit(ctx, len(finders), readConcurrency, func(ctx context.Context, index int) error {
		return find(ctx, finders[index])
	})
	if err != nil {
		return nil, err
	}
	merged := newOrigin()
	for _, finder := range finders {
		merged.Scripts[finder.members[0]], merged.Warnings = finder.script, append(merged.Warnings, finder.Warnings...)
		maps.Copy(merged.Checkpoints, finder.Checkpoints)
		maps.Copy(merged.Skipped, finder.Skipped)
	}
	return merged, nil
}
