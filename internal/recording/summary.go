package recording

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// The records that this package saves in a run. Each name determines its data.
const (
	// summaryPrefix, an ID, "/" and summaryVersion name the Summary of a recording, in each of its runs. Version 0 ends at the ID.
	summaryPrefix = "seal1/"
	// summaryPrefix, an ID and keptSuffix name an empty record in each run of a failed combination, which is saved after all its summaries.
	keptSuffix = storerpc.KeptSuffix
	// unnamedSuffix, in the same position, says that the combination was sealed without a name, so that the removal of no name includes it.
	unnamedSuffix = "/unnamed"
	// outdatedSuffix, in the same position, says that code was lost or has returned after the seal (lost_code.go).
	outdatedSuffix = "/outdated"
	// aliasPrefix and a time name the Summary of a combination, in the run that has the combination's name.
	aliasPrefix = "alias1/"
	// deltaPrefix and an ID name the manifestDelta that replaces the manifest of a superseded recording.
	deltaPrefix = "delta1/"
	// markRecord, "/" and a random name say that someone marked the run as failed. The data is its quorum.Coverage. Version 0.1.0 saved only the prefix.
	markRecord = storerpc.MarkPrefix
	// coverageRecord, the tag of a name and a random name say that a combination has only this run. The data is its quorum.Coverage.
	coverageRecord = storerpc.CoveragePrefix
	// repackPrefix and an ID ask the stores to publish the pack of a recording.
	repackPrefix = "repack/"
	// packPrefix, an ID, "/" and the hash of an index blob announce a published pack.
	packPrefix = pack.Version + "/"
)

const (
	// summaryVersion changes with the data that a manifest gives. Version 2 bounds Runs, and has working directories among Resources. Version 3 has Steps, DatedSteps, NearbyStarts and UseSpan.
	// Version 4 has HasLegacyStreams. Version 5 has inherited peers, and resource.Unknown after a gap.
	// Version 6 has LostEnds, the aliases of loopback peers, and inherited data files under /usr.
	// Version 7 has the servers behind ControlMasters. In version 8 no step is a repeated script.
	summaryVersion = 8
	// minGapVersion is the first summaryVersion that has all resources of a run with a gap.
	minGapVersion = 6
	// minCompleteVersion is the first summaryVersion with all fields.
	minCompleteVersion = 4
	// maxSummaryRunCount bounds Summary.Runs in all runs of a combination but the first.
	maxSummaryRunCount = 16
	// maxSummaryPeerCount keeps listings small. Beyond it a filter by peer reads the manifest.
	maxSummaryPeerCount = 64
	// maxFailureCount bounds Summary.Failures and Summary.NearbyStarts. Beyond it the stores read the manifest.
	maxFailureCount = 16
	// minRestartInterval is the time within which two scripts count as started together.
	minRestartInterval = 3 * time.Second
)

// Interval is a period of wall-clock time.
type Interval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// Widen returns the interval with margin added at both ends.
func (i Interval) Widen(margin time.Duration) Interval {
	return Interval{i.Start.Add(-margin), i.End.Add(margin)}
}

