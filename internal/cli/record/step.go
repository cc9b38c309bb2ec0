package record

// `reprise record --step RING PATH ARGV...` records PATH as a step of the script with that ring. It reads no
// configuration and not the ring, which its user may be denied. The agent applies the policy.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/cgroup"
	"reprise/internal/base/cmdline"
	"reprise/internal/capture/admission"
	"reprise/internal/capture/launch"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim"
	"reprise/internal/fleet/config"
	"reprise/internal/model/event"
)

// execStep returns only if the program cannot be executed. One that cannot be recorded runs without a message, since
// its streams are the script's, and replay reports an unrecorded program.
func execStep(callerRingPath, path string, argv []string) error {
	restoreSudoCommand(callerRingPath, path, argv)
	_ = execRecordedStep(callerRingPath, path, argv)
	return fmt.Errorf("execute %s: %w", path, launch.Exec(path, argv))
}

func listStepArguments(callerRingPath, path string, argv []string) []string {
	return slices.Concat([]string{os.Args[0], CommandName, launch.StepFlag, callerRingPath, path}, argv)
}

// restoreSudoCommand gives the command of a linked sudo the variable that it would have without the link.
func restoreSudoCommand(callerRingPath, path string, argv []string) {
	const name = "SUDO_COMMAND"
	prefix := strings.Join(listStepArguments(callerRingPath, path, argv[:min(len(argv), 1)]), " ")
	if arguments, isLinked := strings.CutPrefix(os.Getenv(name), prefix); isLinked {
		launch.ReplaceVariable(name, path+arguments)
	}
}

func execRecordedStep(callerRingPath, path string, argv []string) error {
	if len(argv) == 0 {
		return errors.New("the step has no arguments")
	}
	step := &event.Script{StartTime: time.Now(), Descriptors: launch.ListInherited(), Argv: argv}
	step.WorkingDirectory, _ = os.Getwd() // it may be deleted, or hidden from this user
	step.Name = cmdline.FindScript(append([]string{path}, argv[1:]...)).DeriveName()
	id, err := hex.DecodeString(strings.TrimSuffix(filepath.Base(callerRingPath), filepath.Ext(callerRingPath)))
	if copy(step.Caller[:], id); err != nil {
		return err
	}
	admission.IdentifyScript(step)
	denied, err := shim.FindDeniedCapabilities()
	if err != nil {
		return err
	}
	image, err := shim.RecordImage.Open()
	if err != nil {
		return err
	}
	defer image.Close()
	directory := filepath.Dir(callerRingPath)
	client := admission.Client{
		SocketPath: filepath.Join(directory, admission.StepSocketName), RingDirectory: directory,
		AdmissionTimeout: defaultCheckTimeout, MemoryLimit: cgroup.ReadMemoryLimit(os.DirFS("/")),
	}
	ringPath, err := client.AdmitStep(step)
	if err != nil {
		return err
	}
	return shim.ExecRecorded(image, ringPath, shim.Restrictions{Denied: denied, Launcher: describeLauncher(0)}, path, argv)
}

// PrepareStep applies the current policy of home in the agent. The caller was included and sampled, so its steps are.
func PrepareStep(home string, step *event.Script) ([]ring.AutomatonState, error) {
	configuration, err := config.LoadHome(home)
	if err != nil {
		return nil, err
	}
	policy := &configuration.Recording
	policy.Include, policy.Percentage = nil, 100
	expression := policy.BuildExclusionExpression()
	// Only the caller's ring says which pipes carry the text of an excluded script.
	isInputPipe := func(inherited event.Inherited) bool {
		isOutput := inherited.Descriptor == unix.Stdout || inherited.Descriptor == unix.Stderr
		return inherited.Mode&unix.S_IFMT == unix.S_IFIFO && !isOutput
	}
	if !policy.LinkSudo || expression != "" && slices.ContainsFunc(step.Descriptors, isInputPipe) {
		return nil, errSkipped
	}
	if err := checkRecordingPolicy(configuration, step); err != nil {
		return nil, err
	}
	return ring.CompileAutomaton(expression)
}
