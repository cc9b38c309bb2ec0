package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"

	"reprise/testbed/driver"
	"reprise/testbed/loadgen"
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
	arguments := []string{"seal", options.run}
	if options.hasSeparateRuns {
		arguments = []string{"seal", options.namePrefix + options.run + ".all", "--runs", options.getRunName(options.namePrefix) + "*"}
	}
	recordings, err := driver.Query[driver.Recording](ctx, reader, arguments...)
	if err != nil {
		return err
	}
	check.StoredBytes = recordings[0].StoredBytes
	processes, err := driver.Query[driver.Process](ctx, reader, "ps", recordings[0].ID)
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
	for _, index := range rand.Perm(len(scripts)) {
		name := options.namePrefix + loadgen.GetScriptName(index)
		if check.ReplayedCount == options.replayCount || hasGap[name] {
			continue
		}
		// The sample checks the events, which need no inferred edge.
		replay, err := reader.Replay(ctx, options.getRunName(name), filepath.Join(directory, name), "--process", name, "--no-inferred")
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
