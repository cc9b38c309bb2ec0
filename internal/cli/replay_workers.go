package cli

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise/internal/analysis/causal"
	"reprise/internal/fleet/config"
	"reprise/internal/recording"
	"reprise/internal/replay"
	"reprise/internal/replay/worker"
	"reprise/internal/storage/quorum"
)

// fleetWorkers is the value of --workers without a list.
const fleetWorkers = "fleet"

// workersFlag is --workers. Its list is optional, so the parser takes one that follows a space for an argument.
type workersFlag struct {
	isSet bool
	// addresses is empty for the workers that the stores list.
	addresses []string
	// listIndexes are those of the arguments that follow the flag.
	listIndexes []int
	command     *cobra.Command
}

func (f *workersFlag) addTo(command *cobra.Command) {
	f.command = command
	command.Flags().VarPF(f, "workers", "",
		"spread the scripts over the fleet's workers, or over those at `ADDRESS,...`").NoOptDefVal = fleetWorkers
}

func (f *workersFlag) String() string { return strings.Join(f.addresses, ",") }
func (f *workersFlag) Type() string   { return "strings" }

func (f *workersFlag) Set(value string) error {
	if f.isSet = true; value == fleetWorkers {
		f.listIndexes = append(f.listIndexes, f.command.Flags().NArg())
	} else {
		f.addresses = append(f.addresses, strings.Split(value, ",")...)
	}
	return nil
}

// splitArguments separates the lists that follow the flag from the others, of which RUN must remain.
func (f *workersFlag) splitArguments(arguments []string) (lists, others []string) {
	for index, argument := range arguments {
		if slices.Contains(f.listIndexes, index) && len(lists) < len(arguments)-1 {
			lists = append(lists, argument)
		} else {
			others = append(others, argument)
		}
	}
	return lists, others
}

func (f *workersFlag) removeLists(arguments []string) []string {
	_, others := f.splitArguments(arguments)
	return others
}

// takeLists is removeLists that adds them to the addresses, and validates those.
func (f *workersFlag) takeLists(arguments []string) ([]string, error) {
	lists, others := f.splitArguments(arguments)
	for _, list := range lists {
		f.addresses = append(f.addresses, strings.Split(list, ",")...)
	}
	return others, validateWorkerAddresses(f.addresses)
}

// listFleetWorkers returns the addresses of those that have announced themselves.
func listFleetWorkers(ctx context.Context, stores *quorum.Client) (addresses []string, err error) {
	workers, err := stores.ListWorkers(ctx)
	if err != nil {
		return nil, err
	} else if len(workers) == 0 {
		return nil, errors.New("no worker has announced itself to the stores; start 'reprise worker', or leave --workers out")
	}
	for _, listed := range workers[:min(len(workers), worker.MaxCount)] {
		addresses = append(addresses, listed.Address)
	}
	return addresses, nil
}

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

func (f *replayFlags) newCoordinator(ctx context.Context, opened *recording.Recording, index *causal.Index,
	options *replay.Options) (*worker.Coordinator, error) {
	if opened.HasParts() {
		return nil, newUsageError("--workers needs scripts of one recording; 'reprise seal --runs' combines runs into one")
	}
	if opened.IsOnlyInCache() {
		return nil, errors.New("--workers needs a recording that the stores have saved, and too few of them answer; " +
			"leave the flag out, or restore the stores")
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
	addresses := f.workers.addresses
	if len(addresses) == 0 {
		if addresses, err = listFleetWorkers(ctx, stores); err != nil {
			return nil, err
		}
	}
	return worker.NewCoordinator(worker.Options{
		Replay: *options, Recording: opened, RecordingID: opened.ID, Index: index, UsesInferred: !f.omitsInferred, Until: f.untilAccess, Identity: identity, IsRevoked: stores.IsRevoked,
		Checkpoints: opened, Addresses: addresses, UsesAllWorkers: f.usesAllWorkers, Notify: printNotice,
	}), nil
}
