package cli

import (
	"context"
	"errors"

	"reprise/internal/analysis/causal"
	"reprise/internal/recording"
	"reprise/internal/replay"
	"reprise/internal/replay/pieces"
)

// runLocalPieces returns a nil result and no error if one session suits the replay better.
func runLocalPieces(ctx context.Context, opened *recording.Recording, index *causal.Index, options *replay.Options,
	accessCount uint64) (result *replay.Result, err error) {
	divided := pieces.Options{Replay: *options, Index: index, Checkpoints: opened, Notify: printNotice}
	if !pieces.IsSupported(options) || opened.HasParts() || !pieces.IsFasterDivided(&divided, options.CoreCount) {
		return result, nil
	}
	if isRelayed, err := pieces.HasRelayedOutput(ctx, opened, options.Selected); isRelayed || err != nil {
		return nil, err
	}
	runner, err := replay.NewPieceRunner(opened, opened)
	if err != nil {
		return nil, err
	}
	divided.Machines = []pieces.Machine{&pieces.LocalMachine{Runner: runner, CoreCount: options.CoreCount}}
	running := pieces.NewReplay(divided)
	progress.ShowAccesses(running.GetProgress, accessCount)
	result, err = running.Run(ctx)
	return result, errors.Join(err, runner.Close())
}
