package attempt

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"

	"reprise/internal/check/isolation"
)

// SupervisorCommand is the hidden command that calls Supervise.
const SupervisorCommand = "check-supervisor"

// Supervisor is the process of one attempt.
type Supervisor struct {
	StartTime time.Time

	command *exec.Cmd
	input   *gob.Encoder
	output  io.Reader
}

// Start creates a supervisor, which waits for Execute. The caller closes it.
func Start(ctx context.Context) (*Supervisor, error) {
	command := exec.CommandContext(ctx, "/proc/self/exe", SupervisorCommand)
	command.Stderr = os.Stderr
	command.SysProcAttr = isolation.NewNamespaceAttributes()
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("create the sandbox, which needs user namespaces: %w", err)
	}
	return &Supervisor{time.Now(), command, gob.NewEncoder(input), output}, nil
}

// Prepare lets the supervisor launch the scripts before Execute. It returns at once.
func (s *Supervisor) Prepare(spec *Spec) error {
	spec.IsPreparation = true
	if err := s.input.Encode(spec); err != nil {
		return fmt.Errorf("prepare an attempt: %w", err)
	}
	return nil
}

// Execute runs the attempt. The files of its hosts remain until Close.
func (s *Supervisor) Execute(spec *Spec) (*Result, error) {
	var result Result
	if err := s.input.Encode(spec); err != nil {
		return nil, fmt.Errorf("start an attempt: %w", err)
	}
	if err := gob.NewDecoder(s.output).Decode(&result); err != nil {
		return nil, fmt.Errorf("the supervisor of an attempt has ended: %w", err)
	}
	if result.Error != "" {
		return nil, errors.New(result.Error)
	}
	return &result, nil
}

// ResolvePath returns the path at which other processes find one of the supervisor's mount namespace.
func (s *Supervisor) ResolvePath(path string) string {
	return fmt.Sprintf("/proc/%d/root%s", s.command.Process.Pid, path)
}

// Close ends every process of the attempt.
func (s *Supervisor) Close() {
	_, _ = s.command.Process.Kill(), s.command.Wait() // Execute has reported any earlier end
}

// Supervise is the main function of the process that Start creates.
func Supervise(input io.Reader, output io.Writer) error {
	runtime.LockOSThread()
	spec, specs := &Spec{}, gob.NewDecoder(input)
	if err := specs.Decode(spec); err != nil {
		return nil //nolint:nilerr // the check has ended
	}
	attempt := newExecution(spec)
	attempt.reportError(attempt.createSandbox())
	if spec.IsPreparation {
		spec = &Spec{}
		if err := specs.Decode(spec); err != nil {
			return nil //nolint:nilerr // as above
		}
	}
	if err := attempt.run(spec); err != nil {
		attempt.result.Error = err.Error()
	}
	if err := gob.NewEncoder(output).Encode(&attempt.result); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, input)
	return err
}

// prepareHosts builds the root directory, the namespaces and the listeners of each host.
func (e *execution) prepareHosts() error {
	mountPoints, err := isolation.ListMountPoints()
	if err != nil {
		return err
	}
	if e.machineProcfs, err = os.OpenRoot("/proc"); err != nil {
		return err
	}
	if err := isolation.PrepareNamespace(e.StageDirectory); err != nil {
		return err
	}
	for index := range e.Hosts {
		host, hasOwnNetwork := &e.Hosts[index], index == 0 || !e.SharesNetwork
		if e.emptyDirectories, err = host.BuildRoot(e.StageDirectory, mountPoints, e.ClusterDirectories); err != nil {
			return err
		}
		namespaces, err := host.EnterNewNamespaces(hasOwnNetwork, e.Addresses)
		if err != nil {
			return err
		}
		e.namespaces = append(e.namespaces, namespaces)
		if err := e.openListeners(index); err != nil {
			return err
		}
	}
	return nil
}
