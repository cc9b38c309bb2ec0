package retention

import (
	"context"
	"slices"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// leaseRecheckInterval bounds the time for which a sleeping run counts as live if no store reports the end of its lease.
const leaseRecheckInterval = 15 * time.Minute

// prepareLooks makes, for all looks at once, the requests that most of them need.
func (v *view) prepareLooks(ctx context.Context, looks []*runLook) {
	var candidates []*quorum.Run
	var ownerNames []string
	for _, look := range looks {
		if look.status.IsSealed && look.status.IsClean() {
			candidates = append(candidates, look.run)
		}
		if look.status.EndTime.Before(v.deadline) {
			ownerNames = append(ownerNames, listOwnerNames(look.status.Holds)...)
		}
	}
	isPlain := v.catalog.FindPlainRuns(ctx, candidates)
	for _, look := range looks {
		look.isPlain = isPlain[look.run.Name]
	}
	v.loadMembers(ownerNames...)
}

// updateLook sets the entries of look.
func (v *view) updateLook(ctx context.Context, look *runLook) {
	run := look.run
	look.known = v.current.findEntry(run.Name)
	v.mutex.Lock()
	look.notes = v.notes[run.Name]
	v.mutex.Unlock()
	hasPart := v.client.HasPartOf(run)
	if !hasPart || len(run.Streams) > 0 {
		v.lostRuns.removeName(run.Name)
	}
	if !hasPart {
		return
	}
	known := look.known
	mayRest := known != nil && (recording.HasLease(run) || !run.IsVerified) &&
		!look.status.IsSealed && known.Input == recording.HashRun(run)
	if mayRest && known.Status.Input != known.Input { // it leaves the queue, so searches need all of it
		known = nil
	}
	look.isOwner = v.client.IsOwnerOf(run)
	look.next, look.err = v.updateEntry(ctx, known, run, &look.status, mayRest)
}

// finishLook saves the entry of a run that had mark in the queue, and leaves the run there if the next pass has to look again.
func (v *view) finishLook(look *runLook, mark string) {
	name := look.run.Name
	isSettled := v.ctx.Err() == nil && (look.next == nil ||
		look.isFinished && look.err == nil && len(look.publications) == 0 && v.scheduleRun(look))
	if !isSettled && look.next != nil { // getProposalDeadline goes by the order of all sealed runs that may still expire
		look.next.IsWaiting = look.status.IsSealed && !look.next.SavedTime.IsZero()
	}
	isSettled = v.current.replaceEntry(name, look.known, look.next) && isSettled
	if isSettled {
		v.current.removeFromQueue(name, mark)
	} else if v.current.getMark(name) == "" {
		v.current.addToQueue(name)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.notes[name] = look.notes
	if isSettled {
		delete(v.notes, name)
	}
}

// scheduleRun arranges for the next look at a run with which nothing is left to do now. It returns false if that has to be
// in the next pass.
func (v *view) scheduleRun(look *runLook) bool {
	next, name := look.next, look.run.Name
	if !v.watchMembers(look) {
		return false
	}
	if len(look.run.AbsentGroups) > 0 && (!look.isPlain || !event.IsGeneratedRunName(name)) {
		v.current.addWatcher(absenceTopic, name)
	}
	if remaining, expires := recording.GetWindowLifetime(look.run); expires {
		next.RecheckTime = v.getTime().Add(max(remaining, leaseRecheckInterval))
	}
	switch {
	case next.HasStreams && !look.status.IsSealed:
		next.RecheckTime = v.getTime().Add(leaseRecheckInterval)
	case v.retention == 0 || !next.HasStreams || !next.Status.HasRepeatedScript && !v.hasExpirableOutcome(&next.Status):
	case next.SavedTime.IsZero():
		return false
	case !next.SavedTime.Before(v.deadline) || !look.run.IsVerified:
		next.IsWaiting = true
	case v.failureLimit > 0 && next.Status.HasFailed && !v.current.getState().isComplete(): // the other failures are not counted yet
		return false
	case next.Status.HasRepeatedScript || next.Status.HasFailed:
		next.RecheckTime = v.getTime().Add(v.getRecheckInterval())
	default:
		holds, isKept := v.findReasonsToKeep(next, &look.status)
		isUnwatched := func(owner string) bool { return !v.watchRuns(name, getRunTopic(owner), []string{owner}) }
		return isKept && !slices.ContainsFunc(listOwnerNames(holds), isUnwatched) // otherwise it is another store's turn
	}
	return true
}

func (v *view) watchMembers(look *runLook) (isWatching bool) {
	for _, combination := range look.status.Combinations {
		if !v.watchRuns(look.run.Name, getCombinationTopic(combination.Recording), v.listMembers(&combination)) {
			return false
		}
	}
	alias, _ := recording.FindAlias(look.run)
	v.loadMembers(alias.Runs...)
	return !slices.ContainsFunc(alias.Runs,
		func(name string) bool { return !v.watchRuns(look.run.Name, getRunTopic(name), []string{name}) })
}
