package sql_test

import (
	"slices"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/sqltest"
)

func TestPredicateReadStatesWhichRowsItReturned(t *testing.T) {
	for _, name := range []string{sqltest.PostgreSQL, sqltest.MySQL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := sqltest.StartServer(t, name).Connect(t)
			client.RequireStatement("CREATE TABLE orders (ticket varchar(9), vlan int, age int)")
			client.RequireStatement("INSERT INTO orders (ticket, vlan, age) VALUES ('CHG-1', 10, 9)")
			insert := client.RequireStatement("INSERT INTO orders (ticket, vlan, age) VALUES ('CHG-2', 20, 1)").Operations
			write := &insert[slices.IndexFunc(insert, func(write protocol.Operation) bool { return write.KeyColumns != "" })]
			for query, expected := range map[string]protocol.State{
				"SELECT ticket, vlan FROM orders WHERE age + 0 > 5": protocol.StateAbsent,
				"SELECT vlan FROM orders WHERE age + 0 > 5":         protocol.StateAbsent,
				"SELECT * FROM orders ORDER BY ticket LIMIT 1":      protocol.StateAbsent,
				"SELECT 1 FROM orders WHERE age + 0 > 99":           protocol.StateAbsent,
				"SELECT vlan, ticket FROM orders WHERE age + 0 > 0": protocol.StateExists,
				"SELECT vlan FROM orders WHERE age + 0 > 0":         protocol.StateUnknown,
				"SELECT vlan + 1 FROM orders WHERE age + 0 > 5":     protocol.StateUnknown,
				"SELECT count(*) FROM orders WHERE age + 0 > 5":     protocol.StateUnknown,
			} {
				reads := client.RequireStatement(query).Operations
				read := reads[slices.IndexFunc(reads, func(read protocol.Operation) bool { return read.IsWide() })]
				if actual := read.Returned.FindRow(write); actual != expected {
					t.Errorf("%s: FindRow returns the state %d, expected %d", query, actual, expected)
				}
			}
		})
	}
}
