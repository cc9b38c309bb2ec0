// Command bench measures the main job. Each repetition runs a load natively, runs
// it again under `reprise record`, seals the run, replays it twice with the
// key-value stores stopped, and checks every script's output.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"reprise/testbed/driver"
	"reprise/testbed/loadgen"
)

type options struct {
	workload          loadgen.Workload
	binary            string
	home              string
	repeatCount       int
	replayScriptCount int
}

func main() {
	var options options
	options.workload.RegisterFlags(flag.CommandLine)
	flag.StringVar(&options.binary, "reprise", "bin/reprise", "`path` of the reprise binary")
	flag.StringVar(&options.home, "home", "", "REPRISE_HOME `directory` of a running cluster, which keeps the recordings (default: a temporary local cluster)")
	flag.IntVar(&options.repeatCount, "repeats", 3, "number of repetitions")
	flag.IntVar(&options.replayScriptCount, "replay-scripts", -1, "number of scripts to replay; -1 is all, and 0 skips the replay")
	flag.Parse()
	if err := runBenchmark(options); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func runBenchmark(options options) (err error) {
	if options.repeatCount < 1 || options.replayScriptCount > options.workload.ProcessCount {
		return fmt.Errorf("-repeats (%d) must be positive, and -replay-scripts (%d) at most -processes (%d)",
			options.repeatCount, options.replayScriptCount, options.workload.ProcessCount)
	}
	if options.replayScriptCount < 0 {
		options.replayScriptCount = options.workload.ProcessCount
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	generator, err := loadgen.Build(ctx, options.workload)
	if err != nil {
		return err
	}
	defer generator.Close()
	client, err := connectToCluster(ctx, options)
	if err != nil {
		return err
	}
	if options.home == "" {
		defer func() { err = errors.Join(err, client.DeleteCluster(ctx)) }()
	}

	fmt.Printf("Workload: %+v; %d scripts replayed; %d CPUs\n", options.workload, options.replayScriptCount, runtime.NumCPU())
	benchmark := benchmark{client: client, generator: generator, directory: generator.Directory, replayScriptCount: options.replayScriptCount}
	var measurements []measurement
	for repetition := 1; repetition <= options.repeatCount; repetition++ {
		run := fmt.Sprintf("%s-%d", filepath.Base(generator.Directory), repetition)
		measurement, err := benchmark.measureMainJob(ctx, run)
		if err != nil {
			return fmt.Errorf("run %s: %w", run, err)
		}
		fmt.Printf("Run %s: %d accesses, no gap, every answer checked\n", run, measurement.recording.AccessCount)
		measurements = append(measurements, measurement)
	}
	return printSummary(os.Stdout, measurements)
}

func connectToCluster(ctx context.Context, options options) (driver.Client, error) {
	if options.home == "" {
		return driver.StartCluster(ctx, options.binary)
	}
	binary, binaryError := filepath.Abs(options.binary)
	home, homeError := filepath.Abs(options.home)
	return driver.Client{Binary: binary, Home: home}, errors.Join(binaryError, homeError)
}
