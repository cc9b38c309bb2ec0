package explain

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

func formatTraceback(statement, exception string) string {
	return "Traceback (most recent call last):\n  File \"/work/a.py\", line 3, in <module>\n    " + statement + "\n" + exception + "\n"
}

func TestWordsOfAMessageConfirmNothing(t *testing.T) {
	addIgnoredStatus := func(message string) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			a.ReadKey("vlan", "500")
			connectDevices(a, 5000)
			sendHTTP(a, firstDevice, "GET /metrics", "500")
			a.WritePayload(2, message).ExitProcess(1)
		}
	}
	addDeniedOpen := func(reply, message string) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			a.ReadKey("result", reply)
			a.OpenFile(4, "/work/cache", unix.O_WRONLY).SetErrno(unix.EACCES).WritePayload(2, message).ExitProcess(1)
		}
	}
	const linkedByMessage = `\(confirmed|message (reports|matches)`
	denial := formatTraceback("open(path, 'w')", "PermissionError: [Errno 13] Permission denied: 'cache'")
	chained := formatTraceback("int(count)", "ValueError: ten") + "\nDuring handling of the above exception, another exception occurred:\n\n" + denial
	runStatementTests(t, map[string]statementTest{
		"exception in finally":              {addDeniedOpen("no", chained), "first met: ValueError: ten", `\(confirmed`},
		"exception that a library wrapped":  {addDeniedOpen("no", strings.Replace(chained, "/work/a.py", "/usr/lib/python3/b.py", 1)), `\(confirmed`, "first met"},
		"generated code of a library":       {addDeniedOpen("no", strings.Replace(chained, "/work/a.py", "/usr/lib/python3/b.py\"\n  File \"<string>", 1)), `\(confirmed`, "first met"},
		"exception that a function printed": {addDeniedOpen("no", strings.Replace(denial, "<module>", "load", 1)), "", `\(confirmed`},
		"message after a traceback": {func(a, _, _ inspecttest.Client) {
			a.OpenFile(4, "/work/cache", unix.O_WRONLY).SetErrno(unix.EACCES).WritePayload(2, denial).WritePayload(2, "SITE is not set\n").ExitProcess(1)
		}, "", `\(confirmed|ended with the exception`},
		"number from another reply": {addIgnoredStatus("VLAN 500 is reserved\n"), "", linkedByMessage},
		"number in an exception":    {addIgnoredStatus(formatTraceback("names[vlan]", "KeyError: 500")), "", linkedByMessage},
		"errno text from a reply":   {addDeniedOpen("permission denied for ops", "job: permission denied for ops\n"), "", linkedByMessage},
		"exception of the script":   {addDeniedOpen("no", formatTraceback("raise OSError(text)", "OSError: permission denied")), "", `\(confirmed`},
		"exception of the call": {addDeniedOpen("no", formatTraceback("open(path, 'w')", "PermissionError: [Errno 13] Permission denied: 'cache'")),
			`cause: error \(confirmed`, ""},
	})
}

func TestTracebackThatTheModuleMayHavePrintedConfirmsNothing(t *testing.T) {
	const statement, handler = "open(path, 'w')", "except OSError:\n    traceback.print_exc()\n"
	addScript := func(source string) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			a.OpenFile(4, "/work/a.py", unix.O_RDONLY).ReadPayload(4, source).CloseDescriptor(4)
			a.OpenFile(4, "/work/cache", unix.O_WRONLY).SetErrno(unix.EACCES)
			a.WritePayload(2, formatTraceback(statement, "PermissionError: [Errno 13] Permission denied: 'cache'")).ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"handler that prints":     {addScript("import traceback\ntry:\n    " + statement + "\n" + handler), "", `\(confirmed`},
		"statement before a try":  {addScript("import traceback\n\n" + statement + "\ntry:\n    pass\n" + handler), `\(confirmed`, ""},
		"handler without a print": {addScript("import sys\ntry:\n    " + statement + "\nexcept KeyboardInterrupt:\n    pass\n"), `\(confirmed`, ""},
	})
}

