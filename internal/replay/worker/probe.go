package worker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/pki"
	"reprise/internal/replay"
	"reprise/internal/replay/cpu"
)

const (
	pingCount = 5
	// speedTestDuration spans several time slices, of this kernel and of a hypervisor.
	speedTestDuration = 100 * time.Millisecond
	// speedTestLength numbers take about as long to sort as a script runs between two closed gates.
	speedTestLength = 2000
	// maxSpeedTestThreadCount keeps the probe from delaying other replays, and the handshakes of this one.
	maxSpeedTestThreadCount = 2
)

func (s *Server) answerProbe(ctx context.Context, caller pki.Principal, body []byte) (_ []byte, err error) {
	if err := s.authorizeReader(ctx, caller); err != nil {
		return nil, err
	}
	var request probeRequest
	if err := decodeValue(body, &request); err != nil {
		return nil, err
	}
	reply := probeReply{CoreCount: s.CoreCount, CheckpointVersion: replay.GetCheckpointVersion()}
	if request.PeerAddress != "" {
		if reply.RoundTripTime, err = s.measureRoundTrip(ctx, request.PeerAddress); err != nil {
			return nil, fmt.Errorf("%s%w", formatProbeFailure(request.PeerAddress), err)
		}
		reply.Speed = measureSpeed(s.CoreCount)
	}
	return encodeValue(&reply)
}

// formatProbeFailure is formatPeerFailure for a probe.
func formatProbeFailure(address string) string { return "cannot reach worker " + address + ": " }

// measureRoundTrip returns the median, which the first call with its handshake does not affect.
func (s *Server) measureRoundTrip(ctx context.Context, address string) (time.Duration, error) {
	client := newWorkerClient(address, s.Identity)
	defer client.Close()
	var durations []time.Duration
	for range pingCount {
		startTime := time.Now()
		if err := callWorker(ctx, client, methodPing, jobID{}, nil, nil); err != nil {
			return 0, err
		}
		durations = append(durations, time.Since(startTime))
	}
	return findMedian(durations), nil
}

// measureSpeed returns the rounds per second that coreCount cores would complete. A few threads
// compute and sleep in turn, as scripts do, and each idle core counts as one more of them. The
// result falls with a slower processor, other load, and a hypervisor's delays.
func measureSpeed(coreCount int) float64 {
	var roundCount atomic.Int64
	var running sync.WaitGroup
	var meter cpu.IdleMeter
	meter.MeasureIdleTimes()
	startTime, shuffled, threadCount := time.Now(), rand.Perm(speedTestLength), min(coreCount, maxSpeedTestThreadCount)
	for range threadCount {
		running.Go(func() {
			for numbers := make([]int, len(shuffled)); time.Since(startTime) < speedTestDuration; {
				copy(numbers, shuffled)
				slices.Sort(numbers)
				_ = unix.Nanosleep(&unix.Timespec{Nsec: 1}, nil) // an interrupt only shortens one round
				roundCount.Add(1)
			}
		})
	}
	running.Wait()
	seconds, availableCount := time.Since(startTime).Seconds(), float64(threadCount)
	for _, idleTime := range meter.MeasureIdleTimes() {
		availableCount += idleTime.Seconds() / seconds
	}
	return float64(roundCount.Load()) / seconds / float64(threadCount) * min(availableCount, float64(coreCount))
}
