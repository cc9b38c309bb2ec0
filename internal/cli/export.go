package cli

import (
	"context"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"reprise/internal/recording"
)

func init() { registerCommand(newExportCommand) }

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export RUN -o FILE",
		Short: "Write a recording and its code to one self-contained file",
		Long: `Export writes a file that 'reprise import' accepts, and that any command accepts as RUN
without a cluster. Its bytes depend only on the recording, whichever store supplies them.

Nothing in the file is masked: it holds every password and key that the scripts handled.`,
		Example: "  reprise export nightly -o nightly.reprise\n  reprise export nightly -o - | zstd > nightly.reprise.zst",
		GroupID: groupRecord,
		Args:    cobra.ExactArgs(1),
	}
	path := command.Flags().StringP("output", "o", "", "write to `FILE`, or to standard output if it is -")
	storeName := command.Flags().String("store", "", "read segments and code only from the store `NAME`")
	isJSON := addJSONFlag(command)
	command.RunE = runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, arguments []string) error {
		switch *path {
		case "":
			return newUsageError("expected -o FILE")
		case "-", "/dev/stdout":
			if *isJSON || term.IsTerminal(int(os.Stdout.Fd())) {
				return newUsageError("-o %s needs a standard output that is not a terminal, and excludes --json", *path)
			}
			_, err := catalog.ExportRecording(ctx, arguments[0], *storeName, command.OutOrStdout())
			return err
		}
		summary, err := catalog.ExportToFile(ctx, arguments[0], *storeName, *path)
		if err != nil {
			return err
		}
		return writeRecordingSummary(command.OutOrStdout(), "Exported", &summary, *isJSON)
	})
	return command
}
