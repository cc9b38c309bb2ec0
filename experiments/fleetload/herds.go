package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// A herd is one start on each host, within herdDuration, at each full minute.
const herdInterval, herdDuration = time.Minute, time.Second

// refusalStatus is the exit status of 'reprise record --required' for a script that it cannot record.
const refusalStatus = 125

// startRecord is what the launcher of one real script has seen.
type startRecord struct {
	Host                 string
	DueTime, EndTime     time.Time
	IsHerd               bool
	ExitStatus           int
	Label, Output, Error string
}

func getMachineLabel() string { return fmt.Sprint("machine=", *firstHost) }

func (f *fleet) getStartLogPath() string { return filepath.Join(f.root, "starts.jsonl") }

// runHerds needs the agents of 'hosts'. It appends each start to the log that checkStarts reads.
func runHerds(_ context.Context, f *fleet) {
	output := requireValue(os.OpenFile(f.getStartLogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer output.Close()
	devicePort, stopPeers := f.servePeers()
	defer stopPeers()
	var starts sync.WaitGroup
	scheduleStart := func(hostIndex int, dueTime time.Time, isHerd bool) {
		starts.Go(func() {
			time.Sleep(time.Until(dueTime))
			record := f.runJob(startRecord{Host: getHostName(hostIndex), DueTime: dueTime, IsHerd: isHerd}, devicePort)
			requireSuccess(json.NewEncoder(output).Encode(record))
		})
	}
	startTime := time.Now()
	for minute := startTime.Truncate(herdInterval).Add(herdInterval); minute.Sub(startTime) < *duration; minute = minute.Add(herdInterval) {
		for index := range *hostCount {
			scheduleStart(index, minute.Add(herdDuration*time.Duration(index)/time.Duration(*hostCount)), true)
		}
	}
	for range int(*startRate * duration.Seconds()) {
		scheduleStart(rand.N(*hostCount), startTime.Add(rand.N(*duration)), false)
	}
	starts.Wait()
}

func (f *fleet) runJob(record startRecord, devicePort string) startRecord {
	exitStatus := 0
	if rand.N(*failureInterval) == 0 {
		exitStatus = 1
	}
	script := jobScript + "\necho \"$SRANDOM $EPOCHREALTIME\"; exit $2"
	record.Label = fmt.Sprint("start=", rand.Uint64())
	command := f.newCommand(record.Host, "record", "--required", "--label", getMachineLabel(), "--label", record.Label, "--",
		"bash", "-c", script, f.address, devicePort, fmt.Sprint(exitStatus))
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, _ := command.Output() // the exit status describes a failure
	record.EndTime, record.ExitStatus = time.Now(), command.ProcessState.ExitCode()
	record.Output, record.Error = string(output), errorOutput.String()
	return record
}

// listedRun is a row of 'reprise ls --json'.
type listedRun struct {
	Run, State string
	Labels     []string
	GapCount   int `json:"gap_count"`
}

// checkStarts compares each start of runHerds with a listing, and the output of -replays of them with their replays.
func checkStarts(_ context.Context, f *fleet) {
	var admitted []startRecord
	content := requireValue(os.ReadFile(f.getStartLogPath()))
	for line := range strings.Lines(string(content)) {
		var record startRecord
		if requireSuccess(json.Unmarshal([]byte(line), &record)); record.ExitStatus != refusalStatus {
			admitted = append(admitted, record)
		}
	}
	listed, wrongCount, replayCount, wrongReplayCount := f.listOwnRuns(), 0, min(*maxReplayCount, len(admitted)), 0
	for _, record := range admitted {
		actual, expected := listed[record.Label], map[int]string{0: "succeeded", 1: "failed"}[record.ExitStatus]
		if actual.State != expected || actual.GapCount > 0 || expected == "" {
			wrongCount++
			log.Printf("%s is listed as %+v, expected %s", requireValue(json.Marshal(record)), actual, expected)
		}
	}
	for _, index := range rand.Perm(len(admitted))[:replayCount] {
		if err := f.checkReplay(listed[admitted[index].Label].Run, admitted[index].Output); err != nil {
			wrongReplayCount++
			log.Print(err)
		}
	}
	log.Printf("%d runs listed; %d starts refused; %d of %d admitted starts are wrong, and %d of %d replays",
		len(listed), strings.Count(string(content), "\n")-len(admitted), wrongCount, len(admitted), wrongReplayCount, replayCount)
}

// listOwnRuns returns the runs of this machine by their startRecord.Label.
func (f *fleet) listOwnRuns() map[string]listedRun {
	listed, command := map[string]listedRun{}, f.newCommand("admin", "ls", "--json", "--label", getMachineLabel())
	command.Stderr = os.Stderr
	lines := bufio.NewScanner(requireValue(command.StdoutPipe()))
	requireSuccess(command.Start())
	for lines.Scan() {
		var row listedRun
		requireSuccess(json.Unmarshal(lines.Bytes(), &row))
		listed[slices.Max(row.Labels)] = row
	}
	requireSuccess(command.Wait())
	return listed
}

func (f *fleet) checkReplay(run, expected string) error {
	outputDirectory := requireValue(os.MkdirTemp("", "fleetload"))
	defer os.RemoveAll(outputDirectory)
	output, err := f.newCommand("admin", "replay", "--reveal", "--output-directory", outputDirectory, run).CombinedOutput()
	if err != nil {
		return fmt.Errorf("replay %s: %w: %s", run, err, output)
	}
	actual, err := os.ReadFile(filepath.Join(outputDirectory, "bash.stdout"))
	if err == nil && string(actual) != expected {
		return fmt.Errorf("the replay of %s prints %q, expected %q", run, actual, expected)
	}
	return err
}
