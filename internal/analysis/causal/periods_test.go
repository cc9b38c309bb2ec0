package causal_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/model/growing"
)

// longRun is threaded scripts on hosts with skewed clocks. They share a store and a file, form a ring of connections, and fork.
type longRun struct {
	*eventtest.Log
	random  *rand.Rand
	store   *modelStore
	scripts []*eventtest.Process
	all     []*eventtest.Process
	// unread has the bytes that each script has been sent on the ring.
	unread     []string
	valueCount int
	endTime    int64
}

const (
	ringOutput, ringInput, logFile, firstStoreSocket = 4, 5, 6, 10
	longRunSkew                                      = int64(time.Hour)
)

func getHostSkew(bootID string) int64 { return int64(bootID[len(bootID)-1]-'1') * longRunSkew }

// generateLongRun calls finish, which may be nil, before the scripts exit.
func generateLongRun(random *rand.Rand, stepCount int, finish func(*longRun)) *longRun {
	const scriptCount = 4
	run := &longRun{Log: eventtest.NewLog(), random: random, store: newModelStore(), unread: make([]string, scriptCount), valueCount: []int{3, 1 << 30}[random.IntN(2)]}
	hostCount, threads := 1+random.IntN(3), []*simulatedThread(nil)
	getAddress := func(script, port int) string {
		return fmt.Sprintf("10.0.0.%d:%d", 1+script%scriptCount%hostCount, port+script%scriptCount)
	}
	for index := range scriptCount {
		host, _, _ := strings.Cut(getAddress(index, 0), ":")
		script := run.AddScript(fmt.Sprint("p", index), host).ListenSocket(3, getAddress(index, 7000)).OpenFile(logFile, "/var/log/run", unix.O_WRONLY|unix.O_APPEND)
		for number := range 1 + random.IntN(2) {
			script.ConnectSocket(firstStoreSocket+number, getAddress(index, 40000+100*number), storeAddress)
			threads = append(threads, &simulatedThread{process: script, number: uint32(number)})
		}
		run.scripts = append(run.scripts, script)
	}
	run.all = slices.Clone(run.scripts)
	for index, script := range run.scripts {
		script.ConnectSocket(ringOutput, getAddress(index, 50000), getAddress(index+1, 7000))
		run.scripts[(index+1)%scriptCount].AcceptConnection(3, ringInput, getAddress(index+1, 7000), getAddress(index, 50000))
	}
	for step := 0; len(threads) > 0; step++ {
		position := random.IntN(len(threads))
		thread := threads[position]
		if thread.process.SetThread(thread.number); len(thread.steps) == 0 && step >= stepCount {
			threads = slices.Delete(threads, position, position+1)
			continue
		} else if len(thread.steps) == 0 {
			thread.steps = run.drawCall(thread)
		}
		thread.steps[0]()
		thread.steps = thread.steps[1:]
	}
	if finish != nil {
		finish(run)
	}
	for _, script := range run.scripts {
		run.endTime = script.SetThread(0).ExitProcess(0).Events[len(script.Events)-1].Time + 1
	}
	run.skewClocks(hostCount)
	return run
}

// skewClocks also lets the first reference be lost halfway.
func (r *longRun) skewClocks(hostCount int) {
	for _, process := range r.all {
		for index := range process.Events {
			process.Events[index].Time += getHostSkew(process.Script.BootID)
		}
	}
	for host := range hostCount {
		address := fmt.Sprint("10.0.0.", 1+host)
		skew := getHostSkew(address)
		r.SetClockOffset(address, -time.Duration(skew), time.Millisecond)
		for now := int64(0); now < r.endTime; now += 20 * eventtest.TimeStep {
			for _, reference := range []string{eventtest.ReferenceClock, "survivor"} {
				if now < r.endTime/2 || reference == "survivor" {
					r.AddClockSample(address, event.ClockSample{Monotonic: now + skew, Reference: reference, Offset: -skew + r.random.Int64N(200_000) - 100_000, ErrorBound: 100_000})
				}
			}
		}
	}
}

