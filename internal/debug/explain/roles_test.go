package explain

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

func TestUpdateRemovesARowOnlyThroughACondition(t *testing.T) {
	for query, test := range map[string]struct{ expected, forbidden string }{
		"SELECT * FROM hosts":                      {"cause: unexpected value", "b wrote"},
		"SELECT * FROM hosts ORDER BY seen":        {"cause: unexpected value", "b wrote"},
		"SELECT * FROM hosts WHERE abs(seen) >= 0": {`another script's write \(consistent`, "other order would"},
		"SELECT * FROM hosts WHERE seen = 1":       {`another script's write \(confirmed`, ""},
	} {
		t.Run(query, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := addScript(log, "a").connectPostgres(), addScript(log, "b").connectPostgres()
			b.setSecond(1).runStatement("UPDATE hosts SET seen = 1 WHERE name = 'edge'", "UPDATE 1", "I")
			a.setSecond(2).runStatement(query, "SELECT 2", "I", "core", "edge").ExitProcess(1)
			requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
				return bytes.Count(change.New, []byte("D\x00\x00\x00")) < 2 && !bytes.Contains(change.New, []byte("edge"))
			}), test.expected, test.forbidden)
		})
	}
}

func TestSignalOfAnotherScriptIsNoTimeout(t *testing.T) {
	addKill := func(second float64, signal unix.Signal, getTarget func(victim, bystander script) int) func(a, b, c script) {
		return func(a, b, c script) {
			a.setSecond(0).WritePayload(1, "started\n")
			a.setSecond(1).connectPeer(socket, deviceAddress).SendPayload(socket, "show clock\n").EnterAccess(unix.SYS_RECVFROM, nil, socket, 0, 100)
			b.setSecond(second).EnterAccess(unix.SYS_KILL, nil, getTarget(a, c), int(signal)).ExitAccess(0, nil)
			a.setSecond(2.01).EndProcess(int64(unix.SIGTERM))
		}
	}
	getVictim, sender := func(victim, _ script) int { return int(victim.PID) }, `cause: killed \(consistent.* b:\d+ sent the signal`
	const noSender = `cause: killed \(consistent.* SIGTERM ended the wait, and no recorded call that sent it was found`
	runTimedTests(t, map[string]timedTest{
		"process":         {addKill(2, unix.SIGTERM, getVictim), sender, "time[ds] out"},
		"process group":   {addKill(2, unix.SIGTERM, func(victim, _ script) int { return -int(victim.PID) }), sender, "time[ds] out"},
		"another signal":  {addKill(2, unix.SIGCONT, getVictim), noSender, `time[ds] out|b:\d`},
		"ignored signal":  {addKill(0.5, unix.SIGTERM, getVictim), noSender, `time[ds] out|b:\d`},
		"another process": {addKill(2, unix.SIGTERM, func(_, bystander script) int { return int(bystander.PID) }), noSender, `time[ds] out|b:\d`},
		"sleep": {func(a, b, _ script) {
			a.setSecond(1).EnterAccess(unix.SYS_NANOSLEEP, nil)
			b.setSecond(2).SendSignal(a.Process, unix.SIGKILL)
			a.setSecond(2.01).EndProcess(int64(unix.SIGKILL))
		}, `cause: killed .* b:\d+ sent it a signal`, ""},
	})
}

