package recording

// This file finds out whether the stores have lost a part of a run, as when a group is rebuilt from empty disks or an old backup.
//
// A run's home group has its registrations, links and summaries, and any group may have its events. If another group
// is lost, each script that had events there keeps its registration and gets a gap of its own. The other witnesses are:
//
//	the home group is lost                       a surviving start names a blob that is unlinked or absent (lost_code.go)
//	a sealed stream is absent or shorter         an earlier manifest, and from then on a lossRecord
//	a failed script was only in the lost group   a record in another group (witnesses.go)
//	an agent of release 0.2.0 lost all streams   its links, since it saved registrations in any group

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

const (
	// lossPrefix and the hash of its data name a lossRecord.
	lossPrefix = "loss1/"
	// storeLossDetail is the Detail of the gap that stands for whatever scripts are lost. It is part of the manifest format.
	storeLossDetail = "the stores have lost a part of this run, which may have had more scripts"
	// lostEventsDetail is the Detail of the gap for absent events that precede stored ones. It is part of the manifest format.
	lostEventsDetail = "no store has these events"
)

// lossRecord preserves what a manifest has proved, since that is superseded as the run grows.
type lossRecord struct {
	// Missing has the former segment count of each stream that is absent or shorter.
	Missing map[string]uint64 `json:"missing"`
	// Survivors are the sorted streams that the run had left. Later starts are complete, and may expire.
	Survivors []string `json:"survivors"`
}

// isActive reports whether the record applies to run: no restore has brought the streams back,
// and the run is not a later one with the same name.
func (r *lossRecord) isActive(run *quorum.Run) bool {
	isPresent := func(name string) bool { return hasStream(run, name) }
	return len(selectShortStreams(run, r.Missing)) > 0 && slices.ContainsFunc(r.Survivors, isPresent)
}

// listLossRecords returns the active records of run, and the objects of the others.
func listLossRecords(run *quorum.Run) (active []lossRecord, obsolete []quorum.Object) {
	for _, listed := range listRecords(run, lossPrefix) {
		var record lossRecord
		if json.Unmarshal(listed.Data, &record) == nil && record.isActive(run) {
			active = append(active, record)
		} else {
			obsolete = append(obsolete, listed)
		}
	}
	return active, obsolete
}

// selectShortStreams returns the elements of lengths for which run has fewer segments.
func selectShortStreams(run *quorum.Run, lengths map[string]uint64) map[string]uint64 {
	short := maps.Clone(lengths)
	for _, stream := range run.Streams {
		if stream.Length >= lengths[stream.Name] {
			delete(short, stream.Name)
		}
	}
	return short
}

// runLoss is the evidence that a run has lost data. The zero value is none.
type runLoss struct {
	// missing is lossRecord.Missing for the streams that no record has yet.
	missing      map[string]uint64
	hasLostAgent bool
	// isSurvivor has the streams that are known to predate a loss.
	isSurvivor map[string]bool
	code       codeLoss
}

func isStoreLoss(gap event.Gap) bool {
	return gap.Kind == event.GapDataLoss && gap.Detail == storeLossDetail
}

func (l *runLoss) affectsRun() bool { return l.affectsStart(nil) || len(l.isSurvivor) > 0 }

// affectsStart reports whether the start with scans may have had scripts beside it that are lost.
func (l *runLoss) affectsStart(scans []*streamScan) bool {
	isSurvivor := func(scan *streamScan) bool { return l.isSurvivor[scan.Stream.Name] }
	return len(l.missing) > 0 || l.hasLostAgent || slices.ContainsFunc(scans, isSurvivor)
}

// sealedLengths is the segment counts in an earlier manifest of a run.
type sealedLengths struct {
	id      Hash
	lengths map[string]uint64
}

// findLoss returns the loss of the snapshot run, which scanner has scanned.
func (c *Catalog) findLoss(ctx context.Context, scanner *runScanner, run *quorum.Run) (runLoss, error) {
	if !run.IsVerified {
		return runLoss{code: c.findUnreadableCode(ctx, run, scanner.listScans())}, nil
	}
	if err := c.loadSealedLengths(ctx, &scanner.sealed, run); err != nil {
		return runLoss{}, err
	}
	var orphanLabels []string
	if c.hasSeveralGroups() {
		orphanLabels = selectOfAbsentAgents(run, listLinkLabels(run))
	}
	code, err := c.findCodeLoss(ctx, run, groupByScript(scanner.listScans()))
	if err != nil {
		return runLoss{}, err
	}
	loss := computeLoss(run, scanner.sealed.lengths, orphanLabels, code)
	witnessed := listAbsentWitnessedStreams(run)
	if !loss.affectsRun() && len(witnessed) == 0 {
		return loss, nil
	}
	// A listing is not atomic: only one that starts after the witnesses were seen proves a loss.
	current, err := c.getVerifiedRun(ctx, run.Name)
	if err != nil {
		return runLoss{}, err
	}
	// A writer that raced with a removal or an expiry leaves a witness of streams that are gone for a reason.
	if orphanLabels, err = c.listLostStreams(ctx, current, selectOfAbsentAgents(current, orphanLabels)); err != nil {
		return runLoss{}, err
	}
	lengths, err := c.listExpectedLengths(ctx, current, &scanner.sealed, witnessed)
	if err != nil {
		return runLoss{}, err
	}
	if code, err = c.findCodeLoss(ctx, current, code.starts); err != nil {
		return runLoss{}, err
	}
	return computeLoss(current, lengths, orphanLabels, code), nil
}