func (r *longRun) drawCall(thread *simulatedThread) []func() {
	process := thread.process
	switch choice := r.random.IntN(40); {
	case thread.number != 0 || choice >= 12:
	case choice < 4:
		return []func(){func() {
			message := strings.Repeat("m", 1+r.random.IntN(5))
			process.SendPayload(ringOutput, message)
			r.unread[(process.Index+1)%len(r.scripts)] += message
		}}
	case choice < 9 && r.unread[process.Index] != "":
		return []func(){func() { process.PollDescriptor(ringInput, unix.POLLIN, unix.POLLIN) }, func() { process.EnterAccess(unix.SYS_READ, nil, ringInput, 1, 100) }, func() {
			unread := &r.unread[process.Index]
			size := 1 + r.random.IntN(len(*unread))
			process.ExitAccess(size, eventtest.NewBuffers(event.RolePayload, (*unread)[:size]))
			*unread = (*unread)[size:]
		}}
	case choice < 11:
		return []func(){func() { process.WritePayload(logFile, "line\n") }}
	default:
		var child *eventtest.Process
		return []func(){
			func() { child = process.CreatePipe(20, 21).ForkChild(); r.all = append(r.all, child) },
			func() { process.CloseDescriptor(21); child.WritePayload(21, "result") },
			func() { child.ExitProcess(0) },
			func() { process.ReadPayload(20, "result").CloseDescriptor(20).WaitChild(child) },
		}
	}
	command := []string{"GET k%d", "GET k%d", "GET k%d", "SET k%d VALUE", "SET k%d VALUE", "DEL k%d", "INCR c%d", "RPUSH q%d VALUE", "LPOP q%d"}[r.random.IntN(9)]
	return r.listRequestSteps(thread, strings.Replace(fmt.Sprintf(command, r.random.IntN(1+r.random.IntN(12))), "VALUE", fmt.Sprint("v", r.random.IntN(r.valueCount)), 1))
}

func (r *longRun) listRequestSteps(thread *simulatedThread, command string) []func() {
	process, socket, request, reply := thread.process, firstStoreSocket+int(thread.number), encodeCommands(command), ""
	return []func(){
		func() {
			process.EnterAccess(unix.SYS_WRITE, eventtest.NewBuffers(event.RolePayload, request), socket, 1, len(request))
		},
		func() { process.ExitAccess(len(request), nil).EnterAccess(unix.SYS_READ, nil, socket, 1, 100) },
		func() { reply, _ = r.store.executeCommand(strings.Fields(command)) },
		func() { process.ExitAccess(len(reply), eventtest.NewBuffers(event.RolePayload, reply)) },
	}
}

func drawPeriodOptions(random *rand.Rand) causal.Options {
	periods := causal.PeriodOptions{Step: time.Duration(100+random.IntN(300)) * time.Millisecond, Margin: 160 * time.Millisecond, MinEventCount: random.IntN(300), MinRunEventCount: 1}
	return causal.Options{Periods: periods, WindowEventCount: []int{0, 8, 32}[random.IntN(3)], LargeEdgeCount: 1}
}

func describeIndex(t *testing.T, index *causal.Index, processCount int) []any {
	t.Helper()
	description := []any{listEdges(t, index), index.ListComponents(), len(index.ListPeriods())}
	for _, selected := range [][]int{{0, processCount - 1}, rand.New(rand.NewPCG(0, 0)).Perm(processCount)} {
		gatePlan, err := plan.BuildPlan(t.Context(), index, selected, true)
		if err != nil {
			t.Fatal(err)
		}
		description = append(description, gatePlan)
	}
	for _, period := range index.ListPeriods() {
		steps, err := period.ReadLevels(period.ListProcesses())
		description = append(description, steps, err)
	}
	return description
}

