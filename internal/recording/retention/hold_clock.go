package retention

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// holdClock knows how far the saving of the holds of causal sets is behind. It is safe for concurrent use.
type holdClock struct {
	// fetchTime is Options.FetchHoldTime.
	fetchTime func(ctx context.Context) time.Time
	holdTime  atomic.Pointer[time.Time]
	// update is the fetch of the running pass.
	update sync.WaitGroup
}

// startUpdate returns a function that waits for the update.
func (c *holdClock) startUpdate(ctx context.Context) (wait func()) {
	if c.fetchTime != nil {
		c.update.Go(func() {
			if holdTime := c.fetchTime(ctx); !holdTime.IsZero() {
				c.holdTime.Store(&holdTime)
			}
		})
	}
	return c.update.Wait
}

// getDelay returns the age of the oldest failure that may lack its holds.
func (c *holdClock) getDelay() time.Duration {
	if c.fetchTime == nil {
		return 0
	} else if holdTime := c.holdTime.Load(); holdTime != nil {
		return time.Since(*holdTime)
	}
	return math.MaxInt64
}
