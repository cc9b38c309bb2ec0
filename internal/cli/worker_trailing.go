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

	"reprise/internal/admin/doctor"
	"reprise/internal/fleet/config"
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
	trailer.Request
	CacheDirectory string
	CoreCount      int
}

type trailingResult struct {
	trailer.Outcome
	Error string
}

// newTrailingService returns nil if trailing is turned off. nodeName is unique among the nodes of the home.
// A job replays coreCount scripts at once.
func newTrailingService(configuration *config.Config, running *node.Node, nodeName string, client *quorum.Client,
	coreCount int) *trailer.Service {
	interval := configuration.Replay.CheckpointInterval.Duration
	if interval == 0 {
		return nil
	}
	// The cache of a job is deleted after it, since no removal of a run reaches it.
	cacheDirectory := filepath.Join(configuration.CacheDirectory, "trailing-"+nodeName)
	_ = os.RemoveAll(cacheDirectory) // what a crash has left
	return &trailer.Service{
		Catalog: recording.NewCatalog(recording.Options{Client: client, CachesNoBlobs: true}),
		Logger:  running.Logger, Registerer: running.Registerer, Interval: interval, ListWorkers: client.ListWorkers,
		RunJob: func(ctx context.Context, request trailer.Request) (trailer.Outcome, error) {
			defer os.RemoveAll(cacheDirectory)
			return startTrailingJob(ctx, trailingRequest{request, cacheDirectory, coreCount})
		},
	}
}

// serveTrailing trails the long scripts of a local cluster that has no worker, on half of the cores, until ctx ends.
func serveTrailing(ctx context.Context, configuration *config.Config, running *node.Node, nodeName string,
	client *quorum.Client) {
	const maxCoreCount = 16
	coreCount := min(max(1, runtime.NumCPU()/2), maxCoreCount)
	if service := newTrailingService(configuration, running, nodeName, client, coreCount); service != nil {
		service.Serve(ctx)
	}
}

// startTrailingJob runs a job in a child process, which logs to the node's log.
func startTrailingJob(ctx context.Context, request trailingRequest) (trailer.Outcome, error) {
	var input, output bytes.Buffer
	var result trailingResult
	child := newChildCommand(ctx, "worker", "--"+trailFlag)
	child.Stdin, child.Stdout, child.Stderr = &input, &output, os.Stderr
	child.WaitDelay = time.Second // a descendant of a killed job may hold its output open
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
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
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
	opened, err := catalog.OpenRecentRecording(ctx, request.Run, request.MaxSealAge)
	if err != nil {
		return trailer.Outcome{}, err
	}
	defer opened.Close()
	age := max(0, startTime.Sub(opened.GetSummary().EndTime))
	job := trailer.Job{
		Log: opened, Store: opened, SegmentSize: int64(opened.GetSummary().StoredBytes),
		Share: request.Share, Lag: max(request.Lag-age, request.Lag/4), CoreCount: request.CoreCount,
		Verifier: describeVerifier("a trailing replay"),
		Logger:   slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("role", "trailer", "run", request.Run),
	}
	openTime := time.Since(startTime)
	outcome, err := job.RunJob(ctx)
	if outcome.OpenTime = openTime; errors.Is(err, context.DeadlineExceeded) && outcome.CheckpointCount > 0 {
		return outcome, nil // it is slow, and the next job continues
	}
	return outcome, err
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
