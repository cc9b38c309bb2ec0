package cli

import (
	"context"
	"os"
	"os/exec"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/startindex"
	"reprise/internal/analysis/summarize"
	"reprise/internal/debug/crossrun"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
	"reprise/internal/recording"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/quorum"
)

// summarizeFlag makes `reprise store` the child process that summarizes starts.
const summarizeFlag = "summarize"

// newStartIndexer returns the index of the starts beside one store, and a function that keeps it current until its
// context ends.
func newStartIndexer(
	configuration *config.Config, storeName string, client *quorum.Client, indexDisk disk.Disk, running *node.Node,
) (*startindex.Indexer, func(context.Context)) {
	var examiners [3]startindex.ChildExaminer
	for index := range examiners {
		examiners[index].NewCommand = func() *exec.Cmd {
			child := newChildCommand(context.Background(), "store", "--name", storeName, "--"+summarizeFlag)
			child.Stderr = os.Stderr
			return child
		}
	}
	options := startindex.Options{
		Catalog: newStoreCatalog(configuration, storeName, client), StoreName: storeName, Disk: indexDisk,
		Logger: running.Logger, Registerer: running.Registerer, Examiner: &examiners[0], SlowExaminer: &examiners[1],
		StartExaminer: &examiners[2],
	}
	group, _, _ := configuration.FindStore(storeName) // the caller has found it
	for _, member := range group.Stores {
		options.GroupStoreNames = append(options.GroupStoreNames, member.Name)
	}
	budget := startindex.NewDecodingBudget(options.Catalog, func() uint64 {
		var status unix.Statfs_t
		_ = unix.Statfs(configuration.GetNodeDirectory(storeName), &status) // an error leaves the least budget
		return status.Bavail * uint64(status.Frsize)
	})
	examiners[2].Budget = budget
	indexer := startindex.New(options)
	return indexer, func(ctx context.Context) {
		go budget.Run(ctx)
		indexer.RunPasses(ctx)
		for index := range examiners {
			examiners[index].Close()
		}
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
	examiner := &startindex.LocalExaminer{Catalog: recording.NewCatalog(options), Services: services}
	examiner.NewSelector = func(catalog *recording.Catalog, references summarize.References) startindex.CauseSelector {
		return &crossrun.Finder{Catalog: catalog, Config: inference, References: references}
	}
	return startindex.ServeRequests(ctx, examiner, os.Stdin, os.Stdout)
}