// requireStatementsWithTrials is requireStatements for a script that exits with exitCode in every trial with a change.
func requireStatementsWithTrials(t *testing.T, log event.Log, exitCode int, expected, forbidden string) {
	t.Helper()
	explainer := newTestExplainer(t, log)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			if len(trial.Streams)+len(trial.WaitStatuses) > 0 {
				return counterfactual.Result{HasExited: true, ExitCode: exitCode, AppliedCount: 1}
			}
			return counterfactual.Result{HasExited: true, ExitCode: 1}
		})
	}
	requireStatements(t, explainer, expected, forbidden)
}

func TestInventedSuccessConfirmsNoOtherScript(t *testing.T) {
	for name, test := range map[string]struct{ read, listing, other, rejected, expected, forbidden string }{
		"unconditional delete":   {"GET /ports/1", `{"comment":""}`, `PATCH /ports/1 {"comment":"audited"}`, "DELETE /ports/1", `cause: error \(confirmed`, ""},
		"insert of other values": {"GET /vlans", `[{"id":1,"vid":10}]`, `POST /vlans {"vid":77}`, `POST /vlans {"vid":10}`, `cause: error \(confirmed`, ""},
		"value that was in use before": {"GET /vlans", `[{"id":1,"vid":10,"site":"ams"}]`, `POST /vlans {"vid":77,"site":"ams"}`,
			`POST /vlans {"vid":10,"site":"ams"}`, "may be a bystander", "Probable cause"},
		"equal request without a body": {"GET /buckets/images", `{}`, "PUT /buckets/images", "PUT /buckets/images", `cause: write conflict \(consistent`, ""},
		"insert of the same value":     {"GET /vlans", `[]`, `POST /vlans {"vid":10}`, `POST /vlans {"vid":10}`, `cause: check then insert \(consistent`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
			connectDevices(a, 5000)
			connectDevices(b, 5002)
			sendHTTP(a, firstDevice, test.read, "200 "+test.listing)
			sendHTTP(b, firstDevice, test.other, `201 {"id":2}`)
			sendHTTP(a, firstDevice, test.rejected, `409 {"error":"refused"}`)
			a.ExitProcess(1)
			requireStatementsWithTrials(t, log, 0, test.expected, test.forbidden)
		})
	}
}

// addDiscardedError adds a child that does not find a file, says so on a standard error that is discarded, and exits with 1.
func addDiscardedError(parent *eventtest.Process) {
	child := parent.ForkChild().ExecProgram("cat", "scratch").OpenFile(2, "/dev/null", unix.O_RDONLY)
	child.OpenFile(4, "/work/scratch", unix.O_RDONLY).SetErrno(unix.ENOENT).WritePayload(2, "cat: scratch: No such file or directory\n")
	parent.WaitChild(child.ExitProcess(1))
}

func TestErrorOfCleanUpIsNoCause(t *testing.T) {
	newLog := func(message string) event.Log {
		log := eventtest.NewLog()
		a := addScript(log, "a")
		if message != "" {
			a.WritePayload(2, message)
		}
		addDiscardedError(a.Process)
		a.ExitProcess(1)
		return log
	}
	requireStatements(t, newTestExplainer(t, newLog("usage: a DEVICE\n")), "may only have cleaned up", "Probable cause")
	requireStatementsWithTrials(t, newLog(""), 1, "exit status 0 for that program", "Probable cause")
	requireStatementsWithTrials(t, newLog("starting\n"), 0, "Probable cause: error", "")
}

func TestEachOfTwoFailedChildrenMayFailTheScript(t *testing.T) {
	log := eventtest.NewLog()
	a := addScript(log, "a")
	addDiscardedError(a.Process)
	addDiscardedError(a.Process)
	a.ExitProcess(1)
	explainer := newTestExplainer(t, log)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			return counterfactual.Result{HasExited: true, ExitCode: min(2-len(trial.WaitStatuses), 1), AppliedCount: 1}
		})
	}
	requireStatements(t, explainer, "Probable cause: error", "fails in the same way")
}

