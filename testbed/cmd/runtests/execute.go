package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// shardTimeout makes a test binary print its goroutines and exit.
const shardTimeout = 30 * time.Minute

// maxThreadCount is the GOMAXPROCS of a shard, which shares the processors with others.
const maxThreadCount = 8

// event is a line of the output of test2json.
type event struct {
	Time                 time.Time
	Action, Test, Output string
}

// result is the outcome of a shard.
type result struct {
	*shard
	startTime, endTime   time.Time
	startTimes, endTimes processorTimes
	// processorSeconds omits the nodes of local clusters, which are not children of the shard.
	processorSeconds float64
	// testSeconds includes parallel subtests, and omits the wait in t.Parallel.
	testSeconds map[string]float64
	// failedTests and skippedTests also have subtests. failureOutput omits the output of tests that passed.
	failedTests   []string
	skippedTests  []string
	failureOutput string
	err           error
}

func (r *runner) getArguments(s *shard) []string {
	parallelCount := max(r.processorCount/4, 2)
	if s.tier == tierTiming {
		parallelCount = 1
	}
	arguments := []string{
		"-test.v=test2json", "-test.paniconexit0", "-test.run=^(" + strings.Join(s.testNames, "|") + ")$",
		fmt.Sprint("-test.timeout=", shardTimeout), fmt.Sprint("-test.parallel=", parallelCount),
		fmt.Sprint("-test.short=", r.isShort), fmt.Sprint("-test.cpu=", min(r.processorCount, maxThreadCount)),
	}
	if enablingFlag := idlePackageFlags[s.directory]; enablingFlag != "" {
		arguments = append(arguments, enablingFlag)
	}
	return arguments
}

func (r *runner) runShard(ctx context.Context, s *shard) *result {
	outcome := &result{shard: s, startTime: time.Now(), startTimes: readProcessorTimes()}
	events, err := r.captureEvents(ctx, outcome)
	outcome.endTime, outcome.endTimes = time.Now(), readProcessorTimes()
	outcome.err = errors.Join(err, outcome.addEvents(events))
	return outcome
}

// captureEvents sets outcome.processorSeconds. It returns an error if the test binary does not exit with 0.
func (r *runner) captureEvents(ctx context.Context, outcome *result) ([]event, error) {
	s := outcome.shard
	var output bytes.Buffer
	converter := exec.Command(r.converterPath, "-t")
	converter.Stdout, converter.Stderr = &output, os.Stderr
	input, _ := converter.StdinPipe() // it fails only after Start
	if err := converter.Start(); err != nil {
		return nil, err
	}
	killContext, cancel := context.WithTimeout(ctx, shardTimeout+time.Minute)
	defer cancel()
	command := exec.CommandContext(killContext, s.binaryPath, r.getArguments(s)...)
	// The wrapper gives the binary a pipe of its own, which WaitDelay closes if a descendant keeps it open.
	writer := &struct{ io.Writer }{input}
	command.Dir, command.Stdout, command.Stderr, command.WaitDelay = s.directory, writer, writer, time.Minute
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	err := errors.Join(command.Run(), input.Close(), converter.Wait())
	if state := command.ProcessState; state != nil {
		outcome.processorSeconds = (state.UserTime() + state.SystemTime()).Seconds()
	}
	var events []event
	for decoder := json.NewDecoder(&output); decoder.More(); {
		var e event
		if decodeErr := decoder.Decode(&e); decodeErr != nil {
			return events, errors.Join(err, decodeErr)
		}
		events = append(events, e)
	}
	return events, err
}

// addEvents returns an error unless each test of the shard has passed or was skipped.
func (r *result) addEvents(events []event) (err error) {
	r.testSeconds = map[string]float64{}
	startTimes, hasPassed := map[string]time.Time{}, map[string]bool{}
	for _, e := range events {
		switch {
		case e.Test == "":
		case e.Action == "run", e.Action == "cont":
			startTimes[e.Test] = e.Time
		case e.Action == "fail":
			r.failedTests = append(r.failedTests, e.Test)
		case e.Action == "pass", e.Action == "skip":
			if e.Action == "skip" {
				r.skippedTests = append(r.skippedTests, e.Test)
			}
			if hasPassed[e.Test] = true; !strings.Contains(e.Test, "/") {
				r.testSeconds[e.Test] = e.Time.Sub(startTimes[e.Test]).Seconds()
			}
		}
	}
	var output strings.Builder
	for _, e := range events {
		// The testing package cannot attribute a race report or a crash outside a test to the right one.
		if !strings.HasPrefix(e.Output, "=== ") && (!hasPassed[e.Test] || len(r.failedTests) == 0) {
			output.WriteString(e.Output)
		}
	}
	r.failureOutput = output.String()
	for _, name := range r.testNames {
		if !hasPassed[name] {
			err = errors.Join(err, fmt.Errorf("%s did not pass", name))
		}
	}
	return err
}
