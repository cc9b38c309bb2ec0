package explain

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// setOtherRuns gives explainer the combination both, which starts with the processes of its own run.
func setOtherRuns(t *testing.T, explainer *Explainer, both *eventtest.Log) {
	explainer.OpenCausalSet = func(context.Context, inspect.CausalSubject) (*inspect.CombinedRuns, error) {
		return &inspect.CombinedRuns{Analyzer: inspecttest.NewAnalyzer(t, both), Runs: []string{"other"},
			Close: func() error { return nil }}, nil
	}
}

func TestEarlierAppendOfAnotherRunIsBlamed(t *testing.T) {
	own, both := eventtest.NewLog(), eventtest.NewLog()
	for _, log := range []*eventtest.Log{own, both} {
		a := script{log.AddScript("a", "10.0.0.2")}
		for index, line := range []string{"invalid", "valid"} {
			if log == both {
				script{log.AddScript(line+"@other", "10.0.0.2")}.setSecond(float64(index+1)).
					OpenFile(4, "/work/routes", unix.O_WRONLY|unix.O_APPEND).WritePayload(4, line+" route\n").ExitProcess(0)
			}
		}
		a.setSecond(4).OpenFile(5, "/work/routes", unix.O_RDONLY).ReadPayload(5, "invalid route\nvalid route\n")
		a.ExitProcess(1)
	}
	explainer := newTestExplainer(t, own)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			isRemoved := len(trial.Files) > 0 && string(trial.Files[0].Content) == "valid route\n"
			return counterfactual.Result{HasExited: true, ExitCode: map[bool]int{false: 1}[isRemoved], AppliedCount: 1}
		})
	}
	setOtherRuns(t, explainer, both)
	requireStatements(t, explainer, "cause: another script's write .* invalid@other wrote", " valid@other wrote")
}

func TestWriteInAnotherRunIsNotDenied(t *testing.T) {
	for name, message := range map[string]string{
		"in the cause": "Traceback (most recent call last):\nValueError: invalid literal for int(): 'jumbo'\n",
		"in a note":    "the check failed\n",
	} {
		t.Run(name, func(t *testing.T) {
			own, both := eventtest.NewLog(), eventtest.NewLog()
			for _, log := range []*eventtest.Log{own, both} {
				a := script{log.AddScript("a", "10.0.0.2")}
				client := a.asRedisClient()
				if log == both { // it has not stored the value that was read, and so is no cause
					inspecttest.AddClient(log, "b@other").SendCommand(":4\r\n", "APPEND", "mtu", "9000")
				}
				a.setSecond(2)
				client.ReadKey("mtu", "jumbo")
				a.WritePayload(2, message).ExitProcess(1)
			}
			explainer := passOnReply(newTestExplainer(t, own), func(counterfactual.StreamChange) bool { return false })
			requireStatements(t, explainer, "No (earlier )?write", "")
			setOtherRuns(t, explainer, both)
			requireStatements(t, explainer, "last write that was found before .* is b@other", "No (earlier )?write")
		})
	}
}

func TestQuotedElementIsFollowedToItsProducer(t *testing.T) {
	addJobs := func(quoted string) func(a, b, c inspecttest.Client) {
		return func(a, b, c inspecttest.Client) {
			b.SendCommand(":1\r\n", "RPUSH", "jobs", "vlan 200-210")
			a.SendCommand(inspecttest.EncodeCommand("jobs", "vlan 200-210"), "BLPOP", "jobs", "1")
			a.WritePayload(2, "Traceback (most recent call last):\nValueError: invalid literal: '"+quoted+"'\n").ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"quoted":     {addJobs("200-210"), "cause: another script's write .* b pushed the element of jobs", ""},
		"other text": {addJobs("eth0"), "", "pushed the element"},
	})
}

// newContrastExplainer returns an explainer for an audit that sends request and fails on reply, after the scripts of
// addOthers. Its passing starts, and its trials that pass, have passingReply.
func newContrastExplainer(
	t *testing.T, addOthers func(log *eventtest.Log), request, reply, passingReply, message string,
) *Explainer {
	return newAuditExplainer(t, 6, addOthers, request, reply, passingReply, message)
}

// newAuditExplainer is newContrastExplainer with startCount passing starts.
func newAuditExplainer(
	t *testing.T, startCount int, addOthers func(log *eventtest.Log), request, reply, passingReply, message string,
) *Explainer {
	addAudit := func(log *eventtest.Log, second float64, reply string) script {
		return addScript(log, "audit").setSecond(second).connectPeer(socket, deviceAddress).
			exchangeBytes(second, second, request, reply)
	}
	log := eventtest.NewLog()
	addOthers(log)
	addAudit(log, 50, reply).WritePayload(2, message+"\n").ExitProcess(1)
	explainer := passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
		return string(change.New) == passingReply
	})
	explainer.OpenPassingStarts = func(context.Context, int, int) (*inspect.PassingStarts, error) {
		opened := &inspect.PassingStarts{Close: func() error { return nil }}
		for index := range startCount {
			passing := eventtest.NewLog()
			addAudit(passing, 1, passingReply).ExitProcess(0)
			opened.Starts = append(opened.Starts,
				inspect.PassingStart{Analyzer: inspecttest.NewAnalyzer(t, passing), Run: fmt.Sprint("passing-", index)})
		}
		return opened, nil
	}
	return explainer
}

