package recording

// The streams of a run can be in another group than its links, pins and summaries. If that group is rebuilt from empty
// disks they are absent without a tombstone, and a backup may bring them back. What belongs to such a stream is no garbage.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func (c *Catalog) hasSeveralGroups() bool { return len(c.client.GetGroups()) > 1 }

// listLostStreams returns those of names, which are absent streams of run, that have no tombstone, or only that of a generation before their copy.
func (c *Catalog) listLostStreams(ctx context.Context, run *quorum.Run, names []string) ([]string, error) {
	var streams []object.Info
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) { // SelectRemoved would count a repeated one twice
		streams = append(streams, object.Info{Key: object.Key{Run: run.Name, Kind: object.KindStream, Name: name}})
	}
	removed, err := c.client.SelectRemoved(ctx, streams)
	isLostCopy, copyErr := c.client.FindLostCopies(ctx, run, names)
	isRemoved := map[string]bool{}
	for _, stream := range removed {
		isRemoved[stream.Name] = !isLostCopy[stream.Name]
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isRemoved[name] }), cmp.Or(err, copyErr)
}

// isLostFrom reports whether the recording id has streams of run, which now has none, and none of them was removed.
// The error matches quorum.ErrNotFound if no store has the manifest.
func (c *Catalog) isLostFrom(ctx context.Context, id Hash, run *quorum.Run) (bool, error) {
	manifest, err := c.fetchManifest(ctx, event.Hash(id))
	if err != nil {
		return false, err
	}
	var names []string
	for _, stream := range manifest.Streams {
		if stream.Run == run.Name {
			names = append(names, stream.Name)
		}
	}
	if isLostCopy, err := c.client.FindLostCopies(ctx, run, names); err != nil || len(isLostCopy) > 0 { // the others were copied too
		return err == nil, err
	}
	lost, err := c.listLostStreams(ctx, run, names)
	return len(names) > 0 && len(lost) == len(names), err
}

func isStreamLink(listed quorum.Object) bool {
	_, isOfRecording := getRecordingID(listed)
	return listed.Kind == object.KindLink && listed.GetLabel() != "" && !isOfRecording
}

func isPinOrMark(listed quorum.Object) bool { return storerpc.IsPinOrMark(listed.Key) }

// hasCoverage reports whether listed is a pin, a mark or the record of a combination of one run, whose data names the streams that it keeps.
func hasCoverage(listed quorum.Object) bool {
	return isPinOrMark(listed) || listed.Kind == object.KindRecord && strings.HasPrefix(listed.Name, coverageRecord)
}

// getCheckpointTag returns the getStreamTag of a memory checkpoint's stream, or "" for another object.
func getCheckpointTag(listed quorum.Object) string {
	if listed.Kind != object.KindDerived || !strings.HasPrefix(listed.Name, memoryPrefix) {
		return ""
	}
	tag, _, _ := strings.Cut(path.Base(listed.Name), "-")
	return tag
}

// selectOfLostStreams returns the objects of a run without streams that are needed if its lost streams return.
func (c *Catalog) selectOfLostStreams(ctx context.Context, run *quorum.Run) ([]quorum.Object, error) {
	// One group loses no streams without the rest, but a restore saves the pins and marks before them.
	if !c.hasSeveralGroups() && !slices.ContainsFunc(run.ListObjects(), isPinOrMark) {
		return nil, nil
	}
	if restored, err := c.client.GetRestoredCoverage(ctx, run); err != nil || !restored.IsEmpty() {
		return run.ListObjects(), err
	}
	for _, summary := range listSummaries(run, summaryPrefix) {
		isLost, err := c.isLostFrom(ctx, summary.Recording, run)
		if errors.Is(err, quorum.ErrNotFound) && len(summary.Runs) > 1 { // each group has the summary of a combination, but not its manifest
			var isRemoved bool
			isRemoved, err = c.isRecordingRemoved(ctx, run, summary.Recording)
			isLost = !isRemoved
		}
		if isLost || err != nil && !errors.Is(err, quorum.ErrNotFound) {
			return run.ListObjects(), err
		}
	}
	// The run was not sealed, or the objects are those of a writer that raced with its removal.
	var coverage quorum.Coverage
	if err := c.client.AddCoverage(ctx, slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool { return !hasCoverage(listed) }), &coverage); err != nil {
		return nil, err
	}
	lost, err := c.listLostStreams(ctx, run, slices.Concat(listLinkLabels(run), listAbsentWitnessedStreams(run), coverage.ListStreams()))
	if err != nil || len(lost) == 0 {
		return nil, err
	}
	isLost, isLostTag := map[string]bool{}, map[string]bool{}
	for _, name := range lost {
		isLost[name], isLostTag[getStreamTag(name)] = true, true
	}
	return slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool {
		if hasCoverage(listed) {
			return !slices.ContainsFunc(lost, coverage.Includes)
		}
		if isWitness(listed) {
			return !isLost[getWitnessedStream(listed)]
		}
		return !isLostTag[getCheckpointTag(listed)] && (!isStreamLink(listed) || !isLost[listed.GetLabel()])
	}), nil
}

