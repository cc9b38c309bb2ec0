package causal_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

const (
	storeAddress = "10.0.0.100:6379"
	storeSocket  = 3
	okReply      = "+OK\r\n"
	absentReply  = "$-1\r\n"
	testRun      = "run"
)

func openIndex(t testing.TB, log event.Log, config infer.Config) *causal.Index {
	t.Helper()
	return openIndexWithOptions(t, log, causal.Options{Config: config, Runs: []string{testRun}, WindowEventCount: *windowEventCount})
}

func openIndexWithOptions(t testing.TB, log event.Log, options causal.Options) *causal.Index {
	t.Helper()
	index, err := causal.Open(t.Context(), transientLog{log}, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = index.Close() })
	return index
}

// transientLog overwrites each batch when the next one is read, as a recording may.
type transientLog struct{ event.Log }

func (l transientLog) OpenTransientEvents(ctx context.Context, process int) (event.Reader, error) {
	reader, err := l.OpenEvents(ctx, process)
	return &transientReader{Reader: reader}, err
}

type transientReader struct {
	event.Reader
	batch []event.Event
}

func (r *transientReader) ReadBatch() ([]event.Event, error) {
	for index := range r.batch {
		clear(r.batch[index].Buffers)
	}
	clear(r.batch)
	batch, err := r.Reader.ReadBatch()
	r.batch = r.batch[:0]
	for index := range batch {
		r.batch = append(r.batch, batch[index].Clone())
	}
	return r.batch, err
}

func listEdges(t testing.TB, index *causal.Index) []causal.Edge {
	t.Helper()
	var edges []causal.Edge
	for edge, err := range index.ReadEdges() {
		if err != nil {
			t.Fatal(err)
		}
		edges = append(edges, edge)
	}
	return edges
}

func readAllEvents(t *testing.T, log event.Log, process int) []event.Event {
	t.Helper()
	reader, err := log.OpenEvents(t.Context(), process)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	var events []event.Event
	for batch, err := reader.ReadBatch(); err == nil; batch, err = reader.ReadBatch() {
		events = append(events, batch...)
	}
	return events
}

var windowEventCount = flag.Int("window", 0, "WindowEventCount of the indexes that the tests build")

// scenario is a log in which a test gives names to accesses.
type scenario struct {
	*eventtest.Log
	config infer.Config
	// hasUnseenConflicts makes describeEdges include the edges that order a database's requests whatever their footprints.
	hasUnseenConflicts bool
	// hasListenEdges makes it include those from a listen to a connect, which every recorded connection has.
	hasListenEdges bool
	// hasPeerOrder makes it and findEdge include those that keep a failure or an unknown request in its recorded order.
	// Otherwise it compares them with peerOrderPath.
	hasPeerOrder bool
	names        map[string]string // by PROCESS:NUMBER
	portCount    int
}

func newScenario() *scenario { return &scenario{Log: eventtest.NewLog(), names: map[string]string{}} }

// nameAccess names the last access of process.
func (s *scenario) nameAccess(name string, process *eventtest.Process) {
	s.names[process.FormatLastAccess()] = name
}

// client is a script that is connected to a hidden component.
type client struct {
	*eventtest.Process
	scenario *scenario
}

func (s *scenario) addClient(name, host, peer string) client {
	added := client{s.AddScript(name, host), s}
	added.connectTo(peer)
	return added
}

// addClients returns scripts on one host that are connected to the store.
func (s *scenario) addClients() (p, q, r client) {
	return s.addClient("p", "10.0.0.1", storeAddress), s.addClient("q", "10.0.0.1", storeAddress), s.addClient("r", "10.0.0.1", storeAddress)
}

func (c client) connectTo(peer string) {
	c.scenario.portCount++
	c.ConnectSocket(storeSocket, fmt.Sprintf("%s:%d", c.Script.Host, 40000+c.scenario.portCount), peer)
}

// addExchange adds a send at start and, unless reply is empty, a receive at end, in milliseconds.
func (c client) addExchange(name string, start, end int, request, reply string) {
	const epoch = time.Second // after the connects
	c.SetTime(epoch+time.Duration(start)*time.Millisecond).SendPayload(storeSocket, request)
	c.scenario.nameAccess(name, c.Process)
	if reply != "" {
		c.SetTime(epoch+time.Duration(end)*time.Millisecond).ReceivePayload(storeSocket, reply)
	}
}

func (c client) addCommand(name string, start, end int, command, reply string) {
	c.addExchange(name, start, end, encodeCommands(command), reply)
}

// encodeCommands encodes commands that are separated by semicolons.
func encodeCommands(commands string) string {
	var encoded strings.Builder
	for command := range strings.SplitSeq(commands, ";") {
		words := strings.Fields(command)
		fmt.Fprintf(&encoded, "*%d\r\n", len(words))
		for _, word := range words {
			encoded.WriteString(encodeBulk(word))
		}
	}
	return encoded.String()
}

func encodeBulk(value string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(value), value) }

// describeEdges returns the sorted edges as "FROM -> TO RULE CONFIDENCE".
func (s *scenario) describeEdges(t *testing.T) []string {
	t.Helper()
	getName := func(id causal.AccessID) string {
		text := id.Format(s.ListProcesses())
		if name, isNamed := s.names[text]; isNamed {
			return name
		}
		return text
	}
	var lines, peerOrderLines []string
	index := openIndex(t, s.Log, s.config)
	requireVersionedIndex(t, index)
	for _, edge := range listEdges(t, index) {
		if edge.Rule == infer.RuleUnseenConflict && !s.hasUnseenConflicts || edge.Rule == infer.RuleListenConnect && !s.hasListenEdges {
			continue
		}
		line := fmt.Sprintf("%s -> %s %s %s", getName(edge.From), getName(edge.To), edge.Rule, edge.Confidence)
		if edge.IsRejected {
			line += " rejected"
		}
		if edge.Rule == infer.RulePeerOrder && !s.hasPeerOrder {
			peerOrderLines = append(peerOrderLines, line)
		} else {
			lines = append(lines, line)
		}
	}
	requirePeerOrder(t, peerOrderLines)
	slices.Sort(lines)
	return lines
}

func (s *scenario) requireEdges(t *testing.T, expected ...string) {
	t.Helper()
	slices.Sort(expected)
	if actual := s.describeEdges(t); !slices.Equal(actual, expected) {
		t.Errorf("edges:\n  %s\nexpected:\n  %s", strings.Join(actual, "\n  "), strings.Join(expected, "\n  "))
	}
}

// findEdge returns the first edge between two named accesses.
func (s *scenario) findEdge(t *testing.T, from, to string) causal.Edge {
	t.Helper()
	for _, edge := range listEdges(t, openIndex(t, s.Log, s.config)) {
		if s.names[edge.From.Format(s.ListProcesses())] == from && s.names[edge.To.Format(s.ListProcesses())] == to && (edge.Rule != infer.RulePeerOrder || s.hasPeerOrder) {
			return edge
		}
	}
	t.Fatalf("no edge from %s to %s among %q", from, to, s.describeEdges(t))
	return causal.Edge{}
}
