package inspect

// With other machines, SecretsBuilder gives the new events of a few scripts to each task. That gets the saved scan of
// each running process, and returns the next. It declines a script that needs other events, such as those with which a
// parent opened a socket, or whose scan is not plain data. The builder then reads that script itself.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/base/parallel"
	"reprise/internal/base/snapshot"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
	"reprise/internal/model/masking"
	"reprise/internal/model/task"
)

const (
	// A task has about defaultTaskEventCount new events, of which a process counts as processEventCount more.
	defaultTaskEventCount, processEventCount = 200_000, 200
	// A script with more new events than maxScriptEventCount would make too large a task.
	maxScriptEventCount = 1 << 20
	// declinedExtensionCount further extensions read a script locally after a task has declined it.
	declinedExtensionCount = 1
	maxTaskConcurrency     = 32
)

// secretsTask is the input of a task. Its processes are those of the task's log, and are sorted by number.
type secretsTask struct {
	patternHash uint32
	processes   []taskProcess
}

// taskProcess is a process before or after a task.
type taskProcess struct {
	// number is that in the builder, to which the process indexes in packed refer.
	number int
	// hasEnded is set for an ancestor of which the task reads nothing.
	hasEnded, isDeclined bool
	progress             growing.Progress
	// packed and secrets are as in secretScan. Only a result has secrets.
	packed  []byte
	secrets []Secret
}

var secretsTaskKind = task.Register("secrets", runSecretsTask)

// extendInTasks reads some of the open processes, and returns the others.
func (b *SecretsBuilder) extendInTasks(ctx context.Context, open []int) (remaining []int, _ error) {
	groups, remaining := b.divideProcesses(open)
	if len(groups) < 2 {
		return open, nil
	}
	var mutex sync.Mutex
	concurrency := min(task.CountRemoteCores(ctx)+runtime.GOMAXPROCS(0), maxTaskConcurrency)
	err := parallel.RunWithLimit(ctx, len(groups), concurrency, func(ctx context.Context, index int) error {
		declined, err := b.runTask(ctx, groups[index])
		mutex.Lock()
		defer mutex.Unlock()
		for _, number := range declined {
			remaining, b.localCounts[b.getScriptID(number)] = append(remaining, number), declinedExtensionCount
		}
		return err
	})
	slices.Sort(remaining)
	return remaining, err
}

func (b *SecretsBuilder) getScriptID(number int) event.ScriptID {
	return b.engine.Processes[number].Key.Script
}

// divideProcesses keeps the open processes of a script together.
func (b *SecretsBuilder) divideProcesses(open []int) (groups [][]int, local []int) {
	var scripts []event.ScriptID
	byScript, eventCounts := map[event.ScriptID][]int{}, map[event.ScriptID]uint64{}
	for _, number := range open {
		id := b.getScriptID(number)
		if byScript[id] == nil {
			scripts = append(scripts, id)
		}
		byScript[id] = append(byScript[id], number)
		eventCounts[id] += b.engine.Processes[number].EventCount - b.log.GetReader(number).GetProgress().NextIndex
	}
	groupEventCount := b.taskEventCount
	for _, id := range scripts {
		if b.localCounts[id] > 0 || eventCounts[id] > maxScriptEventCount {
			local = append(local, byScript[id]...)
			continue
		}
		if groupEventCount >= b.taskEventCount {
			groups, groupEventCount = append(groups, nil), 0
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], byScript[id]...)
		groupEventCount += eventCounts[id] + processEventCount*uint64(len(byScript[id]))
	}
	for id := range b.localCounts {
		if b.localCounts[id]--; b.localCounts[id] == 0 {
			delete(b.localCounts, id)
		}
	}
	return groups, local
}

// describeProcesses returns the input of a task for numbers and their ancestors, without the scripts that it declines.
func (b *SecretsBuilder) describeProcesses(numbers []int) (processes []taskProcess, declined []int) {
	byNumber, isDeclined := map[int]taskProcess{}, map[event.ScriptID]bool{}
	for _, number := range numbers {
		described := taskProcess{number: number, progress: b.log.GetReader(number).GetProgress()}
		if scan := b.processes[number]; scan != nil {
			if described.packed = scan.encodeState(decode.GetCodec()); described.packed == nil {
				isDeclined[b.getScriptID(number)] = true
			}
		}
		byNumber[number] = described
	}
	for _, number := range numbers {
		if isDeclined[b.getScriptID(number)] {
			declined = append(declined, number)
			delete(byNumber, number)
			continue
		}
		for ancestor := number; ancestor != event.NoParent; ancestor = b.engine.Processes[ancestor].Parent {
			if _, isListed := byNumber[ancestor]; !isListed {
				byNumber[ancestor] = taskProcess{number: ancestor, hasEnded: true}
			}
		}
	}
	// The decoders of a scan leave their process indexes at 0, which must therefore stay 0 in a task.
	if _, isListed := byNumber[0]; !isListed {
		byNumber[0] = taskProcess{hasEnded: true}
	}
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		processes = append(processes, byNumber[number])
	}
	return processes, declined
}

