package explain

import (
	"testing"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func TestWriteWithUnknownFootprintIsNoEvidence(t *testing.T) {
	for _, statement := range []string{
		"CREATE TABLE samples (id int) => CREATE TABLE",
		"CALL rotate_logs() => CALL",
		"INSERT INTO sites VALUES (3, 'lon') => INSERT 0 1",
	} {
		for _, isLater := range []bool{true, false} {
			log := eventtest.NewLog()
			reader, writer := inspecttest.AddClient(log, "a").Process, inspecttest.AddClient(log, "b").Process
			if !isLater {
				addSQLExchange(writer, statement, 'I')
			}
			addSQLExchange(reader, "SELECT name FROM sites WHERE id = 2 => SELECT 0", 'I')
			if isLater {
				addSQLExchange(writer, statement, 'I')
			}
			reader.ExitProcess(1)
			requireStatements(t, newTestExplainer(t, log), "not identified", "early read|another script's write")
		}
	}
}
