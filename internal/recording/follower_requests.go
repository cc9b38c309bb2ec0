package recording

import (
	"cmp"
	"context"
	"slices"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// followerRequest is what a reader has asked a Follower for.
type followerRequest struct {
	recording  Hash
	isPackOnly bool
	// isSeal asks for the recording that follows recording.
	isSeal bool
}

func (r followerRequest) getRecordName() string {
	if r.isSeal {
		return sealRequestPrefix + r.recording.String()
	}
	return repackPrefix + r.recording.String()
}

// noteRequests adds the recordings that a reader has asked for, or is likely to, and returns all that are pending.
func (f *Follower) noteRequests(run *quorum.Run) []followerRequest {
	status := DescribeRun(run)
	f.mutex.Lock()
	f.noteAwaitedLocked(run)
	for _, summary := range listSummaries(run, summaryPrefix) {
		name := repackPrefix + summary.Recording.String()
		needsFiles := hasRecordNamed(run, name) || summary.Recording == status.Recording && status.IsKept()
		request := followerRequest{recording: summary.Recording, isPackOnly: !needsFiles}
		if _, isKnown := f.requests[request]; isKnown || !needsFiles && !hasRecordNamed(run, name+packOnlySuffix) {
			continue
		}
		isDone := hasRecord(run, name+doneSuffix) || !needsFiles && hasRecord(run, getPackRecordPrefix(event.Hash(summary.Recording)))
		if !isDone && len(summary.Runs) == 1 && hasManifest(run, summary.Recording) {
			if f.requests[request] = &summary; needsFiles && f.interruptIdleWork != nil {
				f.interruptIdleWork()
			}
		}
	}
	f.noteSealRequests(run)
	f.mutex.Unlock()
	return f.listPending()
}

// listPending returns the oldest recording first, since a derived file cannot go back. No user waits for a pack alone, so those are last.
func (f *Follower) listPending() []followerRequest {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	pending := map[bool][]followerRequest{}
	for request, summary := range f.requests {
		if summary != nil {
			pending[request.isPackOnly] = append(pending[request.isPackOnly], request)
		}
	}
	slices.SortFunc(pending[false], func(first, second followerRequest) int {
		return cmp.Compare(f.requests[first].SegmentCount, f.requests[second].SegmentCount)
	})
	return append(pending[false], pending[true]...)
}

// selectRequest returns the first pending request that is not started. A seal waits for the files that are about to be
// published, so that the commands which arrive meanwhile share it.
func (f *Follower) selectRequest() (request followerRequest, segmentCount uint64, isFound bool) {
	pending := f.listPending()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isPublishing := slices.ContainsFunc(f.files, func(file *followedFile) bool {
		return file.pipeline.backlog == 0 && slices.ContainsFunc(file.pipeline.publications,
			func(next *filePublication) bool { return f.optional[next.id] == nil })
	})
	for _, request := range pending {
		if summary := f.requests[request]; summary != nil && !f.isStarted[request] && (!request.isSeal || !isPublishing) {
			return request, summary.SegmentCount, true
		}
	}
	return request, 0, false
}

// serveRequests publishes the pack of each pending request, with which a command can already list, show or replay one
// process, and leaves the files to the pipelines. It stops after a pack alone, so that those do not starve the files.
func (f *Follower) serveRequests(ctx context.Context) (err error) {
	for err == nil {
		request, segmentCount, isFound := f.selectRequest()
		if !isFound {
			return nil
		} else if request.isSeal {
			err = f.serveSealRequest(ctx, request)
			continue
		}
		f.mutex.Lock()
		f.isStarted[request] = true
		f.mutex.Unlock()
		started := &publication{id: request.recording, segmentCount: segmentCount}
		started.finish = func(ctx context.Context, err error) error {
			if started.isSkipped {
				f.suspendRequest(request)
				return err
			}
			return f.finishRequest(ctx, request, err)
		}
		if request.isPackOnly {
			defer f.wakeUp()
			return f.startPublication(ctx, started, nil)
		}
		err = f.startPublication(ctx, started, f.files)
	}
	return err
}

// finishRequest returns workErr, if that is not nil. It saves no doneSuffix for a pack alone, so that its windows go
// with the follower unless a user has asked too.
func (f *Follower) finishRequest(ctx context.Context, request followerRequest, workErr error) error {
	if !request.isPackOnly {
		name := request.getRecordName() + doneSuffix + f.name
		workErr = cmp.Or(workErr, f.catalog.client.PutRecord(ctx, f.runName, name, nil))
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requests[request], f.finishTime = nil, time.Now()
	if !request.isPackOnly {
		delete(f.optional, request.recording)
	}
	delete(f.isStarted, request)
	return workErr
}
