package causal_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func (s *scenario) forkLauncher(caller *eventtest.Process) *eventtest.Process {
	launcher := caller.ForkChild().EnterAccess(unix.SYS_EXECVE, eventtest.NewBuffers(event.RolePath, "/usr/bin/sudo"))
	s.nameAccess("exec", launcher.AddInput(event.CallUnrecordedExec, 0, nil))
	return launcher
}

func TestNestedScriptBehindWrappersLiesBetweenExecAndWait(t *testing.T) {
	s, caller, killer := newScriptPair()
	launcher := s.forkLauncher(caller)
	nested := s.AddScript("nested", "10.0.0.1")
	nested.Script.ParentPID, nested.Script.AncestorPIDs = 90_001, []uint32{90_000, launcher.PID, caller.PID}
	s.nameAccess("start", nested)
	s.nameAccess("last", nested.PollDescriptor(0, unix.POLLIN, 0))
	s.nameAccess("kill", killer.SendSignal(nested, unix.SIGKILL))
	launcher.EndProcess(0)
	s.nameAccess("wait", caller.WaitChild(launcher))
	nested.EndProcess(int64(unix.SIGKILL)) // the agent notices it after the wait
	s.requireEdgesInclude(t, "exec -> start fork_start recorded", "last -> wait exit_wait recorded", "kill -> wait kill_signal recorded")
}

func TestKillOfNestedScriptPrecedesTheWaitForItsLauncher(t *testing.T) {
	s, caller, killer := newScriptPair()
	launcher := s.forkLauncher(caller)
	nested := s.AddScript("nested", "10.0.0.1")
	nested.PID = launcher.PID
	s.nameAccess("kill", killer.SendSignal(nested, unix.SIGTERM))
	nested.EndProcess(int64(unix.SIGTERM))
	launcher.EndProcess(int64(unix.SIGTERM))
	s.nameAccess("wait", caller.WaitChild(launcher))
	s.requireEdgesInclude(t, "kill -> wait kill_signal recorded")
}