func TestSQLErrorIsBlamedOnlyOnAStatementThatCanCauseIt(t *testing.T) {
	const insert, duplicate = "INSERT INTO hosts VALUES (2, 'voice')", "C23505\x00Mduplicate key\x00DKey (id)=(2) already exists."
	const update, missingColumn = "UPDATE hosts SET addr = 'b' WHERE id = 1", "C42703\x00Mcolumn \"addr\" does not exist"
	// first and second have the form of addSQLExchange.
	addRace := func(first, second, rejected, fields string) func(a, b, c script) {
		return func(a, b, c script) {
			a.setSecond(1).connectPostgres().runStatement("SELECT * FROM hosts", "SELECT 1", "I", "core")
			for index, exchange := range []string{first, second} {
				statement, commandTag, _ := strings.Cut(exchange, " => ")
				[]script{b, c}[index].setSecond(float64(2+index)).connectPostgres().runStatement(statement, commandTag, "I")
			}
			a.setSecond(4).rejectStatement(rejected, fields).ExitProcess(1)
		}
	}
	const rename, otherInsert = "ALTER TABLE hosts RENAME addr TO address => ALTER TABLE", "INSERT INTO hosts VALUES (2, 'data') => INSERT 0 1"
	const otherUpdate, query = "UPDATE hosts SET name = 'mgmt' WHERE id = 1 => UPDATE 1", "SELECT 1 => SELECT 0"
	runTimedTests(t, map[string]timedTest{
		"rename and insert":     {addRace(rename, otherInsert, update, missingColumn), "b (may have )?changed", "c (may have )?changed"},
		"rename and index":      {addRace(rename, "CREATE INDEX ON hosts (name) => CREATE INDEX", update, missingColumn), "b (may have )?changed", "c (may have )?changed"},
		"insert without rename": {addRace(query, otherInsert, update, missingColumn), "cause: error", "changed"},
		"insert and update":     {addRace(otherInsert, otherUpdate, insert, duplicate), `check then insert \(consistent.* but b `, "but c "},
		"update without insert": {addRace(query, strings.Replace(otherUpdate, "= 1", "= 2", 1), insert, duplicate), "cause: error", "inserted|changed"},
		"update of the key":     {addRace(query, "UPDATE hosts SET id = 2 WHERE id = 1 => UPDATE 1", insert, duplicate), "c (may have )?changed", "inserted"},
	})
}

func TestIndirectWriteExplainsARejection(t *testing.T) {
	addRace := func(check, write, commandTag, rejected, fields string) func(a, b, c script) {
		return func(a, b, _ script) {
			a.setSecond(1).connectPostgres().runStatement(check, "SELECT 0", "I")
			b.setSecond(2).connectPostgres().runStatement(write, commandTag, "I")
			a.setSecond(4).rejectStatement(rejected, fields).ExitProcess(1)
		}
	}
	addBlock := func(body string) func(a, b, c script) {
		return addRace("SELECT * FROM hosts", "DO $$ BEGIN "+body+"; END $$", "DO", "UPDATE hosts SET addr = 'b' WHERE id = 1",
			"C42703\x00Mcolumn \"addr\" does not exist")
	}
	addUpdate := func(assignment string) func(a, b, c script) {
		return addRace("SELECT seen FROM leases WHERE ip = 'x1' AND active", "UPDATE leases SET "+assignment+" WHERE id = 1", "UPDATE 1",
			"INSERT INTO leases (id, ip, active) VALUES (2, 'x1', true)", "C23505\x00Mduplicate key\x00DKey (ip)=(x1) already exists.")
	}
	runTimedTests(t, map[string]timedTest{
		"block drops the column":      {addBlock("ALTER TABLE hosts DROP COLUMN addr"), "b (may have )?changed", ""},
		"block drops another column":  {addBlock("ALTER TABLE hosts DROP COLUMN site"), "cause: error", "changed"},
		"block changes another table": {addBlock("DROP TABLE staging; UPDATE racks SET addr = 'c'"), "cause: error", "changed"},
		"block updates the column":    {addBlock("UPDATE hosts SET addr = 'c'"), "cause: error", "changed"},
		"update of a checked column":  {addUpdate("active = true"), "b (may have )?changed.* may be why", "inserted"},
		"update of a selected column": {addUpdate("seen = true"), "cause: error", "changed"},
	})
}

func hasLostUpdate(t *testing.T, log event.Log) bool {
	t.Helper()
	races := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0)).Races
	if len(races) == 0 {
		t.Fatal("no race was found")
	}
	return races[0].Anomaly == finding.LostUpdate
}

func TestRelativeUpdateLosesNoWrite(t *testing.T) {
	for value, expected := range map[string]bool{
		"'x'": true, "lower(site)": true, "(SELECT name FROM defaults)": true,
		"name || 'x'": false, "array_append(hosts.name, 'x')": false, "concat('x', (name))": false,
	} {
		log := eventtest.NewLog()
		a, b := addScript(log, "a").connectPostgres(), addScript(log, "b").connectPostgres()
		a.setSecond(1).runStatement("SELECT name FROM hosts WHERE id = 1", "SELECT 1", "I", "core")
		b.setSecond(2).runStatement("UPDATE hosts SET name = 'y' WHERE id = 1", "UPDATE 1", "I")
		a.setSecond(3).runStatement("UPDATE hosts SET name = "+value+" WHERE id = 1", "UPDATE 1", "I")
		if actual := hasLostUpdate(t, log); actual != expected {
			t.Errorf("with the value %s, hasLostUpdate = %v, expected %v", value, actual, expected)
		}
	}
}

