package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/player"
	"reprise/internal/debug/prompt"
	"reprise/internal/debug/timeline"
	"reprise/internal/fleet/config"
	"reprise/internal/model/display"
	"reprise/internal/replay"
)

func init() { registerCommand(newDebugCommand) }

type debugFlags struct {
	*inspection
	until           string
	files, commands []string
	isBatch         bool
}

func newDebugCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "debug RUN",
		Short: "Replay at a prompt: break, step, go back and inspect",
		Long: `Replay the scripts under a prompt that has the commands of gdb and dlv. Every stop is a causally
consistent cut of the fleet. Type help at the prompt for the commands.

--until runs first, then each --command file, then each --eval. Further commands come from standard input.
Unless that is a terminal, the first command that fails ends the debugger with status 4.`,
		Example: "  reprise debug nightly -p 'allocator-*'\n  reprise debug nightly --batch -e 'watch vlan/12' -e continue -e backtrace",
		GroupID: groupReplay,
		Args:    cobra.ExactArgs(1),
	}
	flags := &debugFlags{inspection: newInspection(command).addProcessFlag(command)}
	command.Flags().StringVar(&flags.until, "until", "", "first run up to `PROCESS:NUMBER`")
	command.Flags().StringArrayVarP(&flags.files, "command", "x", nil, "run the commands in `FILE` (repeatable)")
	command.Flags().StringArrayVarP(&flags.commands, "eval", "e", nil, "run `COMMAND` (repeatable)")
	command.Flags().BoolVar(&flags.isBatch, "batch", false, "exit instead of reading commands from standard input")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		flags.allowSharedSeal(flags.until, false)
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *inspect.Analyzer) error {
			if flags.until != "" {
				if processIndex, _, err := parseAccess(run.opened, flags.until); err != nil {
					return err
				} else if !slices.Contains(replay.ExpandSelection(run.Processes, run.selected), processIndex) {
					return newUsageError("--until %q names a process that -p does not select", flags.until)
				}
			}
			replayer, err := player.New(command.Context(), timeline.New(analyzer), run.selected)
			if err != nil {
				return err
			}
			replayer.EnableSnapshots()
			if err = flags.runCommands(command, replayer); errors.Is(err, prompt.ErrQuit) {
				err = nil
			}
			return errors.Join(err, replayer.Close())
		})
	}
	return command
}

func (f *debugFlags) runCommands(command *cobra.Command, replayer *player.Player) error {
	ctx, output := command.Context(), command.OutOrStdout()
	interpreter := prompt.NewInterpreter(replayer, output)
	if err := f.runInitialCommands(ctx, interpreter); err != nil || f.isBatch {
		return err
	}
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return interpreter.RunScript(ctx, "standard input", os.Stdin)
	}
	home, err := config.FindHome()
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Replaying %s. Try why, postmortem, goto 1, next or help.\n", display.FormatCount(len(replayer.ListSelected()), "process", "processes"))
	terminal := prompt.NewTerminal(os.Stdin, output, filepath.Join(home, "debug_history"), interpreter.ListCompletions)
	err = interpreter.RunInteractively(ctx, terminal.ReadLine)
	_ = terminal.SaveHistory() // a fleet's home is read-only for its users
	return err
}

func (f *debugFlags) runInitialCommands(ctx context.Context, interpreter *prompt.Interpreter) error {
	if f.until != "" {
		if err := interpreter.RunCommand(ctx, "goto "+f.until); err != nil {
			return err
		}
	}
	for _, path := range f.files {
		if err := interpreter.RunFile(ctx, path); err != nil {
			return err
		}
	}
	return interpreter.RunScript(ctx, "--eval", strings.NewReader(strings.Join(f.commands, "\n")))
}
