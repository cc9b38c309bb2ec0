package quorum

// These calls let a caller keep an index of the runs, and use another's, without listing all runs.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// ScanNamedRuns has namedRequestCount requests in flight, each for namedRunCount runs.
const namedRunCount, namedRequestCount = 512, 4

// ChangeCursors say, by the name of each store, up to where its changes have been read.
type ChangeCursors map[string]storerpc.ChangeCursor

// feedResult is what one store has answered to a read of its changes.
type feedResult struct {
	member *member
	cursor storerpc.ChangeCursor
	runs   []string
	// isReset says that the store could not resume the cursor, which is now at its end.
	isReset      bool
	isCatchingUp bool
	err          error
}

// ReadChangedRuns returns the runs that have gained something saved since cursors, which it advances, and most of those that have lost something.
// If isComplete is false the stores cannot tell, and the caller has to list all runs afterwards. It waits up to graceTime for each group's third store.
func (c *Client) ReadChangedRuns(ctx context.Context, cursors ChangeCursors, graceTime time.Duration) (runs []string, isComplete bool, err error) {
	if c.ownStoreName == "" {
		if _, err := c.listGroups(ctx, newStatusRequest()); err != nil { // finds the groups
			return nil, false, err
		}
	}
	isComplete = true
	next := ChangeCursors{}
	for _, group := range c.getGroups() {
		if !c.isOwnGroup(group) {
			continue
		}
		results, err := c.readFeeds(ctx, group.members[:], cursors, graceTime)
		if err != nil {
			return nil, false, fmt.Errorf("read the changes of group %q: %w", group.name, err)
		}
		resumed := slices.DeleteFunc(slices.Clone(results), func(result feedResult) bool { return result.isReset })
		if len(resumed) < GroupSize && slices.ContainsFunc(results, func(result feedResult) bool { return result.isCatchingUp }) {
			resumed = nil // only all three together have everything that is saved
		}
		if len(resumed) == 2 && len(results) == GroupSize {
			// What the third store has skipped is on one of the others, if it is saved.
			again, err := c.readFeeds(ctx, []*member{resumed[0].member, resumed[1].member}, cursors, 0)
			if results = append(results, again...); err != nil || again[0].isReset || again[1].isReset {
				results = resumed
			}
		}
		isComplete = isComplete && len(resumed) >= 2
		for _, result := range results {
			runs, next[result.member.name] = append(runs, result.runs...), result.cursor
		}
	}
	for name, cursor := range next {
		cursors[name] = cursor
	}
	slices.Sort(runs)
	return slices.Compact(runs), isComplete, nil
}

// readFeeds returns the results of at least two caught-up stores, or else of all three, since full stores cannot catch up until runs expire.
// It goes on waiting for the third while fewer than two have resumed their cursors.
func (c *Client) readFeeds(ctx context.Context, members []*member, cursors ChangeCursors, graceTime time.Duration) (results []feedResult, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan feedResult, len(members))
	for _, member := range members {
		cursor := cursors[member.name]
		go func() { outcomes <- c.readFeed(ctx, member, cursor) }()
	}
	var failures []error
	var catchingUp []feedResult
	var deadline <-chan time.Time
	for range members {
		select {
		case <-deadline:
			return results, nil
		case next := <-outcomes:
			if next.err != nil {
				failures = append(failures, next.member.wrapError(next.err))
			} else if next.isCatchingUp {
				catchingUp, failures = append(catchingUp, next), append(failures, next.member.wrapError(errors.New("it is not caught up")))
			} else if results = append(results, next); len(results) == 2 && (results[0].isReset || results[1].isReset) {
				deadline = time.After(max(disputeTimeout, graceTime))
			} else if len(results) == 2 {
				deadline = time.After(graceTime)
			}
		}
	}
	if len(results) < 2 && len(results)+len(catchingUp) == GroupSize {
		return append(results, catchingUp...), nil
	}
	if len(results) < 2 {
		return nil, fmt.Errorf("%w: %w", ErrNoQuorum, joinErrors(failures))
	}
	return results, nil
}

