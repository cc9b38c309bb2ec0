// Package home gives the experiments the recordings of the cluster in REPRISE_HOME.
package home

import (
	"context"

	"reprise/internal/fleet/config"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// OpenRecording returns a recording, and the client of the stores that it reads from.
func OpenRecording(ctx context.Context, run string) (*recording.Recording, *quorum.Client, error) {
	configuration, err := config.Load()
	if err != nil {
		return nil, nil, err
	}
	client, err := quorum.DialCluster(configuration, config.ClientName)
	if err != nil {
		return nil, nil, err
	}
	options := recording.Options{Client: client, CacheDirectory: configuration.CacheDirectory, CacheSize: int64(configuration.CacheSize)}
	opened, err := recording.NewCatalog(options).OpenRecording(ctx, run)
	return opened, client, err
}
