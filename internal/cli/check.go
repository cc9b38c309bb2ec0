package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/check"
	"reprise/internal/check/attempt"
	"reprise/internal/check/scenario"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/recording/export"
	"reprise/internal/replay/scratch"
)

func init() {
	registerCommand(newCheckCommand)
	registerCommand(newExploreCommand)
	registerCommand(func() *cobra.Command {
		return &cobra.Command{Use: attempt.SupervisorCommand, Hidden: true, Args: cobra.NoArgs, RunE: func(*cobra.Command, []string) error {
			return attempt.Supervise(os.Stdin, os.Stdout)
		}}
	})
	registerCommand(func() *cobra.Command {
		return &cobra.Command{
			Use:    check.ClusterCommand,
			Hidden: true,
			Args:   cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
				return check.ServeCluster(command.Context(), arguments[0], os.Stdin, os.Stdout)
			},
		}
	})
}

func newCheckCommand() *cobra.Command {
	return addSearchFlags(check.Check, &cobra.Command{
		Use:   "check RUN --source DIR [--live RECORDED=SCRATCH]",
		Short: "Test a fix under every order of the racing requests",
		Long: `Run the racing scripts again in a sandbox, against scratch services. The unedited scripts must fail as recorded.
The edited ones then get the recorded order and fault, and every other order of their conflicting requests.
An attempt fails if a script or --assert exits nonzero, or if a script hangs.

The exit status is 0 for fixed, 1 for still_fails, and 3 for race_not_exercised and inconclusive.`,
		Example: "  reprise source nightly -o fix && $EDITOR fix/opt/jobs/allocate.py\n" +
			"  reprise check nightly --source fix --live 10.1.0.5:6379=127.0.0.1:7000",
	})
}

func newExploreCommand() *cobra.Command {
	return addSearchFlags(check.Explore, &cobra.Command{
		Use:   "explore RUN [--live RECORDED=SCRATCH]",
		Short: "Search a run that passed for an order or a timeout that fails",
		Long: `Run the scripts again as check does, in every order of their conflicting requests and with a timeout of each write.

The exit status is 0 for no_failure, 1 for failure_found, and 3 for inconclusive.`,
		Example: "  reprise explore nightly --live 10.1.0.5:6379=127.0.0.1:7000",
	})
}

const maxJobCount = 256

// searchCommand holds the flags of check or explore.
type searchCommand struct {
	*inspection
	search             func(context.Context, *inspect.Analyzer, check.Options) (*check.Report, error)
	options            check.Options
	concurrentPatterns []string
	isVerbose          bool
	junitPath          string
}

func addSearchFlags(
	search func(context.Context, *inspect.Analyzer, check.Options) (*check.Report, error),
	command *cobra.Command,
) *cobra.Command {
	s := &searchCommand{inspection: newInspection(command).addJSONFlag(command).addProcessFlag(command), search: search}
	flags := command.Flags()
	flags.StringArrayVar(
		&s.options.Sources,
		"source",
		nil,
		"use a checkout `DIR`, the edited output of 'reprise source', or RECORDED_PATH=LOCAL_PATH (repeatable)",
	)
	flags.StringArrayVar(&s.options.Routes, "live", nil, "serve a peer from a scratch service, given as `RECORDED=SCRATCH` (repeatable)")
	flags.StringVar(&s.options.Setup, "setup", "", "run the shell `COMMAND` before each attempt, to reset the scratch services")
	flags.StringVar(&s.options.Assert, "assert", "", "run the shell `COMMAND` after each attempt, which fails if that does")
	flags.StringArrayVar(
		&s.concurrentPatterns,
		"concurrent",
		nil,
		"let the scripts `NAME` overlap even if they did not (a glob; repeatable)",
	)
	flags.DurationVar(&s.options.Timeout, "timeout", check.DefaultTimeout, "start no attempt after this time")
	flags.DurationVar(&s.options.MaxPause, "max-pause", check.DefaultMaxPause, "give an application or a device this time to expire a lock")
	flags.IntVarP(&s.options.Jobs, "jobs", "j", 0,
		"run `COUNT` attempts at once (default: one for each processor, without --live and --setup)")
	flags.Func("assume", fmt.Sprintf("accept an untested `PROPERTY`, one of %s (repeatable)", attempt.ListAssumptions()), s.addAssumption)
	flags.StringVar(&s.junitPath, "junit", "", "also write the verdict to `FILE` as JUnit XML")
	flags.BoolVarP(&s.isVerbose, "verbose", "v", false, "print the steps of every attempt")
	command.GroupID, command.Args = groupReplay, cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := newInterruptContext(command)
		defer cancel()
		if s.options.Jobs < 0 || s.options.Jobs > maxJobCount {
			return newUsageError("--jobs is %d, expected 1 to %d", s.options.Jobs, maxJobCount)
		}
		if s.junitPath != "" { // a pipeline must not find the verdict of an earlier check after an error
			if err := os.WriteFile(s.junitPath, nil, 0o666); err != nil {
				return newUsageError("--junit: %w", err)
			}
		}
		return s.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *inspect.Analyzer) error {
			if len(s.processPatterns) > 0 {
				s.options.Selected = run.selected
			}
			return s.runSearch(ctx, analyzer, command, arguments[0])
		})
	}
	return command
}

