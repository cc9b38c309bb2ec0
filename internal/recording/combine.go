package recording

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// maxCombinedRunCount bounds a combination, whose summary is saved in each of its runs.
const maxCombinedRunCount = 4096

// CombineRuns writes one recording of all runs in the stores that match filter. If name is
// a run, that run is included. Any other name but "" becomes a name of the combination.
func (c *Catalog) CombineRuns(ctx context.Context, name string, filter Filter) (Summary, error) {
	if scope := c.client.GetScope(); scope != "" {
		return Summary{}, fmt.Errorf("the certificate is limited to %s, and cannot combine runs", scope)
	}
	runNames, isAlias, err := c.selectRuns(ctx, name, filter)
	if err != nil {
		return Summary{}, err
	}
	runs, err := c.GetMemberRuns(ctx, name, runNames)
	if err == nil {
		runs, err = c.omitRepeatedEnds(ctx, runs)
	}
	if err != nil {
		return Summary{}, err
	}
	manifest, err := c.sealRuns(ctx, runs)
	if err != nil {
		return Summary{}, err
	}
	summary := manifest.computeSummary()
	if err := c.confirmCombinationKept(ctx, &summary, runs); err != nil {
		return Summary{}, err
	}
	recordPrefix := summaryPrefix + summary.Recording.String()
	// The restore of one group from an earlier backup must release no run.
	copyRecords := func(ctx context.Context, index int) error {
		return c.client.CopyRecords(ctx, runs[index].Name, recordPrefix)
	}
	if isAlias && len(runs) == 1 {
		recordPrefix = getCoveragePrefix(name)
		if err := c.keepOnlyMember(ctx, name, runs[0]); err != nil {
			return Summary{}, err
		}
	}
	if !isAlias && len(runs) == 1 {
		return summary, nil
	} else if !isAlias {
		return summary, forEach(ctx, len(runs), func(ctx context.Context, index int) error {
			if err := c.client.PutRecord(ctx, runs[index].Name, getUnnamedRecordName(summary.Recording), nil); err != nil {
				return err
			}
			return copyRecords(ctx, index)
		})
	}
	if err := forEach(ctx, len(runs), copyRecords); err != nil {
		return Summary{}, err
	}
	named, err := c.getVerifiedRun(ctx, name)
	if err == nil && named.IsPinned && hasRecord(named, aliasPrefix) { // the name must go on to open
		err = c.pinTarget(ctx, &target{runs: runs, manifest: manifest, alias: name})
	}
	if err != nil {
		return Summary{}, err
	}
	encoded, err := json.Marshal(summary)
	if err != nil {
		return Summary{}, err
	}
	return summary, c.client.PutRecord(ctx, name, getNextAliasName(named), encoded)
}

// getNextAliasName returns a name that sorts after those in named, whose writers may have had a later clock.
func getNextAliasName(named *quorum.Run) string {
	number := time.Now().UnixNano()
	for _, record := range listRecords(named, aliasPrefix) {
		existing, _ := strconv.ParseInt(strings.TrimPrefix(record.Name, aliasPrefix), 10, 64) // 0 if it is malformed
		if existing >= number {
			number = existing + 1 + mathrand.Int64N(int64(time.Second)) // concurrent seals must not share a name
		}
	}
	return fmt.Sprintf("%s%020d", aliasPrefix, number)
}

func getCoveragePrefix(alias string) string { return coverageRecord + getStreamTag(alias) + "/" }

// keepOnlyMember follows the seal of a combination of one run, whose summary is that of the run and so keeps no start.
func (c *Catalog) keepOnlyMember(ctx context.Context, alias string, before *quorum.Run) error {
	current, err := c.getVerifiedRun(ctx, before.Name) // the seal may have found more streams
	if err != nil {
		return err
	}
	// A seal that loses a race with a removal saves no name, so nothing would ever release the remainder of the run from its record.
	if slices.ContainsFunc(before.Streams, func(stream quorum.Object) bool { return !hasStream(current, stream.Name) }) {
		return fmt.Errorf("keep run %q: %w", before.Name, quorum.ErrExpiring)
	}
	name := getCoveragePrefix(alias) + rand.Text()
	if err := c.client.PutRecord(ctx, before.Name, name, current.EncodeCoverage()); err != nil {
		return err
	}
	if err = c.client.ConfirmKept(ctx, before); errors.Is(err, quorum.ErrExpiring) {
		_ = c.client.RemoveRecords(ctx, before.Name, []string{name}) // a reader is denied
	}
	return err
}

