package recording

import (
	"errors"
	"sync"
	"time"

	"reprise/internal/storage/quorum"
)

const (
	// outageTimeout is how long all stores may be silent before reads stop waiting for them. It is above one
	// request's timeout, so a prefetch that has failed does not fail the read that needs its content.
	outageTimeout = 20 * time.Second
	// outageErrorLifetime is how long reads then fail at once. Later ones ask the stores again.
	outageErrorLifetime = 2 * time.Second
)

// outageDetector keeps the timeouts of consecutive reads from adding up while no store answers.
type outageDetector struct {
	mutex sync.Mutex
	// startTime is the start of the first read that no store has answered, or zero if the last one was answered.
	startTime   time.Time
	failureTime time.Time
	failure     error
}

// runRead returns the error of read, or without calling it that of a recent read in a long outage.
func (o *outageDetector) runRead(read func() error) error {
	startTime := time.Now()
	o.mutex.Lock()
	failure := o.failure
	if o.failureTime.Sub(o.startTime) < outageTimeout || startTime.Sub(o.failureTime) > outageErrorLifetime {
		failure = nil
	}
	o.mutex.Unlock()
	if failure != nil {
		return failure
	}
	err := read()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !errors.Is(err, quorum.ErrStoresSilent) {
		o.startTime, o.failure = time.Time{}, nil
		return err
	}
	if o.failure, o.failureTime = err, time.Now(); o.startTime.IsZero() {
		o.startTime = startTime
	}
	return err
}
