package explain

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestDiffIgnoresIdentifiersValuesAndTheOrderOfReads(t *testing.T) {
	newRun := func(key string, isRacy, isReadSwapped bool) *Explainer {
		log := eventtest.NewLog()
		a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
		for _, reader := range map[bool][]inspecttest.Client{false: {a, b}, true: {b, a, b}}[isReadSwapped] {
			reader.ReadKey("settings", "")
		}
		if isRacy {
			addLostUpdate(a, b, key)
		} else {
			a.ReadKey(key, "")
			a.WriteKey(key, key+"-a")
			b.ReadKey(key, key+"-a")
			b.WriteKey(key, key+"-b")
		}
		return newTestExplainer(t, log)
	}
	good := newRun("job:17", false, false)
	if differences := inspecttest.RequireValue(CompareRuns(t.Context(), good, newRun("job:9f3a", false, true), nil)).Differences; len(differences) != 0 {
		t.Errorf("equivalent runs differ: %+v", differences)
	}
	if differences := inspecttest.RequireValue(CompareRuns(t.Context(), newRun("job:18", true, true), good, nil)).Differences; len(differences) != 1 || differences[0].Key != "job:#" {
		t.Errorf("differences are %+v, expected one on job:#", differences)
	}
}

func TestDiffIgnoresTheSizeOfAChange(t *testing.T) {
	newRun := func(delta string, elements ...string) *Explainer {
		log := eventtest.NewLog()
		a := inspecttest.AddClient(log, "a")
		a.SendCommand(":9\r\n", "INCRBY", "slots", delta)
		a.SendCommand(":9\r\n", append([]string{"RPUSH", "list"}, elements...)...)
		return newTestExplainer(t, log)
	}
	if differences := inspecttest.RequireValue(CompareRuns(t.Context(), newRun("1", "a"), newRun("2", "b", "c"), nil)).Differences; len(differences) != 0 {
		t.Errorf("equivalent runs differ: %+v", differences)
	}
}