// periodFollower does with a PeriodBuilder what a store's follower does.
type periodFollower struct {
	t       *testing.T
	options causal.Options
	builder *causal.PeriodBuilder
	file    *os.File
	// stable is the content that the builder has declared stable.
	stable                      []byte
	restartCount, failoverCount int
}

func (f *periodFollower) restart() {
	var err error
	if f.file, err = os.Create(filepath.Join(f.t.TempDir(), "index")); err == nil {
		f.builder, err = causal.NewPeriodBuilder(f.options, f.file)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	file := f.file
	f.t.Cleanup(func() { _ = file.Close() })
	f.stable = nil
}

// failOver replaces the builder with one that continues from its state.
func (f *periodFollower) failOver(log event.Log) {
	state, err := f.builder.SaveState(f.t.Context())
	if stable := f.stable; state != nil {
		f.restart()
		f.stable, f.failoverCount = stable, f.failoverCount+1
		err = f.builder.RestoreState(f.t.Context(), log, state)
		_, _ = f.file.WriteAt(stable, 0) // runBuilder compares them
	}
	if err != nil {
		f.t.Fatal(err)
	}
}

// runBuilder returns the content of the file.
func (f *periodFollower) runBuilder(build func() error) ([]byte, error) {
	err := build()
	if errors.Is(err, growing.ErrChanged) {
		f.restartCount++
		f.restart()
		err = build()
	}
	content, _ := os.ReadFile(f.file.Name())
	if size := int(f.builder.GetStableSize()); size >= len(f.stable) && !slices.Equal(content[:len(f.stable)], f.stable) {
		f.t.Fatal("the stable part of the file has changed")
	}
	f.stable = content[:f.builder.GetStableSize()]
	return content, err
}

// requireBatchResult reports whether the builder had a result for log, in periods.
func (f *periodFollower) requireBatchResult(log event.Log) bool {
	t, size := f.t, int64(0)
	content, err := f.runBuilder(func() (err error) {
		size, err = f.builder.Finish(t.Context(), log)
		return err
	})
	if errors.Is(err, growing.ErrDeclined) {
		return false
	} else if err != nil {
		t.Fatal(err)
	}
	options := f.options
	options.CacheDirectory, options.OnStage = t.TempDir(), func(string) { t.Fatal("the builder's file is not accepted") }
	if err := os.WriteFile(filepath.Join(options.CacheDirectory, options.GetFileName()), content[:size], 0o600); err != nil {
		t.Fatal(err)
	}
	index, processCount := openIndexWithOptions(t, log, options), len(log.ListProcesses())
	actual, expected := describeIndex(t, index, processCount), describeIndex(t, openIndexWithOptions(t, log, f.options), processCount)
	for part := range expected {
		if !reflect.DeepEqual(actual[part], expected[part]) {
			t.Fatalf("part %d of the index is\n%+v, expected\n%+v", part, actual[part], expected[part])
		}
	}
	requireSections(t, index)
	return len(index.ListPeriods()) > 1
}

func TestExtendedIndexEqualsBatchBuild(t *testing.T) {
	t.Parallel()
	comparedCount, restartCount := 0, 0
	for seed := range uint64(*caseCount / 15) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			run, follower := generateLongRun(random, 1500, nil), periodFollower{t: t, options: drawPeriodOptions(random)}
			follower.restart()
			savedTimes := map[string]int64{}
			for now := 200 * eventtest.TimeStep; now < run.endTime; now += random.Int64N(200 * eventtest.TimeStep) {
				for _, script := range run.scripts {
					lag := []int64{1, 1, 3, 300}[random.IntN(4)] * eventtest.TimeStep // the last is a host that is cut off
					savedTimes[script.Script.BootID] = max(savedTimes[script.Script.BootID], now-random.Int64N(lag), 100*eventtest.TimeStep)
				}
				prefix := run.CopyPrefix(func(bootID string) int64 { return savedTimes[bootID] + getHostSkew(bootID) })
				switch choice := random.IntN(20); {
				case choice == 0:
					follower.restart()
				case choice < 6:
					if follower.requireBatchResult(prefix) {
						comparedCount++
					}
				default:
					if _, err := follower.runBuilder(func() error { return follower.builder.Extend(t.Context(), prefix) }); err != nil {
						t.Fatal(err)
					}
					if choice < 12 {
						follower.failOver(prefix)
					}
				}
			}
			follower.requireBatchResult(run.Log)
			restartCount += follower.restartCount
		})
	}
	if t.Logf("%d recordings with periods were compared, and %d late tails restarted a build", comparedCount, restartCount); comparedCount < *caseCount/15 || restartCount == 0 {
		t.Error("expected a comparison for each case, and some late tail")
	}
}

