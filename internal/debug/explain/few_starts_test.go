package explain

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

const blamesWriter = "assumes that writer caused"

func newWriterScript(second float64, request, reply string) func(*eventtest.Log) {
	return func(log *eventtest.Log) {
		addScript(log, "writer").setSecond(second).connectPeer(socket, deviceAddress).
			exchangeBytes(second, second, request, reply).ExitProcess(0)
	}
}

func TestWriterOfTheNamedValueNeedsNoPassingStart(t *testing.T) {
	const lineRead, binaryRead = "FETCH sw12 role\n", "\x01\x04\x00\x00sw12"
	const jsonRead = `{"op": "fetch", "port": "sw12", "field": "role"}` + "\n"
	const jsonWrite = `{"op": "store", "port": "sw12", "field": "%s", "value": "spine"}` + "\n"
	replies := map[string]string{lineRead: "= %s\n", jsonRead: `{"value": "%s"}` + "\n", binaryRead: "\x00\x00\x05%s"}
	for name, test := range map[string]struct {
		read, write string
		isBlamed    bool
	}{
		"line":                 {lineRead, "STORE sw12 role spine\n", true},
		"line, other key":      {lineRead, "STORE sw13 role spine\n", false},
		"line, other value":    {lineRead, "STORE sw12 contact noc\n", false},
		"JSON":                 {jsonRead, fmt.Sprintf(jsonWrite, "role"), true},
		"JSON, other field":    {jsonRead, fmt.Sprintf(jsonWrite, "note"), false},
		"binary":               {binaryRead, "\x02\x04\x00\x05sw12spine", true},
		"binary, a longer key": {binaryRead, "\x02\x05\x00\x05sw123spine", false},
	} {
		for _, startCount := range []int{0, 1, 3} {
			t.Run(fmt.Sprint(name, ", ", startCount), func(t *testing.T) {
				explainer := newAuditExplainer(t, startCount, newWriterScript(10, test.write, "\x00\x00\x00"), test.read,
					fmt.Sprintf(replies[test.read], "spine"), fmt.Sprintf(replies[test.read], "local"), "the role is spine")
				if test.isBlamed {
					requireStatements(t, explainer, blamesWriter, "")
				} else {
					requireStatements(t, explainer, "", blamesWriter)
				}
			})
		}
	}
}

func TestCommandWithoutTheKeyNeedsThreePassingStarts(t *testing.T) {
	for startCount, isBlamed := range map[int]bool{0: false, 2: false, 3: true} {
		explainer := newAuditExplainer(t, startCount, newWriterScript(10, "WIPE\n", "DONE\n"), "FETCH sw12 role\n",
			"= none\n", "= local\n", "the role is gone")
		if isBlamed {
			requireStatements(t, explainer, blamesWriter, "")
		} else {
			requireStatements(t, explainer, "", blamesWriter)
		}
	}
}

func TestWorkerIsComparedWithItsEarlierIterations(t *testing.T) {
	const expected = "0 of 6 earlier iterations with a similar request had that result"
	for name, test := range map[string]struct {
		addOther func(*eventtest.Log)
		isBlamed bool
	}{
		"cleared":             {newWriterScript(10, "CLEAR sw12 role\n", "DONE\n"), true},
		"another port":        {newWriterScript(10, "CLEAR sw13 role\n", "DONE\n"), false},
		"before a good reply": {newWriterScript(3.5, "CLEAR sw12 role\n", "DONE\n"), false},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			test.addOther(log)
			worker := addScript(log, "worker").setSecond(0).connectPeer(socket, deviceAddress)
			for second := 1.0; second <= 6; second++ {
				worker.exchangeBytes(second, second, "FETCH sw12 role\n", "= local\n")
			}
			worker.exchangeBytes(11, 11, "FETCH sw12 role\n", "= none\n").WritePayload(2, "giving up\n").ExitProcess(1)
			explainer := passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
				return strings.HasPrefix(string(change.New), "= local")
			})
			if test.isBlamed {
				requireStatements(t, explainer, expected+".* gets past the failure.*"+blamesWriter, "passing start")
			} else {
				requireStatements(t, explainer, "", blamesWriter)
			}
		})
	}
}
