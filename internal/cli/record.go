package cli

import (
	"cmp"
	"encoding/base32"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/launch"
	"reprise/internal/capture/shim"
	"reprise/internal/fleet/cluster"
	"reprise/internal/fleet/config"
	"reprise/internal/model/event"
)

// Exit statuses of record's own failures, as in env(1).
const (
	exitNotRecorded   = launch.ExitNotRecorded
	exitNotExecutable = 126
	exitNotFound      = 127
)

func init() { registerCommand(newRecordCommand) }

type recordFlags struct {
	run, name  string
	labels     []string
	isRequired bool
}

func newRecordCommand() *cobra.Command {
	flags := &recordFlags{}
	command := &cobra.Command{
		Use:     "record [flags] -- COMMAND [ARGUMENT...]",
		Short:   "Run a command and record it",
		GroupID: groupRecord,
		Long: `Record becomes COMMAND: its process ID, descriptors, signals and exit status are
those of the command. With no configuration at all it first starts a local cluster.

If recording is refused, the command runs unrecorded and record says so, on the
terminal or else to syslog. Record's own failures exit with 125, a command that cannot
be executed with 126, and one that is not found with 127.

A program that cannot be recorded, such as a setuid one, runs as a hidden component, of
which only the start and the end are recorded. With --required it does not run.`,
		Example: "  reprise record --run change-4711 --name push-vlans -- ./push_vlans.py core-1",
		RunE:    flags.recordCommand,
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return &exitError{status: exitNotRecorded, cause: err} })
	flags.addTo(command.Flags())
	return command
}

func (f *recordFlags) addTo(flags *pflag.FlagSet) {
	flags.SetInterspersed(false)
	flags.StringVar(&f.run, "run", "", "the `RUN` to join (default: $REPRISE_RUN, or a new unique name)")
	flags.StringVar(&f.name, "name", "", "the script's `NAME` within the run (default: its file name)")
	flags.StringArrayVar(&f.labels, "label", nil, "attach `KEY=VALUE` to the run (repeatable)")
	flags.BoolVar(&f.isRequired, "required", false, "exit with 125 instead of running a command that will not be recorded")
}

func (f *recordFlags) recordCommand(command *cobra.Command, argv []string) error {
	script := &event.Script{StartTime: time.Now(), Descriptors: launch.ListInherited()}
	script.WorkingDirectory, _ = os.Getwd() // a script may run in a directory that was deleted
	admission.IdentifyScript(script)
	if err := f.describeScript(script, argv, os.Getenv(admission.RunVariable)); err != nil {
		return &exitError{status: exitNotRecorded, cause: err}
	}
	path, argv, err := launch.ResolveCommand(argv)
	if err != nil {
		return newExecError(err)
	}
	if f.isRequired {
		if paths, err := shim.ListPrograms(script.Argv); errors.Is(err, shim.ErrUnrecordable) {
			return &exitError{status: exitNotRecorded, cause: fmt.Errorf("cannot record %s: %w", paths[len(paths)-1], err)}
		}
	}
	err = execRecorded(command, script, path, argv)
	if f.isRequired {
		return &exitError{status: exitNotRecorded, cause: fmt.Errorf("cannot record %s: %w", script.Name, err)}
	}
	if !errors.Is(err, errSkipped) {
		launch.ReportRefusal(fmt.Sprintf("%s of run %s runs unrecorded: %v", script.Name, script.Run, err))
	}
	return newExecError(fmt.Errorf("execute %s: %w", path, launch.Exec(path, argv)))
}

func newExecError(err error) error {
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return &exitError{status: exitNotFound, cause: err}
	}
	return &exitError{status: exitNotExecutable, cause: err}
}

// describeScript completes script, which has an ID and a start time.
func (f *recordFlags) describeScript(script *event.Script, argv []string, defaultRun string) error {
	if len(argv) == 0 {
		return errors.New("record needs a command: reprise record [flags] -- COMMAND [ARGUMENT...]")
	}
	const suffixLength = 6
	suffix := strings.ToLower(base32.StdEncoding.EncodeToString(script.ID[:])[:suffixLength])
	script.Argv, script.Name = argv, cmp.Or(f.name, launch.DeriveName(argv))
	script.Run = cmp.Or(f.run, defaultRun, fmt.Sprintf("%s-%s-%s", script.Name, script.StartTime.UTC().Format("20060102-150405"), suffix))
	for _, label := range f.labels {
		key, value, hasValue := strings.Cut(label, "=")
		if !hasValue || key == "" {
			return fmt.Errorf("label %q is not KEY=VALUE", label)
		}
		if script.Labels == nil {
			script.Labels = map[string]string{}
		}
		script.Labels[key] = value
	}
	return admission.ValidateScript(script)
}

var errSkipped = errors.New("the recording policy skips it")

func checkRecordingPolicy(configuration *config.Config, script *event.Script) error {
	host := configuration.GetHostName() // an unknown name matches no selector
	if reason := configuration.Recording.FindSkipReason(config.Script{Run: script.Run, Name: script.Name, Host: host, Command: script.Argv}); reason != "" {
		return fmt.Errorf("%w: %s", errSkipped, reason)
	}
	return nil
}

// describeRefusedScript does in the agent what record could not do without the Go runtime or the configuration.
func describeRefusedScript(configuration *config.Config, refusal *admission.Refusal) error {
	parsed, flags := &recordFlags{}, pflag.NewFlagSet("record", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	parsed.addTo(flags)
	if err := flags.Parse(refusal.RecordArguments); err != nil {
		return err
	}
	if err := parsed.describeScript(&refusal.Script, flags.Args(), refusal.DefaultRun); err != nil {
		return err
	}
	return checkRecordingPolicy(configuration, &refusal.Script)
}

// execRecorded returns only if the command was not started.
func execRecorded(command *cobra.Command, script *event.Script, path string, argv []string) error {
	configuration, err := cluster.LoadOrStart(command.Context())
	if err != nil {
		return admission.RefuseWithoutConfiguration(os.Args[slices.Index(os.Args, command.Name())+1:], err)
	}
	if err := checkRecordingPolicy(configuration, script); err != nil {
		return err
	}
	agent := configuration.Agent
	client := admission.Client{SocketPath: agent.SocketPath, SpoolDirectory: agent.SpoolDirectory, AdmissionTimeout: agent.AdmissionTimeout.Duration}
	image, err := shim.OpenRecordImage()
	if err != nil {
		return client.Refuse(script, 0, err)
	}
	defer image.Close()
	startTime := time.Now()
	ringPath, err := client.Admit(script)
	if err != nil {
		return err
	}
	elapsed := time.Since(startTime)
	return client.Refuse(script, elapsed, shim.ExecRecorded(image, ringPath, path, argv))
}
