package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/atomicfile"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/triage"
	"reprise/internal/fleet/config"
	"reprise/internal/model/event"
	"reprise/internal/model/task"
	"reprise/internal/recording"
	"reprise/internal/recording/cache"
	"reprise/internal/recording/causes"
	"reprise/internal/recording/retention"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/tempspace"
)

// These flags make `reprise store` the child process that builds one index, or that follows one run.
const buildIndexFlag, followFlag = "build-index", "follow"

func getStoreCacheDirectory(configuration *config.Config, storeName string) string {
	return filepath.Join(configuration.GetNodeDirectory(storeName), "repack")
}

func newStoreCatalog(configuration *config.Config, storeName string, client *quorum.Client) *recording.Catalog {
	return recording.NewCatalog(recording.Options{
		Client: client, Retention: configuration.Store.Retention.Duration,
		MinRetention: configuration.Store.GetMinRetention(),
		// The cache holds a pack and an index only until they are published.
		CacheDirectory: getStoreCacheDirectory(configuration, storeName), CachesNoBlobs: true,
	})
}

// newStoreMaintainer returns what seals, repacks, indexes and expires runs beside one store.
func newStoreMaintainer(
	configuration *config.Config, storeName string, client *quorum.Client, indexDisk disk.Disk, budget *tempspace.Budget,
	monitor *triage.Monitor, logger *slog.Logger,
) *retention.Maintainer {
	deriver := &recording.Deriver{
		ListNames: func(runs []string) []string {
			_, _ = loadConfig()                   // the child process has the current patterns of secrets
			inference, _ := loadInferenceConfig() // the child process reports an invalid file
			return []string{(&causal.Options{Config: inference, Runs: runs}).GetFileName(), inspect.GetSecretsFileName()}
		},
		BuildFiles: func(ctx context.Context, id event.Hash) error {
			return budget.RunTask(ctx, "the index of recording "+recording.FormatID(id), func(ctx context.Context, task *tempspace.Task) error {
				return runChildProcess(ctx, task, storeName, buildIndexFlag, id.String(), io.Discard)
			})
		},
	}
	catalog := newStoreCatalog(configuration, storeName, client)
	cache.New(catalog.GetOptions().CacheDirectory, 0).RemoveEntries() // what a crash or an earlier release has left
	return retention.NewMaintainer(catalog, retention.Options{
		StoreName: storeName, Logger: logger, Deriver: deriver, Disk: indexDisk, TemporaryBudget: budget,
		ObserveRun: monitor.ObserveRun, FetchHoldTime: causes.Stores{Client: client}.FetchHoldTime,
		RunFollower: func(ctx context.Context, runName string, task *tempspace.Task) error {
			return runChildProcess(ctx, task, storeName, followFlag, runName, os.Stderr)
		},
	})
}

// runChildProcess runs the store's command with a flag, at low priority. Building an index or the list of secrets decodes what
// scripts sent and needs gigabytes, so it must not be able to delay or crash the store. logs receives the child's standard output.
func runChildProcess(ctx context.Context, task *tempspace.Task, storeName, flag, value string, logs io.Writer) error {
	var output bytes.Buffer
	child := newChildCommand(ctx, "store", "--name", storeName, "--"+flag+"="+value)
	child.Stdout, child.Stderr = logs, &output
	err := child.Start()
	if err == nil {
		task.SetProcess(child.Process.Pid)
		err = child.Wait()
	}
	if err != nil {
		firstLine, _, _ := bytes.Cut(output.Bytes(), []byte("\n"))
		return fmt.Errorf("%w: %q", err, firstLine)
	}
	return nil
}

// runAsChildProcess calls run in the child of runChildProcess.
func runAsChildProcess(storeName string, run func(*recording.Catalog) error) error {
	const niceness = 10
	lowerPriority(niceness)
	configuration, err := loadConfig()
	if err != nil {
		return err
	}
	client, err := dialQuorumAs(configuration, storeName)
	if err != nil {
		return err
	}
	defer client.Close()
	return run(newStoreCatalog(configuration, storeName, client))
}

// followRun extends the pack, the list of secrets and the index of a run until that has ended.
func followRun(ctx context.Context, catalog *recording.Catalog, storeName, runName string) error {
	heap := newFollowerHeap()
	inference, err := loadInferenceConfig()
	if err != nil {
		return err
	}
	heap.reserveHugePages()
	options := causal.Options{CacheDirectory: catalog.GetOptions().CacheDirectory, Config: inference, Runs: []string{runName}}
	logger := slog.New(slog.NewJSONHandler(os.Stdout, nil)).With("role", "follower")
	files := []recording.FollowedFile{
		{Name: options.GetFileName(), NewBuilder: func(file *os.File) (recording.FileBuilder, error) { return causal.NewPeriodBuilder(options, file) }},
		{Name: inspect.GetSecretsFileName(), NewBuilder: func(file *os.File) (recording.FileBuilder, error) { return inspect.NewSecretsBuilder(file), nil }},
	}
	pool, err := newTaskPool(storeName, catalog.GetOptions().Client, logger)
	if err != nil {
		return err
	}
	follower, err := recording.NewFollower(catalog, runName, files, logger)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go pool.WatchMachines(ctx)
	go heap.adjustUntilDone(ctx)
	return errors.Join(follower.FollowRun(task.WithRunner(ctx, pool)), follower.Close())
}

// buildStoreIndex writes the index and the list of secrets of a recording to the cache.
func buildStoreIndex(ctx context.Context, catalog *recording.Catalog, id string) error {
	opened, err := catalog.OpenRecording(ctx, id)
	if err != nil {
		return err
	}
	defer opened.Close()
	options, err := newIndexOptions(opened)
	if err != nil {
		return err
	}
	directory, err := opened.GetCacheDirectory()
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return atomicfile.WriteWith(filepath.Join(directory, inspect.GetSecretsFileName()), 0o600, func(file *os.File) error {
			return inspect.WriteSecrets(ctx, opened, file)
		})
	})
	tasks.Go(func() error {
		index, err := causal.Open(ctx, opened, options)
		if err != nil {
			return err
		}
		return index.Close()
	})
	return tasks.Wait()
}
