package causal_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// dividedPeriods allow a clock error of 40 ms. With the limit of 1, no component is small enough to be kept whole.
var dividedPeriods = causal.PeriodOptions{
	Step: 400 * time.Millisecond, Margin: 320 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1,
	MaxWholeOperationCount: 1,
}

const maxClockError = 35 * time.Millisecond

func listDividedWorkloads() map[string]dividedWorkload {
	registers, counters := []string{"GET KEY", "GET KEY", "SET KEY VALUE"}, []string{"GET KEY", "INCR KEY"}
	queues := []string{"RPUSH KEY ELEMENT", "LPOP KEY"}
	lateReads := []string{"SET ROUND VALUE", "GET PAST"}
	blocking := []string{"RPUSH KEY ELEMENT", "BLPOP 0 2", "RPUSH 0 ELEMENT", "LPOP 1"}
	return map[string]dividedWorkload{
		"registers":              {commands: registers},
		"slow registers":         {commands: registers, delayDivisor: 100},
		"coupled registers":      {commands: registers, isCoupled: true},
		"slow coupled registers": {commands: registers, isCoupled: true, delayDivisor: 100},
		"rows":                   {commands: registers, isSQL: true},
		"slow rows":              {commands: registers, isSQL: true, delayDivisor: 100},
		"late reads":             {commands: lateReads},
		"late reads of rows":     {commands: lateReads, isSQL: true},
		"counters":               {commands: counters},
		"slow counters":          {commands: counters, delayDivisor: 100},
		"counters in rows":       {commands: counters, isSQL: true},
		"queues":                 {commands: queues},
		"long queues":            {commands: append(queues, "RPUSH KEY ELEMENT")},
		"blocking queues":        {commands: blocking},
		"rare pushes":            {commands: append(slices.Repeat([]string{"GET 1"}, 200), "BLPOP 0 2", "RPUSH 0 VALUE")},
		"slow threads":           {commands: registers, hasThreads: true, delayDivisor: 100},
		"pair":                   {hasPair: true},
	}
}

// enforcedOrder has the vector clock of each event under the gates of a plan, which counts the entered accesses.
type enforcedOrder map[vertex][]uint64

func newEnforcedOrder(t *testing.T, c *checker, index *causal.Index, useInferred bool) enforcedOrder {
	t.Helper()
	selected := rand.New(rand.NewPCG(0, 0)).Perm(len(c.events))
	gatePlan, err := plan.BuildPlan(t.Context(), index, selected, useInferred)
	if err != nil {
		t.Fatal(err)
	}
	trace, order := c.runPlan(rand.New(rand.NewPCG(0, 0)), gatePlan, selected), enforcedOrder{}
	events, clocks := make([]vertex, len(trace)), make([][]uint64, len(c.events))
	for current, position := range trace {
		events[position], clocks[current.process] = current, make([]uint64, len(c.events))
	}
	for _, current := range events {
		clock, gates := slices.Clone(clocks[current.process]), &gatePlan.Gates[current.process]
		for len(*gates) > 0 && uint64((*gates)[0].Access) == current.number && (*gates)[0].Phase == current.phase {
			awaited := vertex{int((*gates)[0].Process), uint64((*gates)[0].EnteredAccess), causal.PhaseEntry}
			*gates = (*gates)[1:]
			for process, count := range order[awaited] {
				clock[process] = max(clock[process], count)
			}
		}
		clock[current.process] = max(clock[current.process], current.number)
		order[current], clocks[current.process] = clock, clock
	}
	return order
}

func (o enforcedOrder) isOrdered(from causal.AccessID, to vertex) bool {
	return o[to] != nil && o[to][from.Process] >= from.Number
}

// divisionReport counts the violations by kind, and keeps the first edge of each.
type divisionReport struct {
	// holdsSends requires a gate at the send of each edge that has one in the whole run. With threads or late reads it
	// may be at the reply.
	holdsSends bool
	counts     map[string]int
	examples   map[string]*causal.Edge
}

func (r *divisionReport) addViolation(kind string, edge *causal.Edge) {
	if r.counts[kind]++; r.counts[kind] == 1 {
		r.examples[kind] = edge
	}
}

