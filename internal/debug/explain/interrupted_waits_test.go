package explain

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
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
	addPoll := func(lastAddress int, lastErrno unix.Errno) func(a, b, c script) {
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
			a.setSecond(4.3).HandleSignal(unix.SIGHUP, b.Process).AddInput(unix.SYS_FUTEX, -int(lastErrno), nil, lastAddress, 0)
			a.setSecond(5).WritePayload(2, "not ready\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"resumed pause":  {addPoll(pauseAddress, unix.ETIMEDOUT), "cause: timeout", "SIGHUP ended"},
		"woken pause":    {addPoll(pauseAddress, 0), "cause: killed", ""},
		"expired join":   {addPoll(joinAddress, unix.ETIMEDOUT), "cause: killed", ""},
		"completed join": {addPoll(joinAddress, 0), "cause: killed", ""},
	})
}
