// Package debugger is the engine behind the inspection commands, the prompt and the web
// page. It answers questions about one recording, and leaves layout to its callers.
//
// Questions about requests and their order are answered from the causal index. Questions
// about payloads read the events of only the processes concerned. Text that the engine
// returns is masked and escaped unless its documentation says that it is raw.
package debugger

import (
	"context"
	"runtime"
	"slices"
	"strconv"
	"time"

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
	secrets, err := loadCached(engine, "secrets", func() ([]string, error) {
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
	return e.GetProcessName(processIndex) + ":" + strconv.FormatUint(accessNumber, 10)
}

// GetScriptIndex returns the index of the first process of the script that a process belongs to.
func (e *Engine) GetScriptIndex(processIndex int) int {
	for e.processes[processIndex].Parent != event.NoParent {
		processIndex = e.processes[processIndex].Parent
	}
	return processIndex
}

// sortByTime is a stable sort that moves each element once.
func sortByTime[T any](elements []T, getTime func(*T) time.Time) []T {
	keys := make([][2]int64, len(elements))
	for index := range elements {
		keys[index] = [2]int64{getTime(&elements[index]).UnixNano(), int64(index)}
	}
	slices.SortFunc(keys, func(first, second [2]int64) int { return slices.Compare(first[:], second[:]) })
	sorted := make([]T, len(elements))
	for index, key := range keys {
		sorted[index] = elements[key[1]]
	}
	return sorted
}

// mapInParallel calls compute for each input, usually a process index, and returns the results in order.
func mapInParallel[I, T any](ctx context.Context, inputs []I, compute func(context.Context, I) (T, error)) ([]T, error) {
	results := make([]T, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for position, input := range inputs {
		group.Go(func() (err error) {
			results[position], err = compute(ctx, input)
			return err
		})
	}
	return results, group.Wait()
}