// confirmCombinationKept follows a seal of runs. The summary of a failed combination keeps them, unless an expiry has already decided.
// A store's index may predate the mark or the failed run's summary, so a new record makes it read the other runs again.
func (c *Catalog) confirmCombinationKept(ctx context.Context, summary *Summary, runs []*quorum.Run) error {
	status := RunStatus{Summary: *summary, IsMarked: slices.ContainsFunc(runs, func(run *quorum.Run) bool { return hasRecord(run, markRecord) })}
	if len(runs) == 1 || !status.IsFailed() {
		return nil
	}
	return forEach(ctx, len(runs), func(ctx context.Context, index int) error {
		if name := summaryPrefix + summary.Recording.String() + keptSuffix; !hasRecord(runs[index], name) {
			if err := c.client.PutRecord(ctx, runs[index].Name, name, nil); err != nil {
				return err
			}
		}
		return c.client.ConfirmKept(ctx, runs[index])
	})
}

// ListKeptCombinations returns the recordings of the combinations whose seal has promised to keep run.
func ListKeptCombinations(run *quorum.Run) (ids []Hash) {
	for _, record := range run.Records {
		if id, isFound := getRecordingID(record); isFound && strings.HasSuffix(record.Name, keptSuffix) {
			ids = append(ids, id)
		}
	}
	return ids
}

// selectRuns returns the sorted names of the runs to combine, and whether name is none of them.
func (c *Catalog) selectRuns(ctx context.Context, name string, filter Filter) (runNames []string, isAlias bool, err error) {
	statuses, err := c.listStoredRuns(ctx, &filter)
	if err == nil {
		statuses, err = c.FilterRuns(ctx, statuses, filter)
	}
	if err != nil {
		return nil, false, err
	}
	for _, status := range statuses {
		if !status.IsAlias {
			runNames = append(runNames, status.Name)
		}
	}
	if len(runNames) == 0 {
		return nil, false, fmt.Errorf("%w matches the selection; 'reprise ls' lists the runs", ErrNotFound)
	}
	if len(runNames) > maxCombinedRunCount {
		return nil, false, fmt.Errorf("%d runs match the selection; at most %d can be combined", len(runNames), maxCombinedRunCount)
	}
	if name != "" {
		run, err := c.getFlushedRun(ctx, name)
		if err != nil {
			return nil, false, err
		}
		if isAlias = len(run.Streams) == 0 || hasRecord(run, aliasPrefix); !isAlias {
			runNames = append(runNames, name)
		}
	}
	slices.Sort(runNames)
	return slices.Compact(runNames), isAlias, nil
}

