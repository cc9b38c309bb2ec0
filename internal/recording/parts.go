package recording

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/recording/archive"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

// RunSeparator joins the name of a script to that of its run, in a recording that another run's name has opened.
const RunSeparator = "@"

// Part is some scripts of an open recording.
type Part struct {
	Recording *Recording
	// Scripts selects them. Nil selects all.
	Scripts []event.ScriptID
	// KeepsIndexes leaves the other processes in place, without events.
	KeepsIndexes bool
}

// NewScriptPart returns the part with the script id, which is the first of its Scripts, and the steps of that.
// r may be nil.
func (r *Recording) NewScriptPart(id event.ScriptID) Part {
	part := Part{Recording: r, Scripts: []event.ScriptID{id}}
	isOwnStep := func(script event.Script) bool { return script.Caller == id }
	if r == nil || !slices.ContainsFunc(r.manifest.Scripts, isOwnStep) {
		return part
	}
	owners := event.MapOwners(r.manifest.Scripts)
	for index := range r.manifest.Scripts {
		if step := r.manifest.Scripts[index].ID; step != id && owners[step].ID == id {
			part.Scripts = append(part.Scripts, step)
		}
	}
	return part
}

// MaxWholePartEventCount is the size up to which a recording is combined whole with scripts of other runs.
const MaxWholePartEventCount = 2_000_000

// CountEvents returns the number of events of the selected scripts.
func (p Part) CountEvents() (eventCount uint64) {
	for index := range p.Recording.processes {
		if process := &p.Recording.processes[index]; p.Scripts == nil || slices.Contains(p.Scripts, process.Key.Script) {
			eventCount += process.EventCount
		}
	}
	return eventCount
}

type processOrigin struct {
	recording    *Recording
	processIndex int
}

// combinedParts is the archive.Source of a result of CombineParts, and says which recording has the events of each
// process.
type combinedParts struct {
	origins     []processOrigin
	blobSources map[Hash]*Recording
	// partialSources are the recordings of which a part may have omitted scripts.
	partialSources []event.Log
}

func (c *combinedParts) ReadStream(context.Context, int, archive.SegmentVisitor) error {
	return errors.New("scripts of several recordings have no streams of their own")
}

func (c *combinedParts) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	return c.blobSources[Hash(hash)].ReadBlob(ctx, hash)
}

// CombineParts returns one recording of parts, which must stay open until it is closed. It writes nothing to the stores
// and repacks nothing, so its cost does not depend on the scripts that it omits. The processes are in the order of
// parts. Those of all parts but the first plainCount are named NAME@RUN.
func (c *Catalog) CombineParts(parts []Part, plainCount int) (*Recording, error) {
	manifest, combined := &Manifest{Version: manifestVersion}, &combinedParts{blobSources: map[Hash]*Recording{}}
	samples := map[string][]event.ClockSample{}
	for index, part := range parts {
		firstScript := len(manifest.Scripts)
		combined.origins = append(combined.origins, manifest.addPart(part, index >= plainCount)...)
		for _, hash := range part.Recording.manifest.Blobs {
			combined.blobSources[hash] = part.Recording
		}
		if part.omitsScripts() {
			combined.partialSources = append(combined.partialSources, part.Recording)
		} else {
			combined.partialSources = append(combined.partialSources, part.Recording.ListPartialSources()...)
		}
		addClockSamples(samples, part.Recording, manifest.Scripts[firstScript:])
	}
	manifest.Blobs = slices.SortedFunc(maps.Keys(combined.blobSources), compareHashes)
	sealed, err := sealManifest(manifest)
	if err != nil {
		return nil, err
	}
	opened := c.newRecording(&resolved{manifest: sealed, source: combined, runs: listStoredRunsOfParts(parts)})
	opened.parts = combined
	opened.usePack(&pack.Pack{Index: pack.Index{ClockSamples: samples,
		Blocks: make([][]pack.StoredBlock, len(manifest.Processes))}})
	if opened.directory, err = c.cache.LockRecording(opened.ID); err != nil {
		return nil, err
	}
	opened.AddCleanup(func() { // the removal of one of its runs would not find what is derived from it
		_, opened.directory = opened.directory.Close(), nil
		c.cache.RemoveRecording(opened.ID)
	})
	return opened, nil
}

