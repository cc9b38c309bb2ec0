package membership

// If all three stores of a group are restored from backups that precede another group, none of their disks names that
// group, and they would expire the runs that are pinned in it. Each store therefore keeps a copy of the list outside its data directory.

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"

	"reprise/internal/base/atomicfile"
	"reprise/internal/base/retry"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/storerpc"
)

// LoadCachedList returns the list in the file at path, if there is one. It must precede the store's first request.
// An empty store discards the file, since its fleet may have been set up again with other groups.
func LoadCachedList(local *store.Store, path string) storerpc.GroupList {
	if !local.HasRuns() {
		_ = os.Remove(path) // it need not exist
		return storerpc.GroupList{}
	}
	content, _ := os.ReadFile(path) // a cache may be deleted at any time
	if cached, err := storerpc.DecodeGroupList(content); err == nil {
		return cached
	}
	return storerpc.GroupList{}
}

// RestoreCachedList returns once the store has saved cached, or ctx has ended.
func RestoreCachedList(ctx context.Context, local *store.Store, client *quorum.Client, cached storerpc.GroupList) {
	for status := local.GetStatus(); ctx.Err() == nil && !status.SavedGroups.Includes(cached); status = local.GetStatus() {
		_ = client.SaveGroupList(ctx, cached, status.Name) // the next status shows the result for this group
		_ = retry.SleepFor(ctx, pollInterval)
	}
}

// UpdateCachedList writes each new version of the store's list to path, until ctx ends.
func UpdateCachedList(ctx context.Context, local *store.Store, path string, logger *slog.Logger) {
	var version uint64
	for isRunning := true; isRunning; {
		isRunning = retry.SleepFor(ctx, pollInterval) == nil
		list := local.GetStatus().SavedGroups
		if list.GetVersion() <= version {
			continue
		}
		version = list.GetVersion()
		_ = os.MkdirAll(filepath.Dir(path), 0o700) // WriteFile reports a failure
		if err := atomicfile.WriteFile(path, list.Encode(), 0o600); err != nil {
			logger.Warn("cannot keep a copy of the group list in cache_directory", "error", err)
		}
	}
}
