package related

import (
	"context"
	"slices"
	"time"

	"reprise/internal/model/resource"
	"reprise/internal/recording"
)

// Omission is a reason for which a Result may lack a related run, or some of its requests. Its text is a clause for a message.
type Omission string

// The omissions.
const (
	OmissionNoStores   Omission = "this host has no access to the stores"
	OmissionUnverified Omission = "the stores could not list every run"
	OmissionExpired    Omission = "runs of that time may have expired"
	OmissionLostEvents Omission = "another run of that time has lost events"
	OmissionUnrecorded Omission = "another run has calls of that time that are not recorded or not saved yet"
	OmissionLimit      Omission = "the other runs were too many or too large"
)

// Search selects the runs that were active during Period, by their hosts' clocks, and used one of Peers or ran on Host.
type Search struct {
	Period recording.Interval
	Peers  []string
	// Host may be empty.
	Host string
	// Resources only rank the runs.
	Resources []resource.Use
	// ExcludedRuns are the names of the runs that the caller already has.
	ExcludedRuns []string
	// MeasureSkew, if not nil, returns what must be added to the times of a host, by the clock samples of a run.
	MeasureSkew func(run, host string) time.Duration
	// MaxRunCount and MaxAccessCount bound Result.Runs.
	MaxRunCount    int
	MaxAccessCount uint64
}

// Result is the answer to a Search.
type Result struct {
	// Runs are the names of the best runs within the limits, and SkippedRuns those of at most Search.MaxRunCount others. The best is first.
	Runs, SkippedRuns []string
	Omissions         []Omission
}

// IsComplete reports whether Runs have every saved request that the search asks for, unless someone has removed a run.
// Only then may a caller say that no other run was involved.
func (r *Result) IsComplete() bool { return len(r.Omissions) == 0 }

func (r *Result) addOmission(omission Omission) {
	if !slices.Contains(r.Omissions, omission) {
		r.Omissions = append(r.Omissions, omission)
	}
}

// FindRuns searches the runs in the stores and the imports of catalog.
func FindRuns(ctx context.Context, catalog *recording.Catalog, search Search) (Result, error) {
	runs, isVerified, err := catalog.ListActiveRuns(ctx, search.Period, search.listFilters())
	if err != nil {
		return Result{}, err
	}
	if search.MeasureSkew != nil && len(search.Peers) > 0 {
		skewed, err := search.findSkewedRuns(ctx, catalog)
		if err != nil {
			return Result{}, err
		}
		runs = append(runs, skewed)
	}
	result := search.selectRuns(runs)
	switch {
	case catalog.GetOptions().Client == nil:
		result.addOmission(OmissionNoStores)
	case !isVerified:
		result.addOmission(OmissionUnverified)
	default:
		period := catalog.FetchRetention(ctx)
		if period > 0 && time.Since(search.Period.Start) > period {
			result.addOmission(OmissionExpired)
		}
	}
	return result, nil
}

// listFilters includes the failed runs, since the summary of a lost one need not name what it has used.
func (s *Search) listFilters() []recording.Filter {
	filters := []recording.Filter{{OnlyFailed: true}}
	if len(s.Peers) > 0 {
		filters = append(filters, recording.Filter{Peers: listPeerPatterns(s.Peers)})
	}
	if s.Host != "" {
		filters = append(filters, recording.Filter{HostPattern: s.Host})
	}
	return filters
}

// selectRuns returns the result for the runs that match each of listFilters.
func (s *Search) selectRuns(runsByFilter [][]recording.RunStatus) (result Result) {
	isExcluded := map[string]bool{}
	for _, name := range s.ExcludedRuns {
		isExcluded[name] = true
	}
	for _, run := range runsByFilter[0] {
		if !isExcluded[run.Name] && (run.HasLostHost || run.HasLostData) {
			result.addOmission(OmissionLostEvents)
		}
	}
	accessCount := uint64(0)
	for _, run := range s.rankRuns(slices.Concat(runsByFilter[1:]...), isExcluded) {
		if hasUnrecordedCalls(&run.Summary, s.Period) {
			result.addOmission(OmissionUnrecorded)
		}
		if len(result.Runs) < s.MaxRunCount && accessCount+run.AccessCount <= s.MaxAccessCount {
			result.Runs, accessCount = append(result.Runs, run.Name), accessCount+run.AccessCount
			continue
		}
		result.addOmission(OmissionLimit)
		if len(result.SkippedRuns) < s.MaxRunCount {
			result.SkippedRuns = append(result.SkippedRuns, run.Name)
		}
	}
	return result
}

// rankRuns returns each of runs once, unless its name is in isSeen, to which it adds.
func (s *Search) rankRuns(runs []recording.RunStatus, isSeen map[string]bool) []Entry {
	query := Query{Footprint: NewFootprint(&recording.Summary{Peers: s.Peers, Resources: s.Resources}), Origin: OriginLastActivity}
	query.Intervals = []recording.Interval{s.Period}
	ranking := NewRanking(&query, len(runs))
	for index := range runs {
		run := &runs[index]
		if isSeen[run.Name] {
			continue
		}
		isSeen[run.Name] = true
		keys := query.ListSharedKeys(&run.Summary)
		for _, peer := range run.Peers { // a footprint ignores those that every script uses, such as DNS
			if getPeerKey(peer) == "" && slices.Contains(s.Peers, peer) {
				keys = append(keys, peer)
			}
		}
		ranking.AddMatch(Entry{RunStatus: run}, append(keys, weakKey))
	}
	return ranking.ListBest()
}

// hasUnrecordedCalls reports whether a run may have done something during period that its events lack. It does not know when a gap began.
func hasUnrecordedCalls(run *recording.Summary, period recording.Interval) bool {
	return run.UnrecordedCount > 0 || run.GapCount > run.RunningCount || run.IsRunning && run.EndTime.Before(period.End)
}
