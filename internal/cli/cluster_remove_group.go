package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/fleet/cluster"
	"reprise/internal/fleet/config"
	"reprise/internal/storage/membership"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func newClusterRemoveGroupCommand() *cobra.Command {
	var isLost bool
	command := &cobra.Command{
		Use:   "remove-group GROUP...",
		Short: "Drain a group of stores, or give up a lost one",
		Long: `Move all data of each GROUP to the other groups, and remove it from the fleet. Recording
goes on meanwhile. Stop its stores once the command has succeeded. It may be interrupted and
repeated, but a group never accepts data again once it has begun.

With --lost, remove groups that will never answer again, so that runs expire and can be
removed again. Their data is given up for good, also if their disks turn up later: a run that
had a part there gets a data_loss gap, and one that was only there is gone.`,
		Example: "  reprise cluster remove-group group2\n  reprise cluster remove-group --lost group2",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(command *cobra.Command, names []string) error { return removeGroups(command, names, isLost) },
	}
	command.Flags().BoolVar(&isLost, "lost", false, "give up the data of groups that do not answer")
	return command
}

func removeGroups(command *cobra.Command, names []string, isLost bool) error {
	configuration, err := loadConfig()
	if err != nil {
		return err
	}
	client, err := dialQuorumAs(configuration, config.ClientName)
	if err != nil {
		return err
	}
	defer client.Close()
	removeAll := drainGroups
	if isLost {
		removeAll = membership.RemoveLostGroups
	}
	list, err := removeAll(command.Context(), client, names)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Removed %s. The stores can be stopped. Groups in the fleet: %d (version %d).\n",
		strings.Join(names, ", "), len(list.ListCurrentGroups()), list.GetVersion())
	isComplete, err := cluster.DeleteRemovedGroups(command.Context(), configuration, list)
	if !isComplete && err == nil {
		printNotice(fmt.Sprintf("delete the removed groups from %s, and make sure that it lists a remaining one",
			configuration.GetFilePath()))
	}
	return err
}

func drainGroups(ctx context.Context, client *quorum.Client, names []string) (list storerpc.GroupList, err error) {
	const noticeInterval = 10 * time.Second
	noticeTime := time.Now()
	for _, name := range names {
		list, err = membership.DrainGroup(ctx, client, name, func(objectCount int) {
			if time.Since(noticeTime) > noticeInterval {
				noticeTime = time.Now()
				printNotice(fmt.Sprintf("%d objects of the stores of group %s are copied", objectCount, name))
			}
		})
		if absent, isAbsent := errors.AsType[quorum.AbsentGroup](err); isAbsent && absent.Name == name {
			return list, fmt.Errorf("%w; start its stores, or pass --lost to give up its data", err)
		}
		if err != nil {
			return list, err
		}
	}
	return list, nil
}
