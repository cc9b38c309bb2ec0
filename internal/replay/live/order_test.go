package live

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestBreakCyclesDropsOnlyDependenciesOfCycles(t *testing.T) {
	const effectCount, dependencyCount = 12, 20
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		effects := make([]effect, effectCount)
		var dependencies []*dependency
		for range dependencyCount {
			from, to, strength := random.IntN(effectCount), random.IntN(effectCount), strengthGuess
			if from < to && random.IntN(2) == 0 {
				strength = strengthImplied
			}
			if from != to {
				dependencies = append(dependencies, &dependency{from: &effects[from], to: &effects[to], strength: strength})
			}
		}
		breakCycles(dependencies)
		for _, current := range dependencies {
			// A dropped dependency lay on a cycle of all, and a kept one lies on none of the kept.
			if isReachable(dependencies, current.to, current.from, current.isDropped, map[*effect]bool{}) != current.isDropped || current.isDropped && current.strength == strengthImplied {
				t.Fatalf("isDropped is %t for a dependency of strength %d", current.isDropped, current.strength)
			}
		}
	}
}

func isReachable(dependencies []*dependency, from, to *effect, usesDropped bool, isVisited map[*effect]bool) bool {
	isVisited[from] = true
	for _, next := range dependencies {
		if next.from == from && (usesDropped || !next.isDropped) && !isVisited[next.to] && isReachable(dependencies, next.to, to, usesDropped, isVisited) {
			return true
		}
	}
	return from == to
}

// A component that applies each key of a request by itself can interleave two requests, which Redis cannot repeat.
func TestInterleavedRequestsDoNotHang(t *testing.T) {
	log := eventtest.NewLog()
	first, second, auditor := addClient(log, "first"), addClient(log, "second"), addClient(log, "auditor")
	first.SendPayload(socketDescriptor, encodeCommand("MSET x a y a"))
	addCommand(second, "MSET x b y b", "+OK")
	first.ReceivePayload(socketDescriptor, "+OK\r\n")
	addCommand(auditor, "GET x", encodeBulk("a"))
	addCommand(auditor, "GET y", encodeBulk("b"))
	for _, client := range []*eventtest.Process{first, second, auditor} {
		client.ExitProcess(0)
	}
	result, _, err := simulateReplay(t, newOptions(t, log, string(startRedis(t)), 0, 1, 2))
	if err != nil || result.Divergence != nil && result.Divergence.Process != 2 {
		t.Errorf("error %v and divergence %+v, expected at most a divergence of the auditor", err, result.Divergence)
	}
}

func TestStallIsAnError(t *testing.T) {
	options := newOptions(t, newLostUpdateLog(), string(startRedis(t)), 0, 1, 2)
	options.StallTimeout = time.Millisecond
	standIn, err := Prepare(t.Context(), options)
	requireNoError(t, err)
	wakeups := make(chan struct{}, 1)
	standIn.Start(t.Context(), func() { signalWakeup(wakeups) })
	// The auditor reads what the others write, and they never run.
	if err := standIn.walkProcess(2, wakeups); !strings.Contains(fmt.Sprint(standIn.Observe(2, &event.Event{})), "the request of auditor:4 waits") {
		t.Errorf("the walk ended with %v, expected a stall", err)
	}
}
