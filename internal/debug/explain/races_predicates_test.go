package explain

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// addSQLExchange takes the text of a statement and, after " => ", its command tag.
func addSQLExchange(client *eventtest.Process, exchange string, status byte) {
	text, tag, _ := strings.Cut(exchange, " => ")
	reply := inspecttest.RequireValue((&pgproto3.CommandComplete{CommandTag: []byte(tag)}).Encode(nil))
	client.SendPayload(inspecttest.StoreDescriptor, string(inspecttest.RequireValue((&pgproto3.Query{String: text}).Encode(nil))))
	reply = inspecttest.RequireValue((&pgproto3.ReadyForQuery{TxStatus: status}).Encode(reply))
	client.ReceivePayload(inspecttest.StoreDescriptor, string(reply))
}

// requireRace runs each of steps for the scripts ana and ben in turn. hasRace says whether a race is expected.
func requireRace(t *testing.T, hasRace bool, steps ...func(client *eventtest.Process, name string)) {
	t.Helper()
	log, names := eventtest.NewLog(), []string{"ana", "ben"}
	clients := []*eventtest.Process{inspecttest.AddClient(log, names[0]).Process, inspecttest.AddClient(log, names[1]).Process}
	for _, addStep := range steps {
		for index, client := range clients {
			addStep(client, names[index])
		}
	}
	races := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0)).Races
	if len(races) > 0 != hasRace {
		t.Errorf("races are %+v, expected hasRace = %v", races, hasRace)
	}
}

func TestRacesIncludeAggregatesAndPredicateReads(t *testing.T) {
	queries := map[string]bool{
		"SELECT count(*) FROM shifts WHERE team = 'noc' AND name <> 'NAME' AND duty = 'on' => SELECT 1": true,
		"SELECT sum(hours) FROM shifts => SELECT 1":                                                     true,
		"SELECT EXISTS (SELECT 1 FROM shifts WHERE duty = 'on') => SELECT 1":                            true,
		"SELECT name FROM shifts WHERE hours > 40 => SELECT 0":                                          true,
		"SELECT name FROM shifts WHERE duty = 'off' => SELECT 0":                                        true,
		"SELECT team, max(hours) FROM shifts JOIN teams USING (team) GROUP BY team => SELECT 0":         true,
		"SELECT count(*) FROM shifts WHERE team = 'lab' => SELECT 1":                                    false,
		"SELECT count(*) FROM racks => SELECT 1":                                                        false,
	}
	writes := []string{
		"UPDATE shifts SET duty = 'off', hours = 41 WHERE team = 'noc' AND name = 'NAME' => UPDATE 1",
		"INSERT INTO shifts (team, name, duty, hours) VALUES ('noc', 'NAME', lower('X'), 41) => INSERT 0 1",
		"DELETE FROM shifts WHERE team = 'noc' AND name = 'NAME' => DELETE 1",
		"UPDATE shifts SET hours = hours + 8, duty = 'off' WHERE team = 'noc' AND name = 'NAME' => UPDATE 1",
	}
	connectDatabase := func(client *eventtest.Process, _ string) {
		client.SendPayload(inspecttest.StoreDescriptor, "\x00\x00\x00\x14\x00\x03\x00\x00user\x00fleet\x00\x00")
		client.ReceivePayload(inspecttest.StoreDescriptor, "R\x00\x00\x00\x08\x00\x00\x00\x00Z\x00\x00\x00\x05I")
	}
	newStep := func(exchange string, status byte) func(*eventtest.Process, string) {
		return func(client *eventtest.Process, name string) {
			addSQLExchange(client, strings.ReplaceAll(exchange, "NAME", name), status)
		}
	}
	for query, hasRace := range queries {
		for _, write := range writes {
			t.Run(query+" "+write, func(t *testing.T) {
				requireRace(t, hasRace, connectDatabase, newStep(query, 'I'), newStep(write, 'I'))
				requireRace(t, hasRace, connectDatabase, newStep("BEGIN => BEGIN", 'T'), newStep(query, 'T'), newStep(write, 'T'),
					newStep("COMMIT => COMMIT", 'I'))
			})
		}
	}
	t.Run("condition inside the write", func(t *testing.T) {
		const insert = "INSERT INTO shifts (name) SELECT 'NAME' WHERE (SELECT count(*) FROM shifts) < 2 => INSERT 0 1"
		const update = "UPDATE shifts SET duty = 'off' WHERE name = 'NAME' AND " +
			"(SELECT count(*) FROM shifts WHERE duty = 'on') > 1 => UPDATE 1"
		for _, write := range []string{insert, update} {
			requireRace(t, true, connectDatabase, newStep("BEGIN => BEGIN", 'T'), newStep(write, 'T'), newStep("COMMIT => COMMIT", 'I'))
		}
	})
}

