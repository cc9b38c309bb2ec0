package causal_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// These tests are not parallel, since other tests would add to the heap.

func TestClosedConnectionsToAHiddenComponentNeedNoMemory(t *testing.T) {
	const connectionCount, maxSizePerConnection = 10_000, 30
	// Each worker allocates a cache of up to 1 MiB for its first process, in whichever period it gets one.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	smallerSize := measureScanOfConnections(t, connectionCount)
	if size := (measureScanOfConnections(t, 3*connectionCount) - smallerSize) / (2 * connectionCount); size > maxSizePerConnection {
		t.Errorf("the scan keeps %d bytes for each connection, expected at most %d", size, maxSizePerConnection)
	}
}

// measureScanOfConnections returns the growth of the heap after the second period.
func measureScanOfConnections(t *testing.T, connectionCount int) int64 {
	const servedInterval = 500
	s, client, server := newScriptPair()
	server.ListenSocket(3, listenAddress)
	for index := range connectionCount {
		address := fmt.Sprint("10.0.0.1:", 10000+index)
		if index%servedInterval == 0 {
			client.ConnectSocket(3, address, listenAddress).SendPayload(3, "own")
			server.AcceptConnection(3, 4, listenAddress, address).ReceivePayload(4, "own").SendPayload(4, "+PONG\r\n").CloseDescriptor(4)
		} else {
			client.ConnectSocket(3, address, storeAddress).SendPayload(3, encodeCommands("PING"))
		}
		client.ReceivePayload(3, "+PONG\r\n").CloseDescriptor(3)
	}
	var heapSizes []int64
	periods := causal.PeriodOptions{Step: 20 * time.Second, Margin: time.Second, MinEventCount: 1, MinRunEventCount: 1}
	openIndexWithOptions(t, s.Log, causal.Options{Periods: periods, OnStage: func(stage string) {
		if stage == "scan" {
			runtime.GC() // a sync.Pool needs two cycles
			heapSizes = append(heapSizes, measureHeap())
		}
	}})
	if count := countEdges(t, s, infer.RuleSendReceive); count != 2*connectionCount/servedInterval {
		t.Errorf("the recorded server has %d edges, expected two for each of its %d connections", count, connectionCount/servedInterval)
	}
	return heapSizes[len(heapSizes)-1] - heapSizes[2]
}

func TestPeriodsForgetWhatEndedProcessesHaveRead(t *testing.T) {
	const childCount, libraryCount, stepCount, maxSizePerChild = 1500, 50, 10, 6000
	log := eventtest.NewLog()
	script := renamePath(log.AddScript("script", "10.0.0.1"), "/tmp/new", "/tmp/current")
	for range childCount {
		child := script.ForkChild()
		for library := range libraryCount {
			child.OpenFile(3, fmt.Sprintf("/srv/%d/library", library), unix.O_RDONLY).CloseDescriptor(3)
		}
		script.WaitChild(child.ExitProcess(0))
	}
	endTime := script.Events[len(script.Events)-1].Time
	log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: endTime})
	var heapSizes []int64
	step := time.Duration(endTime / stepCount)
	openIndexWithOptions(t, log, causal.Options{
		Periods: causal.PeriodOptions{Step: step, Margin: step / 8, MinEventCount: 1, MinRunEventCount: 1},
		OnStage: func(stage string) {
			if stage == "scan" {
				heapSizes = append(heapSizes, measureHeap())
			}
		},
	})
	if size := (heapSizes[2+stepCount/2] - heapSizes[2]) / (childCount / 2); size > maxSizePerChild {
		t.Errorf("the periods keep %d bytes for each child, expected at most %d", size, maxSizePerChild)
	}
}

func TestTrimmedFileHistoryKeepsTheEdgesWithinEachPeriod(t *testing.T) {
	log, random := eventtest.NewLog(), rand.New(rand.NewPCG(1, 2))
	scripts := []*eventtest.Process{log.AddScript("a", "10.0.0.1"), log.AddScript("b", "10.0.0.1"), log.AddScript("c", "10.0.0.1")}
	var endTime int64
	for range 3000 {
		script, path := scripts[random.IntN(len(scripts))], fmt.Sprint("/srv/", random.IntN(2))
		switch choice := random.IntN(20); {
		case choice == 0:
			renamePath(script.OpenFile(3, "/srv/new", unix.O_CREAT|unix.O_WRONLY).CloseDescriptor(3), "/srv/new", path)
		case choice == 1:
			listDirectory(script, "/srv")
		case choice < 5:
			script.OpenFile(3, path, unix.O_WRONLY).LockFile(3, unix.LOCK_EX).WritePayload(3, "x").CloseDescriptor(3)
		default:
			script.OpenFile(3, path, unix.O_RDONLY).CloseDescriptor(3)
		}
		endTime = script.Events[len(script.Events)-1].Time
	}
	log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: endTime})
	step := time.Duration(endTime / 8)
	divided := openIndexWithOptions(t, log, causal.Options{
		Periods: causal.PeriodOptions{Step: step, Margin: step / 4, MinEventCount: 1, MinRunEventCount: 1},
	})
	describeEdge := func(edge causal.Edge) string { return fmt.Sprint(edge.From, edge.To, edge.Rule, edge.Confidence) }
	isListed := map[string]bool{}
	for _, edge := range listEdges(t, divided) {
		isListed[describeEdge(edge)] = true
	}
	for _, edge := range listEdges(t, openIndex(t, log, infer.Config{})) {
		firstPeriod, _ := divided.LocateEntry(edge.From)
		if lastPeriod, _ := divided.LocateEntry(edge.To); firstPeriod == lastPeriod && !isListed[describeEdge(edge)] {
			t.Errorf("period %d lacks the edge %s", firstPeriod, describeEdge(edge))
		}
	}
}
