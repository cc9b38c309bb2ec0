// Package retry has the delays between attempts of an operation that failed.
//
// Nodes retry for as long as their context lasts, because a store or an agent that is down comes
// back. The delay doubles from MinDelay, so that a lost packet costs milliseconds, up to MaxDelay,
// so that the end of an outage is noticed within the time in which events must be saved.
package retry

import (
	"context"
	"time"
)

// The bounds of the delay between two attempts.
const (
	MinDelay = 5 * time.Millisecond
	MaxDelay = 100 * time.Millisecond
)

// GetNextDelay returns the delay that follows previous, which is 0 after a success.
func GetNextDelay(previous time.Duration) time.Duration {
	return min(max(2*previous, MinDelay), MaxDelay)
}

// SleepFor returns nil after duration, or the error of ctx if that ends first.
func SleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
