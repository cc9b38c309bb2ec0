package doctor

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/fleet/config"
	"reprise/internal/model/display"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// maxClockDifference is far above the error of a synchronized clock.
const maxClockDifference = 30 * time.Second

// storeProbe is the answer of one store.
type storeProbe struct {
	quorum.Endpoint
	status quorum.Status
	err    error
	// clockOffset is the store's time less this host's.
	clockOffset time.Duration
}

// CheckStores reports on each store, on whether each group can save, and on the files, clocks and
// retention settings that differ. It also checks the groups that only the stores know.
func CheckStores(ctx context.Context, configuration *config.Config, client *quorum.Client) (findings []Finding) {
	var answers []storeProbe
	var probesByGroup [][]storeProbe
	for probedCount := 0; probedCount < len(client.GetGroups()); { // the answers add groups
		group := client.GetGroups()[probedCount]
		probedCount++
		probes := probeStores(ctx, group, client)
		probesByGroup = append(probesByGroup, slices.Clone(probes))
		answers = append(answers, slices.DeleteFunc(probes, func(probe storeProbe) bool { return probe.err != nil })...)
	}
	for index, probes := range probesByGroup {
		isAvoided := slices.Contains(client.GetStoreNames(), probes[0].Name) && !slices.Contains(client.ListStoresForNewData(), probes[0].Name)
		findings = append(findings, checkGroup(client.GetGroups()[index].Name, probes)...)
		if last := &findings[len(findings)-1]; isAvoided {
			*last = NewFinding("quorum", StatusWarning, "group %s is full: new scripts are saved in the others, and the events of those that use it wait for space", client.GetGroups()[index].Name)
		}
	}
	if len(answers) == 0 {
		return findings
	}
	findings = slices.Concat(findings, checkSpace(answers), checkRestoredDisks(answers), checkFailureRules(answers))
	return slices.Concat(findings, checkGroupLists(configuration, client.GetGroups(), answers), checkClocks(answers), checkRetention(configuration, answers))
}

func probeStores(ctx context.Context, group quorum.Group, client *quorum.Client) []storeProbe {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probes := make([]storeProbe, len(group.Stores))
	var requests sync.WaitGroup
	for index, endpoint := range group.Stores {
		requests.Go(func() {
			status, err := client.GetStatus(ctx, endpoint.Name)
			probes[index] = storeProbe{Endpoint: endpoint, status: status, err: err, clockOffset: time.Until(time.Unix(0, status.WallTime))}
		})
	}
	requests.Wait()
	return probes
}

func checkGroup(name string, probes []storeProbe) (findings []Finding) {
	var writable []quorum.Status
	for _, probe := range probes {
		if findings = append(findings, checkStore(probe)); probe.err == nil && probe.status.IsWritable && probe.status.DiskError == "" {
			writable = append(writable, probe.status)
		}
	}
	writableCount := max(quorum.CountSavingStores(writable), min(len(writable), 1))
	status, consequence := StatusOK, ""
	switch {
	case writableCount == config.GroupSize-1:
		status, consequence = StatusWarning, "; after one more failure it cannot"
	case writableCount < config.GroupSize-1:
		status, consequence = StatusFailed, "; scripts go to another group, or to the spools of their hosts"
	}
	if writableCount < len(writable) {
		consequence += "; stores that answer have not reached each other: check their addresses, and restart those with a stale file"
	}
	return append(findings, NewFinding("quorum", status, "%d of %d stores of group %s can save%s", writableCount, config.GroupSize, name, consequence))
}

