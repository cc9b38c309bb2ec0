package explain

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// exchangeLines sends each of lines, which have the form "REQUEST -> REPLY", to the device.
func (s script) exchangeLines(lines ...string) script { return s.runSession(1, lines...) }

// addPassingStarts gives explainer count passing starts, each with the events that addEvents adds.
func addPassingStarts(t *testing.T, explainer *Explainer, count int, addEvents func(a script, key string)) *Explainer {
	t.Helper()
	opened := &inspect.PassingStarts{Close: func() error { return nil }}
	for index := range count {
		log := eventtest.NewLog()
		a := addScript(log, "a")
		addEvents(a, fmt.Sprint("port", 100+index))
		a.ExitProcess(0)
		opened.Starts = append(opened.Starts, inspect.PassingStart{Analyzer: inspecttest.NewAnalyzer(t, log), Run: fmt.Sprint("passed-", index)})
	}
	explainer.OpenPassingStarts = func(context.Context, int, int) (*inspect.PassingStarts, error) { return opened, nil }
	return explainer
}

// newSeizedPortExplainer returns a failure in which b has seized the port of a, and c another one.
func newSeizedPortExplainer(t *testing.T, passingCount int) *Explainer {
	t.Helper()
	log := eventtest.NewLog()
	a, b, c := addScript(log, "a"), addScript(log, "b"), addScript(log, "c")
	b.exchangeLines("SEIZE port777 -> GRANTED port777").ExitProcess(0)
	c.exchangeLines("SEIZE port888 -> GRANTED port888").ExitProcess(0)
	a.exchangeLines("SEIZE port777 -> NO 17", "UPTIME -> 4711").ExitProcess(1)
	return addPassingStarts(t, newTestExplainer(t, log), passingCount, func(a script, key string) {
		a.exchangeLines("SEIZE "+key+" -> GRANTED "+key, "UPTIME -> "+key[len("port"):])
	})
}

func isGranted(change counterfactual.StreamChange) bool {
	return string(change.New) == "GRANTED port777\n"
}

func TestReplyOfPassingStartConfirmsADeviation(t *testing.T) {
	requireStatements(t, passOnReply(newSeizedPortExplainer(t, 6), isGranted),
		`write conflict \(consistent\) a made this request to \S+ SEIZE port777 -> NO 17\. \S+ earlier and also with "port777", b sent .*`+
			`0 of 6 passing starts .* Replayed with an adaptation of the result that run passed-0 had at a:\d+, a exits with 0`, "UPTIME")
}

func TestUntestedDeviationIsOnlyALead(t *testing.T) {
	requireStatements(t, newSeizedPortExplainer(t, 6),
		"Possible cause: write conflict .* 0 of 6 passing .* No replay confirmed it", "UPTIME")
}

func TestFewPassingStartsGiveNoCount(t *testing.T) {
	requireStatements(t, newSeizedPortExplainer(t, 2), "not identified.* 2 passing starts of this script could be compared", "0 of 2")
	requireStatements(t, passOnReply(newSeizedPortExplainer(t, 2), isGranted), `unexpected value \(consistent`, "0 of 2")
}

func TestHarmlessDeviationIsNoCause(t *testing.T) {
	requireStatements(t, passOnReply(newSeizedPortExplainer(t, 6), func(counterfactual.StreamChange) bool { return false }), "not identified", "")
}

func TestErrorOfPassingStartsIsNoCause(t *testing.T) {
	addEvents := func(a script, key string) {
		a.asRedisClient().SendCommand("-READONLY this is a replica\r\n", "SET", "seen:"+key, "1")
		a.WritePayload(2, "READONLY this is a replica\n")
	}
	log := eventtest.NewLog()
	a := addScript(log, "a")
	addEvents(a, "port777")
	a.ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "Probable cause: error", "")
	requireStatements(t, addPassingStarts(t, newTestExplainer(t, log), 6, addEvents), "not identified.* 6 of 6 passing starts had that result", "")
}

