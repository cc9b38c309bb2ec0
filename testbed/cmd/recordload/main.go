// Command recordload records a load on one host of a running cluster and prints one JSON
// line with what it cost the host's agent. It then checks the saved counts and replays a sample.
//
// The scripts are those of package loadgen or, if there are arguments, copies of that command.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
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
}

// report is the command's output. Its rates are medians over one-second intervals.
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
	flag.Parse()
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
	directory, err := os.MkdirTemp("", "reprise-load-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	generator, err := loadgen.Build(ctx, options.workload, directory)
	if err != nil {
		return err
	}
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
	return checkRecording(ctx, options, scripts, directory, result)
}

func (o *options) getRunName(scriptName string) string {
	if o.hasSeparateRuns {
		return o.run + "-" + scriptName
	}
	return o.run
}

func (o *options) newRecordCommand(name string, script driver.Command) driver.Command {
	return o.recorder.NewRecordCommand(o.getRunName(o.namePrefix+name), o.namePrefix+name, script)
}

// runScripts returns the result of each script, by index.
func runScripts(ctx context.Context, options *options, generator *loadgen.Generator) ([]driver.Result, error) {
	if len(options.command) == 0 {
		result, err := generator.Run(ctx, options.newRecordCommand)
		return result.Scripts, err
	}
	results := make([]driver.Result, options.workload.ProcessCount)
	var scripts errgroup.Group
	for index := range results {
		scripts.Go(func() (err error) {
			results[index], err = options.newRecordCommand(loadgen.GetScriptName(index), driver.Command{Arguments: options.command}).RunSuccessfully(ctx)
			return err
		})
	}
	return results, scripts.Wait()
}
