package causal_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestExistingDirectoryFollowsOnlyACreationThatCanBeItsOwn(t *testing.T) {
	checkDirectory := func(s *scenario, process *eventtest.Process, changeTime time.Duration) {
		sample := s.ListClockSamples(process.Script.BootID)[0]
		status := encodeFields(unix.Stat_t{Ino: 7, Mode: unix.S_IFDIR, Ctim: unix.NsecToTimespec(sample.Realtime - sample.Monotonic + int64(changeTime) + 1)})
		process.AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, "/b/logs").Append(event.RoleStruct, status))
	}
	for name, test := range map[string]struct {
		continueScript func(s *scenario, second *eventtest.Process)
		expected       []string
	}{
		"no check": {func(*scenario, *eventtest.Process) {}, []string{"create -> refusal write_read guess"}},
		"equally old": {func(s *scenario, second *eventtest.Process) {
			checkDirectory(s, second, 2*time.Second-time.Millisecond)
		}, []string{"create -> refusal write_read guess"}},
		"older":   {func(s *scenario, second *eventtest.Process) { checkDirectory(s, second, time.Second) }, nil},
		"entered": {func(_ *scenario, second *eventtest.Process) { changePath(second, unix.SYS_CHDIR, "logs") }, nil},
		"older and changed": {func(s *scenario, second *eventtest.Process) {
			checkDirectory(s, second, time.Second)
			checkDirectory(s, changePath(second.SetTime(5*time.Second), unix.SYS_MKDIR, "/b/logs").SetErrno(unix.EEXIST), 4*time.Second)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s, first, second := newScriptPair()
			changePath(second, unix.SYS_CHDIR, "/b")
			s.nameAccess("create", changePath(first.SetTime(2*time.Second), unix.SYS_MKDIR, "/a/logs"))
			s.nameAccess("refusal", changePath(second.SetTime(3*time.Second), unix.SYS_MKDIR, "/b/logs").SetErrno(unix.EEXIST))
			test.continueScript(s, second)
			second.PollDescriptor(0, unix.POLLIN, 0)
			s.requireEdges(t, test.expected...)
		})
	}
}

func TestNewPermissionFollowsAChmodOfAnotherPath(t *testing.T) {
	for _, results := range [][2]unix.Errno{{unix.EACCES, 0}, {0, unix.EACCES}} {
		s, first, second := newScriptPair()
		changePath(s.AddScript("earlier", "10.0.0.1").SetTime(time.Second), unix.SYS_CHMOD, "/unrelated")
		checkPath(second.SetTime(2*time.Second).PollDescriptor(0, unix.POLLIN, 0), "/tool", results[0]).PollDescriptor(0, unix.POLLIN, 0)
		s.nameAccess("chmod", changePath(first.SetTime(3*time.Second), unix.SYS_CHMOD, "/link"))
		checkPath(second.SetTime(4*time.Second), "/other", results[1]).PollDescriptor(0, unix.POLLIN, 0)
		s.nameAccess("check", checkPath(second, "/tool", results[1]).PollDescriptor(0, unix.POLLIN, 0))
		s.requireEdges(t, "chmod -> check write_read guess")
	}
}

func TestDenialFollowsTheChmodOfItsDirectory(t *testing.T) {
	s, first, second := newScriptPair()
	s.nameAccess("chmod", changePath(first, unix.SYS_CHMOD, "/d"))
	s.nameAccess("open", changePath(second, unix.SYS_OPEN, "/d/e/f").SetErrno(unix.EACCES))
	s.requireEdges(t, "chmod -> open write_read likely")
}

func TestExecFollowsTheChangeOfItsProgram(t *testing.T) {
	for name, change := range map[string]func(*eventtest.Process) *eventtest.Process{
		"chmod":   func(p *eventtest.Process) *eventtest.Process { return changePath(p, unix.SYS_CHMOD, "/current/tool") },
		"removal": func(p *eventtest.Process) *eventtest.Process { return changePath(p, unix.SYS_UNLINK, "/current/tool") },
		"link":    func(p *eventtest.Process) *eventtest.Process { return renamePath(p, "/next", "/current") },
		"write": func(p *eventtest.Process) *eventtest.Process {
			return p.OpenFile(3, "/current/tool", unix.O_WRONLY).CloseDescriptor(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, first, second := newScriptPair()
			s.nameAccess("change", change(first))
			if s.nameAccess("exec", changePath(second, unix.SYS_EXECVE, "/current/tool")); name == "removal" {
				second.SetErrno(unix.ENOENT)
			}
			s.requireEdges(t, "change -> exec write_read likely")
		})
	}
}

func TestDatagramToAMovedAddressPrecedesItsReceive(t *testing.T) {
	for _, bound := range []string{"10.0.0.9:5000", "0.0.0.0:5000"} {
		for _, previousOwner := range []string{"10.0.0.9", "10.0.0.3"} {
			s := newScenario()
			s.AddScript("previous", previousOwner)
			sender, receiver := s.AddScript("sender", "10.0.0.1").BindDatagramSocket(3, "0.0.0.0:6000"), s.AddScript("receiver", "10.0.0.2").BindDatagramSocket(3, bound)
			s.nameAccess("send", sender.SendDatagram(3, "10.0.0.9:5000", "hello"))
			receiver.ReceiveDatagram(3, "10.0.0.7:6000", "hello").ReceiveDatagram(3, "10.0.0.1:6001", "hello")
			s.nameAccess("receive", receiver.ReceiveDatagram(3, "10.0.0.1:6000", "hello"))
			s.requireEdges(t, "send -> receive send_receive guess")
		}
	}
}

func TestOrphanedScriptFollowsARecentLauncher(t *testing.T) {
	s, caller, _ := newScriptPair()
	caller.Script.ParentPID, caller.Script.AncestorPIDs = 90_001, []uint32{90_000, 1}
	launcher := s.forkLauncher(caller).EndProcess(0)
	for index, name := range []string{"init", "subreaper", "sibling", "late"} {
		script := s.AddScript(name, "10.0.0.1")
		script.Script.ParentPID = []uint32{1, 90_000, 90_001, 1}[index]
		s.nameAccess(name, script)
		if name == "late" {
			setEventTimes(script.Events, time.Hour)
		}
	}
	s.requireEdgesInclude(t, "exec -> init fork_start guess", "exec -> subreaper fork_start guess")
	for _, edge := range listEdges(t, openIndex(t, s.Log, s.config)) {
		if name := s.ListProcesses()[edge.To.Process].Name; edge.From.Process == launcher.Index && (name == "sibling" || name == "late") {
			t.Errorf("%s follows the launcher: %+v", name, edge)
		}
	}
}
