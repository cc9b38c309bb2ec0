package causal_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func listDirectory(process *eventtest.Process, path string) *eventtest.Process {
	return process.OpenFile(9, path, unix.O_RDONLY|unix.O_DIRECTORY).AddInput(unix.SYS_GETDENTS64, 0, nil, 9).CloseDescriptor(9)
}

func killGroup(sender, leader *eventtest.Process, signal unix.Signal) *eventtest.Process {
	return sender.EnterAccess(unix.SYS_KILL, nil, -int(leader.PID), int(signal)).ExitAccess(0, nil)
}

func TestProcessListingFollowsStartAndEnd(t *testing.T) {
	s, worker, poller := newScriptPair()
	s.nameAccess("start", worker)
	s.nameAccess("present", listDirectory(poller, "/proc"))
	listDirectory(poller, "/proc")
	s.nameAccess("exit", worker.ExitProcess(0))
	listDirectory(poller, "/proc/self/fd")
	s.nameAccess("absent", listDirectory(poller, "/proc"))
	listDirectory(poller, "/proc")
	s.requireEdges(t, "start -> present start_listing likely", "exit -> absent exit_check likely")
}

func TestOnlyAnAwaitedListingSparesALaterOne(t *testing.T) {
	s, worker, shell := newScriptPair()
	worker.ExitProcess(0)
	first, second := listDirectory(shell.ForkChild(), "/proc").ExitProcess(0), listDirectory(shell.ForkChild(), "/proc").ExitProcess(0)
	shell.WaitChild(listDirectory(shell.WaitChild(first).WaitChild(second).ForkChild(), "/proc").ExitProcess(0))
	if count := countEdges(t, s, infer.RuleExitCheck); count != 3 {
		t.Errorf("there are %d edges, expected two from the worker and one from the first child: %q", count, s.describeEdges(t))
	}
}

func TestProcessListingFollowsTheFatalKill(t *testing.T) {
	s, victim, poller := newScriptPair()
	victim.CloseDescriptor(0)
	listDirectory(poller, "/proc")
	s.nameAccess("kill", s.AddScript("killer", "10.0.0.1").CloseDescriptor(0).SendSignal(victim, unix.SIGKILL))
	victim.EndProcess(int64(unix.SIGKILL))
	s.nameAccess("absent", listDirectory(poller, "/proc"))
	s.findEdge(t, "kill", "absent")
}

func TestStoppedProcessResumesAfterItsSignal(t *testing.T) {
	s, controller, worker := newScriptPair()
	worker.CloseDescriptor(0)
	controller.SendSignal(worker, unix.SIGCONT) // it is not stopped
	worker.SendSignal(worker, unix.SIGSTOP)
	s.nameAccess("continue", controller.SendSignal(worker, unix.SIGCONT))
	s.nameAccess("resumed", worker.CloseDescriptor(1))
	worker.CloseDescriptor(2)
	s.requireEdges(t, "continue -> resumed continue_resume likely")
}

func TestWaitFollowsTheStopThatItReports(t *testing.T) {
	s, controller, parent := newScriptPair()
	child := parent.ForkChild().CloseDescriptor(0)
	s.nameAccess("stop", controller.SendSignal(child, unix.SIGSTOP))
	s.nameAccess("wait", parent.EnterAccess(unix.SYS_WAIT4, nil, -1, 1, unix.WUNTRACED).
		ExitAccess(int(child.PID), eventtest.NewBuffers(event.RoleStruct, encodeFields(int32(unix.SIGSTOP)<<8|0x7f))))
	s.findEdge(t, "stop", "wait")
}

func TestGroupThatTheParentAssignedIsKilledAndChecked(t *testing.T) {
	s, killer, parent := newScriptPair()
	leader, member, bystander := parent.ForkChild().CloseDescriptor(0), parent.ForkChild(), parent.ForkChild().ExitProcess(0)
	parent.AddInput(unix.SYS_SETPGID, 0, nil, int(leader.PID), 0).AddInput(unix.SYS_SETPGID, 0, nil, int(member.PID), int(leader.PID)).WaitChild(bystander)
	s.nameAccess("last", member.CloseDescriptor(0))
	s.nameAccess("kill", killGroup(killer, leader, unix.SIGTERM))
	leader.EndProcess(int64(unix.SIGTERM))
	s.nameAccess("wait", parent.WaitChild(member.EndProcess(int64(unix.SIGTERM))))
	s.nameAccess("check", killGroup(s.AddScript("poller", "10.0.0.1"), leader, 0).SetErrno(unix.ESRCH))
	s.findEdge(t, "kill", "wait")
	s.findEdge(t, "kill", "check")
	if s.findEdge(t, "last", "check"); countEdges(t, s, infer.RuleExitCheck) != 2 {
		t.Errorf("expected edges from the two members only: %q", s.describeEdges(t))
	}
}

func TestListingsOfTwoNamespacesAreIndependent(t *testing.T) {
	s, worker, shell := newScriptPair()
	worker.ExitProcess(0)
	inner := listDirectory(shell, "/proc").ForkChildWithPID(1, 900)
	s.nameAccess("exit", listDirectory(inner, "/proc").ForkChildWithPID(2, 0).ExitProcess(0))
	s.nameAccess("absent", listDirectory(inner, "/proc"))
	listDirectory(shell.WaitChild(inner.ExitProcess(0)).SetResult(900), "/proc")
	s.findEdge(t, "exit", "absent")
}
