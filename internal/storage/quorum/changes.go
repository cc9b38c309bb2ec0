package quorum

// These calls let a caller keep an index of the runs, and use another's, without listing all runs.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// namedRunCount is the number of runs in one request of ScanNamedRuns.
const namedRunCount = 512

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
	groups, err := c.listFollowedGroups(ctx)
	if err != nil {
		return nil, false, err
	}
	isComplete = true
	next := ChangeCursors{}
	for _, group := range groups {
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

func (c *Client) listFollowedGroups(ctx context.Context) ([]*group, error) {
	if c.ownStore != nil {
		return []*group{c.ownStore.group}, nil
	}
	_, err := c.listGroups(ctx, newStatusRequest()) // finds the groups
	return c.getGroups(), err
}

// ForGroupOfStore returns the client for the work beside the named store, which it prefers for reads.
// Its ReadChangedRuns and ListRunsFrom cover only the runs that have an object in that store's group.
func (c *Client) ForGroupOfStore(storeName string) *Client {
	scoped := *c
	scoped.ownStore, _ = c.findMember(storeName) // without one it covers all groups
	return &scoped
}

// HasLostAnotherGroup reports whether a group other than that of ForGroupOfStore has lost its disks or left
// the fleet since the call that returned cursors. The changes of the own group do not show which runs that affects.
func (c *Client) HasLostAnotherGroup(ctx context.Context, cursors ChangeCursors) (next ChangeCursors, isLost bool) {
	var mutex sync.Mutex
	next, groups := ChangeCursors{}, slices.DeleteFunc(slices.Clone(c.getGroups()), func(g *group) bool {
		return c.ownStore == nil || g == c.ownStore.group
	})
	for name, cursor := range cursors {
		if slices.Contains(listStoreNames(groups), name) {
			next[name] = cursor
		}
	}
	isLost = len(next) < len(cursors)
	c.visitConcurrently(ctx, groups, func(ctx context.Context, g *group) error {
		results, err := c.readFeeds(ctx, g.members[:], cursors, 0)
		mutex.Lock()
		defer mutex.Unlock()
		var isKnown, isResumed bool
		for _, result := range results {
			isKnown, isResumed = isKnown || cursors[result.member.name].Incarnation != 0, isResumed || !result.isReset
			next[result.member.name] = storerpc.ChangeCursor{Incarnation: result.cursor.Incarnation, Sequence: math.MaxUint64}
		}
		isLost = isLost || isKnown && !isResumed
		return err // a group that does not answer keeps its cursors
	})
	return next, isLost
}

// readFeeds returns the results of at least two caught-up stores, or else of all three, since full stores cannot catch up until runs expire.
// It goes on waiting for the third while fewer than two have resumed their cursors.
func (c *Client) readFeeds(ctx context.Context, members []*member, cursors ChangeCursors, graceTime time.Duration) (results []feedResult, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan feedResult, len(members))
	var skip feedSkip
	for _, member := range members {
		cursor := cursors[member.name]
		go func() { outcomes <- c.readFeed(ctx, member, cursor, &skip) }()
	}
	var failures []error
	var catchingUp []feedResult
	var deadline <-chan time.Time
	for len(results)+len(failures) < len(members) {
		select {
		case <-deadline:
			if !skip.hasBegun.Swap(false) {
				return results, nil
			}
			deadline = time.After(disputeTimeout)
		case next := <-outcomes:
			if next.err != nil {
				failures = append(failures, next.member.wrapError(next.err))
			} else if next.isCatchingUp {
				catchingUp, failures = append(catchingUp, next), append(failures, next.member.wrapError(errors.New("it is not caught up")))
			} else if results = append(results, next); len(results) == 2 && (results[0].isReset || results[1].isReset) {
				deadline = time.After(disputeTimeout)
			} else if len(results) == 2 {
				deadline = time.After(graceTime)
				skip.isAllowed.Store(graceTime > 0)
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

// feedSkip lets the third store's cursor jump to its end if it is more than a page behind, as after an outage. The other two have reported
// those runs already, and the grace time would never suffice to read them.
type feedSkip struct{ isAllowed, hasBegun atomic.Bool }

func (c *Client) readFeed(ctx context.Context, member *member, cursor storerpc.ChangeCursor, skip *feedSkip) feedResult {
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
		if skip.isAllowed.Load() {
			skip.hasBegun.Store(true)
			result.cursor, result.runs = storerpc.ChangeCursor{}, nil
		}
	}
}

// ScanNamedRuns is ScanRuns for the runs with the given sorted names. A run without any object is empty.
func (c *Client) ScanNamedRuns(ctx context.Context, names, recordPrefixes []string, visit func(runs []*Run, isVerified bool)) error {
	const requestConcurrency = 4
	for names := range slices.Chunk(names, requestConcurrency*namedRunCount) {
		chunks := slices.Collect(slices.Chunk(names, namedRunCount))
		batches := make([]listBatch, len(chunks))
		err := parallel.RunWithLimit(ctx, len(chunks), requestConcurrency, func(ctx context.Context, index int) (err error) {
			batches[index], err = c.listNamedRuns(ctx,
				listRequest{Request: storerpc.Request{Prefixes: recordPrefixes}, names: chunks[index]})
			return err
		})
		if err != nil {
			return err
		}
		var runs []*Run
		for _, batch := range batches {
			runs = append(runs, batch.runs...)
		}
		visit(runs, !slices.ContainsFunc(batches, func(batch listBatch) bool { return !batch.isVerified }))
	}
	return nil
}

// ListOwnParts is ScanNamedRuns in only the group of ForGroupOfStore. The runs are readable, but not verified unless the
// fleet has one group.
func (c *Client) ListOwnParts(ctx context.Context, names, recordPrefixes []string) (runs []*Run, err error) {
	for names := range slices.Chunk(names, namedRunCount) {
		request := listRequest{Request: storerpc.Request{Prefixes: recordPrefixes}, names: names}
		if c.ownStore != nil {
			request.onlyGroup = c.ownStore.group
		}
		batch, err := c.listNamedRuns(ctx, request)
		if err == nil && !batch.isAnswered {
			err = fmt.Errorf("list runs: %w", errUnverified)
		}
		if err != nil {
			return nil, err
		}
		runs = append(runs, batch.runs...)
	}
	return runs, nil
}

// listNamedRuns returns a batch with one run for each of request.names.
func (c *Client) listNamedRuns(ctx context.Context, request listRequest) (listBatch, error) {
	batch, err := c.listRuns(ctx, request)
	if err != nil {
		return batch, err
	}
	listed := batch.runs
	batch.runs = make([]*Run, len(request.names))
	for index, name := range request.names {
		if len(listed) > 0 && listed[0].Name == name {
			batch.runs[index], listed = listed[0], listed[1:]
		} else {
			batch.runs[index] = &Run{Name: name, IsVerified: batch.isAnswered && batch.hasAllGroups, AbsentGroups: batch.absentGroups}
		}
	}
	return batch, nil
}

// ListRunsFrom returns one batch of ScanRuns, from the name first on, and the name at which the next begins, or "".
func (c *Client) ListRunsFrom(ctx context.Context, first string, recordPrefixes []string) (runs []*Run, next string, err error) {
	parts, next, err := c.ListOwnPartsFrom(ctx, first, recordPrefixes)
	if err != nil || c.ownStore == nil || len(c.getGroups()) == 1 {
		return parts, next, err
	}
	var names []string
	for _, run := range parts {
		names = append(names, run.Name)
	}
	err = c.ScanNamedRuns(ctx, names, recordPrefixes, func(listed []*Run, _ bool) { runs = append(runs, listed...) })
	return runs, next, err
}

// ListOwnPartsFrom is ListRunsFrom with the runs as ListOwnParts returns them.
func (c *Client) ListOwnPartsFrom(ctx context.Context, first string, recordPrefixes []string) (runs []*Run, next string, err error) {
	request := listRequest{Request: storerpc.Request{Key: object.Key{Run: first}, Prefixes: recordPrefixes}, isPartial: true}
	if c.ownStore != nil {
		request.onlyGroup = c.ownStore.group
	}
	batch, err := c.listRuns(ctx, request)
	if err == nil && !batch.isAnswered {
		err = fmt.Errorf("list runs: %w", errUnverified)
	}
	return batch.runs, batch.nextRun, err
}

// AskEachGroup returns the first answer to request in each group, starting with its nearest store, and the groups in which
// every store has failed.
func (c *Client) AskEachGroup(ctx context.Context, request storerpc.Request) (payloads [][]byte, absent []AbsentGroup) {
	c.groupSet.repeatAfterRemoval(func() { payloads, absent = c.askEachGroupOnce(ctx, request) })
	return payloads, absent
}

func (c *Client) askEachGroupOnce(ctx context.Context, request storerpc.Request) (payloads [][]byte, absent []AbsentGroup) {
	var discovery sync.WaitGroup
	discovery.Go(func() { _, _ = c.listGroups(ctx, newStatusRequest()) }) // a group that fails is reported below
	var mutex sync.Mutex
	var asked []*group
	var failures []error
	for pending := c.getGroups(); len(pending) > 0; {
		asked, failures = append(asked, pending...),
			append(failures, c.visitConcurrently(ctx, pending, func(ctx context.Context, g *group) error {
				payload, err := c.askAnyStore(ctx, g, request)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					payloads = append(payloads, payload)
				}
				return err
			})...)
		discovery.Wait()
		pending = slices.DeleteFunc(slices.Clone(c.getGroups()), func(g *group) bool { return slices.Contains(asked, g) })
	}
	for index, group := range asked {
		if failures[index] != nil && !group.isRemoved.Load() {
			absent = append(absent, AbsentGroup{group.name, failures[index]})
		}
	}
	return payloads, absent
}

// askAnyStore asks the next store of g when one fails or is slow. Once two have failed, the third gets only the probe timeout.
func (c *Client) askAnyStore(ctx context.Context, g *group, request storerpc.Request) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members, outcomes := c.getReadMembers(g, object.Key{}), make(chan readAttempt, GroupSize)
	var failures []error
	for startedCount := 0; len(failures) < len(members); {
		if startedCount < len(members) {
			go func(member *member) {
				response, err := c.callMember(ctx, member, new(request))
				outcomes <- readAttempt{member: member, response: response, err: member.wrapError(err)}
			}(members[startedCount])
			startedCount++
		}
		delay := hedgeDelay
		if len(failures) == 2 {
			delay = c.probeTimeout
		}
		select {
		case <-time.After(delay):
			if len(failures) == 2 {
				return nil, joinErrors(failures)
			}
		case next := <-outcomes:
			if next.err == nil {
				g.getPreference(object.Key{}).Store(int32(slices.Index(g.members[:], next.member)))
				return next.response.Payload, nil
			}
			failures = append(failures, next.err)
		}
	}
	return nil, joinErrors(failures)
}
