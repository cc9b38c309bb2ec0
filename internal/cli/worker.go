package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/base/version"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/replay"
	"reprise/internal/replay/cpu"
	"reprise/internal/replay/worker"
	"reprise/internal/storage/storerpc"
)

func init() { registerCommand(newWorkerCommand) }

func newWorkerCommand() *cobra.Command {
	var listenAddress, advertisedAddress, metricsAddress string
	var isTrailingJob, runsTasks bool
	command := &cobra.Command{
		Use:   "worker",
		Short: "Run a replay worker in the foreground",
		Long: `Run a replay worker in the foreground.

'reprise replay --workers' spreads scripts over workers. A worker announces itself to the
stores, reads recordings from them, keeps nothing but a cache, and serves only readers and
admins whose certificates have not been revoked.

At low priority it also replays long scripts while they run, and saves the checkpoints
from which 'reprise replay --from' starts.`,
		Example: "  reprise worker --listen :7410",
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if runsTasks {
				return runTasks(command.Context(), config.WorkerName)
			}
			configuration, err := loadConfig()
			if err != nil {
				return err
			}
			if isTrailingJob {
				return serveTrailingJob(command.Context(), configuration, command.InOrStdin(), command.OutOrStdout())
			}
			listener, err := node.ListenTCP(listenAddress)
			if err != nil {
				return fmt.Errorf("worker: %w", err)
			}
			defer listener.Close()
			if advertisedAddress == "" {
				advertisedAddress, err = findAdvertisedAddress(configuration, listener.Addr().String())
			} else if _, _, splitErr := net.SplitHostPort(advertisedAddress); splitErr != nil {
				err = newUsageError("invalid --advertise address %q: expected HOST:PORT", advertisedAddress)
			}
			if err != nil {
				return err
			}
			// The address is part of the name, and so of the lock, because workers may share a home.
			name := config.WorkerName + "-" + strings.NewReplacer(":", "-", "/", "-").Replace(advertisedAddress)
			options := node.Options{Role: "worker", Name: name, MetricsAddress: metricsAddress}
			return runNode(command, configuration, options, func(ctx context.Context, running *node.Node) error {
				return serveWorker(ctx, configuration, running, name, advertisedAddress, listener)
			})
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", ":7410", "the `ADDRESS` to listen on")
	command.Flags().StringVar(&advertisedAddress, "advertise", "",
		"the `ADDRESS` at which others reach this worker; by default the one from which it reaches the stores")
	command.Flags().StringVar(&metricsAddress, "metrics", "", "serve /metrics and /health on `ADDRESS`")
	command.Flags().BoolVar(&isTrailingJob, trailFlag, false, "run the trailing job on standard input and exit")
	cobra.CheckErr(command.Flags().MarkHidden(trailFlag))
	command.Flags().BoolVar(&runsTasks, tasksFlag, false, "run the tasks on standard input")
	cobra.CheckErr(command.Flags().MarkHidden(tasksFlag))
	return command
}

func serveWorker(ctx context.Context, configuration *config.Config, running *node.Node, name, address string,
	listener net.Listener) error {
	identity, err := loadIdentity(configuration, config.WorkerName)
	if err != nil {
		return err
	}
	stores, err := dialQuorumAs(configuration, config.WorkerName)
	if err != nil {
		return err
	}
	defer stores.Close()
	catalog := recording.NewCatalog(recording.Options{
		Client: stores.AllowAbsentGroups(), CacheDirectory: configuration.CacheDirectory, CacheSize: int64(configuration.CacheSize),
		Notify: func(message string) { running.Logger.Info(message) },
	})
	server := worker.Server{
		Identity: identity, Logger: running.Logger, CoreCount: tuneRuntimeForReplay(), IsRevoked: stores.IsRevoked,
		DiskTimeout: 30 * time.Second,
		ProbeDisk: func() {
			if file, err := os.CreateTemp(configuration.CacheDirectory, "probe-*.tmp"); err == nil { // OpenLog reports an error of the disk
				_, _ = os.Remove(file.Name()), file.Close()
			}
		},
		OpenLog: func(ctx context.Context, id event.Hash) (event.Log, func() error, error) {
			opened, err := catalog.OpenRecording(ctx, id.String())
			if err != nil {
				return nil, nil, err
			}
			if opened.ID != id {
				return nil, nil, errors.Join(fmt.Errorf("the stores have a run named %s, but no recording with that ID", id), opened.Close())
			}
			return opened, opened.Close, nil
		},
	}
	tasks := newTaskServer(stores, server.CoreCount, "worker")
	defer tasks.Close()
	server.Tasks = tasks
	// On a small machine the poller shares a core with scripts, and would preempt one at each of
	// its calls. As a batch task it takes the calls together. See journal/workers.md.
	const maxSharingCoreCount = 3
	if server.CoreCount <= maxSharingCoreCount {
		cpu.SetProcessBatchPolicy()
	}
	running.SetHealthCheck(func() error { return nil })
	running.Logger.Info("listening", "address", listener.Addr().String())
	var background sync.WaitGroup
	defer background.Wait()
	announced := storerpc.Worker{Address: address, CoreCount: server.CoreCount, Build: version.GetVersion(),
		CheckpointVersion: replay.GetCheckpointVersion()}
	trailing := newTrailingService(configuration, running, name, stores, server.CoreCount)
	if trailing != nil {
		trailing.Address = address
		background.Go(func() { trailing.Serve(ctx) })
	}
	background.Go(func() {
		announceWorker(ctx, stores, running.Logger, announced, func() bool { return trailing != nil && trailing.IsWorking() })
	})
	server.Serve(ctx, listener)
	return nil
}

// tuneRuntimeForReplay returns the number of cores. A poller that sleeps in a futex keeps
// its P for a while, so spare ones let the network and the prefetchers run meanwhile.
func tuneRuntimeForReplay() (coreCount int) {
	const spareCount = 2
	coreCount = runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(coreCount + spareCount)
	return coreCount
}
