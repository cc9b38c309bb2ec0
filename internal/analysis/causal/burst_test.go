package causal_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// burst describes the traffic of testbed/workloads/mixed_scripts/burst.py: each script sends pipelines of requests
// to one of several Redis servers, on 5,000 accesses per second.
type burst struct {
	scriptCount, hostCount, serverCount, keyCount int
	duration                                      time.Duration
	// latency is the mean time from a send to its effect. clockError bounds the offset of each host.
	latency, clockError time.Duration
}

const (
	pipelineLength   = 16
	pipelineInterval = int64(2 * pipelineLength * time.Second / 5000)
	burstStartTime   = int64(10 * time.Second)
	firstBurstSocket = 3
)

type burstCommand uint8

const (
	burstGet burstCommand = iota
	burstIncrement
	burstSet
)

// burstRequest has true times, in microseconds after burstStartTime.
type burstRequest struct {
	sendTime, receiveTime uint32
	// rank is the position in the true order. value is the result of a counter, or 1 plus the rank of a SET.
	rank, key, value uint32
	server           uint16
	command          burstCommand
}

// burstLog produces its events on demand.
type burstLog struct {
	*eventtest.Log
	burst
	prologues [][]event.Event
	requests  [][]burstRequest // by script
}

func getBurstHost(host int) string { return fmt.Sprint("10.1.0.", 1+host) }

func (b burst) generate() *burstLog {
	log := &burstLog{Log: eventtest.NewLog(), burst: b}
	random := rand.New(rand.NewPCG(1, 0))
	type effect struct{ time, script, index uint32 }
	var effects []effect
	for script := range b.scriptCount {
		host := getBurstHost(script % b.hostCount)
		process := log.AddScript(fmt.Sprint("p", script), host)
		for server := range b.serverCount {
			process.ConnectSocket(firstBurstSocket+server, fmt.Sprint(host, ":", 10000+script*b.serverCount+server),
				fmt.Sprintf("10.2.0.%d:6379", 1+server))
		}
		process.SetTime(time.Millisecond) // so that the next script starts before its requests too
		requests, effectTimes := b.drawRequests(random)
		for index, effectTime := range effectTimes {
			effects = append(effects, effect{effectTime, uint32(script), uint32(index)})
		}
		log.prologues, log.requests = append(log.prologues, process.Events), append(log.requests, requests)
		process.EventCount += uint64(4 * len(requests))
		process.AccessCount += uint64(2 * len(requests))
	}
	slices.SortFunc(effects, func(first, second effect) int {
		return cmp.Or(int(first.time)-int(second.time), int(first.script)-int(second.script),
			int(first.index)-int(second.index))
	})
	values := make([][2]uint32, b.serverCount*b.keyCount)
	for rank, current := range effects {
		request := &log.requests[current.script][current.index]
		stored := &values[int(request.server)*b.keyCount+int(request.key)]
		switch request.rank = uint32(rank); request.command {
		case burstGet:
			request.value = stored[0]
		case burstSet:
			stored[0], request.value = request.rank+1, request.rank+1
		case burstIncrement:
			stored[1]++
			request.value = stored[1]
		}
	}
	return log
}