// removeCombination removes the name of a combination, and before that its recordings, which are what keeps its runs.
// A recording stays if another name has it too, or if it was sealed without a name or pinned by its ID. The pins and the mark of a run with the same name stay too.
func (c *Catalog) removeCombination(ctx context.Context, named *quorum.Run, force bool) error {
	if !named.IsVerified {
		return fmt.Errorf("list run %q: %w", named.Name, quorum.ErrNoQuorum)
	}
	aliases := listSummaries(named, aliasPrefix)
	aliasRuns, err := c.listAliasRuns(ctx)
	var otherAliases []Summary
	for _, run := range aliasRuns {
		if run.Name != named.Name {
			otherAliases = append(otherAliases, listSummaries(run, aliasPrefix)...)
		}
	}
	otherAliases = slices.DeleteFunc(otherAliases, func(other Summary) bool { return !slices.ContainsFunc(aliases, other.hasSameRuns) })
	if err == nil {
		err = c.checkUnpinned(ctx, named.Name, force) // the search for the other names may have been slow
	}
	if err != nil {
		return err
	}
	memberNames := listMemberNames(aliases)
	err = forEach(ctx, len(memberNames), func(ctx context.Context, index int) error {
		run, err := c.getVerifiedRun(ctx, memberNames[index])
		if err != nil {
			return err
		}
		var ids []Hash
		for _, summary := range DescribeRun(run).Combinations {
			isOfAlias := func(alias Summary) bool { return !summary.EndTime.Before(alias.EndTime) && summary.hasSameRuns(alias) }
			isKeptByID := hasRecord(run, getUnnamedRecordName(summary.Recording)) || hasPinWithTag(run, getCombinationPinTag(summary.Recording.String()))
			if slices.ContainsFunc(aliases, isOfAlias) && !slices.ContainsFunc(otherAliases, isOfAlias) && !isKeptByID {
				ids = append(ids, summary.Recording)
				c.cache.RemoveRecording(event.Hash(summary.Recording))
			}
		}
		objects, err := c.selectRecordingObjects(ctx, run, ids)
		if err != nil {
			return err
		}
		pins := listPins(run, func(pinName string) bool { return strings.HasPrefix(pinName, getCombinationPinTag(named.Name)) })
		coverage := slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool { // each group has a copy
			return listed.Kind != object.KindRecord || !strings.HasPrefix(listed.Name, getCoveragePrefix(named.Name))
		})
		return c.client.RemoveSharedObjects(ctx, slices.Concat(objects, coverage, pins))
	})
	if err != nil {
		return err
	}
	// It removes only what was listed, since a run may have been recorded under the name meanwhile.
	return c.client.RemoveSharedObjects(ctx, slices.DeleteFunc(named.ListObjects(), func(listed quorum.Object) bool { return len(named.Streams) > 0 && !isAliasRecord(listed) }))
}

// listMemberNames returns the sorted names of the runs of aliases.
func listMemberNames(aliases []Summary) (names []string) {
	for _, alias := range aliases {
		names = append(names, alias.Runs...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func getUnnamedRecordName(id Hash) string { return summaryPrefix + id.String() + unnamedSuffix }

// findNamedCombinations reports, for each combination of run, whether some name may stand for it.
func (c *Catalog) findNamedCombinations(ctx context.Context, run *quorum.Run) (map[Hash]bool, error) {
	isNamed, listAliasRuns := map[Hash]bool{}, sync.OnceValues(func() ([]*quorum.Run, error) { return c.listAliasRuns(ctx) })
	for _, summary := range DescribeRun(run).Combinations {
		if isNamed[summary.Recording] = !hasRecord(run, getUnnamedRecordName(summary.Recording)); isNamed[summary.Recording] {
			continue
		}
		aliasRuns, err := listAliasRuns()
		if err != nil {
			return nil, err
		}
		isNamed[summary.Recording] = slices.ContainsFunc(aliasRuns, func(aliasRun *quorum.Run) bool {
			return slices.ContainsFunc(listSummaries(aliasRun, aliasPrefix), summary.hasSameRuns)
		})
	}
	return isNamed, nil
}

// listAliasRuns returns verified snapshots of all names of combinations.
func (c *Catalog) listAliasRuns(ctx context.Context) (aliasRuns []*quorum.Run, err error) {
	isComplete := true
	err = c.scanResult(ctx, c.searchRuns(ctx, Search{OnlyAliases: true}), []string{aliasPrefix}, func(runs []*quorum.Run, isVerified bool) {
		isComplete = isComplete && isVerified
		for _, run := range runs {
			if _, isAlias := FindAlias(run); isAlias {
				aliasRuns = append(aliasRuns, run)
			}
		}
	})
	if err == nil && !isComplete {
		err = fmt.Errorf("list the combinations: %w", quorum.ErrNoQuorum)
	}
	return aliasRuns, err
}

func (s Summary) hasSameRuns(other Summary) bool { return s.getRunsHash() == other.getRunsHash() }

func isAliasRecord(listed quorum.Object) bool {
	return listed.Kind == object.KindRecord && strings.HasPrefix(listed.Name, aliasPrefix)
}
