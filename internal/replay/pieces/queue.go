package pieces

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"reprise/internal/replay"
)

const (
	// connectDelay is how long the division waits for the other machines after the first has answered.
	connectDelay = 300 * time.Millisecond
	tickInterval = 100 * time.Millisecond
	// maxSlotCount keeps the calls to one worker within the limit of a connection.
	maxSlotCount = 48
	// A piece is repeated no sooner than minRepeatDelay after its start, and at once after that long without progress.
	minRepeatDelay = 1500 * time.Millisecond
	// repeatMargin is by how much a repetition must be predicted to win.
	repeatMargin = 1.2
)

// machineState is a Machine in the queue.
type machineState struct {
	Machine
	capacity     Capacity // zero until it has connected
	hasFailed    bool
	runningCount int
	// doneWork and busyTime are the sums over its executions that have ended.
	doneWork, busyTime time.Duration
}

// getSlotCount exceeds the cores, since a piece also waits for the stores.
func (m *machineState) getSlotCount() int {
	return min(m.capacity.CoreCount+m.capacity.CoreCount/4, maxSlotCount)
}

// execution is one attempt at a task.
type execution struct {
	task      *task
	machine   *machineState
	cancel    context.CancelFunc
	startTime time.Time

	// These are set when the queue receives it.
	result  *replay.PieceResult
	streams map[int]*spooledStream // by the first process of a script
	err     error

	mutex        sync.Mutex
	progress     replay.PieceProgress
	progressTime time.Time // of the last change
}

func (e *execution) setProgress(progress replay.PieceProgress) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if progress != e.progress {
		e.progress, e.progressTime = progress, time.Now()
	}
}

func (e *execution) getProgress() (replay.PieceProgress, time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.progress, e.progressTime
}

type connection struct {
	machine  *machineState
	capacity Capacity
	err      error
}

// queue hands the tasks to the machines, and the linked results to the committer. One goroutine runs it.
type queue struct {
	*Replay
	division
	machines []*machineState
	pending  []*task
	running  []*execution
	// failures has the texts of the errors that were not a MachineError.
	failures map[string]bool

	goroutines  sync.WaitGroup
	connections chan connection
	ended       chan *execution
}

