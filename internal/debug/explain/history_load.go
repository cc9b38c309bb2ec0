package explain

import (
	"cmp"
	"context"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// historyLoader loads the latest requests of a history. It asks the key index from the last period backward, and decodes only
// the sections that have a selected request.
type historyLoader struct {
	*Explainer
	options HistoryOptions
	// clients are ascending. isSelectedChannel is nil for all channels.
	clients           []int
	isSelectedChannel map[uint64]bool
	isSelectedKey     func(string) bool
	// noteRequest takes each decoded request.
	noteRequest func(*inspect.DecodedRequest)
}

// operationSelector takes a request of which it may use only the operations. It is called concurrently.
type operationSelector func(channelID uint64, decoded *inspect.DecodedRequest) bool

func (l *historyLoader) isNamed(decoded *inspect.DecodedRequest) bool {
	return l.options.Key == "" || decoded.FindOperation(l.isSelectedKey) != nil || decoded.ChangesRangeOf(l.options.Key)
}

// loadHistory returns the requests to the selected peers that name options.Key. A second pass adds those that may have changed
// the same rows or keys under another name, such as an UPDATE with another predicate, and marks them in isIndirect.
func (l *historyLoader) loadHistory(ctx context.Context) (requests []*graph.Request, isIndirect map[traffic.RequestID]bool, err error) {
	var mutex sync.Mutex
	otherWrites := map[keyScheme]bool{}
	requests, err = l.loadLatest(ctx, func(channelID uint64, decoded *inspect.DecodedRequest) bool {
		isNamed := l.isNamed(decoded)
		if !isNamed && decoded.Request == nil && len(decoded.Operations) > 0 && mayWriteUnnamedKey(&decoded.Operations[0]) {
			mutex.Lock()
			defer mutex.Unlock()
			otherWrites[getKeyScheme(channelID, &decoded.Operations[0])] = true
		}
		return isNamed
	})
	footprints := groupAliasedFootprints(requests, l.isSelectedKey, otherWrites)
	if err != nil || len(footprints) == 0 {
		return requests, nil, err
	}
	isIndirect = map[traffic.RequestID]bool{}
	requests, err = l.loadLatest(ctx, func(channelID uint64, decoded *inspect.DecodedRequest) bool {
		if l.isNamed(decoded) {
			return true
		}
		mayChange := slices.ContainsFunc(decoded.Operations, func(write protocol.Operation) bool {
			mayOverlap := func(own *graph.Operation) bool { return protocol.MayOverlap(&own.Operation, &write) }
			return mayWriteUnnamedKey(&write) && slices.ContainsFunc(footprints[getKeyScheme(channelID, &write)], mayOverlap)
		})
		if mayChange && decoded.Request != nil {
			mutex.Lock()
			defer mutex.Unlock()
			isIndirect[decoded.ID] = true
		}
		return mayChange
	})
	return requests, isIndirect, err
}

// findSections returns the selected sections of each of the periods [first, end). isSelected gets no Request.
func (l *historyLoader) findSections(ctx context.Context, first, end int, isSelected operationSelector) ([][]causal.Section, error) {
	sections := make([][]causal.Section, end-first)
	return sections, parallel.RunWithLimit(ctx, len(sections), runtime.GOMAXPROCS(0), func(_ context.Context, offset int) (err error) {
		var decoded inspect.DecodedRequest
		sections[offset], err = l.Index.FindSections(first+offset, func(channelID uint64, footprint *protocol.Operation) bool {
			if l.isSelectedChannel != nil && !l.isSelectedChannel[channelID] {
				return false
			} else if footprint == nil {
				return true
			}
			decoded.Operations = append(decoded.Operations[:0], *footprint)
			return isSelected(channelID, &decoded)
		})
		sections[offset] = slices.DeleteFunc(sections[offset], func(section causal.Section) bool {
			_, isClient := slices.BinarySearch(l.clients, section.Process)
			return !isClient
		})
		return err
	})
}

// loadLatest doubles the number of periods until it has enough requests. It returns them by process and access.
func (l *historyLoader) loadLatest(ctx context.Context, isSelected operationSelector) (requests []*graph.Request, _ error) {
	// The order of effects differs a little from that of the sends, so twice the limit are ordered.
	limit := 2 * min(l.options.Limit, math.MaxInt32)
	for end, count := l.Index.CountPeriods(), 1; end > 0 && (limit == 0 || len(requests) < limit); {
		first := max(end-count, 0)
		sections, err := l.findSections(ctx, first, end, isSelected)
		if err != nil {
			return nil, err
		}
		earlier, err := l.loadSections(ctx, slices.Concat(sections...), max(limit-len(requests), 0), isSelected)
		if err != nil {
			return nil, err
		}
		requests, end, count = append(requests, earlier...), first, 2*count
		if len(earlier) > 0 && limit > 0 { // at most as many periods as the rest needs at this rate
			count = min(count, (limit-len(requests))*len(sections)/len(earlier)+1)
		}
	}
	slices.SortFunc(requests, func(first, second *graph.Request) int {
		return cmp.Or(cmp.Compare(first.ID.Process, second.ID.Process), cmp.Compare(first.Access, second.Access),
			cmp.Compare(first.ID.Number, second.ID.Number))
	})
	return requests, nil
}

func (l *historyLoader) loadSections(
	ctx context.Context, sections []causal.Section, limit int, isSelected operationSelector,
) ([]*graph.Request, error) {
	isListed, hasSection := map[causal.Section]bool{}, map[int]bool{}
	for _, section := range sections {
		isListed[section], hasSection[section.Process] = true, true
	}
	reader := New(l.SelectSections(func(section causal.Section) bool { return isListed[section] }))
	return reader.LoadLatestRequests(ctx, slices.Sorted(maps.Keys(hasSection)), limit, func(decoded *inspect.DecodedRequest) bool {
		l.noteRequest(decoded)
		channelID := decoded.Connection.Channel.ID
		return (l.isSelectedChannel == nil || l.isSelectedChannel[channelID]) && isSelected(channelID, decoded)
	})
}
