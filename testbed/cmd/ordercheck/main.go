// Command ordercheck records random workloads against real services and scores the inferred edges
// against the true order. With directories as arguments, it scores the recordings that -keep left
// there instead. See docs/internals/order-check.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/ordercheck"
)

var (
	binary         = flag.String("binary", "bin/reprise", "the reprise binary to check")
	patterns       = flag.String("workloads", "*", "comma-separated globs of workload names")
	loads          = flag.String("loads", "idle,saturated", "comma-separated loads")
	kinds          = flag.String("kinds", "", "a regular expression that selects the kinds of operations (default: all)")
	firstSeed      = flag.Int("seed", 1, "the seed of the first recording")
	recordingCount = flag.Int("recordings", 1, "recordings of each workload and load")
	scriptCount    = flag.Int("scripts", 6, "scripts in each recording")
	operationCount = flag.Int("operations", 400, "operations of each script")
	keyCount       = flag.Int("keys", 100, "Zipf-distributed keys")
	jobCount       = flag.Int("jobs", 1, "recordings in progress at once")
	keepDirectory  = flag.String("keep", "", "keep each recording and its truth in a subdirectory of this one")
	isLive         = flag.Bool("live", false, "also replay each recording against fresh servers")
	isReversed     = flag.Bool("reverse", false, "reverse every inferred edge, to check the scorer")
	printsKinds    = flag.Bool("breakdown", false, "print the figures of each kind of statement")
	exampleLimit   = flag.Int("examples", 0, "print this many examples of each kind of wrong edge and missed ordering")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCheck(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "ordercheck:", err)
		os.Exit(1)
	}
}

func runCheck(ctx context.Context) error {
	binaryPath, err := filepath.Abs(*binary)
	if err != nil {
		return err
	}
	scorer := &ordercheck.Scorer{Binary: binaryPath, IsLive: *isLive, IsReversed: *isReversed, ExampleLimit: *exampleLimit}
	var jobs []func() error
	for _, directory := range flag.Args() {
		jobs = append(jobs, func() error { return scorer.ScoreDirectory(ctx, directory) })
	}
	if len(jobs) == 0 {
		plans, err := listPlans()
		if err != nil {
			return err
		}
		for _, plan := range plans {
			jobs = append(jobs, func() error { return runPlan(ctx, scorer, plan) })
		}
	}
	var group errgroup.Group
	group.SetLimit(max(1, *jobCount))
	failures := make([]error, len(jobs))
	for index, job := range jobs {
		group.Go(func() error {
			if ctx.Err() == nil {
				failures[index] = job()
			}
			return ctx.Err()
		})
	}
	err = group.Wait()

	slices.SortFunc(scorer.Scores, func(a, b *ordercheck.Score) int { return strings.Compare(a.Workload+" "+a.Load, b.Workload+" "+b.Load) })
	for _, score := range scorer.Scores {
		score.PrintExamples(os.Stdout)
		if *printsKinds {
			score.PrintKinds(os.Stdout)
		}
	}
	ordercheck.PrintSummary(os.Stdout, scorer.Scores)
	return errors.Join(append(failures, err)...)
}

func listPlans() ([]ordercheck.Plan, error) {
	workloads, err := ordercheck.SelectWorkloads(*patterns)
	var plans []ordercheck.Plan
	for _, workload := range workloads {
		for load := range strings.SplitSeq(*loads, ",") {
			if _, isKnown := ordercheck.MeanPauses[load]; !isKnown {
				return nil, fmt.Errorf("load is %q, expected idle or saturated", load)
			}
			for index := range *recordingCount {
				plans = append(plans, ordercheck.Plan{
					Workload: workload, Load: load, Seed: *firstSeed + index, Kinds: *kinds,
					ScriptCount: *scriptCount, OperationCount: *operationCount, KeyCount: *keyCount,
				})
			}
		}
	}
	return plans, err
}

func runPlan(ctx context.Context, scorer *ordercheck.Scorer, plan ordercheck.Plan) error {
	parent := *keepDirectory
	if parent == "" {
		var err error
		if parent, err = os.MkdirTemp("", "reprise-ordercheck-"); err != nil {
			return err
		}
		defer os.RemoveAll(parent)
	}
	name := fmt.Sprintf("%s-%s-%d", plan.Workload.Name, plan.Load, plan.Seed)
	directory := filepath.Join(parent, name)
	err := ordercheck.Record(ctx, scorer.Binary, plan, directory)
	if err == nil {
		err = scorer.ScoreDirectory(ctx, directory)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
