package recording

import (
	"cmp"
	"context"
	"slices"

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

// publishRequests saves no doneSuffix for a pack alone, so that its windows go with the follower unless a user has asked too.
func (f *Follower) publishRequests(ctx context.Context) error {
	for pending := f.listPending(); len(pending) > 0; pending = f.listPending() {
		request, files := pending[0], f.files
		if request.isSeal {
			if err := f.serveSealRequest(ctx, request); err != nil {
				return err
			}
			continue
		} else if request.isPackOnly {
			files = nil
		}
		err := f.publishRecording(ctx, request.recording, files)
		f.mutex.Lock()
		f.requests[request] = nil
		f.mutex.Unlock()
		if !request.isPackOnly {
			err = cmp.Or(err, f.catalog.client.PutRecord(ctx, f.runName, repackPrefix+request.recording.String()+doneSuffix+f.name, nil))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