func TestDiffComparesEachDeviceAndEachChild(t *testing.T) {
	for name, addEvents := range map[string]func(a inspecttest.Client, isSecondRun bool){
		"device of a write": func(a inspecttest.Client, isSecondRun bool) {
			connectDevices(a, 5000)
			sendHTTP(a, firstDevice, putNew, newReply)
			sendHTTP(a, map[bool]int{false: firstDevice, true: secondDevice}[isSecondRun], putNew, newReply)
		},
		"status of a read": func(a inspecttest.Client, isSecondRun bool) {
			connectDevices(a, 5000)
			sendHTTP(a, firstDevice, getPort, map[bool]string{false: "404", true: newReply}[isSecondRun])
		},
		"kind of a write": func(a inspecttest.Client, isSecondRun bool) {
			if isSecondRun {
				a.SendCommand(":1\r\n", "DEL", "vlan")
			} else {
				a.WriteKey("vlan", "12")
			}
		},
		"direction of a counter": func(a inspecttest.Client, isSecondRun bool) {
			a.SendCommand(":5\r\n", map[bool]string{false: "INCR", true: "DECR"}[isSecondRun], "slots")
		},
		"earlier change of a transaction": func(a inspecttest.Client, isSecondRun bool) {
			a.SendCommand("+OK\r\n", "MULTI")
			if isSecondRun {
				a.SendCommand("+QUEUED\r\n", "DEL", "list")
			}
			a.SendCommand("+QUEUED\r\n", "RPUSH", "list", "a")
			a.SendCommand(map[bool]string{false: "*1\r\n:1\r\n", true: "*2\r\n:1\r\n:1\r\n"}[isSecondRun], "EXEC")
		},
		"deletion of an absent key in a transaction": func(a inspecttest.Client, isSecondRun bool) {
			a.SendCommand("+OK\r\n", "MULTI")
			if isSecondRun {
				a.SendCommand("+QUEUED\r\n", "DEL", "list")
			}
			a.SendCommand("+QUEUED\r\n", "RPUSH", "list", "a")
			a.SendCommand(map[bool]string{false: "*1\r\n:1\r\n", true: "*2\r\n:0\r\n:1\r\n"}[isSecondRun], "EXEC")
		},
		"end of a list": func(a inspecttest.Client, isSecondRun bool) {
			a.SendCommand(":2\r\n", map[bool]string{false: "LPUSH", true: "RPUSH"}[isSecondRun], "list", "a")
		},
		"time to live of a write": func(a inspecttest.Client, isSecondRun bool) {
			a.SendCommand("+OK\r\n", map[bool][]string{false: {"SET", "k", "a"}, true: {"SET", "k", "a", "EX", "5"}}[isSecondRun]...)
		},
		"verb of an undecoded write": func(a inspecttest.Client, isSecondRun bool) {
			script{a.Process}.connectPeer(socket, deviceAddress).runCommand(1, 1, map[bool]string{false: "enable ge1", true: "disable ge1"}[isSecondRun], "ok")
		},
		"existence of a key": func(a inspecttest.Client, isSecondRun bool) {
			a.ReadKey("vlan", map[bool]string{true: "12"}[isSecondRun])
		},
		"order of children": func(a inspecttest.Client, isSecondRun bool) {
			var children []inspecttest.Client
			for index := range 2 {
				child := a.ForkChild().CloseDescriptor(inspecttest.StoreDescriptor).ConnectSocket(inspecttest.StoreDescriptor, fmt.Sprint("10.0.0.1:", 5000+index), inspecttest.StoreAddress)
				children = append(children, inspecttest.Client{Process: child})
			}
			if isSecondRun {
				slices.Reverse(children)
			}
			children[0].WriteKey("port", "up")
			children[1].WriteKey("port", "down")
		},
	} {
		countDifferences := func(isSecondRun bool) int {
			logs := [2]*eventtest.Log{eventtest.NewLog(), eventtest.NewLog()}
			addEvents(inspecttest.AddClient(logs[0], "a"), false)
			addEvents(inspecttest.AddClient(logs[1], "a"), isSecondRun)
			return len(inspecttest.RequireValue(CompareRuns(t.Context(), newTestExplainer(t, logs[0]), newTestExplainer(t, logs[1]), nil)).Differences)
		}
		if equalCount, changedCount := countDifferences(false), countDifferences(true); equalCount != 0 || changedCount == 0 {
			t.Errorf("%s: equal runs have %d differences, and different runs %d", name, equalCount, changedCount)
		}
	}
}

func TestDiffSaysWhatItDidNotCompare(t *testing.T) {
	for name, test := range map[string]struct {
		addEvents  func(a script)
		eventCount uint64
		expected   string
	}{
		"nothing": {func(a script) { a.ExitProcess(1) }, 0, "on every key"},
		"gap":     {func(a script) { a.AddGap(event.GapLostTail, event.UnknownCount) }, 0, "The second run has gaps"},
		"undecoded request": {func(a script) {
			a.connectPeer(socket, deviceAddress).runCommand(1, 1, "commit", "ok").ExitProcess(1)
		}, 0, "1 in the first run"},
		"scripts of a large run": {func(a script) { a.ExitProcess(1) }, graph.MaxScanEventCount + 1, "Only the scripts that explain"},
	} {
		log := eventtest.NewLog()
		test.addEvents(addScript(log, "a"))
		addScript(log, "b").ExitProcess(0)
		explainer := newTestExplainer(t, log)
		explainer.Processes[1].EventCount += test.eventCount
		var output strings.Builder
		err := explainer.WriteComparison(&output, inspecttest.RequireValue(CompareRuns(t.Context(), explainer, explainer, nil)), [2]string{}, 0)
		if text := output.String(); err != nil || !strings.Contains(text, test.expected) || name != "nothing" && strings.Contains(text, "every key") {
			t.Errorf("%s: error is %v, expected %q in:\n%s", name, err, test.expected, text)
		}
	}
}
