package graph

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
)

// Reach bounds one step of a search that widens from the failure. The work of a step does not depend on the size of the run.
type Reach struct {
	// ObservationCount is the number of the script's last requests on keys that are examined.
	ObservationCount int
	// PeriodCount is the number of periods before that of the failure that are decoded, and AccessCount bounds their accesses.
	PeriodCount int
	AccessCount uint64
	// IsComplete marks the last step, to which those bounds do not apply.
	IsComplete bool
}

// CompleteReach is the widest reach.
var CompleteReach = Reach{IsComplete: true}

// ListReaches returns the steps of a search in the recording, the narrowest first. A small recording is read at once.
func (r *Reader) ListReaches() []Reach {
	const maxDirectEventCount = 1_000_000
	if r.countEvents() <= maxDirectEventCount {
		return []Reach{CompleteReach}
	}
	return []Reach{
		{ObservationCount: 4, PeriodCount: 1, AccessCount: 200_000},
		{ObservationCount: 32, PeriodCount: 8, AccessCount: 1_000_000},
		CompleteReach,
	}
}

func (r *Reader) countEvents() (eventCount uint64) {
	for index := range r.Processes {
		eventCount += r.Processes[index].EventCount
	}
	return eventCount
}

// IsSmall reports whether every process of the run can be read.
func (r *Reader) IsSmall() bool { return r.countEvents() <= MaxScanEventCount }

// Window is a range of periods.
type Window struct{ FirstPeriod, LastPeriod int }

// FindWindow returns the periods of reach around the access focus. It includes the next one, in which a lock may be released.
func (r *Reader) FindWindow(focus causal.AccessID, reach Reach) Window {
	if reach.IsComplete || r.Index.CountPeriods() == 1 {
		return Window{0, r.Index.CountPeriods() - 1}
	}
	period, _ := r.Index.LocateEntry(focus)
	return Window{max(period-reach.PeriodCount, 0), min(period+1, r.Index.CountPeriods()-1)}
}

// HasSection reports whether section lies in the window.
func (w Window) HasSection(section causal.Section) bool {
	return w.FirstPeriod <= section.Period && section.Period <= w.LastPeriod
}

// SelectWindow returns a reader that decodes only the requests of window.
func (r *Reader) SelectWindow(window Window) *Reader {
	return &Reader{Analyzer: r.SelectSections(window.HasSection), OnProgress: r.OnProgress}
}

// countAccesses returns the number of accesses that the requests of a process in window span.
func (r *Reader) countAccesses(processIndex int, window Window) (accessCount uint64) {
	for _, section := range r.Index.ListSections(processIndex) {
		if window.HasSection(section) {
			accessCount += min(section.LastAccess, r.Processes[processIndex].AccessCount) - min(section.FirstAccess, section.LastAccess)
		}
	}
	return accessCount
}

// processSelection collects processes within a budget.
type processSelection struct {
	indexes []int
	getCost func(processIndex int) uint64
	budget  uint64
}

// addProcesses adds all of processIndexes if they fit, or if they are the first, and otherwise none.
func (s *processSelection) addProcesses(processIndexes ...int) (isSelected bool) {
	added := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(processIndexes))), func(index int) bool {
		return slices.Contains(s.indexes, index)
	})
	var cost uint64
	for _, index := range added {
		cost += s.getCost(index)
	}
	if cost > s.budget && len(s.indexes) > 0 {
		return false
	}
	s.indexes, s.budget = append(s.indexes, added...), s.budget-min(cost, s.budget)
	return true
}

// selectProcesses returns the processes whose requests may have influenced the observations, which are latest first.
// Those are the ones that inferred edges lead back to, and then the users of each key for as long as all of them fit.
func (r *Reader) selectProcesses(observations []*Request, reach Reach, window Window) ([]int, error) {
	if reach.IsComplete && r.IsSmall() {
		return r.ListProcessIndexes(), nil
	}
	selection := &processSelection{budget: reach.AccessCount, getCost: func(index int) uint64 { return r.countAccesses(index, window) }}
	if reach.IsComplete {
		selection = &processSelection{budget: MaxScanEventCount, getCost: func(index int) uint64 { return r.Processes[index].EventCount }}
	}
	for _, observed := range observations {
		selection.addProcesses(observed.ID.Process)
	}
	err := r.addEdgeSources(selection, observations)
	for _, observed := range observations[:min(len(observations), MaxSpanLength)] {
		if err == nil && !observed.IsFile {
			err = r.addKeyUsers(selection, observed, window)
		}
	}
	slices.Sort(selection.indexes)
	return selection.indexes, err
}

func (r *Reader) addEdgeSources(selection *processSelection, observations []*Request) error {
	const maxFollowedCount, maxVisitCount, maxEdgeCount, maxDistance = 8, 64, 3, 64
	type visit struct {
		id  causal.AccessID
		key string
	}
	var queue []visit
	for _, observed := range observations[:min(len(observations), maxFollowedCount)] {
		queue = append(queue, visit{id: observed.GetAccessID()})
	}
	for index := 0; index < len(queue) && index < maxVisitCount; index++ {
		current := queue[index]
		edges, err := r.ListRecentEdges(current.id, maxDistance, func(edge *causal.Edge) bool {
			return edge.IsInferred() && (edge.To == current.id || edge.Key == current.key)
		})
		if err != nil {
			return err
		}
		for _, edge := range edges[:min(len(edges), maxEdgeCount)] {
			if next := (visit{edge.From, edge.Key}); selection.addProcesses(edge.From.Process) && !slices.Contains(queue, next) {
				queue = append(queue, next)
			}
		}
	}
	return nil
}

// addKeyUsers adds, period by period back from the end of window, the processes that used a footprint of observed or its lock.
func (r *Reader) addKeyUsers(selection *processSelection, observed *Request, window Window) error {
	const maxPeriodCount = 32
	isSelected := func(channelID uint64, footprint *protocol.Operation) bool {
		if channelID != observed.ChannelID || footprint == nil || len(observed.Operations) == 0 {
			return channelID == observed.ChannelID && (observed.IsOpaque || !observed.HasReply())
		}
		return slices.ContainsFunc(observed.Operations[:min(len(observed.Operations), MaxSpanLength)], func(own *Operation) bool {
			return protocol.MayOverlap(&own.Operation, footprint) || len(own.Key) > 0 && bytes.Equal(own.Key, footprint.Key)
		})
	}
	for period := window.LastPeriod; period >= max(window.FirstPeriod, window.LastPeriod-maxPeriodCount); period-- {
		sections, err := r.Index.FindSections(period, isSelected)
		if err != nil {
			return err
		}
		users := make([]int, len(sections))
		for index, section := range sections {
			users[index] = section.Process
		}
		if !selection.addProcesses(users...) {
			// A few of very many long clients would be an arbitrary choice, but the short ones cost little.
			maxCost := selection.budget / uint64(4*len(users))
			selection.addProcesses(slices.DeleteFunc(users, func(index int) bool { return selection.getCost(index) > maxCost })...)
			break
		}
	}
	return nil
}
