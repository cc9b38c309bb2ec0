package explain

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func TestRacesLeaveOutOrderedConflictsAndRankTheCauseFirst(t *testing.T) {
	log := eventtest.NewLog()
	a, b, audit := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "audit")
	b.ListenSocket(4, "10.0.0.1:80")
	a.WriteKey("handed-over", "value-1")
	a.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.1:80")
	b.AcceptConnection(4, 5, "10.0.0.1:80", "10.0.0.1:5000")
	b.ReadKey("handed-over", "value-1")
	a.WriteKey("harmless", "value-2")
	b.ReadKey("harmless", "value-2")
	addLostUpdate(a, b, "vlan/12")
	audit.ReadKey("vlan/12", "from-b")
	audit.ExitProcess(1)
	list := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 10))
	if list.RemainingCount != 0 {
		t.Fatalf("%d keys remain", list.RemainingCount)
	}
	var lines []string
	for _, race := range list.Races {
		lines = append(lines, race.Key+" "+race.Relevance)
	}
	inspecttest.RequireLines(t, lines, "vlan/12 cause", "harmless none")
}

func TestRacesFindOneUnorderedConflictAmongManyOrdered(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.ListenSocket(4, "10.0.0.1:80")
	a.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.1:80")
	b.AcceptConnection(4, 5, "10.0.0.1:80", "10.0.0.1:5000")
	a.WriteKey("k", "unannounced")
	b.ReadKey("k", "unannounced")
	for index := range 20 {
		b.SendPayload(5, "ready")
		a.ReceivePayload(4, "ready")
		a.WriteKey("k", fmt.Sprint("value-", index))
		a.SendPayload(4, "written")
		b.ReceivePayload(5, "written")
		b.ReadKey("k", fmt.Sprint("value-", index))
	}
	races := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0)).Races
	if len(races) != 1 || !strings.Contains(races[0].First.Text, "unannounced") {
		t.Errorf("races are %+v, expected the unannounced write", races)
	}
}

func TestRacesListAWholeKeyWithoutItsFields(t *testing.T) {
	log := eventtest.NewLog()
	for _, name := range []string{"a", "b"} {
		log.AddScript(name, "10.0.0.1").ConnectSocket(3, "10.0.0.1:0", "10.0.0.9:80").
			SendPayload(3, "PUT /k HTTP/1.1\r\nContent-Length: 9\r\n\r\n{\"v\":\""+name+"\"}").ReceivePayload(3, "HTTP/1.1 204 No Content\r\n\r\n")
	}
	if races := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0)).Races; len(races) != 1 || races[0].Key != "/k" {
		t.Errorf("races are %+v, expected one on /k", races)
	}
}
