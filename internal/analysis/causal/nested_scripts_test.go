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

// addNestedScript adds a script below a new launcher of caller.
func (s *scenario) addNestedScript(caller *eventtest.Process) (launcher, nested *eventtest.Process) {
	launcher, nested = s.forkLauncher(caller), s.AddScript("nested", "10.0.0.1")
	nested.Script.ParentPID = launcher.PID
	return launcher, nested
}

func TestPipeReachesANestedScript(t *testing.T) {
	s, caller, _ := newScriptPair()
	ends := eventtest.NewBuffers(event.RoleStruct, encodeFields([]int32{3, 4})).Append(event.RolePairInodes, encodeFields([]uint64{7, 7}))
	caller.EnterAccess(unix.SYS_PIPE2, nil, 1).ExitAccess(0, ends)
	_, nested := s.addNestedScript(caller)
	nested.Script.Descriptors = []event.Inherited{{Descriptor: 0, Mode: unix.S_IFIFO, Path: "pipe:[7]", Device: 14, Inode: 7}}
	s.nameAccess("write", caller.WritePayload(4, "line"))
	s.nameAccess("read", nested.ReadPayload(0, "line"))
	s.requireEdgesInclude(t, "write -> read send_receive recorded")
}

func TestForwardedSignalFollowsTheKillOfTheWrapper(t *testing.T) {
	s, caller, killer := newScriptPair()
	launcher, nested := s.addNestedScript(caller)
	s.nameAccess("kill", killer.SendSignal(launcher, unix.SIGTERM))
	s.nameAccess("handler", nested.HandleSignal(unix.SIGTERM, launcher))
	launcher.EndProcess(0)
	s.requireEdgesInclude(t, "kill -> handler kill_signal likely")
}

func TestScriptsOfOneLauncherKeepTheirSequence(t *testing.T) {
	s, caller, _ := newScriptPair()
	launcher, first := s.addNestedScript(caller)
	s.nameAccess("exit", first.ExitProcess(0))
	second := s.AddScript("next", "10.0.0.1")
	second.Script.ParentPID = launcher.PID
	s.nameAccess("start", second)
	launcher.EndProcess(0)
	s.requireEdgesInclude(t, "exit -> start exit_wait guess")
}
