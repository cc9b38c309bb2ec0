package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// runLook is a run in one pass.
type runLook struct {
	run    *quorum.Run
	status recording.RunStatus // the result of recording.DescribeRun
	// known is its entry before the pass, and next the one for this listing. Either is nil if the group has no part of the run.
	known, next *entry
	notes       runNotes
	rank        int // of this store in its group
	// isOwner says that this store's group is responsible for the run, and isPlain that the run has no garbage.
	isOwner, isPlain bool

	// The results of maintainRun.
	expired      []quorum.Object // what this store is to propose
	publications []recording.Publication
	isFinished   bool // no store has anything left to do but an expiry
	err          error
}

func (l *runLook) noteError(err error) { l.err = cmp.Or(l.err, err) }

// getExpiryRank is the number of takeoverDelay periods after its time at which this store proposes an expiry, or -1 if it never does.
func (l *runLook) getExpiryRank() int {
	if l.rank < 0 || l.rank > 1 {
		return -1
	} else if l.isOwner {
		return l.rank
	}
	return l.rank + 2
}

// isResponsible reports whether this store is to do costly work on the run. The owner sees only the changes
// in its own group, so another group that has a part takes over if that work stays undone.
func (l *runLook) isResponsible(now time.Time) bool {
	l.notes.waitTime = cmp.Or(l.notes.waitTime, now)
	return l.rank == 0 && (l.isOwner || now.Sub(l.notes.waitTime) > maintenanceInterval)
}

// maintainRun does the work of this store, and sets the results of look. Each store watches the run until it is finished,
// since any may have to take over.
func (v *view) maintainRun(ctx context.Context, look *runLook) {
	run, isResponsible := look.run, look.isResponsible(v.getTime())
	isObserved := v.observeRun == nil || v.observeRun(ctx, run, isResponsible)
	if recording.IsFailureGroup(run.Name) {
		look.isFinished = isObserved
		return
	}
	if look.rank == 0 && run.IsVerified && run.HasExpiryIntent() {
		look.noteError(v.classifyError(&look.notes, v.client.ResolveIntents(ctx, run)))
		if run.IsPinned {
			return
		}
	}
	v.selectExpiry(ctx, look)
	if len(look.expired) > 0 {
		return
	}
	if look.next.HasStreams && !look.status.IsSealed {
		v.maintainUnsealedRun(ctx, look, isResponsible)
		return
	}
	isClean := look.isPlain || !run.IsVerified || v.collectGarbage(ctx, look) // scheduleRun has it examined once all groups answer
	if !isResponsible || !v.followRun(run, false) {
		look.publications, look.isFinished = v.publisher.ListPublications(run, &look.status),
			isObserved && isClean && !run.HasExpiryIntent()
	}
}

func (v *view) maintainUnsealedRun(ctx context.Context, look *runLook, isResponsible bool) {
	run, wasListed := look.run, look.known != nil && look.known.HasStreams
	isUnchanged := wasListed && look.known.Input == look.next.Input
	if wasListed && look.rank == 0 && run.IsVerified { // its agents have had a pass for that
		look.noteError(v.catalog.SaveWitnesses(ctx, run))
	}
	if isUnchanged && recording.HasLease(run) { // the stores report the end of the lease as a change
		look.isFinished = look.next.Status.Input == look.next.Input && look.next.Status.IsRunning
		return
	}
	// A run with a part in an absent group cannot be sealed until that returns.
	look.isFinished = isUnchanged && !run.IsVerified && look.next.Status.IsIncomplete && !look.next.Status.IsRunning
	if look.rank != 0 {
		return
	}
	if run.IsVerified {
		v.collectGarbage(ctx, look)
	}
	if isResponsible {
		v.followRun(run, wasListed && !isUnchanged)
	}
	look.noteError(v.catalog.AdvanceRun(ctx, run, isUnchanged))
}

// selectExpiry sets look.expired. It scans a run that keeps changing, as one that cron starts does, only once in each step.
func (v *view) selectExpiry(ctx context.Context, look *runLook) {
	run, rank, now := look.run, look.getExpiryRank(), v.getTime()
	if rank < 0 || !run.IsVerified || !v.mayExpire(look.next, &look.status, v.deadline.Add(-time.Duration(rank)*takeoverDelay)) {
		return
	}
	v.mutex.Lock()
	scan := v.scans[run.Name]
	needsScan := scan == nil || scan.input != look.next.Input
	isTooEarly := needsScan && now.Sub(v.scanTimes[run.Name]).Abs() < v.getRecheckInterval()
	if needsScan && !isTooEarly {
		v.scanTimes[run.Name] = now
	}
	v.mutex.Unlock()
	if isTooEarly {
		return
	}
	expired, err := v.planExpiry(ctx, run, look.next, &look.status)
	if err != nil {
		v.forgetScanTime(run.Name)
		look.noteError(err)
		return
	}
	look.expired = expired
}

