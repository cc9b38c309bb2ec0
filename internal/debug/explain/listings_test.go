package explain

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// listHistoryRows returns the outcome, the request and the note of each entry.
func listHistoryRows(t *testing.T, log event.Log, options HistoryOptions) (rows []string) {
	t.Helper()
	explainer := newTestExplainer(t, log)
	options.Processes = explainer.ListProcessIndexes()
	for _, entry := range inspecttest.RequireValue(explainer.ListHistory(t.Context(), options)) {
		rows = append(rows, strings.TrimSpace(entry.Outcome+" "+entry.Request+" "+entry.Note))
	}
	return rows
}

func TestHistoryShowsFailedFileCalls(t *testing.T) {
	log := eventtest.NewLog()
	a := addScript(log, "a")
	for _, errno := range []unix.Errno{unix.EEXIST, unix.EACCES, unix.EROFS} {
		a.OpenFile(3, "/work/lock", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL).SetErrno(errno)
	}
	inspecttest.RequireLines(t, listHistoryRows(t, log, HistoryOptions{Key: "/work/lock"}),
		"failed openat /work/lock -> EEXIST", "failed openat /work/lock -> EACCES", "failed openat /work/lock -> EROFS")
}

func TestHistoryShowsAFailedStatusCheck(t *testing.T) {
	log := eventtest.NewLog()
	addScript(log, "a").AddInput(unix.SYS_ACCESS, -int(unix.ENOENT), eventtest.NewBuffers(event.RolePath, "/work/ready"), 1).ExitProcess(1)
	inspecttest.RequireLines(t, listHistoryRows(t, log, HistoryOptions{Key: "/work/ready"}), "failed access /work/ready -> ENOENT")
}

func TestHistoryListsWritesOfUnknownFootprint(t *testing.T) {
	log := eventtest.NewLog()
	a := inspecttest.AddClient(log, "a")
	a.WriteKey("vlans", "old")
	a.SendCommand("+OK\r\n", "SWAPDB", "0", "1")
	a.SendCommand("-OOM full\r\n", "MSET", "other", "1", "vlans", "new")
	rows := listHistoryRows(t, log, HistoryOptions{Key: "vlans"})
	if len(rows) != 3 || !strings.HasSuffix(rows[1], "may change it") {
		t.Errorf("the history is %q, expected all three requests", rows)
	}
}

func newLogWithRecordedServer(status string) event.Log {
	const request = "PUT /mtu HTTP/1.1\r\nHost: api\r\nContent-Length: 4\r\n\r\n9000"
	reply := "HTTP/1.1 " + status + "\r\nContent-Length: 0\r\n\r\n"
	log := eventtest.NewLog()
	server := log.AddScript("api", "10.0.0.2").ListenSocket(3, "10.0.0.2:80")
	client := log.AddScript("push", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.2:80").SendPayload(3, request)
	server.AcceptConnection(3, 4, "10.0.0.2:80", "10.0.0.1:5000").ReceivePayload(4, request).SendPayload(4, reply)
	client.ReceivePayload(3, reply)
	return log
}

func TestHistoryListsRequestsToARecordedServer(t *testing.T) {
	for _, options := range []HistoryOptions{{Key: "/mtu"}, {Peers: []string{"10.0.0.2"}}} {
		if rows := listHistoryRows(t, newLogWithRecordedServer("200 OK"), options); len(rows) != 1 || !strings.Contains(rows[0], "PUT /mtu") {
			t.Errorf("the history of %+v is %q, expected the PUT", options, rows)
		}
	}
}

func TestDiffComparesEveryOutcome(t *testing.T) {
	for name, newLog := range map[string]func(hasFailed bool) event.Log{
		"recorded server": func(hasFailed bool) event.Log {
			return newLogWithRecordedServer(map[bool]string{false: "200 OK", true: "403 Forbidden"}[hasFailed])
		},
		"missing file": func(hasFailed bool) event.Log {
			log := eventtest.NewLog()
			if a := addScript(log, "a").OpenFile(3, "/work/site.cfg", unix.O_RDONLY); hasFailed {
				a.SetErrno(unix.ENOENT)
			}
			return log
		},
		"empty result": func(hasFailed bool) event.Log {
			const query = "SELECT name FROM pools WHERE free > 0"
			log := eventtest.NewLog()
			if a := addScript(log, "a").connectPostgres(); hasFailed {
				a.runStatement(query, "SELECT 0", "I")
			} else {
				a.runStatement(query, "SELECT 1", "I", "east")
			}
			return log
		},
	} {
		for _, hasFailed := range []bool{false, true} {
			comparison := inspecttest.RequireValue(CompareRuns(t.Context(), newTestExplainer(t, newLog(false)), newTestExplainer(t, newLog(hasFailed)), nil))
			if len(comparison.Differences) > 0 != hasFailed {
				t.Errorf("%s: the differences are %+v if hasFailed is %t", name, comparison.Differences, hasFailed)
			}
		}
	}
}

func TestOpenThatStoresNothingIsNoLostWrite(t *testing.T) {
	const path = "/work/results.db-wal"
	log := eventtest.NewLog()
	reader, writer := addScript(log, "reader"), addScript(log, "writer")
	writer.OpenFile(3, path, unix.O_RDONLY).SetErrno(unix.ENOENT).OpenFile(3, path, unix.O_RDWR|unix.O_CREAT)
	reader.OpenFile(3, path, unix.O_RDWR|unix.O_CREAT)
	writer.WritePayload(3, "frame")
	reader.ReadPayload(3, "frame")
	if rows := listHistoryRows(t, log, HistoryOptions{Key: path}); strings.Contains(strings.Join(rows, "\n"), "lost write") {
		t.Errorf("the history is %q, expected no lost write", rows)
	}
}

func TestSharedPipeOrdersTheProcessesOfAScript(t *testing.T) {
	log := eventtest.NewLog()
	parent := addScript(log, "sync").CreatePipe(3, 4)
	generator, other, receiver := parent.ForkChild(), parent.ForkChild(), parent.ForkChild()
	generator.OpenFile(5, "/work/copy", unix.O_RDONLY).SetErrno(unix.ENOENT)
	for _, reader := range []*eventtest.Process{other, receiver} {
		reader.EnterAccess(unix.SYS_READ, nil, 3, 1, 1)
	}
	generator.WritePayload(4, "x").WritePayload(4, "x")
	for _, reader := range []*eventtest.Process{other, receiver} {
		reader.ExitAccess(1, eventtest.NewBuffers(event.RolePayload, "x"))
	}
	receiver.OpenFile(5, "/work/copy", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	if races := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0)).Races; len(races) > 0 {
		t.Errorf("the races are %+v, expected none", races)
	}
}