func TestRemovalOfAnEmptyDirectoryExplainsOnlyACreation(t *testing.T) {
	addOpen := func(flags int) func(a, b, c script) {
		return func(a, b, _ script) {
			b.setSecond(1).EnterAccess(unix.SYS_RMDIR, eventtest.NewBuffers(event.RolePath, "/work/spool"), 1).ExitAccess(0, nil)
			a.setSecond(2).OpenFile(3, "/work/spool/job", flags).SetErrno(unix.ENOENT).ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"read":     {addOpen(unix.O_RDONLY), "cause: error", "b removed"},
		"creation": {addOpen(unix.O_WRONLY | unix.O_CREAT), "b removed the directory", ""},
	})
}

func TestOnlyElementsAheadInAQueueAreBlamed(t *testing.T) {
	addPush := func(verb, length string) func(a, b, c script) {
		return func(a, b, _ script) {
			b.setSecond(1).asRedisClient().SendCommand(":1\r\n", "RPUSH", "jobs", "backup")
			a.setSecond(2).asRedisClient().SendCommand(":"+length+"\r\n", verb, "jobs", "reroute")
			a.SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("BLPOP", "result", "1"))
			a.setSecond(3).ReceivePayload(inspecttest.StoreDescriptor, "*-1\r\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"same end":            {addPush("RPUSH", "2"), "1 element was ahead", ""},
		"other end":           {addPush("LPUSH", "2"), "cause: timeout", "ahead"},
		"unrecorded consumer": {addPush("RPUSH", "1"), "cause: timeout", "ahead"},
	})
}

func TestDatagramSocketIsNoListenerOfAStream(t *testing.T) {
	log := eventtest.NewLog()
	addScript(log, "b").setSecond(1).BindDatagramSocket(3, "10.0.0.1:514").ExitProcess(0)
	addScript(log, "a").setSecond(2).connectPeer(socket, "10.0.0.1:514").SetErrno(unix.ECONNREFUSED).ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "ECONNREFUSED", "listened")
}

func TestSkippedRowMustMeetTheCondition(t *testing.T) {
	addLock := func(name string) func(a, b, c script) {
		return func(a, b, _ script) {
			b.setSecond(1).connectPostgres().runStatement("BEGIN", "BEGIN", "T")
			b.runStatement("SELECT name FROM jobs WHERE id = 1 FOR UPDATE", "SELECT 1", "T", name).sleepUntil(5).ExitProcess(0)
			a.setSecond(2).connectPostgres().runStatement("SELECT name FROM jobs WHERE name = 'new' FOR UPDATE SKIP LOCKED", "SELECT 0", "I").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"other value": {addLock("done"), "", "b held"},
		"equal value": {addLock("new"), "b held", ""},
	})
}

// rejectStatement adds a statement that PostgreSQL refuses with the fields of an error.
func (s script) rejectStatement(statement, fields string) script {
	s.SendPayload(socket, encodePostgresMessage("Q", statement+"\x00"))
	s.ReceivePayload(socket, encodePostgresMessage("E", "SERROR\x00"+fields+"\x00\x00")+encodePostgresMessage("Z", "I"))
	return s
}

