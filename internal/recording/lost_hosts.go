package recording

// An agent admits a script before any store has its registration, so a host can be lost with scripts that no store
// knows. Its lease then has a window (package lease). Each run that such a script could have joined gets the process
// lostHostName, with an unverified gap. That ends once all that the host had has arrived. A script with a run of its
// own is in no listed run, so listings and searches also name the hosts.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

const (
	// lostHostName and lostHostDetailPrefix are part of the manifest format.
	lostHostName         = "lost_host"
	lostHostDetailPrefix = "the run may have further scripts, which no store knows, on a host that stopped saving: "
	maxNamedHostCount    = 5
	// maxJoinDelay is how long after its last event a run counts as one that a script could join.
	maxJoinDelay = time.Minute
	// maxLeaseAge is how long one listing of the leases is used.
	maxLeaseAge = time.Second
)

// IsJoinable reports whether other hosts probably know the name of a run that has scripts on hostCount hosts.
// It goes by the form of the name, so it may only select a faster path. Manifest.listJoinableRuns is exact.
func IsJoinable(runName string, hostCount int) bool {
	return hostCount > 1 || !storerpc.IsGeneratedRunName(runName)
}

// leaseCache holds the latest listing of the leases, which may be in progress.
type leaseCache struct {
	mutex   sync.Mutex
	listing *leaseListing
}

type leaseListing struct {
	done    chan struct{}
	set     lease.Set
	endTime time.Time
}

func (l *leaseListing) isStale() bool {
	select {
	case <-l.done:
		return time.Since(l.endTime) > maxLeaseAge
	default:
		return false
	}
}

// startLeaseListing lets the round trip for the leases overlap with those of the caller.
func (c *Catalog) startLeaseListing() *leaseListing {
	c.leases.mutex.Lock()
	defer c.leases.mutex.Unlock()
	if c.leases.listing == nil || c.leases.listing.isStale() {
		listing := &leaseListing{done: make(chan struct{})}
		c.leases.listing = listing
		go func() {
			defer close(listing.done)
			listing.set = c.client.ListLeases(context.Background())
			listing.endTime = time.Now()
		}()
	}
	return c.leases.listing
}

// getLeases returns a result of quorum.Client.ListLeases, which the caller must not change.
func (c *Catalog) getLeases(ctx context.Context) *lease.Set {
	if c.client == nil {
		return &lease.Set{}
	}
	listing := c.startLeaseListing()
	select {
	case <-ctx.Done():
		return &lease.Set{}
	case <-listing.done:
		return &listing.set
	}
}

// listLostHosts returns the hosts whose unknown scripts could have joined a run that was active in period.
// isKnown is false if there are none, but the stores cannot tell or no longer have the leases of that time.
func (c *Catalog) listLostHosts(
	ctx context.Context, runHosts []string, period Interval,
) (hosts []string, isKnown bool) {
	leases := c.getLeases(ctx)
	hosts = leases.ListHostsForRun(runHosts, period.Start, period.End.Add(maxJoinDelay))
	return hosts, len(hosts) > 0 || !leases.KnownSince.IsZero() && !period.End.Before(leases.KnownSince)
}

// PendingHost is a host that may still deliver scripts or events which no store has.
type PendingHost struct {
	Host string
	// Since is the time, on the stores' clocks, before which all that it has recorded is saved.
	Since time.Time
	// IsLive says that it renews its lease, and only has a backlog.
	IsLive bool
}

// ListPendingHosts returns none if the stores do not answer. The result is up to maxLeaseAge old.
func (c *Catalog) ListPendingHosts(ctx context.Context) (hosts []PendingHost) {
	for _, known := range c.getLeases(ctx).Leases {
		if known.IsPending() || known.HasSpooledEvents() {
			hosts = append(hosts, PendingHost{known.Host, known.GetSpoolTime(), known.Silence < lease.SilenceTimeout})
		}
	}
	return hosts
}

// FormatLostHosts names the latest hosts that may have run scripts in period which no store knows, with the times,
// or returns "". Unlike a gap, it includes those whose agent is stopped.
func (c *Catalog) FormatLostHosts(ctx context.Context, period Interval) string {
	return c.formatLostHosts(ctx, &Filter{Since: period.Start, Until: period.End})
}

// NoteUnknownScripts tells the user if a listing with filter may lack scripts that only their host knows.
func (c *Catalog) NoteUnknownScripts(ctx context.Context, filter Filter) {
	if hosts := c.formatLostHosts(ctx, &filter); hosts != "" {
		c.notify("the listing may be incomplete, since these hosts may have run unknown scripts: %s", hosts)
	}
}

