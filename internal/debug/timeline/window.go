// Package timeline returns the accesses of processes by time, at a level of detail that fits a window.
//
// A process is read once into a lane: its marks in chunks, each with a time range and a count
// (lane_build.go). Lanes are cached. A window decodes only the chunks that it overlaps, and for a lane
// with more marks than fit it returns counts for each bin, so its cost does not follow the run's size.
package timeline

import (
	"context"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// Timeline is an Analyzer with the lanes that it has built. It is safe for concurrent use.
type Timeline struct {
	*inspect.Analyzer
	lanes laneCache
	texts textCache
}

// New returns a timeline with no lane built.
func New(analyzer *inspect.Analyzer) *Timeline { return &Timeline{Analyzer: analyzer} }

// WindowOptions select part of the timeline.
type WindowOptions struct {
	Processes  []int
	Start, End time.Time
	// A process with more than MaxMarkCount marks in the window is summarized in BinCount bins.
	MaxMarkCount, BinCount int
	// Pinned are accesses whose marks and edges are returned also in a summarized lane.
	Pinned []causal.AccessID
}

// Window is part of the timeline. Its cost depends on its options, not on the size of the run.
type Window struct {
	Lanes []WindowLane
	// Edges join marks of the lanes.
	Edges []WindowEdge
}

// WindowLane is one process in a window: either all of its Marks, or Bins, ErrorTimes and the pinned Marks.
type WindowLane struct {
	Process int
	Marks   []Mark
	// Bins holds the number of accesses in each equal part of the window.
	Bins       []float32
	ErrorTimes []int64
	Gaps       []WindowGap
}

// WindowGap is the time between the accesses on either side of a gap. End is 0 for a tail.
type WindowGap struct {
	Start, End int64
	Text       string
}

// WindowEdge is an edge with the marks at its ends.
type WindowEdge struct {
	causal.Edge
	FromMark, ToMark Mark
}

// ReadWindow returns the marks, gaps and edges of some processes between two times.
func (t *Timeline) ReadWindow(ctx context.Context, options WindowOptions) (*Window, error) {
	lanes, err := parallel.MapSlice(ctx, options.Processes, func(ctx context.Context, processIndex int) (WindowLane, error) {
		current, err := t.readWindowLane(ctx, processIndex, &options)
		if err == nil && current.Bins != nil {
			current.Marks, err = t.findPinnedMarks(ctx, processIndex, options.Pinned)
		}
		return current, err
	})
	if err != nil {
		return nil, err
	}
	window, marksByProcess := &Window{Lanes: lanes}, map[int][]Mark{}
	for _, current := range lanes {
		marksByProcess[current.Process] = current.Marks
	}
	edges, err := parallel.MapSlice(ctx, options.Processes, func(ctx context.Context, processIndex int) ([]WindowEdge, error) {
		return t.readWindowEdges(ctx, processIndex, marksByProcess)
	})
	window.Edges = slices.Concat(edges...)
	return window, err
}

func (t *Timeline) findPinnedMarks(ctx context.Context, processIndex int, pinned []causal.AccessID) (marks []Mark, err error) {
	for _, id := range pinned {
		if id.Process != processIndex {
			continue
		}
		mark, err := t.FindMark(ctx, id, false)
		if err != nil {
			return nil, err
		}
		if mark != nil && mark.Access == id.Number {
			marks = append(marks, *mark)
		}
	}
	slices.SortFunc(marks, func(first, second Mark) int { return compareMarkAccess(first, second.Access) })
	return marks, nil
}

func (t *Timeline) readWindowLane(ctx context.Context, processIndex int, options *WindowOptions) (WindowLane, error) {
	// Up to this many chunks are decoded for exact bins.
	const maxDecodedChunkCount = 24
	result, start, end := WindowLane{Process: processIndex}, options.Start.UnixNano(), options.End.UnixNano()
	loaded, err := t.GetLane(ctx, processIndex)
	if err != nil {
		return result, err
	}
	if result.Gaps, err = t.locateGaps(ctx, loaded, processIndex, start, end); err != nil {
		return result, err
	}
	chunks, bins := loaded.selectChunks(start, end), timeBins{start, end, make([]float32, options.BinCount)}
	if len(chunks) > max(maxDecodedChunkCount, options.MaxMarkCount/accessesPerChunk+2) {
		for _, chunk := range chunks {
			bins.addCount(chunk.Start, chunk.End, chunk.MarkCount)
			result.ErrorTimes = bins.appendTime(result.ErrorTimes, chunk.ErrorTime)
		}
		result.Bins = bins.counts
		return result, nil
	}
	for _, chunk := range chunks {
		marks, err := chunk.decodeMarks()
		if err != nil {
			return result, err
		}
		result.Marks = append(result.Marks, slices.DeleteFunc(marks, func(mark Mark) bool { return mark.Start > end || max(mark.End, mark.ReplyTime) < start })...)
	}
	if len(result.Marks) > options.MaxMarkCount {
		for _, mark := range result.Marks {
			if bins.addCount(mark.Start, mark.Start, 1); mark.Kind == MarkError {
				result.ErrorTimes = bins.appendTime(result.ErrorTimes, mark.End)
			}
		}
		result.Marks, result.Bins = nil, bins.counts
	}
	return result, nil
}

// timeBins divides a window into equal parts.
type timeBins struct {
	start, end int64
	counts     []float32
}

func (b *timeBins) getIndex(instant int64) int {
	return int(float64(instant-b.start) / float64(b.end-b.start+1) * float64(len(b.counts)))
}

// addCount spreads count evenly from start to end.
func (b *timeBins) addCount(start, end int64, count int) {
	first, last := b.getIndex(start), b.getIndex(end)
	for index := max(first, 0); index <= min(last, len(b.counts)-1); index++ {
		b.counts[index] += float32(count) / float32(last-first+1)
	}
}

// appendTime keeps one time for each bin.
func (b *timeBins) appendTime(times []int64, instant int64) []int64 {
	if instant < b.start || instant > b.end || len(times) > 0 && b.getIndex(times[len(times)-1]) == b.getIndex(instant) {
		return times
	}
	return append(times, instant)
}

// FindTimeSpan is GetTimeSpan, except that a child without events is at the last mark of an ancestor up to its fork.
func (t *Timeline) FindTimeSpan(ctx context.Context, processIndex int) (start, end time.Time, err error) {
	process := &t.Processes[processIndex]
	start, end = t.GetTimeSpan(processIndex)
	if process.Parent == event.NoParent || t.Index.GetSpan(processIndex).LastTime != 0 {
		return start, end, nil
	}
	fork := causal.AccessID{Process: process.Parent, Number: process.ForkAccess}
	gaps := t.Processes[process.Parent].ListGapsExceptPreemptions()
	if fork.Number == 0 && len(gaps) > 0 { // the fork lies in a gap
		fork.Number = gaps[0].FirstAccess
	}
	mark, err := t.FindMark(ctx, fork, true)
	if mark != nil {
		start = time.Unix(0, mark.Start)
	} else if err == nil {
		start, _, err = t.FindTimeSpan(ctx, process.Parent)
	}
	return start, start, err
}

func (t *Timeline) locateGaps(ctx context.Context, loaded *Lane, processIndex int,
	start, end int64,
) ([]WindowGap, error) {
	const maxGapCount = 64
	processStart, _, err := t.FindTimeSpan(ctx, processIndex)
	if err != nil {
		return nil, err
	}
	var gaps []WindowGap
	chunks := loaded.selectChunks(start, end)
	for _, gap := range t.Processes[processIndex].Gaps {
		// Skip, without decoding, a gap that lies more than one chunk away from the window.
		isFar := len(chunks) > 0 && gap.AccessCount != event.UnknownCount &&
			(gap.FirstAccess > chunks[len(chunks)-1].LastAccess+accessesPerChunk || gap.FirstAccess+uint64(gap.AccessCount)+accessesPerChunk < chunks[0].FirstAccess)
		if isFar || gap.IsPreemption() || len(gaps) >= maxGapCount && gap.AccessCount != event.UnknownCount {
			continue
		}
		before, err := loaded.FindMark(max(gap.FirstAccess, 1)-1, true)
		if err != nil {
			return nil, err
		}
		after, err := loaded.FindMark(gap.FirstAccess, false)
		if err != nil {
			return nil, err
		}
		located := WindowGap{Start: processStart.UnixNano(), Text: display.FormatGap(gap)}
		if before != nil {
			located.Start = before.End
		}
		if after != nil {
			located.End = after.Start
		}
		if located.Start <= end && (located.End == 0 || located.End >= start) {
			gaps = append(gaps, located)
		}
	}
	return gaps, nil
}

func (t *Timeline) readWindowEdges(ctx context.Context, processIndex int, marksByProcess map[int][]Mark) ([]WindowEdge, error) {
	// Each edge from before the window costs the decoding of a chunk.
	const maxOutsideCount = 16
	marks := marksByProcess[processIndex]
	if len(marks) == 0 {
		return nil, nil
	}
	var edges []WindowEdge
	outsideCount := 0
	for edge, err := range t.ReadEdgesToAccesses(processIndex, len(marks), func(index int) uint64 { return marks[index].Access }) {
		if err != nil {
			return nil, err
		}
		fromMarks, isShown := marksByProcess[edge.From.Process]
		toIndex, isFound := slices.BinarySearchFunc(marks, edge.To.Number, compareMarkAccess)
		if !isShown || !isFound {
			continue
		}
		if fromIndex, isFound := slices.BinarySearchFunc(fromMarks, edge.From.Number, compareMarkAccess); isFound {
			edges = append(edges, WindowEdge{edge, fromMarks[fromIndex], marks[toIndex]})
		} else if outsideCount++; outsideCount <= maxOutsideCount {
			from, err := t.FindMark(ctx, edge.From, false)
			if err != nil {
				return nil, err
			}
			if from != nil && from.Access == edge.From.Number {
				edges = append(edges, WindowEdge{edge, *from, marks[toIndex]})
			}
		}
	}
	return edges, nil
}

// FindMark returns the first access at or after id that does not load code or, if
// isBackward is true, the last at or before it. It returns nil if there is none.
func (t *Timeline) FindMark(ctx context.Context, id causal.AccessID, isBackward bool) (*Mark, error) {
	loaded, err := t.GetLane(ctx, id.Process)
	if err != nil {
		return nil, err
	}
	return loaded.FindMark(id.Number, isBackward)
}

// AccessDetail describes one access in full.
type AccessDetail struct {
	Location string `json:"location"`
	Text     string `json:"text"`
	// Request is the decoded request that the access sent, if any.
	Request string         `json:"request,omitempty"`
	After   []inspect.Link `json:"after"`
}

// DescribeAccess returns an access with up to payloadLimit bytes of its payload, and the edges that end at it.
func (t *Timeline) DescribeAccess(ctx context.Context, id causal.AccessID, payloadLimit int) (*AccessDetail, error) {
	text, err := t.FormatAccessText(ctx, id, payloadLimit)
	if err != nil {
		return nil, err
	}
	detail := &AccessDetail{Location: t.FormatAccess(id.Process, id.Number), Text: text, After: []inspect.Link{}}
	mark, err := t.FindMark(ctx, id, false)
	if err != nil {
		return nil, err
	}
	if mark != nil && mark.Access == id.Number && mark.ChannelID != 0 {
		detail.Request = mark.Label
	}
	for edge, err := range t.Index.ReadEdgesTo(id.Process, id.Number, id.Number) {
		if err != nil {
			return nil, err
		}
		if !edge.IsRejected {
			detail.After = append(detail.After, t.NewLink(&edge))
		}
	}
	return detail, nil
}
