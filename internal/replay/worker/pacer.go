package worker

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pacer waits for less than a millisecond, to which an idle Go runtime rounds time.Sleep. Unlike
// nanosleep it parks the goroutine, and so leaves its P to those that receive counters.
type pacer struct {
	descriptor int
	file       *os.File
}

func newPacer() (*pacer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	return &pacer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleepUntil returns at once after an error, which only costs packets.
func (p *pacer) sleepUntil(deadline time.Time) {
	remaining := time.Until(deadline)
	if remaining > 0 && unix.TimerfdSettime(p.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(remaining.Nanoseconds())}, nil) == nil {
		var expirationCount [8]byte
		_, _ = p.file.Read(expirationCount[:])
	}
}
