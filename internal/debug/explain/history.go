package explain

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// HistoryOptions select requests. Key and Peers are globs, and none matches all.
type HistoryOptions struct {
	Key       string
	Peers     []string
	Processes []int
	// Limit keeps only the last requests. 0 is no limit.
	Limit int
}

// HistoryEntry is one request in the history of a key or peer.
type HistoryEntry struct {
	Process string    `json:"process"`
	Access  uint64    `json:"access"`
	Time    time.Time `json:"time"`
	Channel string    `json:"channel"`
	// Outcome is "acknowledged", "failed" or "unknown".
	Outcome string `json:"outcome"`
	Request string `json:"request"`
	// Pairing is the name of a protocol.Pairing. It is empty for a decoded request, and for one without a reply.
	Pairing string `json:"pairing,omitempty"`
	// After lists the edges from earlier entries.
	After []inspect.Link `json:"after"`
	// Note is the role of the request in an anomaly, such as "stale read".
	Note string `json:"note,omitempty"`
}

// ListHistory returns the selected requests in the order in which they took effect.
func (e *Explainer) ListHistory(ctx context.Context, options HistoryOptions) ([]HistoryEntry, error) {
	e = New(e.IncludeAllRequests())
	isSelectedAddress := func(address string) bool {
		return slices.ContainsFunc(options.Peers, func(peer string) bool { return peer == address || inspect.MatchPeer(peer, address) })
	}
	isSelectedChannel, isSelectedAlias := map[uint64]bool{}, map[string]bool{}
	clients := e.ListClients(func(component *causal.Component) bool {
		isSelectedChannel[component.ChannelID] = isSelectedAddress(component.Name) || slices.ContainsFunc(component.Addresses, isSelectedAddress)
		for _, address := range component.Addresses {
			isSelectedAlias[address] = isSelectedAlias[address] || isSelectedChannel[component.ChannelID]
		}
		return isSelectedChannel[component.ChannelID]
	})
	if len(options.Peers) == 0 || len(clients) == 0 || e.IsSmall() {
		clients = options.Processes // neither the file system nor a recorded script is a component
	} else {
		clients = slices.DeleteFunc(clients,
			func(index int) bool { _, isFound := slices.BinarySearch(options.Processes, index); return !isFound })
	}
	var pairings pairingCollector
	requests, isIndirect, err := e.loadHistory(ctx, clients, options, func(decoded *inspect.DecodedRequest) bool {
		pairings.addRequest(decoded)
		channel := decoded.Connection.Channel
		return len(options.Peers) == 0 || isSelectedChannel[channel.ID] || !channel.IsFile && !e.IsHidden[channel.ID] &&
			(isSelectedAddress(channel.Name) || isSelectedAddress(decoded.Connection.Endpoint.Address.String()))
	})
	if err != nil {
		return nil, err
	}
	loaded, err := e.BuildGraphWithFiles(ctx, requests, 0)
	if err != nil {
		return nil, err
	}
	listed, notes := loaded.Requests, detect.NewDetector(loaded).AnnotateRequests(ctx)
	if options.Limit > 0 {
		listed = listed[max(len(listed)-options.Limit, 0):]
	}
	entries := make([]HistoryEntry, len(listed))
	for index, current := range listed {
		entries[index] = HistoryEntry{Process: e.Processes[current.ID.Process].Name, Access: current.Access, Time: current.SendTime.UTC(),
			Channel: current.Channel, Outcome: current.Outcome.String(), Request: current.FormatSummary(), After: []inspect.Link{},
			Note: notes[current]}
		// PostgreSQL answers the commit of an aborted transaction with ROLLBACK.
		if current.Errno != 0 || current.Transaction.IsAborted && current.Action.HasAny(protocol.ActionCommit) {
			entries[index].Outcome = protocol.OutcomeFailed.String()
		}
		if current.ErrorCount > 0 && current.ErrorCount == current.ResultCount {
			entries[index].Outcome = protocol.OutcomeFailed.String()
		} else if current.ErrorCount > 0 {
			entries[index].Note = cmp.Or(entries[index].Note, fmt.Sprintf("%d of its %d commands failed", current.ErrorCount, current.ResultCount))
		}
		if slices.ContainsFunc(current.Operations, func(own *graph.Operation) bool { return own.MayBeRolledBack }) {
			entries[index].Note = cmp.Or(entries[index].Note, "an earlier lock timeout may have rolled back its writes")
		}
		pairings.completeEntry(&entries[index], current)
		if isIndirect[current.ID] {
			entries[index].Note = cmp.Or(entries[index].Note, "may change it")
		}
		for _, edge := range loaded.EdgesTo[current.ID] {
			entries[index].After = append(entries[index].After, e.NewLink(&edge))
		}
	}
	if err := loaded.GetReadError(ctx); err != nil || options.Key != "" {
		return entries, err
	}
	connects, err := e.ListFailedConnects(ctx, clients)
	connects = slices.DeleteFunc(connects, func(connect *graph.Operation) bool {
		return len(options.Peers) > 0 && !isSelectedAddress(connect.Channel) && !isSelectedAlias[connect.Channel]
	})
	if entries = e.mergeFailedConnects(entries, connects); options.Limit > 0 {
		entries = entries[max(len(entries)-options.Limit, 0):]
	}
	return entries, err
}