func TestViolationIsBlamedOnlyOnAWriteOfItsKey(t *testing.T) {
	runTimedTests(t, map[string]timedTest{
		"foreign key": {func(a, b, c script) {
			a.connectPostgres().runStatement("SELECT name FROM devices WHERE id = 7", "SELECT 1", "I", "sw7")
			c.connectPostgres().runStatement("UPDATE devices SET name = 'sw8b' WHERE id = 8", "UPDATE 1", "I")
			b.connectPostgres().runStatement("DELETE FROM devices WHERE id = 7", "DELETE 1", "I")
			a.rejectStatement("INSERT INTO ports (device, name) VALUES (7, 'eth0')",
				"C23503\x00Mviolates foreign key constraint, see name\x00DKey (device)=(7) is not present in table \"devices\".").ExitProcess(1)
		}, "Probable cause: .* b (changed|deleted)", "sw8b"},
		"unique value": {func(a, b, _ script) {
			a.connectPostgres().runStatement("SELECT name FROM hosts WHERE name = 'sw5'", "SELECT 0", "I")
			b.connectPostgres().runStatement("INSERT INTO hosts (name) VALUES (lower('SW6'))", "INSERT 0 1", "I")
			a.rejectStatement("INSERT INTO hosts (id, name) VALUES (3, 'sw5')", "C23505\x00Mduplicate key\x00DKey (name)=(sw5) already exists.").ExitProcess(1)
		}, "23505", "Probable cause: (check|write)"},
	})
}

func TestLoggedErrorBeforeAnUnrelatedExitIsNotConfirmed(t *testing.T) {
	log := eventtest.NewLog()
	a := addScript(log, "a")
	a.setSecond(1).connectPeer(socket, "10.1.0.1:80").SendPayload(socket, "GET /metrics HTTP/1.1\r\nHost: api\r\n\r\n")
	a.expirePoll(socket, 2).WritePayload(2, "metrics skipped: timed out\n").WritePayload(1, "usage: a DEVICE\n").ExitProcess(2)
	requireStatements(t, newTestExplainer(t, log), "cause: timeout", `\(confirmed`)
}

func TestOnlyTheTestedEventIsConfirmed(t *testing.T) {
	revertKey := func(a, b, c inspecttest.Client) {
		a.WriteKey("k", "active")
		b.WriteKey("k", "drained")
		c.ReadKey("k", "active")
	}
	takeLock := func(client inspecttest.Client) { client.SendCommand("+OK\r\n", "SET", "lock", "1", "NX", "PX", "1") }
	for name, test := range map[string]statementTest{
		"unrecorded revert": {revertKey, `stale read \(consistent\) .* set it back, or a replica`, `confirmed\)`},
		"value that arrives later": {func(a, b, c inspecttest.Client) {
			revertKey(a, b, c)
			a.ReadKey("k", "drained")
		}, `stale read \(confirmed\) .* from a replica`, ""},
		"flush after a race": {func(a, b, c inspecttest.Client) {
			a.ReadKey("k", "1")
			b.ReadKey("k", "1")
			a.WriteKey("k", "2")
			b.WriteKey("k", "2")
			a.SendCommand("+OK\r\n", "FLUSHDB")
			b.ReadKey("k", "")
			b.WriteKey("k", "1")
			c.ReadKey("k", "1")
		}, "", "cause: lost"},
		"counter that is set back": {func(a, b, c inspecttest.Client) {
			a.ReadKey("k", "5")
			b.ReadKey("k", "5")
			a.WriteKey("k", "6")
			b.WriteKey("k", "6")
			a.ReadKey("k", "0")
			a.WriteKey("k", "1")
			c.ReadKey("k", "1")
		}, "", "cause: lost"},
		"holder that has ended": {func(a, _, c inspecttest.Client) {
			takeLock(a)
			a.WriteKey("k", "old")
			a.WriteKey("k", "draining")
			a.ExitProcess(0)
			takeLock(c)
			c.ReadKey("k", "draining")
		}, `cause: another script's write \(confirmed`, "expired lock"},
		"holder that goes on": {func(a, _, c inspecttest.Client) {
			takeLock(a)
			a.WriteKey("k", "old")
			a.WriteKey("k", "draining")
			takeLock(c)
			c.ReadKey("k", "draining")
			a.WriteKey("other", "1")
		}, `lock \(consistent`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b, c := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "c")
			test.addEvents(a, b, c)
			c.ExitProcess(1)
			requireStatementsWithTrials(t, log, 0, test.expected, test.forbidden)
		})
	}
}
