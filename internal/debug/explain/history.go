package explain

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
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
		return (len(options.Peers) == 0 || isSelectedChannel[request.Connection.Channel.ID]) &&
			(options.Key == "" || request.FindOperation(isSelectedKey) != nil || request.ChangesRangeOf(options.Key))
	})
	if err != nil {
		return nil, err
	}
	if requests, err = e.loadFileContents(ctx, requests); err != nil {
		return nil, err
	}
	graph, err := e.newConflictGraph(ctx, requests)
	if err != nil {
		return nil, err
	}
	listed, notes := graph.requests, graph.annotateRequests(ctx)
	if options.Limit > 0 {
		listed = listed[max(len(listed)-options.Limit, 0):]
	}
	entries := make([]HistoryEntry, len(listed))
	for index, current := range listed {
		entries[index] = HistoryEntry{Process: e.Processes[current.id.Process].Name, Access: current.access, Time: current.sendTime.UTC(),
			Channel: current.channel, Outcome: current.outcome.String(), Request: current.summary, After: []inspect.Link{}, Note: notes[current]}
		for _, edge := range graph.edgesTo[current.id] {
			entries[index].After = append(entries[index].After, e.NewLink(&edge))
		}
	}
	return entries, nil
}

// findAnomaly returns the anomaly on one footprint that an operation completes, or nil. It leaves out
// two reads with a write between them, which is how any value is polled.
func (g *conflictGraph) findAnomaly(ctx context.Context, last *operation) *finding {
	if last.isBookkeeping() || last.isImplicitRead() {
		return nil
	}
	if last.isRejected() {
		if found := g.explainRejection(ctx, last); found != nil && found.isCycle {
			return found
		}
		return nil
	}
	found := cmp.Or(g.findLostLock(last), g.findDuplicateRetry(last), g.findUnknownOutcome(last, ""))
	if found == nil && !last.isOnLock() {
		if found = g.findCycleOnOneFootprint(ctx, last); found == nil || found.kind == NonRepeatableRead || found.kind == PhantomRead {
			return nil
		}
		g.blameBrokenLock(found)
	}
	return found
}

// annotateRequests returns the role of each request that is part of an anomaly.
func (g *conflictGraph) annotateRequests(ctx context.Context) map[*request]string {
	notes := map[*request]string{}
	for _, current := range g.requests {
		for _, own := range slices.Backward(current.operations) {
			if found := g.findAnomaly(ctx, own); found != nil {
				for part, note := range found.notes {
					notes[part] = cmp.Or(notes[part], note)
				}
				break
			}
		}
	}
	return notes
}

// WriteHistoryTable writes the entries as a table.
func WriteHistoryTable(output io.Writer, entries []HistoryEntry) error {
	table := display.NewTable(output, "TIME", "ACCESS", "PEER", "OUTCOME", "REQUEST")
	for _, entry := range entries {
		table.AddRow(display.FormatTimeOfDay(entry.Time), fmt.Sprintf("%s:%d", entry.Process, entry.Access), entry.Channel, entry.Outcome, appendNote(entry.Request, entry.Note))
	}
	return table.Flush()
}