func listRecordedEdges(t *testing.T, index *causal.Index) []causal.Edge {
	return slices.DeleteFunc(listEdges(t, index), func(edge causal.Edge) bool { return edge.IsInferred() })
}

func TestPeriodsKeepRecordedOrderAndEnforceEveryGate(t *testing.T) {
	t.Parallel()
	dividedCount, coarseCount := 0, 0
	// With these seeds a query depends on an Exit that follows later entries of other threads.
	seeds := []uint64{126, 140, 166, 223, 253, 255, 298, 343, 359, 366, 387, 408, 475, 523, 546, 601, 621}
	for seed := range uint64(*caseCount / 15) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			run, options := generateLongRun(random, 1500, nil), drawPeriodOptions(random)
			index, whole, processes := openIndexWithOptions(t, run.Log, options), openIndex(t, run.Log, infer.Config{}), run.ListProcesses()
			if len(index.ListPeriods()) > 2 {
				dividedCount++
			}
			if actual, expected := listRecordedEdges(t, index), listRecordedEdges(t, whole); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("the recorded edges are\n%+v, expected\n%+v", actual, expected)
			}
			requireSections(t, index)
			order, wholeOrder := plan.NewRecordedOrder(index), plan.NewRecordedOrder(whole)
			for range 200 {
				position := random.Float64()
				drawAccess := func() causal.AccessID {
					process := random.IntN(len(run.scripts))
					position = min(position+random.Float64()*random.Float64()/4, 1)
					return causal.AccessID{Process: process, Number: 1 + uint64(position*float64(processes[process].AccessCount-1))}
				}
				before, after := drawAccess(), drawAccess()
				actual, err := order.IsOrdered(t.Context(), before, after)
				if expected, _ := wholeOrder.IsOrdered(t.Context(), before, after); err != nil || actual != expected {
					t.Fatalf("IsOrdered(%v, %v) is %v with error %v, expected %v", before, after, actual, err, expected)
				}
			}
			// Between periods a path is enforced through the gates of its edges, and not through their effects.
			c := newChecker(t, run.Log, index)
			c.effects = graph{}
			for position := range c.edges {
				edge := &c.edges[position]
				if position > 0 && c.edges[position-1].To.Process == edge.To.Process && c.edges[position-1].To.Number > edge.To.Number {
					t.Fatalf("edge %+v is out of order", edge)
				}
				if edge.GateAccess == 0 && !edge.IsRejected {
					t.Fatalf("edge %+v has no gate", edge)
				}
			}
			for _, selected := range [][]int{random.Perm(len(processes)), random.Perm(len(run.scripts))[:2], random.Perm(len(processes))[:min(5, len(processes))]} {
				gatePlan, err := plan.BuildPlan(t.Context(), index, selected, true)
				if err != nil {
					t.Fatal(err)
				}
				if c.checkGates(random, gatePlan, selected, true); c.checkCoarseGates(random, index, selected) {
					coarseCount++
				}
			}
		})
	}
	if t.Logf("%d runs were divided", dividedCount); dividedCount < len(seeds)*3/4 {
		t.Error("expected three quarters of the runs to be divided")
	}
	if coarseCount < len(seeds) {
		t.Errorf("%d plans of %d runs used levels, expected one for each run", coarseCount, len(seeds))
	}
}

