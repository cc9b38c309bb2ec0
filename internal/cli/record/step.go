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
// its streams are the script's, and leaves a gap.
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

// nameStep completes step from the arguments of the launcher.
func nameStep(step *event.Script, callerRingPath, path string, argv []string) error {
	step.Argv, step.Name = argv, cmdline.FindScript(append([]string{path}, argv[min(len(argv), 1):]...)).DeriveName()
	id, err := hex.DecodeString(strings.TrimSuffix(filepath.Base(callerRingPath), filepath.Ext(callerRingPath)))
	if copy(step.Caller[:], id); err != nil || !step.IsStep() {
		return fmt.Errorf("%s is not the path of a ring", callerRingPath)
	}
	return nil
}

// newStep describes the calling process as a step.
func newStep(callerRingPath, path string, argv []string) (*event.Script, admission.Client, error) {
	step := &event.Script{StartTime: time.Now(), Descriptors: launch.ListInherited()}
	step.WorkingDirectory, _ = os.Getwd() // it may be deleted, or hidden from this user
	directory := filepath.Dir(callerRingPath)
	client := admission.Client{
		SocketPath: filepath.Join(directory, admission.StepSocketName), RingDirectory: directory,
		AdmissionTimeout: defaultCheckTimeout,
	}
	return step, client, nameStep(step, callerRingPath, path, argv)
}

func execRecordedStep(callerRingPath, path string, argv []string) error {
	step, client, err := newStep(callerRingPath, path, argv)
	if err != nil {
		return err
	}
	if len(argv) == 0 {
		return client.Refuse(step, 0, errors.New("the step has no arguments"))
	}
	denied, err := shim.FindDeniedCapabilities()
	if err != nil {
		return client.Refuse(step, 0, err)
	}
	image, err := shim.RecordImage.Open()
	if err != nil {
		return client.Refuse(step, 0, err)
	}
	defer image.Close()
	client.MemoryLimits = cgroup.ListMemoryLimits(os.DirFS("/"))
	ringPath, err := client.Admit(step)
	if err != nil {
		return err
	}
	restrictions := shim.Restrictions{Denied: denied, Launcher: describeLauncher(0)}
	if restrictions.Launcher != nil { // so its shim knows that the script has other rings
		restrictions.Launcher.StepPIDs[step.PID%ring.StepPIDCount] = step.PID
	}
	return client.Refuse(step, 0, shim.ExecRecorded(image, ringPath, restrictions, path, argv))
}

// PrepareStep applies the current policy of home in the agent. The caller was included and sampled, so its steps are.
// The error is admission.ErrSkipped unless the step is to leave a gap.
func PrepareStep(home string, step *event.Script) ([]ring.AutomatonState, error) {
	configuration, err := config.LoadHome(home)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", admission.ErrPolicyUnknown, err)
	}
	policy := &configuration.Recording
	isEnabled := policy.Enabled
	policy.Enabled, policy.Include, policy.Percentage = true, nil, 100
	if !policy.LinkSudo || checkRecordingPolicy(configuration, step) != nil {
		return nil, admission.ErrSkipped
	}
	if !isEnabled {
		return nil, errors.New("recording.enabled has become false since its script started")
	}
	return ring.CompileAutomaton(policy.BuildExclusionExpression())
}
