// Package audit is a store's log of who has read and removed what.
//
// The log is three series of JSON Lines files, so that no number of reads displaces a removal, and no number of
// requests with invented names a read. A request only queues its event, and a timer writes the files. Events that the
// queue cannot take are counted in a later one.
package audit

import (
	"hash/maphash"
	"log/slog"
	"strings"
	"sync"
	"time"

	"reprise/internal/storage/object"
)

// Action is what a caller has done.
type Action string

// The actions.
const (
	ActionRead        Action = "read"         // listed a run, or read one of its objects
	ActionReadContent Action = "read_content" // fetched content by hash; Run is what the client has said
	ActionSearch      Action = "search"       // listed or searched many runs
	ActionDenied      Action = "denied"
	ActionRemove      Action = "remove"
	ActionDiscard     Action = "discard_quarantined"
	ActionOverflow    Action = "overflow" // the log lacks LostCount earlier events
)

const (
	// repeatInterval is the time within which an event other than a removal is logged once.
	repeatInterval = 10 * time.Minute
	// maxRecentCount bounds the events that are remembered for that. Beyond it some are logged again.
	maxRecentCount = 1 << 16
	// maxQueuedCount bounds the events of one series that wait for the disk.
	maxQueuedCount = 1 << 16
	// writeInterval lets the events of one command share a sync.
	writeInterval = time.Second
)

// Event is one line of the log.
type Event struct {
	Time   time.Time `json:"time"`
	Action Action    `json:"action"`
	Run    string    `json:"run,omitempty"`
	Caller string    `json:"caller,omitempty"`
	Role   string    `json:"role,omitempty"`
	Serial string    `json:"serial,omitempty"`
	// ObjectCounts has the number of removed objects by kind.
	ObjectCounts map[string]int `json:"object_counts,omitempty"`
	LostCount    int            `json:"lost_count,omitempty"`
}

// The indexes of the series. The caller chooses the Run of an event in requestSeries freely.
const readSeries, removalSeries, requestSeries = 0, 1, 2

func (e *Event) getSeriesIndex() int {
	switch e.Action {
	case ActionRemove, ActionDiscard:
		return removalSeries
	case ActionDenied, ActionReadContent:
		return requestSeries
	default:
		return readSeries
	}
}

// Log is safe for concurrent use.
type Log struct {
	logger *slog.Logger
	seed   maphash.Seed
	// fileMutex protects the files of series, and mutex everything else. No one waits for the disk with mutex held.
	fileMutex, mutex sync.Mutex
	series           [3]series // see getSeriesIndex
	recentTimes      map[uint64]time.Time
	timer            *time.Timer // nil unless a write is due
	isClosed         bool
}

// NewLog returns the log in directory, which it creates with the first event. It does no I/O.
func NewLog(directory string, logger *slog.Logger) *Log {
	return &Log{
		logger: logger, seed: maphash.MakeSeed(), recentTimes: map[uint64]time.Time{},
		series: [...]series{
			readSeries:    {directory: directory, name: "reads", maxFileSize: largeFileSize},
			removalSeries: {directory: directory, name: "removals", maxFileSize: smallFileSize},
			requestSeries: {directory: directory, name: "requests", maxFileSize: smallFileSize},
		},
	}
}

// AddEvent sets the time of event and queues it. It never waits for the disk.
func (l *Log) AddEvent(event Event) {
	event.Run = event.Run[:min(len(event.Run), object.MaxNameSize)]
	key := maphash.Comparable(l.seed, [3]string{event.Serial, string(event.Action), event.Run})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, target := time.Now(), &l.series[event.getSeriesIndex()]
	if event.getSeriesIndex() != removalSeries && now.Sub(l.recentTimes[key]) < repeatInterval {
		return
	}
	if len(target.queued) == maxQueuedCount {
		target.lostCount++
		return
	}
	if len(l.recentTimes) == maxRecentCount {
		clear(l.recentTimes)
	}
	event.Time, event.Run = now.UTC(), strings.Clone(event.Run)
	l.recentTimes[key], target.queued = now, append(target.queued, event)
	l.scheduleWriteLocked()
}

func (l *Log) scheduleWriteLocked() {
	if l.timer == nil && !l.isClosed {
		l.timer = time.AfterFunc(writeInterval, l.writeQueued)
	}
}

// writeQueued keeps the events that the disk refuses queued, as far as there is room.
func (l *Log) writeQueued() {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.mutex.Lock()
	if l.timer != nil {
		l.timer.Stop()
	}
	l.timer = nil
	l.mutex.Unlock()
	for index := range l.series {
		target := &l.series[index]
		l.mutex.Lock()
		events, queuedCount, lostCount := target.listUnwritten(), len(target.queued), target.lostCount
		l.mutex.Unlock()
		err := target.appendEvents(events)
		if err != nil && !target.hasFailed {
			l.logger.Error("cannot write the audit log", "error", err)
		}
		l.mutex.Lock()
		if target.hasFailed = err != nil; target.hasFailed {
			l.scheduleWriteLocked()
		} else {
			target.queued, target.lostCount = append([]Event(nil), target.queued[queuedCount:]...), target.lostCount-lostCount
		}
		l.mutex.Unlock()
	}
}

// Close writes the queued events. Later ones are not written.
func (l *Log) Close() {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.writeQueued()
}
