package explain

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
	"reprise/testbed/knownissue"
)

func TestExpressionThatDiscardsTheStoredValueLosesAWrite(t *testing.T) {
	const constant, setCount = "name = 'y'", "name = jsonb_set(name, '{count}', '1')"
	for _, test := range []struct {
		other, own string
		expected   bool
	}{
		{constant, "name = coalesce('x', name)", true},
		{constant, "name = coalesce(NULL, 'x', name)::text", true},
		{constant, "name = coalesce(NULL, name)", false},
		{constant, "name = coalesce(name, 'x')", false},
		{constant, "name = coalesce(site, name)", false},
		{constant, "name = coalesce('x', name) || name", false},
		{constant, "name = CASE id WHEN 2 THEN name WHEN 1 THEN 'x' ELSE name END", true},
		{constant, "name = CASE WHEN id IN (1, 2) THEN 'x' ELSE name END", true},
		{constant, "name = CASE WHEN id = 2 THEN name ELSE 'x' END", true},
		{constant, "name = CASE id WHEN 2 THEN 'x' ELSE name END", false},
		{constant, "name = CASE WHEN name = 'core' THEN 'x' ELSE name END", false},
		{constant, "name = CASE WHEN site > 1 THEN name ELSE 'x' END", false},
		{constant, "name = CASE id WHEN 1 THEN name || 'x' END", false},
		{constant, "name = if(id = 1, 'x', name)", true},
		{setCount, setCount, true},
		{setCount, "name = jsonb_set(jsonb_set(name, '{count}', to_jsonb(1), true), '{site}', '2')", true},
		{setCount, "name = jsonb_set(name, '{site}', '1')", false},
		{setCount, "name = jsonb_set(name, '{count}', to_jsonb((name->>'count')::int + 1))", false},
		{"name = jsonb_set(name, '{999999}', '2')", "name = jsonb_set(name, '{999999}', '1')", false},
		{"name = jsonb_set(name, '{hosts, -99}', '2')", "name = jsonb_set(name, '{hosts, -99}', '1')", false},
		{"name = json_set(name, '$.hosts[99]', 2)", "name = json_set(name, '$.hosts[99]', 1)", false},
		{"name = jsonb_set(name, '{0,eth0}', '2')", "name = jsonb_set(name, '{0,eth0}', '1')", true},
		{"name[1] = 'y'", "name[1] = 'x'", true},
		{"name[1] = 'y'", "name[2] = 'x'", false},
		{"name[1] = 'y'", "name[1] = name[1] || 'x'", false},
	} {
		log := eventtest.NewLog()
		a, b := addScript(log, "a").connectPostgres(), addScript(log, "b").connectPostgres()
		a.setSecond(1).runStatement("SELECT name FROM hosts WHERE id = 1", "SELECT 1", "I", "core")
		b.setSecond(2).runStatement("UPDATE hosts SET "+test.other+" WHERE id = 1", "UPDATE 1", "I")
		a.setSecond(3).runStatement("UPDATE hosts SET "+test.own+" WHERE id = 1", "UPDATE 1", "I")
		if actual := hasLostUpdate(t, log); actual != test.expected {
			t.Errorf("with %s after %s, hasLostUpdate = %v, expected %v", test.own, test.other, actual, test.expected)
		}
	}
}

func TestOnlyASignalOfTheScriptIsATimeout(t *testing.T) {
	addWait := func(waiter script) script {
		waiter.setSecond(1).connectPeer(socket, deviceAddress).SendPayload(socket, "show clock\n").EnterAccess(unix.SYS_RECVFROM, nil, socket, 0, 100)
		return waiter
	}
	// addSupervisor adds a script like timeout(1), which may get a signal from an unrecorded process, and may send one to its child.
	addSupervisor := func(getsSignal, sendsSignal bool) func(a, b, c script) {
		return func(a, _, _ script) {
			child := addWait(script{a.setSecond(0.9).ForkChild()})
			if a.setSecond(5); getsSignal {
				a.HandleSignal(unix.SIGTERM, &eventtest.Process{})
			}
			if sendsSignal {
				a.SendSignal(child.Process, unix.SIGTERM)
			}
			child.setSecond(5.01).EndProcess(int64(unix.SIGTERM))
			a.setSecond(5.02).WaitChild(child.Process).ExitProcess(143)
		}
	}
	const killed = `cause: killed \(consistent.* SIGTERM ended the wait, and no recorded call that sent it was found`
	runTimedTests(t, map[string]timedTest{
		"sent by the parent":      {addSupervisor(false, true), `cause: timeout \(confirmed`, "no recorded call"},
		"forwarded by the parent": {addSupervisor(true, true), killed, "time[ds] out"},
		"sent to the child":       {addSupervisor(false, false), killed, "time[ds] out"},
		"sent to another child": {func(a, _, _ script) {
			child := script{a.setSecond(0.9).ForkChild()}
			grandchild := script{child.ForkChild()}
			addWait(a)
			child.setSecond(4.9).SendSignal(grandchild.Process, unix.SIGTERM).ExitProcess(0)
			grandchild.setSecond(4.91).EndProcess(int64(unix.SIGTERM))
			a.setSecond(5).EndProcess(int64(unix.SIGTERM))
		}, killed, "time[ds] out"},
		"sent to the parent": {func(a, _, _ script) {
			child := script{a.setSecond(0.9).ForkChild()}
			grandchild := addWait(script{child.ForkChild()})
			a.setSecond(5).SendSignal(child.Process, unix.SIGTERM)
			child.setSecond(5.01).EndProcess(int64(unix.SIGTERM))
			grandchild.setSecond(5.02).EndProcess(int64(unix.SIGTERM))
			a.setSecond(5.03).WaitChild(child.Process).ExitProcess(143)
		}, `cause: timeout \(confirmed`, "no recorded call"},
		"handled": {func(a, _, _ script) {
			addWait(a).setSecond(5).ExitAccess(-int(unix.EINTR), nil).HandleSignal(unix.SIGTERM, &eventtest.Process{}).ExitProcess(1)
		}, killed, "time[ds] out"},
	})
}

