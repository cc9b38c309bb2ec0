package retry

import (
	"errors"
	"syscall"
	"time"
)

const releaseTimeout = 5 * time.Second

// AcquireReleased repeats acquire for up to releaseTimeout while it finds its port or its file lock in use.
// A killed predecessor keeps both until the kernel has torn down its process, and releases them in no fixed order.
func AcquireReleased(acquire func() error) error {
	for deadline := time.Now().Add(releaseTimeout); ; time.Sleep(MaxDelay) {
		err := acquire()
		isInUse := errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EWOULDBLOCK)
		if !isInUse || time.Now().After(deadline) {
			return err
		}
	}
}
