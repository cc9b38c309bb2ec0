// Package record is `reprise record`, apart from its help.
//
// Every recorded script waits for this command, and initializing all packages of the binary takes longer
// than the rest of it. So the build initializes this package and its imports first (packaging/postlink), and
// it runs the command from its initializer. It must import little. What it cannot do, such as
// printing help or starting a cluster, it leaves to package cli.
package record

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"reprise/internal/base/cgroup"
	"reprise/internal/base/cmdline"
	"reprise/internal/capture/admission"
	"reprise/internal/capture/launch"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim"
	"reprise/internal/fleet/config"
	"reprise/internal/model/event"
)

// CommandName is the first argument of the command.
const CommandName = "record"

// Exit statuses of a command that was not started, as in env(1).
const (
	exitNotExecutable = 126
	exitNotFound      = 127
)

// ExitError is why the command was not started.
type ExitError struct {
	Status int
	Cause  error
}

// Flags are those of the command.
type Flags struct {
	run, name  string
	labels     []string
	isRequired bool
}

// earlyFailure is the result of a command that ran during initialization.
var earlyFailure *ExitError

func init() {
	if len(os.Args) < 2 || os.Args[1] != CommandName {
		return
	}
	if len(os.Args) > 2 {
		runInternalCommand(os.Args[2], os.Args[3:])
	}
	flags, argv, err := parseArguments(os.Args[2:])
	if err != nil {
		return
	}
	if configuration, err := config.Load(); err == nil && !configuration.IsFirstStartPending() {
		earlyFailure = flags.Exec(argv, func() (*config.Config, error) { return configuration, nil })
	}
}

func parseArguments(arguments []string) (flags *Flags, argv []string, err error) {
	flags, set := &Flags{}, pflag.NewFlagSet(CommandName, pflag.ContinueOnError)
	set.SetOutput(io.Discard)
	flags.AddTo(set)
	err = set.Parse(arguments)
	return flags, set.Args(), err
}

// AddTo defines the flags.
func (f *Flags) AddTo(flags *pflag.FlagSet) {
	flags.SetInterspersed(false)
	flags.StringVar(&f.run, "run", "", "the `RUN` to join (default: $REPRISE_RUN, or a new unique name)")
	flags.StringVar(&f.name, "name", "", "the script's `NAME` within the run (default: its file name without the extension)")
	flags.StringArrayVar(&f.labels, "label", nil, "attach `KEY=VALUE` to the run (repeatable, also with the same key)")
	flags.BoolVar(&f.isRequired, "required", false, "exit with 125 instead of running a command that will not be recorded")
}

// Exec replaces the calling process by the command argv, which is recorded unless that is refused.
func (f *Flags) Exec(argv []string, loadConfiguration func() (*config.Config, error)) *ExitError {
	if earlyFailure != nil {
		return earlyFailure
	}
	script := &event.Script{StartTime: time.Now(), Descriptors: launch.ListInherited()}
	script.WorkingDirectory, _ = os.Getwd() // a script may run in a directory that was deleted
	admission.IdentifyScript(script)
	if err := f.describeScript(script, argv, os.Getenv(admission.RunVariable)); err != nil {
		return &ExitError{Status: launch.ExitNotRecorded, Cause: err}
	}
	path, argv, err := launch.ResolveCommand(argv)
	if err != nil {
		return newExecError(err)
	}
	err = f.execRecorded(loadConfiguration, script, path, argv)
	if f.isRequired {
		return &ExitError{Status: launch.ExitNotRecorded, Cause: fmt.Errorf("cannot record %s: %w", script.Name, err)}
	}
	if !errors.Is(err, errSkipped) {
		launch.ReportRefusal(fmt.Sprintf("%s of run %s runs unrecorded: %v", script.Name, script.Run, err))
	}
	return newExecError(fmt.Errorf("execute %s: %w", path, launch.Exec(path, argv)))
}

func newExecError(err error) *ExitError {
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return &ExitError{Status: exitNotFound, Cause: err}
	}
	return &ExitError{Status: exitNotExecutable, Cause: err}
}

// describeScript completes script, which has an ID and a start time.
func (f *Flags) describeScript(script *event.Script, argv []string, defaultRun string) error {
	if len(argv) == 0 {
		return errors.New("record needs a command: reprise record [flags] -- COMMAND [ARGUMENT...]")
	}
	script.Argv, script.Name = argv, cmp.Or(f.name, cmdline.FindScript(argv).DeriveName())
	script.Run = cmp.Or(f.run, defaultRun, script.FormatDefaultRunName())
	for _, label := range f.labels {
		key, value, hasValue := strings.Cut(label, "=")
		if !hasValue || key == "" {
			return fmt.Errorf("label %q is not KEY=VALUE", label)
		}
		if script.Labels == nil {
			script.Labels = map[string]string{}
		}
		if earlier, isSet := script.Labels[key]; isSet && earlier != value { // no other key of the map has a "="
			script.Labels[key+"="+earlier] = ""
		}
		script.Labels[key] = value
	}
	return admission.ValidateScript(script)
}

