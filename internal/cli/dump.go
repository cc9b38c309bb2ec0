package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

func init() { registerCommand(newDumpCommand) }

func newDumpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dump RUN [[PROCESS:]FIRST[-[LAST]]]",
		Short: "Print accesses and gaps in the style of strace",
		Long: `Print the accesses and gaps of a run, merged by time, with the plaintext of TLS connections.
Each series of accesses that only loads code is one line unless --all or a range is given.

With --json, every access and gap is listed, process by process, with its whole payload.
A line in which a secret is masked has "masked": true. With --reveal every payload is exact.`,
		Example: "  reprise dump nightly -p push\n  reprise dump nightly push:200-260\n  reprise dump nightly --errors",
		GroupID: groupInspect,
		Args:    cobra.RangeArgs(1, 2),
	}
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	var options inspect.DumpOptions
	command.Flags().BoolVarP(&options.ShowCodeLoading, "all", "a", false, "also list interpreter start-up and the loading of code")
	command.Flags().BoolVar(&options.ShowInputs, "inputs", false, "also list inputs: clock reads, stat, mmap and other unnumbered calls")
	command.Flags().BoolVarP(&options.ErrorsOnly, "errors", "Z", false, "list only failed accesses, timeouts and gaps")
	command.Flags().IntVarP(&flags.formatter.PayloadLimit, "string-limit", "s", defaultPayloadLimit, "show at most `N` bytes of each payload (0: all)")
	command.MarkFlagsMutuallyExclusive("json", "inputs")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if flags.formatter.PayloadLimit < 0 {
			return newUsageError("--string-limit is %d, expected at least 0", flags.formatter.PayloadLimit)
		}
		return flags.inspectRun(command, arguments[0], func(run *inspectedRun) error {
			options.Processes = run.selected
			if len(arguments) > 1 {
				if err := applyAccessRange(run, arguments[1], &options); err != nil {
					return err
				}
			}
			if flags.isJSON {
				return run.writeJSONLines(func(write func(any) error) error { return run.DumpJSON(command.Context(), options, write) })
			}
			width := run.GetLocationWidth(options.Processes)
			return run.DumpRecords(command.Context(), options, func(line inspect.DumpLine) error {
				_, err := fmt.Fprintf(run.output, "%s %-*s %s\n", display.FormatTimeOfDay(line.Time), width, line.Location, line.Text)
				return err
			})
		})
	}
	return command
}

// applyAccessRange parses [PROCESS:]FIRST[-[LAST]] into options.
func applyAccessRange(run *inspectedRun, text string, options *inspect.DumpOptions) error {
	separator := strings.LastIndexByte(text, ':')
	firstText, lastText, isRange := strings.Cut(text[separator+1:], "-")
	first, err := strconv.ParseUint(firstText, 10, 64)
	last := first
	if isRange && lastText == "" {
		last = 0
	} else if isRange && err == nil {
		last, err = strconv.ParseUint(lastText, 10, 64)
	}
	if err != nil || first == 0 || lastText != "" && last < first {
		return newUsageError("range %q is not of the form [PROCESS:]FIRST[-[LAST]] with 1 <= FIRST <= LAST; -p selects a whole script", text)
	}
	options.FirstAccess, options.LastAccess, options.ShowCodeLoading = first, last, true
	if separator >= 0 {
		processIndex, _, err := parseAccess(run.opened, text[:separator+1]+firstText)
		if err != nil {
			return err
		}
		if !slices.Contains(run.selected, processIndex) {
			return newUsageError("range %q names a process that -p does not select", text)
		}
		options.Processes = []int{processIndex}
	}
	return nil
}
