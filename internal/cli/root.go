// Package cli implements the reprise command line, one file per command.
//
// A file registers its command from init, parses flags, calls one package and prints the result. Logic
// that a second front end could need belongs in that package. open.go gives every command its
// configuration, store client and catalog. An error that carries an exit status is an exitError. This is
// also the only place that chooses settings of the whole process, such as those of the garbage collector.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"reprise/internal/base/version"
	"reprise/internal/model/display"
)

// Exit statuses of every command except record, which exits as env(1) does.
const (
	exitDiverged = 1
	exitUsage    = 2
	exitGap      = 3
	exitFailure  = 4
)

// Help groups.
const (
	groupRecord  = "record"
	groupInspect = "inspect"
	groupReplay  = "replay"
	groupOperate = "operate"
)

// exitError selects the exit status. A nil cause prints no message.
type exitError struct {
	status int
	cause  error
}

func (e *exitError) Error() string {
	if e.cause == nil {
		return fmt.Sprintf("exit status %d", e.status)
	}
	return e.cause.Error()
}

func (e *exitError) Unwrap() error { return e.cause }

// newUsageError reports an invalid flag or argument value.
func newUsageError(format string, arguments ...any) error {
	return &exitError{status: exitUsage, cause: fmt.Errorf(format, arguments...)}
}

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Each command's file calls it from init.
func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// NewRootCommand builds the command tree.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "reprise",
		Short:             "Record fleets of scripts and replay any subset of them",
		Version:           version.GetVersion(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		DisableAutoGenTag: true,
	}
	root.AddGroup(
		&cobra.Group{ID: groupRecord, Title: "Record:"},
		&cobra.Group{ID: groupInspect, Title: "Inspect:"},
		&cobra.Group{ID: groupReplay, Title: "Replay:"},
		&cobra.Group{ID: groupOperate, Title: "Operate:"},
	)
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	classifyRunErrors(root)
	return root
}

// classifyRunErrors gives exitFailure to unclassified errors of RunE. Any error
// that remains unclassified therefore comes from parsing the command line.
func classifyRunErrors(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			err := run(command, arguments)
			if _, isClassified := errors.AsType[*exitError](err); err == nil || isClassified {
				return err
			}
			return &exitError{status: exitFailure, cause: err}
		}
	}
	for _, child := range command.Commands() {
		classifyRunErrors(child)
	}
}

func addJSONFlag(command *cobra.Command) *bool {
	isJSON := new(bool)
	bindJSONFlag(command, isJSON)
	return isJSON
}

func bindJSONFlag(command *cobra.Command, isJSON *bool) {
	command.Flags().BoolVar(isJSON, "json", false, "print JSON Lines")
}

// newInterruptContext returns a context that SIGINT, SIGTERM and SIGHUP cancel. Commands
// that must clean up opt in; the others keep the default signal actions.
func newInterruptContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		signals = append(signals, syscall.SIGHUP)
	}
	return signal.NotifyContext(command.Context(), signals...)
}

// Execute runs the command line and returns the exit status.
func Execute(arguments []string) int {
	root := NewRootCommand()
	root.SetArgs(arguments)
	command, err := root.ExecuteC()
	if err == nil {
		return 0
	}
	classified, isClassified := errors.AsType[*exitError](err)
	if !isClassified {
		classified = &exitError{status: exitUsage, cause: err}
	}
	if classified.cause != nil {
		// An error may quote recorded paths.
		fmt.Fprintf(os.Stderr, "reprise: %s\n", (&display.Formatter{Reveal: true}).FormatLines(err.Error()))
	}
	if classified.status == exitUsage {
		fmt.Fprintf(os.Stderr, "Usage: %s\nRun '%s --help' for more.\n", command.UseLine(), command.CommandPath())
	}
	return classified.status
}