var errSkipped error = admission.ErrSkipped

func checkRecordingPolicy(configuration *config.Config, script *event.Script) error {
	host := configuration.GetHostName() // an unknown name matches no selector
	if reason := configuration.Recording.FindSkipReason(config.Script{Run: script.Run, Name: script.Name, Host: host, Command: script.Argv, WorkingDirectory: script.WorkingDirectory}); reason != "" {
		return fmt.Errorf("%w: %s", errSkipped, reason)
	}
	return nil
}

// DescribeRefusedScript does in the agent what record could not do without the Go runtime or the configuration. The policy changes
// without a restart, so it reads the file again. While that is invalid, initial can include a script, but not skip it.
func DescribeRefusedScript(initial *config.Config, refusal *admission.Refusal) error {
	if arguments := refusal.RecordArguments; len(arguments) == 3 &&
		(arguments[0] == launch.StepFlag || arguments[0] == launch.ChildFlag) {
		return nameStep(&refusal.Script, arguments[1], arguments[2], arguments[2:])
	}
	flags, argv, err := parseArguments(refusal.RecordArguments)
	if err != nil {
		return err
	}
	if err := flags.describeScript(&refusal.Script, argv, refusal.DefaultRun); err != nil {
		return err
	}
	if current, err := config.LoadHome(initial.Home); err == nil {
		return checkRecordingPolicy(current, &refusal.Script)
	}
	if checkRecordingPolicy(initial, &refusal.Script) != nil {
		return admission.ErrPolicyUnknown
	}
	return nil
}

// checkPrograms returns an error if the command must be recorded and leads to a program that the shim cannot enter.
func (f *Flags) checkPrograms(argv []string) error {
	if !f.isRequired {
		return nil
	}
	if paths, err := shim.ListPrograms(argv); errors.Is(err, shim.ErrUnrecordable) {
		return fmt.Errorf("%s: %w", paths[len(paths)-1], err)
	}
	return nil
}

func findRestrictions(configuration *config.Config) (restrictions shim.Restrictions, err error) {
	restrictions.Exclusion, err = ring.CompileAutomaton(configuration.Recording.BuildExclusionExpression())
	if err != nil {
		return restrictions, fmt.Errorf("recording.exclude is too long: %w", err)
	}
	if configuration.Recording.LinkSudo {
		restrictions.Launcher = describeLauncher(configuration.Agent.AdmissionTimeout.Duration)
	}
	restrictions.Denied, err = shim.FindDeniedCapabilities()
	return restrictions, err
}

// execRecorded returns only if the command was not started.
func (f *Flags) execRecorded(loadConfiguration func() (*config.Config, error), script *event.Script, path string, argv []string) error {
	configuration, err := loadConfiguration()
	if err != nil {
		return admission.RefuseWithoutConfiguration(os.Args[slices.Index(os.Args, CommandName)+1:], err)
	}
	if err := checkRecordingPolicy(configuration, script); err != nil {
		return err
	}
	agent := configuration.Agent
	client := admission.Client{
		SocketPath: agent.SocketPath, SpoolDirectory: agent.SpoolDirectory, RingDirectory: agent.RingDirectory,
		AdmissionTimeout: agent.AdmissionTimeout.Duration, IsRequired: f.isRequired,
		OnWarning: func(warning string) {
			launch.ReportRefusal(script.Name, " of run ", script.Run, " is recorded, but ", warning)
		},
	}
	if err := shim.CheckKernel(); err != nil {
		return client.Refuse(script, 0, err)
	}
	// The rest is prepared while the agent creates the ring.
	var preparation sync.WaitGroup
	var image *os.File
	var restrictions shim.Restrictions
	var imageError, programError, restrictionError error
	preparation.Go(func() { restrictions, restrictionError = findRestrictions(configuration) })
	preparation.Go(func() { image, imageError = shim.RecordImage.Open() })
	preparation.Go(func() { programError = f.checkPrograms(script.Argv) })
	client.MemoryLimits = cgroup.ListMemoryLimits(os.DirFS("/"))
	startTime := time.Now()
	ringPath, err := client.Admit(script)
	elapsed := time.Since(startTime)
	preparation.Wait()
	defer image.Close()
	if err != nil {
		return err
	}
	if err = cmp.Or(imageError, programError, restrictionError); err == nil {
		err = shim.ExecRecorded(image, ringPath, restrictions, path, argv)
	}
	return client.Refuse(script, elapsed, err)
}
