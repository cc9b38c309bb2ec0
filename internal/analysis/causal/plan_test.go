package causal_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

var caseCount = flag.Int("cases", 300, "number of seeded cases of each property test")

// simulatedThread runs one call at a time, in steps that interleave with other threads.
type simulatedThread struct {
	process *eventtest.Process
	number  uint32
	steps   []func()
}

// randomFleet is a run of threaded scripts that exchange datagrams and share a store.
type randomFleet struct {
	random       *rand.Rand
	log          *eventtest.Log
	store        *modelStore
	inboxes      [][]string
	messageCount int
}

func generateFleet(random *rand.Rand, processCount int) *eventtest.Log {
	return generateThreadedFleet(random, processCount, 2, 40)
}

func generateThreadedFleet(random *rand.Rand, processCount, maxThreadCount, stepsPerProcess int) *eventtest.Log {
	fleet := &randomFleet{random: random, log: eventtest.NewLog(), store: newModelStore(), inboxes: make([][]string, processCount)}
	var threads []*simulatedThread
	for index := range processCount {
		process := fleet.log.AddScript(fmt.Sprint("p", index), "10.0.0.1").BindDatagramSocket(3, fmt.Sprint("10.0.0.1:", 5000+index))
		for number := range uint32(1 + random.IntN(maxThreadCount)) {
			process.ConnectSocket(4+int(number), fmt.Sprint("10.0.0.1:", 40000+len(threads)), storeAddress)
			threads = append(threads, &simulatedThread{process: process, number: number})
		}
	}
	for range stepsPerProcess * processCount {
		thread := threads[random.IntN(len(threads))]
		if thread.process.SetThread(thread.number); len(thread.steps) == 0 {
			thread.steps = fleet.drawCall(thread)
		}
		thread.steps[0]()
		thread.steps = thread.steps[1:]
	}
	return fleet.log
}

func (f *randomFleet) drawCall(thread *simulatedThread) []func() {
	process, socket := thread.process, 4+int(thread.number)
	switch f.random.IntN(8) {
	case 0, 1:
		return []func(){func() {
			target := f.random.IntN(len(f.inboxes))
			f.messageCount++
			f.inboxes[target] = append(f.inboxes[target], fmt.Sprint(f.messageCount))
			process.SendDatagram(3, fmt.Sprint("10.0.0.1:", 5000+target), fmt.Sprint(f.messageCount))
		}}
	case 2:
		return []func(){func() { process.EnterAccess(unix.SYS_READ, nil, 3, 1, 100) }, func() {
			if inbox := &f.inboxes[process.Index]; len(*inbox) == 0 {
				process.ExitAccess(-int(unix.EAGAIN), nil)
			} else {
				process.ExitAccess(len((*inbox)[0]), eventtest.NewBuffers(event.RolePayload, (*inbox)[0]))
				*inbox = (*inbox)[1:]
			}
		}}
	}
	var commands []string
	var reply string
	var effects []func()
	for range 1 + f.random.IntN(4)/2*f.random.IntN(3) { // some are pipelined
		command := fmt.Sprint("GET k", f.random.IntN(2))
		if f.random.IntN(2) == 0 {
			command = fmt.Sprintf("SET k%d v%d", f.random.IntN(2), f.random.IntN(3))
		}
		commands, effects = append(commands, command), append(effects, func() {
			part, _ := f.store.executeCommand(strings.Fields(command))
			reply += part
		})
	}
	request := encodeCommands(strings.Join(commands, ";"))
	return slices.Concat([]func(){
		func() {
			process.EnterAccess(unix.SYS_WRITE, eventtest.NewBuffers(event.RolePayload, request), socket, 1, len(request))
		},
		func() { process.ExitAccess(len(request), nil) },
	}, effects, []func(){func() { process.ReceivePayload(socket, reply) }})
}

// vertex is an Entry, an Exit, or (with phase effectPhase) the effect of a request.
type vertex struct {
	process int
	number  uint64
	phase   causal.Phase
}

const effectPhase = causal.PhaseExit + 1

