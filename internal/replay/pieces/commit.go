package pieces

import (
	"context"
	"errors"
	"slices"
	"sync"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// committer makes what the pieces have compared take effect. The periods of the index up to any one are causally
// closed. So a period in which every selected process has been compared takes effect as a whole, without its gates.
// From the first other period on, the gates decide which accesses follow a halt (gates.go).
type committer struct {
	options   *Options
	summaries []event.Process
	processes []committedProcess // by index
	scripts   []*committedScript
	output    outputWriter
	// divergence is the one that is shown. Nothing is committed after it.
	divergence   *replay.Divergence
	hasReadGates bool
	// hasAdvanced says that the current updates have committed an access.
	hasAdvanced bool

	mutex       sync.Mutex
	deliveries  []*execution
	hasDelivery chan struct{}
}

type committedProcess struct {
	script     *committedScript // nil unless it is selected
	verified   replay.ProcessStatus
	divergence *replay.Divergence
	// enteredCount is the last access whose Entry is committed.
	enteredCount uint64
	// splitCounts are the values of enteredCount at which a period ends and the next starts with an Exit.
	splitCounts []uint64
	gatedProcess
}

type committedScript struct {
	members []int
	// isFinal says that no further piece follows. Until then, later output is not older than boundaryTime.
	isFinal                  bool
	boundaryTime, finishTime int64
	// unfinishedCount counts the processes with an access that is not committed.
	unfinishedCount int
	// lastEntries are the last accesses of the processes that the current step has finished.
	lastEntries []causal.AccessID
	scriptOutput
}

func newCommitter(options *Options) *committer {
	summaries := options.Replay.Log.ListProcesses()
	c := &committer{options: options, summaries: summaries, processes: make([]committedProcess, len(summaries)),
		hasDelivery: make(chan struct{}, 1)}
	for _, members := range replay.GroupByScript(summaries, options.Replay.Selected) {
		added := &committedScript{members: members}
		for _, index := range members {
			c.processes[index].script, c.processes[index].verified = added, newUnstartedStatus(index)
			added.unfinishedCount += int(min(summaries[index].AccessCount, 1))
		}
		c.scripts = append(c.scripts, added)
	}
	c.output.prepare(c)
	return c
}

func newUnstartedStatus(index int) replay.ProcessStatus {
	return replay.ProcessStatus{Process: index, WaitStatus: event.UnknownStatus}
}

// deliverExecution does not block. It takes the pieces of each script in their order, which may start again.
func (c *committer) deliverExecution(linked *execution) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deliveries = append(c.deliveries, linked)
	select {
	case c.hasDelivery <- struct{}{}:
	default:
	}
}

