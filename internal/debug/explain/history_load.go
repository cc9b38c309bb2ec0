package explain

import (
	"cmp"
	"context"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

// historyLoader loads the latest requests of a history. It asks the key index from the last period backward, and decodes only
// the sections that may have a selected request.
type historyLoader struct {
	*Explainer
	options HistoryOptions
	// clients are ascending.
	clients       []int
	isSelectedKey func(string) bool
	// isSelectedPeer takes each decoded request. maySelectChannel is true for the channels of those that it accepts.
	isSelectedPeer   graph.RequestSelector
	maySelectChannel func(channelID uint64) bool
}

// namesKey uses only decoded.Operations.
func (l *historyLoader) namesKey(decoded *inspect.DecodedRequest) bool {
	return l.options.Key == "" || decoded.FindOperation(l.isSelectedKey) != nil || decoded.ChangesRangeOf(l.options.Key)
}

func (l *historyLoader) isNamed(decoded *inspect.DecodedRequest) bool {
	return l.namesKey(decoded) || slices.ContainsFunc(decoded.ListUnlistedOperands(), l.isSelectedKey)
}

// mayNameKey is false only if namesKey is false for every request of the period of summary.
func (l *historyLoader) mayNameKey(summary indexfile.KeySummary) bool {
	isMissing := func(literal string) bool { return !summary.MayHaveText(literal) }
	return !slices.ContainsFunc(inspect.ListKeyLiterals(l.options.Key), isMissing) || summary.MayHaveUnknownKeys() ||
		summary.MayChangeRange() && strings.IndexAny(l.options.Key, "*?") != 0
}

// listPeriods returns the periods from first on whose summaries isSelected accepts, latest first.
func (l *historyLoader) listPeriods(first int, isSelected func(indexfile.KeySummary) bool) (periods []int) {
	for period := l.Index.CountPeriods() - 1; period >= first; period-- {
		if isSelected(l.Index.GetKeySummary(period)) {
			periods = append(periods, period)
		}
	}
	return periods
}

// newAliasTest returns a test that is false only for a period in which no write under another name can have changed a
// selected footprint of requests, or moved one of directories.
func (l *historyLoader) newAliasTest(
	requests []*graph.Request, directories map[filePath]bool,
) func(indexfile.KeySummary) bool {
	namespaces := map[graph.NamespaceID]bool{}
	for _, current := range requests {
		for _, own := range current.Operations {
			if l.isSelectedKey(own.Target) {
				namespaces[graph.NamespaceID{ChannelID: own.ChannelID, Name: string(own.Namespace)}] = true
			}
		}
	}
	return func(summary indexfile.KeySummary) bool {
		for namespace := range namespaces {
			if summary.MayWriteUnnamedKey(namespace.ChannelID, []byte(namespace.Name)) {
				return true
			}
		}
		for directory := range directories {
			if summary.MayHaveText(directory.name) {
				return true
			}
		}
		return false
	}
}

// loadHistory returns the requests to the selected peers that name options.Key. A second pass adds those that may have changed
// the same rows or keys under another name, such as an UPDATE with another predicate, and marks them in isIndirect.
func (l *historyLoader) loadHistory(ctx context.Context) (requests []*graph.Request, isIndirect map[traffic.RequestID]bool, err error) {
	var mutex sync.Mutex
	otherWrites, isChangedPath := map[keyScheme]bool{}, map[filePath]bool{}
	noteWrite := func(channelID uint64, footprint *protocol.Operation) bool {
		if mayWriteUnnamedKey(footprint) {
			mutex.Lock()
			otherWrites[getKeyScheme(channelID, footprint)] = true
			mutex.Unlock()
		}
		if footprint.Kind.IsMutation() && !l.IsHidden[channelID] {
			mutex.Lock()
			isChangedPath[filePath{channelID, string(footprint.Key)}] = true
			mutex.Unlock()
		}
		return false
	}
	requests, firstPeriod, err := l.loadLatest(ctx, l.listPeriods(0, l.mayNameKey), noteWrite,
		func(decoded *inspect.DecodedRequest) bool { return l.isSelectedPeer(decoded) && l.isNamed(decoded) })
	if err != nil || l.options.Key == "" {
		return requests, nil, err
	}
	directories := listAncestorPaths(requests, l.isSelectedKey)
	mayHaveAlias := l.newAliasTest(requests, directories)
	if _, err := l.findSections(ctx, l.listPeriods(firstPeriod, func(summary indexfile.KeySummary) bool {
		return !l.mayNameKey(summary) && mayHaveAlias(summary)
	}), noteWrite); err != nil {
		return nil, nil, err
	}
	footprints := groupAliasedFootprints(requests, l.isSelectedKey, otherWrites)
	maps.DeleteFunc(directories, func(directory filePath, _ bool) bool { return !isChangedPath[directory] })
	if len(footprints)+len(directories) == 0 {
		return requests, nil, nil
	}
	mayChange := func(channelID uint64, write *protocol.Operation, mayMove bool) bool {
		mayOverlap := func(own *graph.Operation) bool { return protocol.MayOverlap(&own.Operation, write) }
		return mayMove && write.Kind.IsMutation() && directories[filePath{channelID, string(write.Key)}] ||
			mayWriteUnnamedKey(write) && slices.ContainsFunc(footprints[getKeyScheme(channelID, write)], mayOverlap)
	}
	isIndirect = map[traffic.RequestID]bool{}
	periods := l.listPeriods(0, func(summary indexfile.KeySummary) bool {
		return l.mayNameKey(summary) || mayHaveAlias(summary)
	})
	requests, _, err = l.loadLatest(ctx, periods, func(channelID uint64, footprint *protocol.Operation) bool {
		return mayChange(channelID, footprint, true)
	}, func(decoded *inspect.DecodedRequest) bool {
		if isSelectedPeer := l.isSelectedPeer(decoded); l.isNamed(decoded) {
			return isSelectedPeer
		} else if !slices.ContainsFunc(listPossibleWrites(decoded), func(write protocol.Operation) bool {
			return mayChange(decoded.Connection.Channel.ID, &write, mayMovePaths(decoded))
		}) {
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		isIndirect[decoded.ID] = true
		return true
	})
	return requests, isIndirect, err
}

// findSections returns, for each of periods, the sections that may name the key, or of which isSelected accepts another
// footprint.
func (l *historyLoader) findSections(
	ctx context.Context, periods []int, isSelected causal.KeySelector,
) ([][]causal.Section, error) {
	sections, err := l.FindSections(ctx, periods, func() causal.KeySelector {
		var decoded inspect.DecodedRequest
		return func(channelID uint64, footprint *protocol.Operation) bool {
			if footprint == nil || !l.maySelectChannel(channelID) {
				return l.maySelectChannel(channelID)
			}
			decoded.Operations = append(decoded.Operations[:0], *footprint)
			return isSelected(channelID, footprint) || l.namesKey(&decoded)
		}
	})
	for index := range sections {
		sections[index] = slices.DeleteFunc(sections[index], func(section causal.Section) bool {
			_, isClient := slices.BinarySearch(l.clients, section.Process)
			return !isClient
		})
	}
	return sections, err
}

// sectionQueue hands out the selected sections of periods, latest first. Its lookups grow faster than the decoded
// sections do, since a key that is rare would otherwise cost a round trip for every few periods.
type sectionQueue struct {
	*historyLoader
	isSelected causal.KeySelector
	// found has the sections of the first of periods, which have been looked up.
	periods     []int
	found       [][]causal.Section
	lookupCount int
}

// takeSections returns the sections of the next periods, until they span at least budget accesses.
func (q *sectionQueue) takeSections(
	ctx context.Context, budget uint64,
) (taken []causal.Section, size uint64, err error) {
	const growthFactor, maxLookupCount = 8, 256
	for len(q.periods) > 0 && size < budget {
		if len(q.found) == 0 {
			q.lookupCount = min(max(growthFactor*q.lookupCount, 2), maxLookupCount)
			if q.found, err = q.findSections(ctx, q.periods[:min(len(q.periods), q.lookupCount)], q.isSelected); err != nil {
				return nil, 0, err
			}
		}
		for _, section := range q.found[0] {
			lastAccess := min(section.LastAccess, q.Processes[section.Process].AccessCount)
			size += 1 + lastAccess - min(section.FirstAccess, lastAccess)
		}
		taken, q.found, q.periods = append(taken, q.found[0]...), q.found[1:], q.periods[1:]
	}
	return taken, size, nil
}

// loadLatest decodes more and more of periods, which are latest first, until it has enough requests. It returns them by
// process and access, and the first period that it has not excluded.
func (l *historyLoader) loadLatest(
	ctx context.Context, periods []int, isSelectedFootprint causal.KeySelector, isSelected graph.RequestSelector,
) (requests []*graph.Request, firstPeriod int, _ error) {
	const growthFactor, accessesPerRequest = 4, 32
	// The order of effects differs a little from that of the sends, so more than the limit are ordered.
	const maxExtraCount = 256
	limit := min(l.options.Limit, math.MaxInt32) + min(l.options.Limit, maxExtraCount)
	queue := sectionQueue{historyLoader: l, isSelected: isSelectedFootprint, periods: periods}
	budget, decodedSize := cmp.Or(accessesPerRequest*uint64(limit), math.MaxUint64), uint64(0)
	isListed := map[causal.Section]bool{}
	for len(queue.periods) > 0 && (limit == 0 || len(requests) < limit) {
		sections, size, err := queue.takeSections(ctx, budget)
		if err != nil {
			return nil, 0, err
		}
		hasNewSection := map[int]bool{}
		for _, section := range sections {
			isListed[section], hasNewSection[section.Process] = true, true
		}
		// A process is loaded again with all its sections, since the exit status of a command may be in a later one.
		reader := New(l.SelectSections(func(section causal.Section) bool { return isListed[section] }))
		loaded, err := reader.LoadLatestRequests(ctx, slices.Sorted(maps.Keys(hasNewSection)), limit, isSelected)
		if err != nil {
			return nil, 0, err
		}
		requests = append(slices.DeleteFunc(requests, func(known *graph.Request) bool { return hasNewSection[known.ID.Process] }), loaded...)
		// At the rate so far, the limit needs so many times the decoded accesses.
		factor := min(1.25*float64(limit)/float64(max(len(requests), 1)), growthFactor)
		decodedSize += size
		budget = max(uint64(max(factor-1, 0)*float64(decodedSize)), 1)
	}
	if len(queue.periods) > 0 {
		firstPeriod = queue.periods[0] + 1
	}
	return selectLatest(requests, limit), firstPeriod, nil
}

// selectLatest returns the limit requests that were sent last, or all if limit is 0, by process and access.
func selectLatest(requests []*graph.Request, limit int) []*graph.Request {
	if limit > 0 && len(requests) > limit {
		slices.SortStableFunc(requests, func(first, second *graph.Request) int { return first.SendTime.Compare(second.SendTime) })
		requests = requests[len(requests)-limit:]
	}
	slices.SortFunc(requests, func(first, second *graph.Request) int {
		return cmp.Or(cmp.Compare(first.ID.Process, second.ID.Process), cmp.Compare(first.Access, second.Access),
			cmp.Compare(first.ID.Number, second.ID.Number))
	})
	return requests
}

// filePath is a path in the file system of one channel.
type filePath struct {
	channelID uint64
	name      string
}

// mayMovePaths reports whether a call can change the files below its own path: a rename, or a change of a symbolic link.
func mayMovePaths(decoded *inspect.DecodedRequest) bool {
	call := decoded.File.Call
	paths := call.GetEffects().Paths
	return decoded.Connection.Channel.IsFile && decoded.File.Errno == 0 && call != unix.SYS_RMDIR &&
		(call.IsRename() || slices.Contains(paths[:], event.FileText) || slices.Contains(paths[:], event.FileRemove))
}

// listAncestorPaths returns the directories above the selected files of requests.
func listAncestorPaths(requests []*graph.Request, isSelectedKey func(string) bool) map[filePath]bool {
	directories := map[filePath]bool{}
	for _, current := range requests {
		for _, own := range current.Operations {
			if !own.IsFile || !isSelectedKey(own.Target) {
				continue
			}
			for name := path.Dir(string(own.Key)); len(name) > 1; name = path.Dir(name) {
				directories[filePath{own.ChannelID, name}] = true
			}
		}
	}
	return directories
}

// listPossibleWrites includes the operation that was guessed for a refused request.
func listPossibleWrites(decoded *inspect.DecodedRequest) []protocol.Operation {
	if decoded.MayWriteAnyKey() {
		return decoded.ListPossibleWrites()
	}
	return decoded.Operations
}

// keyScheme is a way to name the keys of a namespace. Within one that is not wide, different keys are different state.
type keyScheme struct {
	graph.NamespaceID
	keyColumns string
	isWide     bool
}

func getKeyScheme(channelID uint64, own *protocol.Operation) keyScheme {
	return keyScheme{graph.NamespaceID{ChannelID: channelID, Name: string(own.Namespace),
		IsComponent: own.Extent == protocol.ExtentComponent}, own.KeyColumns, own.IsWide()}
}

// mayWriteUnnamedKey reports whether an operation may change a key that its target does not spell.
func mayWriteUnnamedKey(own *protocol.Operation) bool {
	isData := own.Kind.IsMutation() && own.Kind != protocol.KindSubscribe && own.Kind != protocol.KindUnsubscribe
	return isData && (own.IsWide() || own.KeyColumns != "") && !own.IsIndirect &&
		(!own.IsUncertain || own.Extent != protocol.ExtentDescendants)
}

// groupAliasedFootprints returns, for each scheme of otherWrites, the selected footprints of requests that a write of that scheme may
// overlap.
func groupAliasedFootprints(requests []*graph.Request, isSelectedKey func(string) bool,
	schemes map[keyScheme]bool) map[keyScheme][]*graph.Operation {
	footprints, isSeen := map[keyScheme][]*graph.Operation{}, map[graph.FootprintID]bool{}
	for _, current := range requests {
		for _, own := range current.Operations {
			if len(schemes) == 0 || own.IsWide() || own.IsOpaque || !isSelectedKey(own.Target) || isSeen[own.GetFootprintID()] {
				continue
			}
			isSeen[own.GetFootprintID()] = true
			selected := getKeyScheme(own.ChannelID, &own.Operation)
			for scheme := range schemes {
				if scheme != selected && scheme.ChannelID == selected.ChannelID && (scheme.IsComponent || scheme.Name == selected.Name) {
					footprints[scheme] = append(footprints[scheme], own)
				}
			}
		}
	}
	return footprints
}
