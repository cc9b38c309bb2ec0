package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/base/stall"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

var errRestarted = errors.New("store restarted during the listing")

// Object is a listed object: the longest copy that any store reported.
type Object struct {
	object.Info
	// Data is the data of a record that the listing's prefixes selected, and nil otherwise.
	Data []byte

	hasData bool
	isSaved bool // two stores reported this copy, with views that form a quorum
	// isDisputed says that one store has removed the object, and that it cannot be told whether rightly.
	isDisputed bool
	group      *group
}

// GetContentSize returns the size of the content of a record or derived object.
func (o Object) GetContentSize() int64 { return int64(o.Size - o.Length*object.EntryOverhead) }

// GetRange returns the range of a whole stream.
func (o Object) GetRange() StreamRange {
	return StreamRange{Run: o.Run, Name: o.Name, Length: o.Length, Head: o.Head}
}

// Run is a snapshot of one run. Each slice is sorted by name.
type Run struct {
	Name     string
	Streams  []Object
	Records  []Object
	Derived  []Object
	IsPinned bool
	// IsVerified is set if the snapshot provably includes everything that was
	// saved before it was requested, in any group.
	IsVerified bool
	// AbsentGroups are the sorted names of the groups that the snapshot omits. See AllowAbsentGroups.
	AbsentGroups []string

	objects []Object // of every kind, in every generation
}

// IsEmpty reports whether the run has no stream, record or derived object.
func (r *Run) IsEmpty() bool { return len(r.Streams)+len(r.Records)+len(r.Derived) == 0 }

// GetRun lists one run, with the data of all its records. An unknown run is empty, not an error.
func (c *Client) GetRun(ctx context.Context, name string) (*Run, error) {
	return c.getRun(ctx, name, c.allowsAbsentGroups, "")
}

func (c *Client) getRun(ctx context.Context, name string, allowsAbsentGroups bool, recordPrefixes ...string) (*Run, error) {
	if name == "" || len(name) > object.MaxNameSize {
		return nil, fmt.Errorf("run name has %d bytes, expected 1 to %d", len(name), object.MaxNameSize)
	}
	request := listRequest{Request: storerpc.Request{Run: name, Prefixes: recordPrefixes}, allowsAbsentGroups: allowsAbsentGroups}
	batch, err := c.listRuns(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(batch.runs) == 0 {
		return &Run{Name: name, IsVerified: batch.isVerified, AbsentGroups: batch.absentGroups}, nil
	}
	return batch.runs[0], nil
}

// ListRecordNames returns the sorted names of a run's records. It is for polling: a long run has far more other objects.
// It may name a record that GetRun omits since it is being expired.
func (c *Client) ListRecordNames(ctx context.Context, run string) (names []string, _ error) {
	request := storerpc.Request{Run: run, Key: object.Key{Run: run, Kind: object.KindRecord}, Limit: storerpc.ListOneKind}
	batch, err := c.listRuns(ctx, listRequest{Request: request, allowsAbsentGroups: c.allowsAbsentGroups})
	for _, listed := range batch.runs {
		names = listed.ListRecordNames()
	}
	return names, err
}

// ListRecordNames returns the names of Records.
func (r *Run) ListRecordNames() (names []string) {
	for _, record := range r.Records {
		names = append(names, record.Name)
	}
	return names
}

// CountObjects returns the length of ListObjects.
func (r *Run) CountObjects() int { return len(r.objects) }

// ScanRuns visits all runs, also empty ones that have some object, in batches of a few thousand and sorted by name, with the data of
// the records whose names start with one of recordPrefixes. isVerified also says that a batch lacks no run.
func (c *Client) ScanRuns(ctx context.Context, recordPrefixes []string, visit func(runs []*Run, isVerified bool)) error {
	request := listRequest{Request: storerpc.Request{Prefixes: recordPrefixes}, isPartial: true, allowsAbsentGroups: c.allowsAbsentGroups}
	for {
		batch, err := c.listRuns(ctx, request)
		if err != nil {
			return err
		}
		if visit(batch.runs, batch.isVerified); batch.nextRun == "" {
			return nil
		}
		// A batch that is not verified may have waited for a frozen store, so the next is the last.
		request.Key, request.isPartial = object.Key{Run: batch.nextRun}, batch.isVerified || len(batch.absentGroups) > 0
	}
}

// ListRuns returns the runs of ScanRuns that are not empty, and whether all batches are verified.
func (c *Client) ListRuns(ctx context.Context, recordPrefixes ...string) (runs []*Run, isVerified bool, err error) {
	isVerified = true
	err = c.ScanRuns(ctx, recordPrefixes, func(batch []*Run, isBatchVerified bool) {
		runs, isVerified = append(runs, slices.DeleteFunc(batch, (*Run).IsEmpty)...), isVerified && isBatchVerified
	})
	return runs, isVerified && err == nil, err
}

// repairConcurrency is high because the last segment of each growing stream may need a confirmation.
const repairConcurrency = 256

// unsavedError names an object that cannot be saved as it was listed.
type unsavedError struct{ key object.Key }

func (unsavedError) Error() string { return "two full stores lack a part of it" }

// Repair returns once every object of the snapshot is saved, except those with two copies. Stores that lack
// one fetch it from their peers. Sealing calls it before it saves a manifest.
func (c *Client) Repair(ctx context.Context, run *Run) error {
	repairs, ctx := errgroup.WithContext(ctx)
	repairs.SetLimit(repairConcurrency)
	for _, listed := range run.objects {
		if listed.isSaved || storerpc.HasTwoCopies(listed.Key) {
			continue
		}
		repairs.Go(func() error {
			var isFull [GroupSize]atomic.Bool
			return c.writeToQuorum(ctx, listed.group, listed.Key, func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
				response, err := c.callMember(ctx, member, newAppendRequest(key, listed.Position))
				index := slices.Index(listed.group.members[:], member)
				if isFull[index].Store(errors.Is(err, storerpc.CodeFull)); isFull[index].Load() && (isFull[(index+1)%GroupSize].Load() || isFull[(index+2)%GroupSize].Load()) {
					return nil, sourceError{newQuorumError(key, []error{unsavedError{listed.Key}, member.wrapError(err)})}
				}
				return response, err
			})
		})
	}
	return repairs.Wait()
}

