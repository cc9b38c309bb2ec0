package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/base/retry"
	"reprise/internal/fleet/node"
	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/recording/visibility"
	"reprise/internal/storage/audit"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/membership"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/tempspace"
)

// storeReserveFileCount files take 5 MiB.
const storeReserveFileCount = 8

func init() { registerCommand(newStoreCommand) }

func newStoreCommand() *cobra.Command {
	var name, indexedRecording, followedRun, triageQuery string
	var isSummarizer, runsTasks bool
	command := &cobra.Command{
		Use:   "store --name NAME",
		Short: "Run a log store in the foreground",
		Long: `Run a log store in the foreground.

The store may start with an old or empty data directory: it then catches up from
the other two stores of its group. A store of a new group accepts data once that
group has joined the others, which it does by itself.`,
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			switch ctx := command.Context(); {
			case indexedRecording != "":
				return runAsChildProcess(name, func(catalog *recording.Catalog) error { return buildStoreIndex(ctx, catalog, indexedRecording) })
			case followedRun != "":
				return runAsChildProcess(name, func(catalog *recording.Catalog) error {
					return followRun(ctx, catalog, name, followedRun)
				})
			case runsTasks:
				return runTasks(ctx, name)
			case triageQuery != "":
				return runAsChildProcess(name, func(catalog *recording.Catalog) error {
					return runTriageChild(ctx, catalog, triageQuery)
				})
			case isSummarizer:
				return runAsChildProcess(name, func(catalog *recording.Catalog) error {
					return serveSummaries(ctx, name, catalog)
				})
			default:
				// A pass of the maintenance allocates many times the live heap. These pages are never touched.
				const minCollectionInterval = 128 << 20
				defer runtime.KeepAlive(make([]byte, minCollectionInterval))
				limitStoreMemory(minCollectionInterval)
				return runStore(command, name)
			}
		},
	}
	command.Flags().StringVar(&name, "name", "", "the store's `NAME` in the configuration")
	command.Flags().StringVar(&indexedRecording, buildIndexFlag, "", "build the causal index of the recording `ID` and exit")
	cobra.CheckErr(command.Flags().MarkHidden(buildIndexFlag))
	command.Flags().StringVar(&followedRun, followFlag, "", "extend the pack and the causal index of `RUN` until it has ended")
	cobra.CheckErr(command.Flags().MarkHidden(followFlag))
	command.Flags().BoolVar(&isSummarizer, summarizeFlag, false, "summarize the runs that standard input names")
	cobra.CheckErr(command.Flags().MarkHidden(summarizeFlag))
	command.Flags().StringVar(&triageQuery, triageFlag, "", "read the failures that `QUERY` names and exit")
	cobra.CheckErr(command.Flags().MarkHidden(triageFlag))
	command.Flags().BoolVar(&runsTasks, tasksFlag, false, "run the tasks on standard input")
	cobra.CheckErr(command.Flags().MarkHidden(tasksFlag))
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}

// lockUnlessFull returns a nil Disk if there is no space for the directory. Its content then stays in memory.
func lockUnlessFull(path string) (_ disk.Disk, unlock func(), _ error) {
	directory, err := disk.Lock(path)
	if disk.IsFull(err) {
		return nil, func() {}, nil
	} else if err != nil {
		return nil, func() {}, err
	}
	return directory, directory.Unlock, nil
}

// lockLeasesLater gives leases the directory at path once the disk has room for it, and holds that until ctx ends.
func lockLeasesLater(ctx context.Context, leases *lease.Table, path string) {
	for retry.SleepFor(ctx, time.Second) == nil {
		if directory, err := disk.Lock(path); err == nil {
			leases.SetDirectory(directory)
			<-ctx.Done()
			leases.SetDirectory(nil)
			directory.Unlock()
		}
	}
}

