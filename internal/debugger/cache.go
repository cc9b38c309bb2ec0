package debugger

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"reprise/internal/version"
)

// cacheOwner is a log, such as a recording.Recording, that has a directory for derived data.
type cacheOwner interface {
	GetCacheDirectory() (string, error)
}

// loadCached returns what compute returns for a process, from the recording's cache if
// it is there. A missing, damaged or unwritable cache costs only time.
func loadCached[T any](ctx context.Context, engine *Engine, kind string, processIndex int, compute func(context.Context, int) (T, error)) (T, error) {
	owner, hasCache := engine.log.(cacheOwner)
	if !hasCache {
		return compute(ctx, processIndex)
	}
	directory, err := owner.GetCacheDirectory()
	if err != nil {
		return compute(ctx, processIndex)
	}
	filePath := filepath.Join(directory, fmt.Sprintf("debugger-%s-%s-%d", version.GetBuildID(), kind, processIndex))
	var value T
	if readCacheFile(filePath, &value) == nil {
		return value, nil
	}
	if value, err = compute(ctx, processIndex); err == nil {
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