// HasLostStreams reports whether SelectGarbage keeps objects of a run without streams because those may return.
func (c *Catalog) HasLostStreams(ctx context.Context, run *quorum.Run) (bool, error) {
	kept, err := c.selectOfLostStreams(ctx, run)
	if err != nil || len(kept) == 0 {
		return false, err
	}
	ages, err := c.client.GetStreamAges(ctx, run) // a script starts once one store has its registration, so a listing may have only its link
	return err == nil && len(ages.Saved) == 0, err
}

// areMembersLost reports whether each run of the combination alias that has no streams has lost them without a removal.
// That includes a run that a restore has yet to reach.
func (c *Catalog) areMembersLost(ctx context.Context, alias *Summary) (bool, error) {
	runs, err := c.getRuns(ctx, alias.Runs)
	if err != nil {
		return false, err
	}
	for _, run := range runs {
		if len(run.Streams) > 0 {
			continue
		}
		isLost, err := c.isLostFrom(ctx, alias.Recording, run)
		if errors.Is(err, quorum.ErrNotFound) {
			var isRemoved bool
			isRemoved, err = c.isSummaryRemoved(ctx, alias.Recording, run.Name)
			isLost = !isRemoved
		}
		if err != nil || !isLost {
			return false, err
		}
	}
	return true, nil
}

// isSummaryRemoved reports whether the run runName has a tombstone for a summary of the recording id, of any version.
func (c *Catalog) isSummaryRemoved(ctx context.Context, id Hash, runName string) (bool, error) {
	var records []object.Info
	for version := range summaryVersion + 1 {
		name := strings.TrimSuffix(fmt.Sprintf("%s%s/%d", summaryPrefix, id, version), "/0")
		records = append(records, object.Info{Key: object.Key{Run: runName, Kind: object.KindRecord, Name: name}})
	}
	removed, err := c.client.SelectRemoved(ctx, records)
	return len(removed) > 0, err
}

// excludeLostCheckpoints returns stray, the result of selectStrayDerived, without the memory checkpoints of lost streams.
func (c *Catalog) excludeLostCheckpoints(ctx context.Context, run *quorum.Run, stray []quorum.Object) ([]quorum.Object, error) {
	if len(stray) == 0 || !c.hasSeveralGroups() {
		return stray, nil
	}
	var labels []string
	for _, listed := range run.ListObjects() {
		if isStreamLink(listed) && !hasStream(run, listed.GetLabel()) {
			labels = append(labels, listed.GetLabel())
		}
	}
	lost, err := c.listLostStreams(ctx, run, labels)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(stray, func(listed quorum.Object) bool {
		return slices.ContainsFunc(lost, func(name string) bool { return getStreamTag(name) == getCheckpointTag(listed) })
	}), nil
}

// SelectRevivedStarts returns the objects of the starts that the backup of one group has brought back in part, and of which another group
// has a tombstone. They would be lost starts for good. It omits those that are complete, are known to have failed, or that a user has kept.
func (c *Catalog) SelectRevivedStarts(ctx context.Context, run *quorum.Run) ([]quorum.Object, error) {
	if !c.hasSeveralGroups() || len(ListHoldRecords(run)) > 0 {
		return nil, nil
	}
	isRemoved, err := c.findRevivedStreams(ctx, run)
	if err != nil || len(isRemoved) == 0 {
		return nil, err
	}
	coverage, coverageErr := c.GetCoverage(ctx, run, func(*Summary) bool { return true })
	starts, err := c.ScanStarts(ctx, run)
	if err = cmp.Or(coverageErr, err); err != nil {
		return nil, err
	}
	isKept := func(start Start) bool {
		return start.HasFailed || !start.HasLostHost && !start.HasLostData ||
			slices.ContainsFunc(start.StreamNames, func(name string) bool { return !isRemoved[name] || coverage.Includes(name) })
	}
	return c.SelectStarts(ctx, run, starts, slices.DeleteFunc(slices.Clone(starts), isKept), coverage)
}

// findRevivedStreams returns the names of the run's streams that have a tombstone, or are copies of an expired generation, as after the merge of a later backup.
func (c *Catalog) findRevivedStreams(ctx context.Context, run *quorum.Run) (map[string]bool, error) {
	var streams []object.Info
	for _, stream := range run.Streams {
		streams = append(streams, stream.Info)
	}
	removed, err := c.client.SelectRemoved(ctx, streams)
	isRevived, copyErr := c.client.FindExpiredCopies(ctx, run)
	for _, stream := range removed {
		isRevived[stream.Name] = true
	}
	return isRevived, cmp.Or(err, copyErr)
}

// MayBeUploading reports whether a run without streams has a link whose stream may still follow, since that has no tombstone.
// With several groups, SelectGarbage keeps such a link anyway.
func (c *Catalog) MayBeUploading(ctx context.Context, run *quorum.Run) (bool, error) {
	if len(run.Streams) > 0 || c.hasSeveralGroups() {
		return false, nil
	}
	removed, err := c.client.SelectRemoved(ctx, []object.Info{{Key: object.Key{Run: run.Name, Kind: object.KindRecord, Name: scriptPrefix}}})
	if err != nil || len(removed) > 0 { // the link has raced with the removal of its script
		return false, err
	}
	names, err := c.listLostStreams(ctx, run, listLinkLabels(run))
	return len(names) > 0, err
}
