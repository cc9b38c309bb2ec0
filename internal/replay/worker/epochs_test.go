package worker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

const historyProcessCount = 5

// historyEvent is an event of a random history, which has at most one gate.
type historyEvent struct {
	process int
	key     uint64
	gate    *plan.Gate
}

func (e historyEvent) String() string { return fmt.Sprintf("%d:%d", e.process, e.key) }

// generateHistory returns events in a causal order. Each process has up to three accesses in progress, as threads do.
func generateHistory(random *rand.Rand) (history []historyEvent) {
	var enteredCounts [historyProcessCount]uint64
	var openAccesses [historyProcessCount][]uint64
	for range 300 {
		process := random.IntN(historyProcessCount)
		open, access, phase := &openAccesses[process], enteredCounts[process]+1, causal.PhaseEntry
		if len(*open) == 3 || len(*open) > 0 && random.IntN(5) > 0 {
			index := random.IntN(len(*open))
			access, phase = (*open)[index], causal.PhaseExit
			*open = slices.Delete(*open, index, index+1)
		} else {
			*open, enteredCounts[process] = append(*open, access), access
		}
		next := historyEvent{process: process, key: getEventKey(access, phase)}
		if other := random.IntN(2 * historyProcessCount); other < historyProcessCount && other != process && enteredCounts[other] > 0 {
			next.gate = &plan.Gate{Access: uint32(access), Phase: phase, Process: int32(other), EnteredAccess: uint32(enteredCounts[other])}
		}
		history = append(history, next)
	}
	return history
}

// listEpochs cuts the plan of a history at random.
func listEpochs(random *rand.Rand, history []historyEvent) (epochs [][]plan.GateUpdate) {
	for part := range slices.Chunk(history, 1+random.IntN(50)) {
		var updates []plan.GateUpdate
		for _, next := range part {
			update := plan.GateUpdate{Process: next.process}
			if access, phase := splitEventKey(next.key); phase == causal.PhaseEntry {
				update.CoveredCount = access
			}
			if next.gate != nil {
				update.Gates = []plan.Gate{*next.gate}
			}
			updates = append(updates, update)
		}
		epochs = append(epochs, updates)
	}
	return epochs
}

// listUpstream returns the events that do not depend on history[divergenceIndex].
func listUpstream(history []historyEvent, divergenceIndex int) (upstream []historyEvent) {
	var isBlocked [historyProcessCount]bool
	var enteredCounts [historyProcessCount]uint32
	for index, next := range history {
		if index == divergenceIndex || next.gate != nil && enteredCounts[next.gate.Process] < next.gate.EnteredAccess {
			isBlocked[next.process] = true
		}
		if !isBlocked[next.process] {
			access, _ := splitEventKey(next.key)
			upstream, enteredCounts[next.process] = append(upstream, next), max(enteredCounts[next.process], access)
		}
	}
	return upstream
}

// historyCheck is the user's side of a committer. Each Exit writes its own name.
type historyCheck struct {
	t             *testing.T
	remaining     [historyProcessCount][]historyEvent // that may be shown
	enteredCounts [historyProcessCount]uint32
	unwritten     []string
}

func (c *historyCheck) observeEvent(process int, e *event.Event) error {
	remaining := c.remaining[process]
	if len(remaining) == 0 || remaining[0].key != getEventKey(e.Access, causal.Phase(e.Kind-event.KindEntry)) {
		c.t.Fatalf("process %d showed %+v, expected the first of %v", process, e, remaining)
	}
	if gate := remaining[0].gate; gate != nil && c.enteredCounts[gate.Process] < gate.EnteredAccess {
		c.t.Fatalf("event %v passed the closed gate %+v", remaining[0], gate)
	}
	if e.Kind == event.KindExit {
		c.unwritten = append(c.unwritten, remaining[0].String())
	}
	c.remaining[process], c.enteredCounts[process] = remaining[1:], max(c.enteredCounts[process], uint32(e.Access))
	return nil
}

func (c *historyCheck) writeOutput(_ int, _ descriptor.Stream, content []byte) error {
	index := slices.Index(c.unwritten, string(content))
	if index < 0 {
		c.t.Fatalf("the output of %s precedes its event", content)
	}
	c.unwritten = slices.Delete(c.unwritten, index, index+1)
	return nil
}

