// Package membership keeps the list of a fleet's groups replicated, and makes a new group join.
//
// The list is a storerpc.GroupList that only grows. Each change is an immutable object in every
// group, and a store's list is the union of those that it holds, so a store with an empty or old
// disk regains it by catching up. A configuration file only says where to start asking.
//
// Each store runs the same idempotent pass, and no other node takes part:
//
//  1. Fetch the lists of all groups that any list or file names. Each must give a verified answer,
//     so a group that does not exist is never saved.
//  2. If its own group is empty and not active, copy the revocations, and save the union in every
//     group. From then on no verified listing omits the group.
//  3. Save the union with its own group marked active and with its own address.
//
// An empty store refuses data until step 3 has reached it, and clients that learn of a group write
// to it only once it is active. A crash after any request leaves a group that is listed and empty,
// and the next pass of any of its stores continues. Two groups that join at once may miss each
// other, but both are saved in the earlier groups, through which every client finds both.
//
// A group that holds data of release 0.1.0, which saved no list, skips step 2. A fleet of one group saves none.
package membership

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/storerpc"
)

const (
	// pollInterval is how often the store's own state is checked, and the time between the passes of a joining group
	// or after a failed pass. A group that returns with old disks thus learns the list before it expires anything.
	pollInterval = 250 * time.Millisecond
	// passInterval is the longest time between two passes.
	passInterval = 10 * time.Second
)

// RunPasses maintains the group list beside one store until ctx ends. client has the store's identity.
func RunPasses(ctx context.Context, local *store.Store, client *quorum.Client, logger *slog.Logger) {
	var passTime, warningTime time.Time
	var version uint64
	var err, warning error
	for retry.SleepFor(ctx, pollInterval) == nil {
		status := local.GetStatus()
		isChanged := status.SavedGroups.GetVersion() != version
		if !status.IsCaughtUp || len(status.ListGroups()) < 2 || err == nil && !isChanged && !status.IsJoining && time.Since(passTime) < passInterval {
			continue
		}
		if version = status.SavedGroups.GetVersion(); isChanged {
			logger.Info("group list changed", "version", version, "groups", len(status.SavedGroups.Groups))
		}
		err = runPass(ctx, local, client)
		isNewCause := errors.Is(err, errShortRetention) && !errors.Is(warning, errShortRetention)
		if passTime = time.Now(); err != nil && ctx.Err() == nil && (isNewCause || time.Since(warningTime) > time.Minute) {
			logger.Warn("cannot exchange the group list and will retry", "error", err)
			warningTime, warning = passTime, err
		}
	}
}

func runPass(ctx context.Context, local *store.Store, client *quorum.Client) error {
	status := local.GetStatus()
	list, isReplicated, err := client.FetchGroupList(ctx)
	if err != nil {
		return err
	}
	// A list that only this store holds so far need not be in the answers, and the group must not become active without its groups.
	if slices.ContainsFunc(status.SavedGroups.Groups, func(group quorum.Group) bool { return list.FindGroup(group).Revision == 0 }) {
		return errors.New("the peers have not copied this store's group list yet")
	}
	configured, _ := storerpc.FindGroupOfStore(status.ConfiguredGroups, status.Name)
	own := updateOwnAddress(list.FindGroup(configured), configured, status.Name)
	revocationErr := copyRevocations(ctx, local, client)
	if !own.IsActive && !local.HasRuns() {
		if err := cmp.Or(revocationErr, CheckRetention(ctx, client, configured, status.Retention)); err != nil {
			return err
		}
		isReplicated = false
		if err := client.SaveGroupList(ctx, list, status.Name); err != nil {
			return err
		}
	}
	own.IsActive = true
	change := storerpc.GroupList{Groups: []quorum.Group{own}}
	if isReplicated && list.Includes(change) {
		return revocationErr
	}
	return errors.Join(client.SaveGroupList(ctx, list.Merge(change), status.Name), revocationErr)
}

// updateOwnAddress returns the next revision of saved if it lacks the named store's configured address.
// A store changes only its own entry, so stale files of other stores cannot undo a move.
func updateOwnAddress(saved, configured quorum.Group, storeName string) quorum.Group {
	hasName := func(endpoint quorum.Endpoint) bool { return endpoint.Name == storeName }
	endpoint := configured.Stores[slices.IndexFunc(configured.Stores, hasName)]
	if slices.Contains(saved.Stores, endpoint) {
		return saved
	}
	if saved.Revision++; saved.HasStore(storeName) {
		saved.Stores = append(slices.DeleteFunc(slices.Clone(saved.Stores), hasName), endpoint)
	} else { // it replaces a store of another name
		saved.Stores = configured.Stores
	}
	return saved
}

// copyRevocations makes the store refuse the certificates that were revoked before its group joined.
func copyRevocations(ctx context.Context, local *store.Store, client *quorum.Client) error {
	serials, err := client.ListRevocations(ctx)
	for _, serial := range serials {
		err = errors.Join(err, local.SaveRevocation(serial))
	}
	return err
}
