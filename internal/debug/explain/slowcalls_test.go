package explain

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// sendSlowly sends sentSize bytes of payload in a call that lasts from second 2 until end.
func (s script) sendSlowly(payload string, sentSize int, end float64) script {
	s.setSecond(2).EnterAccess(unix.SYS_SENDTO, eventtest.NewBuffers(event.RolePayload, payload), socket, 1, len(payload))
	s.setSecond(end).ExitAccess(sentSize, nil)
	return s
}

// pollSlowly makes a poll of socket that lasts from second 2 until second 2.06.
func (s script) pollSlowly(events byte, timeoutMilliseconds, readyCount int) script {
	entry := eventtest.NewBuffers(event.RoleStruct, []byte{socket, 0, 0, 0, events, 0, 0, 0})
	s.setSecond(2).EnterAccess(unix.SYS_POLL, entry, 1, 1, timeoutMilliseconds)
	s.setSecond(2.06).ExitAccess(readyCount, entry)
	return s
}

func TestLongSendCanUseUpATimeLimit(t *testing.T) {
	addSend := func(end float64) func(a, b, c script) {
		return func(a, _, _ script) {
			a.connectPeer(socket, deviceAddress).sendSlowly("log done\n", 9, end).WritePayload(2, "upload timed out\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"long send":    {addSend(3), "cause: timeout", ""},
		"delayed send": {addSend(2.06), "", "cause: timeout"},
	})
}

func TestSlowCallIsNoTimeout(t *testing.T) {
	terminate := encodePostgresMessage("X", "")
	connectDatabase := func(a script) script {
		return a.setSecond(1).connectPeer(socket, "10.1.0.1:5432").exchangeBytes(1.1, 1.1, encodePostgresMessage("", "\x00\x03\x00\x00user\x00fleet\x00\x00"),
			encodePostgresMessage("R", "\x00\x00\x00\x00")+encodePostgresMessage("Z", "I"))
	}
	sendLine := func(a script) script {
		a.setSecond(2).connectPeer(socket, deviceAddress).SendPayload(socket, "log done\n")
		return a
	}
	for name, test := range map[string]struct {
		addEvents func(a script)
		isTimeout bool
	}{
		"send of Terminate": {func(a script) { connectDatabase(a).sendSlowly(terminate, len(terminate), 2.06) }, false},
		"poll after Terminate": {func(a script) {
			connectDatabase(a).setSecond(2).SendPayload(socket, terminate)
			a.pollSlowly(unix.POLLIN, 1000, 1)
		}, false},
		"complete send":         {func(a script) { a.connectPeer(socket, deviceAddress).sendSlowly("log done\n", 9, 2.06) }, false},
		"poll for buffer space": {func(a script) { sendLine(a).pollSlowly(unix.POLLOUT, 1000, 1) }, false},
		"poll with timeout 0":   {func(a script) { sendLine(a).pollSlowly(unix.POLLIN, 0, 0) }, false},
		"non-blocking receive":  {func(a script) { sendLine(a).blockInCall(2.06, unix.EAGAIN, unix.SYS_RECVFROM, socket, 0, 100) }, false},
		"poll that expires":     {func(a script) { sendLine(a).pollSlowly(unix.POLLIN, 60, 0) }, true},
		"incomplete send":       {func(a script) { a.connectPeer(socket, deviceAddress).sendSlowly("log done\nlog end\n", 9, 3) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a := addScript(log, "a")
			test.addEvents(a)
			a.CloseDescriptor(socket).ExitProcess(1)
			cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause
			if isTimeout := cause != nil && cause.Kind == finding.Timeout; isTimeout != test.isTimeout {
				t.Errorf("the cause is %+v, expected a timeout: %t", cause, test.isTimeout)
			}
		})
	}
}
