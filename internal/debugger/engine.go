// Package debugger is the engine behind the inspection commands, the prompt and the web
// page. It answers questions about one recording, and leaves layout to its callers.
//
// Questions about requests and their order are answered from the causal index. Questions
// about payloads read the events of only the processes concerned. Text that the engine
// returns is masked and escaped unless its documentation says that it is raw.
package debugger

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"reprise/internal/access"
	"reprise/internal/display"
	"reprise/internal/event"
)

// Engine inspects one recording. It is safe for concurrent use.
type Engine struct {
	// Formatter masks the secrets that the recorded commands and environments hold.
	Formatter display.Formatter

	log       event.Log
	processes []event.Process
	source    *access.Source
}

// NewEngine returns an engine that formats recorded data as formatter does.
func NewEngine(ctx context.Context, log event.Log, formatter display.Formatter) (*Engine, error) {
	engine := &Engine{Formatter: formatter, log: log, processes: log.ListProcesses(), source: access.NewSource(log)}
	processIndexes := make([]int, len(engine.processes))
	for index := range processIndexes {
		processIndexes[index] = index
	}
	return engine, engine.collectSecrets(ctx, processIndexes)
}

// AddRecordedSecrets makes formatter mask the secrets with which the processes were started.
func AddRecordedSecrets(ctx context.Context, formatter *display.Formatter, log event.Log, processIndexes []int) error {
	engine := &Engine{Formatter: *formatter, log: log, processes: log.ListProcesses(), source: access.NewSource(log)}
	err := engine.collectSecrets(ctx, processIndexes)
	*formatter = engine.Formatter
	return err
}

// ListProcesses returns the processes of the recording.
func (e *Engine) ListProcesses() []event.Process { return e.processes }

// GetProcessName returns the escaped name of a process.
func (e *Engine) GetProcessName(processIndex int) string {
	return display.Escape(e.processes[processIndex].Name)
}

// FormatAccess returns PROCESS:NUMBER.
func (e *Engine) FormatAccess(processIndex int, accessNumber uint64) string {
	return fmt.Sprintf("%s:%d", e.GetProcessName(processIndex), accessNumber)
}

// GetScriptIndex returns the index of the first process of the script that a process belongs to.
func (e *Engine) GetScriptIndex(processIndex int) int {
	for e.processes[processIndex].Parent != event.NoParent {
		processIndex = e.processes[processIndex].Parent
	}
	return processIndex
}

// collectSecrets gives the formatter the secrets with which each script was started, so
// that they are also masked in protocols that no pattern recognizes.
func (e *Engine) collectSecrets(ctx context.Context, processIndexes []int) error {
	if e.Formatter.Reveal {
		return nil
	}
	var scriptIndexes []int
	for _, index := range processIndexes {
		e.Formatter.AddArgvSecrets(e.processes[index].Argv)
		if e.processes[index].Parent == event.NoParent {
			scriptIndexes = append(scriptIndexes, index)
		}
	}
	environments, err := mapProcesses(ctx, scriptIndexes, e.readEnvironment)
	for _, environment := range environments {
		e.Formatter.AddEnvironmentSecrets(environment)
	}
	return err
}

// readEnvironment returns the environment of a script's first access, which is its execve.
func (e *Engine) readEnvironment(ctx context.Context, scriptIndex int) (environment []string, err error) {
	err = e.visitRecords(ctx, scriptIndex, func(record *Record) (bool, error) {
		if record.Access == nil {
			return true, nil
		}
		for role, content := range record.Access.Entry.Buffers.All() {
			if role == event.RoleEnvironment {
				environment = append(environment, string(content))
			}
		}
		return false, nil
	})
	return environment, err
}

// mapProcesses calls compute for each process, in parallel, and returns the results in order.
func mapProcesses[T any](ctx context.Context, processIndexes []int, compute func(context.Context, int) (T, error)) ([]T, error) {
	results := make([]T, len(processIndexes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for position, processIndex := range processIndexes {
		group.Go(func() (err error) {
			results[position], err = compute(ctx, processIndex)
			return err
		})
	}
	return results, group.Wait()
}