// noteUnknownScriptsOfRemoved tells the user if run may return with scripts that its removal could not name.
func (c *Catalog) noteUnknownScriptsOfRemoved(ctx context.Context, run *quorum.Run) {
	if status := DescribeRun(run); status.IsSealed && !status.mayBeJoined() {
		return
	}
	leases := c.getLeases(ctx)
	if leases.KnownSince.IsZero() { // that listing may have preceded the return of the stores
		leases = new(c.client.ListLeases(ctx))
	}
	if hosts := leases.ListLateHosts(); len(hosts) > 0 {
		c.notify("run %q may be listed again, with scripts that these hosts have not saved yet: %s; remove it again then",
			run.Name, joinFirstHosts(hosts))
	}
}

// mayBeJoined is listJoinableRuns for a sealed run.
func (s *RunStatus) mayBeJoined() bool { return s.HasChosenName || IsJoinable(s.Name, len(s.Hosts)) }

func (c *Catalog) formatLostHosts(ctx context.Context, filter *Filter) string {
	leases := slices.DeleteFunc(slices.Collect(maps.Values(c.getLeases(ctx).Leases)), func(known lease.Lease) bool {
		// The lease of a local cluster has another name than its scripts.
		isSelected := filter.HostPattern == "" || filter.MatchesHost(known.Host) || known.Host == lease.LocalHost
		if isSelected && known.HasSpooledEvents() {
			return !filter.Until.IsZero() && filter.Until.Before(known.GetSpoolTime())
		}
		endTime := cmp.Or(filter.Until, known.GetStartTime())
		return !isSelected || !known.HasWindow() && !known.IsStopped() || !known.Overlaps(filter.Since, endTime)
	})
	slices.SortFunc(leases, func(first, second lease.Lease) int { // those that still mark new runs come first
		switch {
		case first.IsPending() == second.IsPending():
			return cmp.Or(second.GetStartTime().Compare(first.GetStartTime()), cmp.Compare(first.Host, second.Host))
		case first.IsPending():
			return -1
		default:
			return 1
		}
	})
	var descriptions []string
	for _, known := range leases {
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", known.Host, describeWindow(&known)))
	}
	if filter.HostPattern != "" {
		return strings.Join(descriptions, ", ")
	}
	return joinFirstHosts(descriptions)
}

func describeWindow(known *lease.Lease) string {
	startTime := display.FormatTime(known.GetStartTime())
	switch {
	case known.IsStopped():
		return "agent stopped since " + startTime
	case !known.EndTime.IsZero():
		return "lost from " + startTime + " to " + display.FormatTime(known.EndTime)
	case known.Silence >= lease.SilenceTimeout:
		return "silent since " + startTime
	default:
		return "unsaved since " + display.FormatTime(known.GetSpoolTime())
	}
}

func joinFirstHosts(hosts []string) string {
	joined := strings.Join(hosts[:min(len(hosts), maxNamedHostCount)], ", ")
	if len(hosts) > maxNamedHostCount {
		joined += fmt.Sprintf(" and %d others", len(hosts)-maxNamedHostCount)
	}
	return joined
}

func describeLostHosts(hosts []string) string {
	if len(hosts) == 0 {
		return ""
	}
	return lostHostDetailPrefix + joinFirstHosts(hosts)
}

func isLostHostGap(gap event.Gap) bool {
	return gap.Kind == event.GapUnverified && strings.HasPrefix(gap.Detail, lostHostDetailPrefix)
}

// getLostHostDetail returns the Detail of the gap of the process lostHostName, or "".
func (m *Manifest) getLostHostDetail() string {
	if len(m.Processes) > 0 && len(m.Scripts) > 0 {
		if gaps := m.Processes[len(m.Processes)-1].Gaps; len(gaps) == 1 && isLostHostGap(gaps[0].Gap) {
			return gaps[0].Detail
		}
	}
	return ""
}

// summarizeWithLostHost is computeFullSummary for a manifest with the process lostHostName, which it only counts.
// Retention must not depend on that process: it comes and goes without a change of the run, and any host adds it.
func (m *sealedManifest) summarizeWithLostHost(detail string) Summary {
	known := *m.Manifest
	known.Processes, known.Scripts = m.Processes[:len(m.Processes)-1], m.Scripts[:len(m.Scripts)-1]
	summary := (&sealedManifest{Manifest: &known, id: m.id}).computeFullSummary()
	summary.LostHostDetail = detail
	summary.ScriptCount++
	summary.ProcessCount++
	summary.GapCount++
	return summary
}

// listJoinableRuns returns the runs with a script that was given the run's name, which other hosts may then know too.
func (m *Manifest) listJoinableRuns() map[string]bool {
	isJoinable := map[string]bool{}
	for _, name := range m.Runs {
		isJoinable[name] = !storerpc.IsGeneratedRunName(name)
	}
	for index := range m.Scripts {
		if script := &m.Scripts[index]; script.Host != "" && !script.IsStep() && !isJoinable[script.Run] {
			isJoinable[script.Run] = !script.HasDefaultRunName()
		}
	}
	return isJoinable
}

