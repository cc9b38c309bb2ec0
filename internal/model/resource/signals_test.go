package resource

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestSenderOfASignalConflictsWithEachKindOfTarget(t *testing.T) {
	sendSignal := func(pid uint32) []Use {
		return collectUses(newProcess().EnterAccess(unix.SYS_KILL, nil, int(pid), int(unix.SIGTERM)))
	}
	waitForSignal := func(signal unix.Signal) []Use {
		return collectUses(newProcess().EnterAccess(unix.SYS_RT_SIGTIMEDWAIT, nil).ExitAccess(int(signal), nil))
	}
	runSudo := func(command string) []Use {
		return collectUses(newProcess().EnterAccess(unix.SYS_EXECVE, eventtest.NewBuffers(event.RolePath, "/usr/bin/sudo").Append(event.RoleArgument, []byte(command))))
	}
	pid := newProcess().PID
	for name, test := range map[string]struct {
		sender, target []Use
		expected       bool
	}{
		"sigwait":         {sendSignal(pid), waitForSignal(unix.SIGTERM), true},
		"signalfd":        {sendSignal(pid), collectUses(newProcess().EnterAccess(unix.SYS_SIGNALFD4, nil)), true},
		"PID namespace":   {sendSignal(pid + 1), collectUses(newProcess().AddInput(unix.SYS_UNSHARE, 0, nil, unix.CLONE_NEWPID)), true},
		"sudo pkill":      {runSudo("/usr/bin/pkill poller"), waitForSignal(unix.SIGTERM), true},
		"sudo ls":         {runSudo("ls"), waitForSignal(unix.SIGTERM), false},
		"SIGCHLD":         {sendSignal(pid), waitForSignal(unix.SIGCHLD), false},
		"another process": {sendSignal(pid + 1), waitForSignal(unix.SIGTERM), false},
		"two senders":     {sendSignal(pid + 1), sendSignal(pid + 2), false},
	} {
		if actual := hasConflict(test.sender, test.target); actual != test.expected {
			t.Errorf("%s: the conflict is %t, expected %t", name, actual, test.expected)
		}
	}
}
