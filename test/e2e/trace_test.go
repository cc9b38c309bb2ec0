package e2e

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"reprise/testbed/driver"
)

// The checker in this file shares no code with the product. It reads only the
// output of `edges --json` and `replay --trace`, and assumes single-threaded scripts.

type traceLine struct {
	Process string `json:"process"`
	Access  int    `json:"access"`
	Phase   string `json:"phase"`
}

func parseEndpoint(access, phase string) traceLine {
	separator := strings.LastIndexByte(access, ':')
	number, _ := strconv.Atoi(access[separator+1:])
	return traceLine{access[:max(0, separator)], number, phase}
}

// traceVerdict counts the pairs of traced accesses that were compared.
type traceVerdict struct {
	directCount   int
	indirectCount int // ordered through a process that was not replayed
	violations    []string
}

// checkTrace requires entry(from) before exit(to) for every edge that is not
// rejected, and for every path of edges whose inner processes are not in the trace.
// It also requires entry(from) before the gate that the edge names, which may be earlier.
// A request that overtook an earlier one of its own process was sent after exit(to), so that edge must name a gate instead.
func checkTrace(trace []traceLine, edges []driver.Edge) traceVerdict {
	var verdict traceVerdict
	positions, previousLines := map[traceLine]int{}, map[string]traceLine{}
	for position, line := range trace {
		expected := traceLine{line.Process, previousLines[line.Process].Access + 1, "entry"}
		if previous := previousLines[line.Process]; previous.Phase == "entry" {
			expected = traceLine{line.Process, previous.Access, "exit"}
		}
		if line != expected {
			verdict.violations = append(verdict.violations, fmt.Sprintf("line %d is %v, expected %v", position+1, line, expected))
		}
		positions[line], previousLines[line.Process] = position, line
	}
	isReplayed := func(line traceLine) bool { return previousLines[line.Process].Access > 0 }
	requireOrder := func(from, to traceLine) {
		fromPosition, hasFrom := positions[from]
		toPosition, hasTo := positions[to]
		if !hasFrom || !hasTo || fromPosition > toPosition {
			verdict.violations = append(verdict.violations, fmt.Sprintf("%v does not precede %v", from, to))
		}
	}

	edges = slices.DeleteFunc(slices.Clone(edges), func(edge driver.Edge) bool { return edge.IsRejected })
	for _, first := range edges {
		from := parseEndpoint(first.From, "entry")
		if !isReplayed(from) {
			continue
		}
		end := parseEndpoint(first.To, "exit")
		if first.Origin == "inferred" && end.Process == from.Process && end.Access < from.Access {
			end = parseEndpoint(cmp.Or(first.Gate, first.To), cmp.Or(first.GatePhase, "exit"))
		}
		for index, to := range collectReachableExits(end, edges, isReplayed) {
			if !isReplayed(to) {
				continue
			}
			if index == 0 {
				verdict.directCount++
			} else {
				verdict.indirectCount++
			}
			requireOrder(from, to)
		}
		if gate := parseEndpoint(first.Gate, first.GatePhase); isReplayed(gate) {
			requireOrder(from, gate)
		}
	}
	return verdict
}

// collectReachableExits returns start, then every exit that follows it through processes that were not replayed.
func collectReachableExits(start traceLine, edges []driver.Edge, isReplayed func(traceLine) bool) []traceLine {
	exits := []traceLine{start}
	for index := 0; index < len(exits); index++ {
		if isReplayed(exits[index]) {
			continue
		}
		for _, edge := range edges {
			from, to := parseEndpoint(edge.From, "entry"), parseEndpoint(edge.To, "exit")
			if from.Process == exits[index].Process && from.Access > exits[index].Access && !slices.Contains(exits, to) {
				exits = append(exits, to)
			}
		}
	}
	return exits
}

// checkReplay replays the named scripts of run, and checks their output against
// expected and the trace against the run's edges.
func (f fixture) checkReplay(run string, expected map[string]driver.Result, names ...string) traceVerdict {
	f.Helper()
	tracePath := filepath.Join(f.TempDir(), "trace.jsonl")
	flags := []string{"--trace", tracePath}
	if len(names) < len(expected) {
		for _, name := range names {
			flags = append(flags, "-p", name)
		}
	}
	replay := f.replayRun(run, flags...)
	trace, err := driver.DecodeLines[traceLine](f.readFile(tracePath))
	f.requireNoError(err)
	for _, name := range names {
		if err := replay.CheckScript(name, expected[name]); err != nil {
			f.Fatalf("replay of %v in run %s: %v", names, run, err)
		}
		if !slices.Contains(trace, traceLine{name, 1, "entry"}) {
			f.Errorf("the trace of run %s lacks script %s", run, name)
		}
	}
	if index := slices.IndexFunc(trace, func(line traceLine) bool {
		script, _, _ := strings.Cut(line.Process, "/")
		return !slices.Contains(names, script)
	}); index >= 0 {
		f.Errorf("the trace of %v in run %s contains %v", names, run, trace[index])
	}
	verdict := checkTrace(trace, queryRows[driver.Edge](f, "edges", run))
	if len(verdict.violations) > 0 {
		f.Errorf("the trace of %v in run %s has %d violations; the first: %s", names, run, len(verdict.violations), verdict.violations[0])
	}
	return verdict
}

func TestTraceCheckerFindsViolations(t *testing.T) {
	inOrder := []traceLine{{"a", 1, "entry"}, {"b", 1, "entry"}, {"b", 1, "exit"}, {"a", 1, "exit"}}
	reversed := []traceLine{{"b", 1, "entry"}, {"b", 1, "exit"}, {"a", 1, "entry"}, {"a", 1, "exit"}}
	throughRelay := []driver.Edge{{From: "a:1", To: "relay:4"}, {From: "relay:5", To: "b:1"}}
	for name, test := range map[string]struct {
		trace                  []traceLine
		edges                  []driver.Edge
		expectedViolationCount int
	}{
		"honored edge":         {inOrder, []driver.Edge{{From: "a:1", To: "b:1"}}, 0},
		"violated edge":        {reversed, []driver.Edge{{From: "a:1", To: "b:1"}}, 1},
		"violated gate":        {inOrder, []driver.Edge{{From: "b:1", To: "a:1", Gate: "a:1", GatePhase: "entry"}}, 1},
		"rejected edge":        {reversed, []driver.Edge{{From: "a:1", To: "b:1", IsRejected: true}}, 0},
		"missing access":       {inOrder, []driver.Edge{{From: "a:1", To: "b:2"}}, 1},
		"honored path":         {inOrder, throughRelay, 0},
		"violated path":        {reversed, throughRelay, 1},
		"send before receive":  {reversed, []driver.Edge{{From: "a:1", To: "relay:5"}, {From: "relay:4", To: "b:1"}}, 0},
		"skipped first access": {[]traceLine{{"a", 2, "entry"}}, nil, 1},
	} {
		if violations := checkTrace(test.trace, test.edges).violations; len(violations) != test.expectedViolationCount {
			t.Errorf("%s: got violations %q, expected %d", name, violations, test.expectedViolationCount)
		}
	}
}