func TestBinaryReplyGetsTheIdentifierOfItsRequest(t *testing.T) {
	exchange := func(a script, identifier, key, status string) {
		a.connectPeer(socket, deviceAddress).SendPayload(socket, "\x00\x20"+identifier+"\x00lookup\x00"+key+"\x00").
			ReceivePayload(socket, "\x00\x10\x00\x00"+identifier+"\x00"+key+"\x00"+status)
	}
	log := eventtest.NewLog()
	a := addScript(log, "a")
	exchange(a, "\xf1\xf2\xf3", "port777", "\x44")
	a.ExitProcess(1)
	explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, key string) {
		exchange(a, "\x81\x82"+string([]byte{0x80 + key[len(key)-1]}), key, "\x00")
	})
	requireStatements(t, passOnReply(explainer, func(change counterfactual.StreamChange) bool {
		return string(change.New) == "\x00\x10\x00\x00\xf1\xf2\xf3\x00port777\x00\x00"
	}), `\(confirmed.*byte 16 of the reply is 0x00 there, and 0x44 here`, "")
}

func TestValuesThatAreWrongOnlyTogetherAreFound(t *testing.T) {
	log := eventtest.NewLog()
	addScript(log, "a").exchangeLines("TOTAL -> 41", "ROWS -> 42", "UPTIME -> 7").ExitProcess(1)
	explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, key string) {
		number := key[len("port"):]
		a.exchangeLines("TOTAL -> "+number, "ROWS -> "+number, "UPTIME -> 9"+number)
	})
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			values := map[string]string{"41\n": "41\n", "42\n": "42\n"}
			for _, change := range trial.Streams {
				values[string(change.Old)] = string(change.New)
			}
			return counterfactual.Result{HasExited: true, ExitCode: map[bool]int{false: 1}[values["41\n"] == values["42\n"]], AppliedCount: 1}
		})
	}
	requireStatements(t, explainer, `\(consistent\) .* TOTAL -> 41.* at a:\d+ and the result .* Also seen .* ROWS -> 42`, "UPTIME")
}

func TestInterleavingOnTheSameOperandIsQuoted(t *testing.T) {
	for key, expected := range map[string]bool{"port777": true, "port888": false} {
		log := eventtest.NewLog()
		a, b, c := addScript(log, "a"), addScript(log, "b"), addScript(log, "c")
		b.exchangeLines("FETCH " + key + " -> 10")
		c.exchangeLines("FETCH "+key+" -> 10", "STORE "+key+" 11 -> DONE")
		b.exchangeLines("STORE " + key + " 11 -> DONE")
		a.exchangeLines("FETCH port777 -> 11").ExitProcess(1)
		explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, key string) { a.exchangeLines("FETCH " + key + " -> 12") })
		description := inspecttest.RequireValue(explainer.ExplainFailure(t.Context())).Cause.Description
		if strings.Contains(description, "A request of c came between two of b") != expected {
			t.Errorf("with the key %s, expected an interleaving: %t, in %q", key, expected, description)
		}
	}
}

func TestControlWithAnotherErrorConfirmsNothing(t *testing.T) {
	explainer := newSeizedPortExplainer(t, 6)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			if len(trial.Streams) == 0 {
				return counterfactual.Result{HasExited: true, ExitCode: 1, Stderr: []byte("ModuleNotFoundError")}
			}
			return counterfactual.Result{HasExited: true, AppliedCount: 1}
		})
	}
	requireStatements(t, explainer, "did not end as recorded, since it printed another error", "Probable cause")
}

// newStoreExplainer returns a failure in which a reads what b wrote to the keys jobs and banner. Passing starts read another banner.
func newStoreExplainer(t *testing.T) *Explainer {
	t.Helper()
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.ReadKey("jobs", "none")
	b.WriteKey("jobs", "backup")
	b.WriteKey("banner", "maintenance")
	a.ReadKey("jobs", "backup")
	a.ReadKey("banner", "maintenance")
	a.ExitProcess(1)
	return addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, _ string) {
		client := a.asRedisClient()
		client.ReadKey("jobs", "backup")
		client.ReadKey("banner", "hello")
	})
}

func TestWriteOfAHarmlessDeviationIsNoCause(t *testing.T) {
	requireStatements(t, passOnReply(newStoreExplainer(t), func(counterfactual.StreamChange) bool { return false }), "", "Probable cause")
}

func TestUsualReplyIsNoCauseAlthoughAnotherAvoidsTheFailure(t *testing.T) {
	requireStatements(t, passOnReply(newStoreExplainer(t), func(change counterfactual.StreamChange) bool {
		return bytes.Contains(change.New, []byte("none")) || bytes.Contains(change.New, []byte("hello"))
	}), "Probable cause: another script's write .* b wrote banner", "jobs")
}

