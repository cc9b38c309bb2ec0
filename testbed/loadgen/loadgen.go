// Package loadgen runs the benchmark's load: many processes of one small,
// dynamically linked C program, whose cost is almost all system calls.
//
// Each process sends 70% GET, 20% SET and 10% INCR to a key-value store, one at a
// time or pipelined, with Zipf-distributed keys (exponent 1) and a new random seed. A request
// is two accesses. The processes also form a ring of TCP connections.
//
// Every answer is checked. A value carries a hash of its key, counters must grow,
// ring messages must arrive in sequence, and at the end the stores' counters must
// add up to the INCR requests sent. Each process prints a checksum of all its
// replies, so identical output means that a replay served identical replies.
package loadgen

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/driver"
)

const (
	accessesPerRequest = 2
	maxPipelineDepth   = 256 // MAX_PIPELINE_DEPTH in loadgen.c
)

//go:embed source/loadgen.c
var source []byte

//go:embed source/loadgen.py
var pythonSource []byte

// Workload describes a load. RegisterFlags documents each field.
type Workload struct {
	ProcessCount  int
	RequestCount  int
	KeyCount      int
	AccessRate    int
	AccessCPU     time.Duration
	PeerInterval  int
	StoreCount    int
	PipelineDepth int
	HasFailure    bool
	IsPython      bool
}

// RegisterFlags binds every field of w to a command-line flag.
func (w *Workload) RegisterFlags(flags *flag.FlagSet) {
	flags.IntVar(&w.ProcessCount, "processes", 16, "number of scripts")
	flags.IntVar(&w.RequestCount, "requests", 50000, "requests per script")
	flags.IntVar(&w.KeyCount, "keys", 10000, "number of distinct keys")
	flags.IntVar(&w.AccessRate, "rate", 0, "sends and receives per second of each script; 0 disables pacing")
	flags.DurationVar(&w.AccessCPU, "cpu", 0, "CPU time that a script consumes per send or receive")
	flags.IntVar(&w.PeerInterval, "peer-interval", 20, "requests per script-to-script message; 0 disables the messages")
	flags.IntVar(&w.StoreCount, "kvstores", 1, "number of key-value stores; each script uses one")
	flags.IntVar(&w.PipelineDepth, "pipeline", 1, "requests that a script sends before it reads their replies; each keeps its own send and receive")
	flags.BoolVar(&w.IsPython, "python", false, "run the same load in Python; -cpu and -pipeline are ignored")
	flags.BoolVar(&w.HasFailure, "fail", false, "make the first script exit with 1, because of a late write by the second")
}

func (w *Workload) validate() error {
	if min(w.ProcessCount, w.RequestCount, w.KeyCount, w.StoreCount) < 1 {
		return fmt.Errorf("processes (%d), requests (%d), keys (%d) and kvstores (%d) must be positive", w.ProcessCount, w.RequestCount, w.KeyCount, w.StoreCount)
	}
	if w.HasFailure && w.ProcessCount < 2 {
		return fmt.Errorf("fail needs 2 or more processes, got %d", w.ProcessCount)
	}
	if w.PipelineDepth < 0 || w.PipelineDepth > maxPipelineDepth {
		return fmt.Errorf("pipeline (%d) must be at most %d", w.PipelineDepth, maxPipelineDepth)
	}
	if min(w.AccessRate, w.PeerInterval) < 0 || w.AccessCPU < 0 {
		return fmt.Errorf("rate (%d), peer-interval (%d) and cpu (%v) must not be negative", w.AccessRate, w.PeerInterval, w.AccessCPU)
	}
	return nil
}

// Generator is a compiled and calibrated load.
type Generator struct {
	// Directory is a temporary directory that holds the program. The caller may add files.
	Directory string

	workload           Workload
	program            []string
	workIterationCount int
}

