package explain

import (
	"fmt"
	"io"
	"regexp"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func TestSignalThatEndsAPollIsATimeout(t *testing.T) {
	runInterruptedPollTests(t, unix.SIGALRM, `cause: timeout \(consistent\) a polled \S+ 3 times`, "cause: timeout .* for a reply")
}

func TestUnrecordedSignalThatEndsAPollIsAKill(t *testing.T) {
	runInterruptedPollTests(t, unix.SIGTERM,
		`cause: killed \(consistent\) a polled \S+ 3 times.* SIGTERM ended the wait, and no recorded call`, "cause: killed .* for a reply")
}

func TestPollThatItsParentTerminatesIsATimeout(t *testing.T) {
	addPoll := func(isSent bool) func(a, b, c script) {
		return func(a, _, _ script) {
			child := script{a.setSecond(0.5).ForkChild()}.connectPeer(socket, "10.1.0.1:80")
			for _, second := range []float64{1, 2, 3} {
				child.getURL(second, second+0.1, "/job", 200)
			}
			if child.EnterAccess(unix.SYS_NANOSLEEP, nil); isSent {
				a.setSecond(3.5).SendSignal(child.Process, unix.SIGTERM)
			}
			child.setSecond(3.51).EndProcess(int64(unix.SIGTERM))
			a.setSecond(3.52).WaitChild(child.Process).ExitProcess(143)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"sent by the parent": {addPoll(true), "cause: timeout .* polled", "no recorded call"},
		"no recorded sender": {addPoll(false), "cause: killed .* polled", "cause: timeout"},
	})
}

// runInterruptedPollTests ends a poll by signal. poll and hungAttempt are the expected patterns.
func runInterruptedPollTests(t *testing.T, signal unix.Signal, poll, hungAttempt string) {
	t.Helper()
	addPoll := func(addLastChild func(child script)) func(a, b, c script) {
		return func(a, _, _ script) {
			for _, second := range []float64{1, 4, 7} {
				check := script{a.setSecond(second).ForkChild()}.connectPeer(socket, "10.1.0.1:80").getURL(second+0.1, second+0.1, "/job", 200)
				a.WaitChild(check.ExitProcess(0))
			}
			child := script{a.ForkChild()}
			a.EnterAccess(unix.SYS_WAIT4, nil, int(child.PID))
			addLastChild(child)
			child.EndProcess(int64(signal))
			a.EndProcess(int64(signal))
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
	runTimedTests(t, map[string]timedTest{
		"in a pause":              {addPoll(addSleep(8)), poll, ""},
		"between two calls":       {addPoll(func(child script) { child.CloseDescriptor(9) }), poll, ""},
		"in an attempt":           {addPoll(addAttempt(10.01)), poll, "for a reply"},
		"in an attempt that hung": {addPoll(addAttempt(12.5)), hungAttempt, "polled"},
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

func TestPollReportsItsFailedAttempts(t *testing.T) {
	const running, expired = `200 {"state":"running"}`, `401 {"error":"session expired"}`
	for expected, replies := range map[string][]string{
		`3 times.* never changed: .* was found\.$`:                                                        {running, running, running},
		`3 times.* did not change in that time: .* was found\.$`:                                          {expired, running, running, running},
		`did not change in that time.* After that reply, 2 attempts failed. The last was GET /job -> 401`: {running, running, running, expired, expired},
	} {
		log := eventtest.NewLog()
		a := inspecttest.AddClient(log, "a")
		connectDevices(a, 5000)
		for _, reply := range replies {
			sendHTTP(a, firstDevice, "GET /job", reply)
		}
		a.WritePayload(2, "timed out waiting for job\n").ExitProcess(1)
		explainer := newTestExplainer(t, log)
		search := inspecttest.RequireValue(explainer.startSearch(t.Context(), explainer.ListFailures()[0], graph.Reach{}))
		if description := search.renderFinding(search.ListInputFindings(t.Context())[0]).Description; !regexp.MustCompile(expected).MatchString(description) {
			t.Errorf("%q does not match %q", description, expected)
		}
	}
}

func TestReadLoopIsNoPoll(t *testing.T) {
	addReads := func(contents ...string) func(a, b, c script) {
		return func(a, _, _ script) {
			a.OpenFile(3, "/work/hosts", unix.O_RDONLY)
			for index, content := range contents {
				a.sleepUntil(float64(1+index)).ReadPayload(3, content)
			}
			a.WritePayload(2, "failed\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"lines":           {addReads("sw1\n", "sw2\n", "sw3\n", ""), "", "polled"},
		"end of the file": {addReads("", "", ""), "polled files 3 times.* never changed", ""},
		"rewound file": {func(a, _, _ script) {
			a.OpenFile(3, "/work/temperature", unix.O_RDONLY)
			for index := range 3 {
				a.sleepUntil(float64(1+index)).AddInput(unix.SYS_LSEEK, 0, nil, 3, 0, io.SeekStart).ReadPayload(3, fmt.Sprint(50-index))
			}
			a.WritePayload(2, "timed out\n").ExitProcess(1)
		}, "polled files 3 times", "never changed"},
		"two passes": {func(a, _, _ script) {
			a.OpenFile(3, "/work/hosts", unix.O_RDONLY).AddInput(unix.SYS_LSEEK, 0, nil, 3, 0, io.SeekCurrent)
			for index, content := range []string{"sw1\n", "sw2\n", "", "sw1\n", "sw2\n", ""} {
				if a.sleepUntil(float64(1+index)).ReadPayload(3, content); index == 2 {
					a.AddInput(unix.SYS_LSEEK, 0, nil, 3, 0, io.SeekStart)
				}
			}
			a.WritePayload(2, "failed\n").ExitProcess(1)
		}, "", "polled"},
		"growing file": {addReads("first\n", "", "second\n", "", "", "third\n"), "polled files 6 times", "never changed"},
	})
}
