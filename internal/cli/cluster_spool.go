package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/capture/agent"
	"reprise/internal/capture/heldspool"
	"reprise/internal/model/display"
)

func newClusterSpoolCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "spool",
		Short: "List, send or discard the old events that this host's agent holds back",
		Long: `List the spool files that this host's agent holds back. Run it as the agent's user.

The agent holds back unsaved events that are over three weeks old if the stores no longer have
their run. Either the run was removed, and sending them revives a part of it, or the stores have
lost it, and they are all that is left. With several groups, it also holds back the events of
a run whose removal only one group knows.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			files, err := selectHeldFiles(nil)
			if err != nil {
				return err
			}
			return printHeldFiles(command.OutOrStdout(), files, isJSON)
		},
	}
	bindJSONFlag(command, &isJSON)
	command.AddCommand(
		newSpoolActionCommand("send", "Have the agent save held events", heldspool.ReleaseFile),
		newSpoolActionCommand("discard", "Delete held events for good", os.Remove))
	return command
}

func newSpoolActionCommand(verb, summary string, changeFile func(path string) error) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   verb + " {RUN... | --all}",
		Short: summary,
		RunE: func(command *cobra.Command, names []string) error {
			files, err := selectHeldFiles(names)
			if err != nil {
				return err
			}
			for _, file := range files {
				if err := changeFile(file.Path); err != nil {
					return err
				}
			}
			return printHeldFiles(command.OutOrStdout(), files, isJSON)
		},
	}
	bindJSONFlag(command, &isJSON)
	requireRunsOrAll(command, verb+" the files of every run")
	return command
}

// selectHeldFiles returns the held files of the named runs, or all if there are no names.
func selectHeldFiles(names []string) ([]agent.HeldFile, error) {
	configuration, err := loadConfig()
	if err != nil {
		return nil, err
	}
	files, err := agent.ListHeldFiles(configuration.Agent.SpoolDirectory)
	if err != nil {
		return nil, fmt.Errorf("read the spool: %w", err)
	}
	for _, name := range names {
		if !slices.ContainsFunc(files, func(file agent.HeldFile) bool { return file.Run == name }) {
			return nil, fmt.Errorf("the agent holds back no file of run %q", name)
		}
	}
	return slices.DeleteFunc(files, func(file agent.HeldFile) bool { return len(names) > 0 && !slices.Contains(names, file.Run) }), nil
}

func printHeldFiles(output io.Writer, files []agent.HeldFile, isJSON bool) error {
	if isJSON {
		return display.WriteJSONLines(output, files...)
	}
	table := display.NewTable(output, "RUN", "TIME", "SEGMENTS", "PATH")
	for _, file := range files {
		table.AddRow(file.Run, file.Time.Format(time.DateTime), file.SegmentCount, file.Path)
	}
	return table.Flush()
}
