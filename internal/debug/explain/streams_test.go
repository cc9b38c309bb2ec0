package explain

import (
	"testing"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func TestAppendsToAStreamAreNoAnomaly(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.SendCommand("$3\r\n7-1\r\n", "XADD", "jobs", "*", "state", "new")
	a.SendCommand("*1\r\n*2\r\n$3\r\n7-1\r\n*0\r\n", "XRANGE", "jobs", "-", "+")
	b.SendCommand("$3\r\n7-2\r\n", "XADD", "jobs", "*", "state", "new")
	a.SendCommand("$3\r\n7-3\r\n", "XADD", "jobs", "*", "state", "done")
	b.SendCommand(":3\r\n", "XLEN", "jobs")
	for _, race := range inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0)).Races {
		if race.Anomaly != "" {
			t.Errorf("the race %+v has an anomaly", race)
		}
	}
}
