package player

import (
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/debug/timeline"
)

// The sums give the script work, and so snapshots.
const pipelineScript = `import os, subprocess, threading
reader, writer = os.pipe()
if os.fork() == 0:
    def send():
        for count in range(100):
            os.write(writer, b"%08d" % sum(range(count * 1000)))
    sender = threading.Thread(target=send)
    sender.start()
    sender.join()
    os._exit(0)
os.close(writer)
count = 0
while content := os.read(reader, 8):
    count += 1
    sum(range(50000))
    os.write(1, content)
    if count % 40 == 0:
        subprocess.run(["/bin/true"])
`

func startPipeline(t *testing.T, lanes *timeline.Timeline) *Player {
	started := inspecttest.RequireValue(New(t.Context(), lanes, []int{0}))
	t.Cleanup(func() {
		if err := started.Close(); err != nil {
			t.Error(err)
		}
	})
	return started
}

func recordPipeline(t *testing.T) *timeline.Timeline {
	log, _ := shimtest.Record(t, "/usr/bin/python3", "-I", "-S", "-c", pipelineScript)
	return timeline.New(inspecttest.NewAnalyzer(t, log))
}

func (p *Player) listPositions() (positions []Position) {
	for _, processIndex := range p.selected {
		positions = append(positions, p.GetPosition(processIndex))
	}
	return positions
}

func TestGoingBackStopsWhereANewReplayDoes(t *testing.T) {
	t.Parallel()
	lanes, ctx, random := recordPipeline(t), t.Context(), rand.New(rand.NewPCG(1, 2))
	rewound := startPipeline(t, lanes)
	rewound.EnableSnapshots()
	if err := rewound.RunToEnd(ctx); err != nil || len(rewound.scripts[0].snapshots) == 0 {
		t.Fatalf("the replay left %d snapshots, with the error %v", len(rewound.scripts[0].snapshots), err)
	}
	for number := lanes.Processes[0].AccessCount - 2; number > 40; number -= 1 + random.Uint64N(40) {
		fresh := inspecttest.RequireValue(New(ctx, lanes, []int{0}))
		var values [2][]Variable
		for index, replayer := range []*Player{rewound, fresh} {
			if err := replayer.SeekAccess(ctx, causal.AccessID{Number: number}); err != nil {
				t.Fatal(err)
			}
			values[index], _ = replayer.EvaluateExpression(ctx, 0, "globals().get('count')")
		}
		if actual, expected := rewound.listPositions(), fresh.listPositions(); !reflect.DeepEqual(actual, expected) || !slices.Equal(values[0], values[1]) {
			t.Errorf("before access %d the stop is %+v with %v, expected %+v with %v", number, actual, values[0], expected, values[1])
		}
		if err := fresh.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if err := rewound.RunToEnd(ctx); err != nil || !rewound.GetPosition(0).HasEnded {
		t.Errorf("the replay stopped at %+v with the error %v, expected its end", rewound.GetPosition(0), err)
	}
}

func TestSnapshotsAreThinnedAndBounded(t *testing.T) {
	t.Parallel()
	lanes := recordPipeline(t)
	for _, memoryBudget := range []uint64{1 << 40, 1} {
		replayer := startPipeline(t, lanes)
		replayer.schedule.memoryBudget = memoryBudget
		if err := replayer.RunToEnd(t.Context()); err != nil {
			t.Fatal(err)
		}
		// Of three snapshots in a row, the first is at least twice as old as the last.
		maxCount := 2*bits.Len64(uint64(replayer.scripts[0].work.Load()/int64(snapshotInterval/4))) + 2
		if memoryBudget == 1 {
			maxCount = 1
		}
		if count := len(replayer.scripts[0].snapshots); count == 0 || count > maxCount {
			t.Errorf("a budget of %d bytes left %d snapshots, expected 1 to %d", memoryBudget, count, maxCount)
		}
	}
}

func TestStepBackAmongManyProcessesMatchesAFullSearch(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "/bin/sh", "-c", "for name in $(seq 25); do echo $name | /bin/cat; done")
	replayer, ctx := startPipeline(t, timeline.New(inspecttest.NewAnalyzer(t, log))), t.Context()
	replayer.EnableSnapshots()
	if err := replayer.RunToEnd(ctx); err != nil {
		t.Fatal(err)
	}
	for range 30 {
		var expected target
		for _, index := range replayer.selected {
			lane := inspecttest.RequireValue(replayer.GetLane(ctx, index))
			if mark := inspecttest.RequireValue(lane.FindLastMark(func(monotonic int64) bool {
				return replayer.limits[index].getCommonTime(monotonic).Before(replayer.stop.time)
			})); mark != nil {
				expected = slices.MaxFunc([]target{expected, replayer.newTarget(index, mark)}, compareTargetTimes)
			}
		}
		if err := replayer.StepFleetBack(ctx, 1); err != nil || !slices.Equal(replayer.ListTargets(), []causal.AccessID{expected.AccessID}) {
			t.Fatalf("the step went to %v with the error %v, expected %v", replayer.ListTargets(), err, expected.AccessID)
		}
	}
}