// drawRequests returns those of one script, and the times of their effects. The script is sometimes preempted.
func (b burst) drawRequests(random *rand.Rand) (requests []burstRequest, effectTimes []uint32) {
	drawDelay := func(mean time.Duration) uint32 { return 1 + uint32(random.ExpFloat64()*float64(mean.Microseconds())) }
	drawPause := func() uint32 {
		if random.IntN(100) == 0 {
			return drawDelay(2 * b.latency)
		}
		return 4 + drawDelay(4*time.Microsecond)
	}
	now := uint32(0)
	for start := random.Int64N(pipelineInterval); start < int64(b.duration); start += pipelineInterval {
		now = max(now, uint32(start/1000)+drawDelay(200*time.Microsecond))
		server, delay := uint16(random.IntN(b.serverCount)), drawDelay(b.latency)
		for range pipelineLength {
			now += drawPause()
			request := burstRequest{sendTime: now, server: server, key: uint32(math.Pow(float64(b.keyCount), random.Float64()))}
			if choice := random.Float64(); choice >= 0.7 {
				request.command = burstSet
			} else if choice >= 0.55 {
				request.command = burstIncrement
			}
			requests, effectTimes = append(requests, request), append(effectTimes, now+delay)
		}
		delay = drawDelay(b.latency)
		for index := len(requests) - pipelineLength; index < len(requests); index++ {
			now = max(now+drawPause(), effectTimes[index]+delay)
			requests[index].receiveTime = now
		}
	}
	return requests, effectTimes
}

// ListClockSamples has a sample for each second, whose offset is wrong by up to half its bound.
func (l *burstLog) ListClockSamples(bootID string) []event.ClockSample {
	random := rand.New(rand.NewPCG(uint64(len(bootID)), uint64(bootID[len(bootID)-1])))
	offset := int64((random.Float64() - 0.5) * float64(l.clockError))
	samples := make([]event.ClockSample, (burstStartTime+int64(l.duration))/int64(time.Second)+10)
	for second := range samples {
		samples[second] = event.ClockSample{
			Monotonic: int64(second) * int64(time.Second), Reference: "store", Offset: offset, ErrorBound: int64(l.clockError),
		}
	}
	return samples
}

func (l *burstLog) OpenEvents(ctx context.Context, process int) (event.Reader, error) {
	return l.OpenTransientEventsAt(ctx, process, 0)
}

// OpenTransientEvents implements event.TransientLog.
func (l *burstLog) OpenTransientEvents(ctx context.Context, process int) (event.Reader, error) {
	return l.OpenTransientEventsAt(ctx, process, 0)
}

// OpenTransientEventsAt implements event.SeekableLog. It starts with the pipeline of that access.
func (l *burstLog) OpenTransientEventsAt(_ context.Context, process int, accessNumber uint64) (event.Reader, error) {
	prologue := l.prologues[process]
	reader := &burstReader{prologue: prologue, requests: l.requests[process], last: prologue[len(prologue)-1]}
	if accessNumber > reader.last.Access {
		skippedCount := (accessNumber - reader.last.Access - 1) / (2 * pipelineLength) * pipelineLength
		reader.prologue, reader.requests = nil, reader.requests[skippedCount:]
		reader.last.Index, reader.last.Access = reader.last.Index+4*skippedCount, reader.last.Access+2*skippedCount
	}
	return reader, nil
}

// findRequest returns the request that an access sends, or nil.
func (l *burstLog) findRequest(process int, accessNumber uint64) *burstRequest {
	prologue := l.prologues[process]
	offset := int(accessNumber) - int(prologue[len(prologue)-1].Access) - 1
	if offset < 0 || offset%(2*pipelineLength) >= pipelineLength {
		return nil
	}
	return &l.requests[process][offset/(2*pipelineLength)*pipelineLength+offset%pipelineLength]
}

type burstReader struct {
	prologue []event.Event
	requests []burstRequest
	last     event.Event
	batch    []event.Event
	buffers  event.Buffers
}

func (*burstReader) Close() error { return nil }

func appendBulk(text []byte, prefix string, number uint32) []byte {
	var digits [10]byte
	encoded := strconv.AppendUint(digits[:0], uint64(number), 10)
	text = strconv.AppendInt(append(text, '$'), int64(len(prefix)+len(encoded)), 10)
	return append(append(append(append(text, "\r\n"...), prefix...), encoded...), "\r\n"...)
}