// commitHistory reports the processes in any order, and regardless of the gates. divergenceIndex may be -1.
func commitHistory(t *testing.T, random *rand.Rand, history []historyEvent, divergenceIndex int) {
	check := &historyCheck{t: t}
	for _, next := range listUpstream(history, divergenceIndex) {
		check.remaining[next.process] = append(check.remaining[next.process], next)
	}
	committer := newEpochCommitter(&replay.Options{Selected: []int{0, 1, 2, 3, 4}, Observe: check.observeEvent, WriteOutput: check.writeOutput},
		slices.Repeat([]event.Process{{Parent: event.NoParent}}, historyProcessCount))
	merger := reportMerger{streams: make([]mergedStream, 1), handle: func(_ int, merged *record) error { return committer.addRecord(merged) }}
	reporter, options := rangeReporter{report: newReportWriter()}, replay.Options{Selected: committer.options.Selected, Plan: &plan.Plan{Gates: make([][]plan.Gate, historyProcessCount)}}
	reporter.configure(&options, len(options.Plan.Gates), true)
	receiveReport := func() {
		reporter.flushRanges(options.Selected, true)
		content, _ := reporter.report.takeContent()
		requireNoError(t, merger.addContent(0, content))
		requireNoError(t, committer.commitAvailable())
	}
	var unreported [historyProcessCount][]int
	for index, next := range history {
		unreported[next.process] = append(unreported[next.process], index)
	}
	for epochs := listEpochs(random, history); len(epochs) > 0 || len(slices.Concat(unreported[:]...)) > 0; receiveReport() {
		if len(epochs) > 0 && random.IntN(4) == 0 {
			committer.addEpoch(epochs[0])
			epochs = epochs[1:]
		}
		process := random.IntN(historyProcessCount)
		for count := random.IntN(30); count > 0 && len(unreported[process]) > 0; count-- {
			index := unreported[process][0]
			access, phase := splitEventKey(history[index].key)
			verified := &event.Event{Kind: event.KindEntry + event.Kind(phase), Access: uint64(access)}
			if unreported[process] = unreported[process][1:]; index == divergenceIndex {
				unreported[process] = nil
				requireNoError(t, options.ForwardDivergence(&replay.Divergence{Process: process, Expected: verified}))
				break
			}
			if phase == causal.PhaseExit {
				options.ForwardOutput(replay.Output{Process: process, Access: verified.Access, Content: []byte(history[index].String())})
			}
			requireNoError(t, options.Observe(process, verified))
		}
	}
	committer.completePlan()
	receiveReport()
	requireNoError(t, committer.flushOutput())
	if (committer.divergence != nil) != (divergenceIndex >= 0) || len(check.unwritten) > 0 {
		t.Fatalf("the divergence at event %d gave %v, and the output of %v is missing", divergenceIndex, committer.divergence, check.unwritten)
	}
	if left := slices.Concat(check.remaining[:]...); divergenceIndex < 0 && (len(left) > 0 || committer.backlogSize != 0 || committer.queuedGateCount != 0) {
		t.Fatalf("the events %v, %d bytes and %d gates are left", left, committer.backlogSize, committer.queuedGateCount)
	}
}

func TestEpochsHonorEveryGateAndShowNothingDownstreamOfADivergence(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		history := generateHistory(random)
		commitHistory(t, random, history, -1)
		commitHistory(t, random, history, random.IntN(len(history)))
	}
}

func TestOnlyProcessesAheadOfTheirGatesArePaused(t *testing.T) {
	committer := newEpochCommitter(&replay.Options{}, slices.Repeat([]event.Process{{Parent: event.NoParent}}, 2))
	requireNoError(t, committer.addRecord(&record{kind: recordRange, subject: 1, value: 2<<rangeLengthBits | 1}))
	if paused := committer.listPaused([]int{0, 1}); paused != nil {
		t.Errorf("with a small backlog %v are paused", paused)
	}
	committer.backlogSize += maxBacklogSize
	if paused := committer.listPaused([]int{0, 1}); !slices.Equal(paused, []int{1}) {
		t.Errorf("with a full backlog %v are paused, expected [1]", paused)
	}
}
