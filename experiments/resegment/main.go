// Command resegment saves a recording again as another run, with the streams and segments that
// agents write at the typical rate: a stream for each script, and a few events in each segment.
//
// A recording with such segments takes an hour and a host for each script. This command
// makes one from real events that were recorded in minutes on one host. With -copies it
// fills the stores with small runs instead.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"reprise/experiments/home"
	"reprise/internal/model/event"
)

func main() {
	segmentLength := flag.Int("events", 10, "events per segment")
	copyCount := flag.Int("copies", 0, "save this many runs TARGET-NUMBER instead of the run TARGET")
	isChained := flag.Bool("chain", false, "chain the segments as an agent does; release 0.1.0 cannot read them")
	flag.Parse()
	if flag.NArg() != 2 || *segmentLength < 1 {
		fmt.Fprintln(os.Stderr, "usage: resegment [-events COUNT] [-copies COUNT] [-chain] SOURCE TARGET")
		os.Exit(2)
	}
	targets := []string{flag.Arg(1)}
	if *copyCount > 0 {
		targets = nil
		for number := range *copyCount {
			targets = append(targets, fmt.Sprintf("%s-%d", flag.Arg(1), number))
		}
	}
	if err := resegmentRun(context.Background(), flag.Arg(0), targets, *segmentLength, *isChained); err != nil {
		fmt.Fprintln(os.Stderr, "resegment:", err)
		os.Exit(1)
	}
}

func resegmentRun(ctx context.Context, source string, targets []string, segmentLength int, isChained bool) error {
	opened, client, err := home.OpenRecording(ctx, source)
	if err != nil {
		return err
	}
	defer client.Close()
	defer opened.Close()
	if summary := opened.GetSummary(); summary.GapCount > 0 {
		return fmt.Errorf("run %q has %d gaps, expected none", source, summary.GapCount)
	}
	var scripts []*event.Script
	processIndexes := map[*event.Script][]int{}
	for index, process := range opened.ListProcesses() {
		if processIndexes[process.Script] == nil {
			scripts = append(scripts, process.Script)
		}
		processIndexes[process.Script] = append(processIndexes[process.Script], index)
	}
	var segmentCount, byteCount atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, target := range targets {
		for index, script := range scripts {
			group.Go(func() error {
				copier := scriptCopier{client: client, log: opened, script: *script, segmentLength: segmentLength, hasClockSamples: index == 0, isChained: isChained}
				copier.script.Run = target
				end, err := copier.copyScript(ctx, processIndexes[script])
				segmentCount.Add(end.Length)
				byteCount.Add(end.Size)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("%d runs, %d streams, %d segments, %d bytes\n", len(targets), len(targets)*len(scripts), segmentCount.Load(), byteCount.Load())
	return nil
}
