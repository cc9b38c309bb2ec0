package triage

// This file has the tasks that a Monitor runs.

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	// maxReportDelay is how long a failure waits for its message before it is reported without one.
	maxReportDelay = 45 * time.Second
	// maxScanInterval is how long a run that has had only one script goes without a scan.
	maxScanInterval = 30 * time.Second
	// A job of a large run rests for these multiples of the time that it has taken.
	scanRestFactor, readRestFactor, searchRestFactor = 10, 3, 20
	// A request for more than maxShortReadSize stored bytes is a long one.
	maxShortReadSize = 8 << 20
	// maxSearchedScriptCount is the number of IDs that fit into one argument of a command.
	maxSearchedScriptCount = 1024
)

// jobProgress is what the tasks of one job pass on to each other.
type jobProgress struct {
	// scripts is kept only for a run that goes on, and has several scripts or is searched.
	scripts *recording.ScriptLister
	// unreadTimes has the time of the first scan that found each failed script without a record.
	unreadTimes map[event.ScriptID]time.Time
	// searchedCounts has the number of segments of each script to which the rules have been applied.
	searchedCounts map[event.ScriptID]uint64
	delivery       delivery
}

type task struct {
	*Monitor
	*look
	*jobProgress
	taskClass
	firstTime  time.Time
	errorCount int
}

type taskResult struct {
	// isFinished says that nothing is left to do until the run changes.
	isFinished bool
	// delay is how long the job needs no other task, and idleAge how long its progress is worth keeping.
	delay, idleAge time.Duration
}

func hashRecordNames(run *quorum.Run) recording.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "%q", run.ListRecordNames()))
}

func selectUnread(scripts []recording.ListedScript, isRead map[string]bool) []recording.ListedScript {
	return slices.DeleteFunc(scripts, func(script recording.ListedScript) bool {
		return !script.IsFailedScript() || isRead[script.Script.ID.String()]
	})
}

func (t *task) runJob() (taskResult, error) {
	switch t.job {
	case jobScan:
		return t.scanScripts()
	case jobRead:
		isLong := t.errorCount > 0 || computeStoredSize(t.run.Streams) > maxShortReadSize
		delay, err := t.describeRun(Request{}, isLong, readRestFactor)
		return taskResult{delay: delay}, err
	case jobSearch:
		return t.searchScripts()
	default:
		client, group := t.options.Catalog.GetOptions().Client, strings.TrimPrefix(t.run.Name, recording.FailureGroupPrefix)
		err := t.options.Reporter.reportGroup(t.ctx, client, group, t.isResponsible, &t.delivery)
		return taskResult{isFinished: true}, err
	}
}

// describeRun returns restFactor times the time for which the run has had a reader to itself.
func (t *task) describeRun(request Request, isLong bool, restFactor int) (delay time.Duration, _ error) {
	request.RunNames, request.IsBatch = []string{t.run.Name}, t.isBatched
	duration, err := t.queues.describeRun(t.ctx, request, isLong)
	if t.isBatched {
		return 0, err
	}
	return time.Duration(restFactor) * duration, err
}

func (t *task) getLister() *recording.ScriptLister {
	lister := t.scripts
	if lister == nil {
		lister = t.options.Catalog.NewScriptLister()
	}
	if t.scripts = lister; t.status.IsSealed {
		t.scripts = nil
	}
	return lister
}

// scanScripts has the failed scripts read. It goes on meanwhile, and so sees those that are not read in time.
func (t *task) scanScripts() (result taskResult, _ error) {
	startTime := time.Now()
	scripts, err := t.getLister().ListScripts(t.ctx, t.run)
	if err != nil {
		return result, err
	}
	if !t.isBatched {
		result.delay = min(scanRestFactor*time.Since(startTime), maxScanInterval)
	}
	scriptCount, unread := len(scripts), selectUnread(scripts, collectScriptIDs(t.run, ""))
	if result.isFinished = len(unread) == 0; result.isFinished {
		if t.unreadTimes = nil; scriptCount <= 1 { // its failure would end the run, whose seal is then seen
			t.scripts, result.delay = nil, min(time.Since(t.firstTime)/4, maxScanInterval)
		}
		return result, nil
	}
	t.mutex.Lock()
	t.continueJob(t.look, jobRead)
	isReadFailing := t.getWatch(watchKey{t.run.Name, jobRead}).errorCount > 1
	t.mutex.Unlock()
	if isReadFailing && t.status.IsSealed {
		result.delay = maxScanInterval
	}
	if t.isBacklog {
		return result, nil
	}
	overdue := t.selectOverdue(selectUnread(unread, collectScriptIDs(t.run, pendingSuffix)), isReadFailing)
	return result, saveFailures(t.ctx, t.options.Catalog.GetOptions().Client, overdue)
}

// selectOverdue returns a failure without a message for each of unread that has waited for maxReportDelay, or for all
// of them if isReadFailing is set.
func (t *task) selectOverdue(unread []recording.ListedScript, isReadFailing bool) (overdue []Failure) {
	earlierTimes := t.unreadTimes
	t.unreadTimes = map[event.ScriptID]time.Time{}
	for index := range unread {
		id := unread[index].Script.ID
		unreadTime, isKnown := earlierTimes[id]
		if !isKnown {
			unreadTime = time.Now()
		}
		if t.unreadTimes[id] = unreadTime; isReadFailing || time.Since(unreadTime) > maxReportDelay {
			overdue = append(overdue, newUnreadFailure(&unread[index]))
		}
	}
	return overdue
}

// searchScripts applies the rules to the scripts that have grown since they were last searched.
func (t *task) searchScripts() (result taskResult, _ error) {
	if !isSmall(t.run) { // the next start under its name must not have all others searched again
		result.idleAge = newGroupAge
	}
	startTime := time.Now()
	families, err := t.getLister().ListFamilies(t.ctx, t.run)
	if err != nil {
		return result, err
	}
	request, counts := Request{IsSearch: true}, map[event.ScriptID]uint64{}
	var size uint64
	for _, family := range families {
		if id := family.Roots[0].Script.ID; t.options.Rules.isSearched(family) {
			if counts[id] = countSegments(family.Streams); counts[id] != t.searchedCounts[id] {
				request.ScriptIDs, size = append(request.ScriptIDs, id.String()), size+computeStoredSize(family.Streams)
			}
		}
	}
	if len(request.ScriptIDs) == 0 {
		if result.delay = min(scanRestFactor*time.Since(startTime), maxScanInterval); len(families) <= 1 {
			t.scripts, result.delay = nil, min(time.Since(t.firstTime)/4, maxScanInterval)
		}
	} else {
		if t.isBatched || len(request.ScriptIDs) > maxSearchedScriptCount {
			request.ScriptIDs = nil
		}
		result.delay, err = t.describeRun(request, t.errorCount > 0 || size > maxShortReadSize, searchRestFactor)
	}
	if result.isFinished = err == nil; result.isFinished {
		t.searchedCounts = counts
	}
	return result, err
}