// checkWholeEdges requires that the divided index enforces what the whole one knows, and lists nothing against it.
func (r *divisionReport) checkWholeEdges(t *testing.T, divided *checker, index *causal.Index, whole []causal.Edge) {
	inferred, recorded := newEnforcedOrder(t, divided, index, true), newEnforcedOrder(t, divided, index, false)
	isListed := map[[2]vertex]bool{}
	for position := range divided.edges {
		edge := &divided.edges[position]
		order := inferred
		if !edge.IsInferred() {
			order = recorded
		}
		switch from, to := getEnds(edge); {
		case edge.IsRejected && (!edge.IsInferred() || edge.Rule == infer.RuleStaleRead):
			r.addViolation("rejected recorded edges or stale reads", edge)
		case edge.IsRejected:
		case !order.isOrdered(edge.From, vertex{edge.To.Process, edge.GateAccess, edge.GatePhase}):
			r.addViolation("listed edges without an enforced gate", edge)
		default:
			isListed[[2]vertex{from, to}] = true
		}
	}
	for position := range whole {
		edge := &whole[position]
		if edge.Confidence == infer.Guess || edge.IsRejected {
			continue
		}
		from, to := getEnds(edge)
		order, gate := inferred, to
		if !edge.IsInferred() {
			order = recorded
		}
		if to.phase == effectPhase {
			gate = divided.replies[to]
		}
		// Evidence that comes after the period of both sends can hold only the reply of a request that the other overlapped.
		fromPeriod, _ := index.LocateEntry(edge.From)
		toPeriod, _ := index.LocateEntry(edge.To)
		mayHoldReply := !r.holdsSends || fromPeriod <= toPeriod && to.phase == effectPhase && !edge.IsTimeOrdered &&
			hasLateEdge(divided, index, edge, toPeriod)
		if !order.isOrdered(edge.From, gate) {
			r.addViolation(edge.Confidence.String()+" edges that are not enforced", edge)
		} else if !mayHoldReply && edge.GateAccess == edge.To.Number &&
			!order.isOrdered(edge.From, vertex{edge.To.Process, edge.To.Number, causal.PhaseExit}) {
			r.addViolation("edges that no longer hold their send", edge)
		}
		if isListed[[2]vertex{to, from}] {
			r.addViolation(edge.Confidence.String()+" edges that are reversed", edge)
		}
	}
}

// hasLateEdge reports whether a period after toPeriod lists an edge to the target of edge.
func hasLateEdge(c *checker, index *causal.Index, edge *causal.Edge, toPeriod int) (isLate bool) {
	if err := index.VisitEdgesTo(edge.To.Process, edge.To.Number, edge.To.Number,
		causal.EdgeFilter{FirstPeriod: toPeriod + 1},
		func(*causal.Edge, uint32) (bool, error) {
			isLate = true
			return false, nil
		}); err != nil {
		c.t.Fatal(err)
	}
	return isLate
}

// checkAcyclic requires that the edges which are listed as enforced form no cycle.
func (r *divisionReport) checkAcyclic(c *checker) {
	enforced := slices.DeleteFunc(slices.Clone(c.edges), func(edge causal.Edge) bool { return edge.IsRejected })
	listed, predecessorCounts := c.newGraph(enforced), map[vertex]int{}
	var ready []vertex
	for _, successors := range listed {
		for _, next := range successors {
			predecessorCounts[next]++
		}
	}
	for current := range listed {
		if predecessorCounts[current] == 0 {
			ready = append(ready, current)
		}
	}
	for ; len(ready) > 0; ready = ready[1:] {
		for _, next := range listed[ready[0]] {
			if predecessorCounts[next]--; predecessorCounts[next] == 0 {
				ready = append(ready, next)
			}
		}
	}
	for position := range enforced {
		if from, to := getEnds(&enforced[position]); predecessorCounts[to] > 0 && listed.findReachable(to)[from] {
			r.addViolation("cycles", &enforced[position])
			return
		}
	}
}

