package causal_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// generateChildren returns scripts that each wait for childCount children in turn.
func generateChildren(scriptCount, childCount int) (log *eventtest.Log, indexes []int) {
	log = eventtest.NewLog()
	var scripts []*eventtest.Process
	for index := range scriptCount {
		scripts = append(scripts, log.AddScript(fmt.Sprint("p", index), "10.0.0.1"))
	}
	var endTime int64
	for range childCount {
		for _, script := range scripts {
			endTime = script.WaitChild(script.ForkChild().ExitProcess(0)).Events[len(script.Events)-1].Time
		}
	}
	log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: endTime})
	for index := range log.ListProcesses() {
		indexes = append(indexes, index)
	}
	return log, indexes
}

func TestBoundaryGatesAreLinearInTheNumberOfChildren(t *testing.T) {
	log, selected := generateChildren(2, 500)
	index := openIndexWithOptions(t, log, causal.Options{Periods: causal.PeriodOptions{Step: time.Second, Margin: 160 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1}})
	gatePlan, err := plan.BuildPlan(t.Context(), index, selected, true)
	if err != nil || len(index.ListPeriods()) < 3 {
		t.Fatalf("the index has %d periods and the plan the error %v, expected 3 or more and none", len(index.ListPeriods()), err)
	}
	if gateCount := len(slices.Concat(gatePlan.Gates...)); gateCount > 3*len(selected) {
		t.Errorf("%d processes have %d gates, expected at most 3 each", len(selected), gateCount)
	}
	c := newChecker(t, log, index)
	c.checkGates(rand.New(rand.NewPCG(1, 1)), gatePlan, selected, true)
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// heapContext measures the heap at every hundredth check for cancellation.
type heapContext struct {
	context.Context
	checkCount, lastSize atomic.Int64
}

func (c *heapContext) Err() error {
	if c.checkCount.Add(1)%100 == 0 {
		c.lastSize.Store(measureHeap())
	}
	return c.Context.Err()
}

func TestPlanOfASubsetNeedsNoTableForEachPass(t *testing.T) {
	const maxGrowth = 60 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // each running pass has its clocks
	log, indexes := generateChildren(2, 10_000)
	processes, index := log.ListProcesses(), openIndex(t, log, infer.Config{})
	selected := slices.DeleteFunc(indexes, func(process int) bool { return processes[process].Script != processes[0].Script })
	ctx, startSize := &heapContext{Context: t.Context()}, measureHeap()
	if _, err := plan.BuildPlan(ctx, index, selected, true); err != nil || ctx.lastSize.Load() == 0 || ctx.lastSize.Load()-startSize > maxGrowth {
		t.Errorf("the heap grew from %d to %d bytes with the error %v, expected at most %d more", startSize, ctx.lastSize.Load(), err, maxGrowth)
	}
}

func TestUnusedInheritedConnectionsTakeLittleMemory(t *testing.T) {
	const connectionCount, childCount, maxPairSize = 500, 2000, 32
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // each worker has buffers of a fixed size
	s := newScenario()
	parent, server := connectScripts(s)
	for number := range connectionCount {
		parent.ConnectSocket(10+number, fmt.Sprint("10.0.0.1:", 50000+number), storeAddress)
	}
	for range childCount {
		parent.ForkChild().ExitProcess(0)
	}
	parent.CloseDescriptor(3)
	server.ReceivePayload(4, "")
	startSize := measureHeap()
	index := openIndexWithOptions(t, s.Log, causal.Options{OnStage: func(name string) {
		if growth := measureHeap() - startSize; name == "match" && growth > connectionCount*childCount*maxPairSize {
			t.Errorf("the scan keeps %d bytes, expected at most %d for each child and connection", growth, maxPairSize)
		}
	}})
	if count := len(index.CountEdgesTo(server.Index)); count != childCount+1 {
		t.Errorf("the end of the stream follows %d processes, expected the parent and its %d children", count, childCount)
	}
}

// Each worker of a pre-fork server closes its copy of the writing end, and waits for the end of the pipe.
func TestEdgesOfASharedPipeAreLinear(t *testing.T) {
	const workerCount = 200
	log := eventtest.NewLog()
	server, workers := log.AddScript("server", "10.0.0.1").CreatePipe(3, 4), []*eventtest.Process(nil)
	for range workerCount {
		workers = append(workers, server.ForkChild().CloseDescriptor(4))
	}
	server.CloseDescriptor(4)
	for _, worker := range workers {
		worker.ReadPayload(3, "").ExitProcess(0)
	}
	server.ExitProcess(0)
	index := openIndex(t, log, infer.Config{})
	c := newChecker(t, log, index)
	if len(c.edges) > 5*workerCount {
		t.Errorf("%d workers have %d edges, expected at most 5 for each", workerCount, len(c.edges))
	}
	order := newEnforcedOrder(t, c, index, true)
	for _, reader := range workers {
		for _, writer := range workers {
			if !order.isOrdered(causal.AccessID{Process: writer.Index, Number: 1}, vertex{reader.Index, 2, causal.PhaseExit}) {
				t.Fatalf("%s can read the end before %s has closed the pipe", reader.Name, writer.Name)
			}
		}
	}
}
