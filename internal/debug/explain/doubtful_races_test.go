package explain

import (
	"slices"
	"strings"
	"testing"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func encodeMySQLPackets(sequenceNumber byte, payloads ...string) (packets string) {
	for index, payload := range payloads {
		packets += string([]byte{byte(len(payload)), 0, 0, sequenceNumber + byte(index)}) + payload
	}
	return packets
}

// requireRaceList checks whether log has a race, and whether one was left out as doubtful.
func requireRaceList(t *testing.T, log *eventtest.Log, hasRace, hasOmittedRace bool) {
	t.Helper()
	list := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0))
	if len(list.Races) > 0 != hasRace || slices.Contains(list.Caveats, omittedRaceCaveat) != hasOmittedRace {
		t.Errorf("the list is %+v, expected hasRace = %v and hasOmittedRace = %v", list, hasRace, hasOmittedRace)
	}
}

func TestWriteBeforeALockTimeoutRacesOnlyIfAReadShowsIt(t *testing.T) {
	const (
		idleOK, transactionOK = "\x00\x01\x00\x02\x00\x00\x00", "\x00\x01\x00\x03\x00\x00\x00"
		matchedRow, endOfRows = "\x28Rows matched: 1  Changed: 1  Warnings: 0", "\xfe\x00\x00\x02\x00"
		column                = "\x03def\x00\x01t\x01t\x01v\x01v\x0c\x3f\x00\x0b\x00\x00\x00\x03\x00\x00\x00\x00\x00"
		capabilities, store   = "\x01\x82", inspecttest.StoreDescriptor
	)
	for _, readValue := range []string{"", "5", "7"} {
		t.Run("read of "+readValue, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
			for _, client := range []inspecttest.Client{a, b} {
				client.ReceivePayload(store,
					encodeMySQLPackets(0, "\x0a8.0\x00"+strings.Repeat("\x00", 13)+capabilities+strings.Repeat("\x00", 16)))
				client.SendPayload(store, encodeMySQLPackets(1, capabilities+strings.Repeat("\x00", 30)+"fleet\x00\x00"))
				client.ReceivePayload(store, encodeMySQLPackets(2, idleOK))
			}
			addQuery := func(client inspecttest.Client, text string, replies ...string) {
				client.SendPayload(store, encodeMySQLPackets(0, "\x03"+text))
				client.ReceivePayload(store, encodeMySQLPackets(1, replies...))
			}
			addQuery(a, "SELECT v FROM t WHERE id = 1", "\x01", column, endOfRows, "\x015", endOfRows)
			addQuery(b, "BEGIN", transactionOK)
			addQuery(b, "UPDATE t SET v = 7 WHERE id = 1", transactionOK+matchedRow)
			addQuery(b, "UPDATE u SET v = 6 WHERE id = 2", "\xff\xb5\x04#HY000Lock wait timeout exceeded")
			addQuery(b, "COMMIT", idleOK)
			if readValue != "" {
				addQuery(a, "SELECT v FROM t WHERE id = 1", "\x01", column, endOfRows, "\x01"+readValue, endOfRows)
			}
			requireRaceList(t, log, readValue == "7", readValue == "")
		})
	}
}

func TestTablesOfTwoSearchPathsStateNoRace(t *testing.T) {
	for _, condition := range []string{"id = 1", "id > 0"} {
		for schema, hasRace := range map[string]bool{"first": true, "second": false, "public": false} {
			log := eventtest.NewLog()
			a, b := addScript(log, "a").connectPostgres(), addScript(log, "b").connectPostgres()
			a.runStatement("SET search_path = first", "SET", "I")
			b.runStatement("SET search_path = "+schema, "SET", "I")
			a.runStatement("SELECT name FROM ports WHERE "+condition, "SELECT 1", "I", "old")
			b.runStatement("UPDATE ports SET name = 'new' WHERE id = 1", "UPDATE 1", "I")
			requireRaceList(t, log, hasRace, !hasRace)
		}
	}
}

func TestLoopbackOfTwoNamespacesStatesNoRace(t *testing.T) {
	for inode, hasRace := range map[uint32]bool{100: true, 200: false} {
		log := eventtest.NewLog()
		addClient := func(name string, namespace uint32) inspecttest.Client {
			added := addScript(log, name)
			added.Script.NetworkNamespace = namespace
			return inspecttest.Client{Process: added.connectPeer(inspecttest.StoreDescriptor, "127.0.0.1:6379").Process}
		}
		a, b := addClient("a", 100), addClient("b", inode)
		a.ReadKey("k", "1")
		b.WriteKey("k", "1,10")
		a.WriteKey("k", "1,20")
		a.ReadKey("k", "1,20")
		a.ExitProcess(1)
		if requireRaceList(t, log, hasRace, !hasRace); !hasRace {
			requireStatements(t, newTestExplainer(t, log), "may be two servers", "Probable cause")
		}
	}
}

func TestResourcesThatAParameterMaySelectStateNoRace(t *testing.T) {
	for query, hasRace := range map[string]bool{
		"device=east&token=2": true, "device=west&token=1": false, "commit=yes": true,
	} {
		log := eventtest.NewLog()
		a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
		connectDevices(a, 5000)
		connectDevices(b, 5002)
		sendHTTP(a, firstDevice, "GET /ports/7?device=east&token=1", `200 {"id":7,"mtu":1500}`)
		sendHTTP(b, firstDevice, "PATCH /ports/7?"+query+` {"mtu":9000}`, `200 {"id":7,"mtu":9000}`)
		requireRaceList(t, log, hasRace, !hasRace)
	}
}

func TestParameterOfWritesAloneHidesNoRace(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	connectDevices(a, 5000)
	connectDevices(b, 5002)
	sendHTTP(a, firstDevice, "GET /ports/7", `200 {"id":7,"mtu":1400}`)
	sendHTTP(b, firstDevice, "GET /ports/7", `200 {"id":7,"mtu":1400}`)
	sendHTTP(a, firstDevice, `PATCH /ports/7?ticket=1 {"mtu":1500}`, `200 {"id":7,"mtu":1500}`)
	sendHTTP(b, firstDevice, `PATCH /ports/7?ticket=2 {"mtu":9000}`, `200 {"id":7,"mtu":9000}`)
	requireRaceList(t, log, true, false)
}