// compareDivision returns a description of each kind of violation. isRecordedOnly leaves out the inferred edges of the
// whole run, and the cycles.
func compareDivision(t *testing.T, load dividedWorkload, seed uint64, isRecordedOnly bool) (violations []string) {
	run := generateDividedRun(rand.New(rand.NewPCG(seed, 5)), load)
	index := openIndexWithOptions(t, run.Log, causal.Options{Periods: dividedPeriods})
	if index.CountPeriods() < 4 {
		t.Errorf("the run has %d periods, expected at least 4", index.CountPeriods())
	}
	holdsSends := !load.hasThreads && !slices.Contains(load.commands, "GET PAST")
	report, divided := divisionReport{holdsSends, map[string]int{}, map[string]*causal.Edge{}}, newChecker(t, run.Log,
		index)
	whole := listEdges(t, openIndex(t, run.Log, infer.Config{}))
	if isRecordedOnly {
		whole = slices.DeleteFunc(whole, func(edge causal.Edge) bool { return edge.IsInferred() })
	} else {
		report.checkAcyclic(divided)
	}
	report.checkWholeEdges(t, divided, index, whole)
	for kind, count := range report.counts {
		edge := report.examples[kind]
		fromPeriod, _ := index.LocateEntry(edge.From)
		toPeriod, _ := index.LocateEntry(edge.To)
		violations = append(violations,
			fmt.Sprintf("%d %s of %d, such as %v -> %v (periods %d and %d, %s, %s, gate %d %s: %s)",
				count, kind, len(whole), edge.From, edge.To, fromPeriod, toPeriod, edge.Rule, edge.Confidence, edge.GateAccess,
				edge.GatePhase, edge.Evidence))
	}
	return violations
}

// Clocks that differ by four times the latency are an asymmetric link. At maxClockError dozens of requests overlap
// within the error, and the search may find no order, with or without periods; see
// TestSearchOrdersAQueueAtALargeClockError.
func TestDividingARunChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for name, load := range listDividedWorkloads() {
		for seed := range uint64(*caseCount / 100) {
			load.clockError = []time.Duration{0, 2 * time.Millisecond, maxClockError}[seed%3]
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				for _, violation := range compareDivision(t, load, seed, load.clockError == maxClockError) {
					t.Error(violation)
				}
			})
		}
	}
}

func TestFollowerOfSpanningRequestsEqualsBatchBuild(t *testing.T) {
	t.Parallel()
	for seed, name := range []string{"slow rows", "blocking queues", "slow threads", "pair"} {
		load := listDividedWorkloads()[name]
		load.clockError = 2 * time.Millisecond
		run := generateDividedRun(rand.New(rand.NewPCG(uint64(seed), 8)), load)
		follower := periodFollower{t: t, options: causal.Options{Periods: dividedPeriods}}
		follower.restart()
		for now := 2 * time.Second; now < dividedRunDuration; now += dividedPeriods.Step {
			prefix := run.CopyPrefix(func(bootID string) int64 { return int64(now) + getHostSkew(bootID) })
			if _, err := follower.runBuilder(func() error { return follower.builder.Extend(t.Context(), prefix) }); err != nil {
				t.Fatal(err)
			}
			follower.failOver(prefix)
		}
		if !follower.requireBatchResult(run.Log) || follower.failoverCount == 0 || follower.restartCount > 0 {
			t.Errorf("%s: %d failovers and %d restarts, expected some and none", name, follower.failoverCount,
				follower.restartCount)
		}
	}
}

// checkRelay requires that the plan puts each push of the relay before its pop, in one period and in several.
func checkRelay(t *testing.T, load dividedWorkload, seed uint64) error {
	load.hasRelay, load.clockError = true, 5*time.Millisecond
	run := generateDividedRun(rand.New(rand.NewPCG(seed, 6)), load)
	for _, periods := range []causal.PeriodOptions{{}, dividedPeriods} {
		index := openIndexWithOptions(t, run.Log, causal.Options{Periods: periods})
		c := newChecker(t, run.Log, index)
		order, earlyCount, pushCount := newEnforcedOrder(t, c, index, true), 0, 0
		err := index.ReadRequests(t.Context(), 0, func(push *traffic.Request) {
			if load.idleCount > 0 && push.ID.Number%2 == 1 {
				return
			}
			// Both scripts start with another request.
			if reply := c.replies[vertex{1, uint64(push.ID.Number), effectPhase}]; push.ID.Number > 1 && reply.number != 0 {
				if pushCount++; !order.isOrdered(causal.AccessID{Number: push.GetAccess()}, reply) {
					earlyCount++
				}
			}
		})
		minCount := 1000 / (1 + min(load.idleCount, 1)) // each second request is of the other list
		if err != nil || pushCount < minCount {
			t.Fatalf("the relay has %d pushes and the error %v, expected at least %d", pushCount, err, minCount)
		} else if earlyCount > 0 {
			return fmt.Errorf("with %d periods, %d of %d elements can be received before their push", index.CountPeriods(),
				earlyCount, pushCount)
		}
	}
	return nil
}

