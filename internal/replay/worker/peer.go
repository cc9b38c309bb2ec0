package worker

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/fleet/transport"
)

// peer sends counters to another worker. Counters only grow, so a message may be repeated.
type peer struct {
	job         *job
	address     string
	startSender sync.Once
	hasUnsent   signal

	mutex       sync.Mutex
	unsent      map[uint32]uint32 // by process
	failureTime time.Time         // zero unless the last message failed
}

func newPeer(owner *job, address string) *peer {
	return &peer{job: owner, address: address, hasUnsent: make(signal, 1), unsent: map[uint32]uint32{}}
}

// connect starts the handshake ahead of the first counter, which may be on the critical path.
func (p *peer) connect() { p.startSender.Do(func() { go p.runSender() }) }

func (p *peer) sendCounter(process, enteredCount uint32) {
	p.mutex.Lock()
	p.unsent[process] = max(p.unsent[process], enteredCount)
	p.mutex.Unlock()
	p.hasUnsent.notify()
}

// runSender sends a counter at once, unless the last message left within jobSpec.MessageInterval.
func (p *peer) runSender() {
	timer, err := newPacer()
	if err != nil {
		p.job.stop(err)
		return
	}
	defer timer.file.Close()
	client := newWorkerClient(p.address, p.job.identity)
	defer client.Close()
	client.Send([][]byte{newRequestHeader(methodPing, p.job.id)}, func([]byte, error) {}) // a counter meets any error too
	for nextTime := time.Now(); ; {
		select {
		case <-p.job.running.Done():
			return
		case <-p.hasUnsent:
		}
		if timer.sleepUntil(nextTime); p.sendMessage(client) {
			nextTime = time.Now().Add(min(p.job.spec.MessageInterval, maxMessageInterval))
		}
	}
}

func (p *peer) sendMessage(client *transport.Client) (isSent bool) {
	message := counterMessage{sender: uint32(p.job.spec.Ordinal)}
	p.mutex.Lock()
	for process, enteredCount := range p.unsent {
		message.counters = append(message.counters, counterValue{process, enteredCount})
	}
	clear(p.unsent)
	p.mutex.Unlock()
	if len(message.counters) == 0 {
		return false
	}
	message.reportSize, _ = p.job.report.getSizes()
	p.job.timeline.messageCount.Add(1)
	client.Send([][]byte{newRequestHeader(methodSetCounters, p.job.id), message.encode()}, func(reply []byte, err error) {
		_, err = parseReply(reply, err)
		p.endMessage(&message, err)
	})
	return true
}

// formatPeerFailure returns the start of the error of a worker that cannot reach the one at address. The coordinator recognizes it.
func formatPeerFailure(address string) string {
	return "cannot send counters to worker " + address + ": "
}

func (p *peer) endMessage(message *counterMessage, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case err == nil:
		p.failureTime = time.Time{}
		return
	case p.failureTime.IsZero():
		p.failureTime = time.Now()
	case time.Since(p.failureTime) > peerTimeout:
		p.job.stop(fmt.Errorf("%s%w", formatPeerFailure(p.address), err))
	}
	for _, counter := range message.counters {
		p.unsent[counter.process] = max(p.unsent[counter.process], counter.enteredCount)
	}
	time.AfterFunc(retry.MaxDelay, p.hasUnsent.notify)
}

// exportList holds the values of one process's counter that other workers wait for.
type exportList struct {
	process uint32

	mutex        sync.Mutex
	enteredCount uint32
	pending      []export // by ascending Access
}

// addExports accepts values in any order, also those that the counter has passed.
func (l *exportList) addExports(added []export, peers []*peer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first, _ := slices.BinarySearchFunc(l.pending, slices.MinFunc(added, compareExports), compareExports)
	l.pending = append(l.pending, added...)
	slices.SortFunc(l.pending[first:], compareExports)
	l.releaseLocked(peers)
}

func compareExports(first, second export) int { return cmp.Compare(first.Access, second.Access) }

// advanceCounter sends the counter to the peers that it now releases.
func (l *exportList) advanceCounter(enteredCount uint32, peers []*peer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.enteredCount = enteredCount
	l.releaseLocked(peers)
}

func (l *exportList) releaseLocked(peers []*peer) {
	for ; len(l.pending) > 0 && l.pending[0].Access <= l.enteredCount; l.pending = l.pending[1:] {
		peers[l.pending[0].Peer].sendCounter(l.process, l.enteredCount)
	}
}
