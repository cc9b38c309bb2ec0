package replay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/replay/cpu"
)

const (
	// sampleInterval is ten units of the kernel's idle times. A shorter replay reserves nothing.
	sampleInterval = 100 * time.Millisecond
	// stallsPerStart are not counted for each new process, since the kernel places short ones better.
	stallsPerStart = 20
)

// scheduler runs the pollers of a session, and moves them and the scripts between shared and
// reserved cores as its policy decides. That affects only the speed of a replay.
type scheduler struct {
	session         *Session
	interval        time.Duration
	chooseCoreCount func(loadSample) int
	reservation     cpu.Reservation

	stallCount atomic.Uint64
	// isContended says that spinning on shared cores would keep other threads from them.
	isContended atomic.Bool

	// The values at the last sample.
	sampleTime                time.Time
	accessCount, startedCount uint64
	// placedCount is the session's startedCount when the processes were placed, placementAge samples ago.
	placedCount  uint64
	placementAge int
}

func newScheduler(session *Session) *scheduler {
	return &scheduler{
		session: session, interval: sampleInterval, chooseCoreCount: (&reservationPolicy{}).chooseCoreCount,
		reservation: cpu.Reservation{ClaimPath: cpu.SharedClaimPath, CoreCount: session.options.CoreCount},
	}
}

// runPollers returns when the session has stopped. It then holds no reservation.
func (s *scheduler) runPollers(ctx context.Context) {
	stopped := s.startPollers(ctx)
	if s.session.options.RunsAhead {
		<-stopped
		return
	}
	defer s.reservation.Close()
	ticker := time.NewTicker(s.interval)
	defer ticker.Stop()
	for s.takeSample(); ; {
		select {
		case <-stopped:
			if s.session.layout.isReserved() {
				s.session.applyLayout(newSharedLayout(&s.session.options))
			}
			return
		case <-ticker.C:
		}
		sample := s.takeSample()
		coreCount := s.chooseCoreCount(sample)
		s.isContended.Store(sample.idleCoreCount < 1 || sample.stallRate >= minStallRate)
		if coreCount == sample.reservedCount && !s.isPlacementStale() {
			s.reservation.ConfineThreads()
			s.session.restartIdleLoops()
			continue
		}
		s.session.requestStop()
		<-stopped
		s.reserveCores(coreCount)
		stopped = s.startPollers(ctx)
		s.takeSample()
		ticker.Reset(s.interval)
	}
}

// startPollers returns a channel that is closed when all have stopped.
func (s *scheduler) startPollers(ctx context.Context) <-chan struct{} {
	session := s.session
	if session.isStopping.Store(false); session.hasFailed.Load() {
		session.requestStop()
	}
	session.committer.shouldRetry.Store(true)
	var running sync.WaitGroup
	for index, poller := range session.pollers[:session.layout.pollerCount] {
		if cores := session.layout.pollerCores; len(cores) > 0 {
			running.Go(func() { cpu.RunOnCore(cores[index], func() { poller.run(ctx) }) })
		} else {
			running.Go(func() { poller.run(ctx) })
		}
	}
	stopped := make(chan struct{})
	go func() {
		running.Wait()
		close(stopped)
	}()
	return stopped
}

// takeSample describes the time since its last call.
func (s *scheduler) takeSample() loadSample {
	now, accessCount, startedCount := time.Now(), s.session.GetProgress(), s.session.startedCount.Load()
	stallCount := max(0, float64(s.stallCount.Swap(0))-float64(stallsPerStart*(startedCount-s.startedCount)))
	seconds := now.Sub(s.sampleTime).Seconds()
	sample := loadSample{
		accessRate: float64(accessCount-s.accessCount) / seconds, stallRate: stallCount / seconds,
		idleCoreCount: s.reservation.MeasureIdleTime().Seconds() / seconds,
		liveCount:     int(s.session.liveCount.Load()), reservedCount: len(s.reservation.ListCores()),
	}
	if sample.stallRate >= minStallRate {
		s.reservation.Register()
	}
	sample.coreLimit = s.reservation.GetCoreLimit()
	s.sampleTime, s.accessCount, s.startedCount = now, accessCount, startedCount
	s.placementAge++
	return sample
}

// isPlacementStale reports whether processes have been sharing the cores of their parents for a while.
func (s *scheduler) isPlacementStale() bool {
	return s.session.layout.isReserved() && s.placementAge > stableSampleCount && s.placedCount != s.session.startedCount.Load()
}

func (s *scheduler) reserveCores(coreCount int) {
	if s.reservation.Resize(coreCount); len(s.reservation.ListCores()) >= 2 {
		s.session.applyLayout(newReservedLayout(s.reservation.ListCores(), int(s.session.liveCount.Load())))
	} else {
		s.reservation.Resize(0)
		s.session.applyLayout(newSharedLayout(&s.session.options))
	}
	s.placedCount, s.placementAge = s.session.startedCount.Load(), 0
}
