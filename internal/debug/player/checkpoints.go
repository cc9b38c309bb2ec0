package player

import (
	"context"
	"errors"
	"slices"

	"reprise/internal/analysis/causal"
)

// A checkpoint is a second replay that runs in the background to shortly before the present
// stop and waits there. Going back consumes one, and another is started. See journal/going-back.md.
const (
	checkpointCount = 3
	// checkpointDistance is the number of accesses by which each process of a new checkpoint precedes the stop.
	checkpointDistance = 256
	// minCheckpointAccessCount is the length of a replay below which running it again takes about 0.1 s.
	// A checkpoint that falls this far behind is replaced.
	minCheckpointAccessCount = 20_000
	// maxCheckpointProcessCount bounds the live processes, and so the memory, of a checkpoint.
	maxCheckpointProcessCount = 32
)

type checkpointSet struct {
	isEnabled bool
	// waiting is in order of creation.
	waiting []*checkpoint
}

type checkpoint struct {
	*execution
	cut    []uint64
	cancel context.CancelFunc
	// isDone is closed when the background run has ended. err is then its result.
	isDone chan struct{}
	err    error
}

// EnableCheckpoints makes going back quick in long scripts, at the cost of checkpointCount
// further replays in the background. It suits a player that a person drives, so it also starts to
// load the lanes that the first step needs.
func (p *Player) EnableCheckpoints() {
	if p.checkpoints.isEnabled = true; len(p.selected) <= maxCheckpointProcessCount {
		p.background.Go(func() { _ = p.LoadLanes(context.Background(), p.selected) }) // a step reports any error
	}
}

// getDistance returns the number of accesses from the checkpoint to a cut, and false if a process is past the cut.
func (c *checkpoint) getDistance(cut []uint64) (distance uint64, isBefore bool) {
	for processIndex, enteredCount := range c.cut {
		if enteredCount > cut[processIndex] {
			return 0, false
		}
		distance += cut[processIndex] - enteredCount
	}
	return distance, true
}

// updateCheckpoints replaces the checkpoints that are of no use for the present stop.
func (p *Player) updateCheckpoints() error {
	cut, accessCount, liveCount := slices.Clone(p.stop.enteredCounts), uint64(0), 0
	for _, processIndex := range p.selected {
		if p.statuses[processIndex].Next != nil {
			liveCount++
		}
		cut[processIndex] -= min(cut[processIndex], checkpointDistance)
		accessCount += cut[processIndex]
	}
	if !p.checkpoints.isEnabled || liveCount == 0 || liveCount > maxCheckpointProcessCount {
		return nil
	}
	err := p.discardCheckpoints(func(waiting *checkpoint) bool {
		distance, isBefore := waiting.getDistance(p.stop.enteredCounts)
		return !isBefore || distance > minCheckpointAccessCount+checkpointDistance*uint64(len(p.selected))
	})
	if accessCount >= minCheckpointAccessCount && len(p.checkpoints.waiting) < checkpointCount {
		cut = findConsistentCut(p.gates.listGates(), p.selected, cut)
		for len(p.checkpoints.waiting) < checkpointCount {
			p.checkpoints.waiting = append(p.checkpoints.waiting, p.startCheckpoint(cut))
		}
	}
	return err
}

func (p *Player) startCheckpoint(cut []uint64) *checkpoint {
	ctx, cancel := context.WithCancel(context.Background())
	started := &checkpoint{execution: p.newExecution(), cut: cut, cancel: cancel, isDone: make(chan struct{})}
	go func() {
		defer close(started.isDone)
		if started.err = p.startExecution(started.execution, cut); started.err == nil {
			_, started.err = started.session.Run(ctx) // the next Run reports a divergence again
		}
	}()
	return started
}

func (p *Player) discardCheckpoints(isDiscarded func(*checkpoint) bool) (err error) {
	p.checkpoints.waiting = slices.DeleteFunc(p.checkpoints.waiting, func(waiting *checkpoint) bool {
		if !isDiscarded(waiting) {
			return false
		}
		waiting.cancel()
		<-waiting.isDone
		err = errors.Join(err, waiting.closeSession())
		return true
	})
	return err
}

// restoreCheckpoint replaces the replay by the oldest checkpoint before a consistent cut, and
// runs that to the cut. It returns false if there is no such checkpoint or it failed to start.
func (p *Player) restoreCheckpoint(ctx context.Context, cut []uint64) (isRestored bool, err error) {
	index := slices.IndexFunc(p.checkpoints.waiting, func(waiting *checkpoint) bool { _, isBefore := waiting.getDistance(cut); return isBefore })
	if index < 0 {
		return false, nil
	}
	restored := p.checkpoints.waiting[index]
	select {
	case <-restored.isDone:
	case <-ctx.Done():
		return false, ctx.Err()
	}
	restored.cancel()
	p.checkpoints.waiting = slices.Delete(p.checkpoints.waiting, index, index+1)
	if restored.err != nil {
		return false, restored.closeSession()
	}
	err = p.closeSession()
	p.execution, p.isReported = restored.execution, map[causal.AccessID]bool{}
	for _, processIndex := range p.selected {
		p.limits[processIndex].requiredAccess = cut[processIndex]
	}
	return true, errors.Join(err, p.runSession(ctx))
}
