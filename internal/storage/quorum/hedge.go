package quorum

import (
	"context"
	"time"
)

const (
	// hedgeDelay is how long a read waits for a store that sends nothing before it also asks the next.
	hedgeDelay = 200 * time.Millisecond
	// A store that sends minBusySize bytes in each hedgeDelay gets up to maxHedgeIntervalCount of those.
	minBusySize, maxHedgeIntervalCount = 256 << 10, 10
)

// startHedgeTimer returns a channel that is closed when another store should be asked. getProgress is that of the connection.
// While replies arrive on it, the read is queued behind others, and a second copy would only load the reader's link.
func startHedgeTimer(ctx context.Context, getProgress func() uint64) <-chan struct{} {
	isDue, previousSize, intervalCount := make(chan struct{}), uint64(0), 0
	var checkProgress func()
	checkProgress = func() {
		if intervalCount++; intervalCount < maxHedgeIntervalCount && ctx.Err() == nil {
			if size := getProgress(); size >= previousSize+minBusySize {
				previousSize = size
				time.AfterFunc(hedgeDelay, checkProgress)
				return
			}
		}
		close(isDue)
	}
	time.AfterFunc(hedgeDelay, checkProgress)
	return isDue
}
