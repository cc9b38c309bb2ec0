package recording

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// SealWithoutAgents writes a recording of the runs that name stands for, with a data_loss gap in
// place of the streams of the agents. Any agent may add a stream to any run, also one that cannot be
// decoded or that misleads. The recording is known by its ID only.
func (c *Catalog) SealWithoutAgents(ctx context.Context, name string, agents []string) (Summary, error) {
	found, err := c.findInStores(ctx, name)
	if err != nil {
		return Summary{}, err
	}
	for _, agent := range agents {
		hasStream := func(run *quorum.Run) bool { return slices.ContainsFunc(run.Streams, isOwnedBy(agent)) }
		if !slices.ContainsFunc(found.runs, hasStream) {
			return Summary{}, fmt.Errorf("%q has no stream of agent %q; 'reprise ps --json' shows the agent of each process", name, agent)
		}
	}
	sealer := c.newSealer(len(found.runs))
	sealer.excludedAgents = agents
	manifest, err := sealer.waitForEnds(ctx, found.runs)
	if err != nil {
		return Summary{}, err
	}
	sealed, err := sealer.saveManifest(ctx, manifest)
	if err != nil {
		return Summary{}, err
	}
	summary := sealed.computeSummary()
	return summary, c.confirmCombinationKept(ctx, &summary, found.runs)
}

func isOwnedBy(agents ...string) func(quorum.Object) bool {
	return func(stream quorum.Object) bool { return slices.Contains(agents, storerpc.GetOwner(stream.Name)) }
}

// excludeStreams returns run without the streams of the excluded agents, and a runState.loss if it had any.
func (s *sealer) excludeStreams(run *quorum.Run) (remaining *quorum.Run, loss string) {
	isExcluded := isOwnedBy(s.excludedAgents...)
	if !slices.ContainsFunc(run.Streams, isExcluded) {
		return run, ""
	}
	remaining = new(*run)
	remaining.Streams = slices.DeleteFunc(slices.Clone(run.Streams), isExcluded)
	return remaining, "this recording excludes the streams of " + strings.Join(s.excludedAgents, ", ")
}