func checkStore(probe storeProbe) Finding {
	const check = "store"
	switch status := probe.status; {
	case probe.err != nil:
		return NewFinding(check, StatusWarning, "%v", probe.err)
	case status.IsJoining:
		return NewFinding(check, StatusWarning, "%s accepts no data until all stores of its group run and reach the other groups: see its log", probe.Name)
	case status.DiskError != "":
		return NewFinding(check, StatusWarning, "%s cannot write: %s", probe.Name, status.DiskError)
	case !status.IsWritable:
		return NewFinding(check, StatusWarning, "%s does not accept writes: see its log", probe.Name)
	case !status.IsCaughtUp:
		return NewFinding(check, StatusWarning, "%s has not caught up from both of its peers", probe.Name)
	case status.DamagedCount > 0:
		return NewFinding(check, StatusWarning, "%s has %d damaged objects that await repair", probe.Name, status.DamagedCount)
	case status.DerivedSpace.NeedsExpiry:
		return NewFinding(check, StatusWarning,
			"%s is over 95%% full: once every group is, runs that succeeded expire after %v",
			probe.Name, status.MinRetention)
	case status.DerivedSpace.IsExhausted:
		return NewFinding(check, StatusWarning, "%s is over 80%% full, so its group saves no packs or indexes, and large runs open slowly", probe.Name)
	}
	return NewFinding(check, StatusOK, "%s at %s holds %s", probe.Name, probe.Address, display.FormatByteCount(int64(probe.status.StoredBytes)))
}

// checkRestoredDisks reports what a lost or restored disk has left for the operator to decide.
func checkRestoredDisks(answers []storeProbe) (findings []Finding) {
	for _, answer := range answers {
		if reason := answer.status.CopyWarning; reason != "" {
			findings = append(findings, NewFinding("backup", StatusWarning,
				"%s started with a copy that may lack runs: %s; unless a peer had the group's data, restore one from 'reprise cluster backup'; "+
					"to end this warning, delete copy.warning from its data directory and restart it", answer.Name, reason))
		}
		if count := answer.status.LostRunCount; count > 0 {
			findings = append(findings, NewFinding("lost runs", StatusWarning,
				"%s has found %d runs with code but no events in any group, starting with %q: "+
					"restore the lost group from a backup, or run 'reprise rm --force' on them", answer.Name, count, answer.status.LostRunNames))
		}
		if answer.status.HasQuarantine {
			findings = append(findings, NewFinding("quarantine", StatusWarning,
				"%s has quarantined %s of runs from an old backup, which count toward its quota and may include removed ones: "+
					"list them with 'reprise cluster quarantine', and restore or discard them",
				answer.Name, display.FormatByteCount(int64(answer.status.QuarantinedBytes))))
		}
	}
	return findings
}

// checkGroupLists compares this host's file and each store's with known, the groups that are in the first or are saved.
func checkGroupLists(configuration *config.Config, known []quorum.Group, answers []storeProbe) (findings []Finding) {
	const check = "groups"
	var saved storerpc.GroupList
	for _, answer := range answers {
		saved = saved.Merge(answer.status.SavedGroups)
	}
	if names := listMissingGroups(quorum.ConvertGroups(configuration.Groups), saved.Groups); names != "" {
		findings = append(findings, NewFinding(check, StatusWarning, "%s is stale: it lacks %s, which this host learns from the stores; copy the administrator's file",
			configuration.GetFilePath(), names))
	}
	for _, answer := range answers {
		if names := listMissingGroups(answer.status.ConfiguredGroups, saved.Groups); names != "" {
			findings = append(findings, NewFinding(check, StatusWarning, "%s started with a stale file: it lacks %s, which the store has learned; update the file before its next start", answer.Name, names))
		}
		if names := listMissingGroups(answer.status.ListGroups(), known); names != "" {
			findings = append(findings, NewFinding(check, StatusFailed, "%s does not know %s: start or upgrade the stores of that group, or remove it from %s if it never held data", answer.Name, names, configuration.GetFilePath()))
		}
		if names := listMissingGroups(known, answer.status.FormerGroups); names != "" {
			findings = append(findings, NewFinding(check, StatusWarning, "%s knew %s before it lost its disk, and listings omit that: "+
				"give it the administrator's file, or, if the fleet was set up again, delete group-list-* in its cache_directory and restart it",
				answer.Name, names))
		}
		if names := listMissingGroups(known, answer.status.ConfiguredGroups); names != "" {
			findings = append(findings, NewFinding(check, StatusFailed, "the file of %s lists %s, which has not joined: start or upgrade the stores of that group, or correct the file and restart %[1]s", answer.Name, names))
		}
	}
	if len(findings) == 0 {
		return []Finding{NewFinding(check, StatusOK, "this host and the stores list the same groups (version %d)", saved.GetVersion())}
	}
	return findings
}