// graph maps a vertex to its successors. It shares no code with the sweep or the projection.
type graph map[vertex][]vertex

func (g graph) addArc(from, to vertex) { g[from] = append(g[from], to) }

func (g graph) findReachable(start vertex) map[vertex]bool {
	reached := map[vertex]bool{}
	for stack := []vertex{start}; len(stack) > 0; {
		current := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		for _, next := range g[current] {
			if !reached[next] {
				reached[next], stack = true, append(stack, next)
			}
		}
	}
	return reached
}

// checker holds what the edges of one index must imply.
type checker struct {
	t      *testing.T
	events [][]vertex // by process, in event order
	edges  []causal.Edge
	// effects has the arcs between each effect and its send, its reply and its connection.
	effects graph
	times   map[vertex]int64  // of each Entry and Exit
	replies map[vertex]vertex // the Exit that completes the reply, by effect
}

func newChecker(t *testing.T, log event.Log, index *causal.Index) *checker {
	t.Helper()
	c := &checker{t: t, edges: listEdges(t, index), effects: graph{}, times: map[vertex]int64{}, replies: map[vertex]vertex{}}
	for process := range log.ListProcesses() {
		var sequence []vertex
		for _, current := range readAllEvents(t, log, process) {
			if current.Kind == event.KindEntry || current.Kind == event.KindExit {
				sequence = append(sequence, vertex{process, current.Access, causal.Phase(current.Kind - event.KindEntry)})
				c.times[sequence[len(sequence)-1]] = current.Time
			}
		}
		c.events = append(c.events, sequence)
		previous := map[uint32]vertex{}
		if err := index.ReadRequests(t.Context(), process, func(request *traffic.Request) {
			effect := vertex{process, uint64(request.ID.Number), effectPhase}
			c.effects.addArc(vertex{process, request.GetAccess(), causal.PhaseEntry}, effect)
			if request.Reply.IsPresent() {
				c.replies[effect] = vertex{process, request.Reply.Last.Access, causal.PhaseExit}
				c.effects.addArc(effect, c.replies[effect])
			}
			if earlier, hasEarlier := previous[request.Connection.Number]; hasEarlier {
				c.effects.addArc(earlier, effect)
			}
			previous[request.Connection.Number] = effect
		}); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func getEnds(edge *causal.Edge) (from, to vertex) {
	if edge.ToRequest.Number != 0 {
		return vertex{edge.From.Process, uint64(edge.FromRequest.Number), effectPhase}, vertex{edge.To.Process, uint64(edge.ToRequest.Number), effectPhase}
	}
	from, to = vertex{edge.From.Process, edge.From.Number, causal.PhaseEntry}, vertex{edge.To.Process, edge.To.Number, causal.PhaseExit}
	if edge.Rule == infer.RuleSendOrder || edge.Rule == infer.RulePeerOrder {
		to = vertex{edge.To.Process, edge.To.Number, causal.PhaseEntry}
	}
	return from, to
}

func (c *checker) newGraph(edges []causal.Edge) graph {
	built := graph{}
	for from, successors := range c.effects {
		built[from] = slices.Clone(successors)
	}
	for _, sequence := range c.events {
		for position := 1; position < len(sequence); position++ {
			built.addArc(sequence[position-1], sequence[position])
		}
	}
	for _, edge := range edges {
		built.addArc(getEnds(&edge))
		if edge.GateAccess != 0 {
			built.addArc(vertex{edge.From.Process, edge.From.Number, causal.PhaseEntry}, vertex{edge.To.Process, edge.GateAccess, edge.GatePhase})
		}
	}
	return built
}

// getStrength ranks an edge whose direction the times give between likely and proven.
func getStrength(edge *causal.Edge) int {
	if edge.IsTimeOrdered && edge.Confidence < infer.Proven {
		return 2*int(infer.Likely) + 1
	}
	return 2 * int(edge.Confidence)
}

// checkTimeOrders compares IsTimeOrdered, on which checkRejections relies, with the recorded times.
func (c *checker) checkTimeOrders() {
	for _, edge := range c.edges {
		earlier, _ := getEnds(&edge)
		if earlier.phase == effectPhase {
			earlier = c.replies[earlier]
		}
		earlierTime, exists := c.times[earlier]
		laterTime := c.times[vertex{edge.To.Process, edge.To.Number, causal.PhaseEntry}]
		if edge.IsTimeOrdered && (!exists || earlierTime > laterTime) {
			c.t.Fatalf("%+v is marked as ordered by time, but its times are %d and %d", edge, earlierTime, laterTime)
		}
	}
}

// checkRejections requires a real cycle for each rejected edge, in which it is the weakest.
func (c *checker) checkRejections() (rejectedCount int) {
	for _, edge := range c.edges {
		if !edge.IsRejected {
			continue
		}
		rejectedCount++
		members := slices.Clone(edge.Cycle)
		for position, member := range edge.Cycle {
			if getStrength(&member) < getStrength(&edge) || member.To.Process != edge.Cycle[(position+1)%len(members)].From.Process {
				c.t.Fatalf("%+v is not the weakest edge of a closed cycle", edge)
			}
			members[position].GateAccess = 0
			if member.IsTimeOrdered && member.ToRequest.Number != 0 { // the recorded times order its sends too
				members[position].GateAccess, members[position].GatePhase = member.To.Number, causal.PhaseEntry
			}
		}
		if from, _ := getEnds(&edge); !edge.IsInferred() || !c.newGraph(members).findReachable(from)[from] {
			c.t.Fatalf("the cycle of %+v does not exist", edge)
		}
	}
	return rejectedCount
}

// checkLateGates requires that each edge that holds neither the Entry nor the Exit of its send would otherwise close a cycle,
// even if every other gate that may move from an Entry to its Exit did so.
func (c *checker) checkLateGates() (lateCount int) {
	enforced := slices.DeleteFunc(slices.Clone(c.edges), func(edge causal.Edge) bool { return edge.IsRejected })
	for index, edge := range enforced {
		if edge.ToRequest.Number != 0 && !edge.IsTimeOrdered {
			enforced[index].GatePhase = causal.PhaseExit
		}
	}
	required := c.newGraph(enforced)
	for _, edge := range enforced {
		exit := vertex{edge.To.Process, edge.To.Number, causal.PhaseExit}
		if _, hasExit := c.times[exit]; hasExit && edge.GateAccess != edge.To.Number {
			if lateCount++; !required.findReachable(exit)[vertex{edge.From.Process, edge.From.Number, causal.PhaseEntry}] {
				c.t.Fatalf("%+v could hold the exit of its send", edge)
			}
		}
	}
	return lateCount
}

// runPlan executes the gates with a random scheduler and returns the position of each event.
func (c *checker) runPlan(random *rand.Rand, gatePlan *plan.Plan, selected []int) map[vertex]int {
	trace, entered, cursors := map[vertex]int{}, make([]uint64, len(c.events)), make([]int, len(c.events))
	gates := slices.Clone(gatePlan.Gates)
	advanceProcess := func(process int) bool {
		if cursors[process] == len(c.events[process]) {
			return false
		}
		next := c.events[process][cursors[process]]
		for ; len(gates[process]) > 0 && uint64(gates[process][0].Access) == next.number && gates[process][0].Phase == next.phase; gates[process] = gates[process][1:] {
			if gate := gates[process][0]; entered[gate.Process] < uint64(gate.EnteredAccess) {
				return false
			}
		}
		trace[next], entered[process] = len(trace), max(entered[process], next.number)
		cursors[process]++
		return true
	}
	// Each process runs as far ahead as its gates allow, which exposes a missing gate.
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for _, position := range random.Perm(len(selected)) {
			for advanceProcess(selected[position]) {
				hasAdvanced = true
			}
		}
	}
	for _, process := range selected {
		if cursors[process] < len(c.events[process]) || len(gates[process]) > 0 {
			c.t.Fatalf("process %d stalled at event %d with the gates %+v", process, cursors[process], gates[process])
		}
	}
	return trace
}

func (c *checker) checkPlan(random *rand.Rand, index *causal.Index, selected []int, useInferred bool) {
	gatePlan, err := plan.BuildPlan(c.t.Context(), index, selected, useInferred)
	if err != nil {
		c.t.Fatal(err)
	}
	c.checkGates(random, gatePlan, selected, useInferred)
	if len(selected) == len(c.events) {
		c.requireListedGates(gatePlan)
	}

	gatePlan.Gates = make([][]plan.Gate, len(gatePlan.Gates))
	if err := plan.StreamGates(c.t.Context(), index, selected, useInferred, func(updates []plan.GateUpdate) error {
		for _, update := range updates {
			gatePlan.Gates[update.Process] = append(gatePlan.Gates[update.Process], update.Gates...)
		}
		return nil
	}); err != nil {
		c.t.Fatal(err)
	}
	if c.checkGates(random, gatePlan, selected, useInferred); useInferred {
		c.checkCoarseGates(random, index, selected)
	}
}

// checkCoarseGates uses levels in every period. It returns whether they give other gates than the exact plan has.
func (c *checker) checkCoarseGates(random *rand.Rand, index *causal.Index, selected []int) (isCoarse bool) {
	gatePlan, err := plan.BuildPlan(c.t.Context(), index, selected, true)
	if err != nil {
		c.t.Fatal(err)
	}
	exactGates := gatePlan.Gates
	gatePlan.Gates = make([][]plan.Gate, len(exactGates))
	if err := plan.StreamCoarseGates(c.t.Context(), index, selected, nil, plan.CoarseOptions{MaxShare: 1},
		func(updates []plan.GateUpdate) error {
			for _, update := range updates {
				gatePlan.Gates[update.Process] = append(gatePlan.Gates[update.Process], update.Gates...)
			}
			return nil
		}); err != nil {
		c.t.Fatal(err)
	}
	c.checkGates(random, gatePlan, selected, true)
	return !slices.EqualFunc(gatePlan.Gates, exactGates, slices.Equal)
}

// requireListedGates requires a path of listed edges for each gate. A rejected edge contributes only its own gate.
func (c *checker) requireListedGates(gatePlan *plan.Plan) {
	listed := c.newGraph(slices.DeleteFunc(slices.Clone(c.edges), func(edge causal.Edge) bool { return edge.IsRejected }))
	for _, edge := range c.edges {
		if from, _ := getEnds(&edge); edge.GateAccess != 0 { // a gate also waits for what precedes the effect of From
			listed.addArc(from, vertex{edge.To.Process, edge.GateAccess, edge.GatePhase})
		}
	}
	for process, gates := range gatePlan.Gates {
		for _, gate := range gates {
			if !listed.findReachable(vertex{int(gate.Process), uint64(gate.EnteredAccess), causal.PhaseEntry})[vertex{process, uint64(gate.Access), gate.Phase}] {
				c.t.Fatalf("no listed edge explains the gate %+v of process %d", gate, process)
			}
		}
	}
}

func (c *checker) checkGates(random *rand.Rand, gatePlan *plan.Plan, selected []int, useInferred bool) {
	enforced := slices.DeleteFunc(slices.Clone(c.edges), func(edge causal.Edge) bool { return edge.IsRejected || edge.IsInferred() && !useInferred })
	required, trace, edgeCount := c.newGraph(enforced), c.runPlan(random, gatePlan, selected), 0
	for _, edge := range enforced {
		if edge.From.Process != edge.To.Process && slices.Contains(selected, edge.From.Process) && slices.Contains(selected, edge.To.Process) {
			edgeCount++
		}
	}
	if gatePlan.RecordedEdgeCount+gatePlan.InferredEdgeCount != edgeCount {
		c.t.Fatalf("the plan counts %d and %d edges, expected %d in all", gatePlan.RecordedEdgeCount, gatePlan.InferredEdgeCount, edgeCount)
	}
	// latest[v] is the latest traced Entry from which a path leads to v.
	latest := map[vertex]int{}
	var propagate func(from vertex, position int)
	propagate = func(from vertex, position int) {
		for _, next := range required[from] {
			if _, isKnown := latest[next]; !isKnown {
				latest[next] = position
				propagate(next, position)
			}
		}
	}
	byPosition := make([]vertex, len(trace))
	for traced, position := range trace {
		byPosition[position] = traced
	}
	for position, traced := range slices.Backward(byPosition) {
		if traced.phase == causal.PhaseEntry {
			propagate(traced, position)
		}
	}
	for traced, position := range trace {
		if before, hasPath := latest[traced]; hasPath && before >= position {
			c.t.Fatalf("selected %v: %+v ran before %+v, which precedes it", selected, traced, byPosition[before])
		}
	}
}

func TestPlansWithWrongEdges(t *testing.T) {
	t.Parallel()
	rejectedCount, edgeCount := 0, 0
	for seed := range uint64(*caseCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		processCount := 2 + random.IntN(4)
		if seed%100 == 0 {
			processCount = 20 // more than one pass of the projection
		}
		log := generateFleet(random, processCount)
		var config infer.Config
		for range random.IntN(8) {
			ends := random.Perm(processCount)
			drawAccess := func(process event.Process) string {
				return fmt.Sprintf("%s:%d", process.Name, 1+random.Uint64N(process.AccessCount))
			}
			config.Edges = append(config.Edges, infer.EdgeConfig{Run: testRun, From: drawAccess(log.ListProcesses()[ends[0]]), To: drawAccess(log.ListProcesses()[ends[1]])})
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			// Most cases have many windows, so that cycles and open effects meet their cuts.
			index := openIndexWithOptions(t, log, causal.Options{Config: config, Runs: []string{testRun}, WindowEventCount: []int{0, 2, 8, 32}[seed%4]})
			c := newChecker(t, log, index)
			c.checkTimeOrders()
			c.checkLateGates()
			rejectedCount, edgeCount = rejectedCount+c.checkRejections(), edgeCount+len(c.edges)
			c.checkPlan(random, index, random.Perm(processCount), true)
			c.checkPlan(random, index, random.Perm(processCount)[:2+random.IntN(processCount-1)], true)
			c.checkPlan(random, index, random.Perm(processCount)[:2+random.IntN(processCount-1)], false)
		})
	}
	if t.Logf("%d of %d edges were rejected", rejectedCount, edgeCount); rejectedCount == 0 {
		t.Error("no case had a cycle")
	}
}

