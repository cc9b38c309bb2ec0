package ordercheck

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"reprise/testbed/driver"
)

const (
	logPrefix = "done "
	// threadedPrefix starts the name of a script whose threads are separate actors.
	threadedPrefix = "threads"
	keyTable       = "keys"
)

var sendCalls = []string{"write", "writev", "sendto", "sendmsg"}

// dumpRow is a line of `dump --json`.
type dumpRow struct {
	driver.DumpRow
	Thread int       `json:"thread"`
	Result int       `json:"result"`
	Time   time.Time `json:"time"`
}

// logEntry is a line that a script prints after an operation. It describes the requests since the last one.
type logEntry struct {
	Kind     string
	Reads    []Selector
	Assigns  []string
	Observed []Observation                               // by the last request
	Values   map[string]string                           // that the last request wrote to keys
	Commands []struct{ Reads, Writes, Deletes []string } // the keys of each of the last requests to a key-value store
}

// stream is the sending half of a recorded connection.
type stream struct {
	digest  hash.Hash
	size    int64
	isHTTP2 bool
}

// step is a send or a log entry.
type step struct {
	access      Access
	time        time.Time
	stream      *stream
	first, last int64 // byte offsets
	entry       *logEntry
}

type actorName struct {
	script string
	thread int
}

type streamName struct {
	process string
	thread  int
	peer    string
}

// dumpReader collects the steps of each actor.
type dumpReader struct {
	addresses []string
	streams   map[streamName]*stream
	steps     map[actorName][]step
	lastTimes map[string]time.Time // by process
}

func (d *dumpReader) addRow(row dumpRow) error {
	if row.Gap != "" {
		return nil // Sends that a gap hides make the connection's hash differ.
	}
	// The steps are sorted by these times, which come from the wall clock and so can decrease.
	if last := d.lastTimes[row.Process]; row.Time.Before(last) {
		row.Time = last
	}
	d.lastTimes[row.Process] = row.Time
	script, _, _ := strings.Cut(row.Process, "/")
	if !strings.HasPrefix(script, threadedPrefix) {
		row.Thread = 0
	}
	actor, access := actorName{script, row.Thread}, Access{row.Process, row.Access}
	name := streamName{row.Process, row.Thread, row.Peer}
	isService := slices.Contains(d.addresses, row.Peer)
	switch {
	case isService && row.Call == "connect":
		d.streams[name] = &stream{digest: sha256.New()}
	case isService && slices.Contains(sendCalls, row.Call) && row.Result > 0:
		current := d.streams[name]
		if current == nil || len(row.Payload) < row.Result {
			return fmt.Errorf("send %s has no connect or a partial payload", row.GetAccessName())
		}
		current.digest.Write(row.Payload[:row.Result])
		if current.size == 0 {
			row.Payload, current.isHTTP2 = bytes.CutPrefix(row.Payload, []byte(http2.ClientPreface))
		}
		if !current.isHTTP2 || hasRequestFrame(row.Payload) {
			d.steps[actor] = append(d.steps[actor], step{access: access, time: row.Time, stream: current, first: current.size, last: current.size + int64(row.Result)})
		}
		current.size += int64(row.Result)
	case row.Call == "write" && !isService && bytes.HasPrefix(row.Payload, []byte(logPrefix)):
		entry := &logEntry{}
		d.steps[actor] = append(d.steps[actor], step{access: access, time: row.Time, entry: entry})
		return json.Unmarshal(row.Payload[len(logPrefix):], entry)
	}
	return nil
}

// hasRequestFrame reports whether an HTTP/2 send is more than settings, pings and flow control.
func hasRequestFrame(payload []byte) bool {
	for frames := bytes.NewBuffer(payload); ; {
		header, err := http2.ReadFrameHeader(frames)
		if err != nil || header.Type == http2.FrameHeaders || header.Type == http2.FrameData {
			return err == nil
		}
		frames.Next(int(header.Length))
	}
}