func TestConnectionThatNoPassingStartLostIsTheCause(t *testing.T) {
	addSession := func(a script) script {
		return a.connectPeer(socket, deviceAddress).runCommand(1, 1, "HELLO collector", "OK").runCommand(2, 2, "LISTEN events", "OK")
	}
	log := eventtest.NewLog()
	a, b := addSession(addScript(log, "a")), addScript(log, "b")
	b.connectPeer(socket, deviceAddress).runCommand(3, 3, "HELLO collector", "OK").ExitProcess(0)
	a.setSecond(3.1).ReceivePayload(socket, "").ExitProcess(1)
	explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, _ string) { addSession(a).runCommand(3, 3, "NEXT", "event") })
	requireStatements(t, explainer, `error \(consistent.* closed the connection of a.* b sent that peer: HELLO collector`, "")
}

func TestStartsOfAnotherSubcommandAreNotCompared(t *testing.T) {
	for name, test := range map[string]struct{ argument, firstRequest, expected, forbidden string }{
		"other word and other work": {"verify", "PROBE -> OK", "", "of 6 passing"},
		"other word":                {"amsterdam", "BACKUP -> OK", "0 of 6 passing", ""},
		"other work":                {"port777", "PROBE -> OK", "0 of 6 passing", ""},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			addScript(log, "a").exchangeLines(test.firstRequest, "STATE -> down").ExitProcess(1)
			explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, _ string) {
				a.exchangeLines("BACKUP -> OK", "STATE -> up")
			})
			explainer.Processes[0].Argv = []string{"a", test.argument}
			requireStatements(t, passOnReply(explainer, func(counterfactual.StreamChange) bool { return true }), test.expected, test.forbidden)
		})
	}
}

func TestRareRequestIsBlamedOnlyIfItAccountsForTheReply(t *testing.T) {
	for _, test := range []struct {
		other, request, reply, passingReply string
		isBlamed                            bool
	}{
		{"ASSIGN KEY link down", "REPORT KEY link", "= down", "= ready", true},
		{"ASSIGN KEY contact noc", "REPORT KEY link", "= down", "= ready", false},
		{"ASSIGN KEY contact noc", "REPORT KEY link", "= none", "= ready", false},
		{"ASSIGN KEY contact noc", "REPORT KEY", "link down contact noc", "link ready", false},
		{"RESET KEY", "REPORT KEY link", "= down", "= ready", true},
		{"WIPE", "REPORT KEY link", "= none", "= ready", true},
		{"SAVE", "REPORT KEY link", "= down", "= ready", false},
		{"SEIZE KEY backup", "SEIZE KEY audit", "NO 17", "DONE", true},
		{"ASSIGN KEY contact noc", "SEIZE KEY audit", "NO 17", "DONE", false},
		{"SEIZE console:KEY", "SEIZE uplink:KEY", "NO 17", "DONE", false},
	} {
		t.Run(test.other+" before "+test.request, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := addScript(log, "a"), addScript(log, "b")
			b.exchangeLines(strings.ReplaceAll(test.other, "KEY", "port777") + " -> DONE").ExitProcess(0)
			a.exchangeLines(strings.ReplaceAll(test.request, "KEY", "port777") + " -> " + test.reply).ExitProcess(1)
			explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, key string) {
				a.exchangeLines(strings.ReplaceAll(test.request, "KEY", key) + " -> " + test.passingReply)
			})
			expected, forbidden := "b sent that peer", "assumes that b caused"
			if test.isBlamed {
				expected, forbidden = forbidden, ""
			}
			requireStatements(t, passOnReply(explainer, func(counterfactual.StreamChange) bool { return true }), expected, forbidden)
		})
	}
}

func TestRemovalByRangeExplainsLostElements(t *testing.T) {
	for command, isBlamed := range map[string]bool{"LTRIM port777 1 -1": true, "LREM port777 0 other": false} {
		log := eventtest.NewLog()
		a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
		b.SendCommand(map[bool]string{true: "+OK\r\n", false: ":1\r\n"}[isBlamed], strings.Fields(command)...)
		a.SendCommand(inspecttest.EncodeCommand("second"), "LRANGE", "port777", "0", "-1")
		a.ExitProcess(1)
		explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, key string) {
			a.asRedisClient().SendCommand(inspecttest.EncodeCommand("first", "second"), "LRANGE", key, "0", "-1")
		})
		expected, forbidden := "b sent that peer", "assumes that b caused"
		if isBlamed {
			expected, forbidden = forbidden, ""
		}
		requireStatements(t, passOnReply(explainer, func(change counterfactual.StreamChange) bool {
			return bytes.Contains(change.New, []byte("first"))
		}), expected, forbidden)
	}
}
