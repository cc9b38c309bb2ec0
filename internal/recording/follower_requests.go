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

// getBacklog returns how far the slowest file was behind after the last extension.
func (f *Follower) getBacklog() (backlog time.Duration) {
	for _, file := range f.files {
		backlog = max(backlog, file.backlog)
	}
	return backlog
}

// publishRequests serves the pending requests. If a file is behind, each first gets the pack and the other files, with
// which a command can already list, show or replay one process, and a worker can save checkpoints.
func (f *Follower) publishRequests(ctx context.Context) error {
	// isDeferred has the requests that await the files that are behind, and hasCaughtUp those that they have reached.
	isDeferred, hasCaughtUp := map[followerRequest]bool{}, map[followerRequest]bool{}
	for pending := f.listPending(); len(pending) > 0; pending = f.listPending() {
		request := pending[max(slices.IndexFunc(pending, func(other followerRequest) bool { return !isDeferred[other] }), 0)]
		if request.isSeal {
			if err := f.serveSealRequest(ctx, request); err != nil {
				return err
			}
			continue
		}
		var err error
		switch {
		case request.isPackOnly:
			err = f.finishRequest(ctx, request, f.publishRecording(ctx, request.recording, nil))
		case f.getBacklog() == 0 || hasCaughtUp[request]:
			err = f.finishRequest(ctx, request, f.publishRecording(ctx, request.recording, f.files))
		case isDeferred[request]: // it is the oldest
			hasCaughtUp[request], err = f.extendLateFiles(ctx, request.recording)
		default:
			isLate := func(file *followedFile) bool { return file.backlog > 0 }
			err = f.publishRecording(ctx, request.recording, slices.DeleteFunc(slices.Clone(f.files), isLate))
			isDeferred[request] = true
		}
		if err != nil && slices.Contains(f.listPending(), request) {
			err = f.finishRequest(ctx, request, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// extendLateFiles gives each file that is behind one time slice, and reports whether all have reached the end of a
// recording.
func (f *Follower) extendLateFiles(ctx context.Context, id Hash) (hasCaughtUp bool, err error) {
	opened, err := f.openRequested(ctx, id)
	hasCaughtUp = true
	for index := 0; index < len(f.files) && err == nil; index++ {
		if file := f.files[index]; file.backlog > 0 {
			var backlog time.Duration
			backlog, err = file.extendFile(ctx, opened)
			hasCaughtUp = hasCaughtUp && backlog == 0
		}
	}
	return hasCaughtUp, err
}

// finishRequest returns workErr, if that is not nil. It saves no doneSuffix for a pack alone, so that its windows go
// with the follower unless a user has asked too.
func (f *Follower) finishRequest(ctx context.Context, request followerRequest, workErr error) error {
	f.mutex.Lock()
	f.requests[request] = nil
	f.mutex.Unlock()
	if request.isPackOnly {
		return workErr
	}
	return cmp.Or(workErr, f.catalog.client.PutRecord(ctx, f.runName, request.getRecordName()+doneSuffix+f.name, nil))
}