// The replies prove this order only as a whole, so its edges are guesses.
func TestQueueKeepsItsOrderInEveryPeriod(t *testing.T) {
	t.Parallel()
	trimmed := dividedWorkload{isCoupled: true, commands: []string{"RPUSH 0 ELEMENT", "LTRIM 0 -5000 -1", "LPOP 0"}}
	loads := []dividedWorkload{{}, {isCoupled: true}, {}, {isCoupled: true}, trimmed, {idleCount: 50}, {idleCount: 1100}}
	for seed := range uint64(*caseCount / 40) {
		if err := checkRelay(t, loads[seed%uint64(len(loads))], seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestOneStaleReadChangesNoOtherOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*caseCount / 75) {
		load := dividedWorkload{commands: []string{"GET KEY", "GET KEY", "SET KEY VALUE"}, isCoupled: seed%2 == 1,
			staleTime: 350 * time.Millisecond, clockError: 2 * time.Millisecond}
		run := generateDividedRun(rand.New(rand.NewPCG(seed, 7)), load)
		for _, periods := range []causal.PeriodOptions{{}, dividedPeriods} {
			index := openIndexWithOptions(t, run.Log, causal.Options{Periods: periods})
			staleCount, confidentCount := 0, 0
			for _, edge := range listEdges(t, index) {
				period, _ := index.LocateEntry(edge.To)
				if edge.Rule == infer.RuleStaleRead {
					staleCount++
				} else if edge.Rule == infer.RuleWriteRead && edge.Confidence == infer.Proven && period == index.CountPeriods()-1 {
					confidentCount++
				}
			}
			if !index.ListComponents()[0].HasStaleReads || staleCount != 1 || index.CountPeriods() > 1 && confidentCount == 0 {
				t.Errorf("seed %d, %d periods: %d reads are stale and %d of the last period are proven, expected 1 and some", seed,
					index.CountPeriods(), staleCount, confidentCount)
			}
		}
	}
}

// The second host's clock is off by twice the sum of the bounds, as after a correction that the agent cannot detect.
func TestClockBeyondItsBoundMarksNoServerAsStale(t *testing.T) {
	s := newScenario()
	writer, reader := s.addClient("writer", "10.0.0.1", storeAddress), s.addClient("reader", "10.0.0.2", storeAddress)
	s.SetClockOffset("10.0.0.1", 0, time.Millisecond)
	s.SetClockOffset("10.0.0.2", 0, time.Millisecond)
	writer.addCommand("old", 0, 1, "SET key old", okReply)
	reader.addCommand("first", 50, 51, "GET key", encodeBulk("old"))
	writer.addCommand("new", 100, 101, "SET key new", okReply)
	reader.addCommand("early", 105, 106, "GET key", encodeBulk("old"))
	if openIndex(t, s.Log, infer.Config{}).ListComponents()[0].HasStaleReads {
		t.Error("the server counts as a replica")
	}
}

func TestChildWhoseFirstAccessIsLostFollowsItsFork(t *testing.T) {
	log := eventtest.NewLog()
	parent := log.AddScript("job", "10.0.0.1")
	child := parent.ForkChild().AddGap(event.GapOverflow, 1).ExitProcess(0)
	fork := parent.GetLastAccess()
	parent.WaitChild(child).ExitProcess(0)
	gatePlan, err := plan.BuildPlan(t.Context(), openIndex(t, log, infer.Config{}), []int{0, 1}, false)
	expected := plan.Gate{Access: 2, EnteredAccess: uint32(fork)}
	if err != nil || !slices.Contains(gatePlan.Gates[1], expected) {
		t.Errorf("the plan is %+v with error %v, expected the gate %+v", gatePlan, err, expected)
	}
}

// The stores restart before the second host joins. Its wall clock is behind by more than the time since then.
func TestLateHostIsPlacedByTheRestartedStores(t *testing.T) {
	const restartTime, joinTime, wallClockLag = 3 * time.Second, 4 * time.Second, 2 * time.Second
	log := eventtest.NewLog()
	first := log.AddScript("first", "10.0.0.1").ListenSocket(3, "10.0.0.1:7000")
	for now := time.Second; now < joinTime; now += 10 * time.Millisecond {
		first.SetTime(now).WritePayload(1, "tick")
	}
	second := log.AddScript("second", "10.0.0.2").ConnectSocket(4, "10.0.0.2:50000", "10.0.0.1:7000")
	first.AcceptConnection(3, 4, "10.0.0.1:7000", "10.0.0.2:50000").SendPayload(4, "turn")
	second.ReceivePayload(4, "turn").ExitProcess(0)
	first.SetTime(2 * joinTime).ExitProcess(0)
	for now := int64(time.Millisecond); now < int64(2*joinTime); now += int64(50 * time.Millisecond) {
		sample := event.ClockSample{Monotonic: now, Realtime: eventtest.StartTime.UnixNano() + now, Reference: "old"}
		if now > int64(restartTime) {
			sample.Reference = "new"
		}
		log.AddClockSample("10.0.0.1", sample)
	}
	late := skewedLog{log, map[string][]event.ClockSample{"10.0.0.1": log.ListClockSamples("10.0.0.1")}}
	for _, sample := range log.ListClockSamples("10.0.0.1") {
		if sample.Realtime -= int64(wallClockLag); sample.Monotonic >= int64(joinTime) {
			late.samples["10.0.0.2"] = append(late.samples["10.0.0.2"], sample)
		}
	}
	index := openIndexWithOptions(t, late, causal.Options{Periods: dividedPeriods})
	actual, expected := listEdges(t, index), listEdges(t, openIndex(t, late, infer.Config{}))
	if index.CountPeriods() < 4 || len(expected) == 0 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("%d periods have the edges %+v, expected %+v", index.CountPeriods(), actual, expected)
	}
}