func TestLateEvidenceKeepsTheEarlierPeriods(t *testing.T) {
	t.Parallel()
	addRequest := func(run *longRun, command, reply string) {
		run.scripts[0].SetThread(0).SendPayload(firstStoreSocket, encodeCommands(command)).ReceivePayload(firstStoreSocket, reply)
	}
	for name, finish := range map[string]func(*longRun){
		"stale read": func(run *longRun) {
			addRequest(run, "SET late old", okReply)
			addRequest(run, "SET late new", okReply)
			run.scripts[0].SetTime(time.Duration(run.scripts[0].Events[len(run.scripts[0].Events)-1].Time) + 2*time.Second)
			addRequest(run, "GET late", encodeBulk("old"))
		},
		"unrecorded writer": func(run *longRun) { addRequest(run, "GET k0", encodeBulk("foreign")) },
		"wide request":      func(run *longRun) { addRequest(run, "FLUSHALL", okReply) },
		"shared connection": func(run *longRun) {
			child := run.scripts[0].SetThread(0).ForkChild()
			run.all = append(run.all, child.SendPayload(firstStoreSocket, encodeCommands("SET k0 child")).ReceivePayload(firstStoreSocket, okReply).ExitProcess(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(3, 3))
			run, follower := generateLongRun(random, 1000, finish), periodFollower{t: t, options: drawPeriodOptions(random)}
			follower.options.WindowEventCount = 0
			follower.restart()
			if !follower.requireBatchResult(run.CopyPrefix(func(bootID string) int64 { return time.Second.Nanoseconds() + getHostSkew(bootID) })) {
				t.Fatal("the run is not divided before the evidence")
			}
			if !follower.requireBatchResult(run.Log) || follower.restartCount > 0 {
				t.Fatalf("the run is not divided, or its index was started again %d times", follower.restartCount)
			}
			divided, whole := openIndexWithOptions(t, run.Log, follower.options), openIndex(t, run.Log, infer.Config{})
			if actual, expected := divided.ListComponents(), whole.ListComponents(); !reflect.DeepEqual(actual, expected) {
				t.Errorf("the components are %+v, expected %+v", actual, expected)
			}
			confidences := map[[2]causal.AccessID]infer.Confidence{}
			for _, edge := range listEdges(t, whole) {
				confidences[[2]causal.AccessID{edge.From, edge.To}] = max(confidences[[2]causal.AccessID{edge.From, edge.To}],
					edge.Confidence)
			}
			for _, edge := range listEdges(t, divided) {
				if expected := confidences[[2]causal.AccessID{edge.From, edge.To}]; expected == infer.Guess && edge.Confidence > expected {
					t.Errorf("edge %+v has a higher grade than with all evidence, where it is a guess", edge)
				}
			}
		})
	}
}

func TestPeriodsAreAsAccurateAsTheWholeRun(t *testing.T) {
	t.Parallel()
	for _, valueCount := range []int{4, 1 << 40} {
		for _, commands := range [][]string{registerCommands, mixedCommands} {
			log, ordered := workload{
				processCount: 8, requestCount: 1000, keyCount: 50, valueCount: valueCount, latency: 500 * time.Microsecond,
				hostCount: 4, skew: time.Second, clockError: 50 * time.Microsecond, commands: commands,
			}.simulate()
			var truth []trueRequest
			for _, request := range ordered {
				truth = append(truth, request.trueRequest)
			}
			periods := causal.PeriodOptions{Step: 100 * time.Millisecond, Margin: 40 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1}
			index := openIndexWithOptions(t, log, causal.Options{Periods: periods})
			divided, whole := scoreOpenIndex(t, log, truth, index), scoreIndex(t, log, truth)
			t.Logf("without its %d periods: %v", len(index.ListPeriods()), whole)
			divided.requirePrecision(t)
			for _, edge := range listEdges(t, index) {
				if edge.GateAccess != edge.To.Number && !edge.IsRejected {
					t.Errorf("edge %+v does not hold its send, so a boundary lies between two requests of which one overtook the other", edge)
				}
			}
			requireUniqueProofs(t, index, ordered)
			// A period can exclude the initial state where the whole run cannot, because a later write restores that state.
			if actual, expected := divided.precision[infer.Proven].total, whole.precision[infer.Proven].total; valueCount < 10 &&
				actual > expected+expected/200 {
				t.Errorf("%d edges are proven, and %d in the whole run: a value that another period wrote is not unique", actual, expected)
			}
			divided.requireRecall(t, whole.readsAndWrites.all.getPercent()-0.5)
		}
	}
}

