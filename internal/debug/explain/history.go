package explain

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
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
	// After lists the edges from earlier entries.
	After []inspect.Link `json:"after"`
	// Note is the role of the request in an anomaly, such as "stale read".
	Note string `json:"note,omitempty"`
}

// ListHistory returns the selected requests in the order in which they took effect.
func (e *Explainer) ListHistory(ctx context.Context, options HistoryOptions) ([]HistoryEntry, error) {
	isSelectedChannel := map[uint64]bool{}
	clients := e.listClients(func(component *causal.Component) bool {
		isSelectedChannel[component.ChannelID] = slices.ContainsFunc(options.Peers, func(peer string) bool {
			isMatch := func(address string) bool { return inspect.MatchPeer(peer, address) }
			return peer == component.Name || isMatch(component.Name) || slices.ContainsFunc(component.Addresses, isMatch)
		})
		return isSelectedChannel[component.ChannelID]
	})
	if len(options.Peers) == 0 {
		clients = options.Processes // the file system is not a component
	} else {
		clients = slices.DeleteFunc(clients, func(index int) bool { _, isFound := slices.BinarySearch(options.Processes, index); return !isFound })
	}
	isSelectedKey := inspect.NewKeyMatcher(options.Key)
	// The order of effects differs a little from that of the sends, so twice the limit are ordered.
	requests, err := e.loadLatestRequests(ctx, clients, 2*min(options.Limit, math.MaxInt32), func(request *inspect.DecodedRequest) bool {
		return (len(options.Peers) == 0 || isSelectedChannel[request.Connection.Channel.ID]) && (options.Key == "" || request.FindOperation(isSelectedKey) != nil)
	})
	if err != nil {
		return nil, err
	}
	order, err := e.orderRequests(ctx, requests)
	if err != nil {
		return nil, err
	}
	if options.Limit > 0 {
		order.requests = order.requests[max(len(order.requests)-options.Limit, 0):]
	}
	notes, err := e.annotateRequests(ctx, order)
	entries := make([]HistoryEntry, len(order.requests))
	for index, request := range order.requests {
		entries[index] = HistoryEntry{Process: e.Processes[request.ID.Process].Name, Access: request.Access, Time: request.SendTime.UTC(),
			Channel: request.Channel, Outcome: request.Outcome.String(), Request: request.Summary, After: []inspect.Link{}, Note: notes[request]}
		for _, edge := range order.edgesTo[request.ID] {
			entries[index].After = append(entries[index].After, e.NewLink(&edge))
		}
	}
	return entries, err
}

// groupByKey splits an order into one for each key. A key and its copies under a prefix
// share the group of the shortest of them.
func groupByKey(order *requestOrder) map[string]*requestOrder {
	groups := map[string]*requestOrder{}
	for _, request := range order.requests {
		for _, operation := range request.Operations {
			groups[operation.Key] = nil
		}
	}
	for _, request := range order.requests {
		for _, operation := range request.Operations {
			key := operation.Key
			for offset := range len(operation.Key) {
				if suffix := operation.Key[offset:]; offset > 0 && inspect.IsRelatedKey(operation.Key, suffix) {
					if _, isKey := groups[suffix]; isKey {
						key = suffix
					}
				}
			}
			if groups[key] == nil {
				groups[key] = &requestOrder{edgesTo: order.edgesTo}
			}
			if group := groups[key]; len(group.requests) == 0 || group.requests[len(group.requests)-1] != request {
				group.requests = append(group.requests, request)
			}
		}
	}
	for key, group := range groups {
		if group == nil {
			delete(groups, key)
		}
	}
	return groups
}

// annotateRequests returns the role of each request that is part of an anomaly.
func (e *Explainer) annotateRequests(ctx context.Context, order *requestOrder) (map[*Request]string, error) {
	notes, recorded := map[*Request]string{}, e.Index.NewRecordedOrder()
	groups, indexes := groupByKey(order), map[*Request]int{}
	for index, request := range order.requests {
		indexes[request] = index
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		group := groups[key]
		if whole, _, isField := strings.Cut(key, "["); isField && groups[whole] != nil && slices.ContainsFunc(group.requests, (*Request).IsMutation) {
			merged := slices.Concat(group.requests, groups[whole].requests)
			slices.SortFunc(merged, func(first, second *Request) int { return cmp.Compare(indexes[first], indexes[second]) })
			group = &requestOrder{requests: slices.Compact(merged)}
		}
		anomalies, err := e.newKeyHistory(group, key, recorded).listAnomalies(ctx)
		if err != nil {
			return nil, err
		}
		for _, found := range anomalies {
			for request, note := range found.notes {
				if notes[request] == "" {
					notes[request] = note
				}
			}
		}
	}
	return notes, nil
}

// WriteHistoryTable writes the entries as a table.
func WriteHistoryTable(output io.Writer, entries []HistoryEntry) error {
	table := display.NewTable(output, "TIME", "ACCESS", "PEER", "OUTCOME", "REQUEST")
	for _, entry := range entries {
		table.AddRow(display.FormatTimeOfDay(entry.Time), fmt.Sprintf("%s:%d", entry.Process, entry.Access), entry.Channel, entry.Outcome, appendNote(entry.Request, entry.Note))
	}
	return table.Flush()
}
