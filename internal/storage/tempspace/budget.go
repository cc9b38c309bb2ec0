// Package tempspace limits the cache and temporary files of the tasks that run beside a store, such as the build of an index.
//
// Together they may take half of the space that the store could otherwise fill with saved data. The limit thus falls as
// saves arrive, and reaches zero before a save is refused. The files are measured from outside, so the limit also
// holds for a task that knows nothing of it. The task with the most is canceled, and not started again until it would get further.
package tempspace

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// checkInterval bounds what a task can write beyond the limit, which is half of the available space.
	checkInterval = 100 * time.Millisecond
	// retryFactor is how many times its size at cancellation a task must be able to reach before it starts again.
	retryFactor = 2
)

// ErrExceeded is the error of a task that was canceled or not started for lack of space.
var ErrExceeded = errors.New("temporary files exceed their budget")

// Budget watches the tasks of one directory. It is safe for concurrent use. A nil Budget has no limit.
type Budget struct {
	directory string
	// getAvailableBytes returns how much more the store can save, given the size of the temporary files.
	getAvailableBytes func(usedBytes uint64) uint64
	usedBytes         atomic.Uint64

	mutex sync.Mutex
	tasks map[*Task]bool
	// canceledSizes has, by name, the size of the files of each task that was canceled.
	canceledSizes map[string]uint64
	needsCleanup  bool
}

// Task is a running user of a Budget.
type Task struct {
	name       string
	cancel     context.CancelCauseFunc
	processID  atomic.Int64
	isCanceled bool // protected by Budget.mutex
}

// SetProcess says which child process does the task, so that its unlinked files count. Any other task has only the files in the directory.
func (t *Task) SetProcess(processID int) { t.processID.Store(int64(processID)) }

// NewBudget returns the budget of directory, which it may empty. The caller must then call Run.
func NewBudget(directory string, getAvailableBytes func(usedBytes uint64) uint64) *Budget {
	return &Budget{
		directory: directory, getAvailableBytes: getAvailableBytes, tasks: map[*Task]bool{}, canceledSizes: map[string]uint64{},
	}
}

// GetUsedBytes returns the latest measurement.
func (b *Budget) GetUsedBytes() uint64 { return b.usedBytes.Load() }

// CanStart reports whether RunTask would start the named task now.
func (b *Budget) CanStart(name string) bool {
	if b == nil {
		return true
	}
	usedBytes := b.usedBytes.Load()
	availableBytes := b.getAvailableBytes(usedBytes)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return availableBytes > usedBytes+2*retryFactor*b.canceledSizes[name] // each byte also lowers availableBytes
}

// RunTask calls run with a context that ends if the task has to give up its files. The error then matches ErrExceeded.
func (b *Budget) RunTask(ctx context.Context, name string, run func(context.Context, *Task) error) error {
	if !b.CanStart(name) {
		return fmt.Errorf("%s is not started: %w", name, ErrExceeded)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	task := &Task{name: name, cancel: cancel}
	if b != nil {
		b.addTask(task)
		defer b.removeTask(task)
	}
	err := run(ctx, task)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrExceeded) {
		return cause
	}
	return err
}

func (b *Budget) addTask(task *Task) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tasks[task] = true
	delete(b.canceledSizes, task.name)
}

func (b *Budget) removeTask(task *Task) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if delete(b.tasks, task); len(b.tasks) > 0 {
		return
	}
	if b.usedBytes.Store(0); b.needsCleanup { // a killed process leaves its named files
		entries, _ := os.ReadDir(b.directory)
		for _, entry := range entries {
			_ = os.RemoveAll(filepath.Join(b.directory, entry.Name())) // the next measurement counts what is left
		}
		b.needsCleanup = false
	}
}

// Run enforces the budget until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	for ticks := time.Tick(checkInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			b.enforceLimit()
		}
	}
}

func (b *Budget) listTasks() (tasks []*Task) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for task := range b.tasks {
		tasks = append(tasks, task)
	}
	return tasks
}

// enforceLimit cancels the largest task, unless the files of those that are already canceled make up the excess.
func (b *Budget) enforceLimit() {
	tasks := b.listTasks()
	if len(tasks) == 0 {
		return
	}
	sizes, usedBytes := measureTasks(b.directory, tasks)
	availableBytes := b.getAvailableBytes(usedBytes)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.tasks) > 0 {
		b.usedBytes.Store(usedBytes)
	}
	var largest *Task
	var releasedBytes uint64
	for _, task := range tasks {
		if task.isCanceled || !b.tasks[task] {
			releasedBytes += sizes[task]
		} else if largest == nil || sizes[task] > sizes[largest] {
			largest = task
		}
	}
	if limit := (availableBytes + usedBytes) / 2; largest != nil && usedBytes > limit+releasedBytes {
		largest.isCanceled, b.canceledSizes[largest.name], b.needsCleanup = true, sizes[largest], true
		largest.cancel(fmt.Errorf("%s is canceled with %d bytes: %w of %d bytes, half of the store's free space",
			largest.name, sizes[largest], ErrExceeded, limit))
	}
}
