package graph

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
)

// Reach bounds one step of a search that widens from the failure. The zero value reads the whole run. See journal/widening-search.md.
type Reach struct {
	// ObservationCount, if positive, makes the step a near one. That examines only so many of the last requests of the failing script,
	// and reads nothing outside its periods, so its work does not depend on the length of the run.
	ObservationCount int
	// PeriodCount is the number of periods on either side of the failure in which keys are looked up. 0 stands for all requests.
	PeriodCount int
	// AccessCount is the budget for the sections that the lookups select.
	AccessCount uint64
	// IncludesPeers makes a near step also read the other clients of the last peers, as the last step does.
	IncludesPeers bool
}

// IsNear reports whether a wider step follows.
func (r Reach) IsNear() bool { return r.ObservationCount > 0 }

// ListReaches returns the steps of a search in the recording, the narrowest first. The last one is not near.
func (r *Reader) ListReaches() []Reach {
	const maxDirectEventCount = 1_000_000
	near := []Reach{
		{ObservationCount: 4, PeriodCount: 2, AccessCount: 500_000},
		{ObservationCount: 32, PeriodCount: 8, AccessCount: 1_000_000},
	}
	switch {
	case r.countEvents() <= maxDirectEventCount:
		return []Reach{{}}
	case r.IsSmall():
		return append(near, Reach{})
	default:
		return append(near, Reach{PeriodCount: 256, AccessCount: 4_000_000})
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

func (w Window) hasSection(section causal.Section) bool {
	return w.FirstPeriod <= section.Period && section.Period <= w.LastPeriod
}

func (w Window) extendTo(other Window) Window {
	return Window{min(w.FirstPeriod, other.FirstPeriod), max(w.LastPeriod, other.LastPeriod)}
}

// findPeriod returns the period of an access or, if that lies in a gap, the last one in which its process has a request.
func (r *Reader) findPeriod(id causal.AccessID) int {
	if period, _ := r.Index.LocateEntry(id); period >= 0 {
		return period
	} else if sections := r.Index.ListSections(id.Process); len(sections) > 0 {
		return sections[len(sections)-1].Period
	}
	return r.Index.CountPeriods() - 1
}

// FindWindow returns the periods of reach around the access focus.
func (r *Reader) FindWindow(focus causal.AccessID, reach Reach) Window {
	period, periodCount := r.findPeriod(focus), cmp.Or(reach.PeriodCount, r.Index.CountPeriods())
	return Window{max(period-periodCount, 0), min(period+periodCount, r.Index.CountPeriods()-1)}
}

// FindAccessRange returns the accesses that the requests of a process in window span. first exceeds last if there are none.
func (r *Reader) FindAccessRange(processIndex int, window Window) (first, last uint64) {
	accessCount := r.Processes[processIndex].AccessCount
	first = accessCount + 1
	for _, section := range r.Index.ListSections(processIndex) {
		if window.hasSection(section) {
			first, last = min(first, section.FirstAccess), max(last, min(section.LastAccess, accessCount))
		}
	}
	return first, last
}

// withAnalyzer returns a reader of a view of the same recording.
func (r *Reader) withAnalyzer(analyzer *inspect.Analyzer) *Reader {
	return &Reader{Analyzer: analyzer, OnProgress: r.OnProgress}
}

// SelectWindow returns a reader that decodes only the requests of window, and may omit the records before it.
func (r *Reader) SelectWindow(window Window) *Reader {
	return r.withAnalyzer(r.SelectSections(window.hasSection).SkipEarlierRecords(func(processIndex int) uint64 {
		first, _ := r.FindAccessRange(processIndex, Window{window.FirstPeriod, r.Index.CountPeriods() - 1})
		return first
	}))
}

// sectionSelection has, for each selected process, the consecutive periods in which its requests are decoded.
type sectionSelection struct {
	*Reader
	windows map[int]Window
	// budget is the number of accesses that may still be added.
	budget uint64
}

func (s *sectionSelection) hasSection(section causal.Section) bool {
	window, isSelected := s.windows[section.Process]
	return isSelected && window.hasSection(section)
}

func (s *sectionSelection) countAccesses(processIndex int, window Window) uint64 {
	first, last := s.FindAccessRange(processIndex, window)
	return last + 1 - min(first, last+1)
}

// addProcesses selects window for all of processIndexes. Unless isRequired, it adds none if they exceed the budget.
func (s *sectionSelection) addProcesses(processIndexes []int, window Window, isRequired bool) (isAdded bool) {
	var cost uint64
	extended := make(map[int]Window, len(processIndexes))
	for _, index := range processIndexes {
		if known, isKnown := s.windows[index]; isKnown {
			extended[index] = known.extendTo(window)
			cost += s.countAccesses(index, extended[index]) - s.countAccesses(index, known)
		} else {
			extended[index] = window
			cost += s.countAccesses(index, window)
		}
	}
	if cost > s.budget && !isRequired {
		return false
	}
	maps.Copy(s.windows, extended)
	s.budget -= min(cost, s.budget)
	return true
}

// selectSections returns a reader of the requests that may have influenced the observations, which are latest first, and its processes.
// It selects the observing processes, the users of their keys, and then the processes that inferred edges lead back to.
func (r *Reader) selectSections(ctx context.Context, observations []*Request, focus causal.AccessID, reach Reach,
	limits *SearchLimits) (*Reader, []int, error) {
	if reach.PeriodCount == 0 {
		return r, r.ListProcessIndexes(), nil
	}
	window, selection := r.FindWindow(focus, reach), &sectionSelection{Reader: r, windows: map[int]Window{}}
	for _, observed := range observations {
		selection.windows[observed.ID.Process] = window
		if !reach.IsNear() { // the message may name a request of any period
			selection.windows[observed.ID.Process] = r.FindWindow(focus, Reach{})
		}
	}
	// A busy key uses up its budget within a few periods, so the keys of the last requests have their own.
	var groups [][]*Request
	for start, end := 0, 4; start < len(observations); start, end = end, 8*end {
		groups = append(groups, observations[start:min(end, len(observations))])
	}
	for index, group := range groups {
		selection.budget += reach.AccessCount / uint64(len(groups))
		isComplete, err := selection.addKeyUsers(ctx, group, window, index == 0)
		if err != nil {
			return nil, nil, err
		} else if !isComplete || window != r.FindWindow(focus, Reach{}) {
			limits.AddSearchLimit(limitPeriods)
		}
	}
	var err error
	if !reach.IsNear() {
		selection.budget += reach.AccessCount / 2
		err = selection.addEdgeSources(observations)
	} else if reach.IncludesPeers {
		// A holder may itself wait for any other client of that peer.
		selection.budget, observations = 2*reach.AccessCount, keepNearest(observations, 1)
	}
	if err == nil && (!reach.IsNear() || reach.IncludesPeers) {
		err = selection.addPeerClients(observations)
	}
	return r.withAnalyzer(r.SelectSections(selection.hasSection)), slices.Sorted(maps.Keys(selection.windows)), err
}

// newKeySelector returns a test for the footprints that may overlap those of requests.
func newKeySelector(requests []*Request) causal.KeySelector {
	type channelKey struct {
		channelID uint64
		key       string
	}
	isChannel, namespaces := map[uint64]bool{}, map[channelKey][][]byte{}
	var operations, aliased []*Operation
	for _, current := range requests {
		isChannel[current.ChannelID] = true
		for _, own := range current.Operations {
			if key := (channelKey{own.ChannelID, string(own.Key)}); len(own.Key) > 0 {
				namespaces[key] = append(namespaces[key], own.Namespace)
			}
			if len(operations) < MaxObservationCount {
				operations = append(operations, own)
			}
			if (own.IsWide() || own.KeyColumns != "" || own.IsGuessed) && len(aliased) < 2*MaxSpanLength {
				aliased = append(aliased, own)
			}
		}
	}
	return func(channelID uint64, footprint *protocol.Operation) bool {
		if !isChannel[channelID] || footprint == nil {
			return isChannel[channelID]
		}
		candidates := aliased
		if footprint.IsWide() {
			candidates = operations
		}
		// The namespace of a row's lock ends with that of the row.
		return slices.ContainsFunc(namespaces[channelKey{channelID, string(footprint.Key)}], func(namespace []byte) bool {
			return bytes.HasSuffix(namespace, footprint.Namespace) || bytes.HasSuffix(footprint.Namespace, namespace)
		}) || slices.ContainsFunc(candidates, func(own *Operation) bool {
			if own.IsGuessed { // see MayOverlap
				return own.ChannelID == channelID && len(footprint.Key) > 0 &&
					(bytes.HasPrefix(own.Key, footprint.Key) || bytes.HasPrefix(footprint.Key, own.Key))
			}
			return own.ChannelID == channelID && protocol.MayOverlap(&own.Operation, footprint)
		})
	}
}

// FindSections returns the result of causal.Index.FindSections for each of periods, in one round trip. Each lookup has
// its own result of newSelector.
func (r *Reader) FindSections(
	ctx context.Context, periods []int, newSelector func() causal.KeySelector,
) ([][]causal.Section, error) {
	for _, period := range periods {
		r.Index.PrefetchKeyIndex(period)
	}
	return parallel.MapSlice(ctx, periods, func(_ context.Context, period int) ([]causal.Section, error) {
		return r.Index.FindSections(period, newSelector())
	})
}

// addKeyUsers adds the sections of window that use a key of observations, period by period away from the first of them. It adds all of
// a period or none, so that the history of each key has no hole. isRequired exempts that first period from the budget.
func (s *sectionSelection) addKeyUsers(ctx context.Context, observations []*Request, window Window,
	isRequired bool) (isComplete bool, err error) {
	const firstBatchSize, maxBatchSize = 5, 32 // the lookups of a batch share their round trips
	center := min(max(s.findPeriod(observations[0].GetAccessID()), window.FirstPeriod), window.LastPeriod)
	periods := []int{center}
	for distance := 1; distance <= window.LastPeriod-window.FirstPeriod; distance++ {
		periods = append(periods, center-distance, center+distance)
	}
	periods = slices.DeleteFunc(periods, func(period int) bool { return !window.hasSection(causal.Section{Period: period}) })
	isSelected := newKeySelector(observations)
	for size := firstBatchSize; len(periods) > 0; size = min(2*size, maxBatchSize) {
		batch := periods[:min(size, len(periods))]
		sections, err := s.FindSections(ctx, batch, func() causal.KeySelector { return isSelected })
		if err != nil {
			return false, err
		}
		for index, period := range batch {
			var users []int
			for _, section := range sections[index] {
				users = append(users, section.Process)
			}
			// A period decodes a request at its reply, so the previous one may have the lock under which it was made.
			added := Window{period, period}
			if len(users) <= maxAncestorCount {
				added = Window{max(period-1, window.FirstPeriod), min(period+1, window.LastPeriod)}
			}
			if !s.addProcesses(users, added, isRequired && period == center) {
				return false, nil
			}
		}
		periods = periods[len(batch):]
	}
	return true, nil
}

// addEdgeSources adds the periods around the accesses from which inferred edges lead to the last observations.
func (s *sectionSelection) addEdgeSources(observations []*Request) error {
	const maxFollowedCount, maxVisitCount, maxEdgeCount, maxDistance, periodCount = 8, 64, 3, 64, 2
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
		edges, err := s.ListRecentEdges(current.id, maxDistance, func(edge *causal.Edge) bool {
			return edge.IsInferred() && (edge.To == current.id || edge.Key == current.key)
		})
		if err != nil {
			return err
		}
		for _, edge := range edges[:min(len(edges), maxEdgeCount)] {
			next, window := visit{edge.From, edge.Key}, s.FindWindow(edge.From, Reach{PeriodCount: periodCount})
			if s.addProcesses([]int{edge.From.Process}, window, false) && !slices.Contains(queue, next) {
				queue = append(queue, next)
			}
		}
	}
	return nil
}

// addPeerClients adds the other clients of the peers of the last observations, in the periods around each. A wait may be due to any of them.
func (s *sectionSelection) addPeerClients(observations []*Request) error {
	isAdded := map[uint64]bool{}
	for _, observed := range observations[:min(len(observations), MaxSpanLength)] {
		if observed.IsFile || isAdded[observed.ChannelID] {
			continue
		}
		isAdded[observed.ChannelID] = true
		window := s.FindWindow(observed.GetAccessID(), Reach{PeriodCount: 1})
		var clients []int
		for period := window.FirstPeriod; period <= window.LastPeriod; period++ {
			sections, err := s.Index.FindSections(period,
				func(channelID uint64, _ *protocol.Operation) bool { return channelID == observed.ChannelID })
			if err != nil {
				return err
			}
			for _, section := range sections {
				clients = append(clients, section.Process)
			}
		}
		s.addProcesses(slices.Compact(slices.Sorted(slices.Values(clients))), window, false)
	}
	return nil
}
