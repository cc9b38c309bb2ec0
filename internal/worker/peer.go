package worker

import (
	"fmt"
	"sync"
	"time"

	"reprise/internal/transport"
)

const (
	// maxMessagesInFlight trades latency for batching: later counters wait for a reply and share a message.
	maxMessagesInFlight = 4
	retryDelay          = 100 * time.Millisecond
)

// peer sends counters to another worker. Counters only grow, so a message may be repeated.
type peer struct {
	job     *job
	address string
	client  *transport.Client

	mutex        sync.Mutex
	unsent       map[uint32]uint32 // by process
	messageCount int               // in flight
	failureTime  time.Time         // zero unless the last message failed
}

func (p *peer) sendCounter(process, enteredCount uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unsent[process] = max(p.unsent[process], enteredCount)
	p.flushLocked()
}

func (p *peer) flushLocked() {
	if len(p.unsent) == 0 || p.messageCount == maxMessagesInFlight {
		return
	}
	message := counterMessage{sender: uint32(p.job.spec.Ordinal)}
	message.reportSize, _ = p.job.report.getSizes()
	for process, enteredCount := range p.unsent {
		message.counters = append(message.counters, counterValue{process, enteredCount})
	}
	clear(p.unsent)
	p.messageCount++
	p.client.Send([][]byte{newRequestHeader(methodSetCounters, p.job.id), message.encode()}, func(reply []byte, err error) {
		if _, err = parseReply(reply, err); err == nil {
			p.endMessage(&message, nil)
		} else {
			time.AfterFunc(retryDelay, func() { p.endMessage(&message, err) })
		}
	})
}

func (p *peer) endMessage(message *counterMessage, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.messageCount--
	switch {
	case p.job.running.Err() != nil:
		return
	case err == nil:
		p.failureTime = time.Time{}
	case p.failureTime.IsZero():
		p.failureTime = time.Now()
	case time.Since(p.failureTime) > peerTimeout:
		p.job.stop(fmt.Errorf("cannot send counters to worker %s: %w", p.address, err))
		return
	}
	if err != nil {
		for _, counter := range message.counters {
			p.unsent[counter.process] = max(p.unsent[counter.process], counter.enteredCount)
		}
	}
	p.flushLocked()
}

// exportList holds the values of one process's counter that other workers wait for.
//
// Each batch is sorted, but may have lower values than an earlier one. That delays a counter
// at worst: batches follow a topological order, so no earlier value depends on a later batch.
type exportList struct {
	mutex        sync.Mutex
	enteredCount uint32
	pending      []export
}

// update adds exports, advances the counter, and sends it to the peers that it now releases.
func (l *exportList) update(peers []*peer, enteredCount uint32, added ...export) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.enteredCount, l.pending = max(l.enteredCount, enteredCount), append(l.pending, added...)
	var isSent [MaxCount / 64]uint64
	for ; len(l.pending) > 0 && l.pending[0].Access <= l.enteredCount; l.pending = l.pending[1:] {
		next := l.pending[0]
		if word, bit := &isSent[next.Peer/64], uint64(1)<<(next.Peer%64); *word&bit == 0 {
			*word |= bit
			peers[next.Peer].sendCounter(next.Process, l.enteredCount)
		}
	}
}
