package resource

import (
	"math"
	"slices"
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

// Some of the numbers have the same 16-bit hash as each parent.
func TestProcessOrPortIsNotAParentDirectory(t *testing.T) {
	passwd, _ := newFileUse("/etc/passwd", 0)
	reader := NewSet(appendTableUses([]Use{passwd}, event.TableUse{Read: event.TableRoutes}))
	for number := 1; number <= math.MaxUint16; number++ {
		address := []byte{unix.AF_INET, 0, byte(number >> 8), byte(number), 15: 0}
		for _, e := range []event.Event{
			{Call: unix.SYS_KILL}, {Call: unix.SYS_SEMGET}, {Call: unix.SYS_BIND, Buffers: eventtest.NewBuffers(event.RolePeerAddress, string(address))},
		} {
			e.Kind, e.Arguments[0], e.Arguments[1] = event.KindEntry, uint64(number), uint64(unix.SIGTERM)
			if slices.ContainsFunc(slices.Collect(ListUses(&e)), reader.ConflictsThroughParent) {
				t.Errorf("%v of %d conflicts with a run that only reads", e.Call, number)
			}
		}
	}
	const collidingPID = 10735
	sender := newProcess().EnterAccess(unix.SYS_PIDFD_OPEN, nil, collidingPID).ExitAccess(5, nil).EnterAccess(unix.SYS_PIDFD_SEND_SIGNAL, nil, 5, int(unix.SIGHUP))
	if slices.ContainsFunc(collectUses(sender), reader.ConflictsThroughParent) {
		t.Error("pidfd_send_signal conflicts with a run that only reads")
	}
	// Earlier releases saved a plain write.
	for _, other := range [][]Use{collectUses(sender), {newProcessUse(collidingPID, flagWrite)}, {newProcessUse(collidingPID, 0)}} {
		if !hasConflict(collectUses(sender), other) {
			t.Errorf("a sender does not conflict with the uses %v of the same process", other)
		}
	}
}