func (c *Client) readFeed(ctx context.Context, member *member, cursor storerpc.ChangeCursor) feedResult {
	for result := (feedResult{member: member, cursor: cursor}); ; {
		response, err := c.callMember(ctx, member, (&storerpc.Request{Method: storerpc.MethodListChangedRuns}).WithChangeCursor(result.cursor))
		var runs []string
		if err == nil {
			result.isCatchingUp = result.isCatchingUp || !response.IsCaughtUp
			runs, err = storerpc.DecodeRunNames(response.Payload)
		}
		if result.err = err; err != nil {
			return result
		}
		result.cursor, result.runs = storerpc.ChangeCursor{Incarnation: response.View.Own, Sequence: response.Cursor}, append(result.runs, runs...)
		if result.isReset = response.Generation != storerpc.CursorResumed; !response.HasMore {
			return result
		}
	}
}

// ScanNamedRuns is ScanRuns for the runs with the given sorted names. A run without any object is empty.
func (c *Client) ScanNamedRuns(ctx context.Context, names, recordPrefixes []string, visit func(runs []*Run, isVerified bool)) error {
	for chunks := range slices.Chunk(slices.Collect(slices.Chunk(names, namedRunCount)), namedRequestCount) {
		batches, errs := make([]listBatch, len(chunks)), make([]error, len(chunks))
		var requests sync.WaitGroup
		for index, names := range chunks {
			request := listRequest{names: names, allowsAbsentGroups: c.allowsAbsentGroups}
			request.Prefixes = recordPrefixes
			requests.Go(func() { batches[index], errs[index] = c.listRuns(ctx, request) })
		}
		requests.Wait()
		for index, batch := range batches {
			if errs[index] != nil {
				return errs[index]
			}
			visit(batch.listNamedRuns(chunks[index]), batch.isVerified)
		}
	}
	return nil
}

func (b listBatch) listNamedRuns(names []string) []*Run {
	runs := make([]*Run, len(names))
	for index, name := range names {
		if len(b.runs) > 0 && b.runs[0].Name == name {
			runs[index], b.runs = b.runs[0], b.runs[1:]
		} else {
			runs[index] = &Run{Name: name, IsVerified: b.isAnswered, AbsentGroups: b.absentGroups}
		}
	}
	return runs
}

// ListRunsFrom returns one batch of ScanRuns, from the name first on, and the name at which the next begins, or "".
func (c *Client) ListRunsFrom(ctx context.Context, first string, recordPrefixes []string) (runs []*Run, next string, err error) {
	batch, err := c.listRuns(ctx, listRequest{Request: storerpc.Request{Key: object.Key{Run: first}, Prefixes: recordPrefixes}, isPartial: true})
	if err == nil && !batch.isAnswered {
		err = fmt.Errorf("list runs: %w: two caught-up stores or all three must answer", ErrNoQuorum)
	}
	return batch.runs, batch.nextRun, err
}

// SearchRuns returns the first answer of a store to a storerpc.MethodSearchRuns. It gives up once two stores have failed.
func (c *Client) SearchRuns(ctx context.Context, query []byte) ([]byte, error) {
	ctx, cancel := c.limitWaitForGroup(ctx, c.getGroups()[0])
	defer cancel(nil)
	type outcome struct {
		response *storerpc.Response
		err      error
	}
	members, outcomes := c.getReadMembers(c.getGroups()[0], object.Key{}), make(chan outcome, GroupSize)
	var failures []error
	for startedCount := 0; len(failures) < min(2, len(members)); {
		if startedCount < len(members) {
			go func(member *member) {
				response, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodSearchRuns, Payload: [][]byte{query}})
				outcomes <- outcome{response, member.wrapError(err)}
			}(members[startedCount])
			startedCount++
		}
		select {
		case <-time.After(hedgeDelay):
		case next := <-outcomes:
			if next.err == nil {
				return next.response.Payload, nil
			}
			failures = append(failures, next.err)
		}
	}
	return nil, joinErrors(failures)
}