// listBatch is the answer to one listRequest.
type listBatch struct {
	runs []*Run
	// isAnswered says that enough stores have answered, and isVerified also that they dispute no removal.
	isAnswered, isVerified bool
	nextRun                string // the first name that it does not cover, or ""
	absentGroups           []string
}

// listRequest is a MethodList, which ends after about one page if isPartial is set.
type listRequest struct {
	storerpc.Request
	isPartial bool
	names     []string // the runs of a MethodListRuns, or nil
	// allowsAbsentGroups must not be set for a listing on which a removal or a promise to keep a run relies.
	allowsAbsentGroups bool
}

func (c *Client) listRuns(ctx context.Context, request listRequest) (listBatch, error) {
	if request.Method = storerpc.MethodList; request.names != nil {
		request.Method, request.Payload = storerpc.MethodListRuns, [][]byte{storerpc.EncodeRunNames(request.names)}
	}
	answers, err := c.listGroups(ctx, request)
	if err != nil {
		return listBatch{}, fmt.Errorf("list runs: %w", err)
	}
	answers, absentGroups := removeAbsentGroups(answers)
	c.groupSet.absentNames.Store(&absentGroups)
	batch, listings := listBatch{isVerified: len(absentGroups) == 0, absentGroups: absentGroups}, make([][]listing, len(answers))
	for index, answer := range answers {
		listings[index], batch.isVerified = answer.listings, batch.isVerified && answer.isVerified
	}
	batch.nextRun = alignListings(listings...)
	var objects []Object
	for _, answer := range answers {
		firstIndex := len(objects)
		objects = mergeListings(objects, answer.listings, c.isQuorum)
		for index := firstIndex; index < len(objects); index++ {
			merged := &objects[index]
			if merged.group = answer.group; !merged.hasData && storerpc.NeedsData(merged.Key, request.Prefixes) { // damaged where it was listed
				if merged.Data, err = c.readData(ctx, merged.Key); err != nil {
					return listBatch{}, err
				}
			}
		}
	}
	objects = c.dropExpiring(ctx, objects)
	batch.runs, batch.isAnswered = buildRuns(objects, batch.isVerified), batch.isVerified
	for _, run := range batch.runs {
		run.AbsentGroups = absentGroups
	}
	batch.isVerified = batch.isVerified && !slices.ContainsFunc(objects, func(listed Object) bool { return listed.isDisputed })
	return batch, nil
}

// listGroup lists a second time if only that can verify the answers.
func (c *Client) listGroup(ctx context.Context, group *group, request listRequest) ([]listing, bool, error) {
	listings, err := c.collectListings(ctx, group, request)
	var earlier []uint64
	if len(listings) == GroupSize && countCaughtUp(listings) < 2 {
		earlier = getIncarnations(listings)
		listings, err = c.collectListings(ctx, group, request)
	}
	return listings, isVerified(countCaughtUp(listings), getIncarnations(listings), earlier), err
}

