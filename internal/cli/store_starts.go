package cli

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/startindex"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/cache"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
)

// summarizeFlag makes `reprise store` the child process that summarizes starts.
const summarizeFlag = "summarize"

func getSummaryCacheDirectory(catalog *recording.Catalog) string {
	return filepath.Join(filepath.Dir(catalog.GetOptions().CacheDirectory), "summarize")
}

// newStartIndexer returns the index of the starts beside one store, and a function that keeps it current until its context ends.
func newStartIndexer(
	configuration *config.Config, storeName string, client *quorum.Client, indexDisk disk.Disk, running *node.Node,
) (*startindex.Indexer, func(context.Context)) {
	catalog := newStoreCatalog(configuration, storeName, client)
	// No removal of a run reaches this cache, so it must not keep the events that a killed process was reading.
	removeFiles := cache.New(getSummaryCacheDirectory(catalog), 0).RemoveEntries
	_ = os.RemoveAll(getSummaryCacheDirectory(catalog)) // a child of the killed store may still hold its lock
	var examiners [3]startindex.ChildExaminer
	for index := range examiners {
		examiners[index].RemoveFiles = removeFiles
		examiners[index].NewCommand = func() *exec.Cmd {
			child := exec.Command("/proc/self/exe", "store", "--name", storeName, "--"+summarizeFlag)
			child.Args[0], child.SysProcAttr = os.Args[0], &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGKILL}
			child.Stderr = os.Stderr
			return child
		}
	}
	options := startindex.Options{
		Catalog: catalog, StoreName: storeName, Disk: indexDisk,
		Logger: running.Logger, Registerer: running.Registerer,
		MinimumRetention: configuration.Store.MinimumRetention.Duration, HasFailureLimit: configuration.Store.MaxFailuresPerGroup > 0,
		Examiner: &examiners[0], SlowExaminer: &examiners[1], StartExaminer: &examiners[2],
	}
	group, _, _ := configuration.FindStore(storeName) // the caller has found it
	for _, member := range group.Stores {
		options.GroupStoreNames = append(options.GroupStoreNames, member.Name)
	}
	indexer := startindex.New(options)
	return indexer, func(ctx context.Context) {
		indexer.RunPasses(ctx)
		for index := range examiners {
			examiners[index].Close()
		}
	}
}

// newStartSearch returns the store.Options.SearchStarts that shows a limited certificate only the starts of the runs that it may read.
func newStartSearch(indexer *startindex.Indexer, visibility store.Visibility) func(context.Context, pki.Principal, []byte) ([]byte, error) {
	return func(ctx context.Context, caller pki.Principal, query []byte) ([]byte, error) {
		if caller.Scope == "" {
			return indexer.AnswerQuery(ctx, query, nil)
		}
		return indexer.AnswerQuery(ctx, query, func(start *activity.Start) bool {
			if !caller.Scope.Includes(start.Host, start.Labels) {
				return false
			} else if indexer.IsOnlyStart(start) {
				return true
			}
			isVisible, _ := visibility.MayWrite(ctx, caller.Scope, object.Key{Run: start.Run, Kind: object.KindPin}) // false after an error
			return isVisible
		})
	}
}

// serveSummaries answers the requests of a startindex.ChildExaminer.
func serveSummaries(ctx context.Context, storeName string, catalog *recording.Catalog) error {
	// Its live heap is a few megabytes, so the default would collect after every few starts.
	const gcPercent, heapLimit = 400, 256 << 20
	debug.SetGCPercent(gcPercent)
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), heapLimit))
	inference, _ := loadInferenceConfig() // without a valid one, protocols are detected
	services, _ := inference.ListServices()
	options := catalog.GetOptions()
	options.Client = options.Client.ForGroupOfStore(storeName)
	options.CacheDirectory = getSummaryCacheDirectory(catalog)
	examiner := &startindex.LocalExaminer{Catalog: recording.NewCatalog(options), Services: services}
	return startindex.ServeRequests(ctx, examiner, os.Stdin, os.Stdout)
}