func TestAccessNumbersOfADaemon(t *testing.T) {
	const skippedCount = math.MaxUint32 - 1000
	log := eventtest.NewLog()
	var scripts []*eventtest.Process
	for index := range 2 {
		scripts = append(scripts, log.AddScript(fmt.Sprint("p", index), "10.0.0.1"))
	}
	log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: time.Hour.Nanoseconds()})
	for index, script := range scripts {
		script.AddGap(event.GapOverflow, skippedCount).SetTime(time.Hour).ConnectSocket(3, fmt.Sprint("10.0.0.1:", 40000+index), storeAddress)
	}
	scripts[0].SetTime(2*time.Hour).SendPayload(3, encodeCommands("SET key value")).ReceivePayload(3, okReply)
	scripts[1].SendPayload(3, encodeCommands("GET key")).ReceivePayload(3, encodeBulk("value"))
	gatePlan, err := plan.BuildPlan(t.Context(), openIndexWithOptions(t, log, causal.Options{Periods: causal.PeriodOptions{Step: time.Minute, Margin: time.Second}}), []int{0, 1}, true)
	expected := plan.Gate{Access: uint32(scripts[1].GetLastAccess() - 1), EnteredAccess: uint32(scripts[0].GetLastAccess() - 1), IsInferred: true}
	if err != nil || !slices.Contains(gatePlan.Gates[1], expected) {
		t.Errorf("the plan is %+v with error %v, expected the gate %+v", gatePlan, err, expected)
	}
}

func TestExtendedIndexOfRealScriptsEqualsBatchBuild(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recorded, _ := recordScripts(t, cluster, newLocalLauncher(cluster), "long_client.py", startService(t, "redis").GetVariable("REDIS"), t.TempDir(), "5")
	log, err := eventtest.CopyLog(t.Context(), recorded)
	if err != nil {
		t.Fatal(err)
	}
	samples, random := log.ListClockSamples(log.ListProcesses()[0].Script.BootID), rand.New(rand.NewPCG(4, 4))
	follower, dividedCount := periodFollower{t: t}, 0
	follower.options.Periods = causal.PeriodOptions{Step: time.Duration(400+random.IntN(400)) * time.Millisecond, Margin: time.Second, MinEventCount: 1, MinRunEventCount: 1}
	follower.restart()
	firstTime, lastTime := samples[0].Monotonic, samples[len(samples)-1].Monotonic
	for now := (firstTime + lastTime) / 2; now < lastTime; now += random.Int64N((lastTime - firstTime) / 3) {
		if follower.requireBatchResult(log.CopyPrefix(func(string) int64 { return now })) {
			dividedCount++
		}
	}
	if !follower.requireBatchResult(log) && dividedCount == 0 {
		t.Error("no recording of the run was divided")
	}
	divided, whole := openIndexWithOptions(t, log, follower.options), openIndex(t, log, infer.Config{})
	if actual, expected := listRecordedEdges(t, divided), listRecordedEdges(t, whole); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the recorded edges are\n%+v, expected\n%+v", actual, expected)
	}
	t.Logf("%d periods have %d edges, and the whole run has %d", len(divided.ListPeriods()), len(listEdges(t, divided)), len(listEdges(t, whole)))
}
