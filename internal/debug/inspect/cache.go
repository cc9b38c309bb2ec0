package inspect

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"reprise/internal/base/version"
)

// cacheOwner is a log, such as a recording.Recording, that has a directory for derived data.
type cacheOwner interface {
	GetCacheDirectory() (string, error)
}

// LoadCachedForProcess is loadCached for a result of one process. A short process is read as quickly as a file.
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
	filePath := filepath.Join(directory, fmt.Sprintf("debugger-%s-%s", version.GetBuildID(), name))
	var value T
	if readCacheFile(filePath, &value) == nil {
		return value, nil
	}
	if value, err = compute(); err == nil {
		_ = writeCacheFile(filePath, &value)
	}
	return value, err
}

func readCacheFile(filePath string, value any) error {
	file, err := os.Open(filePath)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewDecoder(bufio.NewReader(file)).Decode(value), file.Close())
}

func writeCacheFile(filePath string, value any) error {
	file, err := os.CreateTemp(filepath.Dir(filePath), ".debugger-*")
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(file).Encode(value), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), filePath)
}
