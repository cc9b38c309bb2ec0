package transport

import (
	"container/list"
	"context"
	"sync"

	"golang.org/x/sys/unix"
)

// handshakeQueue keeps connections without a certificate, such as those of a port scanner, from taking the descriptors that a store needs for its files.
type handshakeQueue struct {
	maxCount int
	mutex    sync.Mutex
	pending  list.List // of context.CancelFunc, oldest first
}

// newHandshakeQueue returns a queue for half of the process's descriptors.
func newHandshakeQueue() *handshakeQueue {
	const maxHandshakeCount = 1 << 14
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // a failure leaves the default
	return &handshakeQueue{maxCount: int(min(limit.Cur/2, maxHandshakeCount))}
}

// addHandshake cancels the oldest handshake if there are too many. The caller calls remove when its own has ended.
func (q *handshakeQueue) addHandshake(cancel context.CancelFunc) (remove func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	element := q.pending.PushBack(cancel)
	if q.pending.Len() > q.maxCount {
		q.pending.Remove(q.pending.Front()).(context.CancelFunc)()
	}
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.pending.Remove(element)
	}
}
