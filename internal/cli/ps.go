package cli

import (
	"github.com/spf13/cobra"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

func init() { registerCommand(newPsCommand) }

func newPsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "ps RUN",
		Short:   "List the processes of a run",
		Example: "  reprise ps nightly\n  reprise ps nightly -p 'allocator-*' --json",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.inspectRun(command, arguments[0], func(run *inspectedRun) error {
			summaries := run.SummarizeProcesses(run.selected)
			if flags.isJSON {
				return display.WriteJSONLines(run.output, summaries...)
			}
			return inspect.WriteProcessTable(run.output, summaries)
		})
	}
	return command
}
