package explain

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// addExchanges adds a script that sends each request of requestsAndReplies to the device, 0.1 s apart from second on.
func addExchanges(log *eventtest.Log, name string, second float64, requestsAndReplies ...string) script {
	added := addScript(log, name).setSecond(second).connectPeer(socket, deviceAddress)
	for index := 0; index < len(requestsAndReplies); index += 2 {
		sendSecond := second + 0.05*float64(index)
		added.exchangeBytes(sendSecond, sendSecond, requestsAndReplies[index], requestsAndReplies[index+1])
	}
	return added
}

// setPassingStarts gives explainer a passing start from each of addStarts.
func setPassingStarts(t *testing.T, explainer *Explainer, addStarts ...func(*eventtest.Log)) *Explainer {
	explainer.OpenPassingStarts = func(context.Context, int, int) (*inspect.PassingStarts, error) {
		opened := &inspect.PassingStarts{Close: func() error { return nil }}
		for index, addStart := range addStarts {
			log := eventtest.NewLog()
			addStart(log)
			opened.Starts = append(opened.Starts,
				inspect.PassingStart{Analyzer: inspecttest.NewAnalyzer(t, log), Run: fmt.Sprint("passing-", index)})
		}
		return opened, nil
	}
	return explainer
}

func passOnPrefix(explainer *Explainer, prefix string) *Explainer {
	return passOnReply(explainer, func(change counterfactual.StreamChange) bool {
		return strings.HasPrefix(string(change.New), prefix)
	})
}

func TestLastLineThatEndsTheSessionIsNoPartOfTheKey(t *testing.T) {
	for name, test := range map[string]struct{ read, write string }{
		"after the read":  {"FETCH sw12 role\nBYE\n", "STORE sw12 role spine\n"},
		"after the write": {"FETCH sw12 role\n", "STORE sw12 role spine\nquit\n"},
	} {
		t.Run(name, func(t *testing.T) {
			requireStatements(t, newAuditExplainer(t, 2, func(log *eventtest.Log) {
				addExchanges(log, "earlier", 5, "STORE sw12 role edge\nBYE\n", "DONE\n").ExitProcess(0)
				newWriterScript(10, test.write, "DONE\n")(log)
			}, test.read, "= spine\n", "= local\n", "the audit failed"), blamesWriter, "assumes that earlier")
		})
	}
}

func TestWriteIsNotBlamedIfTheScriptItselfSentTheValueLater(t *testing.T) {
	log := eventtest.NewLog()
	addExchanges(log, "writer", 5, "STORE sw12 role 7\n", "DONE\n").ExitProcess(0)
	addExchanges(log, "audit", 50, "STORE sw12 role v-82\n", "DONE\n", "FETCH sw12 role\n", "= v-82\n").ExitProcess(1)
	addStart := func(log *eventtest.Log) {
		addExchanges(log, "audit", 1, "STORE sw12 role 1\n", "DONE\n", "FETCH sw12 role\n", "= 1\n").ExitProcess(0)
	}
	explainer := passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
		return strings.HasPrefix(string(change.New), "= ")
	})
	requireStatements(t, setPassingStarts(t, explainer, addStart, addStart, addStart), "", blamesWriter)
}

func TestJSONSyntaxIsNeitherKeyNorTimeToLive(t *testing.T) {
	const replace = `{"id": 2, "method": "trunk.replace", "params": {"device": "%s", "vlans": [%d]}}` + "\n"
	const success, refusal = `{"id": 2, "result": true}` + "\n", `{"id": 2, "result": "read-only"}` + "\n"
	for name, test := range map[string]struct{ other, expected string }{
		"another device": {"tor", "mode sent to"},
		"same device":    {"spine2", ""},
	} {
		t.Run(name, func(t *testing.T) {
			requireStatements(t, newAuditExplainer(t, 3, func(log *eventtest.Log) {
				addExchanges(log, "other", 0.5, fmt.Sprintf(replace, test.other, 700), success).ExitProcess(0)
				addExchanges(log, "other", 30, fmt.Sprintf(replace, test.other, 800), success).ExitProcess(0)
				addExchanges(log, "mode", 20, `{"id": 2, "method": "system.mode", "params": {"device": "spine2"}}`+"\n",
					success).ExitProcess(0)
			}, fmt.Sprintf(replace, "spine2", 10), refusal, success, "the push failed"), test.expected, "time to live")
		})
	}
}

func TestCommandWithAHexadecimalVerbHasItsOperand(t *testing.T) {
	requireStatements(t, newAuditExplainer(t, 3, newWriterScript(10, "df volume\n", "DONE\n"), "FETCH sw12 role\n",
		"= none\n", "= local\n", "the role is gone"), "", blamesWriter)
}

