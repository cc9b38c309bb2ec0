package recording

import (
	"context"
	"errors"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// A script is usually in one group, together with all that refers to it. After the loss of that group, the other or later scripts of
// its run would look like a complete run. An agent therefore names each stream of registrations in a second group, unless the run has a
// generated name. The stores add what an agent could not save, and the witnesses of failed scripts and of runs that a user keeps.

const witnessPrefix = storerpc.WitnessPrefix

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

// SaveWitnesses saves the witnesses that a run lacks. One with a generated name that has simply passed needs none, so most
// runs cost nothing.
func (c *Catalog) SaveWitnesses(ctx context.Context, run *quorum.Run) error {
	if !c.hasSeveralGroups() {
		return nil
	}
	status := DescribeRun(run)
	needsAnyWitness := status.IsMarked || status.IsPinned || len(status.Combinations) > 0 || !event.IsGeneratedRunName(run.Name)
	hasSealedFailure := status.IsSealed && !status.HasSucceeded
	if !hasSealedFailure && !needsAnyWitness {
		return nil
	}
	hasWitness := map[string]bool{}
	for _, record := range listRecords(run, witnessPrefix) {
		hasWitness[getWitnessedStream(record)] = true
	}
	if !hasSealedFailure {
		return c.client.SaveWitnesses(ctx, run.Streams, func(name string) bool { return hasWitness[name] })
	}
	manifest, err := c.fetchManifest(ctx, event.Hash(status.Recording))
	if errors.Is(err, quorum.ErrNotFound) { // see CompleteStatus; the seal of that recording had witnesses
		return nil
	} else if err != nil {
		return err
	}
	needsWitness := map[string]bool{}
	for _, process := range manifest.Processes {
		if process.Parent == event.NoParent && len(process.Spans) > 0 &&
			(process.WaitStatus != 0 || needsAnyWitness && len(needsWitness) == 0) {
			needsWitness[manifest.Streams[process.Spans[0].Stream].Name] = true
		}
	}
	streams := slices.DeleteFunc(slices.Clone(run.Streams), func(stream quorum.Object) bool { return !needsWitness[stream.Name] })
	return c.client.SaveWitnesses(ctx, streams, func(name string) bool { return hasWitness[name] })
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
