package related

import (
	"context"
	"slices"
	"time"

	"reprise/internal/recording"
)

// MaxSearchedSkew is the largest error of a host's clock for which findSkewedRuns finds its runs.
const MaxSearchedSkew = 15 * time.Minute

// findSkewedRuns returns the runs that used one of Peers during Period, but not by the clocks of their hosts.
func (s *Search) findSkewedRuns(ctx context.Context, catalog *recording.Catalog) ([]recording.RunStatus, error) {
	period := recording.Interval{Start: s.Period.Start.Add(-MaxSearchedSkew), End: s.Period.End.Add(MaxSearchedSkew)}
	nearby, _, err := catalog.ListActiveRuns(ctx, period, []recording.Filter{{Peers: listPeerPatterns(s.Peers)}})
	if err != nil {
		return nil, err
	}
	return s.selectSkewedRuns(nearby[0]), nil
}

// selectSkewedRuns measures each host once, in its run that started nearest to Period.
func (s *Search) selectSkewedRuns(nearby []recording.RunStatus) (selected []recording.RunStatus) {
	slices.SortStableFunc(nearby, func(first, second recording.RunStatus) int {
		return int(first.StartTime.Sub(s.Period.End).Abs() - second.StartTime.Sub(s.Period.End).Abs())
	})
	skews := map[string]time.Duration{}
	for _, run := range nearby {
		for _, host := range run.Hosts {
			if _, isMeasured := skews[host]; !isMeasured && len(skews) < s.MaxRunCount {
				skews[host] = s.MeasureSkew(run.Name, host)
			}
			if skew := skews[host]; skew != 0 && !run.StartTime.Add(skew).After(s.Period.End) && !run.EndTime.Add(skew).Before(s.Period.Start) {
				selected = append(selected, run)
			}
		}
	}
	return selected
}
