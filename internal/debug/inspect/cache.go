package inspect

import (
	"context"
	"fmt"
	"path/filepath"

	"reprise/internal/base/version"
	"reprise/internal/model/masking"
	"reprise/internal/recording/cache"
)

// cacheOwner is a log, such as a recording.Recording, that has a directory for derived data.
type cacheOwner interface {
	GetCacheDirectory() (string, error)
}

// LoadCachedForProcess is loadCached for a result of one process. It does not cache that of a short process, which is read as quickly as a file.
func LoadCachedForProcess[T any](ctx context.Context, engine *Engine, kind string, processIndex int, compute func(context.Context, int) (T, error)) (T, error) {
	const minEventCount = 2000
	if engine.Processes[processIndex].EventCount < minEventCount {
		return compute(ctx, processIndex)
	}
	return loadCached(engine, fmt.Sprint(kind, "-", processIndex), func() (T, error) { return compute(ctx, processIndex) })
}

// loadCached returns what compute returns, from the recording's cache if it is there. A missing,
// damaged or unwritable cache costs only time. The cache is private to one build of the program,
// since masking and formatting change too often for a version number.
func loadCached[T any](engine *Engine, name string, compute func() (T, error)) (T, error) {
	owner, hasCache := engine.Log.(cacheOwner)
	if !hasCache {
		return compute()
	}
	directory, err := owner.GetCacheDirectory()
	if err != nil {
		return compute()
	}
	fileName := fmt.Sprintf("debugger-%s-%08x-%s", version.GetBuildID(), masking.HashSecretPatterns(), name)
	return cache.LoadValue(filepath.Join(directory, fileName), compute)
}
