// Command criticalpath prints the speed-up over one worker that a recording's graph allows.
//
//	criticalpath -cores 2 -access 7us -delay 800us RUN 4 16 64
//
// No replay on N workers is faster than max(critical path, work / (N * cores)), where each access
// is one unit of work and a hand-off is free. The allowed speed-up is the ratio of that time for
// one worker and for N. The other columns use the placement of `reprise replay --all-workers`: the
// most hand-offs between workers on any path, and the speed-up that remains if each takes -delay.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"

	"reprise/experiments/home"
	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/recording"
	"reprise/internal/replay/worker/placement"
)

var (
	coreCount    = flag.Int("cores", 2, "cores of one worker")
	accessTime   = flag.Duration("access", 7*time.Microsecond, "CPU time of one access on one worker")
	pattern      = flag.String("p", "*", "the scripts to replay")
	networkDelay = flag.Duration("delay", time.Millisecond, "one-way delay between two workers")
)

func main() {
	flag.Parse()
	if err := printBounds(context.Background(), flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "criticalpath:", err)
		os.Exit(1)
	}
}

func printBounds(ctx context.Context, arguments []string) error {
	if len(arguments) < 2 {
		return errors.New("expected RUN WORKER_COUNT")
	}
	opened, _, err := home.OpenRecording(ctx, arguments[0])
	if err != nil {
		return err
	}
	cacheDirectory, err := opened.GetCacheDirectory()
	if err != nil {
		return err
	}
	index, err := causal.Open(ctx, opened, causal.Options{CacheDirectory: cacheDirectory, Runs: opened.Runs, OpenPublished: opened.OpenPublishedFile})
	if err != nil {
		return err
	}
	return printTable(ctx, opened, index, arguments[1:])
}

func printTable(ctx context.Context, opened *recording.Recording, index *causal.Index, workerCounts []string) error {
	processes := opened.ListProcesses()
	selected, err := recording.SelectProcesses(processes, []string{*pattern})
	if err != nil {
		return err
	}
	gates, _, err := plan.SampleGates(ctx, index, selected, true, math.MaxInt)
	if err != nil {
		return err
	}
	var work time.Duration
	for _, process := range selected {
		work += time.Duration(processes[process].AccessCount) * *accessTime
	}
	path := placement.MeasureCriticalPath(gates, [][]int{selected}, placement.PathCosts{Access: *accessTime})
	getLeastTime := func(path time.Duration, workerCount int) float64 {
		return max(path.Seconds(), work.Seconds()/float64(workerCount**coreCount))
	}
	fmt.Printf("%d accesses, %d on the critical path: parallelism %.1f\n", work / *accessTime, path / *accessTime, work.Seconds()/path.Seconds())
	fmt.Println("workers  allowed  remote_hand_offs  allowed_with_delay")
	sequence := placement.NewSequence(processes, selected, index.CountEdgesTo)
	for _, text := range workerCounts {
		workerCount, err := strconv.Atoi(text)
		if err != nil || workerCount < 1 {
			return fmt.Errorf("invalid worker count %q", text)
		}
		shares := sequence.DivideScripts(workerCount)
		handOffCount := placement.MeasureCriticalPath(gates, shares, placement.PathCosts{RemoteHandOff: 1})
		delayedPath := placement.MeasureCriticalPath(gates, shares, placement.PathCosts{Access: *accessTime, RemoteHandOff: *networkDelay})
		fmt.Printf("%7d  %7.1f  %16d  %18.1f\n", workerCount, getLeastTime(path, 1)/getLeastTime(path, workerCount), handOffCount, getLeastTime(path, 1)/getLeastTime(delayedPath, workerCount))
	}
	return nil
}