// collectListings returns as soon as two caught-up stores have answered, or else when every store has answered or failed.
// If one of the two has removed an object that the other lists, it waits up to disputeTimeout for the third, or for a second tombstone.
func (c *Client) collectListings(ctx context.Context, group *group, request listRequest) ([]listing, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		listing listing
		err     error
	}
	members := c.getReadMembers(group, request.Key)
	outcomes := make(chan outcome, len(members))
	// The third answer is rarely used, and each store lists each run of the fleet.
	delaysThird := request.Run == "" && (request.names != nil || request.isPartial) && c.groupSet.localName != ""
	if delaysThird {
		members = sortByRecentAnswer(members)
	}
	needsThird := make(chan struct{})
	askThird := sync.OnceFunc(func() { close(needsThird) })
	for index, member := range members {
		go func() {
			if index == GroupSize-1 && delaysThird {
				select {
				case <-needsThird:
				case <-time.After(c.disputeTimeout / 2):
				case <-ctx.Done():
					outcomes <- outcome{err: member.wrapError(stall.GetError(ctx))}
					return
				}
			}
			result, err := c.listMember(ctx, group, member, request)
			outcomes <- outcome{result, member.wrapError(err)}
		}()
	}
	var listings []listing
	var failures []error
	addOutcome := func(next outcome) {
		if next.err != nil || !next.listing.isCaughtUp {
			askThird()
		}
		if next.err != nil {
			failures = append(failures, next.err)
		} else {
			listings = append(listings, next.listing)
		}
	}
	for len(listings)+len(failures) < len(members) && countCaughtUp(listings) < 2 {
		addOutcome(<-outcomes)
	}
	if isDenied(listings, failures) {
		return nil, joinErrors(failures)
	}
	completed, removalFailures := c.addRemovals(ctx, listings, nil)
	for deadline := time.Now().Add(c.disputeTimeout); hasDispute(completed) && time.Now().Before(deadline) && ctx.Err() == nil; {
		askThird()
		select {
		case <-time.After(c.disputeTimeout / disputePollCount): // a store copies a valid tombstone from its peer
		case next := <-outcomes:
			addOutcome(next)
		}
		completed, removalFailures = c.addRemovals(ctx, listings, completed)
	}
	if len(completed) == 0 {
		return nil, joinErrors(append(failures, removalFailures...))
	}
	return completed, nil
}

// sortByRecentAnswer moves those of members to the end that have not answered the latest GetStatus.
func sortByRecentAnswer(members []*member) []*member {
	var answered, silent []*member
	for _, next := range members {
		if next.statusTime.Load() != nil {
			answered = append(answered, next)
		} else {
			silent = append(silent, next)
		}
	}
	return append(answered, silent...)
}

// isDenied reports whether the stores that gave listings have missed a revocation. One denial
// suffices only against answers that say nothing, because one store must not hide the data of the others.
func isDenied(listings []listing, failures []error) bool {
	denials := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errors.Is(err, ErrDenied) })
	isInformative := func(answer listing) bool { return answer.isCaughtUp || len(answer.objects) > 0 }
	return len(denials) >= 2 || len(denials) == 1 && !slices.ContainsFunc(listings, isInformative)
}

func (c *Client) listMember(ctx context.Context, group *group, member *member, request listRequest) (listing, error) {
	result := listing{member: member}
	for {
		page := request.Request
		response, err := c.callMember(ctx, member, &page)
		if err != nil {
			return listing{}, err
		}
		if result.view.Own == 0 {
			result.view, result.isCaughtUp = response.View, response.IsCaughtUp
			if result.report, err = decodeReport(group, member, response); err != nil {
				return listing{}, err
			}
		} else if result.view.Own != response.View.Own {
			return listing{}, errRestarted
		}
		if response.View != result.view { // the view confirms the objects only if it held throughout
			result.view.Peers = [2]uint64{}
		}
		if result.objects == nil {
			result.objects = response.Objects
		} else {
			result.objects = append(result.objects, response.Objects...)
		}
		if !response.HasMore || len(response.Objects) == 0 {
			return result, nil
		}
		request.Key = response.Objects[len(response.Objects)-1].Key
		if request.isPartial && request.Key.Run != result.objects[0].Run {
			result.nextRun = request.Key.Run
			return result, nil
		}
	}
}
