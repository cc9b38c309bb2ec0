package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"reprise/testbed/driver"
	"reprise/testbed/loadgen"
)

type benchmark struct {
	client            driver.Client
	generator         *loadgen.Generator
	directory         string
	replayScriptCount int
}

// measurement is one repetition.
type measurement struct {
	native, recorded loadgen.Result
	recording        driver.Recording
	sealedTime       time.Time
	// The first replay also builds the causal index. Both are 0 if no script is replayed.
	firstReplayDuration, secondReplayDuration time.Duration
}

func (b benchmark) measureMainJob(ctx context.Context, run string) (m measurement, err error) {
	m.native, err = b.generator.Run(ctx, func(_ string, script driver.Command) driver.Command { return script })
	if err != nil {
		return m, fmt.Errorf("native load: %w", err)
	}
	m.recorded, err = b.generator.Run(ctx, func(name string, script driver.Command) driver.Command {
		return b.client.NewRecordCommand(run, name, script)
	})
	if err != nil {
		return m, fmt.Errorf("recorded load: %w", err)
	}
	if m.recording, err = b.client.Seal(ctx, run); err != nil {
		return m, err
	}
	m.sealedTime = time.Now()
	if m.recording.GapCount > 0 || m.recording.ProcessCount != len(m.recorded.Scripts) {
		return m, fmt.Errorf("the recording has %d gaps and %d processes, expected 0 and %d", m.recording.GapCount, m.recording.ProcessCount, len(m.recorded.Scripts))
	}
	if b.replayScriptCount == 0 {
		return m, nil
	}
	if m.firstReplayDuration, err = b.measureReplay(ctx, m); err != nil {
		return m, err
	}
	m.secondReplayDuration, err = b.measureReplay(ctx, m)
	return m, err
}

func (b benchmark) measureReplay(ctx context.Context, m measurement) (time.Duration, error) {
	outputDirectory, err := os.MkdirTemp(b.directory, "output-")
	if err != nil {
		return 0, err
	}
	var flags []string
	for index := range b.replayScriptCount {
		flags = append(flags, "-p", loadgen.GetScriptName(index))
	}
	replay, err := b.client.Replay(ctx, m.recording.ID, outputDirectory, flags...)
	for index := 0; err == nil && index < b.replayScriptCount; index++ {
		err = replay.CheckScript(loadgen.GetScriptName(index), m.recorded.Scripts[index])
	}
	return replay.Duration, err
}
