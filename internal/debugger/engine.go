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
	if formatter.Reveal {
		return engine, nil
	}
	secrets, err := loadCached(ctx, engine, "secrets", 0, func(ctx context.Context, _ int) ([]string, error) {
		return listStartSecrets(ctx, log, engine.listProcessIndexes())
	})
	engine.Formatter.AddSecrets(secrets)
	return engine, err
}

func (e *Engine) listProcessIndexes() []int {
	processIndexes := make([]int, len(e.processes))
	for index := range processIndexes {
		processIndexes[index] = index
	}
	return processIndexes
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
