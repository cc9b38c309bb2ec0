package explain

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
)

func TestSignalThatEndsAPollIsATimeout(t *testing.T) {
	addPoll := func(addLastChild func(child script)) func(a, b, c script) {
		return func(a, _, _ script) {
			for _, second := range []float64{1, 4, 7} {
				check := script{a.setSecond(second).ForkChild()}.connectPeer(socket, "10.1.0.1:80").getURL(second+0.1, second+0.1, "/job", 200)
				a.WaitChild(check.ExitProcess(0))
			}
			child := script{a.ForkChild()}
			a.EnterAccess(unix.SYS_WAIT4, nil, int(child.PID))
			addLastChild(child)
			child.EndProcess(int64(unix.SIGTERM))
			a.EndProcess(int64(unix.SIGTERM))
		}
	}
	addSleep := func(end float64) func(script) {
		return func(child script) { child.EnterAccess(unix.SYS_NANOSLEEP, nil); child.setSecond(end) }
	}
	addAttempt := func(end float64) func(script) {
		return func(child script) {
			child.setSecond(10).connectPeer(socket, "10.1.0.1:80").SendPayload(socket, "GET /job HTTP/1.1\r\nHost: api\r\n\r\n").EnterAccess(unix.SYS_RECVFROM, nil, socket, 0, 100)
			child.setSecond(end)
		}
	}
	const poll = `cause: timeout \(consistent\) a polled \S+ 3 times`
	runTimedTests(t, map[string]timedTest{
		"in a pause":              {addPoll(addSleep(8)), poll, ""},
		"between two calls":       {addPoll(func(child script) { child.CloseDescriptor(9) }), poll, ""},
		"in an attempt":           {addPoll(addAttempt(10.01)), poll, "for a reply"},
		"in an attempt that hung": {addPoll(addAttempt(12.5)), "cause: timeout .* for a reply", "polled"},
		"long after the loop":     {addPoll(addSleep(60)), "slept for", `\) a polled`},
	})
}

func TestLoopOverDevicesIsNoPoll(t *testing.T) {
	addLoop := func(changeIndex int, getKey func(index int) string) func(a, b, c script) {
		return func(a, b, _ script) {
			client := a.setSecond(1).asRedisClient()
			for index, version := 0, "1"; index < 10; index++ {
				if a.sleepUntil(2 + float64(index)/10); index == changeIndex {
					version = "2"
					b.asRedisClient().WriteKey("version", version)
				}
				client.ReadKey("version", version)
				client.WriteKey(getKey(index), version)
			}
			a.ExitProcess(1)
		}
	}
	getDeviceKey := func(index int) string { return fmt.Sprint("device:", index) }
	runTimedTests(t, map[string]timedTest{
		"early change": {addLoop(1, getDeviceKey), "b changed version .* between two reads by a", "timeout|polled|gave up"},
		"late change":  {addLoop(9, getDeviceKey), "b changed version .* between two reads by a", "timeout|polled|gave up"},
		"no change":    {addLoop(-1, getDeviceKey), "", "timeout|polled|gave up"},
		"heartbeat":    {addLoop(-1, func(int) string { return "heartbeat" }), "a polled " + inspecttest.StoreAddress + " 10 times", ""},
	})
}
