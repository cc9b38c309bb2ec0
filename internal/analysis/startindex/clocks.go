package startindex

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise/internal/analysis/summarize"
)

const referenceMaxAge, referenceTimeout = 10 * time.Second, 300 * time.Millisecond

// updateReferences relates the monotonic clock of each store, which the hosts measure, to the median of the stores'
// wall clocks. The clocks of earlier incarnations stay known.
func (e *LocalExaminer) updateReferences(ctx context.Context) {
	if time.Since(e.referenceTime) < referenceMaxAge {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout)
	defer cancel()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	var wallOffsets []int64
	client, localOrigins := e.Catalog.GetOptions().Client, map[string]int64{}
	for _, name := range client.GetStoreNames() {
		probes.Go(func() {
			status, err := client.GetStatus(ctx, name)
			now := time.Now().UnixNano()
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				wallOffsets = append(wallOffsets, status.WallTime-now)
				localOrigins[fmt.Sprintf("%s/%x", name, status.Incarnation)] = now - status.MonotonicTime
			}
		})
	}
	probes.Wait()
	slices.Sort(wallOffsets)
	if e.referenceTime = time.Now(); e.references == nil {
		e.references = summarize.References{}
	}
	for reference, origin := range localOrigins {
		e.references[reference] = origin + wallOffsets[len(wallOffsets)/2]
	}
}
