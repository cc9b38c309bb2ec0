package recording

import (
	"context"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// While a group does not answer, commands show what the others have. A run gets an unverified gap if anything in those
// refers to a part that they lack. The evidence is that of loss.go, except that no tombstone can refute it.
// Without any, the run is sealed as usual: a script that was admitted only there is then like one that has not started yet.

// hasAbsentPart reports whether the readable snapshot run, which scanner has scanned, may have a stream or a link in an absent group.
func (c *Catalog) hasAbsentPart(ctx context.Context, scanner *runScanner, run *quorum.Run) bool {
	isAbsent := func(streamName string) bool { return !hasStream(run, streamName) }
	if len(listAbsentWitnessedStreams(run)) > 0 || slices.ContainsFunc(listLinkLabels(run), isAbsent) {
		return true
	}
	if len(selectUnlinkedStarts(run, groupByScript(scanner.listScans()))) > 0 {
		return true
	}
	records, _ := listLossRecords(run)
	err := c.loadSealedLengths(ctx, &scanner.sealed, run)
	return err != nil || len(records) > 0 || len(selectShortStreams(run, scanner.sealed.lengths)) > 0
}

// isMissingEvents reports whether a gap stands for events that the scanned streams lack without an explanation.
func isMissingEvents(gap GapEntry) bool {
	return gap.Kind == event.GapUnverified ||
		gap.Kind == event.GapDataLoss && (gap.Detail == lostEventsDetail || gap.Detail == unreachableEventsDetail)
}

// attributeGapsToAbsence names the absent groups in the gaps that they may explain. It reports whether that has changed a runState.
func (s *scanSet) attributeGapsToAbsence(manifest *Manifest) (isChanged bool) {
	for _, process := range manifest.Processes {
		state := s.findRun(manifest.Scripts[process.Script].Run)
		for index, gap := range process.Gaps {
			if state == nil || state.absence == "" || !isMissingEvents(gap) {
				continue
			}
			if gap.Kind == event.GapDataLoss {
				process.Gaps[index].Detail = state.absence + ", and no other has these events"
			}
			isChanged, state.isVerified = isChanged || state.isVerified, false
		}
	}
	return isChanged
}

// warnOfAbsentGroups follows a listing, and warns once of each outage.
func (c *Catalog) warnOfAbsentGroups() (isAnyAbsent bool) {
	var description string
	if groups := c.client.GetAbsentGroups(); len(groups) > 0 {
		description = quorum.DescribeAbsentGroups(groups)
	}
	if previous := c.absenceWarning.Swap(&description); description != "" && (previous == nil || *previous != description) {
		c.notify("%s, so runs and scripts that were saved only there are not shown: see 'reprise doctor'", description)
	}
	return description != ""
}
