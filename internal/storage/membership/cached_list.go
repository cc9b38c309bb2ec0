package membership

// If all three stores of a group are restored from backups that precede another group, none of their disks names that
// group, and they would expire the runs that are pinned in it. Each store therefore keeps a copy of the list outside its data directory.

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"reprise/internal/base/atomicfile"
	"reprise/internal/base/retry"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/storerpc"
)

// getCachePath has one file for each history of the data, so that a fleet that is set up again on empty disks has none.
func getCachePath(pathPrefix string, history uint64) string {
	return fmt.Sprintf("%s-%016x", pathPrefix, history)
}

// loadCachedList returns the cached list of the store's data. It is empty if there is none.
func loadCachedList(local *store.Store, pathPrefix string) (list storerpc.GroupList) {
	for _, history := range local.GetStatus().Histories {
		list = list.Merge(readCachedList(getCachePath(pathPrefix, history)))
	}
	return list
}

// ListCachedGroups returns the groups in the cached lists of all histories. Those of another history may no longer exist.
func ListCachedGroups(pathPrefix string) []quorum.Group {
	var list storerpc.GroupList
	directory, namePrefix := filepath.Split(pathPrefix)
	entries, _ := os.ReadDir(directory) // a cache may be deleted at any time
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), namePrefix+"-") {
			list = list.Merge(readCachedList(directory + entry.Name()))
		}
	}
	return list.Groups
}

// readCachedList returns the empty list if the file is missing or damaged.
func readCachedList(path string) storerpc.GroupList {
	content, _ := os.ReadFile(path)
	list, err := storerpc.DecodeGroupList(content)
	if err != nil {
		return storerpc.GroupList{}
	}
	return list
}

// RestoreCachedList returns once the store has saved the cached list, or ctx has ended.
func RestoreCachedList(ctx context.Context, local *store.Store, client *quorum.Client, pathPrefix string) {
	cached := loadCachedList(local, pathPrefix)
	for status := local.GetStatus(); ctx.Err() == nil && !status.SavedGroups.Includes(cached); status = local.GetStatus() {
		_ = client.SaveGroupList(ctx, cached, status.Name) // the next status shows the result for this group
		_ = retry.SleepFor(ctx, pollInterval)
	}
}

// UpdateCachedList writes each new version of the store's list, until ctx ends. It first restores the list of a history that the store takes over from a peer.
func UpdateCachedList(ctx context.Context, local *store.Store, client *quorum.Client, pathPrefix string, logger *slog.Logger) {
	versions := map[uint64]uint64{} // by history
	for isRunning := true; isRunning; {
		isRunning = retry.SleepFor(ctx, pollInterval) == nil
		status := local.GetStatus()
		for _, history := range status.Histories {
			if version, isKnown := versions[history]; !isKnown {
				RestoreCachedList(ctx, local, client, pathPrefix)
				versions[history] = 0
				continue
			} else if status.SavedGroups.GetVersion() <= version {
				continue
			}
			versions[history] = status.SavedGroups.GetVersion()
			_ = os.MkdirAll(filepath.Dir(pathPrefix), 0o700) // WriteFile reports a failure
			if err := atomicfile.WriteFile(getCachePath(pathPrefix, history), status.SavedGroups.Encode(), 0o600); err != nil {
				logger.Warn("cannot keep a copy of the group list in cache_directory", "error", err)
			}
		}
	}
}
