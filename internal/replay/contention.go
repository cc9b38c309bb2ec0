package replay

import (
	"sync/atomic"
	"time"
)

// The measurements behind these values are in journal/replay-engine.md.
const (
	// An iteration of a search that takes minPreemptionTime has lost its core to other work.
	minPreemptionTime = 500 * time.Microsecond
	// The cores are contended if searches have lost a quarter of their time in a sample. That spans sampleTime, so that
	// one garbage collection is not enough. It lasts for sampleTime, and twice as long after each further such sample.
	sampleTime        = 100 * time.Millisecond
	minSearchedTime   = 40 * time.Millisecond
	maxContentionTime = 16 * sampleTime
)

// contentionMeter notices that other work wants the cores of the pollers. It is safe for concurrent use.
type contentionMeter struct {
	searchedTime, lostTime       atomic.Int64
	_                            [cacheLineSize]byte // every pass of a poller reads the rest
	sampleEnd, endTime, duration atomic.Int64
}

// addSearch takes a search that has ended at now, and the part of it that was spent without a core.
func (m *contentionMeter) addSearch(now, searchedTime, lostTime time.Duration) {
	if lostTime > 0 {
		m.lostTime.Add(int64(lostTime))
	}
	totalTime, sampleEnd := m.searchedTime.Add(int64(searchedTime)), m.sampleEnd.Load()
	if totalTime < int64(minSearchedTime) || int64(now) < sampleEnd || !m.sampleEnd.CompareAndSwap(sampleEnd, int64(now+sampleTime)) {
		return
	}
	var duration time.Duration
	if 4*m.lostTime.Swap(0) > m.searchedTime.Swap(0) {
		duration = min(max(sampleTime, 2*time.Duration(m.duration.Load())), maxContentionTime)
	}
	m.duration.Store(int64(duration))
	m.endTime.Store(int64(now + duration))
	m.sampleEnd.Store(int64(now + duration + sampleTime))
}

func (m *contentionMeter) isContended(now time.Duration) bool { return int64(now) < m.endTime.Load() }