// Summary is what listings show of a recording, derived from its manifest.
type Summary struct {
	Recording Hash     `json:"recording"`
	Runs      []string `json:"runs"`
	// Input identifies the segments that the recording covers.
	Input        Hash   `json:"input"`
	SegmentCount uint64 `json:"segment_count"`
	// StoredBytes is the size of one copy of the segments, without code.
	StoredBytes  uint64    `json:"stored_bytes"`
	StartTime    time.Time `json:"start_time"`
	EndTime      time.Time `json:"end_time"`
	ScriptCount  int       `json:"script_count"`
	ProcessCount int       `json:"process_count"`
	AccessCount  uint64    `json:"access_count"`
	GapCount     int       `json:"gap_count"`
	HasFailed    bool      `json:"failed,omitempty"`
	// HasSucceeded says that every script is known to have exited with status 0.
	HasSucceeded bool `json:"succeeded,omitempty"`
	IsRunning    bool `json:"running,omitempty"`
	// RunningCount is the number of still_running gaps. It is not saved, since a listing never shows a saved summary that has any.
	RunningCount int      `json:"-"`
	Hosts        []string `json:"hosts"`
	// Labels are the distinct KEY=VALUE of all scripts.
	Labels []string `json:"labels,omitempty"`
	// Peers are the first of the PeerCount elements of Manifest.listPeers.
	Peers     []string `json:"peers,omitempty"`
	PeerCount int      `json:"peer_count,omitempty"`

	// CaveatCount is the part of GapCount that commands list apart; see event.Gap.IsCaveat.
	// Releases up to 0.4.0 saved none.
	CaveatCount int `json:"caveat_count,omitempty"`

	// Version is 0 in a summary of version 0.1.0, which lacks the remaining fields.
	Version int `json:"version,omitempty"`
	// HasLostHost says that the host of a script stopped saving before the script ended.
	HasLostHost bool `json:"lost_host,omitempty"`
	// LostEnds are the ends of the saved events of the latest such scripts, at most maxFailureCount.
	LostEnds []time.Time `json:"lost_ends,omitempty"`
	// LostHostDetail names the hosts that may have been lost with further scripts (lost_hosts.go), or is empty.
	// HasSucceeded and IsIncomplete ignore those scripts.
	LostHostDetail string `json:"lost_host_detail,omitempty"`
	// HasChosenName says that the run's name only has the form of a default one. Releases up to 0.5.0 did not save it.
	HasChosenName bool `json:"chosen_name,omitempty"`
	// HasLostData says that the stores have lost a part of a run, so that whole scripts may be missing.
	HasLostData bool `json:"lost_data,omitempty"`
	// HasLostEvents says that no store has some events of a process, although one has later events. It is not saved.
	HasLostEvents bool `json:"-"`
	// IsIncomplete says that a gap may hide a failure, or shows that saved events are lost.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// UnrecordedCount is the number of processes that ran a program whose calls are not recorded.
	UnrecordedCount int `json:"unrecorded_count,omitempty"`
	// HasRepeatedScript says that one host started two scripts with the same name, as cron does.
	HasRepeatedScript bool `json:"repeated,omitempty"`
	// Steps spans, if a script is repeated, the starts that are no repetition of others. They stay with any failure.
	Steps Interval `json:"steps,omitzero"`
	// DatedSteps is, if HasRepeatedScript, Steps with the starts whose command line was repeated only with another date.
	DatedSteps Interval `json:"dated_steps,omitzero"`
	// NearbyStarts are the lifetimes of the starts within MaxNearbyStartDistance of a start with one of Failures, sorted by Start.
	NearbyStarts []Interval `json:"nearby_starts,omitempty"`
	// UseSpan is, if a script is repeated, the time from the earliest end of a start to the latest beginning of one.
	UseSpan time.Duration `json:"use_span,omitempty"`
	// SimilarScriptSpan is the longest time between the starts of two scripts with the same ScriptKey.GetPattern.
	SimilarScriptSpan time.Duration `json:"similar_span,omitempty"`
	// Failures are, if a script is repeated, perhaps with another date, the lifetimes of the latest scripts that failed or have no end.
	Failures []Interval `json:"failures,omitempty"`
	// Resources are the first of the ResourceCount files and bound addresses that the scripts used or inherited.
	Resources     []resource.Use `json:"resources,omitempty"`
	ResourceCount int            `json:"resource_count,omitempty"`
	// HasLegacyStreams says that Resources and ResourceCount lack what scripts under an agent of release 0.1.0 used.
	HasLegacyStreams bool `json:"legacy_streams,omitempty"`
	// OmittedRunCount is the number of runs that Runs lacks. If it is not 0, RunsHash identifies the whole list.
	OmittedRunCount int  `json:"omitted_run_count,omitempty"`
	RunsHash        Hash `json:"runs_hash,omitzero"`

	// isOutdated says that the listed run has the record with outdatedSuffix.
	isOutdated bool
}

func hashRunNames(names []string) Hash { return sha256.Sum256(fmt.Appendf(nil, "%q", names)) }

func (s *Summary) getRunsHash() Hash {
	if s.OmittedRunCount > 0 {
		return s.RunsHash
	}
	return hashRunNames(s.Runs)
}

