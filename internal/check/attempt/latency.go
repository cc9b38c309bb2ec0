package attempt

import (
	"maps"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/check/proxy"
	"reprise/internal/check/search"
	"reprise/internal/check/tracer"
)

// A step ends when a service is idle and silent, on the assumption that it waits for another client. If it was only slow, it executes
// the request during later steps, and the trace is wrong. This file tests that assumption against the replies that arrive later.

// silence is the time for which a stream may have owed a reply after the end of a step.
type silence struct {
	kind uint64
	// virtualTime is the sum of the timers of the client's script.
	virtualTime time.Duration
}

// delayedReply is a reply that ended a silence.
type delayedReply struct {
	stream  *proxy.Stream
	kind    uint64
	latency time.Duration
	// isExplained says that the request was known to wait, and that the step of the reply may have released it.
	isExplained bool
}

type latencyState struct {
	delayedReplies   []delayedReply
	initialLatencies map[int]time.Duration
	// hasNewSilence says that the attempt has added to ServiceTiming.IsSilent, so its latencies include a confirmation time.
	hasNewSilence bool
	// hasServiceTimeout says that a service has ended a wait by itself, which explains the delayed replies.
	hasServiceTimeout bool
}

// NewServiceTiming returns the ServiceTiming of the first attempt.
func NewServiceTiming() ServiceTiming {
	return ServiceTiming{
		IsSilent: map[uint64]bool{}, Silences: map[uint64]time.Duration{}, MinLatencies: map[uint64]time.Duration{},
		Latencies: map[int]time.Duration{}, SlowLatencies: map[int]time.Duration{},
	}
}

// HasSameWaits reports whether an attempt waits for the same silences with t as with other.
func (t *ServiceTiming) HasSameWaits(other *ServiceTiming) bool {
	return maps.Equal(t.IsSilent, other.IsSilent) && maps.Equal(t.Silences, other.Silences) &&
		maps.Equal(t.SlowLatencies, other.SlowLatencies)
}

// MergeLatencies takes the result of an attempt that started with initial. It adds what current has gained since, and
// returns it.
func (t *ServiceTiming) MergeLatencies(initial, current *ServiceTiming) ServiceTiming {
	for peer, latency := range current.Latencies {
		if latency != initial.Latencies[peer] {
			t.Latencies[peer] = max(t.Latencies[peer], latency)
		}
	}
	for kind, latency := range current.MinLatencies {
		if own, isKnown := t.MinLatencies[kind]; !isKnown || latency < own {
			t.MinLatencies[kind] = latency
		}
	}
	return *t
}

// computeKind identifies the last request across attempts, and whether its reply has begun.
func (s *streamState) computeKind() uint64 {
	return search.HashValues(uint64(s.stream.Route.Peer), s.signature, map[bool]uint64{true: 1}[s.hasReply])
}

// getConfirmationTime ignores the latencies of a data store, which include the timeouts of its locks.
func (e *execution) getConfirmationTime(stream *proxy.Stream) time.Duration {
	duration := max(minConfirmationTime, 2*e.Timing.SlowLatencies[stream.Route.Peer])
	if !stream.GetProtocol().Traits.HasAny(protocol.TraitDataStore) {
		duration = max(duration, 2*e.Timing.Latencies[stream.Route.Peer])
	}
	return duration
}

// mayOweReply includes a device that has only echoed a command.
func mayOweReply(stream *proxy.Stream) bool {
	return stream.IsOutstanding() || !stream.IsFramed() && !stream.IsAnswered() && !stream.IsClientClosed() && stream.PeekRequest() == nil
}

func (e *execution) noteLatency(state *streamState) {
	kind, latency := state.computeKind(), time.Since(state.sendTime)
	if state.silence != nil && !state.isSubscribed {
		kind = state.silence.kind
		e.delayedReplies = append(e.delayedReplies, delayedReply{state.stream, kind, latency, e.hasReleased && e.Timing.IsSilent[kind]})
	}
	if known, isKnown := e.Timing.MinLatencies[kind]; !isKnown || latency < known {
		e.Timing.MinLatencies[kind] = latency
	}
	state.silence = nil
}

// noteServiceTimeout takes a decoded request.
func (e *execution) noteServiceTimeout(state *streamState, request *protocol.Request) {
	count := len(e.delayedReplies)
	if count == 0 || e.delayedReplies[count-1].stream != state.stream {
		return
	}
	switch request.ErrorClass {
	case protocol.ErrorDeadlock, protocol.ErrorLocked, protocol.ErrorCanceled, protocol.ErrorTimeout:
		e.hasServiceTimeout = true
	default:
		canTimeOut := e.result.Steps[state.requestStep].ServiceTimeout > 0 ||
			request.IsBlocking && !state.stream.GetProtocol().Traits.HasAny(protocol.TraitSQL)
		e.hasServiceTimeout = e.hasServiceTimeout || canTimeOut && !e.hasReleased
	}
}

// awaitDevicesBefore gives the devices of a script the time of one of its timers as real time.
func (e *execution) awaitDevicesBefore(next option) {
	// Few timers in a row are a pause. More are a loop that waits for output.
	const maxPauseTimerCount, maxPauseTime = 2, 3 * time.Second
	if _, isTimer := next.key.(*tracer.Timer); !isTimer {
		return
	}
	duration := max(next.Remaining, 0)
	if next.IsSleep && e.timerCount <= maxPauseTimerCount {
		duration = min(duration, maxPauseTime)
	}
	e.awaitDevices(next.Script, duration)
}

// awaitDevices waits for more output of the streams whose replies have no known end. listServiceWaits has the other streams.
// A kind of request gets each span of real time only once.
func (e *execution) awaitDevices(script int, duration time.Duration) {
	for _, stream := range e.proxy.Streams {
		state := e.getStreamState(stream)
		pending := state.silence
		if pending == nil || stream.Owner.Script != script || stream.IsOutstanding() || stream.IsWithholding() || !mayOweReply(stream) {
			continue
		}
		pending.virtualTime = min(pending.virtualTime+min(duration, maxSilenceTime), maxSilenceTime)
		if pending.virtualTime <= e.Timing.Silences[pending.kind] {
			continue
		}
		if e.waitForSilence(stream.Route.Peer, pending.virtualTime-time.Since(state.sendTime)) {
			e.waitUntilBlocked()
			e.result.IsMistimed = true
			return
		}
		e.Timing.Silences[pending.kind] = pending.virtualTime
	}
}

// verifyDelayedReplies sets Result.IsMistimed unless each delayed request has waited for another client. That requires that
// a step released it, and that its kind has been answered in less time than it has been silent.
func (e *execution) verifyDelayedReplies() {
	if e.hasServiceTimeout || len(e.delayedReplies) == 0 {
		return
	}
	if e.hasNewSilence {
		e.result.IsMistimed = true
		clear(e.Timing.Latencies)
		maps.Copy(e.Timing.Latencies, e.initialLatencies)
		return
	}
	for _, reply := range e.delayedReplies {
		peer, latency := reply.stream.Route.Peer, reply.latency
		if reply.isExplained {
			latency = e.Timing.MinLatencies[reply.kind]
		}
		if reply.isExplained && latency < e.getConfirmationTime(reply.stream)*3/4 {
			continue
		}
		e.result.IsMistimed = true
		e.Timing.SlowLatencies[peer] = min(max(latency, e.Timing.SlowLatencies[peer]*3/2), maxSilenceTime)
		e.Timing.Latencies[peer] = max(e.Timing.Latencies[peer], e.Timing.SlowLatencies[peer])
		clear(e.Timing.IsSilent)
		return // the later replies may have waited for this one
	}
}