// Processes are listed by their wall clocks, so the first may be the last to start.
func TestFirstPeriodStartsWithTheEarliestScript(t *testing.T) {
	const duration = 4 * time.Second
	log := eventtest.NewLog()
	late := log.AddScript("late", "10.0.0.1").ExitProcess(0)
	for index := range late.Events {
		late.Events[index].Time += int64(duration)
	}
	early := log.AddScript("early", "10.0.0.2")
	for now := 100 * time.Millisecond; now < duration; now += 10 * time.Millisecond {
		early.SetTime(now).WritePayload(1, "tick")
	}
	early.ExitProcess(0)
	if count := openIndexWithOptions(t, log, causal.Options{Periods: dividedPeriods}).CountPeriods(); count < 8 {
		t.Errorf("the run has %d periods, expected one for every %v of %v", count, dividedPeriods.Step, duration)
	}
}

// One thread waits for a reply while another prints.
func TestOutputDuringARequestKeepsThePeriodOfItsTime(t *testing.T) {
	log := eventtest.NewLog()
	watcher := log.AddScript("watcher", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", storeAddress)
	ticker := log.AddScript("ticker", "10.0.0.1")
	watcher.SendPayload(3, encodeCommands("BLPOP jobs 3")).EnterAccess(unix.SYS_READ, nil, 3, 1, 100)
	var writes [][2]causal.AccessID
	for now := 150 * time.Millisecond; now < 3*time.Second; now += dividedPeriods.Step {
		watcher.SetThread(1).SetTime(now).WritePayload(1, "tick")
		ticker.WritePayload(1, "tick")
		writes = append(writes, [2]causal.AccessID{{Number: watcher.GetLastAccess()},
			{Process: 1, Number: ticker.GetLastAccess()}})
	}
	watcher.SetThread(0).ExitAccess(len(absentReply), eventtest.NewBuffers(event.RolePayload, absentReply)).ExitProcess(0)
	ticker.ExitProcess(0)
	index := openIndexWithOptions(t, log, causal.Options{Periods: dividedPeriods})
	for _, pair := range writes {
		actual, _ := index.LocateEntry(pair[0])
		if expected, _ := index.LocateEntry(pair[1]); actual != expected || index.CountPeriods() < 4 {
			t.Errorf("access %d is in period %d of %d, expected %d", pair[0].Number, actual, index.CountPeriods(), expected)
		}
	}
}
