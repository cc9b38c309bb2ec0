package lease

// Windows have the times of the stores, and a run has those of its hosts.

import (
	"slices"
	"time"
)

// minSkew is half of the margin with which package recording compares those times.
const minSkew = 30 * time.Second

// Skew is how far the wall clock of a host was ahead, between two times of the stores.
type Skew struct {
	Offset    time.Duration `json:"offset"`
	StartTime time.Time     `json:"start_time"`
	EndTime   time.Time     `json:"end_time"`
}

// update returns the Skew of a host whose clock showed hostTime at now.
func (s Skew) update(hostTime, now time.Time) Skew {
	switch offset := hostTime.Sub(now); {
	case hostTime.IsZero() || offset.Abs() < minSkew:
		if now.Sub(s.EndTime) > Lifetime {
			return Skew{}
		}
		return s
	case s.Offset != 0 && (offset-s.Offset).Abs() < minSkew:
		return Skew{offset, s.StartTime, now}
	default:
		return Skew{offset, now, now}
	}
}

// ListHostsForRun is ListHosts for a period on the clocks of runHosts, which may have been wrong.
func (s *Set) ListHostsForRun(runHosts []string, startTime, endTime time.Time) []string {
	hosts := s.ListHosts(startTime, endTime)
	for _, known := range s.Leases {
		skew := known.Skew
		if skew.Offset == 0 || known.Host != LocalHost && !slices.Contains(runHosts, known.Host) {
			continue
		}
		start, end := startTime.Add(-skew.Offset), endTime.Add(-skew.Offset)
		if !end.Before(skew.StartTime) && start.Before(skew.EndTime.Add(SilenceTimeout)) {
			hosts = append(hosts, s.ListHosts(start, end)...)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
