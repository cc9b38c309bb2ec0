package replay_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

var damageCount = flag.Int("damages", 60, "number of damaged recordings to replay")

func damageEvents(random *rand.Rand, events []event.Event) []event.Event {
	events = slices.Clone(events)
	// Most of what replay interprets lies at the start of a process or a program.
	index := random.IntN(1 + random.IntN(len(events)))
	damaged, other := &events[index], events[random.IntN(len(events))]
	values := []uint64{0, 1, 1 << 31, 1 << 46, 1<<63 - 1, 1<<64 - 1, random.Uint64()}
	switch value := values[random.IntN(len(values))]; random.IntN(8) {
	case 0:
		return slices.Delete(events, index, min(len(events), index+1+random.IntN(20)))
	case 1:
		return slices.Insert(events, index, other)
	case 2:
		damaged.Kind = other.Kind
	case 3:
		damaged.Call = other.Call
	case 4:
		damaged.Call = event.CallSignal + event.Call(random.IntN(int(event.CallCount-event.CallSignal)))
	case 5:
		damaged.Buffers = other.Buffers[:random.IntN(len(other.Buffers)+1)]
	case 6:
		damaged.Result, damaged.Thread = int64(value), uint32(random.IntN(2))
	default:
		damaged.Arguments[random.IntN(event.MaxArgumentCount)] = value
	}
	return events
}

// An imported recording is untrusted. Whatever its events are, the replay ends and does not panic.
func TestDamagedEventsEndTheReplay(t *testing.T) {
	log, _ := shimtest.Record(t, "dash", "-c", `trap 'echo caught' USR1; echo $(/bin/echo child); kill -USR1 $$`)
	intact := slices.Clone(log.Events)
	for seed := range uint64(*damageCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		copy(log.Events, intact)
		processIndex := random.IntN(len(intact))
		log.Events[processIndex] = damageEvents(random, intact[processIndex])
		t.Run("", func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := startReplay(t, log, replay.Options{StallTimeout: time.Second}).Run(ctx); ctx.Err() != nil {
				t.Errorf("seed %d did not end: %v", seed, err)
			}
		})
	}
}
