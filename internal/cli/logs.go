package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

func init() { registerCommand(newLogsCommand) }

func newLogsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "logs RUN",
		Short:   "Print what the scripts wrote to standard output and error",
		Long:    "Print the output of the scripts, merged by time. Each line is tagged with the access that wrote it,\nwhich why, dump and debug accept.",
		Example: "  reprise logs nightly\n  reprise logs nightly -p push --tail 20",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	tailCount := command.Flags().UintP("tail", "n", 0, "print only the last `N` lines")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.inspectRun(command, arguments[0], func(run *inspectedRun) error {
			warnOfUnrecordedOutput(arguments[0], run.Processes, run.selected)
			lines, err := run.ListOutput(command.Context(), run.selected)
			if err != nil {
				return err
			}
			if *tailCount > 0 && *tailCount < uint(len(lines)) {
				lines = lines[uint(len(lines))-*tailCount:]
			}
			if flags.isJSON {
				run.MaskOutput(lines)
				return display.WriteJSONLines(run.output, lines...)
			}
			width := run.GetLocationWidth(run.selected)
			for index := range lines {
				line := &lines[index]
				fmt.Fprintf(run.output, "%s %-*s %-6s %s\n", display.FormatTimeOfDay(line.Time), width,
					run.FormatAccess(line.ProcessIndex, line.Access), line.Stream, run.FormatOutputLine(line))
			}
			return nil
		})
	}
	return command
}

// warnOfUnrecordedOutput names the first selected process that became an unrecorded program.
func warnOfUnrecordedOutput(run string, processes []event.Process, selected []int) {
	for _, processIndex := range selected {
		if process := &processes[processIndex]; !process.Recorded && process.AccessCount > 0 {
			printNotice(fmt.Sprintf("output may be absent: %s of %s ran an unrecorded program; 'reprise ps' shows all such processes", process.Name, run))
			return
		}
	}
}
