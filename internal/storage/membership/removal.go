package membership

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// DrainGroup moves all data of the named group to the others, and removes it from the fleet. It may be interrupted and repeated:
//
//  1. The group is marked as draining, after which its stores refuse new data and running streams move elsewhere.
//  2. Its objects and tombstones are copied.
//  3. It is marked as removed, after which no listing asks it.
//  4. The tombstones of the removals that raced with step 2 are copied.
func DrainGroup(ctx context.Context, client *quorum.Client, name string, onProgress func(objectCount int)) (storerpc.GroupList, error) {
	list, _, err := client.FetchGroupList(ctx)
	if err != nil {
		return list, err
	}
	drained, err := findRemovableGroup(ctx, client, list, name)
	if err != nil {
		return list, err
	}
	drain, err := client.NewDrain(drained.Stores[0].Name)
	if err != nil {
		return list, err
	}
	drain.OnProgress = onProgress
	if drained.IsRemoved {
		return list, nil
	}
	for _, isRemoved := range []bool{false, true} {
		drained.IsDraining, drained.IsRemoved = true, isRemoved
		list = list.Merge(storerpc.GroupList{Groups: []quorum.Group{drained}})
		if err := client.SaveGroupList(ctx, list, drained.Stores[0].Name); err != nil {
			return list, err
		}
		if err := drain.CopyChanges(ctx); err != nil {
			return list, err
		}
		if err := drain.CopyChanges(ctx); err != nil { // leaves the least for after the removal, when nobody may repeat the command
			return list, err
		}
	}
	return list, nil
}

// RemoveLostGroups removes the named groups, which must not answer, with all their data.
func RemoveLostGroups(ctx context.Context, client *quorum.Client, names []string) (storerpc.GroupList, error) {
	list, answering, err := client.FetchGroupListWithout(ctx, names)
	if err != nil {
		return list, err
	}
	if len(answering) > 0 {
		return list, fmt.Errorf("group %q answers, so its data can be moved: omit --lost", answering[0])
	}
	for _, name := range names {
		lost, err := findRemovableGroup(ctx, client, list, name)
		if err != nil {
			return list, err
		}
		lost.IsDraining, lost.IsRemoved = true, true
		list = list.Merge(storerpc.GroupList{Groups: []quorum.Group{lost}})
	}
	return list, client.SaveGroupList(ctx, list, "")
}

func findRemovableGroup(ctx context.Context, client *quorum.Client, list storerpc.GroupList, name string) (quorum.Group, error) {
	index := slices.IndexFunc(list.Groups, func(group quorum.Group) bool { return group.Name == name })
	if index < 0 {
		var names []string
		for _, group := range list.ListCurrentGroups() {
			names = append(names, group.Name)
		}
		return quorum.Group{}, fmt.Errorf("no group is named %q, expected one of %q", name, names)
	}
	if !slices.ContainsFunc(list.Groups,
		func(other quorum.Group) bool { return other.Name != name && other.IsActive && !other.IsDraining }) {
		return quorum.Group{}, fmt.Errorf("group %q is the last one that accepts data: add another first", name)
	}
	for _, status := range fetchStatuses(ctx, client, client.GetStoreNames()) {
		if status.Name != "" && status.ProtocolLevel == 0 {
			return quorum.Group{}, fmt.Errorf("store %s runs a release that would wait for a removed group: upgrade the fleet first",
				status.Name)
		}
	}
	return list.Groups[index], nil
}

// fetchStatuses returns the zero Status for a store that does not answer.
func fetchStatuses(ctx context.Context, client *quorum.Client, storeNames []string) []quorum.Status {
	const statusTimeout = 5 * time.Second
	ctx, cancel := stall.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]quorum.Status, len(storeNames))
	var requests sync.WaitGroup
	for index, name := range storeNames {
		requests.Go(func() { statuses[index], _ = client.GetStatus(ctx, name) })
	}
	requests.Wait()
	return statuses
}
