package recording

// A script may be entirely in one group, together with all that refers to it. After the loss of that group, the other or later scripts of
// its run would look like a complete run. The stores therefore name a stream of a sealed run's failed scripts in a second group.
// They do the same for the first script of a run that a user has marked, pinned or combined.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// witnessPrefix and the name of a stream name an empty record, which says that the stream has existed.
const witnessPrefix = "witness1/"

func getWitnessedStream(record quorum.Object) string {
	return strings.TrimPrefix(record.Name, witnessPrefix)
}

func isWitness(listed quorum.Object) bool {
	return listed.Kind == object.KindRecord && strings.HasPrefix(listed.Name, witnessPrefix)
}

// listAbsentWitnessedStreams returns the names of the streams of which run has only the witness.
func listAbsentWitnessedStreams(run *quorum.Run) (names []string) {
	for _, record := range run.Records {
		if isWitness(record) && !hasStream(run, getWitnessedStream(record)) {
			names = append(names, getWitnessedStream(record))
		}
	}
	return names
}

// SaveWitnesses saves the witnesses that a run lacks. A run that has simply passed needs none, so most runs cost nothing.
func (c *Catalog) SaveWitnesses(ctx context.Context, run *quorum.Run) error {
	if !c.hasSeveralGroups() {
		return nil
	}
	status := DescribeRun(run)
	isKeptByUser := status.IsMarked || status.IsPinned || len(status.Combinations) > 0
	if !status.IsSealed || status.HasSucceeded && !isKeptByUser {
		return nil
	}
	manifest, err := c.fetchManifest(ctx, event.Hash(status.Recording))
	if errors.Is(err, quorum.ErrNotFound) { // see CompleteStatus; the seal of that recording had witnesses
		return nil
	} else if err != nil {
		return err
	}
	needsWitness := map[string]bool{}
	for _, process := range manifest.Processes {
		if process.Parent == event.NoParent && len(process.Spans) > 0 && (process.WaitStatus != 0 || isKeptByUser && len(needsWitness) == 0) {
			needsWitness[manifest.Streams[process.Spans[0].Stream].Name] = true
		}
	}
	hasWitness := map[string]bool{}
	for _, record := range listRecords(run, witnessPrefix) {
		hasWitness[getWitnessedStream(record)] = true
	}
	streams := slices.DeleteFunc(slices.Clone(run.Streams), func(stream quorum.Object) bool { return !needsWitness[stream.Name] })
	return c.client.SaveWitnesses(ctx, streams, witnessPrefix, func(name string) bool { return hasWitness[name] })
}

// selectStrayWitnesses returns the witnesses whose stream has been removed on purpose.
func (c *Catalog) selectStrayWitnesses(ctx context.Context, run *quorum.Run) ([]quorum.Object, error) {
	absent := listAbsentWitnessedStreams(run)
	lost, err := c.listLostStreams(ctx, run.Name, absent)
	if err != nil || len(lost) == len(absent) {
		return nil, err
	}
	return slices.DeleteFunc(listRecords(run, witnessPrefix), func(record quorum.Object) bool {
		return !slices.Contains(absent, getWitnessedStream(record)) || slices.Contains(lost, getWitnessedStream(record))
	}), nil
}
