// Command runtests runs the tests of the given packages, by default all, in tiers. It divides each package into
// shards, which are processes, and starts the longest shard that remains whenever processors are idle.
// It runs in the repository's root, after 'make build'. docs/testing.md describes the tiers.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

type options struct {
	packagePatterns  []string
	testPattern      string
	tierNames        []string
	runCount         int
	isShort          bool
	updatesDurations bool
}

func main() {
	var o options
	flag.StringVar(&o.testPattern, "run", ".", "regular expression that selects top-level tests")
	tierNames := flag.String("tiers", "unit,binary,idle,timing", "comma-separated tiers to run")
	flag.IntVar(&o.runCount, "count", 1, "number of runs of each shard")
	flag.BoolVar(&o.isShort, "short", false, "run only the quick tests of unit and binary, without the race detector")
	flag.BoolVar(&o.updatesDurations, "update-durations", false, "write the measured durations to "+durationsPath)
	flag.Parse()
	o.tierNames = strings.Split(*tierNames, ",")
	if o.packagePatterns = flag.Args(); len(o.packagePatterns) == 0 {
		o.packagePatterns = []string{"./..."}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runTests(ctx, o)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "runtests:", err)
		os.Exit(1)
	}
}

// runner holds the state of one invocation.
type runner struct {
	options
	processorCount  int
	binaryDirectory string
	converterPath   string // of test2json
	durations       durationTable
	report          *report
	running         sync.WaitGroup // the shards
	runningCount    atomic.Int32
}

func runTests(ctx context.Context, o options) (err error) {
	for _, name := range o.tierNames {
		if !slices.Contains(allTiers, tier(name)) {
			return fmt.Errorf("unknown tier %q, expected one of %v", name, allTiers)
		}
	}
	r := &runner{options: o, processorCount: runtime.GOMAXPROCS(0), report: newReport(os.Stdout)}
	if r.durations, err = parseDurations(recordedDurations); err != nil {
		return err
	}
	if r.converterPath, err = runGo(ctx, nil, "tool", "-n", "test2json"); err != nil {
		return err
	}
	if r.binaryDirectory, err = os.MkdirTemp("", "reprise-tests-"); err != nil {
		return err
	}
	defer os.RemoveAll(r.binaryDirectory)
	// Some tests execute their own binary as another user.
	if err := errors.Join(os.Chmod(r.binaryDirectory, 0o755), setEnvironment()); err != nil {
		return err
	}
	err = r.runTiers(ctx)
	measured := formatDurations(r.report.testDurations)
	if o.updatesDurations && err == nil {
		err = os.WriteFile(durationsPath, []byte(measured), 0o644)
	}
	return errors.Join(err, ctx.Err(), r.report.printSummary(measured))
}

// setEnvironment sets the variables that all tests inherit.
func setEnvironment() error {
	const binaryVariable = "REPRISE_TEST_BINARY"
	// By default the race detector sleeps for 1 s at exit, and calls mmap for each allocation of 64 KiB.
	const raceOptions = "atexit_sleep_ms=0 clear_shadow_mmap_threshold=16777216 "
	binaryPath, pathErr := filepath.Abs(cmp.Or(os.Getenv(binaryVariable), "bin/reprise"))
	_, err := os.Stat(binaryPath)
	return errors.Join(pathErr, err,
		os.Setenv(binaryVariable, binaryPath), os.Setenv("GORACE", raceOptions+os.Getenv("GORACE")))
}

// runTiers runs the tiers unit and binary together, while the rest is compiled, then idle, and then timing.
func (r *runner) runTiers(ctx context.Context) error {
	packages, err := listPackages(ctx, r.packagePatterns)
	if err != nil {
		return err
	}
	shared, idle, timing := new(queue), new(queue), new(queue)
	queues := map[tier]*queue{tierUnit: shared, tierBinary: shared, tierIdle: idle, tierTiming: timing}
	var compilers errgroup.Group
	for _, batch := range groupPackages(packages, r.isShort) {
		compilers.Go(func() error {
			startTime := time.Now()
			shards, err := r.prepareShards(ctx, batch)
			r.report.printf("compiled %d packages in %.0f s (race detector: %t)\n",
				len(batch.packages), time.Since(startTime).Seconds(), batch.detectsRaces)
			for _, s := range shards {
				r.report.expectShard(s)
				queues[s.tier].push(s)
			}
			return err
		})
	}
	compiled := make(chan struct{})
	go func() {
		err = compilers.Wait()
		close(compiled)
	}()
	count := r.processorCount
	r.runQueue(ctx, shared, compiled, limits{minCount: max(count/4, 1), maxCount: max(count, 2), idleFraction: 0.15})
	r.runQueue(ctx, idle, compiled, limits{minCount: 1, maxCount: max(count/4, 1), idleFraction: 0.7})
	r.runQueue(ctx, timing, compiled, limits{minCount: 1, maxCount: 1})
	r.running.Wait()
	<-compiled
	return err
}
