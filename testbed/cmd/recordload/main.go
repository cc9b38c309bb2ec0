// Command recordload records a load on one host of a running cluster and prints one JSON
// line with what it cost the host's agent. It then checks the saved counts and replays a sample.
//
// The scripts are those of package loadgen or, if there are arguments, copies of that command.
// With -merge it combines the lines of several hosts instead.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/driver"
	"reprise/testbed/loadgen"
)

type options struct {
	workload        loadgen.Workload
	command         []string
	recorder        driver.Client
	readerHome      string
	metricsAddress  string
	run, namePrefix string
	hasSeparateRuns bool
	startTime       int64
	replayCount     int
	isVerbose       bool
	// isSampled says, by index, which scripts are replayed. They are a run of their own if hasSampleRun is set.
	isSampled    map[int]bool
	hasSampleRun bool
}

// report is the command's output.
type report struct {
	Run             string  `json:"run"`
	DurationSeconds float64 `json:"duration_seconds"`
	agentReport
	Check *checkReport `json:"check,omitempty"`
	Error string       `json:"error,omitempty"`
}

func main() {
	var options options
	options.workload.RegisterFlags(flag.CommandLine)
	flag.StringVar(&options.recorder.Binary, "reprise", "bin/reprise", "`path` of the reprise binary")
	flag.StringVar(&options.recorder.Home, "home", os.Getenv("REPRISE_HOME"), "REPRISE_HOME `directory` of this host's agent")
	flag.StringVar(&options.readerHome, "reader-home", os.Getenv("REPRISE_HOME"), "REPRISE_HOME `directory` for the check; empty skips the check")
	flag.StringVar(&options.metricsAddress, "metrics", "", "`address` of the agent's metrics (default: that of the local cluster)")
	flag.StringVar(&options.run, "run", fmt.Sprintf("load-%d", time.Now().UnixMilli()), "`name` of the run")
	flag.StringVar(&options.namePrefix, "name-prefix", "", "`prefix` of the scripts' names, for a run that several hosts share")
	flag.BoolVar(&options.hasSeparateRuns, "separate-runs", false, "record each script as the run RUN-SCRIPT")
	flag.Int64Var(&options.startTime, "start-time", 0, "Unix `time` at which the scripts start")
	flag.IntVar(&options.replayCount, "replays", 2, "number of scripts to replay")
	flag.BoolVar(&options.isVerbose, "verbose", false, "print each second's measurements on standard error")
	flag.BoolVar(&options.hasSampleRun, "sample-run", false, "record the scripts that are replayed as a run of their own, so that the check need not index a large run")
	isMerge := flag.Bool("merge", false, "read reports on standard input and print their combination")
	flag.Parse()
	if *isMerge {
		if err := mergeReports(os.Stdin, os.Stdout); err != nil {
			log.Fatal(err)
		}
		return
	}
	options.isSampled = map[int]bool{}
	for _, index := range rand.Perm(options.workload.ProcessCount) {
		options.isSampled[index] = len(options.isSampled) < options.replayCount
	}
	options.command = flag.Args()
	result := report{Run: options.run}
	err := measureLoad(&options, &result)
	if err != nil {
		result.Error = err.Error()
	}
	if errors.Join(err, json.NewEncoder(os.Stdout).Encode(result)) != nil {
		os.Exit(1)
	}
}

func measureLoad(options *options, result *report) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if options.recorder.Binary, err = filepath.Abs(options.recorder.Binary); err != nil {
		return err
	}
	if options.metricsAddress == "" {
		if options.metricsAddress, err = findMetricsAddress(ctx, options.recorder); err != nil {
			return err
		}
	}
	generator, err := loadgen.Build(ctx, options.workload)
	if err != nil {
		return err
	}
	defer generator.Close()
	time.Sleep(time.Until(time.Unix(options.startTime, 0)))

	monitor, err := startMonitor(ctx, options.metricsAddress, options.isVerbose)
	if err != nil {
		return err
	}
	startTime := time.Now()
	scripts, loadError := runScripts(ctx, options, generator)
	result.DurationSeconds = roundFigure(time.Since(startTime).Seconds())
	result.agentReport, err = monitor.finishReport(ctx)
	if err = errors.Join(loadError, err); err != nil || options.readerHome == "" {
		return err
	}
	result.Check = &checkReport{}
	return checkRecording(ctx, options, scripts, generator.Directory, result)
}

func (o *options) getScriptName(index int) string { return o.namePrefix + loadgen.GetScriptName(index) }

func (o *options) getRunName(index int) string {
	switch {
	case o.hasSeparateRuns:
		return o.run + "-" + o.getScriptName(index)
	case o.hasSampleRun && o.isSampled[index]:
		return o.run + "-" + o.namePrefix + "sample"
	default:
		return o.run
	}
}

func (o *options) newRecordCommand(index int, script driver.Command) driver.Command {
	return o.recorder.NewRecordCommand(o.getRunName(index), o.getScriptName(index), script)
}

// runScripts returns the result of each script, by index.
func runScripts(ctx context.Context, options *options, generator *loadgen.Generator) ([]driver.Result, error) {
	if len(options.command) == 0 {
		indexes := map[string]int{}
		for index := range options.workload.ProcessCount {
			indexes[loadgen.GetScriptName(index)] = index
		}
		result, err := generator.Run(ctx, func(name string, script driver.Command) driver.Command {
			return options.newRecordCommand(indexes[name], script)
		})
		return result.Scripts, err
	}
	results := make([]driver.Result, options.workload.ProcessCount)
	var scripts errgroup.Group
	for index := range results {
		scripts.Go(func() (err error) {
			results[index], err = options.newRecordCommand(index, driver.Command{Arguments: options.command}).RunSuccessfully(ctx)
			return err
		})
	}
	return results, scripts.Wait()
}
