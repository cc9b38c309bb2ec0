package retention

// The group that gets the records of a run seals and expires it. The other groups only index it, since its failure may
// keep theirs.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"reprise/internal/base/stall"
	"reprise/internal/storage/quorum"
)

// assignment divides the runs among the stores for one pass.
type assignment struct {
	client *quorum.Client
	// storeNames are those of the groups that maintain runs.
	storeNames []string
	// ownGroup has the stores of this store's group, and available those of them that can work.
	ownGroup, available []string
	// isFull says that two stores of every group ask for runs to expire early.
	isFull bool
	// isBlocked says that they also refuse saves.
	isBlocked bool
	// isSpaceScarce says that two stores have no room for more derived data.
	isSpaceScarce bool
}

// isOwnRun reports whether this store's group maintains the run.
func (a *assignment) isOwnRun(name string) bool {
	if len(a.storeNames) == quorum.GroupSize {
		return slices.Contains(a.ownGroup, a.storeNames[0])
	}
	return slices.Contains(a.ownGroup, a.client.SelectStoresOfRun(a.storeNames, name)[0])
}

// getRank returns the position of a store among those that are responsible for an own run, or -1.
func (a *assignment) getRank(storeName, runName string) int {
	return slices.Index(rankStores(a.available, runName), storeName)
}

func countStatuses(statuses []quorum.Status, matches func(*quorum.Status) bool) (count int) {
	for index := range statuses {
		if status := &statuses[index]; status.Incarnation != 0 && !status.IsJoining && matches(status) {
			count++
		}
	}
	return count
}

// assignRuns asks all stores for their status, and updates isSpaceLow. A full group maintains no runs while another
// has room.
func (m *Maintainer) assignRuns(ctx context.Context) assignment {
	ctx, cancel := stall.WithTimeout(ctx, m.probeTimeout)
	defer cancel()
	names := m.client.GetStoreNames()
	statuses := make([]quorum.Status, len(names))
	var probes sync.WaitGroup
	for index, name := range names {
		probes.Go(func() { statuses[index], _ = m.client.GetStatus(ctx, name) })
	}
	probes.Wait()
	lowSpaceCount := countStatuses(statuses, func(status *quorum.Status) bool { return !status.IsBelowHalfCapacity })
	m.isSpaceLow.Store(lowSpaceCount >= m.minLowSpaceCount)
	result := assignment{client: m.client, isFull: true}
	isExhausted := func(status *quorum.Status) bool { return status.DerivedSpace.IsExhausted }
	result.isSpaceScarce = countStatuses(statuses, isExhausted) >= 2
	for first := 0; first < len(names); first += quorum.GroupSize {
		group, answers := names[first:][:quorum.GroupSize], statuses[first:][:quorum.GroupSize]
		mayHaveRoom := func(status quorum.Status) bool { return status.Incarnation == 0 || status.IsWritable }
		if len(slices.DeleteFunc(slices.Clone(answers), mayHaveRoom)) < 2 { // a joining store is not writable either
			result.storeNames = append(result.storeNames, group...)
		}
		if countStatuses(answers, func(status *quorum.Status) bool { return status.DerivedSpace.NeedsExpiry }) < 2 {
			result.isFull = false
		}
		if slices.Contains(group, m.storeName) {
			result.ownGroup, result.available = group, selectAvailableStores(group, answers)
		}
	}
	if len(result.storeNames) == 0 {
		result.storeNames, result.isBlocked = names, result.isFull
	}
	return result
}

// selectAvailableStores returns the stores that are caught up and accept data. If all are full, they still have
// to expire runs, also if that keeps them from catching up.
func selectAvailableStores(names []string, statuses []quorum.Status) (selected []string) {
	for _, matches := range []func(*quorum.Status) bool{
		func(status *quorum.Status) bool { return status.IsCaughtUp && status.IsWritable },
		func(status *quorum.Status) bool { return status.IsCaughtUp },
		func(status *quorum.Status) bool { return !status.IsWritable },
	} {
		for index, name := range names {
			if countStatuses(statuses[index:index+1], matches) > 0 {
				selected = append(selected, name)
			}
		}
		if len(selected) > 0 {
			break
		}
	}
	return selected
}

// rankStores returns storeNames in the order in which they are responsible for run.
func rankStores(storeNames []string, run string) []string {
	scores := make(map[string][]byte, len(storeNames))
	for _, name := range storeNames {
		scores[name] = new(sha256.Sum256([]byte(name + "\x00" + run)))[:]
	}
	return slices.SortedFunc(slices.Values(storeNames), func(a, b string) int {
		return bytes.Compare(scores[b], scores[a])
	})
}

// noteAssignment has all runs looked at again if this store's group may have got runs that it has only indexed.
func (i *index) noteAssignment(next *assignment) {
	i.changeState(func(state *indexState) {
		isGone := func(name string) bool { return !slices.Contains(next.storeNames, name) }
		isAdded := func(name string) bool {
			return slices.Contains(next.storeNames, name) && !slices.Contains(state.StoreNames, name)
		}
		if slices.ContainsFunc(state.StoreNames, isGone) || slices.ContainsFunc(next.ownGroup, isAdded) {
			state.NeedsScan = true
		}
		state.StoreNames = next.storeNames
	})
}