// mergeFailedConnects inserts an entry for each of connects, which are in order of time, before the first later one of entries.
func (e *Explainer) mergeFailedConnects(entries []HistoryEntry, connects []*graph.Operation) (merged []HistoryEntry) {
	for _, connect := range connects {
		for len(entries) > 0 && !entries[0].Time.After(connect.SendTime) {
			merged, entries = append(merged, entries[0]), entries[1:]
		}
		merged = append(merged, HistoryEntry{Process: e.Processes[connect.ID.Process].Name, Access: connect.Access,
			Time: connect.SendTime.UTC(), Channel: connect.Channel, Outcome: connect.Outcome.String(), Request: connect.FormatSummary(),
			After: []inspect.Link{}})
	}
	return append(merged, entries...)
}

// loadHistory returns the requests to the selected peers that name options.Key. A second pass adds those that may have changed
// the same rows or keys under another name, such as an UPDATE with another predicate, and marks them in isIndirect.
func (e *Explainer) loadHistory(ctx context.Context, clients []int, options HistoryOptions,
	isSelectedPeer graph.RequestSelector) (requests []*graph.Request, isIndirect map[traffic.RequestID]bool, err error) {
	// The order of effects differs a little from that of the sends, so twice the limit are ordered.
	limit, isSelectedKey := 2*min(options.Limit, math.MaxInt32), inspect.NewKeyMatcher(options.Key)
	isNamed := func(decoded *inspect.DecodedRequest) bool {
		return options.Key == "" || decoded.FindOperation(isSelectedKey) != nil || decoded.ChangesRangeOf(options.Key) ||
			hasUnlistedOperands(decoded) && slices.ContainsFunc(strings.Fields(decoded.GetRawSummary().Sent), isSelectedKey)
	}
	var hasMovedPath atomic.Bool
	otherWrites := make([]map[keyScheme]bool, len(e.Processes))
	requests, err = e.LoadLatestRequests(ctx, clients, limit, func(decoded *inspect.DecodedRequest) bool {
		if !isSelectedPeer(decoded) {
			return false
		} else if isNamed(decoded) {
			return true
		}
		if mayMovePaths(decoded) {
			hasMovedPath.Store(true)
		}
		writes := listPossibleWrites(decoded)
		for index := range writes {
			if write := &writes[index]; mayWriteUnnamedKey(write) {
				if otherWrites[decoded.ID.Process] == nil {
					otherWrites[decoded.ID.Process] = map[keyScheme]bool{}
				}
				otherWrites[decoded.ID.Process][getKeyScheme(decoded.Connection.Channel.ID, write)] = true
			}
		}
		return false
	})
	footprints := groupAliasedFootprints(requests, isSelectedKey, otherWrites)
	directories := map[filePath]bool{}
	if hasMovedPath.Load() {
		directories = listAncestorPaths(requests, isSelectedKey)
	}
	if err != nil || len(footprints)+len(directories) == 0 {
		return requests, nil, err
	}
	var mutex sync.Mutex
	isIndirect = map[traffic.RequestID]bool{}
	requests, err = e.LoadLatestRequests(ctx, clients, limit, func(decoded *inspect.DecodedRequest) bool {
		if isNamed(decoded) {
			return isSelectedPeer(decoded)
		} else if !slices.ContainsFunc(listPossibleWrites(decoded), func(write protocol.Operation) bool {
			if mayMovePaths(decoded) && write.Kind.IsMutation() && directories[filePath{decoded.Connection.Channel.ID, string(write.Key)}] {
				return true
			}
			return mayWriteUnnamedKey(&write) &&
				slices.ContainsFunc(footprints[getKeyScheme(decoded.Connection.Channel.ID, &write)], func(own *graph.Operation) bool {
					return protocol.MayOverlap(&own.Operation, &write)
				})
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

// hasUnlistedOperands reports whether a decoded request may name keys that are in none of its operations.
func hasUnlistedOperands(decoded *inspect.DecodedRequest) bool {
	return decoded.IsOpaque && decoded.IsParsed || !decoded.IsOpaque && decoded.Outcome == protocol.OutcomeFailed && len(decoded.Request.Operations) == 0
}

// listPossibleWrites returns the operations of a request, or a write of every key if its decoder does not know its effects.
func listPossibleWrites(decoded *inspect.DecodedRequest) []protocol.Operation {
	if decoded.HasUnknownEffects || decoded.IsOpaque && !decoded.IsNotification && decoded.Outcome != protocol.OutcomeFailed {
		return []protocol.Operation{{Kind: protocol.KindWrite, Extent: protocol.ExtentComponent, IsUncertain: true}}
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
	otherWrites []map[keyScheme]bool) map[keyScheme][]*graph.Operation {
	schemes, footprints, isSeen := map[keyScheme]bool{}, map[keyScheme][]*graph.Operation{}, map[graph.FootprintID]bool{}
	for _, own := range otherWrites {
		maps.Copy(schemes, own)
	}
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

// WriteHistoryTable writes the entries as a table.
func WriteHistoryTable(output io.Writer, entries []HistoryEntry) error {
	table := display.NewTable(output, "TIME", "ACCESS", "PEER", "OUTCOME", "REQUEST")
	for _, entry := range entries {
		table.AddRow(display.FormatTimeOfDay(entry.Time), fmt.Sprintf("%s:%d", entry.Process, entry.Access), entry.Channel, entry.Outcome,
			graph.AppendNote(graph.AppendNote(entry.Request, entry.Note), pairingNotes[entry.Pairing]))
	}
	if err := table.Flush(); err != nil || !hasAssumedPairing(entries) {
		return err
	}
	_, err := io.WriteString(output, pairingCaveat)
	return err
}