func TestKillByAnotherScriptOutranksItsPIDFile(t *testing.T) {
	runTimedTests(t, map[string]timedTest{"child": {func(a, b, _ script) {
		child := script{a.setSecond(1).ForkChild()}
		pid := fmt.Sprint(child.PID)
		child.OpenFile(4, "/work/worker.pid", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC).WritePayload(4, pid).EnterAccess(unix.SYS_NANOSLEEP, nil)
		b.setSecond(2).OpenFile(4, "/work/worker.pid", unix.O_RDONLY).ReadPayload(4, pid).SendSignal(child.Process, unix.SIGKILL)
		child.setSecond(2.01).EndProcess(int64(unix.SIGKILL))
		a.setSecond(2.02).WaitChild(child.Process).WritePayload(2, "line 1: "+pid+" Killed\n").ExitProcess(137)
	}, `Probable cause: killed .* b:\d+ sent it a signal`, ""}})
}

func TestOnlyTheAppendOfTheDecisiveLineIsBlamed(t *testing.T) {
	for line, test := range map[string]struct{ expected, forbidden string }{
		"first":  {"cause: unexpected value", "[bc] wrote"},
		"second": {"cause: another script's write .* b wrote", "c wrote"},
		"third":  {"cause: another script's write .* c wrote", "b wrote"},
		"fourth": {"cause: unexpected value", "[bc] wrote"},
	} {
		t.Run(line, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b, c := addScript(log, "a"), addScript(log, "b"), addScript(log, "c")
			for index, appended := range []string{"second\n", "third\n", "fourth\n"} {
				[]script{b, c, a}[index].setSecond(float64(index+1)).OpenFile(4, "/work/hosts", unix.O_WRONLY|unix.O_APPEND).WritePayload(4, appended)
			}
			a.setSecond(4).OpenFile(5, "/work/hosts", unix.O_RDONLY).ReadPayload(5, "first\nsecond\nthird\nfourth\n").ExitProcess(1)
			explainer := newTestExplainer(t, log)
			explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
				return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
					hasLine := len(trial.Files) == 0 || bytes.Contains(trial.Files[0].Content, []byte(line))
					return counterfactual.Result{HasExited: true, ExitCode: map[bool]int{true: 1}[hasLine], AppliedCount: 1}
				})
			}
			requireStatements(t, explainer, test.expected, test.forbidden)
		})
	}
}

