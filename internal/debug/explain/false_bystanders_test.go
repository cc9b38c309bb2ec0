package explain

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// expectFalseStatement ends the test of a known issue for which the explanation of log has statement.
func expectFalseStatement(t *testing.T, name string, log *eventtest.Log, statement string) {
	t.Helper()
	var output strings.Builder
	inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).WriteText(&output, "run")
	var err error
	if strings.Contains(output.String(), statement) {
		err = fmt.Errorf("the explanation has %q", statement)
	}
	knownissue.ExpectFailure(t, name, statement, err)
}

func TestProbedLockIsNoCauseOfAnotherError(t *testing.T) {
	const path = "/run/cleanup.lock"
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	b.setSecond(1).takeFileLock(3, path).sleepUntil(4).ExitProcess(0)
	a.setSecond(2).OpenFile(3, path, unix.O_WRONLY|unix.O_CREAT)
	a.blockInCall(2, unix.EAGAIN, unix.SYS_FLOCK, 3, unix.LOCK_EX|unix.LOCK_NB).
		WritePayload(1, "skipping the cleanup\n").WritePayload(2, "KeyError: 'sw3'\n").ExitProcess(1)
	expectFalseStatement(t, "probed-lock-is-blamed", log, "Probable cause: lock wait")
}

func TestLogLineLeavesAnEarlierCommandAnswered(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1, 1, "show clock", "12:00").
		setSecond(3.5).ReceivePayload(socket, "%LINK-3-UPDOWN: Interface Gi0/1, changed state to down\n").ExitProcess(0)
	a.timeOutOnDevice("show users")
	expectFalseStatement(t, "log-line-prolongs-answered-command", log, "has no reply at that time")
}
