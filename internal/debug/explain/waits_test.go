package explain

import (
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

const (
	deviceAddress = "10.1.0.1:23"
	// socket is the descriptor of a script's first connection to the device.
	socket = 5
)

// script adds the events of a process at chosen seconds.
type script struct{ *eventtest.Process }

func addScript(log *eventtest.Log, name string) script {
	return script{log.AddScript(name, "10.0.0.1")}
}

func (s script) setSecond(second float64) script {
	s.SetTime(time.Hour + time.Duration(second*float64(time.Second)))
	return s
}

func (s script) connectPeer(descriptor int, address string) script {
	s.ConnectSocket(descriptor, fmt.Sprintf("10.0.0.1:%d", 10*int(s.PID)+descriptor), address)
	return s
}

// runCommand sends a line to the device at start, and receives reply at end.
func (s script) runCommand(start, end float64, line, reply string) script {
	s.setSecond(start).SendPayload(socket, line+"\n").EnterAccess(unix.SYS_RECVFROM, nil, socket, 0, 100)
	s.setSecond(end+0.003).ExitAccess(len(reply)+1, eventtest.NewBuffers(event.RolePayload, reply+"\n"))
	return s
}

// expirePoll waits for input from now until end.
func (s script) expirePoll(descriptor int, end float64) script {
	entry := eventtest.NewBuffers(event.RoleStruct, []byte{byte(descriptor), 0, 0, 0, unix.POLLIN, 0, 0, 0})
	s.EnterAccess(unix.SYS_POLL, entry, 1, 1, 1000)
	s.setSecond(end).ExitAccess(0, entry)
	return s
}

// blockInCall makes a call that lasts from now until end. errno is 0 for a success.
func (s script) blockInCall(end float64, errno syscall.Errno, call event.Call, arguments ...int) script {
	s.EnterAccess(call, nil, arguments...)
	s.setSecond(end).ExitAccess(-int(errno), nil)
	return s
}

func (s script) sleepUntil(end float64) script { return s.blockInCall(end, 0, unix.SYS_NANOSLEEP) }

// timeOutOnDevice sends a line at second 2 and fails at second 3.
func (s script) timeOutOnDevice(line string) {
	s.setSecond(2).connectPeer(socket, deviceAddress).SendPayload(socket, line+"\n")
	s.expirePoll(socket, 3).ExitProcess(1)
}

func (s script) takeFileLock(descriptor int, path string) script {
	s.OpenFile(descriptor, path, unix.O_WRONLY|unix.O_CREAT).LockFile(descriptor, unix.LOCK_EX)
	return s
}

func (s script) awaitFileLock(descriptor int, path string, end float64, errno syscall.Errno) script {
	s.OpenFile(descriptor, path, unix.O_WRONLY|unix.O_CREAT)
	return s.blockInCall(end, errno, unix.SYS_FLOCK, descriptor, unix.LOCK_EX)
}

func (s script) asRedisClient() inspecttest.Client {
	return inspecttest.Client{Process: s.connectPeer(inspecttest.StoreDescriptor, inspecttest.StoreAddress).Process}
}

var waitCases = map[string]struct {
	addEvents func(a, b, c script)
	// expected has D for each duration, and P for the address of the device or the store.
	expected string
}{
	"peer that is busy with an earlier request": {func(a, b, _ script) {
		b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 4, "show tech", "done")
		a.timeOutOnDevice("show clock")
	}, "timeout: a timed out: it waited D for a reply from P to show clock. The connection was established, and no byte arrived on " +
		"it. b sent show tech before it, which took D. The recording does not show whether that had an effect on it."},
	"slow request of a bystander that another overtook": {func(a, b, c script) {
		b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 4, "show tech", "done")
		c.setSecond(1.4).connectPeer(socket, deviceAddress).runCommand(1.5, 1.5, "show users", "none").CloseDescriptor(socket)
		a.timeOutOnDevice("show clock")
	}, "timeout: a timed out: it waited D for a reply from P to show clock. The connection was established, and no byte arrived on " +
		"it. b sent show tech before it, which took D. The recording does not show whether that had an effect on it."},
	"cheap request that is caught just before the slow one": {func(a, b, c script) {
		victim := c.setSecond(0.5).asRedisClient()
		victim.WriteKey("first", "v")
		c.setSecond(1).SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("SET", "second", "v"))
		b.asRedisClient().SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("DEBUG", "SLEEP", "3"))
		a.setSecond(2).asRedisClient().SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("GET", "k"))
		a.expirePoll(inspecttest.StoreDescriptor, 3).ExitProcess(1)
		b.setSecond(4).ReceivePayload(inspecttest.StoreDescriptor, "+OK\r\n")
		c.ReceivePayload(inspecttest.StoreDescriptor, "+OK\r\n")
	}, "timeout: a timed out: it waited D for a reply from P to GET k. The connection was established, and no byte arrived on it. " +
		"c sent SET second v before it, which took D. b sent DEBUG SLEEP 3 before it, which took D. The recording does not show " +
		"whether that had an effect on it."},
	"peer that answers nobody": {func(a, b, _ script) {
		b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 1.1, "show users", "none").runCommand(1.5, 4, "show users", "none")
		a.setSecond(1.2).connectPeer(socket, deviceAddress).runCommand(1.3, 1.3, "show version", "9").setSecond(2).SendPayload(socket, "show clock\n")
		a.expirePoll(socket, 3).ExitProcess(1)
	}, "timeout: a timed out: it waited D for a reply from P to show clock. b sent show users before it, which took D. The " +
		"recording does not show whether that had an effect on it."},
	"idle session on the only line": {func(a, b, _ script) {
		b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 1.1, "show users", "none").sleepUntil(4).ExitProcess(0)
		a.timeOutOnDevice("show clock")
	}, "timeout: a timed out: it waited D for a reply from P to show clock. The connection was established, and no byte arrived on " +
		"it. b had 1 connection open to that peer. The recording does not show whether that had an effect on it."},
	"session that is served during the wait": {func(a, b, _ script) {
		b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 1.1, "show users", "none").runCommand(2.2, 2.2, "show users", "none").sleepUntil(4).ExitProcess(0)
		a.timeOutOnDevice("show clock")
	}, "timeout: a timed out: it waited D for a reply from P to show clock. The connection was established, and no byte arrived on " +
		"it. The service answered 1 other request meanwhile. b had 1 connection open to that peer. The recording does not show " +
		"whether that had an effect on it."},
	"restart by another script": {func(a, b, _ script) {
		b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 1.1, "reload", "ok").ExitProcess(0)
		a.timeOutOnDevice("show clock")
	}, "timeout: a timed out: it waited D for a reply from P to show clock. The connection was established, and no byte arrived on " +
		"it. b had sent that peer: reload. The recording does not show whether that had an effect on it."},
	"output that stops at a pager": {func(a, _, _ script) {
		a.setSecond(1).connectPeer(socket, deviceAddress).runCommand(2, 2, "show config", "hostname r1\n--More--").expirePoll(socket, 3).WritePayload(2, "timed out\n").ExitProcess(1)
	}, `timeout: a timed out: it waited D for more output from P after show config; the output had stopped at "--More--".`},
	"refusal that names a connection limit": {func(a, b, _ script) {
		b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 1.1, "login b", "ok").sleepUntil(4).ExitProcess(0)
		a.setSecond(2).connectPeer(socket, deviceAddress).runCommand(2.1, 2.1, "login a", "% too many sessions").ExitProcess(1)
	}, "error: P answered a with an error: login *** -> % too many sessions. b had sent that peer: login ***. The recording does " +
		"not show whether that had an effect on it."},
	"refusal that names no limit": {func(a, b, _ script) {
		b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 1.1, "show users", "none").sleepUntil(4).ExitProcess(0)
		a.setSecond(2).connectPeer(socket, deviceAddress).runCommand(2.1, 2.1, "show vlan 7", "% no such entry").ExitProcess(1)
	}, "error: P answered a with an error: show vlan 7 -> % no such entry."},
	"chain through two file locks to a slow device": {func(a, b, c script) {
		c.setSecond(1).takeFileLock(3, "/run/second").connectPeer(socket, deviceAddress).runCommand(1.1, 4, "show tech", "done").ExitProcess(0)
		b.setSecond(1.5).takeFileLock(3, "/run/first").awaitFileLock(4, "/run/second", 4.1, 0).ExitProcess(0)
		a.setSecond(2).awaitFileLock(3, "/run/first", 3, unix.EINTR).ExitProcess(1)
	}, "lock_wait: a timed out: it waited D for the lock of /run/first. b held the lock of /run/first for D. Meanwhile b waited D " +
		"for the lock of /run/second. c held the lock of /run/second for D. Meanwhile c waited D for a reply from P to show tech."},
	"file locks in opposite orders": {func(a, b, _ script) {
		a.setSecond(1).takeFileLock(3, "/run/first")
		b.setSecond(1.5).takeFileLock(3, "/run/second").awaitFileLock(4, "/run/first", 3.1, 0).ExitProcess(0)
		a.setSecond(2).awaitFileLock(4, "/run/second", 3, unix.EINTR).ExitProcess(1)
	}, "deadlock: a timed out: it waited D for the lock of /run/second. b held the lock of /run/second for D. Meanwhile b waited D " +
		"for the lock of /run/first. a held the lock of /run/first for D. None of them could go on, since that leads back to the " +
		"wait of a."},
	"file lock that was released before the wait": {func(a, b, _ script) {
		b.setSecond(1).takeFileLock(3, "/run/first").sleepUntil(1.5).CloseDescriptor(3)
		b.sleepUntil(4).ExitProcess(0)
		a.setSecond(2).awaitFileLock(3, "/run/first", 3, unix.EINTR).ExitProcess(1)
	}, "timeout: a timed out: it waited D for the lock of /run/first. No holder of that lock was found."},
	"file lock that an orphan inherited": {func(a, b, _ script) {
		child := script{b.setSecond(1).takeFileLock(3, "/run/first").ForkChild().ExecProgram("daemon")}
		b.ExitProcess(0)
		child.sleepUntil(4).ExitProcess(0)
		a.setSecond(2).awaitFileLock(3, "/run/first", 3, unix.EINTR).ExitProcess(1)
	}, "lock_wait: a timed out: it waited D for the lock of /run/first. b held the lock of /run/first for D: b had exited, but b/1 " +
		"(daemon) had inherited the descriptor. Meanwhile b/1 slept for D."},
	"child that fills a pipe which its parent does not read": {func(a, _, _ script) {
		child := a.setSecond(1).CreatePipe(3, 4).ForkChild().CloseDescriptor(3)
		a.CloseDescriptor(4)
		child.EnterAccess(unix.SYS_WRITE, eventtest.NewBuffers(event.RolePayload, "route"), 4, 1, 5)
		a.blockInCall(3, unix.EINTR, unix.SYS_WAIT4, int(child.PID)).SendSignal(child, unix.SIGKILL)
		child.EndProcess(int64(unix.SIGKILL))
		a.WaitChild(child).ExitProcess(1)
	}, "deadlock: a/1 was killed by its parent: it waited D to write to a pipe, whose buffer was full. a had the other end open " +
		"and did not read it. None of them could go on, since that leads back to the wait of a/1."},
	"thread that holds a pooled connection": {func(a, _, _ script) {
		a.setSecond(1).SetThread(1)
		a.connectPeer(socket, deviceAddress).SendPayload(socket, "show tech\n").EnterAccess(unix.SYS_RECVFROM, nil, socket, 0, 100).SetThread(0)
		a.setSecond(2).WritePayload(1, "polling\n").AddInput(unix.SYS_FUTEX, -int(unix.ETIMEDOUT), nil, 4096, 0)
		a.setSecond(3).WritePayload(2, "pool is empty\n").SetThread(1)
		a.setSecond(4).ExitAccess(5, eventtest.NewBuffers(event.RolePayload, "done\n")).SetThread(0).ExitProcess(1)
	}, "lock_wait: a timed out: it waited D for a lock, a queue or a thread of its own process. a (thread 1) was busy, and can " +
		"have held what it needed. Meanwhile a (thread 1) waited D for a reply from P to show tech."},
	"pause of the store": {func(a, b, _ script) {
		b.setSecond(1).asRedisClient().SendCommand("+OK\r\n", "CLIENT", "PAUSE", "5000")
		a.setSecond(2).asRedisClient().SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("GET", "k"))
		a.expirePoll(inspecttest.StoreDescriptor, 3).ExitProcess(1)
	}, "timeout: a timed out: it waited D for a reply from P to GET k. The connection was established, and no byte arrived on it. " +
		"b had sent that peer: CLIENT PAUSE 5000. The recording does not show whether that had an effect on it."},
	"producer that waits for a lock": {func(a, b, c script) {
		c.setSecond(1).takeFileLock(3, "/run/first").sleepUntil(4).ExitProcess(0)
		b.setSecond(1.5).awaitFileLock(4, "/run/first", 4.1, 0).asRedisClient().SendCommand(":1\r\n", "RPUSH", "k", "v")
		a.setSecond(2).asRedisClient().SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("BLPOP", "k", "1"))
		a.setSecond(3.01).ReceivePayload(inspecttest.StoreDescriptor, "*-1\r\n").ExitProcess(1)
	}, "early_read: a timed out: it waited D at P: BLPOP k 1 -> nil. b wrote k on P only D after that, with RPUSH k v. Meanwhile b " +
		"waited D for the lock of /run/first. c held the lock of /run/first for D. Meanwhile c slept for D."},
	"job behind the jobs of another script": {func(a, b, _ script) {
		b.setSecond(1).asRedisClient().SendCommand(":1\r\n", "RPUSH", "jobs", "bulk")
		client := a.setSecond(2).asRedisClient()
		client.SendCommand(":2\r\n", "RPUSH", "jobs", "own")
		for _, second := range []float64{2.2, 2.6, 3} {
			a.sleepUntil(second)
			client.ReadKey("result", "")
		}
		a.ExitProcess(1)
	}, "timeout: a gave up: it tried 3 times in D: GET result -> nil. b had filled the queue: 1 element was ahead of RPUSH jobs " +
		"own in jobs on P, and no consumer was found that reached it in time."},
	"status checks of a file of the script's own worker": {func(a, _, _ script) {
		worker := script{a.setSecond(1).ForkChild()}
		for _, second := range []float64{2, 2.5, 3} {
			a.sleepUntil(second).OpenFile(3, "/run/control", unix.O_RDONLY).SetErrno(unix.ENOENT)
		}
		a.connectPeer(socket, deviceAddress).runCommand(3.1, 3.1, "shw vlan", "% Invalid input").ExitProcess(1)
		worker.setSecond(4).OpenFile(3, "/run/control", unix.O_WRONLY|unix.O_CREAT).ExitProcess(0)
	}, "error: P answered a with an error: shw vlan -> % Invalid input."},
	"timer that expires during a completed wait": {func(a, b, _ script) {
		b.setSecond(1).takeFileLock(3, "/run/first").sleepUntil(4).ExitProcess(0)
		a.setSecond(2).connectPeer(socket, deviceAddress).runCommand(2.1, 2.1, "commit confirmed 1", "ok").awaitFileLock(3, "/run/first", 4.1, 0).
			runCommand(4.2, 4.2, "confirm", "% rolled back").WritePayload(2, "rolled back\n").ExitProcess(1)
	}, "error: P answered a with an error: confirm -> % rolled back. That came D after commit confirmed 1, and one wait took most " +
		"of that time. a waited D for the lock of /run/first. b held the lock of /run/first for D. Meanwhile b slept for D."},
	"unrelated error after a completed wait": {func(a, b, _ script) {
		b.setSecond(1).takeFileLock(3, "/run/first").sleepUntil(4).ExitProcess(0)
		a.setSecond(2).connectPeer(socket, deviceAddress).runCommand(2.1, 2.1, "show users", "none").awaitFileLock(3, "/run/first", 4.1, 0).
			runCommand(4.2, 4.2, "shw vlan", "% Invalid input").ExitProcess(1)
	}, "error: P answered a with an error: shw vlan -> % Invalid input."},
}

func TestWhyFollowsWaits(t *testing.T) {
	durationPattern := regexp.MustCompile(`\b[0-9.]+(µs|ms|s)\b`)
	for name, test := range waitCases {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			test.addEvents(addScript(log, "a"), addScript(log, "b"), addScript(log, "c"))
			cause := strings.NewReplacer(deviceAddress, "P", inspecttest.StoreAddress, "P").Replace(summarizeExplanation(t, log)[0])
			inspecttest.RequireLines(t, []string{durationPattern.ReplaceAllString(cause, "D")}, test.expected)
		})
	}
}
