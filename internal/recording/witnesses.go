package recording

// A script may be entirely in one group, together with all that refers to it. After the loss of that group, the other or later scripts of its run would
// look like a complete run. An agent therefore names each stream of registrations or of a refusal in a second group. Since that may fail, the stores do the same for
// a stream of a sealed run's failed or refused scripts, for the first script of a run that a user has marked, pinned or combined, and for a run without any witness.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

const witnessPrefix = storerpc.WitnessPrefix

func getWitnessedStream(record quorum.Object) string {
	return strings.TrimPrefix(record.Name, witnessPrefix)
}

func isWitness(listed quorum.Object) bool { return storerpc.IsWitness(listed.Key) }

// listAbsentWitnessedStreams returns the names of the streams of which run has only the witness.
func listAbsentWitnessedStreams(run *quorum.Run) (names []string) {
	for _, record := range run.Records {
		if isWitness(record) && !hasStream(run, getWitnessedStream(record)) {
			names = append(names, getWitnessedStream(record))
		}
	}
	return names
}

// SaveStreamMarkers saves the witnesses that a run lacks.
func (c *Catalog) SaveStreamMarkers(ctx context.Context, run *quorum.Run) error {
	if !c.hasSeveralGroups() {
		return nil
	}
	status := DescribeRun(run)
	if !status.IsSealed || len(run.Streams) == 0 {
		return nil
	}
	streams, err := c.selectStreamsOfKeptScripts(ctx, run, &status)
	if err != nil {
		return err
	}
	hasWitness := map[string]bool{}
	for _, record := range listRecords(run, witnessPrefix) {
		hasWitness[getWitnessedStream(record)] = true
	}
	if len(streams) == 0 && len(hasWitness) == 0 {
		streams = run.Streams[:1]
	}
	isWitnessed := func(name string) bool { return hasWitness[name] }
	if err := c.client.SaveStreamMarkers(ctx, streams, isWitnessed); err != nil {
		return err
	}
	// The witness of a script that was recorded does not show the loss of a later refusal.
	refusals := slices.DeleteFunc(slices.Clone(run.Streams), func(stream quorum.Object) bool { return !strings.Contains(stream.Name, storerpc.RefusalStreamPrefix) })
	return c.client.SaveStreamMarkers(ctx, refusals, isWitnessed)
}

// selectStreamsOfKeptScripts returns the first stream of each failed script of a sealed run, and that of its first script if a user has kept it.
func (c *Catalog) selectStreamsOfKeptScripts(ctx context.Context, run *quorum.Run, status *RunStatus) ([]quorum.Object, error) {
	isKeptByUser := status.IsMarked || status.IsPinned || len(status.Combinations) > 0
	if status.HasSucceeded && !isKeptByUser {
		return nil, nil
	}
	manifest, err := c.fetchManifest(ctx, event.Hash(status.Recording))
	if errors.Is(err, quorum.ErrNotFound) { // see CompleteStatus; the seal of that recording had witnesses
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	needsWitness := map[string]bool{}
	for _, process := range manifest.Processes {
		if process.Parent == event.NoParent && len(process.Spans) > 0 && (process.WaitStatus != 0 || isKeptByUser && len(needsWitness) == 0) {
			needsWitness[manifest.Streams[process.Spans[0].Stream].Name] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(run.Streams), func(stream quorum.Object) bool { return !needsWitness[stream.Name] }), nil
}

// selectStrayWitnesses returns the witnesses whose stream has been removed on purpose.
func (c *Catalog) selectStrayWitnesses(ctx context.Context, run *quorum.Run) ([]quorum.Object, error) {
	absent := listAbsentWitnessedStreams(run)
	lost, err := c.listLostStreams(ctx, run, absent)
	if err != nil || len(lost) == len(absent) {
		return nil, err
	}
	return slices.DeleteFunc(listRecords(run, witnessPrefix), func(record quorum.Object) bool {
		return !slices.Contains(absent, getWitnessedStream(record)) || slices.Contains(lost, getWitnessedStream(record))
	}), nil
}