// buildRequests joins the recorded sends with the exchanges that the proxies saw.
func (d *dumpReader) buildRequests(connections []*connection) (requests []Request, actorCount int, err error) {
	remaining := map[string][]*exchange{}
	for _, client := range connections {
		remaining[string(client.digest.Sum(nil))] = client.exchanges
	}
	streams := map[*stream][]*exchange{}
	actors := map[actorName][]*exchange{}
	for actor, steps := range d.steps {
		slices.SortStableFunc(steps, func(a, b step) int { return a.time.Compare(b.time) }) // merges a script with its children
		var pending []*exchange
		for _, step := range steps {
			if step.entry != nil {
				if len(pending) < max(len(step.entry.Commands), len(step.entry.Observed)) {
					return nil, 0, fmt.Errorf("%v logs %d commands after %d requests", step.access, len(step.entry.Commands), len(pending))
				}
				step.entry.applyTo(pending, step.access)
				actors[actor], pending = append(actors[actor], pending...), nil
				continue
			}
			exchanges, isKnown := streams[step.stream]
			if !isKnown {
				if exchanges, isKnown = remaining[string(step.stream.digest.Sum(nil))]; !isKnown {
					return nil, 0, fmt.Errorf("no proxy received the %d bytes of the connection of %v", step.stream.size, step.access)
				}
			}
			for len(exchanges) > 0 && exchanges[0].endOffset <= step.first {
				exchanges = exchanges[1:]
			}
			for _, next := range exchanges {
				if next.Sends = append(next.Sends, step.access); len(next.Sends) == 1 {
					pending = append(pending, next)
				}
				if next.endOffset >= step.last || step.stream.isHTTP2 { // Control frames may follow the request.
					break
				}
			}
			streams[step.stream] = exchanges
		}
	}
	names := slices.SortedFunc(maps.Keys(actors), func(a, b actorName) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	for actor, name := range names {
		for _, entry := range actors[name] {
			entry.Actor = actor
			requests = append(requests, entry.Request)
		}
	}
	return requests, len(names), nil
}

// applyTo completes exchanges with what the script knows about them.
func (l *logEntry) applyTo(exchanges []*exchange, completion Access) {
	for _, observed := range l.Observed {
		last := exchanges[len(exchanges)-1]
		observed.Interval = last.view
		last.Observations = append(last.Observations, observed)
	}
	for index, entry := range exchanges {
		entry.Completion = completion
		if entry.Kind == "" {
			entry.Kind = l.Kind
		}
		selectors := l.Reads
		if index -= len(exchanges) - len(l.Commands); index >= 0 {
			command := l.Commands[index]
			if keys := slices.Concat(command.Reads, command.Deletes); len(keys) > 0 {
				selectors = []Selector{{Table: keyTable, Where: map[string][]string{idColumn: keys}, Columns: []string{allColumns}}}
			}
			for _, key := range command.Writes {
				after := Row{idColumn: key}
				if value, isKnown := l.Values[key]; isKnown {
					after["value"] = value
				}
				entry.Writes = append(entry.Writes, Write{Table: keyTable, ID: key, Before: Row{idColumn: key}, After: after, Tick: entry.Last})
			}
			for _, key := range command.Deletes {
				if slices.Contains(entry.existingKeys, key) {
					entry.Writes = append(entry.Writes, Write{Table: keyTable, ID: key, Before: Row{idColumn: key}, Tick: entry.Last})
				}
			}
		}
		if !entry.isControl {
			entry.addReads(selectors)
		}
		for index := range entry.changes {
			change := &entry.changes[index]
			change.Columns, change.Kind = append(change.Columns, l.Assigns...), entry.Kind
		}
		for index := range entry.Reads {
			if entry.Reads[index].Kind == "" {
				entry.Reads[index].Kind = entry.Kind
			}
		}
		for index := range entry.Writes {
			entry.Writes[index].Kind = entry.Kind
		}
		for _, statement := range entry.committed {
			for _, change := range statement.changes {
				change.Tick = entry.Last
				entry.Writes = append(entry.Writes, change)
				if statement != entry && len(entry.Text) < 2*textLimit {
					entry.Text += fmt.Sprintf(" [%s %s id=%s]", change.Kind, change.Table, change.ID)
				}
			}
		}
	}
}

func (e *exchange) addReads(selectors []Selector) {
	for _, selector := range selectors {
		read := Read{Selector: selector, Interval: e.view, Kind: e.Kind}
		if e.snapshot != nil {
			read.Kind += " in snapshot"
			e.snapshot.Reads = append(e.snapshot.Reads, read)
			if len(e.snapshot.Text) < 3*textLimit {
				e.snapshot.Text += " [snapshot of " + e.Text + "]"
			}
			read.IsFromSnapshot = true
		}
		e.Reads = append(e.Reads, read)
	}
}
