package cli

import (
	"context"
	"log/slog"
	"path/filepath"

	"reprise/internal/config"
	"reprise/internal/quorum"
	"reprise/internal/recording"
)

// runStoreMaintenance seals, repacks and expires runs beside one store until ctx ends.
func runStoreMaintenance(ctx context.Context, configuration *config.Config, storeName string, client *quorum.Client, logger *slog.Logger) {
	catalog := recording.NewCatalog(recording.Options{
		Client: client, Retention: configuration.Store.Retention.Duration,
		// The cache holds a pack only until it is published.
		CacheDirectory: filepath.Join(configuration.GetNodeDirectory(storeName), "repack"),
	})
	recording.NewMaintainer(catalog, storeName, logger).RunPasses(ctx)
}
