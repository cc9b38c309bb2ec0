package cli

import (
	"net"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/fleet/config"
	"reprise/internal/recording"
	"reprise/internal/replay"
	"reprise/internal/replay/worker"
)

func validateWorkerAddresses(addresses []string) error {
	if len(addresses) > worker.MaxCount {
		return newUsageError("--workers has %d addresses, the limit is %d", len(addresses), worker.MaxCount)
	}
	for index, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return newUsageError("invalid --workers address %q: expected HOST:PORT", address)
		}
		if slices.Contains(addresses[:index], address) {
			return newUsageError("--workers lists %s twice", address)
		}
	}
	return nil
}

func (f *replayFlags) newCoordinator(opened *recording.Recording, index *causal.Index, options *replay.Options) (*worker.Coordinator, error) {
	if opened.HasParts() {
		return nil, newUsageError("--workers needs scripts of one recording; 'reprise seal --runs' combines runs into one")
	}
	configuration, err := loadConfig()
	if err != nil {
		return nil, err
	}
	identity, err := loadIdentity(configuration, config.ClientName)
	if err != nil {
		return nil, err
	}
	stores, err := dialQuorum(configuration)
	if err != nil {
		return nil, err
	}
	opened.AddCleanup(stores.Close)
	return worker.NewCoordinator(worker.Options{
		Replay: *options, Recording: opened, RecordingID: opened.ID, Index: index, UsesInferred: !f.omitsInferred, Until: f.untilAccess, Identity: identity, IsRevoked: stores.IsRevoked,
		Addresses: f.workerAddresses, UsesAllWorkers: f.usesAllWorkers, Notify: printNotice,
	}), nil
}