// hasChosenName returns Summary.HasChosenName.
func (m *Manifest) hasChosenName() bool {
	return len(m.Runs) == 1 && storerpc.IsGeneratedRunName(m.Runs[0]) && m.listJoinableRuns()[m.Runs[0]]
}

// getJoinablePeriod returns the time in which the runs that other hosts can join were active, or the zero Interval.
func (m *Manifest) getJoinablePeriod() Interval {
	isJoinable := m.listJoinableRuns()
	var moments []Interval
	for _, stream := range m.Streams {
		if lastTime := time.Unix(0, stream.LastTime); isJoinable[stream.Run] {
			moments = append(moments, Interval{lastTime, lastTime})
		}
	}
	period := computeSpan(moments)
	for _, script := range m.Scripts {
		isEarlier := !script.StartTime.IsZero() && script.StartTime.Before(period.Start)
		if isEarlier && isJoinable[script.Run] {
			period.Start = script.StartTime
		}
	}
	return period
}

// findLostHostDetail returns the Detail that a recording of the streams of manifest needs now, or "".
func (c *Catalog) findLostHostDetail(ctx context.Context, manifest *Manifest) (detail string, isKnown bool) {
	period := manifest.getJoinablePeriod()
	if period.End.IsZero() {
		return "", true
	}
	isRunHost := map[string]bool{}
	for index := range manifest.Scripts {
		isRunHost[manifest.Scripts[index].Host] = true
	}
	hosts, isKnown := c.listLostHosts(ctx, slices.Collect(maps.Keys(isRunHost)), period)
	return describeLostHosts(hosts), isKnown
}

// hasOtherLostHosts reports whether a host was lost, or has returned, after manifest was sealed.
func (c *Catalog) hasOtherLostHosts(ctx context.Context, manifest *Manifest) bool {
	detail, isKnown := c.findLostHostDetail(ctx, manifest)
	return isKnown && detail != manifest.getLostHostDetail()
}

// updateLostHosts makes the status of a sealed run unsealed if hasOtherLostHosts holds for its recording.
func (c *Catalog) updateLostHosts(ctx context.Context, status *RunStatus) {
	if !status.IsSealed || !status.mayBeJoined() {
		return
	}
	hosts, isKnown := c.listLostHosts(ctx, status.Hosts, Interval{status.StartTime, status.EndTime})
	if isKnown && describeLostHosts(hosts) != status.LostHostDetail {
		status.Summary, status.IsSealed = Summary{}, false
	}
}

// isAwaitingEvents reports whether the lost tails of a listed run may only be in the spool of a host that is running.
func (c *Catalog) isAwaitingEvents(ctx context.Context, status *RunStatus) bool {
	if !status.HasLostHost {
		return false
	}
	for _, known := range c.getLeases(ctx).Leases {
		isOwnHost := slices.Contains(status.Hosts, known.Host) || known.Host == lease.LocalHost
		if isOwnHost && known.HasSpooledEvents() && known.GetSpoolTime().Before(status.EndTime.Add(lease.SilenceTimeout)) {
			return true
		}
	}
	return false
}

// markUnknownScripts appends the process lostHostName to a result of buildManifest, if that needs it.
// While the leases are unknown, a gap that a saved recording has stays.
func (s *sealer) markUnknownScripts(ctx context.Context, manifest *Manifest) {
	if manifest.getLostHostDetail() != "" {
		return
	}
	detail, isKnown := s.catalog.findLostHostDetail(ctx, manifest)
	for _, scanner := range s.scanners {
		if !isKnown && detail == "" {
			detail = findSavedLostHostDetail(scanner.run)
		}
	}
	if detail == "" {
		return
	}
	name := lostHostName
	for slices.ContainsFunc(manifest.Processes, func(process ProcessEntry) bool { return process.Name == name }) {
		name += "_"
	}
	tree := newMissingScripts(manifest.Runs[0], event.GapUnverified, detail)
	tree.name, tree.script.Name, tree.scriptIndex = name, lostHostName, len(manifest.Scripts)
	manifest.Scripts = append(manifest.Scripts, tree.script)
	manifest.Processes = append(manifest.Processes, tree.listProcesses()...)
	if len(manifest.Processes) >= minTableProcessCount {
		manifest.Version = tableManifestVersion
	}
}

// findSavedLostHostDetail returns the LostHostDetail of the longest recording of run that is not outdated.
func findSavedLostHostDetail(run *quorum.Run) string {
	summaries := listSummaries(run, summaryPrefix)
	isOutdated := func(summary Summary) bool { return summary.isOutdated }
	return findLongestSummary(slices.DeleteFunc(summaries, isOutdated)).LostHostDetail
}