func TestRacesIncludeCountsAndListingsOfCollections(t *testing.T) {
	encodeCommand := func(command string) string { return inspecttest.EncodeCommand(strings.Fields(command)...) }
	encodeRequest := func(line string) string { return line + " HTTP/1.1\r\nContent-Length: 0\r\n\r\n" }
	const listing, noContent = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n2", "HTTP/1.1 204 No Content\r\n\r\n"
	for _, test := range []struct {
		encode                             func(string) string
		read, readReply, write, writeReply string
	}{
		{encodeCommand, "SCARD duty", ":2\r\n", "SREM duty %s", ":1\r\n"},
		{encodeCommand, "HLEN duty", ":0\r\n", "HSET duty %s on", ":1\r\n"},
		{encodeCommand, "ZCOUNT duty 0 9", ":0\r\n", "ZADD duty 1 %s", ":1\r\n"},
		{encodeCommand, "LLEN duty", ":0\r\n", "RPUSH duty %s", ":1\r\n"},
		{encodeCommand, "KEYS duty/*", "*0\r\n", "SET duty/%s on", "+OK\r\n"},
		{encodeCommand, "DBSIZE", ":2\r\n", "DEL duty/%s", ":1\r\n"},
		{encodeRequest, "GET /duty?count=1", listing, "DELETE /duty/%s", noContent},
		{encodeRequest, "GET /duty", listing, "PUT /duty/%s", noContent},
	} {
		t.Run(test.read, func(t *testing.T) {
			const store = inspecttest.StoreDescriptor
			requireRace(t, true, func(client *eventtest.Process, _ string) {
				client.SendPayload(store, test.encode(test.read)).ReceivePayload(store, test.readReply)
			}, func(client *eventtest.Process, name string) {
				client.SendPayload(store, test.encode(fmt.Sprintf(test.write, name))).ReceivePayload(store, test.writeReply)
			})
		})
	}
}

func TestAggregateDoesNotRaceWithAnUpdateOfAnotherColumn(t *testing.T) {
	log := eventtest.NewLog()
	for index, exchange := range []string{"SELECT count(*) FROM shifts => SELECT 1", "UPDATE shifts SET hours = 9 WHERE id = 1 => UPDATE 1"} {
		client := log.AddScript(fmt.Sprint("client", index), "10.0.0.1").
			ConnectSocket(inspecttest.StoreDescriptor, fmt.Sprint("10.0.0.1:500", index), "10.0.0.9:5432").
			SendPayload(inspecttest.StoreDescriptor, "\x00\x00\x00\x14\x00\x03\x00\x00user\x00fleet\x00\x00").
			ReceivePayload(inspecttest.StoreDescriptor, "R\x00\x00\x00\x08\x00\x00\x00\x00Z\x00\x00\x00\x05I")
		addSQLExchange(client, exchange, 'I')
	}
	var err error
	if races := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0)).Races; len(races) > 0 {
		err = fmt.Errorf("a race on %s is listed", races[0].Key)
	}
	knownissue.ExpectFailure(t, "races-lists-unused-column", "[hours] is listed", err)
}
