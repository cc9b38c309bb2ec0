package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/retry"
	"reprise/internal/fleet/config"
	"reprise/internal/recording"
	"reprise/internal/recording/cache"
	"reprise/internal/replay/checkpointer"
	"reprise/internal/storage/quorum"
)

// checkpointJobFlag makes `reprise worker` the child process that runs one checkpointer.Job.
const checkpointJobFlag = "checkpoint-job"

// getCheckpointerPath returns a path in the cache, since the home of a fleet's worker may be read-only.
func getCheckpointerPath(configuration *config.Config, suffix string) string {
	return filepath.Join(configuration.CacheDirectory, fmt.Sprintf("checkpointer-%.8x%s", sha256.Sum256([]byte(configuration.Home)), suffix))
}

// lockCheckpointer fails with unix.EWOULDBLOCK while another node of the same home saves checkpoints.
func lockCheckpointer(configuration *config.Config) (*os.File, error) {
	path := cmp.Or(configuration.GetLockPath("checkpointer"), getCheckpointerPath(configuration, ".lock"))
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return cache.LockPath(path, os.O_RDONLY|os.O_CREATE, unix.LOCK_EX|unix.LOCK_NB)
}

// getCheckpointCacheDirectory returns the cache of a job. It is deleted after each, since no removal of a run reaches it.
func getCheckpointCacheDirectory(configuration *config.Config, isUrgent bool) string {
	return getCheckpointerPath(configuration, fmt.Sprint("-", isUrgent))
}

// serveCheckpoints checkpoints failures and long scripts until ctx ends. Of the nodes that share a home, one does so at a time.
func serveCheckpoints(ctx context.Context, configuration *config.Config, client *quorum.Client, logger *slog.Logger) {
	const lockRetryInterval, maxDefaultCoreCount = 2 * time.Second, 16
	coreCount := min(max(1, runtime.NumCPU()/2), maxDefaultCoreCount)
	if configured := configuration.Replay.CheckpointCores; configured != nil {
		coreCount = *configured
	}
	for coreCount > 0 && ctx.Err() == nil {
		lock, err := lockCheckpointer(configuration)
		if err != nil {
			interval := lockRetryInterval
			if !errors.Is(err, unix.EWOULDBLOCK) {
				interval = time.Minute
				logger.Warn("this node cannot save checkpoints", "error", err)
			}
			_ = retry.SleepFor(ctx, interval) // the loop ends with ctx
			continue
		}
		for _, isUrgent := range []bool{true, false} {
			_ = os.RemoveAll(getCheckpointCacheDirectory(configuration, isUrgent)) // what a crash has left
		}
		service := checkpointer.Service{
			Catalog: recording.NewCatalog(recording.Options{Client: client, CachesNoBlobs: true}), Logger: logger, CoreCount: coreCount,
			RunJob: func(ctx context.Context, job checkpointer.Job) (checkpointer.Outcome, error) {
				defer os.RemoveAll(getCheckpointCacheDirectory(configuration, job.IsUrgent))
				return startCheckpointJob(ctx, job)
			},
		}
		service.Serve(ctx)
		_ = lock.Close() // it has no content
	}
}

// startCheckpointJob runs a job in a child process, which logs to the node's log.
func startCheckpointJob(ctx context.Context, job checkpointer.Job) (outcome checkpointer.Outcome, err error) {
	var input, output bytes.Buffer
	if err := gob.NewEncoder(&input).Encode(job); err != nil { // a run name need not be UTF-8
		return outcome, err
	}
	child := exec.CommandContext(ctx, "/proc/self/exe", "worker", "--"+checkpointJobFlag)
	child.Args[0], child.SysProcAttr = os.Args[0], &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGKILL}
	child.Stdin, child.Stdout, child.Stderr = &input, &output, os.Stderr
	if err := child.Run(); err != nil {
		return outcome, err
	}
	var result checkpointJobResult
	if err := json.Unmarshal(output.Bytes(), &result); err != nil || result.Error == "" {
		return result.Outcome, err
	}
	return result.Outcome, errors.New(result.Error)
}

// checkpointJobResult is the output of the child process.
type checkpointJobResult struct {
	checkpointer.Outcome
	Error string
}

// serveCheckpointJob is the child process of startCheckpointJob.
func serveCheckpointJob(ctx context.Context, configuration *config.Config, input io.Reader, output io.Writer) error {
	var job checkpointer.Job
	if err := gob.NewDecoder(input).Decode(&job); err != nil {
		return err
	}
	const urgentNiceness, backgroundNiceness = 5, 19
	niceness := backgroundNiceness
	if job.IsUrgent {
		niceness = urgentNiceness
	}
	lowerPriority(niceness)
	outcome, err := runCheckpointJob(ctx, configuration, job)
	result := checkpointJobResult{Outcome: outcome}
	if err != nil && !errors.Is(err, recording.ErrNotFound) {
		result.Error = err.Error()
	}
	return json.NewEncoder(output).Encode(result)
}

func runCheckpointJob(ctx context.Context, configuration *config.Config, job checkpointer.Job) (outcome checkpointer.Outcome, err error) {
	identity, err := loadIdentity(configuration, config.WorkerName)
	if err != nil {
		return outcome, err
	}
	client, err := dialQuorumAs(configuration, config.WorkerName)
	if err != nil {
		return outcome, err
	}
	defer client.Close()
	catalog := recording.NewCatalog(recording.Options{
		Client: client, CacheDirectory: getCheckpointCacheDirectory(configuration, job.IsUrgent), CacheSize: int64(configuration.CacheSize),
		RequestsOnlyPack: !job.IsUrgent,
	})
	opened, err := catalog.OpenListedRun(recording.WithSharedSeal(ctx), &recording.RunStatus{Name: job.Run})
	if err != nil {
		return outcome, err
	}
	defer opened.Close()
	var index *causal.Index
	loadIndex := sync.OnceValue(func() (err error) {
		index, err = openIndex(ctx, opened)
		return err
	})
	defer func() {
		if index != nil {
			err = errors.Join(err, index.Close())
		}
	}()
	runner := checkpointer.JobRunner{
		Job: job, Recording: opened, Verifier: identity.Name, Logger: slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("role", "checkpointer"),
		ListCauseAccesses: func(ctx context.Context, script int) ([]causal.AccessID, error) {
			if err := loadIndex(); err != nil {
				return nil, err
			}
			return listCauseAccesses(ctx, opened, index, script, false)
		},
	}
	return runner.RunJob(ctx)
}
