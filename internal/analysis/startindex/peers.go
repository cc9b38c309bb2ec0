package startindex

// Each store of a group indexes all its runs, but decodes only a third of them. It copies the other summaries from the
// store that has decoded them, and then checks with its own listing that they cover the run's present streams. Whatever
// they do not cover it decodes itself.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/recording/activity"
	"reprise/internal/storage/storerpc"
)

const (
	// peerDelay is how much longer a store leaves a run in its queue if another is first in line for it.
	peerDelay   = 2 * passInterval
	peerTimeout = 3 * time.Second
	// maxPeerWait is how far a peer may be behind this store before postponeRunsOfPeers takes over its runs.
	maxPeerWait = maxDelay / 2
	// peerRetryDelay keeps a store that does not answer from delaying each batch.
	peerRetryDelay = 15 * time.Second
	// maxCopiedUseCount keeps an answer below the size of a message.
	maxCopiedUseCount = 30_000
)

// getRank returns the position of this store in the order in which those of its group work on a run.
func (x *Indexer) getRank(run string) int { return x.getRankOfStore(x.StoreName, run) }

func (x *Indexer) getRankOfStore(storeName, run string) int {
	storeCount := uint64(max(len(x.GroupStoreNames), 1))
	return int((xxhash.Sum64String(run)%storeCount +
		uint64(max(slices.Index(x.GroupStoreNames, storeName), 0))) % storeCount)
}

// askPeers returns the result of askPeer for each of GroupStoreNames.
func (x *Indexer) askPeers(ctx context.Context, batch []*queuedRun) []*activity.Result {
	results := make([]*activity.Result, len(x.GroupStoreNames))
	var queries sync.WaitGroup
	for index, storeName := range x.GroupStoreNames {
		if storeName != x.StoreName {
			queries.Go(func() { results[index] = x.askPeer(ctx, storeName, batch) })
		}
	}
	queries.Wait()
	return results
}

// postponeRunsOfPeers returns batch without the new runs that an answering peer has yet to decode, if they are many.
// It takes them over only from a peer that is maxPeerWait further behind than this store, and not for a waiting query.
// Otherwise a backlog would make all three stores decode each run, and keep them behind.
func (x *Indexer) postponeRunsOfPeers(batch []*queuedRun, results []*activity.Result) []*queuedRun {
	const minPostponedCount = 32
	x.mutex.Lock()
	defer x.mutex.Unlock()
	indexedTime := time.Now() // of this store's own share
	for _, run := range batch {
		if x.getRank(run.name) == 0 && !run.since.IsZero() && hasNoError(run) && len(run.state.Groups) == 0 {
			indexedTime = getEarlier(indexedTime, run.since)
		}
	}
	var own, others []*queuedRun
	for _, run := range batch {
		first := slices.IndexFunc(x.GroupStoreNames, func(name string) bool { return x.getRankOfStore(name, run.name) == 0 })
		if first >= 0 && willDecodeRun(results[first], run) && indexedTime.Sub(run.since) < maxPeerWait {
			others = append(others, run)
		} else {
			own = append(own, run)
		}
	}
	if len(others) < minPostponedCount {
		return batch
	}
	for _, run := range others {
		run.peerRetryTime = time.Now().Add(passInterval / 2)
		x.queue.returnRun(run)
	}
	return own
}

// willDecodeRun takes the answer of the peer that is first in line for run, or nil. That peer has no state of a run
// that has expired either.
func willDecodeRun(answer *activity.Result, run *queuedRun) bool {
	return answer != nil && answer.RunStates[run.name] == "" && len(run.state.Groups) == 0 &&
		(answer.IsQueued[run.name] || answer.ReadDelay > time.Since(run.changeTime)-passInterval/2)
}