func TestWriteOfOtherBytesLosesNoWrite(t *testing.T) {
	for offset, expected := range map[int]bool{1: true, 2: false} {
		log := eventtest.NewLog()
		a, b := addScript(log, "a"), addScript(log, "b")
		a.setSecond(1).OpenFile(4, "/work/slots", unix.O_RDWR).ReadPayload(4, "0000")
		b.setSecond(2).OpenFile(4, "/work/slots", unix.O_RDWR).AddInput(unix.SYS_LSEEK, 0, nil, 4, 0, 0).WritePayload(4, "bb")
		a.setSecond(3).AddInput(unix.SYS_LSEEK, offset, nil, 4, offset, 0).WritePayload(4, "aa")
		if actual := hasLostUpdate(t, log); actual != expected {
			t.Errorf("at offset %d, hasLostUpdate = %v, expected %v", offset, actual, expected)
		}
	}
}

func TestSentencesMatchTheRecording(t *testing.T) {
	const message = "bash: vtyshh: command not found"
	addMessage := func(reply string) func(a, b, c script) {
		return func(a, _, _ script) {
			a.connectPeer(socket, deviceAddress).runCommand(1, 1, "vtyshh", reply).WritePayload(2, "error: "+message+"\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"message of a peer":     {addMessage(message), "", "error in the script"},
		"message of the script": {addMessage("ok"), "error in the script", ""},
		"connection that was closed while idle": {func(a, _, _ script) {
			a.setSecond(1).connectPostgres().exchangeBytes(3, 3, encodePostgresMessage("Q", "SELECT * FROM hosts\x00"), "").ExitProcess(1)
		}, "closed the connection, which a noticed", "after a sent"},
		"lock of a deadlock victim": {func(a, b, _ script) {
			const first, second = "UPDATE ports SET vlan = 1 WHERE id = 1", "UPDATE ports SET vlan = 1 WHERE id = 2"
			a.setSecond(1).connectPostgres().runStatement("BEGIN", "BEGIN", "T").runStatement(first, "UPDATE 1", "T")
			b.setSecond(1).connectPostgres().runStatement("BEGIN", "BEGIN", "T").runStatement(second, "UPDATE 1", "T")
			a.exchangeBytes(1.5, 5.5, encodePostgresMessage("Q", second+"\x00"),
				encodePostgresMessage("E", "SERROR\x00C40P01\x00Mdeadlock detected\x00\x00")+encodePostgresMessage("Z", "E")).ExitProcess(1)
			b.exchangeBytes(2, 5.6, encodePostgresMessage("Q", first+"\x00"), encodePostgresMessage("C", "UPDATE 1\x00")+encodePostgresMessage("Z", "T"))
		}, `a held the lock of \S+ on \S+ for 4\.\d+s`, ""},
		"sleep before the lock was taken": {func(a, b, c script) {
			c.setSecond(0.5).takeFileLock(4, "/work/lock").sleepUntil(2.4).ExitProcess(0)
			b.setSecond(0.5).sleepUntil(2.5).takeFileLock(4, "/work/lock").setSecond(5).ExitProcess(0)
			a.setSecond(1).awaitFileLock(4, "/work/lock", 3, unix.EINTR).ExitProcess(1)
		}, "b held the lock", "b slept"},
		"file that is read in two calls": {func(a, b, _ script) {
			b.setSecond(1).OpenFile(4, "/work/hosts", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC).WritePayload(4, "[1,")
			a.setSecond(2).OpenFile(4, "/work/hosts", unix.O_RDONLY).ReadPayload(4, "[1,").ReadPayload(4, "").ExitProcess(1)
			b.setSecond(3).WritePayload(4, "2]")
		}, "intermediate read", "no edge"},
	})
}

func TestAppendIsNotBlamedForAnEarlierLine(t *testing.T) {
	for line, expected := range map[string]string{"second": "cause: another script's write", "first": "cause: unexpected value"} {
		log := eventtest.NewLog()
		a, b := addScript(log, "a"), addScript(log, "b")
		b.setSecond(1).OpenFile(4, "/work/hosts", unix.O_WRONLY|unix.O_APPEND).WritePayload(4, "second\n")
		a.setSecond(2).OpenFile(4, "/work/hosts", unix.O_RDONLY).ReadPayload(4, "first\nsecond\n").ExitProcess(1)
		explainer := newTestExplainer(t, log)
		explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
			return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
				hasLine := len(trial.Files) == 0 || bytes.Contains(trial.Files[0].Content, []byte(line))
				return counterfactual.Result{HasExited: true, ExitCode: map[bool]int{true: 1}[hasLine], AppliedCount: 1}
			})
		}
		requireStatements(t, explainer, expected, "")
	}
}

