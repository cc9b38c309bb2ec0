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

func TestReadCountsUnlessItIsOfAProgramOrLibrary(t *testing.T) {
	for path, expected := range map[string]bool{
		"/etc/ssl/private/device.pem": true, "/usr/local/share/inventory.csv": true, "/usr/src/app/state.json": true,
		"/var/lib/python-inventory/hosts.json": true, "/usr/local/etc/devices": true, "/usr/local/var/state": true,
		"/usr/local/bin/../etc/devices": true, "/usr/share/nginx/html/index.html": true,
		"/usr/bin": false, "/usr/local": false, "/usr/local/share": false, "/usr/bin/env": false, "/usr/local/sbin/netctl": false,
		"/usr/lib/x86_64-linux-gnu/libc.so.6": false, "/usr/share/perl/5.36/strict.pm": false, "/usr/share/locale/de/LC_MESSAGES/libc.mo": false,
		"/usr/src/app/main.py": false, "/opt/venv/lib/python3.11/lib-dynload": false, "/opt/lib/python": false, "/etc/ld.so.cache": false,
	} {
		read, write := collectUses(newProcess().OpenFile(3, path, unix.O_RDONLY)), collectUses(newProcess().OpenFile(3, path, unix.O_WRONLY))
		if actual := hasConflict(read, write); actual != expected {
			t.Errorf("for a read and a write of %s, hasConflict is %t, expected %t", path, actual, expected)
		}
	}
}

func TestListingNeedsNoDirectoryFlag(t *testing.T) {
	openDirectory := func() *eventtest.Process { return newProcess().OpenFile(3, "/srv/outbox", unix.O_RDONLY) }
	createFile := func(path string) []Use {
		return collectUses(newProcess().OpenFile(3, path, unix.O_WRONLY|unix.O_CREAT))
	}
	listing := collectUses(openDirectory().DuplicateDescriptor(3, 4).AddInput(unix.SYS_GETDENTS64, 0, nil, 4))
	if !hasConflict(listing, createFile("/srv/outbox/report.csv")) {
		t.Error("getdents64 does not conflict with a creation in its directory")
	}
	if hasConflict(listing, createFile("/srv/inbox/report.csv")) || hasConflict(collectUses(openDirectory()), createFile("/srv/outbox/report.csv")) {
		t.Error("a creation conflicts with a process that has not listed its directory")
	}
}

func TestEphemeralPortOfAServerIsBound(t *testing.T) {
	const address = "127.0.0.1:40000"
	bindSocket := func() *eventtest.Process { return newProcess().BindDatagramSocket(3, "0.0.0.0:0") }
	getSocketName := func(process *eventtest.Process) []Use {
		return collectUses(process.AddInput(unix.SYS_GETSOCKNAME, 0, eventtest.NewBuffers(event.RolePeerAddress, eventtest.EncodeAddress(address)), 3))
	}
	listener := bindSocket().EnterAccess(unix.SYS_LISTEN, nil, 3).ExitAccess(0, eventtest.NewBuffers(event.RoleLocalAddress, eventtest.EncodeAddress(address)))
	peer, _ := NewPeerUse(address)
	otherPeer, _ := NewPeerUse("127.0.0.1:40001")
	for name, test := range map[string]struct {
		uses     []Use
		expected bool
	}{
		"listen":                    {collectUses(listener), true},
		"getsockname":               {getSocketName(bindSocket()), true},
		"source address":            {collectUses(bindSocket()), false},
		"client in the same number": {getSocketName(bindSocket().CloseDescriptor(3).ConnectSocket(3, address, "10.0.0.9:22")), false},
	} {
		if actual := hasConflict(test.uses, []Use{peer}); actual != test.expected {
			t.Errorf("%s: for a client of the port, hasConflict is %t, expected %t", name, actual, test.expected)
		}
		if hasConflict(test.uses, []Use{otherPeer}) || hasConflict(test.uses, test.uses) {
			t.Errorf("%s: it conflicts with a client of another port, or with a server that got the same port", name)
		}
	}
}

func TestListingOfSystemDataDoesNotConflictWithARelativeWrite(t *testing.T) {
	for directory, expected := range map[string]bool{
		"/etc/ssl/certs": false, "/etc/ssl/certs/": false, "/usr/share/git-core/templates": false, "/etc/ssl/private": true, "/usr/src/app/outbox": true,
		"/usr/share/nginx/html": true,
	} {
		listDirectory := func() *eventtest.Process {
			return newProcess().OpenFile(3, directory, unix.O_RDONLY|unix.O_DIRECTORY).AddInput(unix.SYS_GETDENTS64, 0, nil, 3)
		}
		writerUses := ResolveRelativePaths(collectUses(listDirectory().OpenFile(4, "out", unix.O_WRONLY|unix.O_CREAT)))
		if actual := hasConflict(collectUses(listDirectory()), writerUses); actual != expected {
			t.Errorf("for two listings of %s and a relative write, hasConflict is %t, expected %t", directory, actual, expected)
		}
	}
}
