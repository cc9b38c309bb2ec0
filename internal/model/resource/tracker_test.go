package resource

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func collectUses(processes ...*eventtest.Process) (uses []Use) {
	var trackers ScriptTrackers
	for _, process := range processes {
		for index := range process.Events {
			e := &process.Events[index]
			trackers.GetTracker(process.Key.Number, e).ApplyEvent(e, func(use Use) { uses = append(uses, use) })
		}
	}
	return uses
}

func newProcess() *eventtest.Process { return eventtest.NewLog().AddScript("script", "10.0.0.1") }

func hasConflict(first, second []Use) bool {
	return slices.ContainsFunc(second, NewSet(first).Conflicts)
}

func TestEachCallWithAPathUsesIt(t *testing.T) {
	const path = "/srv/state"
	read, write := collectUses(newProcess().OpenFile(3, path, unix.O_RDONLY)), collectUses(newProcess().OpenFile(3, path, unix.O_WRONLY))
	for call := range event.CallCount {
		for index, effect := range call.GetEffects().Paths {
			names := [event.MaxPathCount]string{"/a/b", "/c/d"}
			names[index] = path
			buffers := eventtest.NewBuffers(event.RolePath, names[0]).Append(event.RolePath, []byte(names[1]))
			uses := collectUses(newProcess().EnterAccess(call, buffers))
			isUse, isWrite := hasConflict(write, uses), hasConflict(read, uses)
			mayChange := effect.IsChange() || effect == event.FileLink || call == unix.SYS_CREAT
			if isUse != (effect > event.FileText) || isWrite != (isUse && mayChange) {
				t.Errorf("path %d of %v has the effect %d, but isUse is %t and isWrite is %t", index, call, effect, isUse, isWrite)
			}
		}
	}
}

func TestChangeThroughAReadOnlyDescriptorIsAWrite(t *testing.T) {
	openFile := func() *eventtest.Process { return newProcess().OpenFile(3, "/srv/state", unix.O_RDONLY) }
	read, shell := collectUses(openFile()), openFile().DuplicateDescriptor(3, 9)
	for name, uses := range map[string][]Use{
		"fsetxattr":       collectUses(openFile().EnterAccess(unix.SYS_FSETXATTR, eventtest.NewBuffers(event.RolePath, "user.state"), 3)),
		"chattr":          collectUses(openFile().AddInput(unix.SYS_IOCTL, 0, nil, 3, unix.FS_IOC_SETFLAGS)),
		"inherited flock": collectUses(shell, shell.ForkChild().LockFile(9, unix.LOCK_EX)),
	} {
		if !hasConflict(read, uses) {
			t.Errorf("%s does not conflict with a read", name)
		}
	}
	reused := openFile().CloseDescriptor(3).CreatePipe(4, 3).WritePayload(3, "x")
	reused.OpenFile(3, "/srv/other", unix.O_RDONLY).LockFile(3, unix.LOCK_EX)
	if hasConflict(read, collectUses(reused)) {
		t.Error("a change through a reused descriptor number conflicts with a read of its earlier file")
	}
}

func TestKernelStateIsAResource(t *testing.T) {
	sendRouting := func(messageType uint16) []Use {
		header, _ := binary.Append(nil, binary.LittleEndian, unix.NlMsghdr{Len: unix.NLMSG_HDRLEN, Type: messageType})
		return collectUses(newProcess().OpenSocket(3, unix.AF_NETLINK, unix.SOCK_RAW).SendPayload(3, string(header)))
	}
	openFile := func(path string, flags int) []Use { return collectUses(newProcess().OpenFile(3, path, flags)) }
	setFlags := collectUses(newProcess().AddInput(unix.SYS_IOCTL, 0, nil, 3, unix.SIOCSIFFLAGS))
	for name, test := range map[string]struct {
		first, second []Use
		expected      bool
	}{
		"route and dump":    {sendRouting(unix.RTM_NEWROUTE), sendRouting(unix.RTM_GETROUTE), true},
		"route and file":    {sendRouting(unix.RTM_NEWROUTE), openFile("/proc/net/route", unix.O_RDONLY), true},
		"ioctl and dump":    {setFlags, sendRouting(unix.RTM_GETADDR), true},
		"sysctl":            {openFile("/proc/sys/vm/swappiness", unix.O_WRONLY), openFile("/proc/sys/vm/swappiness", unix.O_RDONLY), true},
		"two dumps":         {sendRouting(unix.RTM_GETROUTE), sendRouting(unix.RTM_GETROUTE), false},
		"route and address": {sendRouting(unix.RTM_NEWROUTE), sendRouting(unix.RTM_GETADDR), false},
		"own process":       {openFile("/proc/self/comm", unix.O_WRONLY), openFile("/proc/self/comm", unix.O_WRONLY), false},
	} {
		if actual := hasConflict(test.first, test.second); actual != test.expected {
			t.Errorf("%s: hasConflict is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestSignalsAndIPCObjectsAreResources(t *testing.T) {
	log := eventtest.NewLog()
	victim, bystander := log.AddScript("victim", "10.0.0.1"), log.AddScript("bystander", "10.0.0.1")
	kill := collectUses(log.AddScript("killer", "10.0.0.1").SendSignal(victim, unix.SIGTERM))
	if !hasConflict(collectUses(victim.EndProcess(int64(unix.SIGTERM))), kill) ||
		hasConflict(collectUses(bystander.EndProcess(int64(unix.SIGTERM))), kill) {
		t.Error("a kill conflicts with other processes than its target")
	}
	getSemaphore := func(key int) []Use { return collectUses(newProcess().AddInput(unix.SYS_SEMGET, 0, nil, key)) }
	for key, expected := range map[int]bool{42: true, unix.IPC_PRIVATE: false} {
		if actual := hasConflict(getSemaphore(key), getSemaphore(key)); actual != expected {
			t.Errorf("for two users of the semaphore key %d, hasConflict is %t", key, actual)
		}
	}
}

func TestNetworkErrorConflictsWithAChangeUnderSudo(t *testing.T) {
	change := collectUses(newProcess().ExecProgram("/usr/bin/sudo", "nft", "flush", "ruleset"))
	connect := func() *eventtest.Process { return newProcess().ConnectSocket(3, "10.0.0.1:4000", "10.0.9.9:22") }
	if !hasConflict(collectUses(connect().SetErrno(unix.EHOSTUNREACH)), change) {
		t.Error("a connect that fails with EHOSTUNREACH does not conflict with the change of the filter")
	}
	if hasConflict(collectUses(connect()), change) {
		t.Error("a connect that succeeds conflicts with the change of the filter")
	}
}