// waitForAccess returns once a process has been compared up to the Entry of an access, or never will be.
func (c *committer) waitForAccess(ctx context.Context, index int, access uint64) error {
	for p := &c.processes[index]; p.verified.EnteredCount < access && !p.script.isFinal &&
		p.verified.State != replay.StateEnded; {
		if err := c.applyDeliveries(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *committer) applyDeliveries(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-c.hasDelivery:
	}
	c.mutex.Lock()
	deliveries := c.deliveries
	c.deliveries = nil
	c.mutex.Unlock()
	for _, next := range deliveries {
		piece, result := &next.task.piece, next.result
		for _, status := range result.Statuses {
			if p := &c.processes[status.Process]; piece.Start.ID == 0 {
				p.verified = status
			} else if p.verified.State != replay.StateEnded {
				status.SkippedCount, status.Output = 0, status.Output.Add(p.verified.Output)
				p.verified = status
			}
		}
		for _, divergence := range result.Divergences {
			c.processes[divergence.Process].divergence = divergence
		}
		for root, stream := range next.streams {
			script := c.processes[root].script
			script.isFinal, script.boundaryTime = result.EndID == 0, findEndTime(piece, result)
			script.finishTime = max(script.finishTime, result.FinishTimes[root])
			script.addStream(stream, piece.Start.ID == 0)
		}
		next.result, next.streams = nil, nil
	}
	return nil
}

func (c *committer) setEnteredCount(index int, enteredCount uint64) {
	p, lastAccess := &c.processes[index], c.summaries[index].AccessCount
	c.hasAdvanced = c.hasAdvanced || enteredCount > p.enteredCount
	if p.enteredCount < lastAccess && enteredCount >= lastAccess {
		p.script.unfinishedCount--
		p.script.lastEntries = append(p.script.lastEntries, causal.AccessID{Process: index, Number: lastAccess})
	}
	p.enteredCount = max(p.enteredCount, enteredCount)
}

// hasExited reports whether an Exit is committed that a process has made after it entered enteredCount.
func (p *committedProcess) hasExited(enteredCount uint64) bool {
	if enteredCount != p.enteredCount {
		return enteredCount < p.enteredCount
	} else if p.isBlocked {
		return p.closed.Phase == causal.PhaseEntry && uint64(p.closed.Access) == enteredCount+1
	}
	return p.coveredCount > enteredCount || !slices.Contains(p.splitCounts, enteredCount)
}

// listPeriodRows returns the selected processes of each period, and sets their splitCounts.
func (c *committer) listPeriodRows() (periods [][]causal.PeriodProcess) {
	for number := range c.options.Index.ListPeriods() {
		rows := slices.DeleteFunc(c.options.Index.ListPeriods()[number].ListProcesses(), func(row causal.PeriodProcess) bool {
			return c.processes[row.Index].script == nil
		})
		for _, row := range rows {
			if p := &c.processes[row.Index]; row.FirstPhase == causal.PhaseExit {
				p.splitCounts = append(p.splitCounts, uint64(row.StartCount))
			}
		}
		periods = append(periods, rows)
	}
	return periods
}

// commitPeriods stops before the first period with an access that was not compared, and reports whether there is none.
func (c *committer) commitPeriods(ctx context.Context) (isComplete bool, _ error) {
	periods := c.listPeriodRows()
	c.output.prefetchLevels(periods)
	for _, rows := range periods {
		for _, row := range rows {
			if err := c.waitForAccess(ctx, row.Index, uint64(row.EndCount)); err != nil {
				return false, err
			} else if c.processes[row.Index].verified.EnteredCount < uint64(row.EndCount) {
				return false, nil
			}
		}
		for _, row := range rows {
			c.setEnteredCount(row.Index, uint64(row.EndCount))
		}
		if err := c.output.writeCommitted(false); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (c *committer) run(ctx context.Context) (*replay.Result, error) {
	isComplete, err := c.commitPeriods(ctx)
	if err == nil && !isComplete {
		c.hasReadGates = true
		err = c.followGates(ctx)
	}
	if err == nil {
		err = c.commitRemainder(ctx)
	} else if errors.Is(err, errHalted) {
		err = nil
	}
	if err == nil {
		err = c.output.writeCommitted(true)
	}
	if err != nil {
		return nil, err
	}
	statuses := make([]replay.ProcessStatus, len(c.options.Replay.Selected))
	for position, index := range c.options.Replay.Selected {
		statuses[position] = c.getStatus(index)
	}
	return replay.NewResult(c.summaries, statuses, c.divergence)
}

// commitRemainder follows the last gate. A process may diverge after its last access.
func (c *committer) commitRemainder(ctx context.Context) error {
	for _, index := range c.options.Replay.Selected { // parents precede their children
		p := &c.processes[index]
		if p.isBlocked || !c.isForked(index) {
			continue
		}
		for !p.script.isFinal {
			if err := c.applyDeliveries(ctx); err != nil {
				return err
			}
		}
		p.splitCounts, p.coveredCount = nil, plan.AllCovered
		if c.setEnteredCount(index, p.verified.EnteredCount); c.divergence == nil {
			c.divergence = p.divergence
		}
	}
	return nil
}

func (c *committer) isForked(index int) bool {
	summary := &c.summaries[index]
	return summary.Parent == event.NoParent || c.processes[summary.Parent].enteredCount >= summary.ForkAccess
}

// getStatus corrects what the pieces have reported by what is not committed.
func (c *committer) getStatus(index int) replay.ProcessStatus {
	p, status := &c.processes[index], newUnstartedStatus(index)
	status.State, status.EnteredCount = replay.StateRunning, p.enteredCount
	if p.verified.Answer.FirstAccess <= p.enteredCount {
		status.Answer = p.verified.Answer
	}
	isAtEnd := p.enteredCount == p.verified.EnteredCount && p.hasExited(p.enteredCount)
	switch {
	case !c.isForked(index):
		status.State = replay.StateNotStarted
	case p.isBlocked:
		status.State, status.Gate = replay.StateWaiting, p.closed
	case isAtEnd && (p.divergence == nil || p.divergence == c.divergence) && p.verified.State != replay.StateHeld:
		return p.verified
	}
	return status
}
