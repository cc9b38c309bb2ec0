package triage

// No single machine's clock decides that a failure is too old to report, or lies in the future.

import (
	"context"
	"slices"
	"sync"
	"time"

	"reprise/internal/storage/quorum"
)

const (
	// A storeClock is set again after maxClockAge.
	maxClockAge = 30 * time.Second
	// This machine's clock is kept if it is within minClockError, which exceeds the error of the measurement.
	minClockError = 5 * probeTimeout
)

// fetchStoreTimes returns the median of the stores' wall clocks. Of an even number it returns the two middle ones.
func fetchStoreTimes(ctx context.Context, client *quorum.Client) (earlier, later time.Time) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	var offsets []time.Duration
	for _, name := range client.GetStoreNames() {
		probes.Go(func() {
			status, err := client.GetStatus(ctx, name)
			offset := time.Until(time.Unix(0, status.WallTime))
			if offset.Abs() < minClockError {
				offset = 0
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				offsets = append(offsets, offset)
			}
		})
	}
	if probes.Wait(); len(offsets) == 0 {
		offsets = []time.Duration{0}
	}
	slices.Sort(offsets)
	return time.Now().Add(offsets[(len(offsets)-1)/2]), time.Now().Add(offsets[len(offsets)/2])
}

// storeClock repeats the earlier result of fetchStoreTimes, by which nothing seems older than it is.
type storeClock struct {
	mutex sync.Mutex
	// storeTime is the result at fetchTime, which has a monotonic reading.
	storeTime, fetchTime time.Time
}

func (c *storeClock) fetchCurrentTime(ctx context.Context, client *quorum.Client) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fetchTime.IsZero() || time.Since(c.fetchTime) > maxClockAge {
		c.storeTime, _ = fetchStoreTimes(ctx, client)
		c.fetchTime = time.Now()
	}
	return c.storeTime.Round(0).Add(time.Since(c.fetchTime))
}
