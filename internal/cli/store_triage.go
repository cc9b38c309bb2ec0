package cli

import (
	"context"
	"crypto/rand"
	"io"
	"net/url"
	"os"
	"path/filepath"

	"reprise/internal/debug/triage"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// describeFailuresFlag makes `reprise store` the child process that reads the failed scripts of some runs.
// Its value is a URL query with a parameter "run" for each, since a name may have any byte.
// The parameter "cache" names the child's subdirectory of getTriageDirectory.
const describeFailuresFlag = "describe-failures"

func getTriageDirectory(catalog *recording.Catalog) string {
	return filepath.Join(filepath.Dir(catalog.GetOptions().CacheDirectory), "triage")
}

func newFailureMonitor(ctx context.Context, configuration *config.Config, storeName string, client *quorum.Client, running *node.Node) *triage.Monitor {
	catalog := newStoreCatalog(configuration, storeName, client)
	_ = os.RemoveAll(getTriageDirectory(catalog)) // what a crash has left
	return triage.NewMonitor(ctx, triage.MonitorOptions{
		Catalog: catalog, Logger: running.Logger,
		Reporter: triage.NewReporter(running.Logger, running.Registerer, configuration.Store.FailureWebhook),
		DescribeRuns: func(ctx context.Context, runNames []string) error {
			parameters := url.Values{"run": runNames, "cache": {rand.Text()}}
			defer os.RemoveAll(filepath.Join(getTriageDirectory(catalog), parameters.Get("cache"))) // also if the child was killed
			return runChildProcess(ctx, storeName, describeFailuresFlag, parameters.Encode(), io.Discard)
		},
	})
}

// describeFailures uses a cache of its own, since no removal would reach a pack that stayed in the store's.
func describeFailures(ctx context.Context, catalog *recording.Catalog, query string) error {
	parameters, err := url.ParseQuery(query)
	if err != nil {
		return err
	}
	options := catalog.GetOptions()
	options.CacheDirectory = filepath.Join(getTriageDirectory(catalog), parameters.Get("cache"))
	if err := os.MkdirAll(options.CacheDirectory, 0o700); err != nil {
		return err
	}
	return triage.DescribeRuns(ctx, recording.NewCatalog(options), parameters["run"])
}
