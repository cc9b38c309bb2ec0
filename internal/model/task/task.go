// Package task describes work that any machine of the fleet can do for a follower.
//
// A task is a pure function of its input and of the events that it lists. It may therefore run on another
// machine, on several at once, or again after a machine is lost. Without a Runner it runs in the calling process.
package task

import (
	"context"
	"fmt"
	"math"

	"reprise/internal/model/event"
)

// Handler computes the result of a task. log is nil unless Task.Log is set, and its process i is Task.Reads[i].
// A Handler does not modify input, and keeps no state between calls.
type Handler func(ctx context.Context, log event.Log, input []byte) ([]byte, error)

// Kind names a Handler in all processes of one build.
type Kind string

var handlers = map[Kind]Handler{}

// Register is called during the initialization of a package.
func Register(name string, handler Handler) Kind {
	if handlers[Kind(name)] != nil {
		panic(fmt.Sprintf("task kind %q is registered twice", name))
	}
	handlers[Kind(name)] = handler
	return Kind(name)
}

// NoAccess is the Read.FirstAccess of a process that a task only needs to see in its log.
const NoAccess = math.MaxUint64

// Read is the events of one process that a task reads.
type Read struct {
	// Process is an index into Task.Log.
	Process int
	// The task opens the process at FirstAccess or later, with event.SeekableLog unless that is at most 1.
	FirstAccess uint64
	// LastAccess, unless it is 0, is the last access that the task reads.
	LastAccess uint64
}

// Task is one call of a Handler. One that reads other events than those of Reads is repeated in the calling process.
type Task struct {
	Kind  Kind
	Input []byte
	// Log may be nil. It is the recording itself, and not a growing.Log.
	Log   event.Log
	Reads []Read
}

// Runner chooses the machine of each task. It is safe for concurrent use.
type Runner interface {
	// RunTask returns the result of RunLocally, on whichever machine is first. An error is that of a local call.
	RunTask(ctx context.Context, task *Task) ([]byte, error)
	// CountRemoteCores returns how many tasks other machines can run at one time.
	CountRemoteCores() int
}

type runnerKey struct{}

// WithRunner returns a context in which Run uses runner.
func WithRunner(ctx context.Context, runner Runner) context.Context {
	return context.WithValue(ctx, runnerKey{}, runner)
}

// GetRunner returns the Runner of ctx, or nil.
func GetRunner(ctx context.Context) Runner {
	runner, _ := ctx.Value(runnerKey{}).(Runner)
	return runner
}

// CountRemoteCores returns 0 if Run would run every task locally, so that a caller need not serialize its work.
func CountRemoteCores(ctx context.Context) int {
	if runner := GetRunner(ctx); runner != nil {
		return runner.CountRemoteCores()
	}
	return 0
}

// Run blocks until task has a result. The Runner of ctx queues the calls that exceed its cores.
func Run(ctx context.Context, task *Task) ([]byte, error) {
	if runner := GetRunner(ctx); runner != nil {
		return runner.RunTask(ctx, task)
	}
	return RunLocally(ctx, task)
}

// RunLocally calls the Handler of task.
func RunLocally(ctx context.Context, task *Task) ([]byte, error) {
	if task.Log == nil {
		return task.Kind.Call(ctx, nil, task.Input)
	}
	return task.Kind.Call(ctx, newSelection(task.Log, task.Reads), task.Input)
}

// Call calls the Handler of the kind.
func (k Kind) Call(ctx context.Context, log event.Log, input []byte) ([]byte, error) {
	if handlers[k] == nil {
		return nil, fmt.Errorf("task kind %q is unknown", k)
	}
	return handlers[k](ctx, log, input)
}
