package summarize

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording/activity"
	"reprise/internal/storage/quorum"
)

// FetchReferences relates the monotonic clock of each store that answers within timeout, which the hosts measure, to
// the median of the stores' wall clocks.
func FetchReferences(ctx context.Context, client *quorum.Client, timeout time.Duration) References {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	var wallOffsets []int64
	references := References{}
	for _, name := range client.GetStoreNames() {
		probes.Go(func() {
			status, err := client.GetStatus(ctx, name)
			now := time.Now().UnixNano()
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				wallOffsets = append(wallOffsets, status.WallTime-now)
				references[fmt.Sprintf("%s/%x", name, status.Incarnation)] = now - status.MonotonicTime
			}
		})
	}
	probes.Wait()
	slices.Sort(wallOffsets)
	for reference := range references {
		references[reference] += wallOffsets[len(wallOffsets)/2]
	}
	return references
}

// ComputeClockOffset returns what must be added to moment, a reading of the wall clock of the host of script in log.
func ComputeClockOffset(log event.Log, script *event.Script, moment time.Time, references References) time.Duration {
	clock, reading := (&Summarizer{log: log}).newScriptClock(script, references), activity.NewTime(moment)
	return clock.startOffset + clock.convertWallTime(reading).GetWallTime().Sub(reading.GetWallTime())
}
