package explain

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/explain/graph"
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
	loader := historyLoader{Explainer: e, options: options, clients: clients, isSelectedKey: inspect.NewKeyMatcher(options.Key)}
	loader.maySelectChannel = func(channelID uint64) bool {
		return len(options.Peers) == 0 || isSelectedChannel[channelID] || !e.IsHidden[channelID]
	}
	loader.isSelectedPeer = func(decoded *inspect.DecodedRequest) bool {
		pairings.addRequest(decoded)
		channel := decoded.Connection.Channel
		return len(options.Peers) == 0 || isSelectedChannel[channel.ID] || !channel.IsFile && !e.IsHidden[channel.ID] &&
			(isSelectedAddress(channel.Name) || isSelectedAddress(decoded.Connection.Endpoint.Address.String()))
	}
	requests, isIndirect, err := loader.loadHistory(ctx)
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
		if current.HasUndoneWrite {
			entries[index].Note = cmp.Or(entries[index].Note, "a write was probably rolled back")
		} else if current.HasDoubtfulWrite() {
			entries[index].Note = cmp.Or(entries[index].Note, "an earlier lock timeout may have rolled back its writes")
		}
		if current.LacksExitStatus && current.Outcome == protocol.OutcomeAcknowledged {
			entries[index].Outcome = protocol.OutcomeUnknown.String()
			entries[index].Note = cmp.Or(entries[index].Note, "its output ended, but no exit status was read")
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
