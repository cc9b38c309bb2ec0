package explain

import (
	"fmt"
	"testing"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// The default search_path is "$user", public. Each RowDescription has the OID of the table, and these differ.
func TestSchemasOfTwoUsersStateNoRace(t *testing.T) {
	log, ready := eventtest.NewLog(), encodePostgresMessage("Z", "I")
	readOwnTable := func(user, tableOID string) script {
		client := addScript(log, user)
		column := "name\x00" + tableOID + "\x00\x01\x00\x00\x00\x19\xff\xff\xff\xff\xff\xff\x00\x00"
		client.connectPeer(socket, "10.1.0.1:5432").
			SendPayload(socket, encodePostgresMessage("", "\x00\x03\x00\x00user\x00"+user+"\x00database\x00fleet\x00\x00")).
			ReceivePayload(socket, encodePostgresMessage("R", "\x00\x00\x00\x00")+ready).
			SendPayload(socket, encodePostgresMessage("Q", "SELECT name FROM ports WHERE id = 1\x00")).
			ReceivePayload(socket, encodePostgresMessage("T", "\x00\x01"+column)+
				encodePostgresMessage("D", "\x00\x01\x00\x00\x00\x03old")+encodePostgresMessage("C", "SELECT 1\x00")+ready)
		return client
	}
	east, west := readOwnTable("east", "\x00\x00\x40\x01"), readOwnTable("west", "\x00\x00\x40\x02")
	east.runStatement("UPDATE ports SET name = 'east' WHERE id = 1", "UPDATE 1", "I")
	west.runStatement("UPDATE ports SET name = 'west' WHERE id = 1", "UPDATE 1", "I")
	var err error
	if list := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0)); len(list.Races) > 0 {
		err = fmt.Errorf("two tables have %d races", len(list.Races))
	}
	knownissue.ExpectFailure(t, "schemas-of-two-users-confirmed-as-race", "two tables have", err)
}