// listStoredRunsOfParts returns the runs that have the checkpoints of parts, or nil if some part is in a file.
func listStoredRunsOfParts(parts []Part) (runs []*quorum.Run) {
	for _, part := range parts {
		if part.Recording.runs == nil {
			return nil
		}
		runs = append(runs, part.Recording.runs...)
	}
	return runs
}

// findOrigin returns the recording that has the events of a process, and the index of the process there.
func (r *Recording) findOrigin(processIndex int) (*Recording, int) {
	if r.parts == nil || processIndex < 0 || processIndex >= len(r.processes) {
		return r, processIndex
	} else if process := &r.processes[processIndex]; process.EventCount == 0 && len(process.Gaps) == 0 {
		return r, processIndex
	}
	origin := r.parts.origins[processIndex]
	return origin.recording.findOrigin(origin.processIndex)
}

func (p Part) omitsScripts() bool {
	return p.Scripts != nil && slices.ContainsFunc(p.Recording.manifest.Scripts, func(script event.Script) bool {
		return !slices.Contains(p.Scripts, script.ID)
	})
}

// ListPartialSources returns the recordings of which r has only some scripts. Their others may identify its secrets.
func (r *Recording) ListPartialSources() []event.Log {
	if r.parts == nil {
		return nil
	}
	return r.parts.partialSources
}

// HasParts reports whether r is a result of CombineParts, which no other command can open by its ID.
func (r *Recording) HasParts() bool { return r.parts != nil }

func addClockSamples(samples map[string][]event.ClockSample, from *Recording, scripts []event.Script) {
	isAdded := map[string]bool{}
	for _, script := range scripts {
		if isAdded[script.BootID] {
			continue
		}
		merged := slices.Concat(samples[script.BootID], from.ListClockSamples(script.BootID))
		slices.SortFunc(merged, func(a, b event.ClockSample) int {
			return cmp.Or(cmp.Compare(a.Monotonic, b.Monotonic), cmp.Compare(a.Reference, b.Reference),
				cmp.Compare(a.Offset, b.Offset))
		})
		samples[script.BootID], isAdded[script.BootID] = slices.Compact(merged), true
	}
}

func mergeSorted[T cmp.Ordered](first, second []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// addPart appends the selected scripts and all streams of part, and returns where each new process comes from.
func (m *Manifest) addPart(part Part, isQualified bool) (origins []processOrigin) {
	from, streamOffset := part.Recording.manifest, len(m.Streams)
	m.Streams, m.Runs = append(m.Streams, from.Streams...), mergeSorted(m.Runs, from.Runs)
	m.Peers, m.Resources = mergeSorted(m.Peers, from.Peers), mergeSorted(m.Resources, from.Resources)
	newIndexes := map[int]int{event.NoParent: event.NoParent}
	for index, process := range from.Processes {
		script := from.Scripts[process.Script]
		if part.Scripts != nil && !slices.Contains(part.Scripts, script.ID) {
			if !part.KeepsIndexes {
				continue
			}
			process.Spans, process.Gaps, process.EventCount, process.AccessCount, process.WaitStatus = nil, nil, 0, 0, 0
		}
		if process.Parent = newIndexes[process.Parent]; process.Parent == event.NoParent {
			process.Script, m.Scripts = len(m.Scripts), append(m.Scripts, script)
		} else {
			process.Script = m.Processes[process.Parent].Script
		}
		if isQualified {
			process.Name = QualifyProcessName(process.Name, script.Run)
		}
		process.Spans = slices.Clone(process.Spans)
		for spanIndex := range process.Spans {
			process.Spans[spanIndex].Stream += streamOffset
		}
		newIndexes[index], m.Processes = len(m.Processes), append(m.Processes, process)
		origins = append(origins, processOrigin{part.Recording, index})
	}
	return origins
}

// QualifyProcessName returns NAME@RUN for a script, and NAME@RUN/1 for its child.
func QualifyProcessName(name, run string) string {
	script, _, _ := strings.Cut(name, "/")
	return script + RunSeparator + escapeRunName(run) + name[len(script):]
}
