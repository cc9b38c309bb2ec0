package cluster

import (
	"bytes"
	"context"
	"os"
	"slices"

	"reprise/internal/fleet/config"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// DeleteRemovedGroups deletes from the administrator's file the groups that list has removed. isComplete is
// false if one remains, since its table has been edited.
func DeleteRemovedGroups(ctx context.Context, admin *config.Config, list storerpc.GroupList) (isComplete bool, err error) {
	unlock, err := lockCluster(ctx, admin.Home)
	if err != nil {
		return false, err
	}
	defer unlock()
	content, err := os.ReadFile(admin.GetFilePath())
	if err != nil {
		return false, err
	}
	isComplete = true
	for index, definition := range quorum.ConvertGroups(admin.Groups) {
		if list.FindGroup(definition).IsRemoved {
			before, after, isFound := bytes.Cut(content, []byte(formatGroup(admin.Groups[index])))
			content, isComplete = slices.Concat(before, after), isComplete && isFound
		}
	}
	if remaining, _ := config.Decode(admin.Home, content); remaining == nil || len(remaining.Groups) == 0 { // the file was stale
		return false, nil
	}
	return isComplete, replaceFile(admin.GetFilePath(), content)
}
