// Package inspect reads one recording for the inspection commands, the prompt and the web page.
// An Engine presents the accesses of a process as records, and an Analyzer adds its decoded
// requests and edges. Packages timeline, player and explain build on them, in that order.
//
// Text that these packages return is masked and escaped unless its documentation says that it is raw.
package inspect

import (
	"context"
	"slices"
	"strconv"
	"time"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// Engine inspects one recording. It is safe for concurrent use.
type Engine struct {
	// Formatter masks the secrets that the recording holds; see secrets.go.
	Formatter display.Formatter
	// Secrets are in the order of the processes. They are not listed if Formatter reveals them.
	Secrets []Secret
	// sourceSecrets are those of the recordings of which Log has only some scripts.
	sourceSecrets []Secret

	Log       event.Log
	Processes []event.Process
	source    *access.Source
	sshSource *traffic.SSHSource
	// openReader returns a transient reader that starts before neededAccess. It is nil except in the result of SkipEarlierRecords.
	openReader func(ctx context.Context, processIndex int, neededAccess uint64) (*access.Reader, error)

	mappedSecrets *mappedFileSearch[[]string]

	// ClockSkews holds, by boot ID, what AlignClocks has added to the times of each host whose clock differed.
	ClockSkews    map[string]time.Duration
	alignedClocks map[string]*access.Clock
}

// NewEngine returns an engine that formats recorded data as formatter does.
func NewEngine(ctx context.Context, log event.Log, formatter display.Formatter) (*Engine, error) {
	engine := newEngine(log)
	if engine.Formatter = formatter; formatter.Reveal {
		return engine, nil
	}
	return engine, engine.learnSecrets(ctx)
}

func newEngine(log event.Log) *Engine {
	source := access.NewSource(log)
	mappedSecrets := &mappedFileSearch[[]string]{log: log, search: listMappedSecrets}
	return &Engine{Log: log, Processes: log.ListProcesses(), source: source, sshSource: traffic.NewSSHSource(source), mappedSecrets: mappedSecrets}
}

// ListProcessIndexes returns the index of every process.
func (e *Engine) ListProcessIndexes() []int {
	processIndexes := make([]int, len(e.Processes))
	for index := range processIndexes {
		processIndexes[index] = index
	}
	return processIndexes
}

// GetProcessName returns the escaped name of a process.
func (e *Engine) GetProcessName(processIndex int) string {
	return display.Escape(e.Processes[processIndex].Name)
}

// FormatAccess returns PROCESS:NUMBER.
func (e *Engine) FormatAccess(processIndex int, accessNumber uint64) string {
	return e.GetProcessName(processIndex) + ":" + strconv.FormatUint(accessNumber, 10)
}

// GetScriptIndex returns the index of the first process of the script that a process belongs to.
func (e *Engine) GetScriptIndex(processIndex int) int {
	for e.Processes[processIndex].Parent != event.NoParent {
		processIndex = e.Processes[processIndex].Parent
	}
	return processIndex
}

// SortByTime is a stable sort that moves each element once. It calls getTime once for each element, in order.
func SortByTime[T any](elements []T, getTime func(*T) time.Time) []T {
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