func runStore(command *cobra.Command, name string) error {
	configuration, err := loadConfig()
	if err == nil {
		err = keepStartConfig(configuration)
	}
	if err != nil {
		return err
	}
	group, member, err := configuration.FindStore(name)
	if err != nil {
		return err
	}
	options := store.Options{
		Name:             name,
		Directory:        configuration.GetNodeDirectory(name),
		RevocationPath:   pki.GetRevocationPath(configuration.GetAuthorityDirectory()),
		ReserveFileCount: storeReserveFileCount,
		MaxStoredBytes:   uint64(configuration.Store.DiskQuota),
		ReadsNeedPeer:    configuration.Store.ReadsNeedPeer && !pki.HasAuthority(configuration.GetAuthorityDirectory()),
		Groups:           quorum.ConvertGroups(configuration.Groups),
		MinRetention:     configuration.Store.GetMinRetention(),
		Retention:        configuration.Store.Retention.Duration,
		FailureRulesHash: configuration.Store.HashFailureRules(),
		ClassifyObject:   recording.ClassifyObject,
	}
	if options.Identity, err = loadIdentity(configuration, name); err != nil {
		return err
	}
	cacheSuffix := name + "-" + options.Identity.GetFleetID()
	options.RevocationCachePath = filepath.Join(configuration.CacheDirectory, "revocations-"+cacheSuffix)
	listPathPrefix := filepath.Join(configuration.CacheDirectory, "group-list-"+cacheSuffix)
	options.FormerGroups = membership.ListCachedGroups(listPathPrefix)
	for _, peer := range group.Stores {
		if peer.Name != name {
			options.Peers = append(options.Peers, quorum.Endpoint{Name: peer.Name, Address: peer.Address})
		}
	}
	client, err := dialQuorumAs(configuration, name)
	if err != nil {
		return err
	}
	defer client.Close()

	nodeOptions := node.Options{Role: "store", Name: name, MetricsAddress: member.MetricsAddress}
	return runNode(command, configuration, nodeOptions, func(ctx context.Context, running *node.Node) error {
		options.Logger, options.Registerer = running.Logger, running.Registerer
		indexDisk, unlockIndex, indexErr := lockUnlessFull(filepath.Join(options.Directory, "runs"))
		defer unlockIndex()
		leaseDisk, unlockLeases, leaseErr := lockUnlessFull(filepath.Join(options.Directory, "leases"))
		defer unlockLeases()
		if err := cmp.Or(indexErr, leaseErr); err != nil {
			return err
		}
		leases := lease.OpenTable(leaseDisk)
		options.ServeLeases = leases.ServeRequest
		var opened *store.Store
		budget := tempspace.NewBudget(getStoreCacheDirectory(configuration, name), func(usedBytes uint64) uint64 {
			return opened.GetAvailableBytes(usedBytes)
		})
		indexer, runIndexer := newStartIndexer(configuration, name, client, indexDisk, running)
		options.SearchStarts = indexer.AnswerQuery
		monitor := newFailureMonitor(ctx, configuration, indexer, budget, running)
		defer monitor.Wait()
		maintainer := newStoreMaintainer(configuration, name, client, indexDisk, budget, monitor, running.Logger)
		options.CheckRemoval, options.SearchRuns = maintainer.CheckRemoval, maintainer.SearchRuns
		options.ListLostRuns, options.GetTemporaryBytes = maintainer.ListLostRuns, budget.GetUsedBytes
		tasks := newTaskServer(client, runtime.GOMAXPROCS(0)-1, "store", "--name", name) // one core remains for saves
		defer tasks.Close()
		options.Tasks = tasks
		options.Visibility = visibility.NewChecker(indexer.Catalog, maintainer.SearchRuns, indexer.AnswerFilteredQuery)
		options.AuditLog = audit.NewLog(filepath.Join(options.Directory, "audit"), running.Logger)
		defer options.AuditLog.Close()
		if opened, err = store.Open(options); err != nil {
			return err
		}
		listener, err := node.ListenTCP(cmp.Or(member.ListenAddress, member.Address))
		if err = cmp.Or(err, client.UseLocalStore(opened.HandleOwnRequest)); err != nil {
			return fmt.Errorf("store %s: %w", name, err)
		}
		running.SetHealthCheck(opened.CheckHealth)
		var maintenance sync.WaitGroup
		defer maintenance.Wait()
		maintenance.Go(func() {
			membership.RestoreCachedList(ctx, opened, client, listPathPrefix)
			maintenance.Go(func() { maintainer.RunPasses(ctx) })
			maintenance.Go(func() { runIndexer(ctx) })
			membership.UpdateCachedList(ctx, opened, client, listPathPrefix, running.Logger)
		})
		maintenance.Go(func() { budget.Run(ctx) })
		maintenance.Go(func() { limitChildMemory(ctx, running.Logger) })
		maintenance.Go(func() { leases.Run(ctx, client.FetchLeases) })
		if leaseDisk == nil {
			maintenance.Go(func() { lockLeasesLater(ctx, leases, filepath.Join(options.Directory, "leases")) })
		}
		maintenance.Go(func() { membership.RunPasses(ctx, opened, client, running.Logger) })
		if configuration.Local != nil && name == group.Stores[0].Name { // a local cluster has no worker
			maintenance.Go(func() { serveTrailing(ctx, configuration, running, name, client) })
		}
		opened.Serve(ctx, listener)
		return nil
	})
}