// listMissingGroups names those of expected that actual lacks.
func listMissingGroups(actual, expected []quorum.Group) string {
	var names []string
	for _, group := range expected {
		if !slices.ContainsFunc(actual, group.IsSameGroup) {
			names = append(names, "group "+group.Name)
		}
	}
	return strings.Join(names, " and ")
}

// getMedian returns the median of the stores' values. The local value breaks a tie.
func getMedian(answers []storeProbe, local time.Duration, getValue func(storeProbe) time.Duration) time.Duration {
	var values []time.Duration
	for _, answer := range answers {
		values = append(values, getValue(answer))
	}
	if len(values)%2 == 0 {
		values = append(values, local)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func checkClocks(answers []storeProbe) (findings []Finding) {
	const check = "store clocks"
	median := getMedian(answers, 0, func(answer storeProbe) time.Duration { return answer.clockOffset })
	compareClock := func(owner string, offset time.Duration) {
		direction := "ahead of"
		if offset < median {
			direction = "behind"
		}
		if difference := (offset - median).Abs(); difference > maxClockDifference {
			findings = append(findings, NewFinding(check, StatusFailed, "the clock of %s is %v %s the stores' median: correct it", owner, difference.Round(time.Second), direction))
		}
	}
	for _, answer := range answers {
		compareClock(answer.Name, answer.clockOffset)
	}
	if compareClock("this host", 0); len(findings) == 0 {
		return []Finding{NewFinding(check, StatusOK, "the stores and this host agree within %v", maxClockDifference)}
	}
	return findings
}

// checkFailureRules compares the stores, since each applies only its own rules, to its share of the runs.
func checkFailureRules(answers []storeProbe) []Finding {
	namesByHash := map[string][]string{}
	for _, answer := range answers {
		if hash := answer.status.FailureRulesHash; hash != "" {
			namesByHash[hash] = append(namesByHash[hash], answer.Name)
		}
	}
	var sets []string
	for _, names := range namesByHash {
		sets = append(sets, strings.Join(names, ", "))
	}
	if slices.Sort(sets); len(sets) <= 1 {
		return nil
	}
	return []Finding{NewFinding("rules", StatusFailed, "store.failure_rules differs between %s, so some runs are not "+
		"searched: correct the files and restart those stores", strings.Join(sets, " and "))}
}

func checkRetention(configuration *config.Config, answers []storeProbe) (findings []Finding) {
	const check = "retention"
	local := configuration.Store.Retention.Duration
	median := getMedian(answers, local, func(answer storeProbe) time.Duration { return answer.status.Retention })
	for _, answer := range answers {
		if actual := answer.status.Retention; actual != median {
			findings = append(findings, NewFinding(check, StatusFailed, "%s has store.retention %v, and the stores' median is %v: correct its file and restart it", answer.Name, actual, median))
		}
	}
	getMinimum := func(answer storeProbe) time.Duration { return answer.status.MinRetention }
	minimum := getMedian(answers, configuration.Store.GetMinRetention(), getMinimum)
	for _, answer := range answers {
		if actual := getMinimum(answer); answer.status.Retention == median && min(actual, minimum) > 0 && actual != minimum {
			findings = append(findings, NewFinding(check, StatusFailed,
				"%s has store.minimum_retention %v, and the stores' median is %v: correct its file and restart it",
				answer.Name, actual, minimum))
		}
	}
	if local != median {
		findings = append(findings, NewFinding(check, StatusWarning, "%s has store.retention %v and the stores have %v, so 'reprise ls' shows wrong expiry times: correct the file",
			configuration.GetFilePath(), local, median))
	}
	if len(findings) == 0 {
		return []Finding{NewFinding(check, StatusOK, "%v on the stores and on this host", median)}
	}
	return findings
}
