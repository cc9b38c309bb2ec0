package replay_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// repeatedLog is a run in which one script without children ran many times.
type repeatedLog struct {
	event.Log
	processes []event.Process
}

func (l repeatedLog) ListProcesses() []event.Process { return l.processes }

func (l repeatedLog) OpenEvents(ctx context.Context, _ int) (event.Reader, error) {
	return l.Log.OpenEvents(ctx, 0)
}

// Each script's exit waits for that of a neighbor. If that is the next one, all must start although none has ended.
func TestScriptsStartWhenTheyAreNeeded(t *testing.T) {
	const scriptCount = 150
	recorded, _ := shimtest.Record(t, "/bin/true")
	log, lastAccess := repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), scriptCount)}, uint32(countAccesses(recorded))
	for offset, maxLiveCount := range map[int]int32{-1: scriptCount / 2, 1: scriptCount} {
		forEachMode(t, func(t *testing.T, options replay.Options) {
			options.Log, options.Plan = log, &plan.Plan{Gates: make([][]plan.Gate, scriptCount)}
			for index := range scriptCount {
				if options.Selected = append(options.Selected, index); index+offset >= 0 && index+offset < scriptCount {
					options.Plan.Gates[index] = []plan.Gate{{Access: lastAccess, Process: int32(index + offset), EnteredAccess: lastAccess}}
				}
			}
			var liveCount atomic.Int32
			options.Observe = func(_ int, e *event.Event) error {
				if e.Call == unix.SYS_EXIT_GROUP {
					liveCount.Add(-1)
				} else if e.Access == 1 && e.Kind == event.KindEntry && liveCount.Add(1) > maxLiveCount {
					return fmt.Errorf("more than %d scripts are alive", maxLiveCount)
				}
				return nil
			}
			session, err := replay.Start(options)
			requireNoError(t, err)
			defer session.Close()
			(&replayer{Session: session}).requireStatus(t, replay.StatusReproduced)
		})
	}
}

// payloadLog stores one payload by the zero hash.
type payloadLog struct {
	*shimtest.Log
	payload []byte
}

func (l *payloadLog) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	if hash == (event.Hash{}) {
		return l.payload, nil
	}
	return l.Log.ReadBlob(ctx, hash)
}

func TestLargePayloadsAreLoadedAsTheyAreNeeded(t *testing.T) {
	const writeCount, payloadSize, maxGrowth = 40, 8 << 20, 160 << 20
	recorded, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; my $image = "x" x shift;
		do { syswrite $null, $image } until syswrite $null, "y"`, fmt.Sprint(payloadSize))
	// The ring does not hold so many writes, so the one iteration is repeated with a result of 0 for its condition.
	first := findEvent(t, recorded.Events[0], event.KindEntry, unix.SYS_WRITE)
	iteration := slices.Clone(recorded.Events[0][first:][:4])
	log := &payloadLog{recorded, iteration[1].Buffers.Find(event.RolePayloadRest)}
	iteration[1].Buffers, iteration[3].Result = event.Buffers(nil).Append(event.RolePayloadRest|event.RoleReference, make([]byte, len(event.Hash{}))), 0
	recorded.Events[0] = slices.Insert(recorded.Events[0], first, slices.Repeat(iteration, writeCount)...)
	measureHeap := func() uint64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return statistics.HeapAlloc
	}
	limit := measureHeap() + maxGrowth
	session, err := replay.Start(replay.Options{Log: log, Selected: []int{0}, Plan: &plan.Plan{Gates: make([][]plan.Gate, 1)}, Observe: func(_ int, e *event.Event) error {
		if e.Call == unix.SYS_WRITE && measureHeap() > limit {
			return fmt.Errorf("the heap has grown by more than %d bytes at access %d", maxGrowth, e.Access)
		}
		return nil
	}})
	requireNoError(t, err)
	defer session.Close()
	(&replayer{Session: session}).requireStatus(t, replay.StatusReproduced)
}
