package live

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"
)

// An identical server may never answer a write that the recorded one did not answer. Instead of waiting for
// its whole unansweredDuration, the replay then continues once the reads that follow it get their recorded replies.

// canPollForEffect reports whether the effect is an unanswered HTTP/1 write that only reads and its own retries follow.
func (e *effect) canPollForEffect() bool {
	return e.unansweredDuration > 0 && e.connection.protocol.Name == "http" && !e.isMultiplexed && e.closesConnection && len(e.Sent) <= readBufferSize &&
		slices.ContainsFunc(e.successors, func(reader *effect) bool {
			return reader.isReadOnly && mayOverlap(reader.statement.footprints, e.statement.footprints)
		}) &&
		!slices.ContainsFunc(e.successors, func(successor *effect) bool {
			return !successor.isReadOnly && (!e.isPut() || !bytes.Equal(e.Sent, successor.Sent))
		})
}

func (s *StandIn) forwardAndPoll(write *effect) error {
	connection := write.connection
	defer connection.closeSocket()
	isMismatch := func(reader *effect) bool {
		polling := scratchConnection{route: reader.connection.route, protocol: reader.connection.protocol, adapter: reader.connection.adapter}
		copied := effect{Recorded: reader.Recorded, hasReply: true, hasPartialReply: reader.hasPartialReply, isMultiplexed: reader.isMultiplexed, closesConnection: true}
		return reader.isReadOnly && reader.hasReply && polling.forwardRequest(s.lifetime, &copied, unansweredTimeout) != nil
	}
	if !slices.ContainsFunc(write.successors, isMismatch) { // no read shows when the write has been applied
		return connection.forwardRequest(s.lifetime, write, s.options.ReplyTimeout)
	}
	if err := connection.forwardRequest(s.lifetime, &effect{Recorded: write.Recorded}, s.options.ReplyTimeout); err != nil {
		return err
	}
	deadline := time.Now().Add(s.options.ReplyTimeout + write.unansweredDuration)
	for !connection.hasReply(write) && time.Now().Before(deadline) && slices.ContainsFunc(write.successors, isMismatch) {
		if err := connection.exchangeBytes(write, nil, unansweredTimeout); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return s.lifetime.Err()
}