// Build compiles the load generator. The caller must call Close.
func Build(ctx context.Context, workload Workload) (*Generator, error) {
	if err := workload.validate(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "reprise-load-")
	if err != nil {
		return nil, err
	}
	g := &Generator{Directory: directory, workload: workload}
	if err := g.writeProgram(ctx); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

// Close removes Directory.
func (g *Generator) Close() { _ = os.RemoveAll(g.Directory) }

func (g *Generator) writeProgram(ctx context.Context) error {
	binary := filepath.Join(g.Directory, "loadgen")
	if g.workload.IsPython {
		g.program = []string{"python3", binary + ".py"}
		return os.WriteFile(binary+".py", pythonSource, 0o644)
	}
	if err := os.WriteFile(binary+".c", source, 0o644); err != nil {
		return err
	}
	compile := driver.Command{Arguments: []string{"gcc", "-O2", "-Wall", "-Wextra", "-Werror", "-o", binary, binary + ".c"}}
	if _, err := compile.RunSuccessfully(ctx); err != nil {
		return err
	}
	calibration, err := driver.Command{Arguments: []string{binary, "calibrate"}}.RunSuccessfully(ctx)
	if err != nil {
		return err
	}
	iterationsPerSecond, err := strconv.ParseFloat(strings.TrimSpace(calibration.Stdout), 64)
	g.program, g.workIterationCount = []string{binary}, int(iterationsPerSecond*g.workload.AccessCPU.Seconds())
	return err
}

// GetScriptName returns the name of the script with the given index, from 0.
func GetScriptName(index int) string { return fmt.Sprintf("load-%04d", index) }

// ParseCallCount returns how many sends, receives and sleeps a script counted. The Python scripts count none.
func ParseCallCount(script driver.Result) (callCount int, err error) {
	var ignored string
	_, err = fmt.Sscan(script.Stdout, &ignored, &ignored, &ignored, &callCount)
	return callCount, err
}

// Result is one execution of the load.
type Result struct {
	Scripts []driver.Result // by index
	// LoopDuration is the mean duration of a script's request loop, without its start.
	LoopDuration time.Duration
	// StartTime precedes the first script's start, and EndTime follows the last one's exit.
	StartTime, EndTime time.Time
}

// Run executes the load against new key-value stores, checks it and stops the
// stores. wrap may change each script's command, for example to record it.
func (g *Generator) Run(ctx context.Context, wrap func(name string, script driver.Command) driver.Command) (result Result, err error) {
	stores, err := startStores(g.workload.StoreCount)
	defer func() { err = errors.Join(err, stores.close()) }()
	if err == nil && g.workload.PipelineDepth > 1 && !g.workload.IsPython {
		err = g.populateStores(ctx, stores)
	}
	if err != nil {
		return result, err
	}
	result = Result{Scripts: make([]driver.Result, g.workload.ProcessCount), StartTime: time.Now()}
	group, groupContext := errgroup.WithContext(ctx)
	for index := range result.Scripts {
		group.Go(func() (err error) {
			command := wrap(GetScriptName(index), g.newCommand(index, stores))
			if index == 0 && g.workload.HasFailure {
				result.Scripts[index], err = command.Run(groupContext)
			} else {
				result.Scripts[index], err = command.RunSuccessfully(groupContext)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return result, err
	}
	result.EndTime = time.Now()

	expectedTotal := 0
	for index, script := range result.Scripts {
		var loopDuration time.Duration
		var incrementCount int
		if _, err := fmt.Sscan(script.Stdout, &loopDuration, &incrementCount); err != nil {
			return result, fmt.Errorf("%s printed %q: %w", GetScriptName(index), script.Stdout, err)
		}
		result.LoopDuration += loopDuration / time.Duration(len(result.Scripts))
		expectedTotal += incrementCount
	}
	total, err := stores.sumCounters(g.workload.KeyCount)
	if err == nil && total != expectedTotal {
		err = fmt.Errorf("the stores' counters add up to %d, expected %d", total, expectedTotal)
	}
	return result, err
}

// populateStores gives every key a value, so that a pipelining script knows the size of each reply.
func (g *Generator) populateStores(ctx context.Context, stores storeSet) error {
	var group errgroup.Group
	for index := range stores {
		group.Go(func() error {
			arguments := []string{g.program[0], "populate", strconv.Itoa(stores.getPort(index)), strconv.Itoa(g.workload.KeyCount)}
			_, err := driver.Command{Arguments: arguments}.RunSuccessfully(ctx)
			return err
		})
	}
	return group.Wait()
}

func (g *Generator) newCommand(index int, stores storeSet) driver.Command {
	workload := g.workload
	requestInterval, leaseRequest := 0, 0
	if workload.HasFailure {
		leaseRequest = workload.RequestCount - workload.RequestCount/100
	}
	if workload.AccessRate > 0 {
		requestInterval = accessesPerRequest * int(time.Second) / workload.AccessRate
	}
	arguments := slices.Clone(g.program)
	for _, option := range []int{
		index, workload.ProcessCount, workload.RequestCount, workload.KeyCount, requestInterval,
		g.workIterationCount, workload.PeerInterval, stores.getPort(0), stores.getPort(index % len(stores)), leaseRequest,
		max(workload.PipelineDepth, 1),
	} {
		arguments = append(arguments, strconv.Itoa(option))
	}
	return driver.Command{Arguments: arguments}
}
