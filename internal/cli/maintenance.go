package cli

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/atomicfile"
	"reprise/internal/debug/inspect"
	"reprise/internal/fleet/config"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/retention"
	"reprise/internal/storage/quorum"
)

// buildIndexFlag makes `reprise store` the child process that builds one index.
const buildIndexFlag = "build-index"

func newStoreCatalog(configuration *config.Config, storeName string, client *quorum.Client) *recording.Catalog {
	return recording.NewCatalog(recording.Options{
		Client: client, Retention: configuration.Store.Retention.Duration,
		// The cache holds a pack and an index only until they are published.
		CacheDirectory: filepath.Join(configuration.GetNodeDirectory(storeName), "repack"),
	})
}

// newStoreMaintainer returns what seals, repacks, indexes and expires runs beside one store.
func newStoreMaintainer(configuration *config.Config, storeName string, client *quorum.Client, logger *slog.Logger) *retention.Maintainer {
	deriver := &recording.Deriver{
		ListNames: func(runs []string) []string {
			inference, _ := loadInferenceConfig() // the child process reports an invalid file
			return []string{(&causal.Options{Config: inference, Runs: runs}).GetFileName(), inspect.GetSecretsFileName()}
		},
		BuildFiles: func(ctx context.Context, id event.Hash) error { return runIndexProcess(ctx, storeName, id) },
	}
	return retention.NewMaintainer(newStoreCatalog(configuration, storeName, client), retention.Options{StoreName: storeName, Logger: logger, Deriver: deriver})
}

// runIndexProcess builds an index and the list of secrets in a child process of low priority. A build decodes what
// scripts sent and needs gigabytes, so it must not be able to delay or crash the store.
func runIndexProcess(ctx context.Context, storeName string, id event.Hash) error {
	child := exec.CommandContext(ctx, "/proc/self/exe", "store", "--name", storeName, "--"+buildIndexFlag, id.String())
	child.Args[0], child.SysProcAttr = os.Args[0], &syscall.SysProcAttr{Setpgid: true, Pdeathsig: unix.SIGKILL}
	if output, err := child.CombinedOutput(); err != nil {
		firstLine, _, _ := bytes.Cut(output, []byte("\n"))
		return fmt.Errorf("%w: %q", err, firstLine)
	}
	return nil
}

// buildStoreIndex is the child process of runIndexProcess.
func buildStoreIndex(ctx context.Context, storeName, id string) error {
	// The build also works where these two are denied. Only a process group names all threads.
	const niceness, maxOOMScore = 10, "1000"
	_ = unix.Setpriority(unix.PRIO_PGRP, os.Getpid(), niceness)
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte(maxOOMScore), 0)
	configuration, err := loadConfig()
	if err != nil {
		return err
	}
	client, err := dialQuorumAs(configuration, storeName)
	if err != nil {
		return err
	}
	defer client.Close()
	opened, err := newStoreCatalog(configuration, storeName, client).OpenRecording(ctx, id)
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