// computeMemberSummary returns the summary that is saved in all runs but the first, whose size does not depend on their number.
// It names the first run and prefers those that failed, since stores of earlier releases keep a combination only for a run that it names.
func (m *sealedManifest) computeMemberSummary() Summary {
	summary := m.computeSummary()
	if len(m.Runs) <= maxSummaryRunCount {
		return summary
	}
	isNamed := map[string]bool{m.Runs[0]: true, m.Runs[1]: true}
	for _, hasFailed := range []func(int64) bool{func(status int64) bool { return status > 0 }, func(status int64) bool { return status != 0 }} {
		for _, process := range m.Processes {
			if process.Parent == event.NoParent && hasFailed(process.WaitStatus) && len(isNamed) < maxSummaryRunCount {
				isNamed[m.Scripts[process.Script].Run] = true
			}
		}
	}
	summary.Runs, summary.OmittedRunCount, summary.RunsHash = slices.Sorted(maps.Keys(isNamed)), len(m.Runs)-len(isNamed), hashRunNames(m.Runs)
	summary.Hosts, summary.Labels, summary.Peers, summary.Resources = nil, nil, nil, nil
	return summary
}

// IsTruncated reports whether the manifest may have more peers, resources or failures than the summary.
func (s *Summary) IsTruncated() bool {
	return len(s.Peers) < s.PeerCount || len(s.Resources) < s.ResourceCount || len(s.Failures) == maxFailureCount ||
		len(s.NearbyStarts) == maxFailureCount || len(s.Failures) > 0 && s.Version < minCompleteVersion
}

// computeSummary returns the summary that is saved, whose size is bounded.
func (m *sealedManifest) computeSummary() Summary {
	summary := m.computeFullSummary()
	summary.Peers = summary.Peers[:min(len(summary.Peers), maxSummaryPeerCount)]
	summary.Resources = summary.Resources[:min(len(summary.Resources), maxSummaryPeerCount)]
	summary.Failures = summary.Failures[max(len(summary.Failures)-maxFailureCount, 0):]
	summary.NearbyStarts = summary.NearbyStarts[max(len(summary.NearbyStarts)-maxFailureCount, 0):]
	return summary
}

// computeFullSummary returns a summary with all peers and failures.
func (m *sealedManifest) computeFullSummary() Summary {
	if detail := m.getLostHostDetail(); detail != "" {
		return m.summarizeWithLostHost(detail)
	}
	processes, peers := m.getProcesses(), m.listPeers()
	summary := Summary{
		Recording: Hash(m.id), Runs: m.Runs, Input: hashInput(m.Streams), ScriptCount: len(m.Scripts), ProcessCount: len(processes),
		HasFailed: HasFailedScript(processes), HasSucceeded: len(processes) > 0, RunningCount: m.countGaps(event.GapStillRunning),
		Peers: peers, PeerCount: len(peers), Version: summaryVersion,
	}
	summary.IsRunning, summary.HasChosenName = summary.RunningCount > 0, m.hasChosenName()
	lastTime := int64(0)
	for _, stream := range m.Streams {
		summary.SegmentCount += stream.SegmentCount
		summary.StoredBytes += stream.ByteCount
		lastTime = max(lastTime, stream.LastTime)
	}
	summary.EndTime = time.Unix(0, lastTime).UTC()
	summary.StartTime = summary.EndTime
	hosts, labels, hostAddresses := map[string]bool{}, map[string]bool{}, map[string]bool{}
	if summary.Resources = slices.Clone(m.Resources); m.hasDroppedEvents() {
		summary.Resources = append(summary.Resources, resource.Unknown)
	}
	for _, script := range m.Scripts {
		summary.Resources = append(summary.Resources, resource.ListInheritedUses(&script)...)
		summary.Resources = append(summary.Resources, resource.ListInheritedLocks(&script, m.Resources)...)
		if !script.StartTime.IsZero() && script.StartTime.Before(summary.StartTime) {
			summary.StartTime = script.StartTime.UTC()
		}
		hosts[script.Host] = true
		for _, address := range script.HostAddresses {
			hostAddresses[address] = true
		}
		for _, label := range ListLabels(&script) {
			labels[label] = true
		}
	}
	summary.Resources = append(summary.Resources, resource.ListEndpointAliases(peers, slices.Collect(maps.Keys(hostAddresses)))...)
	slices.Sort(summary.Resources)
	summary.Resources = slices.Compact(summary.Resources)
	summary.ResourceCount, summary.HasLegacyStreams = len(summary.Resources), len(m.listLegacyStreams()) > 0
	delete(hosts, "")
	summary.Hosts, summary.Labels = slices.Sorted(maps.Keys(hosts)), slices.Sorted(maps.Keys(labels))
	for _, process := range processes {
		summary.AccessCount += process.AccessCount
		summary.GapCount += len(process.Gaps)
		summary.CaveatCount += process.CountCaveats()
		if process.IsScript() && process.WaitStatus != 0 {
			summary.HasSucceeded = false
		}
		// A script that was refused has a gap instead, and lost events may not have had any child.
		isRealChild := process.Parent != event.NoParent && (process.Key.Number != 0 || slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapOverflow }))
		if !process.Recorded && (isRealChild || len(process.Gaps) == 0) {
			summary.UnrecordedCount++
		}
		for _, gap := range process.Gaps {
			summary.IsIncomplete = summary.IsIncomplete || !isHarmless(gap.Kind)
			summary.HasLostData = summary.HasLostData || isStoreLoss(gap)
			summary.HasLostEvents = summary.HasLostEvents || gap.Kind == event.GapDataLoss && gap.Detail == lostEventsDetail
			summary.HasLostHost = summary.HasLostHost || gap.Kind == event.GapLostTail && process.Parent == event.NoParent
		}
	}
	summary.LostEnds = m.listLostEnds(processes)
	isSeen, owners := map[[2]string]bool{}, m.listOwners()
	for _, script := range owners {
		isSeen[[2]string{script.Host, script.Name}] = true
	}
	summary.SimilarScriptSpan = computeSimilarScriptSpan(owners)
	summary.HasRepeatedScript = len(isSeen) < len(owners)
	if summary.HasRepeatedScript || summary.SimilarScriptSpan > minRestartInterval {
		summary.Failures = m.listLifetimes(processes, func(root *event.Process) bool {
			return root.WaitStatus != 0 && root.IsScript()
		})
		m.addKeptStarts(&summary)
	}
	return summary
}

