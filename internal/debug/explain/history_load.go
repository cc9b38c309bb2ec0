package explain

import (
	"cmp"
	"context"
	"maps"
	"math"
	"path"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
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

// loadHistory returns the requests to the selected peers that name options.Key. A second pass adds those that may have changed
// the same rows or keys under another name, such as an UPDATE with another predicate, and marks them in isIndirect.
func (l *historyLoader) loadHistory(ctx context.Context) (requests []*graph.Request, isIndirect map[traffic.RequestID]bool, err error) {
	var mutex sync.Mutex
	otherWrites, isChangedPath := map[keyScheme]bool{}, map[filePath]bool{}
	requests, err = l.loadLatest(ctx, func(channelID uint64, footprint *protocol.Operation) bool {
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
	}, func(decoded *inspect.DecodedRequest) bool { return l.isSelectedPeer(decoded) && l.isNamed(decoded) })
	footprints, directories := groupAliasedFootprints(requests, l.isSelectedKey, otherWrites), listAncestorPaths(requests, l.isSelectedKey)
	maps.DeleteFunc(directories, func(directory filePath, _ bool) bool { return !isChangedPath[directory] })
	if err != nil || l.options.Key == "" || len(footprints)+len(directories) == 0 {
		return requests, nil, err
	}
	mayChange := func(channelID uint64, write *protocol.Operation, mayMove bool) bool {
		mayOverlap := func(own *graph.Operation) bool { return protocol.MayOverlap(&own.Operation, write) }
		return mayMove && write.Kind.IsMutation() && directories[filePath{channelID, string(write.Key)}] ||
			mayWriteUnnamedKey(write) && slices.ContainsFunc(footprints[getKeyScheme(channelID, write)], mayOverlap)
	}
	isIndirect = map[traffic.RequestID]bool{}
	requests, err = l.loadLatest(ctx, func(channelID uint64, footprint *protocol.Operation) bool {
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

// findSections returns the sections of the periods [first, end) that may name the key, or of which isSelected accepts another footprint.
func (l *historyLoader) findSections(ctx context.Context, first, end int, isSelected causal.KeySelector) ([]causal.Section, error) {
	const concurrency = 32 // the key index of each period costs a round trip
	sections := make([][]causal.Section, end-first)
	err := parallel.RunWithLimit(ctx, len(sections), concurrency, func(_ context.Context, offset int) (err error) {
		var decoded inspect.DecodedRequest
		sections[offset], err = l.Index.FindSections(first+offset, func(channelID uint64, footprint *protocol.Operation) bool {
			if footprint == nil || !l.maySelectChannel(channelID) {
				return l.maySelectChannel(channelID)
			}
			decoded.Operations = append(decoded.Operations[:0], *footprint)
			return isSelected(channelID, footprint) || l.namesKey(&decoded)
		})
		return err
	})
	return slices.DeleteFunc(slices.Concat(sections...), func(section causal.Section) bool {
		_, isClient := slices.BinarySearch(l.clients, section.Process)
		return !isClient
	}), err
}

// loadLatest multiplies the number of periods until it has enough requests. It returns them by process and access.
func (l *historyLoader) loadLatest(
	ctx context.Context, isSelectedFootprint causal.KeySelector, isSelected graph.RequestSelector,
) (requests []*graph.Request, _ error) {
	const growthFactor = 4
	// The order of effects differs a little from that of the sends, so twice the limit are ordered.
	limit, periodCount := 2*min(l.options.Limit, math.MaxInt32), l.Index.CountPeriods()
	isListed := map[causal.Section]bool{}
	for end, count := periodCount, 1; end > 0 && (limit == 0 || len(requests) < limit); {
		first := max(periodCount-count, 0)
		if limit == 0 {
			first = 0
		}
		sections, err := l.findSections(ctx, first, end, isSelectedFootprint)
		if err != nil {
			return nil, err
		}
		hasNewSection := map[int]bool{}
		for _, section := range sections {
			isListed[section], hasNewSection[section.Process] = true, true
		}
		// A process is loaded again with all its sections, since the exit status of a command may be in a later one.
		reader := New(l.SelectSections(func(section causal.Section) bool { return isListed[section] }))
		loaded, err := reader.LoadLatestRequests(ctx, slices.Sorted(maps.Keys(hasNewSection)), limit, isSelected)
		if err != nil {
			return nil, err
		}
		requests = append(slices.DeleteFunc(requests, func(known *graph.Request) bool { return hasNewSection[known.ID.Process] }), loaded...)
		// At the rate so far, the limit needs that many periods.
		end, count = first, max(min(growthFactor*count, 2*count*limit/max(len(requests), 1)), count+1)
	}
	return selectLatest(requests, limit), nil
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