func TestExclusiveCreationIsALock(t *testing.T) {
	changePath := func(owner script, call event.Call, errno unix.Errno) {
		owner.EnterAccess(call, eventtest.NewBuffers(event.RolePath, "/work/lock")).ExitAccess(-int(errno), nil)
	}
	makeDirectory := func(owner script, errno unix.Errno) { changePath(owner, unix.SYS_MKDIR, errno) }
	openFile := func(flags int) func(script, unix.Errno) {
		return func(owner script, errno unix.Errno) {
			if owner.OpenFile(9, "/work/lock", unix.O_WRONLY|unix.O_CREAT|flags); errno != 0 {
				owner.SetErrno(errno)
			}
		}
	}
	var lockError error
	for name, test := range map[string]struct {
		createPath            func(script, unix.Errno)
		removal               event.Call
		isBroken, isProtected bool
	}{
		"mkdir":                {makeDirectory, unix.SYS_RMDIR, false, true},
		"O_EXCL":               {openFile(unix.O_EXCL), unix.SYS_UNLINK, false, true},
		"O_TRUNC":              {openFile(unix.O_TRUNC), unix.SYS_UNLINK, false, false},
		"removal by the rival": {makeDirectory, unix.SYS_RMDIR, true, false},
	} {
		log := eventtest.NewLog()
		clients := []inspecttest.Client{inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")}
		for count := range 3 {
			holder, rival := script{clients[count%2].Process}, script{clients[1-count%2].Process}
			test.createPath(holder.setSecond(float64(2*count+1)), 0)
			clients[count%2].ReadKey("count", fmt.Sprint(count))
			clients[count%2].WriteKey("count", fmt.Sprint(count+1))
			test.createPath(rival.setSecond(float64(2*count)+1.5), unix.EEXIST)
			changePath(map[bool]script{false: holder, true: rival}[test.isBroken].setSecond(float64(2*count+2)), test.removal, 0)
		}
		list := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0))
		var keys []string
		for _, race := range list.Races {
			keys = append(keys, fmt.Sprint(race.Key, " ", race.Anomaly, " ", race.First.Text, " ", race.Second.Text))
		}
		if test.isProtected && (len(keys) > 0 || list.ProtectedCount != 1) {
			lockError = fmt.Errorf("%s: the races are on %q and ProtectedCount is %d, expected no race", name, keys, list.ProtectedCount)
		} else if !test.isProtected && !strings.Contains(fmt.Sprint(keys), "count") {
			t.Errorf("%s: the races are on %q, expected one on count", name, keys)
		}
	}
	knownissue.ExpectFailure(t, "races-ignores-mkdir-lock", "expected no race", lockError)
}

func TestSharedScratchDirectoryHidesNoRace(t *testing.T) {
	log := eventtest.NewLog()
	for index, name := range []string{"a", "b"} {
		client := inspecttest.AddClient(log, name)
		path := eventtest.NewBuffers(event.RolePath, "/work/scratch")
		script{client.Process}.setSecond(float64(index+1)).EnterAccess(unix.SYS_MKDIR, path).ExitAccess(0, nil)
		client.ReadKey("count", fmt.Sprint(index))
		client.WriteKey("count", fmt.Sprint(index+1))
		client.EnterAccess(unix.SYS_RMDIR, path).ExitAccess(0, nil)
	}
	list := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0))
	if list.ProtectedCount != 0 || !slices.ContainsFunc(list.Races, func(race Race) bool { return race.Key == "count" }) {
		t.Errorf("the result is %+v, expected a race on count and no protected conflict", list)
	}
}

func TestAppendBeforeTheOnlyReadIsNoStaleRead(t *testing.T) {
	for _, hasEarlierRead := range []bool{false, true} {
		log := eventtest.NewLog()
		a, b, c := addScript(log, "a"), addScript(log, "b"), addScript(log, "c")
		a.Argv = []string{"python3", "/work/a.py"}
		a.setSecond(0.5).OpenFile(3, "/work", unix.O_RDONLY|unix.O_DIRECTORY).AddInput(unix.SYS_GETDENTS64, 0, nil, 3).CloseDescriptor(3)
		forbidden := "was working with it|old state"
		if hasEarlierRead {
			a.OpenFile(3, "/work/data/hosts", unix.O_RDONLY).ReadPayload(3, "first\n").CloseDescriptor(3)
			forbidden = "acts on the old state"
		}
		b.setSecond(1).OpenFile(4, "/work/data/hosts", unix.O_WRONLY|unix.O_APPEND).WritePayload(4, "second\n")
		c.setSecond(2).OpenFile(4, "/work/data/hosts", unix.O_WRONLY|unix.O_APPEND).WritePayload(4, "third\n")
		a.setSecond(3).OpenFile(5, "/work/data/hosts", unix.O_RDONLY).ReadPayload(5, "first\nsecond\nthird\n").ExitProcess(1)
		explainer := newTestExplainer(t, log)
		explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
			return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
				isRemoved := len(trial.Files) > 0 && string(trial.Files[0].Content) == "first\nthird\n"
				return counterfactual.Result{HasExited: true, ExitCode: map[bool]int{false: 1}[isRemoved], AppliedCount: 1}
			})
		}
		requireStatements(t, explainer, " b (wrote|changed)", forbidden)
	}
}

func TestReadAfterARollbackIsNotOnAnotherConnection(t *testing.T) {
	log := eventtest.NewLog()
	a := addScript(log, "a").connectPostgres()
	a.setSecond(1).runStatement("BEGIN", "BEGIN", "T")
	a.runStatement("UPDATE hosts SET name = 'edge' WHERE id = 1", "UPDATE 1", "T")
	a.runStatement("ROLLBACK", "ROLLBACK", "I")
	a.runStatement("SELECT name FROM hosts WHERE id = 1", "SELECT 1", "I", "core")
	a.ExitProcess(1)
	requireStatements(t, passOnReply(newTestExplainer(t, log), func(counterfactual.StreamChange) bool { return true }),
		"cause: unexpected value", "another connection")
}