func (r *burstRequest) appendCommand(text []byte) []byte {
	switch r.command {
	case burstGet:
		return appendBulk(append(text, "*2\r\n$3\r\nGET\r\n"...), "hot:", r.key)
	case burstSet:
		return appendBulk(appendBulk(append(text, "*3\r\n$3\r\nSET\r\n"...), "hot:", r.key), "burst.", r.value)
	default:
		return appendBulk(append(text, "*2\r\n$4\r\nINCR\r\n"...), "hits:", r.key)
	}
}

func (r *burstRequest) appendReply(text []byte) []byte {
	switch {
	case r.command == burstSet:
		return append(text, okReply...)
	case r.command == burstIncrement:
		return append(strconv.AppendUint(append(text, ':'), uint64(r.value), 10), "\r\n"...)
	case r.value == 0:
		return append(text, absentReply...)
	default:
		return appendBulk(text, "burst.", r.value)
	}
}

func (r *burstReader) ReadBatch() ([]event.Event, error) {
	const pipelinesPerBatch = 8
	if prologue := r.prologue; prologue != nil {
		r.prologue = nil
		return prologue, nil
	}
	if len(r.requests) == 0 {
		return nil, io.EOF
	}
	r.batch, r.buffers = r.batch[:0], slices.Grow(r.buffers[:0], 128*pipelineLength*pipelinesPerBatch)
	var text [64]byte
	for count := 0; count < pipelinesPerBatch && len(r.requests) > 0; count++ {
		pipeline := r.requests[:pipelineLength]
		for _, request := range pipeline {
			r.addAccess(unix.SYS_WRITE, request.server, request.sendTime, request.appendCommand(text[:0]))
		}
		for _, request := range pipeline {
			r.addAccess(unix.SYS_READ, request.server, request.receiveTime, request.appendReply(text[:0]))
		}
		r.requests = r.requests[pipelineLength:]
	}
	return r.batch, nil
}

func (r *burstReader) addAccess(call event.Call, server uint16, microseconds uint32, payload []byte) {
	start, now := len(r.buffers), burstStartTime+1000*int64(microseconds)
	r.buffers = r.buffers.Append(event.RolePayload, payload)
	entry := event.Event{Kind: event.KindEntry, Call: call, Index: r.last.Index + 1, Access: r.last.Access + 1, Time: now,
		Arguments: [6]uint64{firstBurstSocket + uint64(server), 1, 4096}}
	r.last = event.Event{Kind: event.KindExit, Call: call, Index: entry.Index + 1, Access: entry.Access, Time: now,
		Result: int64(len(payload))}
	if call == unix.SYS_WRITE {
		entry.Buffers = r.buffers[start:]
	} else {
		entry.Time, r.last.Buffers = max(r.batch[len(r.batch)-1].Time, now-1000), r.buffers[start:]
	}
	r.batch = append(r.batch, entry, r.last)
}

// burstScore counts the edges between requests. The arrays are indexed by infer.Confidence.
type burstScore struct {
	edgeCounts, reversedCounts [infer.Recorded + 1]int
	// crossServerCount counts the edges between two servers, and movedCount those that do not hold their send.
	rejectedCount, crossServerCount, movedCount int
}

func (l *burstLog) scoreIndex(tb testing.TB, index *causal.Index) (score burstScore) {
	tb.Helper()
	for process := range l.scriptCount {
		for edge, err := range index.ReadEdgesTo(process, 0, math.MaxUint64) {
			if err != nil {
				tb.Fatal(err)
			}
			from, to := l.findRequest(edge.From.Process, edge.From.Number), l.findRequest(process, edge.To.Number)
			switch {
			case from == nil || to == nil:
				continue
			case edge.IsRejected:
				score.rejectedCount++
			case from.server != to.server:
				score.crossServerCount++
			case edge.GateAccess != edge.To.Number:
				score.movedCount++
			}
			if score.edgeCounts[edge.Confidence]++; from.rank > to.rank {
				score.reversedCounts[edge.Confidence]++
			}
		}
	}
	return score
}
