package cli

import (
	"context"
	"path/filepath"

	"reprise/internal/causal"
	"reprise/internal/config"
	"reprise/internal/infer"
	"reprise/internal/recording"
)

// openIndex loads or builds the causal index of a recording, with the inference
// configuration of the home directory. The caller closes the result.
func openIndex(ctx context.Context, opened *recording.Recording) (*causal.Index, error) {
	home, err := config.FindHome()
	if err != nil {
		return nil, err
	}
	inference, err := infer.LoadConfig(filepath.Join(home, infer.ConfigFileName))
	if err != nil {
		return nil, err
	}
	cacheDirectory, err := opened.GetCacheDirectory()
	if err != nil {
		return nil, err
	}
	return causal.Open(ctx, opened.Log, causal.Options{CacheDirectory: cacheDirectory, Config: inference, Runs: opened.Runs})
}
