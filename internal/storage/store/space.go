package store

import (
	"sync"
	"time"

	"reprise/internal/storage/storerpc"
)

// A day of samples covers the cycle of a fleet's load.
const sizeSampleInterval, maxSizeSampleCount = 10 * time.Minute, 144

type sizeSample struct {
	time        time.Time
	storedBytes uint64
}

// sizeHistory is the basis of the forecast of doctor.
type sizeHistory struct {
	mutex   sync.Mutex
	samples []sizeSample
}

// sampleSize starts anew during a catch-up, which is no growth of the fleet's data.
func (e *engine) sampleSize() {
	history, next := &e.store.sizeHistory, sizeSample{time.Now(), e.getStoredBytes()}
	history.mutex.Lock()
	defer history.mutex.Unlock()
	switch count := len(history.samples); {
	case !e.isCaughtUp():
		history.samples = nil
	case count == 0 || next.time.Sub(history.samples[count-1].time) >= sizeSampleInterval:
		history.samples = append(history.samples[max(count+1-maxSizeSampleCount, 0):], next)
	}
}

// getSpace returns nil if the disk does not report its free space.
func (e *engine) getSpace() *storerpc.Space {
	freeBytes, err := e.disk.GetFreeBytes()
	if err != nil {
		return nil
	}
	space, storedBytes := &storerpc.Space{RemainingBytes: freeBytes - min(freeBytes, e.options.MinFreeBytes)}, e.getStoredBytes()
	if quota := e.options.MaxStoredBytes; quota > 0 {
		space.RemainingBytes = min(space.RemainingBytes, quota-min(quota, storedBytes+e.quarantine.storedBytes.Load()))
	}
	history := &e.store.sizeHistory
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if len(history.samples) > 0 {
		space.Growth, space.Period = int64(storedBytes-history.samples[0].storedBytes), time.Since(history.samples[0].time)
	}
	return space
}

// GetDiskUsage returns the stored bytes as a fraction of those at which the store refuses new data, or 0 if that is unknown.
func (s *Store) GetDiskUsage() float64 {
	e := s.engine.Load()
	space, storedBytes := e.getSpace(), float64(e.getStoredBytes())
	if space == nil || storedBytes == 0 {
		return 0
	}
	return storedBytes / (storedBytes + float64(space.RemainingBytes))
}
