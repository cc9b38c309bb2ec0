package store

import (
	"sync"
	"time"

	"reprise/internal/storage/storerpc"
)

const (
	// growthPeriod covers the daily cycle of a fleet's jobs.
	growthPeriod         = 24 * time.Hour
	growthSampleInterval = 10 * time.Minute
)

// growthLog has samples of a store's size within growthPeriod, the oldest first.
type growthLog struct {
	mutex   sync.Mutex
	samples []growthSample
}

type growthSample struct {
	time        time.Time
	storedBytes uint64
}

// addSample forgets the earlier ones unless the store is caught up, since copying from a peer is no growth of the
// group.
func (l *growthLog) addSample(now time.Time, storedBytes uint64, isCaughtUp bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isCaughtUp {
		l.samples = nil
	} else if len(l.samples) == 0 || now.Sub(l.samples[len(l.samples)-1].time) >= growthSampleInterval {
		l.samples = append(l.samples, growthSample{now, storedBytes})
	}
	for len(l.samples) > 0 && now.Sub(l.samples[0].time) > growthPeriod {
		l.samples = l.samples[1:]
	}
}

func (l *growthLog) getGrowth(now time.Time, storedBytes, availableBytes uint64) storerpc.Growth {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	growth := storerpc.Growth{AvailableBytes: availableBytes}
	if len(l.samples) > 0 {
		oldest := l.samples[0]
		growth.Period, growth.AddedBytes = now.Sub(oldest.time), storedBytes-min(storedBytes, oldest.storedBytes)
	}
	return growth
}
