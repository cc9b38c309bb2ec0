package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"reprise/internal/model/display"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/storerpc"
)

// backupRow is one line of the output of 'cluster backup'.
type backupRow struct {
	Directory string `json:"directory"`
	store.BackupManifest
}

func newClusterBackupCommand() *cobra.Command {
	var outputDirectory, storeName string
	var isJSON bool
	command := &cobra.Command{
		Use:   "backup -o DIRECTORY",
		Short: "Copy the data of running stores",
		Long: `Copy one running store of each group to DIRECTORY/GROUP, over the network, as an admin.
Recording goes on. Each copy has all that its group had saved when the command began, unless
it is removed meanwhile. Its manifest, backup.json, is written last.

'cluster restore' adds its runs to running stores.`,
		Example: "  reprise cluster backup -o /backups/reprise-monday",
		Args: cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) error {
			if outputDirectory == "" {
				return newUsageError("-o DIRECTORY is required")
			}
			if outputDirectory == "-" {
				return newUsageError("a backup is a directory, and cannot be written to standard output")
			}
			return nil
		}),
		RunE: runWithQuorum(func(command *cobra.Command, client *quorum.Client, _ []string) error {
			rows, err := writeBackups(command.Context(), client, outputDirectory, storeName)
			if len(rows) == 0 {
				return err
			}
			return errors.Join(printBackups(command.OutOrStdout(), rows, isJSON), err)
		}),
	}
	bindJSONFlag(command, &isJSON)
	command.Flags().StringVarP(&outputDirectory, "output-directory", "o", "", "the `DIRECTORY` for the copies")
	command.Flags().StringVar(&storeName, "store", "", "copy only the store `NAME`")
	return command
}

// writeBackups returns the backups that are finished, also if another has failed.
func writeBackups(ctx context.Context, client *quorum.Client, outputDirectory, storeName string) ([]backupRow, error) {
	listErr := client.RefreshGroups(ctx) // the groups that are known are copied anyway
	if listErr != nil {
		listErr = fmt.Errorf("the backup may lack a group, since the list of groups is not confirmed: %w", listErr)
	}
	groups := client.GetGroups()
	if storeName != "" {
		group, isFound := storerpc.FindGroupOfStore(groups, storeName)
		if !isFound {
			return nil, cmp.Or(listErr, newUsageError("no group has a store named %q", storeName))
		}
		groups, listErr = []quorum.Group{group}, nil
	}
	rows, failures := make([]backupRow, len(groups)), make([]error, len(groups))
	var backups sync.WaitGroup
	for index, group := range groups {
		backups.Go(func() {
			options := store.BackupOptions{Group: group, FleetGroups: client.GetGroups(), StoreName: storeName, Dialer: client.DialStore, Verifier: client.GetSigner()}
			options.Directory = filepath.Join(outputDirectory, filepath.Join("/", group.Name)) // a store may have reported the name
			manifest, err := store.WriteBackup(ctx, options)
			if err != nil {
				failures[index] = fmt.Errorf("back up group %s: %w", group.Name, err)
				return
			}
			if rows[index] = (backupRow{options.Directory, manifest}); !manifest.IsVerified && storeName == "" {
				failures[index] = fmt.Errorf("the backup of group %s is not verified", group.Name)
			}
		})
	}
	backups.Wait()
	failures = append(failures, listErr, reportOmittedQuarantines(ctx, client, groups))
	return slices.DeleteFunc(rows, func(row backupRow) bool { return row.Directory == "" }), errors.Join(failures...)
}

// reportOmittedQuarantines names the quarantines of groups, which no backup has. One with a pinned run is an error.
func reportOmittedQuarantines(ctx context.Context, client *quorum.Client, groups []quorum.Group) error {
	runs, err := client.ListQuarantined(ctx)
	if err != nil { // a backup does not need every store
		printNotice(fmt.Sprintf("a store does not answer; if it has a quarantine, the backup omits that: %v", err))
	}
	runs = slices.DeleteFunc(runs, func(run quorum.QuarantinedRun) bool {
		_, isFound := storerpc.FindGroupOfStore(groups, run.StoreName)
		return !isFound
	})
	if len(runs) == 0 {
		return nil
	}
	message := fmt.Sprintf("the backup omits the %d runs that 'reprise cluster quarantine' lists", len(runs))
	if index := slices.IndexFunc(runs, func(run quorum.QuarantinedRun) bool { return run.IsPinned }); index >= 0 {
		return fmt.Errorf("%s, of which %q is pinned: restore or discard them", message, runs[index].Run)
	}
	printNotice(message)
	return nil
}

func printBackups(output io.Writer, rows []backupRow, isJSON bool) error {
	for _, row := range rows {
		if !row.IsVerified {
			printNotice(fmt.Sprintf("no peer of %s is up, caught up and upgraded, so its backup lacks what only they have saved",
				row.StoreName))
		}
	}
	if isJSON {
		return display.WriteJSONLines(output, rows...)
	}
	table := display.NewTable(output, "GROUP", "STORE", "OBJECTS", "SIZE", "DIRECTORY")
	for _, row := range rows {
		table.AddRow(row.GroupName, row.StoreName, row.ObjectCount, display.FormatByteCount(int64(row.StoredBytes)), row.Directory)
	}
	return table.Flush()
}