// runTask changes only the state of numbers, so it may run beside other calls for other scripts.
func (b *SecretsBuilder) runTask(ctx context.Context, numbers []int) (declined []int, err error) {
	input := secretsTask{patternHash: masking.HashSecretPatterns()}
	input.processes, declined = b.describeProcesses(numbers)
	sent := &task.Task{Kind: secretsTaskKind, Log: b.log.Log}
	for _, process := range input.processes {
		read := task.Read{Process: b.log.GetIndex(process.number), FirstAccess: process.progress.LastAccess}
		if process.hasEnded {
			read.FirstAccess = task.NoAccess
		}
		sent.Reads = append(sent.Reads, read)
	}
	var content []byte
	if sent.Input, err = new(snapshot.Codec).Encode(&input); err == nil {
		content, err = task.Run(ctx, sent)
	}
	var results []taskProcess
	if err == nil {
		err = new(snapshot.Codec).Decode(content, &results)
	}
	if err != nil {
		return nil, err
	} else if len(results) != len(input.processes) {
		return nil, fmt.Errorf("a task has searched %d processes, expected %d", len(results), len(input.processes))
	}
	for index, result := range results {
		switch number := input.processes[index].number; {
		case input.processes[index].hasEnded:
		case result.isDeclined:
			declined = append(declined, number)
		default:
			b.log.GetReader(number).SetProgress(result.progress)
			b.processes[number] = newPackedScan(result.packed, result.secrets)
			if result.packed == nil {
				b.engine.source.ForgetTables(number)
			}
		}
	}
	return declined, nil
}

var errOtherEvents = errors.New("the search needs events that its task does not list")

// taskLog refuses to read again what an earlier task has read.
type taskLog struct {
	event.Log
	processes []taskProcess
}

func (l taskLog) OpenEvents(ctx context.Context, index int) (event.Reader, error) {
	if process := &l.processes[index]; process.hasEnded || process.progress.LastAccess > 0 {
		return nil, errOtherEvents
	}
	return l.Log.OpenEvents(ctx, index)
}

// OpenTransientEventsAt is called only by the growing.Reader of a process.
func (l taskLog) OpenTransientEventsAt(ctx context.Context, index int, access uint64) (event.Reader, error) {
	if log, isSeekable := l.Log.(event.SeekableLog); isSeekable {
		return log.OpenTransientEventsAt(ctx, index, access)
	}
	return l.Log.OpenEvents(ctx, index)
}

func runSecretsTask(ctx context.Context, log event.Log, content []byte) ([]byte, error) {
	var input secretsTask
	if err := new(snapshot.Codec).Decode(content, &input); err != nil {
		return nil, err
	} else if input.patternHash != masking.HashSecretPatterns() {
		return nil, errors.New("this machine has other patterns of secrets than the follower")
	}
	b := NewSecretsBuilder(nil)
	defer b.Close()
	if err := b.log.Advance(taskLog{log, input.processes}); err != nil {
		return nil, err
	}
	for index := range input.processes {
		b.log.AddProcess(index)
	}
	b.addProcesses()
	b.engine.sshSource.OtherScriptsErr = errOtherEvents
	results, isDeclined := make([]taskProcess, len(input.processes)), map[event.ScriptID]bool{}
	for index, process := range input.processes {
		if process.hasEnded || isDeclined[b.getScriptID(index)] {
			continue
		}
		err := b.searchTaskProcess(ctx, input.processes, index, &results[index])
		if errors.Is(err, errOtherEvents) || errors.Is(err, snapshot.ErrUnsupported) {
			isDeclined[b.getScriptID(index)] = true
		} else if err != nil {
			return nil, err
		}
	}
	for index := range results {
		if isDeclined[b.getScriptID(index)] {
			results[index] = taskProcess{isDeclined: true}
		}
	}
	return new(snapshot.Codec).Encode(&results)
}

// searchTaskProcess is for the builder of a task, in which the number of a process is its index in processes.
func (b *SecretsBuilder) searchTaskProcess(
	ctx context.Context, processes []taskProcess, index int, result *taskProcess,
) (err error) {
	codec, hasOthers := decode.GetCodec(), false
	codec.MapProcess = func(number int) int {
		found, isFound := slices.BinarySearchFunc(processes, number, func(process taskProcess, number int) int {
			return process.number - number
		})
		hasOthers = hasOthers || !isFound
		return found
	}
	codec.MapSavedProcess = func(index int) int { return processes[index].number }
	b.log.GetReader(index).SetProgress(processes[index].progress)
	if packed := processes[index].packed; packed != nil {
		if err = b.restoreScan(ctx, index, codec, packed); hasOthers { // a socket that another script has passed
			return errOtherEvents
		}
	}
	if err == nil {
		err = b.extendProcess(ctx, index)
	}
	if err != nil {
		return err
	}
	scan := b.processes[index]
	if scan.records != nil {
		if result.packed = scan.encodeState(codec); result.packed == nil {
			return snapshot.ErrUnsupported
		}
	}
	result.progress = b.log.GetReader(index).GetProgress()
	result.secrets, err = scan.listSecrets(ctx)
	return err
}
