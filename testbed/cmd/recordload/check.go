package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"reprise/testbed/driver"
)

// checkReport describes what the stores hold. StoredBytes covers the whole run, and the rest this host's scripts.
type checkReport struct {
	AccessCount   int   `json:"access_count"`
	GapCount      int   `json:"gap_count"`
	StoredBytes   int64 `json:"stored_bytes"`
	ReplayedCount int   `json:"replayed_count"`
}

// checkRecording requires that the stores hold every access that the agent read, that a script
// without a gap has at least the accesses of its requests, and that a random sample replays.
func checkRecording(ctx context.Context, options *options, scripts []driver.Result, directory string, result *report) error {
	reader, check := driver.Client{Binary: options.recorder.Binary, Home: options.readerHome}, result.Check
	processes, err := sealRuns(ctx, reader, options, check)
	if err != nil {
		return err
	}
	hasGap := map[string]bool{}
	for _, process := range processes {
		if !strings.HasPrefix(process.Name, options.namePrefix) {
			continue
		}
		check.AccessCount, check.GapCount = check.AccessCount+process.AccessCount, check.GapCount+process.GapCount
		hasGap[process.Name] = process.GapCount != 0
		if minimum := 2 * options.workload.RequestCount; len(options.command) == 0 && process.GapCount == 0 && process.AccessCount < minimum {
			return fmt.Errorf("%s has %d accesses and no gap, expected at least %d", process.Name, process.AccessCount, minimum)
		}
	}
	if check.AccessCount != result.AccessCount {
		return fmt.Errorf("the stores hold %d accesses, and the agent read %d", check.AccessCount, result.AccessCount)
	}
	for index := range scripts {
		name := options.getScriptName(index)
		if !options.isSampled[index] || hasGap[name] {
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