func TestGateMovesToTheReplyOnlyForARemainingCycle(t *testing.T) {
	t.Parallel()
	lateCount := 0
	for seed := range uint64(*caseCount / 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			log := generateThreadedFleet(random, 3, 12, 150)
			index := openIndexWithOptions(t, log, causal.Options{WindowEventCount: []int{0, 32}[seed%2]})
			c := newChecker(t, log, index)
			lateCount += c.checkLateGates()
			c.checkRejections()
			c.checkPlan(random, index, random.Perm(3), true)
		})
	}
	if t.Logf("%d edges hold a reply", lateCount); lateCount == 0 {
		t.Error("no request was overtaken")
	}
}

func TestImpliedGatesAreDropped(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("first", 0, 10, "SET a 1", okReply)
	q.addCommand("second", 20, 30, "GETSET a 2", encodeBulk("1"))
	r.addCommand("third", 40, 50, "GET a", encodeBulk("2"))
	index, send := openIndex(t, s.Log, s.config), uint32(r.GetLastAccess()-1)
	for _, test := range []struct {
		selected []int
		awaited  int32
	}{{[]int{p.Index, q.Index, r.Index}, int32(q.Index)}, {[]int{p.Index, r.Index}, int32(p.Index)}} {
		gatePlan, err := plan.BuildPlan(t.Context(), index, test.selected, true)
		expected := []plan.Gate{{Access: send, Phase: causal.PhaseEntry, Process: test.awaited, EnteredAccess: send, IsInferred: true}}
		if err != nil || !slices.Equal(gatePlan.Gates[r.Index], expected) {
			t.Errorf("selected %v: gates are %+v, %v; expected %+v", test.selected, gatePlan.Gates[r.Index], err, expected)
		}
	}
}
