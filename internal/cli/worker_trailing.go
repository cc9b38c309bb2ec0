package cli

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/doctor"
	"reprise/internal/fleet/node"
	"reprise/internal/model/display"
	"reprise/internal/recording"
	"reprise/internal/replay/trailer"
	"reprise/internal/storage/quorum"
)

// trailFlag makes `reprise worker` the child process that runs one trailer.Job.
const trailFlag = "trail"

// trailingRequest is the input of that process, and trailingResult its output. They are gobs, since a run name need not be UTF-8.
type trailingRequest struct {
	Run, CacheDirectory string
	Lag                 time.Duration
}

type trailingResult struct {
	trailer.Outcome
	Error string
}

// serveTrailing trails the long scripts of all runs until ctx ends. nodeName is unique among the nodes of the home.
func serveTrailing(ctx context.Context, configuration *config.Config, running *node.Node, nodeName string, client *quorum.Client) {
	interval := configuration.Replay.CheckpointInterval.Duration
	if interval == 0 {
		return
	}
	// The cache of a job is deleted after it, since no removal of a run reaches it.
	cacheDirectory := filepath.Join(configuration.CacheDirectory, "trailing-"+nodeName)
	_ = os.RemoveAll(cacheDirectory) // what a crash has left
	service := trailer.Service{
		Catalog: recording.NewCatalog(recording.Options{Client: client, CachesNoBlobs: true}),
		Logger:  running.Logger, Registerer: running.Registerer, Interval: interval,
		RunJob: func(ctx context.Context, run string, lag time.Duration) (trailer.Outcome, error) {
			defer os.RemoveAll(cacheDirectory)
			return startTrailingJob(ctx, trailingRequest{run, cacheDirectory, lag})
		},
	}
	service.Serve(ctx)
}

// startTrailingJob runs a job in a child process, which logs to the node's log.
func startTrailingJob(ctx context.Context, request trailingRequest) (trailer.Outcome, error) {
	var input, output bytes.Buffer
	var result trailingResult
	child := newChildCommand(ctx, "worker", "--"+trailFlag)
	child.Stdin, child.Stdout, child.Stderr = &input, &output, os.Stderr
	err := gob.NewEncoder(&input).Encode(request)
	if err == nil {
		err = child.Run()
	}
	if err == nil {
		err = gob.NewDecoder(&output).Decode(&result)
	}
	if err == nil && result.Error != "" {
		err = errors.New(result.Error)
	}
	return result.Outcome, err
}

// serveTrailingJob is the child process of startTrailingJob.
func serveTrailingJob(ctx context.Context, configuration *config.Config, input io.Reader, output io.Writer) (err error) {
	const niceness = 19
	lowerPriority(niceness)
	var request trailingRequest
	if err := gob.NewDecoder(input).Decode(&request); err != nil {
		return err
	}
	var result trailingResult
	if result.Outcome, err = runTrailingJob(ctx, configuration, request); err != nil && !errors.Is(err, recording.ErrNotFound) {
		result.Error = err.Error()
	}
	return gob.NewEncoder(output).Encode(result)
}

func runTrailingJob(ctx context.Context, configuration *config.Config, request trailingRequest) (trailer.Outcome, error) {
	const maxCoreCount = 16
	client, err := dialQuorumAs(configuration, config.WorkerName)
	if err != nil {
		return trailer.Outcome{}, err
	}
	defer client.Close()
	if err := client.CheckWritable(ctx); err != nil { // it also fetches the statuses
		return trailer.Outcome{}, err
	} else if !client.HasRoomForDerived() { // the run then has no published pack either
		return trailer.Outcome{}, errors.New("a store is 80% full, so no checkpoint is saved")
	}
	catalog := recording.NewCatalog(recording.Options{Client: client, CacheDirectory: request.CacheDirectory,
		CacheSize: int64(configuration.CacheSize), RequestsOnlyPack: true})
	opened, err := catalog.OpenListedRun(ctx, &recording.RunStatus{Name: request.Run})
	if err != nil {
		return trailer.Outcome{}, err
	}
	defer opened.Close()
	job := trailer.Job{
		Log: opened, Store: opened, SegmentSize: int64(opened.GetSummary().StoredBytes),
		Lag: request.Lag, CoreCount: min(max(1, runtime.GOMAXPROCS(0)/2), maxCoreCount), Verifier: describeVerifier("a trailing replay"),
		Logger: slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("role", "trailer", "run", request.Run),
	}
	return job.RunJob(ctx)
}

// checkTrailingHalts returns a finding if a script that is still running could not be replayed.
func checkTrailingHalts(ctx context.Context, client *quorum.Client) []doctor.Finding {
	const check, maxListedCount, timeout = "trailing replay", 3, 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	catalog := recording.NewCatalog(recording.Options{Client: client, CachesNoBlobs: true})
	halts, scriptCount, err := catalog.ReadLastCheckpoints(ctx, trailer.GetHaltVersion(), maxListedCount)
	if scriptCount == 0 && err != nil {
		return []doctor.Finding{doctor.NewFinding(check, doctor.StatusWarning, "cannot list the running scripts: %v", err)}
	} else if scriptCount == 0 {
		return nil
	}
	var texts []string
	for _, halt := range halts {
		texts = append(texts, display.Escape("in run "+halt.Run+" "+string(halt.Content)))
	}
	return []doctor.Finding{doctor.NewFinding(check, doctor.StatusWarning, "halted for %s, whose failure would not replay past that point: %s",
		display.FormatCount(scriptCount, "script", "scripts"), strings.Join(texts, "; "))}
}