func (m *Maintainer) forgetScanTime(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.scanTimes, name)
}

// expireRuns proposes what selectExpiry has selected.
func (v *view) expireRuns(ctx context.Context, looks []*runLook) {
	looks = slices.DeleteFunc(slices.Clone(looks), func(look *runLook) bool { return len(look.expired) == 0 })
	expiries := make([]quorum.Expiry, len(looks))
	for index, look := range looks {
		expiries[index] = quorum.Expiry{Run: look.run, Objects: look.expired}
	}
	for index, err := range v.client.ExpireRuns(ctx, expiries) {
		look := looks[index]
		streamCount := len(slices.DeleteFunc(look.expired, func(listed quorum.Object) bool { return listed.Kind != object.KindStream }))
		if err != nil || streamCount == len(look.run.Streams) {
			v.forgetScanTime(look.run.Name)
		}
		if err != nil {
			look.noteError(v.classifyError(&look.notes, err))
			continue
		}
		look.notes.refusalTime = time.Time{}
		v.logger.Info("run expired", "run", look.run.Name, "streams", streamCount, "of", len(look.run.Streams))
	}
}

// collectGarbage is removeGarbage that notes its error in look.
func (v *view) collectGarbage(ctx context.Context, look *runLook) (isClean bool) {
	isClean, err := v.removeGarbage(ctx, look)
	look.noteError(err)
	return isClean
}

// removeGarbage examines a run whenever its objects or combinations have changed, and reports whether it has none. Only the store
// of rank 0 removes any. A writer gets one pass to save the stream for a link that it has saved first.
func (v *view) removeGarbage(ctx context.Context, look *runLook) (isClean bool, err error) {
	run, notes, state := look.run, &look.notes, fmt.Sprint(look.next.Objects, recording.HasExpiredWindows(look.run))
	for _, combination := range look.status.Combinations {
		if known := v.getCombinationState(run.Name, &combination); known.MayBeRemoved {
			_, inputs := v.hashInputs(v.listMembers(&combination))
			state += fmt.Sprint(known, inputs)
		}
	}
	alias, isAlias := recording.FindAlias(run)
	if isAnyAbsent, inputs := v.hashInputs(alias.Runs); isAnyAbsent {
		state += fmt.Sprint(isAnyAbsent, inputs)
	}
	if !look.next.HasStreams && look.known.getFacts() != look.next.Objects || state == notes.cleanState {
		return state == notes.cleanState, nil
	}
	if len(run.Records) > 1 { // a listing of many runs lacks the data of deltas
		if run, err = v.client.GetRun(ctx, run.Name); err != nil || !run.IsVerified {
			return false, err
		}
	}
	garbage, err := v.planGarbage(ctx, run)
	var remainders []quorum.Object
	var isPending bool
	if err == nil && len(garbage) == 0 {
		remainders, isPending, err = v.catalog.SelectRemainders(ctx, run, v.newKeepsRunsTest(run.Name))
	}
	switch {
	case err != nil || look.rank != 0 && len(garbage)+len(remainders) > 0:
		return false, err
	case len(garbage) > 0:
		return false, v.classifyError(notes, v.client.RemoveGarbage(ctx, run.Name, garbage))
	case len(remainders) > 0:
		return false, v.classifyError(notes, v.client.Expire(ctx, run, remainders))
	case look.rank == 0:
		err = cmp.Or(v.catalog.SaveWitnesses(ctx, run), v.catalog.SaveDeltas(ctx, run))
	}
	var isLost bool
	if err == nil && len(run.Streams) == 0 && !isAlias {
		if notes.orphanTime = cmp.Or(notes.orphanTime, v.getTime()); v.getTime().Sub(notes.orphanTime) > lossDelay {
			isLost, err = v.catalog.HasLostStreams(ctx, run)
			if isLost && look.rank == 0 { // no listing shows it
				v.lostRuns.addName(run.Name)
				v.logger.Warn("no group has the events of a run; its code is kept until a restore or 'reprise rm --force'", "run", run.Name)
			}
		}
	}
	if isClean = err == nil && !isPending && (len(run.Streams) > 0 || isAlias || isLost); isClean {
		notes.cleanState = state
	}
	return isClean, err
}

// classifyError returns nil for the failure of a removal that is no fault: a pin, new data, or a brief disagreement.
func (m *Maintainer) classifyError(notes *runNotes, err error) error {
	switch now := time.Now(); {
	case errors.Is(err, quorum.ErrPinned) || errors.Is(err, quorum.ErrRunChanged):
	case !errors.Is(err, quorum.ErrNotApproved):
		return err
	case notes.refusalTime.IsZero():
		notes.refusalTime = now
	case now.Sub(notes.refusalTime) > refusalWarningDelay:
		return fmt.Errorf("this store's clock or store.retention may be wrong; 'reprise doctor' compares them: %w", err)
	}
	return nil
}