func (s *searchCommand) addAssumption(name string) error {
	known := attempt.ListAssumptions()
	if !slices.Contains(known, attempt.Assumption(name)) {
		return fmt.Errorf("expected one of %q", known)
	}
	s.options.Assumptions = append(s.options.Assumptions, attempt.Assumption(name))
	return nil
}

func (s *searchCommand) runSearch(ctx context.Context, analyzer *inspect.Analyzer, command *cobra.Command, runName string) (err error) {
	output, startTime := command.OutOrStdout(), time.Now()
	if s.options.Allowlist, err = loadLiveAllowlist(); err != nil {
		return err
	}
	s.options.ImportRun = importRun
	s.options.OnAttempt = func(finished *check.AttemptReport) { s.printAttempt(output, finished) }
	s.options.IsConcurrent = func(name string) bool {
		return slices.ContainsFunc(s.concurrentPatterns, func(pattern string) bool {
			isMatch, _ := path.Match(pattern, name) // a malformed pattern matches nothing
			return isMatch
		})
	}
	report, err := s.search(ctx, analyzer, s.options)
	progress.Clear()
	_, isRefused := errors.AsType[*scratch.RefusalError](err)
	_, isMisused := errors.AsType[*scenario.UsageError](err)
	switch {
	case isRefused || isMisused:
		return newUsageError("%w", err)
	case err != nil:
		return err
	case s.isJSON:
		err = display.WriteJSONLines(output, report)
	default:
		report.WriteText(output)
	}
	if err == nil && s.junitPath != "" {
		var encoded bytes.Buffer
		err = report.WriteJUnit(&encoded, command.CommandPath(), runName, time.Since(startTime))
		err = errors.Join(err, os.WriteFile(s.junitPath, encoded.Bytes(), 0o666))
	}
	status, isFailure := map[check.Verdict]int{
		check.VerdictStillFails: exitDiverged, check.VerdictFailureFound: exitDiverged,
		check.VerdictNotExercised: exitGap, check.VerdictInconclusive: exitGap,
	}[report.Verdict]
	if err == nil && isFailure {
		return &exitError{status: status}
	}
	return err
}

func (s *searchCommand) printAttempt(output io.Writer, finished *check.AttemptReport) {
	switch {
	case !s.isVerbose:
		progress.Show(func() string { return fmt.Sprintf("attempt %d, of the %s scripts", finished.Number, finished.Code) })
	case s.isJSON:
		_ = display.WriteJSONLines(output, finished) // the last line reports a broken output
	default:
		progress.Clear()
		fmt.Fprintf(output, "Attempt %d (%s): %s\n", finished.Number, finished.Code, finished.Result)
		check.WriteSteps(output, finished.Steps)
	}
}

func importRun(ctx context.Context, path string) error {
	catalog, closeCatalog, err := openCatalog()
	if err != nil {
		return err
	}
	defer closeCatalog()
	_, err = export.Import(ctx, catalog, path)
	return err
}