func TestUndecodedOccurrenceAccountsForTheMessage(t *testing.T) {
	addRaces := func(log *eventtest.Log) {
		value := "64512"
		for index := range 2 {
			second := float64(10 + 10*index)
			connect := func(name string, second float64) script {
				return addScript(log, fmt.Sprint(name, index)).setSecond(second).connectPeer(socket, deviceAddress).
					exchangeBytes(second, second, "FETCH filter\n", "= "+value+"\n")
			}
			stale := connect("stale", second)
			connect("lost", second+1).exchangeBytes(second+2, second+2, fmt.Sprintf("STORE filter %s,6600%d\n", value, index),
				"DONE\n").ExitProcess(0)
			value += fmt.Sprint(",6500", index)
			stale.exchangeBytes(second+3, second+3, "STORE filter "+value+"\n", "DONE\n").ExitProcess(0)
		}
	}
	for message, expected := range map[string]string{
		"66000 is missing": "Probable cause: lost update .* lost0 came between two of stale0",
		"66001 is missing": "Probable cause: lost update .* lost1 came between two of stale1",
		"the audit failed": "Possible cause: lost update .* This race recurred",
	} {
		requireStatements(t, newContrastExplainer(t, addRaces, "FETCH filter\n", "= 64512,65000,65001\n",
			"= 64512,66000,66001\n", message), expected, "")
	}
}

func TestBinaryRequestIsQuotedWithoutGuessedFields(t *testing.T) {
	addBystander := func(log *eventtest.Log) {
		addScript(log, "heartbeat").setSecond(10).connectPeer(socket, deviceAddress).
			exchangeBytes(10, 10, "\xa7\x01\x00\x03lastseen", "\x00\x00").ExitProcess(0)
	}
	explainer := newContrastExplainer(t, addBystander, "\xa7\x00\x00\x00wavelength", "\x00\x00\x071561.42",
		"\x00\x00\x071550.12", "off the grid")
	requireStatements(t, explainer, `cause: unexpected value .* \[12 bytes: lastseen\]`, "caused that result")
}

func TestBinaryKeyIsNoVerb(t *testing.T) {
	addBystander := func(log *eventtest.Log) {
		addScript(log, "heartbeat").setSecond(10).connectPeer(socket, deviceAddress).
			exchangeBytes(10, 10, "\xa7\x01\x00\x00lastseen", "\x00\x00").ExitProcess(0)
	}
	explainer := newContrastExplainer(t, addBystander, "\xa7\x00\x00\x00wavelength", "\x00\x00\x071561.42",
		"\x00\x00\x071550.12", "off the grid")
	requireStatements(t, explainer, "cause: unexpected value", "caused that result")
}

func TestContrastBlamesNoDecodedWriteOfAnotherValue(t *testing.T) {
	encode := func(method, body string) string {
		return fmt.Sprintf("%s\r\nHost: api\r\nContent-Length: %d\r\n\r\n%s", method, len(body), body)
	}
	const status = "HTTP/1.1 200 OK"
	addWriter := func(log *eventtest.Log) {
		addScript(log, "join").setSecond(10).connectPeer(socket, deviceAddress).
			exchangeBytes(10, 10, encode("PUT /members HTTP/1.1", "web-01 web-02"), encode(status, "")).ExitProcess(0)
	}
	explainer := newContrastExplainer(t, addWriter, encode("GET /members HTTP/1.1", ""),
		encode(status, "web-01 web-02 web-04"), encode(status, "web-01 web-05"), "the audit failed")
	requireStatements(t, explainer, "0 of 6 compared passing starts", "caused that result")
}

func TestEqualValueOfAnotherKeyIsNotBlamed(t *testing.T) {
	for key, test := range map[string]struct{ expected, forbidden string }{
		"uplink.state": {"assumes that writer caused", ""},
		"backup.state": {"cause: unexpected value", "caused that result"},
	} {
		addWriter := func(log *eventtest.Log) {
			addScript(log, "writer").setSecond(10).connectPeer(socket, deviceAddress).
				exchangeBytes(10, 10, "STORE "+key+" down\n", "DONE\n").ExitProcess(0)
		}
		explainer := newContrastExplainer(t, addWriter, "FETCH uplink.state\n", "= down\n", "= up\n", "the link is down")
		requireStatements(t, explainer, test.expected, test.forbidden)
	}
}

func TestHarmlessWriteOfAnotherRunIsNoUnknownWriter(t *testing.T) {
	for written, isDenied := range map[string]bool{"2": false, "3": true} {
		var report causal.AccessID
		own, both := eventtest.NewLog(), eventtest.NewLog()
		for _, log := range []*eventtest.Log{own, both} {
			a := script{log.AddScript("a", "10.0.0.2")}
			client := a.setSecond(1).asRedisClient()
			client.ReadKey("limit", "1")
			if log == both {
				script{log.AddScript("b@other", "10.0.0.2")}.setSecond(2).asRedisClient().WriteKey("limit", written)
			}
			for index := range 6 {
				a.sleepUntil(3 + float64(index)/10)
				client.ReadKey("limit", "2")
			}
			a.WritePayload(2, formatWorkerTraceback("ZeroDivisionError: division by zero"))
			report.Number = a.AccessCount
			a.sleepUntil(5).ExitProcess(0)
		}
		explainer := newTestExplainer(t, own)
		setOtherRuns(t, explainer, both)
		var output strings.Builder
		inspecttest.RequireValue(explainer.ExplainAccess(t.Context(), report)).WriteText(&output, "run")
		if strings.Contains(output.String(), "No write that explains") != isDenied {
			t.Errorf("with a write of %s, expected a denial to be %v in:\n%s", written, isDenied, &output)
		}
	}
}