func TestHistoryOmitsConnectsThatSucceeded(t *testing.T) {
	for name, test := range map[string]struct {
		results       []unix.Errno
		socketError   unix.Errno
		expectedCount int
	}{
		"repeated until EISCONN":        {[]unix.Errno{unix.EINPROGRESS, 0, unix.EISCONN}, 0, 0},
		"keepalive timeout":             {[]unix.Errno{0}, unix.ETIMEDOUT, 0},
		"reset after a pending connect": {[]unix.Errno{unix.EINPROGRESS}, unix.ECONNRESET, 0},
		"refusal of a pending connect":  {[]unix.Errno{unix.EINPROGRESS}, unix.ECONNREFUSED, 1},
		"timeout of a pending connect":  {[]unix.Errno{unix.EINPROGRESS}, unix.ETIMEDOUT, 1},
	} {
		log := eventtest.NewLog()
		a := addScript(log, "a")
		a.OpenSocket(socket, unix.AF_INET, unix.SOCK_STREAM)
		for _, errno := range test.results {
			a.EnterAccess(unix.SYS_CONNECT, eventtest.NewBuffers(event.RolePeerAddress, eventtest.EncodeAddress(deviceAddress)), socket)
			a.ExitAccess(-int(errno), nil)
		}
		a.AddInput(unix.SYS_GETSOCKOPT, 0, eventtest.NewBuffers(event.RoleStruct, []byte{byte(test.socketError), 0, 0, 0}),
			socket, unix.SOL_SOCKET, unix.SO_ERROR, 1, 1).ExitProcess(0)
		if rows := listHistoryRows(t, log, HistoryOptions{Peers: []string{deviceAddress}}); len(rows) != test.expectedCount {
			t.Errorf("%s: the rows are %q, expected %d", name, rows, test.expectedCount)
		}
	}
}

func TestHistoryShowsFailedCommandsOfAnExec(t *testing.T) {
	const failure, success = "-WRONGTYPE wrong kind\r\n", ":1\r\n"
	for results, expected := range map[string][2]string{
		failure + failure: {"failed EXEC", "]"}, failure + success: {"acknowledged EXEC", "1 of its 2 commands failed"},
		success + success: {"acknowledged EXEC", "]"},
	} {
		log := eventtest.NewLog()
		a := inspecttest.AddClient(log, "a")
		a.SendCommand("+OK\r\n", "MULTI")
		a.SendCommand("+QUEUED\r\n", "INCR", "first")
		a.SendCommand("+QUEUED\r\n", "INCR", "second")
		a.SendCommand("*2\r\n"+results, "EXEC")
		a.WriteKey("third", "1")
		rows := listHistoryRows(t, log, HistoryOptions{Peers: []string{inspecttest.StoreAddress}})
		if !strings.HasPrefix(rows[3], expected[0]) || !strings.HasSuffix(rows[3], expected[1]) || rows[4] != "acknowledged SET third 1 -> OK" {
			t.Errorf("with the results %q the rows are %q, expected an EXEC with %q", results, rows, expected)
		}
	}
}

func TestHistoryListsFailedConnects(t *testing.T) {
	log := eventtest.NewLog()
	a := inspecttest.AddClient(log, "a")
	a.WriteKey("first", "1")
	a.ConnectSocket(7, "10.0.0.1:5001", inspecttest.StoreAddress).SetErrno(unix.ECONNREFUSED)
	a.ConnectSocket(8, "10.0.0.1:5002", deviceAddress).SetErrno(unix.EHOSTUNREACH)
	a.WriteKey("second", "2")
	refusal, last := "failed connect "+inspecttest.StoreAddress+" -> ECONNREFUSED", "acknowledged SET second 2 -> OK"
	store := []string{inspecttest.StoreAddress}
	inspecttest.RequireLines(t, listHistoryRows(t, log, HistoryOptions{Peers: store}), "acknowledged SET first 1 -> OK", refusal, last)
	inspecttest.RequireLines(t, listHistoryRows(t, log, HistoryOptions{Peers: store, Limit: 2}), refusal, last)
	inspecttest.RequireLines(t, listHistoryRows(t, log, HistoryOptions{Peers: store, Key: "second"}), last)
	inspecttest.RequireLines(t, listHistoryRows(t, log, HistoryOptions{Peers: []string{deviceAddress}}), "failed connect "+deviceAddress+" -> EHOSTUNREACH")
}
