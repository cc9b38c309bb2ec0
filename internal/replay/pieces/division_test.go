package pieces

import (
	"testing"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

type summarizedLog struct {
	event.Log
	processes []event.Process
}

func (l summarizedLog) ListProcesses() []event.Process { return l.processes }

func TestOneMachineDividesOnlyWhatWouldLeaveCoresIdle(t *testing.T) {
	store := &memoryStore{}
	for second := range uint64(60) {
		store.entries = append(store.entries, checkpoint.Entry{ID: second + 1, Work: time.Duration(second) * time.Second})
	}
	for name, test := range map[string]struct {
		processCount, coreCount int
		gaps                    []event.Gap
		expected                bool
	}{
		"one process":            {1, 4, nil, true},
		"one core":               {1, 1, nil, false},
		"still running":          {1, 4, []event.Gap{{Kind: event.GapStillRunning}}, true},
		"lost events":            {1, 4, []event.Gap{{Kind: event.GapOverflow}}, false},
		"children on four cores": {100, 4, nil, false},
		"children on 16 cores":   {100, 16, nil, true},
	} {
		options, log := Options{Checkpoints: store}, summarizedLog{}
		for index := range test.processCount {
			log.processes = append(log.processes, event.Process{AccessCount: 4e6 / uint64(test.processCount), Gaps: test.gaps})
			options.Replay = replay.Options{Log: log, Selected: append(options.Replay.Selected, index)}
		}
		if actual := IsFasterDivided(&options, test.coreCount); actual != test.expected {
			t.Errorf("%s: IsFasterDivided is %t, expected %t", name, actual, test.expected)
		}
	}
}
