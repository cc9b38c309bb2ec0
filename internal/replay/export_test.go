package replay

import "time"

// CycleReservations makes the session reserve each of coreCounts in turn, a millisecond at a time,
// with claims on the file at claimPath.
func (s *Session) CycleReservations(claimPath string, coreCounts ...int) {
	sampleCount := 0
	s.scheduler.interval, s.scheduler.reservation.ClaimPath = time.Millisecond, claimPath
	s.scheduler.chooseCoreCount = func(loadSample) int {
		s.scheduler.reservation.Register()
		sampleCount++
		return coreCounts[sampleCount%len(coreCounts)]
	}
}
