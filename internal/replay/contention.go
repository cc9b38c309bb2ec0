package replay

import (
	"sync/atomic"
	"time"
)

// The measurements behind these values are in journal/replay-engine.md.
const (
	// An iteration of a search that takes minPreemptionTime has lost its core to other work.
	minPreemptionTime = 500 * time.Microsecond
	// The cores are contended for contentionTime if searches have lost a quarter of sampleTime.
	sampleTime     = 40 * time.Millisecond
	contentionTime = time.Second
)

// contentionMeter notices that other work wants the cores of the pollers. It is safe for concurrent use.
type contentionMeter struct {
	searchedTime, lostTime atomic.Int64
	_                      [cacheLineSize]byte // every pass of a poller reads the rest
	endTime                atomic.Int64
}

// addSearch takes a search that has ended at now, and the part of it that was spent without a core.
func (m *contentionMeter) addSearch(now, searchedTime, lostTime time.Duration) {
	if lostTime > 0 {
		m.lostTime.Add(int64(lostTime))
	}
	if m.searchedTime.Add(int64(searchedTime)) >= int64(sampleTime) {
		if totalTime := m.searchedTime.Swap(0); 4*m.lostTime.Swap(0) > totalTime {
			m.endTime.Store(int64(now + contentionTime))
		}
	}
}

func (m *contentionMeter) isContended(now time.Duration) bool { return int64(now) < m.endTime.Load() }
