package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/admin/cluster"
	"reprise/internal/model/display"
	"reprise/internal/storage/audit"
)

func newClusterAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Show who has read and removed which runs",
		Long: `Print the audit logs of all stores, oldest event first. It needs an admin certificate. A store
logs one certificate's reads of one run once in 10 minutes, and every removal. If a store does
not answer, the command prints the events of the others and fails.

` + timeFormsHelp,
		Example: "  reprise cluster audit --run 'change-*' --since 7d",
		Args:    cobra.NoArgs,
	}
	var query audit.Query
	var since, until string
	command.Flags().StringVar(&query.RunPattern, "run", "", "only the runs that match `GLOB`")
	command.Flags().StringVar(&query.Caller, "caller", "", "only the certificates of `NAME`")
	command.Flags().StringVar(&since, "since", "", "only events from `TIME` on")
	command.Flags().StringVar(&until, "until", "", "only events up to `TIME`")
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if query.Since, query.Until, err = parseTimeRange(since, until, time.Now()); err != nil {
			return newUsageError("%w", err)
		}
		configuration, err := loadConfig()
		if err != nil {
			return err
		}
		client, err := dialQuorum(configuration)
		if err != nil {
			return err
		}
		defer client.Close()
		events, err := cluster.ReadAuditLogs(command.Context(), client, query, omitRepetitions(printNotice))
		if err != nil {
			err = fmt.Errorf("the audit log is incomplete: %s", strings.ReplaceAll(err.Error(), "\n", "; "))
		}
		if *isJSON {
			return errors.Join(display.WriteJSONLines(command.OutOrStdout(), events...), err)
		}
		return errors.Join(writeAuditTable(command.OutOrStdout(), events), err)
	}
	return command
}

func writeAuditTable(output io.Writer, events []audit.StoredEvent) error {
	table := display.NewTable(output, "TIME", "CALLER", "ROLE", "ACTION", "RUN", "DETAIL")
	for _, event := range events {
		var details []string
		for _, kind := range slices.Sorted(maps.Keys(event.ObjectCounts)) {
			details = append(details, fmt.Sprintf("%s=%d", kind, event.ObjectCounts[kind]))
		}
		if event.LostCount > 0 {
			details = append(details, fmt.Sprintf("%s lacks %d events", event.Stores[0], event.LostCount))
		}
		table.AddRow(display.FormatTime(event.Time), cmp.Or(event.Caller, "-"), cmp.Or(event.Role, "-"), event.Action,
			cmp.Or(event.Run, "-"), cmp.Or(strings.Join(details, " "), "-"))
	}
	return table.Flush()
}