func TestHolderOfAnUndecodedLockIsFoundAmongPassingStarts(t *testing.T) {
	newPush := func(second, lastSecond float64, device string) func(*eventtest.Log) {
		return func(log *eventtest.Log) {
			push := addExchanges(log, "push", second, "ACQUIRE "+device+"\n", "+DONE\n")
			push.Argv = []string{"push", device}
			push.exchangeBytes(lastSecond, lastSecond, "APPLY "+device+"\n", "+DONE\n").ExitProcess(0)
		}
	}
	// The holder of core1 starts at second 10, and that of core2 after it.
	starts := []func(*eventtest.Log){newPush(1, 2, "core1"), newPush(3, 4, "core1"), newPush(10, 30, "core1"),
		newPush(11, 31, "core2")}
	log := eventtest.NewLog()
	for _, addStart := range starts {
		addStart(log)
	}
	starts[2] = newPush(10.00001, 30, "core1") // the clock of its own recording
	failing := addExchanges(log, "push", 20, "ACQUIRE core1\n", "-E17 in use\n")
	failing.Argv = []string{"push", "core1"}
	failing.ExitProcess(1)
	requireStatements(t, setPassingStarts(t, passOnPrefix(newTestExplainer(t, log), "+DONE"), starts...),
		`cause: lock wait .* starting 10s before that request: ACQUIRE core1`, "core2")
}

func TestAssignedNumberIsTheKeyOfAnUndecodedChange(t *testing.T) {
	newJob := func(name string, second float64, number int, reply string, exitCode int) func(*eventtest.Log) {
		return func(log *eventtest.Log) {
			addExchanges(log, name, second, "reserve\n", fmt.Sprintf("RESERVED %d\n", number)).
				exchangeBytes(second+5, second+5, fmt.Sprintf("finish %d\n", number), reply).ExitProcess(exitCode)
		}
	}
	for name, test := range map[string]struct{ request, expected, forbidden string }{
		"same job":        {"finish 4\n", blamesWriter, ""},
		"another job":     {"finish 5\n", "", blamesWriter},
		"another command": {"enqueue 4 photo\n", "", blamesWriter},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			newWriterScript(52, test.request, "FINISHED\n")(log)
			newJob("job", 50, 4, "NOT_FOUND\n", 1)(log)
			explainer := setPassingStarts(t, passOnPrefix(newTestExplainer(t, log), "FINISHED"),
				newJob("job", 1, 1, "FINISHED\n", 0), newJob("job", 10, 2, "FINISHED\n", 0),
				newJob("job", 20, 3, "FINISHED\n", 0))
			requireStatements(t, explainer, test.expected, test.forbidden)
		})
	}
}

func TestWorkerWithOnePassingStartIsComparedWithItsIterations(t *testing.T) {
	for name, test := range map[string]struct{ request, expected, forbidden string }{
		"the element":      {"put 0 banner.jpg\n", "earlier iterations .*" + blamesWriter, ""},
		"one of its bytes": {"put 0 icon.png\n", "", blamesWriter},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			newWriterScript(10, test.request, "INSERTED\n")(log)
			worker := addScript(log, "worker").setSecond(0).connectPeer(socket, deviceAddress)
			for second := 1.0; second <= 6; second++ {
				worker.exchangeBytes(second, second, "reserve\n", "JOB photo.jpg 128\n")
			}
			worker.exchangeBytes(11, 11, "reserve\n", "JOB banner.jpg 0\n").ExitProcess(1)
			explainer := setPassingStarts(t, passOnPrefix(newTestExplainer(t, log), "JOB photo"), func(log *eventtest.Log) {
				addExchanges(log, "worker", 0, "reserve\n", "JOB photo.jpg 128\n").ExitProcess(0)
			})
			requireStatements(t, explainer, test.expected, test.forbidden)
		})
	}
}

func TestMutationKeepsTheLinesOfAnUndecodedReply(t *testing.T) {
	log := eventtest.NewLog()
	addExchanges(log, "worker", 1, "watch jobs\n", "WATCHING 2\n", "reserve\n", "JOB 0\n").ExitProcess(1)
	requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
		return string(change.Old) == "WATCHING 2\n" && strings.Count(string(change.New), "\n") != 1
	}), "", "depends on the reply watch")
}

func TestNamedValueShowsItsWriterWhereNoTrialRuns(t *testing.T) {
	for message, expected := range map[string]string{"the role is spine": blamesWriter, "failed": "not identified"} {
		explainer := newAuditExplainer(t, 2, newWriterScript(10, "STORE sw12 role spine\n", "DONE\n"),
			"FETCH sw12 role\n", "= spine\n", "= local\n", message)
		explainer.Tools.NewTrialRunner = nil
		requireStatements(t, explainer, expected, "")
	}
}

func TestOperandThatIsJoinedToItsVerbIsAnOperand(t *testing.T) {
	requireStatements(t, newAuditExplainer(t, 4, newWriterScript(10, "ED-PORT::FAC-2-9:55::OOS;\n", "M 55 COMPLD;\n"),
		"ENT-CRS::FAC-1-3,STS-5-3:101::2WAY;\n", "M 101 DENY SNVS;\n", "M 101 COMPLD;\n", "failed"), "", blamesWriter)
}

func TestMutationKeepsTheSizeOfABinaryReplyWithoutNUL(t *testing.T) {
	log := eventtest.NewLog()
	addExchanges(log, "tune", 1, "\xa5\x02\x01@\x0b\x85\x86\x20", "\xa5\x82\x01@\x0b\x85\x86\x20",
		"\xa5\x01\x01@\x00\x00\x00\x00", "\xa5\x81\x01@\x0b\x67\xc5\x00").ExitProcess(1)
	requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
		return len(change.New) != len(change.Old)
	}), "", "The failure depends")
}
