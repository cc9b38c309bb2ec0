package cli

import (
	"context"

	"github.com/spf13/cobra"

	"reprise/internal/recording"
	"reprise/internal/recording/export"
)

func init() { registerCommand(newImportCommand) }

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Check an export file and keep its recording on this host",
		Long: `Import checks every byte of an export file and copies it into this host's home, where all
commands find it by run name or recording ID. It needs no cluster and writes nothing to the
stores. An imported recording is kept until 'reprise rm'. Another export of the same recording
adds its scripts of other runs to those of the first.`,
		Example: "  reprise import nightly.reprise && reprise replay nightly",
		GroupID: groupRecord,
		Args:    cobra.ExactArgs(1),
	}
	isJSON := addJSONFlag(command)
	command.RunE = runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, arguments []string) error {
		summary, err := export.Import(ctx, catalog, arguments[0])
		if err != nil {
			return err
		}
		return writeRecordingSummary(command.OutOrStdout(), "Imported", &summary, *isJSON)
	})
	return command
}