// run returns when ctx has ended, or with an error.
func (q *queue) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer q.goroutines.Wait()
	defer cancel()
	if err := q.connectMachines(ctx); err != nil {
		return err
	}
	for ticks := time.Tick(tickInterval); ; {
		q.startExecutions(ctx)
		var err error
		select {
		case <-ctx.Done():
			return nil
		case next := <-q.connections:
			err = q.addConnection(next)
		case next := <-q.ended:
			err = q.endExecution(next)
		case <-ticks:
			q.publishProgress()
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
}

// connectMachines divides the scripts once it knows enough of the machines. The others join later.
func (q *queue) connectMachines(ctx context.Context) error {
	q.connections, q.ended = make(chan connection, len(q.options.Machines)), make(chan *execution)
	for _, machine := range q.options.Machines {
		state := &machineState{Machine: machine}
		q.machines = append(q.machines, state)
		q.goroutines.Go(func() {
			capacity, err := machine.Connect(ctx)
			q.connections <- connection{state, capacity, err}
		})
	}
	var deadline <-chan time.Time
	var capacities []Capacity
	for remainingCount := len(q.machines); remainingCount > 0; remainingCount-- {
		select {
		case <-deadline:
			remainingCount = 0
		case next := <-q.connections:
			if err := cmp.Or(ctx.Err(), q.addConnection(next)); err != nil {
				return err
			} else if next.err == nil {
				capacities, deadline = append(capacities, next.capacity), cmp.Or(deadline, time.After(connectDelay))
			}
		}
	}
	coreCount, machineCount := 0, q.countMachines()
	for _, capacity := range capacities {
		coreCount += capacity.CoreCount
	}
	q.division = divideScripts(&q.options, capacities[0].CheckpointVersion, coreCount*machineCount/len(capacities))
	if q.pending = q.tasks; len(q.tasks) < machineCount && !q.options.UsesAllMachines {
		q.options.Notify(DescribeSpareWorkers(len(q.tasks), machineCount))
	}
	return nil
}

// DescribeSpareWorkers returns the notice that a replay has fewer parts than workers.
func DescribeSpareWorkers(usedCount, count int) string {
	return fmt.Sprintf("using %d of %d workers: the scripts cannot be divided further", usedCount, count)
}

func (q *queue) countMachines() (count int) {
	for _, machine := range q.machines {
		if !machine.hasFailed {
			count++
		}
	}
	return count
}

func (q *queue) addConnection(added connection) error {
	if added.err != nil {
		return q.removeMachine(added.machine, added.err)
	}
	added.machine.capacity = added.capacity
	added.machine.capacity.CoreCount = max(1, added.capacity.CoreCount)
	return nil
}

// removeMachine returns cause if that is an error of the replay itself, or if no machine is left.
func (q *queue) removeMachine(removed *machineState, cause error) error {
	failure, isOfMachine := errors.AsType[*MachineError](cause)
	if removed.hasFailed {
		return nil
	}
	if removed.hasFailed = true; !isOfMachine || q.countMachines() == 0 || q.failures[failure.Report] {
		return cause
	}
	if failure.Report != "" {
		q.failures[failure.Report] = true
	}
	for _, other := range q.running {
		if other.machine == removed {
			other.cancel()
		}
	}
	q.options.Notify(fmt.Sprintf("%v; its scripts move to the other workers", cause))
	return nil
}

// listFreeMachines returns those with a free slot, the least loaded first.
func (q *queue) listFreeMachines() []*machineState {
	free := slices.DeleteFunc(slices.Clone(q.machines), func(machine *machineState) bool {
		return machine.hasFailed || machine.runningCount >= machine.getSlotCount()
	})
	slices.SortStableFunc(free, func(first, second *machineState) int {
		return first.runningCount*second.capacity.CoreCount - second.runningCount*first.capacity.CoreCount
	})
	return free
}

func (q *queue) startExecutions(ctx context.Context) {
	for ; len(q.pending) > 0; q.pending = q.pending[1:] {
		if q.pending[0].isSettled {
			continue
		}
		free := q.listFreeMachines()
		if len(free) == 0 {
			return
		}
		q.startExecution(ctx, q.pending[0], free[0])
	}
	speeds := q.measureSpeeds()
	for _, machine := range q.listFreeMachines() {
		if machine.runningCount >= machine.capacity.CoreCount {
			continue
		}
		if straggler := q.findStraggler(machine, speeds); straggler != nil {
			q.statistics.RepeatedCount++
			q.startExecution(ctx, straggler, machine)
		}
	}
}

// measureSpeeds returns the estimated work that a piece completes in a second, by machine.
func (q *queue) measureSpeeds() map[*machineState]float64 {
	work, busyTimes := map[*machineState]time.Duration{}, map[*machineState]time.Duration{}
	for _, next := range q.running {
		progress, _ := next.getProgress()
		work[next.machine] += progress.Work
		busyTimes[next.machine] += time.Since(next.startTime)
	}
	speeds := map[*machineState]float64{}
	for _, machine := range q.machines {
		speeds[machine] = float64(machine.doneWork+work[machine]) / float64(machine.busyTime+busyTimes[machine]+1)
	}
	return speeds
}

// findStraggler returns the task that would end last, among those that idle would finish sooner from their start.
func (q *queue) findStraggler(idle *machineState, speeds map[*machineState]float64) (straggler *task) {
	longestTime := 0.0
	for _, next := range q.running {
		age := time.Since(next.startTime)
		if next.machine == idle || next.task.isSettled || len(next.task.executions) > 1 || age < minRepeatDelay {
			continue
		}
		progress, progressTime := next.getProgress()
		doneShare := float64(progress.Work+1) / float64(next.task.work+1)
		remainingTime := age.Seconds() * (1 - doneShare) / doneShare
		if time.Since(progressTime) > minRepeatDelay {
			remainingTime = math.MaxFloat64
		} else if (1-doneShare)*speeds[idle] < repeatMargin*speeds[next.machine] {
			continue
		}
		if remainingTime > longestTime {
			straggler, longestTime = next.task, remainingTime
		}
	}
	return straggler
}

func (q *queue) startExecution(ctx context.Context, started *task, machine *machineState) {
	added := &execution{task: started, machine: machine, startTime: time.Now(), progressTime: time.Now(),
		streams: map[int]*spooledStream{}}
	started.executions, q.running = append(started.executions, added), append(q.running, added)
	machine.runningCount++
	piece := started.piece
	piece.AnswersGaps, piece.ReportsOutput = q.options.Replay.AnswersGaps, q.options.Replay.WriteOutput != nil
	share := float64(started.work) / float64(q.totalWork) * float64(len(q.machines))
	piece.CoreCount = int(min(share, 1) * float64(machine.capacity.CoreCount))
	for _, next := range started.scripts {
		added.streams[next.getRoot()] = &spooledStream{spool: &q.spool}
	}
	sink := Sink{SetProgress: added.setProgress, AddOutput: func(root int, content []byte) error {
		if added.streams[root] == nil {
			return fmt.Errorf("a piece has output of process %d, which starts none of its scripts", root)
		}
		added.streams[root].addContent(content)
		return nil
	}}
	var executionContext context.Context
	executionContext, added.cancel = context.WithCancel(ctx)
	q.goroutines.Go(func() {
		if added.result, added.err = machine.RunPiece(executionContext, &piece, sink); added.err == nil {
			added.err = validateResult(&piece, added.result, len(q.options.Replay.Log.ListProcesses()))
		}
		select {
		case q.ended <- added:
		case <-ctx.Done():
		}
	})
}

func (q *queue) endExecution(ended *execution) error {
	isEnded := func(other *execution) bool { return other == ended }
	machine, current := ended.machine, ended.task
	q.running, current.executions = slices.DeleteFunc(q.running, isEnded), slices.DeleteFunc(current.executions, isEnded)
	progress, _ := ended.getProgress()
	machine.doneWork, machine.busyTime = machine.doneWork+progress.Work, machine.busyTime+time.Since(ended.startTime)
	machine.runningCount--
	if ended.cancel(); current.isSettled || ended.err != nil {
		ended.discardOutput()
	}
	switch {
	case current.isSettled:
		return nil
	case ended.err != nil:
		if len(current.executions) == 0 {
			q.pending = append([]*task{current}, q.pending...)
		}
		return q.removeMachine(machine, ended.err)
	}
	current.settle()
	current.accessCount = progress.AccessCount
	q.statistics.PieceCount++
	q.statistics.Mismatches = append(q.statistics.Mismatches, ended.result.Mismatches...)
	if len(current.scripts[0].boundaries) == 0 {
		q.committer.deliverExecution(ended)
	} else {
		q.linkExecution(current.scripts[0], ended)
	}
	return nil
}

func (e *execution) discardOutput() {
	for _, stream := range e.streams {
		stream.discardContent()
	}
}

func (t *task) settle() {
	t.isSettled = true
	for _, other := range t.executions {
		other.cancel()
	}
}

func (q *queue) linkExecution(divided *script, ended *execution) {
	linked, passed, err := divided.chain.addExecution(ended)
	for _, next := range linked {
		q.committer.deliverExecution(next)
	}
	for _, next := range passed {
		next.settle()
		next.accessCount = 0
	}
	if err != nil {
		name := q.options.Replay.Log.ListProcesses()[divided.getRoot()].Name
		q.options.Notify(fmt.Sprintf("%s is replayed again without its checkpoints: %v", name, err))
		for _, earlier := range q.tasks {
			if earlier.scripts[0] == divided {
				earlier.accessCount = 0
			}
		}
		whole := divided.newWholeTask()
		divided.boundaries, q.tasks, q.pending = nil, append(q.tasks, whole), append([]*task{whole}, q.pending...)
	}
}

func (q *queue) publishProgress() {
	var accessCount uint64
	for _, next := range q.tasks {
		if accessCount += next.accessCount; !next.isSettled && len(next.executions) > 0 {
			progress, _ := next.executions[0].getProgress()
			accessCount += progress.AccessCount
		}
	}
	q.accessCount.Store(accessCount)
}