func TestHistoryListsTheRenameOfAnAncestor(t *testing.T) {
	for directory, expectedCount := range map[string]int{"/work/current": 2, "/work/cur": 1} {
		log := eventtest.NewLog()
		a, b := addScript(log, "a"), addScript(log, "b")
		paths := append(eventtest.NewBuffers(event.RolePath, directory), eventtest.NewBuffers(event.RolePath, "/work/previous")...)
		b.setSecond(1).EnterAccess(unix.SYS_RENAME, paths).ExitAccess(0, nil)
		a.setSecond(2).OpenFile(4, "/work/current/etc/config", unix.O_RDONLY).SetErrno(unix.ENOENT)
		if rows := listHistoryRows(t, log, HistoryOptions{Key: "/work/current/etc/config"}); len(rows) != expectedCount {
			t.Errorf("after a rename of %s the rows are %q, expected %d", directory, rows, expectedCount)
		}
	}
}

func TestDiffComparesConnectsAndListings(t *testing.T) {
	for name, addEvents := range map[string]func(a script, isAvailable bool){
		"connect": func(a script, isAvailable bool) {
			a.OpenSocket(socket, unix.AF_INET, unix.SOCK_STREAM)
			a.EnterAccess(unix.SYS_CONNECT, eventtest.NewBuffers(event.RolePeerAddress, eventtest.EncodeAddress(deviceAddress)), socket)
			a.ExitAccess(map[bool]int{false: -int(unix.ECONNREFUSED)}[isAvailable], nil)
		},
		"listing": func(a script, isAvailable bool) {
			entry := binary.LittleEndian.AppendUint16(make([]byte, 16), 24)
			entry = append(entry, map[bool]string{false: "\x04..\x00\x00\x00", true: "\x08job\x00\x00"}[isAvailable]...)
			a.OpenFile(4, "/work/spool", unix.O_RDONLY|unix.O_DIRECTORY)
			a.AddInput(unix.SYS_GETDENTS64, len(entry), eventtest.NewBuffers(event.RoleStruct, entry), 4).AddInput(unix.SYS_GETDENTS64, 0, nil, 4)
		},
	} {
		newRun := func(isAvailable bool) *Explainer {
			log := eventtest.NewLog()
			a := addScript(log, "a")
			addEvents(a, isAvailable)
			a.ExitProcess(0)
			return newTestExplainer(t, log)
		}
		for isAvailable, expectedCount := range map[bool]int{false: 0, true: 1} {
			differences := inspecttest.RequireValue(CompareRuns(t.Context(), newRun(false), newRun(isAvailable), nil)).Differences
			if len(differences) != expectedCount {
				t.Errorf("%s: the differences are %+v, expected %d", name, differences, expectedCount)
			}
		}
	}
}

func TestRepeatedWriteIsNoSecondPartOfAnUpdate(t *testing.T) {
	addWrites := func(secondValue string) func(a, b, c inspecttest.Client) {
		return func(a, b, _ inspecttest.Client) {
			b.WriteKey("k", "taken")
			a.ReadKey("k", "taken")
			a.WritePayload(2, "k is taken\n").ExitProcess(1)
			b.WriteKey("k", secondValue)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"repeated":  {addWrites("taken"), "b wrote k", "intermediate read"},
		"continued": {addWrites("free"), "intermediate read", "b wrote k"},
	})
}
