package origin

import (
	"context"
	"maps"
	"slices"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
)

// maxPrefetchedScriptCount bounds the checkpoints that are decoded twice.
const maxPrefetchedScriptCount = 32

// PrefetchCut reads the checkpoints of a cut and their code, so that the log has them in its cache. They are most
// of what a replay from the cut fetches, and a slightly earlier cut needs the same bases and the same code.
func (f *Finder) PrefetchCut(ctx context.Context, selected []int, instant Instant) error {
	scripts := slices.DeleteFunc(GroupByScript(f.Log.ListProcesses(), selected), func(members []int) bool {
		return !f.HasCheckpoint(members[0])
	})
	found, err := f.FindCut(ctx, slices.Concat(scripts[:min(len(scripts), maxPrefetchedScriptCount)]...), instant)
	if err != nil {
		return err
	}
	isMapped := map[event.Hash]bool{}
	for _, saved := range found.Checkpoints {
		for _, file := range saved.Files {
			isMapped[file.Hash] = true
		}
	}
	hashes := slices.Collect(maps.Keys(isMapped))
	return parallel.RunWithLimit(ctx, len(hashes), readConcurrency/2, func(ctx context.Context, index int) error {
		_, err := f.Log.ReadBlob(ctx, hashes[index])
		return err
	})
}
