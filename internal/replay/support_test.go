package replay_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/replay"
)

const python = "/usr/bin/python3"

func TestMain(m *testing.M) { shimtest.RunMain(m) }

// replayer is a session that collects its output.
type replayer struct {
	*replay.Session
	log     *shimtest.Log
	streams map[descriptor.Stream]*strings.Builder
}

func startReplay(t *testing.T, log *shimtest.Log, options replay.Options) *replayer {
	t.Helper()
	started := &replayer{log: log, streams: map[descriptor.Stream]*strings.Builder{descriptor.Stdout: {}, descriptor.Stderr: {}}}
	options.Log, options.Selected = log, replay.ExpandSelection(log.ListProcesses(), []int{0})
	if options.Plan == nil {
		options.Plan = &plan.Plan{Gates: make([][]plan.Gate, len(options.Selected))}
	}
	options.WriteOutput = func(_ int, stream descriptor.Stream, content []byte) error {
		started.streams[stream].Write(content)
		return nil
	}
	var err error
	if started.Session, err = replay.Start(options); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := started.Close(); err != nil {
			t.Error(err)
		}
	})
	return started
}

func (r *replayer) requireStatus(t *testing.T, expected replay.Status) *replay.Result {
	t.Helper()
	result, err := r.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if result.Status != expected {
		if divergence := result.Divergence; divergence != nil && divergence.Expected == nil {
			t.Logf("%v\nexpected %s", divergence, divergence.ExpectedText)
		} else if divergence != nil {
			formatter := &display.Formatter{PayloadLimit: 200}
			t.Logf("%v\nexpected event %d: %s", divergence, divergence.Expected.Index, formatter.FormatEvent(divergence.Expected))
			if divergence.Actual != nil {
				t.Logf("actual: %s", formatter.FormatEvent(divergence.Actual))
			}
		}
		t.Fatalf("status is %s, expected %s; processes: %+v", result.Status, expected, result.Processes)
	}
	return result
}

func (r *replayer) getOutcome(result *replay.Result) shimtest.Outcome {
	return shimtest.Outcome{Stdout: r.streams[descriptor.Stdout].String(), Stderr: r.streams[descriptor.Stderr].String(), WaitStatus: result.Processes[0].WaitStatus}
}

func requireReproduced(t *testing.T, log *shimtest.Log, recorded shimtest.Outcome) {
	t.Helper()
	for _, runsAhead := range []bool{false, true} {
		session := startReplay(t, log, replay.Options{RunsAhead: runsAhead})
		if replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)); replayed != recorded {
			t.Fatalf("with RunsAhead %v replayed %+v, recorded %+v", runsAhead, replayed, recorded)
		}
	}
}

// forEachMode runs test in lockstep and with scripts that run ahead.
func forEachMode(t *testing.T, test func(t *testing.T, options replay.Options)) {
	t.Helper()
	for name, runsAhead := range map[string]bool{"lockstep": false, "ahead": true} {
		t.Run(name, func(t *testing.T) { test(t, replay.Options{RunsAhead: runsAhead}) })
	}
}

func writeFile(t *testing.T, path, content string) string {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(content), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}