// listLostEnds returns Summary.LostEnds.
func (m *Manifest) listLostEnds(processes []event.Process) (endTimes []time.Time) {
	hasLostTail := func(root *event.Process) bool {
		return slices.ContainsFunc(root.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapLostTail })
	}
	for _, lifetime := range m.listLifetimes(processes, hasLostTail) {
		endTimes = append(endTimes, lifetime.End)
	}
	slices.SortFunc(endTimes, time.Time.Compare)
	endTimes = slices.CompactFunc(endTimes, time.Time.Equal)
	return endTimes[max(len(endTimes)-maxFailureCount, 0):]
}

// listPeers returns, sorted, Peers, those of the connections that the scripts have inherited, and the servers behind
// the ControlMasters that they have used.
func (m *Manifest) listPeers() []string {
	peers := append(m.listSharedSSHServers(), m.Peers...)
	for _, script := range m.Scripts {
		for _, inherited := range script.Descriptors {
			if address := descriptor.ParseAddress(inherited.RemoteAddress); !address.IsZero() {
				peers = append(peers, address.String())
			}
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// hasDroppedEvents reports whether a script has made calls that are not saved, in which it may have used anything.
func (m *Manifest) hasDroppedEvents() bool {
	isDropped := func(gap GapEntry) bool {
		return gap.Kind == event.GapOverflow || gap.Kind == event.GapDataLoss && gap.AccessCount > 0
	}
	return slices.ContainsFunc(m.Processes, func(process ProcessEntry) bool { return slices.ContainsFunc(process.Gaps, isDropped) })
}

func computeSimilarScriptSpan(scripts []*event.Script) (span time.Duration) {
	firstTimes := map[ScriptKey]time.Time{}
	for _, script := range scripts { // in order of start time
		key := newScriptKey(script).GetPattern()
		firstTimes[key] = cmp.Or(firstTimes[key], script.StartTime)
		span = max(span, script.StartTime.Sub(firstTimes[key]))
	}
	return span
}

// computeSpan returns the smallest interval that contains intervals, or the zero value if there are none.
func computeSpan(intervals []Interval) Interval {
	if len(intervals) == 0 {
		return Interval{}
	}
	return Interval{
		slices.MinFunc(intervals, func(a, b Interval) int { return a.Start.Compare(b.Start) }).Start,
		slices.MaxFunc(intervals, func(a, b Interval) int { return a.End.Compare(b.End) }).End,
	}
}

// isHarmless reports whether the recorder makes gaps of a kind on a healthy fleet, and still saves the script's exit status.
func isHarmless(kind event.GapKind) bool {
	return kind == event.GapOverflow || kind == event.GapUnsupportedCall || kind == event.GapConcurrentThreads
}

// listLifetimes returns those of the selected scripts, in order.
func (m *Manifest) listLifetimes(processes []event.Process, isSelected func(root *event.Process) bool) (lifetimes []Interval) {
	for index, process := range processes {
		if process.Parent != event.NoParent || !isSelected(&processes[index]) || len(m.Processes[index].Spans) == 0 {
			continue
		}
		lifetimes = append(lifetimes, m.getLifetime(processes, index))
	}
	return lifetimes
}

// getLifetime returns that of the script whose root is processes[index]. It ends with the last segment of its streams, at the latest.
func (m *Manifest) getLifetime(processes []event.Process, index int) Interval {
	startTime := processes[index].Script.StartTime
	lastTime := startTime.UnixNano()
	for _, span := range m.Processes[index].Spans {
		lastTime = max(lastTime, m.Streams[span.Stream].LastTime)
	}
	return Interval{startTime.UTC(), time.Unix(0, lastTime).UTC()}
}

func hashInput(streams []Stream) Hash {
	digest, line := sha256.New(), make([]byte, 0, 256)
	for _, stream := range streams {
		line = append(strconv.AppendQuote(line[:0], stream.Run), ' ')
		line = append(strconv.AppendQuote(line, stream.Name), ' ')
		_, _ = digest.Write(append(hex.AppendEncode(line, stream.Head[:]), '\n'))
	}
	return Hash(digest.Sum(nil))
}

// hashSnapshot returns the Summary.Input of a recording of everything in runs.
func hashSnapshot(runs []*quorum.Run) Hash {
	var streams []Stream
	for _, run := range runs {
		for _, stream := range run.Streams {
			streams = append(streams, Stream{StreamKey: StreamKey{Run: run.Name, Name: stream.Name}, Head: Hash(stream.Head)})
		}
	}
	return hashInput(streams)
}

// HashRun returns a hash that changes with the segments of run.
func HashRun(run *quorum.Run) Hash { return hashSnapshot([]*quorum.Run{run}) }

// listSummaries decodes the run's records that have the prefix, in order of name. It skips
// malformed ones: without its summary a run is sealed again, and never expires.
func listSummaries(run *quorum.Run, prefix string) (summaries []Summary) {
	for _, record := range run.Records {
		if !strings.HasPrefix(record.Name, prefix) {
			continue
		}
		if summary, isValid := decodeSummary(record.Data); isValid {
			if last := len(summaries) - 1; last >= 0 && summaries[last].Recording == summary.Recording { // of an earlier version
				summaries = summaries[:last]
			}
			summaries = append(summaries, summary)
		} else if last := len(summaries) - 1; last >= 0 && strings.HasSuffix(record.Name, outdatedSuffix) && record.Name == getOutdatedRecordName(summaries[last].Recording) {
			summaries[last].isOutdated = true
		}
	}
	return summaries
}

// findFinalSummary returns the saved recording that covers exactly the input. One of a
// running script is not final: if its host has died since, the gap is of another kind.
// If expectsLoss is set, only one that marks a loss is.
func findFinalSummary(summaries []Summary, input Hash, expectsLoss bool) (final Summary, isFound bool) {
	for _, summary := range summaries {
		isFinal := summary.Input == input && !summary.IsRunning && !summary.isOutdated && (summary.HasLostData || !expectsLoss)
		if isFinal && (!isFound || final.HasLostData) { // a restore ends a loss
			final, isFound = summary, true
		}
	}
	return final, isFound
}

// FindAlias returns the latest combination that has the name of the run.
func FindAlias(run *quorum.Run) (Summary, bool) {
	aliases := listSummaries(run, aliasPrefix)
	if len(aliases) == 0 {
		return Summary{}, false
	}
	return aliases[len(aliases)-1], true
}

// findRecord returns the rest of the name of the run's first record that has the prefix.
func findRecord(run *quorum.Run, prefix string) (suffix string, isPresent bool) {
	for _, record := range run.Records {
		if suffix, isPresent = strings.CutPrefix(record.Name, prefix); isPresent {
			return suffix, true
		}
	}
	return "", false
}

func hasRecord(run *quorum.Run, prefix string) bool {
	_, isPresent := findRecord(run, prefix)
	return isPresent
}
