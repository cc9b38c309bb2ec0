package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"reprise/testbed/driver"
	"reprise/testbed/loadgen"
)

// checkReport describes what the stores hold. StoredBytes covers the whole run, and the rest this host's scripts.
type checkReport struct {
	AccessCount int `json:"access_count"`
	// CountedAccessCount is what the scripts of the C generator made by their own count, without refused ones.
	CountedAccessCount int   `json:"counted_access_count,omitempty"`
	GapCount           int   `json:"gap_count"`
	StoredBytes        int64 `json:"stored_bytes"`
	ReplayedCount      int   `json:"replayed_count"`
}

// checkRecording requires that the stores hold every access that the agent read and that the
// scripts counted, except for those in gaps, and that a random sample replays.
func checkRecording(ctx context.Context, options *options, scripts []driver.Result, directory string, result *report) error {
	reader, check := driver.Client{Binary: options.recorder.Binary, Home: options.readerHome}, result.Check
	listed, err := sealRuns(ctx, reader, options, check)
	if err != nil {
		return err
	}
	processes := map[string]driver.Process{}
	for _, process := range listed {
		if strings.HasPrefix(process.Name, options.namePrefix) {
			check.AccessCount, check.GapCount = check.AccessCount+process.AccessCount, check.GapCount+process.GapCount
			processes[process.Name] = process
		}
	}
	if check.AccessCount != result.AccessCount {
		return fmt.Errorf("the stores hold %d accesses, and the agent read %d", check.AccessCount, result.AccessCount)
	}
	if len(options.command) == 0 && !options.workload.IsPython {
		fixedCount, err := measureFixedAccessCount(ctx, reader, options)
		if err != nil {
			return fmt.Errorf("reference script: %w", err)
		}
		if check.CountedAccessCount, err = checkOwnCounts(options, scripts, processes, fixedCount, result.DroppedAccessCount); err != nil {
			return err
		}
	}
	for index := range scripts {
		name := options.getScriptName(index)
		if !options.isSampled[index] || processes[name].GapCount != 0 {
			continue
		}
		// The sample checks the events, which need no inferred edge.
		replay, err := reader.Replay(ctx, options.getRunName(index), filepath.Join(directory, name), "--process", name, "--no-inferred")
		if err == nil {
			err = replay.CheckScript(name, scripts[index])
		}
		if err != nil {
			return err
		}
		check.ReplayedCount++
	}
	return nil
}

// checkOwnCounts compares the stores with each script's own count plus fixedCount, and returns the sum of those.
func checkOwnCounts(options *options, scripts []driver.Result, processes map[string]driver.Process, fixedCount, droppedCount int) (total int, err error) {
	storedCount := 0
	for index, script := range scripts {
		name := options.getScriptName(index)
		callCount, err := loadgen.ParseCallCount(script)
		process, exists := processes[name]
		switch expected := fixedCount + callCount; {
		case err != nil || !exists:
			return 0, errors.Join(fmt.Errorf("%s has no count, or is not in the run", name), err)
		case process.GapCount == 0 && process.AccessCount != expected:
			return 0, fmt.Errorf("the stores hold %d accesses of %s and no gap, but it made %d", process.AccessCount, name, expected)
		case process.AccessCount != 0: // a refused script has none
			total, storedCount = total+expected, storedCount+process.AccessCount
		}
	}
	if storedCount+droppedCount != total {
		return 0, fmt.Errorf("the stores hold %d accesses and the gaps %d, but the scripts made %d", storedCount, droppedCount, total)
	}
	return total, nil
}

// measureFixedAccessCount records a script of one request, and returns the accesses that it does not count:
// those of the dynamic loader, of its connections and of its exit.
func measureFixedAccessCount(ctx context.Context, reader driver.Client, load *options) (int, error) {
	reference := *load
	reference.run, reference.hasSeparateRuns, reference.hasSampleRun = "reference-"+load.namePrefix+load.run, false, false
	reference.workload.ProcessCount, reference.workload.RequestCount, reference.workload.HasFailure = 1, 1, false
	generator, err := loadgen.Build(ctx, reference.workload)
	if err != nil {
		return 0, err
	}
	defer generator.Close()
	monitor, err := startMonitor(ctx, load.metricsAddress, false)
	if err != nil {
		return 0, err
	}
	scripts, runError := runScripts(ctx, &reference, generator)
	if _, err := monitor.finishReport(ctx); errors.Join(runError, err) != nil { // the reader cannot flush another home's agent
		return 0, errors.Join(runError, err)
	}
	processes, err := sealRuns(ctx, reader, &reference, &checkReport{})
	if err != nil || len(processes) != 1 || processes[0].GapCount != 0 {
		return 0, errors.Join(fmt.Errorf("its run has %+v, expected one process without a gap", processes), err)
	}
	callCount, err := loadgen.ParseCallCount(scripts[0])
	return processes[0].AccessCount - callCount, err
}

// sealRuns seals the runs of this host's scripts and returns all their processes.
func sealRuns(ctx context.Context, reader driver.Client, options *options, check *checkReport) (processes []driver.Process, err error) {
	selections := [][]string{{"seal", options.namePrefix + options.run + ".all", "--runs", options.run + "-" + options.namePrefix + "*"}}
	if !options.hasSeparateRuns {
		selections = nil
		isListed := map[string]bool{}
		for index := range options.workload.ProcessCount {
			if run := options.getRunName(index); !isListed[run] {
				isListed[run], selections = true, append(selections, []string{"seal", run})
			}
		}
	}
	for _, arguments := range selections {
		recordings, err := driver.Query[driver.Recording](ctx, reader, arguments...)
		if err != nil {
			return nil, err
		}
		check.StoredBytes += recordings[0].StoredBytes
		listed, err := driver.Query[driver.Process](ctx, reader, "ps", recordings[0].ID)
		if err != nil {
			return nil, err
		}
		processes = append(processes, listed...)
	}
	return processes, nil
}
