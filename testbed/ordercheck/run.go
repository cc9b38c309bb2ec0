package ordercheck

import (
	"context"
	"embed"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/driver"
)

//go:embed scripts/*.py
var scripts embed.FS

const (
	runName       = "ordercheck"
	recordingFile = "run.reprise"
	truthFile     = "truth.gob"
	// startDelay lets every interpreter load its libraries before the first request.
	startDelay  = 1500 * time.Millisecond
	liveTimeout = 3 * time.Minute
)

// MeanPauses maps each load to the mean pause between the operations of an actor.
var MeanPauses = map[string]time.Duration{"idle": 10 * time.Millisecond, "saturated": 0}

// Plan describes one recording.
type Plan struct {
	Workload                                    Workload
	Load                                        string
	Seed, ScriptCount, OperationCount, KeyCount int
	Kinds                                       string // a regular expression that selects operations
}

// Record runs plan under binary, and writes the exported recording and its truth to directory.
func Record(ctx context.Context, binary string, plan Plan, directory string) (err error) {
	if err := os.CopyFS(directory, scripts); err != nil {
		return err
	}
	servers, err := startService(ctx, plan.Workload)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, servers.stopServers()) }()
	client, err := driver.StartCluster(ctx, binary)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.DeleteCluster(ctx)) }()

	err = runScripts(ctx, client, plan, servers.addresses, directory)
	servers.openConnections.Wait()
	if err := errors.Join(err, servers.err); err != nil {
		return err
	}
	if _, err := client.Seal(ctx, runName); err != nil {
		return err
	}
	if _, err := client.NewCommand("export", runName, "-o", filepath.Join(directory, recordingFile)).RunSuccessfully(ctx); err != nil {
		return err
	}
	dump := dumpReader{addresses: servers.addresses, streams: map[streamName]*stream{}, lastTimes: map[string]time.Time{}, steps: map[actorName][]step{}}
	if err := streamRows(ctx, client, dump.addRow, "dump", "--reveal", runName); err != nil {
		return err
	}
	truth := Truth{Workload: plan.Workload.Name, Load: plan.Load, Seed: plan.Seed, Addresses: servers.addresses}
	if truth.Requests, truth.ActorCount, err = dump.buildRequests(servers.connections); err != nil {
		return err
	}
	if !plan.Workload.hasUnrecordedWriter {
		if truth.CheckCount, err = verifyTruth(&truth); err != nil {
			return fmt.Errorf("the true order is inconsistent: %w", err)
		}
	}
	file, err := os.Create(filepath.Join(directory, truthFile))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(truth), file.Close())
}

func runScripts(ctx context.Context, client driver.Client, plan Plan, addresses []string, directory string) error {
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now().Add(startDelay)
	for index := range plan.ScriptCount {
		name, threadCount := "script"+strconv.Itoa(index), 1
		if plan.Workload.hasThreads && index == 0 {
			name, threadCount = threadedPrefix, 3
		}
		settings, err := json.Marshal(map[string]any{
			"variant": plan.Workload.Name, "addresses": addresses, "seed": plan.Seed, "index": index, "thread_count": threadCount,
			"operation_count": plan.OperationCount, "key_count": plan.KeyCount, "kinds": plan.Kinds,
			"mean_pause": MeanPauses[plan.Load].Seconds(), "start_time": float64(startTime.UnixMilli()) / 1000,
		})
		if err != nil {
			return err
		}
		command := driver.Command{Arguments: []string{"/usr/bin/python3", "scripts/" + plan.Workload.script, string(settings)}, Directory: directory}
		if !plan.Workload.hasUnrecordedWriter || index != plan.ScriptCount-1 {
			command = client.NewRecordCommand(runName, name, command)
		}
		group.Go(func() error { _, err := command.RunSuccessfully(ctx); return err })
	}
	return group.Wait()
}

// streamRows calls visit for each line of `reprise ARGUMENTS... --json`, which can be too long to hold.
func streamRows[Row any](ctx context.Context, client driver.Client, visit func(Row) error, arguments ...string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, client.Binary, append(arguments, "--json", "--reveal")...)
	command.Env, command.Stderr = []string{"REPRISE_HOME=" + client.Home}, &diagnostics
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	for decoder := json.NewDecoder(output); err == nil; {
		var row Row
		if err = decoder.Decode(&row); err == nil {
			err = visit(row)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	} else {
		cancel()
	}
	if err := errors.Join(err, command.Wait()); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, &diagnostics)
	}
	return nil
}

// Scorer scores recordings with one binary. Its method may be called concurrently.
type Scorer struct {
	Binary       string // an absolute path
	IsLive       bool
	IsReversed   bool // swaps the ends of every inferred edge, which checks the scorer
	ExampleLimit int

	mutex  sync.Mutex
	Scores []*Score
}

// ScoreDirectory builds a new index of the recording that Record wrote to directory, and scores it.
func (s *Scorer) ScoreDirectory(ctx context.Context, directory string) error {
	file, err := os.Open(filepath.Join(directory, truthFile))
	if err != nil {
		return err
	}
	defer file.Close()
	var truth Truth
	if err := gob.NewDecoder(file).Decode(&truth); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	home, err := os.MkdirTemp("", "reprise-score-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(home)
	client, recording := driver.Client{Binary: s.Binary, Home: home}, filepath.Join(directory, recordingFile)
	var edges []edge
	err = streamRows(ctx, client, func(row edge) error {
		if s.IsReversed && row.Origin != "recorded" {
			row.From, row.To = row.To, row.From
		}
		edges = append(edges, row)
		return nil
	}, "edges", recording)
	if err != nil {
		return err
	}
	var liveResult, liveDetail string
	if s.IsLive {
		if liveResult, liveDetail, err = replayLive(ctx, client, recording, &truth); err != nil {
			return err
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	score := s.getScore(truth.Workload, truth.Load)
	if s.IsLive {
		score.LiveResults[liveResult]++
	}
	if liveDetail != "" {
		score.addExample("live replay "+liveResult, liveDetail, &truth)
	}
	return score.addRecording(&truth, edges)
}

func (s *Scorer) getScore(workload, load string) *Score {
	for _, score := range s.Scores {
		if score.Workload == workload && score.Load == load {
			return score
		}
	}
	s.Scores = append(s.Scores, NewScore(workload, load, s.ExampleLimit))
	return s.Scores[len(s.Scores)-1]
}

// replayLive replays against fresh servers with the same initial data.
func replayLive(ctx context.Context, client driver.Client, recording string, truth *Truth) (result, detail string, err error) {
	workloads, err := SelectWorkloads(truth.Workload)
	if err != nil {
		return "", "", err
	}
	if !workloads[0].isReproducible {
		return "not applicable", "", nil
	}
	scratch, err := startService(ctx, workloads[0])
	if err != nil {
		return "", "", err
	}
	defer func() { err = errors.Join(err, scratch.stopServers()) }()
	var flags []string
	for index, address := range truth.Addresses {
		flags = append(flags, "--live", address+"="+scratch.addresses[index])
	}
	replayContext, cancel := context.WithTimeout(ctx, liveTimeout)
	defer cancel()
	replay, err := client.Replay(replayContext, recording, filepath.Join(client.Home, "output"), flags...)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return "timed out", replay.Describe(), nil
	case replay.ExitStatus == driver.ExitReproduced:
		return "reproduced", "", err
	case replay.ExitStatus == driver.ExitDiverged:
		return "diverged", replay.Describe(), err
	case replay.ExitStatus == driver.ExitUsage:
		return "refused", replay.Describe(), err
	}
	return "failed", replay.Describe(), err
}
