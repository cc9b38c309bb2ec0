package explain

import (
	"encoding/binary"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

func TestLockOnARemovedFileIsNoBlocker(t *testing.T) {
	addAttempt := func(inode uint64, end float64, errno unix.Errno, operation int) func(a, b, c script) {
		return func(a, b, _ script) {
			openLockFile := func(process script, fileInode uint64) {
				status, err := binary.Append(nil, binary.LittleEndian, unix.Stat_t{Dev: 1, Ino: fileInode, Nlink: 1, Mode: unix.S_IFREG | 0o644})
				if err != nil {
					panic(err)
				}
				process.EnterAccess(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, "/run/job"), unix.AT_FDCWD, 1, unix.O_RDONLY).
					ExitAccess(3, eventtest.NewBuffers(event.RoleFileStatus, status))
			}
			openLockFile(b.setSecond(1), 100)
			b.LockFile(3, unix.LOCK_EX)
			b.sleepUntil(5).ExitProcess(0)
			openLockFile(a.setSecond(2), inode)
			a.blockInCall(end, errno, unix.SYS_FLOCK, 3, operation).ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"wait on the same inode":    {addAttempt(100, 3, unix.EINTR, unix.LOCK_EX), "b held the lock", ""},
		"wait on another inode":     {addAttempt(101, 3, unix.EINTR, unix.LOCK_EX), "No holder", "b held"},
		"attempt on the same inode": {addAttempt(100, 2.01, unix.EAGAIN, unix.LOCK_EX|unix.LOCK_NB), "b held the lock", ""},
		"attempt on another inode":  {addAttempt(101, 2.01, unix.EAGAIN, unix.LOCK_EX|unix.LOCK_NB), "cause: error", "b held"},
	})
}

func TestFutexWaitAfterASignalEndsAPollOnlyIfResumed(t *testing.T) {
	const pauseAddress, joinAddress = 4096, 8192
	addPoll := func(lastAddress int, lastErrno unix.Errno, signal unix.Signal) func(a, b, c script) {
		return func(a, b, _ script) {
			b.ExitProcess(0)
			client := a.setSecond(1).asRedisClient()
			for second := 1.0; second < 4; second++ {
				client.ReadKey("job", "running")
				a.AddInput(unix.SYS_FUTEX, -int(unix.ETIMEDOUT), nil, pauseAddress, 0)
				a.setSecond(second + 1)
			}
			client.ReadKey("job", "running")
			a.AddInput(unix.SYS_FUTEX, -int(unix.EINTR), nil, pauseAddress, 0)
			a.setSecond(4.3).HandleSignal(signal, b.Process).AddInput(unix.SYS_FUTEX, -int(lastErrno), nil, lastAddress, 0)
			a.setSecond(5).WritePayload(2, "not ready\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"resumed pause":  {addPoll(pauseAddress, unix.ETIMEDOUT, unix.SIGHUP), "cause: timeout", "SIGHUP ended"},
		"stop flag":      {addPoll(pauseAddress, unix.ETIMEDOUT, unix.SIGTERM), "SIGTERM ended", "cause: timeout"},
		"woken pause":    {addPoll(pauseAddress, 0, unix.SIGHUP), "cause: killed", ""},
		"expired join":   {addPoll(joinAddress, unix.ETIMEDOUT, unix.SIGHUP), "cause: killed", ""},
		"completed join": {addPoll(joinAddress, 0, unix.SIGHUP), "cause: killed", ""},
	})
}

func TestLastChildIsAwaitedOnlyInPlaceOfAWatchdog(t *testing.T) {
	addShell := func(isWatchdog bool) func(a, b, c script) {
		return func(a, _, _ script) {
			a.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stdin, Mode: unix.S_IFIFO}}
			job, last := a, a
			job.Process = a.setSecond(1).ForkChild()
			job.setSecond(1).OpenFile(3, "/dev/null", unix.O_RDONLY).DuplicateDescriptor(3, 0).CloseDescriptor(3).ExecProgram("job")
			last.Process = a.setSecond(1.1).ForkChild()
			last.setSecond(1.1).ExecProgram("tail")
			a.setSecond(1.2).EnterAccess(unix.SYS_WAIT4, nil, -1)
			job.sleepUntil(5)
			if isWatchdog {
				job.SendSignal(a.Process, unix.SIGTERM)
			}
			job.ExitProcess(0)
			a.setSecond(5).ExitAccess(-int(unix.EINTR), nil).EndProcess(int64(unix.SIGTERM))
			last.setSecond(1.2).connectPeer(socket, deviceAddress).runCommand(1.3, 6, "show log\n", "ok\n").ExitProcess(0)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"job":      {addShell(false), "for its child a/1", "for its child a/2"},
		"watchdog": {addShell(true), "one of its children, perhaps a/2.*may instead have waited", "for its child a/"},
	})
}

func TestStopFlagEndsAPollAfterItsSleep(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	b.ExitProcess(0)
	client := a.setSecond(1).asRedisClient()
	for second := 1.0; second < 4; second++ {
		client.ReadKey("job", "running")
		a.sleepUntil(second + 1)
	}
	client.ReadKey("job", "running")
	a.blockInCall(4.3, unix.EINTR, unix.SYS_NANOSLEEP).HandleSignal(unix.SIGTERM, b.Process)
	a.sleepUntil(5).WritePayload(2, "deployment aborted\n").ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "SIGTERM arrived after the last attempt, and may have ended", "")
	var err error
	if kind := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause.Kind; kind != finding.Killed {
		err = fmt.Errorf("the kind is %s, expected killed", kind)
	}
	knownissue.ExpectFailure(t, "stop-flag-after-sleep-called-timeout", "the kind is timeout", err)
}
