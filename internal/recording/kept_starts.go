package recording

// This file finds the starts of a reused name that stay with a failure: those that repeat no other, and those that are close to it in time.
// Each of them keeps the runs that overlapped it, so a summary must select them by the same rules as an expiry does.

import (
	"maps"
	"slices"
	"sort"
	"time"

	"reprise/internal/model/event"
)

// MaxNearbyStartDistance is the longest time between a failed start and a repetition that stays with it, for any retention period.
const MaxNearbyStartDistance = time.Hour

// StartTimeline searches the lifetimes of starts.
type StartTimeline struct {
	starts     []Interval
	latestEnds []time.Time // latestEnds[index] is the latest End in starts[:index+1]
}

// NewStartTimeline returns the timeline of starts, which must be sorted by Start.
func NewStartTimeline(starts []Interval) StartTimeline {
	timeline := StartTimeline{starts: starts}
	var latestEnd time.Time
	for _, start := range starts {
		if start.End.After(latestEnd) {
			latestEnd = start.End
		}
		timeline.latestEnds = append(timeline.latestEnds, latestEnd)
	}
	return timeline
}

// findRange returns the smallest half-open range of indexes with all starts within distance of any start that contains script.
func (t StartTimeline) findRange(script Interval, distance time.Duration) (firstIndex, endIndex int) {
	countUntil := func(limit time.Time) int {
		return sort.Search(len(t.starts), func(index int) bool { return t.starts[index].Start.After(limit) })
	}
	if count := countUntil(script.Start); count > 0 && !t.latestEnds[count-1].Before(script.End) {
		script = Interval{t.starts[sort.Search(count, func(index int) bool { return !t.latestEnds[index].Before(script.End) })].Start, t.latestEnds[count-1]}
	}
	return sort.Search(len(t.starts), func(index int) bool { return script.Start.Sub(t.latestEnds[index]) <= distance }), countUntil(script.End.Add(distance))
}

// GetNearbySpan returns the span of the starts within distance of any start that contains script, or script if there are none.
func (t StartTimeline) GetNearbySpan(script Interval, distance time.Duration) Interval {
	if firstIndex, endIndex := t.findRange(script, distance); firstIndex < endIndex {
		return Interval{t.starts[firstIndex].Start, t.latestEnds[endIndex-1]}
	}
	return script
}

// FindRepetitions reports, for each start, whether every result of normalizeKey for its scripts also occurs in another start.
func FindRepetitions(scriptsByStart [][]ScriptKey, normalizeKey func(ScriptKey) ScriptKey) []bool {
	lastIndexes, isRepeated := map[ScriptKey]int{}, map[ScriptKey]bool{}
	for index, scripts := range scriptsByStart {
		for _, key := range scripts {
			key = normalizeKey(key)
			lastIndex, isKnown := lastIndexes[key]
			lastIndexes[key], isRepeated[key] = index, isRepeated[key] || isKnown && lastIndex != index
		}
	}
	isRepetition := slices.Repeat([]bool{true}, len(scriptsByStart))
	for key, index := range lastIndexes {
		isRepetition[index] = isRepetition[index] && isRepeated[key]
	}
	return isRepetition
}

// listStarts returns the lifetime and the scripts of each Start that has events.
func (m *Manifest) listStarts() (lifetimes []Interval, scriptsByStart [][]ScriptKey) {
	scriptsByStream, owners := make([][]*event.Script, len(m.Streams)), event.MapOwners(m.Scripts)
	for _, process := range m.Processes {
		for _, span := range process.Spans {
			scriptsByStream[span.Stream] = append(scriptsByStream[span.Stream], owners[m.Scripts[process.Script].ID])
		}
	}
	for _, streamIndexes := range findComponents(scriptsByStream) {
		var intervals []Interval
		scripts := map[*event.Script]ScriptKey{}
		for _, streamIndex := range streamIndexes {
			for _, script := range slices.Compact(scriptsByStream[streamIndex]) {
				if !script.StartTime.IsZero() {
					scripts[script] = newScriptKey(script)
					intervals = append(intervals, Interval{script.StartTime.UTC(), time.Unix(0, max(script.StartTime.UnixNano(), m.Streams[streamIndex].LastTime)).UTC()})
				}
			}
		}
		if len(scripts) > 0 {
			lifetimes, scriptsByStart = append(lifetimes, computeSpan(intervals)), append(scriptsByStart, slices.Collect(maps.Values(scripts)))
		}
	}
	return lifetimes, scriptsByStart
}

// addKeptStarts sets the fields of summary that describe the starts which stay with its Failures or a mark.
func (m *Manifest) addKeptStarts(summary *Summary) {
	lifetimes, scriptsByStart := m.listStarts()
	if len(lifetimes) == 0 {
		return
	}
	computeSteps := func(normalizeKey func(ScriptKey) ScriptKey) Interval {
		var steps []Interval
		for index, isRepetition := range FindRepetitions(scriptsByStart, normalizeKey) {
			if !isRepetition {
				steps = append(steps, lifetimes[index])
			}
		}
		return computeSpan(steps)
	}
	if summary.HasRepeatedScript {
		summary.Steps, summary.DatedSteps = computeSteps(ScriptKey.GetCommandPattern), computeSteps(func(key ScriptKey) ScriptKey { return key })
	} else { // all starts stay, and the run's lifetime covers those with dated names
		summary.Steps = computeSteps(ScriptKey.GetPattern)
	}
	sortByStart(lifetimes)
	summary.NearbyStarts = listNearbyStarts(lifetimes, summary.Failures)
	summary.UseSpan = lifetimes[len(lifetimes)-1].Start.Sub(slices.MinFunc(lifetimes, func(a, b Interval) int { return a.End.Compare(b.End) }).End)
}

func sortByStart(intervals []Interval) {
	slices.SortStableFunc(intervals, func(a, b Interval) int { return a.Start.Compare(b.Start) })
}

// listNearbyStarts returns those of starts, which are sorted by Start, that may be within MaxNearbyStartDistance of a start with one of failures.
func listNearbyStarts(starts, failures []Interval) (nearby []Interval) {
	timeline, endIndexes := NewStartTimeline(starts), map[int]int{}
	for _, failure := range failures {
		firstIndex, endIndex := timeline.findRange(failure, MaxNearbyStartDistance)
		endIndexes[firstIndex] = max(endIndexes[firstIndex], endIndex)
	}
	endIndex := 0
	for index, start := range starts {
		if endIndex = max(endIndex, endIndexes[index]); index < endIndex {
			nearby = append(nearby, start)
		}
	}
	return nearby
}