// listExpectedLengths returns the least segment counts of the streams in sealed and witnessed, except those that were removed on purpose.
func (c *Catalog) listExpectedLengths(
	ctx context.Context, run *quorum.Run, sealed *sealedLengths, witnessed []string,
) (map[string]uint64, error) {
	lengths := map[string]uint64{}
	if len(selectShortStreams(run, sealed.lengths)) > 0 {
		isRemoved, err := c.isRecordingRemoved(ctx, run, sealed.id)
		if err != nil {
			return nil, err
		}
		if !isRemoved {
			maps.Copy(lengths, sealed.lengths)
		}
	}
	lost, err := c.listLostStreams(ctx, run, witnessed)
	for _, name := range lost {
		lengths[name] = max(lengths[name], 1)
	}
	return lengths, err
}

// computeLoss compares run with the witnesses: the expected lengths of streams, the labels of orphaned links, and the starts that lack code.
func computeLoss(run *quorum.Run, lengths map[string]uint64, orphanLabels []string, code codeLoss) runLoss {
	loss := runLoss{missing: selectShortStreams(run, lengths), hasLostAgent: len(orphanLabels) > 0, isSurvivor: map[string]bool{}, code: code}
	records, _ := listLossRecords(run)
	for _, record := range records {
		maps.DeleteFunc(loss.missing, func(name string, length uint64) bool { return record.Missing[name] >= length })
		for _, name := range record.Survivors {
			loss.isSurvivor[name] = true
		}
	}
	for _, scans := range code.starts {
		for _, scan := range scans {
			loss.isSurvivor[scan.Stream.Name] = true
		}
	}
	return loss
}

// hasLossEvidence reports whether a listing alone suggests a loss, given the summaries of run. A recording from
// before the lost scripts then has the same streams as the run, and must not be taken for its present state.
func hasLossEvidence(run *quorum.Run, summaries []Summary) bool {
	return countSegments(run) < findLongestSummary(summaries).SegmentCount || len(listAbsentWitnessedStreams(run)) > 0
}

// findLongestSummary returns the summary of a recording of only this run that has the most segments, or the zero value.
func findLongestSummary(summaries []Summary) (longest Summary) {
	for _, summary := range summaries {
		if len(summary.Runs) == 1 && summary.SegmentCount > longest.SegmentCount {
			longest = summary
		}
	}
	return longest
}

func countSegments(run *quorum.Run) (segmentCount uint64) {
	for _, stream := range run.Streams {
		segmentCount += stream.Length
	}
	return segmentCount
}

// loadSealedLengths sets sealed to the longest recording of run. One group loses summaries together with
// later segments, so the manifest is then read only if the run has become shorter.
func (c *Catalog) loadSealedLengths(ctx context.Context, sealed *sealedLengths, run *quorum.Run) error {
	longest := findLongestSummary(listSummaries(run, summaryPrefix))
	isShorter := countSegments(run) < longest.SegmentCount
	if !isShorter && (!c.hasSeveralGroups() || longest.SegmentCount == 0 || longest.Input == HashRun(run)) {
		*sealed = sealedLengths{}
		return nil
	}
	if sealed.id == longest.Recording {
		return nil
	}
	streams, err := c.listSealedStreams(ctx, run, longest.Recording)
	lengths := map[string]uint64{}
	switch {
	case err == nil:
		for _, stream := range streams {
			lengths[stream.Name] = stream.SegmentCount
		}
	case !errors.Is(err, quorum.ErrNotFound):
		return err
	case isShorter:
		lengths[unknownStream] = longest.SegmentCount
	}
	*sealed = sealedLengths{id: longest.Recording, lengths: lengths}
	return nil
}

// unknownStream stands for the streams of a manifest that no store has. The summary remains the witness, so no record lists it.
const unknownStream = ""

func listLinkLabels(run *quorum.Run) (labels []string) {
	for _, listed := range run.ListObjects() {
		if isStreamLink(listed) {
			labels = append(labels, listed.GetLabel())
		}
	}
	return slices.Compact(labels)
}

// selectOfAbsentAgents returns those of streamNames whose agent has no stream in run. Another absent stream proves
// nothing: an agent that is restarted between a link and the first segment continues in a new stream.
func selectOfAbsentAgents(run *quorum.Run, streamNames []string) []string {
	isPresent := map[string]bool{}
	for _, stream := range run.Streams {
		isPresent[storerpc.GetOwner(stream.Name)] = true
	}
	return slices.DeleteFunc(streamNames, func(name string) bool { return isPresent[storerpc.GetOwner(name)] })
}

// saveLossRecord precedes a manifest of the scanner's run, which may supersede the witness.
func (s *runScanner) saveLossRecord(ctx context.Context) error {
	if len(s.loss.missing) == 0 || s.loss.missing[unknownStream] > 0 {
		return nil
	}
	encoded, err := json.Marshal(lossRecord{Missing: s.loss.missing, Survivors: slices.Sorted(maps.Keys(s.scans))})
	if err != nil {
		return err
	}
	return s.client.PutRecord(ctx, s.run.Name, fmt.Sprintf("%s%x", lossPrefix, sha256.Sum256(encoded)), encoded)
}

// needsLossRecord reports whether a witness names a lost stream of run that no lossRecord has.
func (c *Catalog) needsLossRecord(ctx context.Context, run *quorum.Run) (bool, error) {
	lengths := map[string]uint64{}
	for _, name := range listAbsentWitnessedStreams(run) {
		lengths[name] = 1
	}
	if len(lengths) == 0 {
		return false, nil
	}
	lost, err := c.listLostStreams(ctx, run, slices.Collect(maps.Keys(computeLoss(run, lengths, nil, codeLoss{}).missing)))
	return err == nil && len(lost) > 0, err
}