// newRequest returns the request for batch, which includes the groups that other stores have, and the summaries of
// those.
func newRequest(batch []*queuedRun, results []*activity.Result) (*Request, map[activity.StartID]*activity.Summary) {
	request, copied := &Request{}, map[activity.StartID]*activity.Summary{}
	for _, run := range batch {
		groups := slices.Clone(run.state.Groups)
		for _, result := range results {
			if result != nil && result.RunStates[run.name] != "" {
				groups = adoptGroups(groups, result, run.name, copied)
			}
		}
		request.Runs = append(request.Runs, RunRequest{Name: run.name, Groups: groups,
			SkipsEvents: run.crashCount >= maxCrashCount})
	}
	return request, copied
}

// askPeer returns nil if the store has nothing to offer.
func (x *Indexer) askPeer(ctx context.Context, storeName string, batch []*queuedRun) *activity.Result {
	query := activity.Query{IndexVersion: formatVersion}
	for _, run := range batch {
		// A run that this store has whole has usually only been sealed. After a scan, any store may have it.
		isNew := len(run.state.Groups) == 0 || len(run.state.Groups) == 1 && run.state.Groups[0].IsOpen
		rank := x.getRankOfStore(storeName, run.name)
		if isNew && (rank == 0 || rank == 1 && run.since.IsZero() && x.getRank(run.name) == 0) {
			query.Runs = append(query.Runs, run.name)
		}
	}
	errorTime, hasFailed := x.peerErrorTimes.Load(storeName)
	encoded, err := activity.EncodeMessage(&query)
	if err != nil || len(query.Runs) == 0 || hasFailed && time.Since(errorTime.(time.Time)) < peerRetryDelay {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	payload, err := x.client.AskStore(ctx, storeName,
		storerpc.Request{Method: storerpc.MethodSearchStarts, Payload: [][]byte{encoded}})
	result, decodeErr := activity.DecodeMessage[activity.Result](payload)
	if err != nil || decodeErr != nil {
		x.peerErrorTimes.Store(storeName, time.Now())
		return nil
	} else if result.IndexVersion != formatVersion {
		return nil
	}
	return result
}

// adoptGroups returns own, or instead those groups of a run in result that have ended. It adds their summaries to
// copied.
func adoptGroups(
	own []Group, result *activity.Result, name string, copied map[activity.StartID]*activity.Summary,
) []Group {
	state, err := decodeRunState(result.RunStates[name])
	isInvalid := func(id activity.StartID) bool {
		summary := result.Summaries[id]
		return summary == nil || summary.ID != id || !summary.IsValid()
	}
	groups := slices.DeleteFunc(state.Groups, func(group Group) bool {
		return group.IsOpen || len(group.Tags) == 0 || slices.ContainsFunc(group.StartIDs, isInvalid)
	})
	if err != nil || len(groups) == 0 {
		return own
	}
	for _, id := range listStartIDs(groups) {
		copied[id] = result.Summaries[id]
	}
	return groups
}

// copyRuns answers activity.Query.Runs.
func (x *Indexer) copyRuns(names []string, indexVersion int) *activity.Result {
	if indexVersion != formatVersion { // release 0.5.0 would wait for this store if ReadDelay were 0
		return &activity.Result{ReadDelay: -maxDelay}
	}
	result, useCount := &activity.Result{Summaries: map[activity.StartID]*activity.Summary{},
		RunStates: map[string]string{}, IsQueued: map[string]bool{}, IndexVersion: formatVersion}, 0
	names = names[:min(len(names), maxTakenCount)]
	x.mutex.Lock()
	result.ReadDelay = time.Since(x.readTime)
	for _, name := range names {
		if x.queue.waiting[name] != nil || x.queue.active[name] != nil {
			result.IsQueued[name] = true
		}
	}
	x.mutex.Unlock()
	for _, name := range names {
		state := x.loadRunState(name) // before the summaries, which are written first
		for _, id := range listStartIDs(slices.DeleteFunc(slices.Clone(state.Groups),
			func(group Group) bool { return group.IsOpen })) {
			if useCount > maxCopiedUseCount {
				break
			} else if summary := x.loadSummary(id); summary != nil {
				result.Summaries[id], useCount = summary, useCount+1+len(summary.Uses)
			}
		}
		if len(state.Groups) > 0 {
			result.RunStates[name] = state.encode()
		}
	}
	return result
}
