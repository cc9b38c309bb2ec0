package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"reprise/internal/model/display"
)

func init() { registerCommand(newSourceCommand) }

func newSourceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "source RUN -o DIR",
		Short: "Write the recorded code to a directory",
		Long: `Write each script and its own modules, as they were when recorded, under DIR at their recorded paths.
The files are exact, so secrets in them are not masked. Edit them and pass them to replay --source.`,
		Example: "  reprise source nightly -p push -o code",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	flags := (&inspection{formatter: display.Formatter{Reveal: true}}).addJSONFlag(command).addProcessFlag(command)
	outputDirectory := command.Flags().StringP("output-directory", "o", "", "write the files under `DIR`")
	includeRuntime := command.Flags().BoolP("all", "a", false, "also write interpreters, libraries and installed modules")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *outputDirectory == "" {
			return newUsageError("-o DIR is required")
		}
		return flags.inspectRun(command, arguments[0], func(run *inspectedRun) error {
			run.announceScan()
			files, err := run.WriteCodeFiles(command.Context(), run.selected, *includeRuntime, *outputDirectory)
			switch {
			case err != nil:
				return err
			case flags.isJSON:
				return display.WriteJSONLines(run.output, files...)
			case len(files) == 0:
				fmt.Fprintln(command.ErrOrStderr(), "The processes read no script file. --all also writes interpreters and libraries.")
			}
			table := display.NewTable(run.output)
			for _, file := range files {
				size := display.FormatByteCount(int64(file.Size))
				if !file.IsComplete {
					size += " (the process read only this much)"
				}
				table.AddRow(filepath.Join(*outputDirectory, file.Path), size)
			}
			return table.Flush()
		})
	}
	return command
}
