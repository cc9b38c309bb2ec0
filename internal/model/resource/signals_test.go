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
		// isCertain says that they share a PID, and isPossible that they may be sender and target.
		isCertain, isPossible bool
	}{
		"sigwait":       {sendSignal(pid), waitForSignal(unix.SIGTERM), true, true},
		"signalfd":      {sendSignal(pid), collectUses(newProcess().EnterAccess(unix.SYS_SIGNALFD4, nil)), true, true},
		"PID namespace": {sendSignal(pid + 1), waitForSignal(unix.SIGTERM), false, true},
		"sudo pkill":    {runSudo("/usr/bin/pkill poller"), waitForSignal(unix.SIGTERM), false, true},
		"sudo ls":       {runSudo("ls"), waitForSignal(unix.SIGTERM), false, false},
		"SIGCHLD":       {sendSignal(pid), waitForSignal(unix.SIGCHLD), false, false},
		"two senders":   {sendSignal(pid + 1), sendSignal(pid + 2), false, false},
	} {
		isCertain, isPossible := hasConflict(test.sender, test.target), slices.ContainsFunc(test.sender, NewSet(test.target).MayConflict)
		if isCertain != test.isCertain || isPossible != test.isPossible {
			t.Errorf("%s: isCertain is %t and isPossible %t, expected %t and %t", name, isCertain, isPossible, test.isCertain, test.isPossible)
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

// The pidfd was opened under an agent that saved no state.
func TestSignalThroughUnknownPIDFDMatchesOnlyTargetsOfSignals(t *testing.T) {
	sender := newProcess().EnterAccess(unix.SYS_PIDFD_SEND_SIGNAL, nil, 5, int(unix.SIGHUP))
	tracker, uses := Tracker{hasUnknownFiles: true}, []Use{}
	tracker.ApplyEvent(&sender.Events[len(sender.Events)-1], func(use Use) { uses = append(uses, use) })
	if set := NewSet(uses); !set.MayConflict(receivedSignal) || set.MayConflict(newProcessUse(1, 0)) {
		t.Errorf("the uses are %v, expected only %v", uses, sentSignal)
	}
}
