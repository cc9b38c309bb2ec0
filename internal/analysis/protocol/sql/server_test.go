package sql_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/sqltest"
)

var writeCount = flag.Int("writes", 250, "random writes of TestFootprintsAgreeWithServers")

const schema = `CREATE TABLE devices (id int PRIMARY KEY, name varchar(9) UNIQUE, site varchar(9));
CREATE TABLE ports (id int PRIMARY KEY, device_id int, name varchar(9) UNIQUE, vlan int, load_factor decimal(4, 2), FOREIGN KEY (device_id) REFERENCES devices (id) ON DELETE CASCADE);
CREATE TABLE routes (tenant varchar(9), id int, vlan int, PRIMARY KEY (tenant, id))`

// In a statement, # is a number from 1 to 4. A prefix restricts it to one protocol.
var writes = []string{
	"INSERT INTO devices (id, name, site) VALUES (#, 'd#', 's#')", "INSERT INTO devices VALUES (#, 'd#', NULL)",
	"INSERT INTO ports (id, device_id, name, vlan) VALUES (#, #, 'p#', #)", "INSERT INTO ports (name, id, vlan) VALUES ('p#', #, #), ('p#', #, NULL)",
	"INSERT INTO ports (id, device_id, vlan) SELECT id, id, # FROM devices WHERE site = 's#'", "INSERT INTO routes (tenant, id, vlan) VALUES ('t#', #, #)",
	"UPDATE ports SET vlan = # WHERE id = #", "UPDATE ports SET vlan = vlan + # WHERE id IN (#, #)", "UPDATE ports SET vlan = #.6, load_factor = # WHERE id = #",
	"UPDATE ports SET vlan = '0#', load_factor = #.555 WHERE name = 'p#'", "UPDATE ports SET vlan = # WHERE vlan = #", "UPDATE ports SET vlan = NULL WHERE id = # AND vlan = #",
	"UPDATE ports SET vlan = # WHERE id = # OR vlan IS NULL", "UPDATE ports SET vlan = vlan - 1 WHERE vlan BETWEEN 2 AND # AND device_id = #", "UPDATE ports SET id = # WHERE id = #",
	"UPDATE ports SET name = 'p#' WHERE id = #", "UPDATE ports SET device_id = # WHERE NOT id = #", "UPDATE devices SET site = 's#' WHERE id IN (SELECT device_id FROM ports WHERE vlan = #)",
	"UPDATE routes SET vlan = # WHERE tenant = 't#' AND id = #", "UPDATE routes SET vlan = # WHERE tenant = 't#'",
	"DELETE FROM ports WHERE id = #", "DELETE FROM ports WHERE vlan > 3 RETURNING id", "DELETE FROM devices WHERE name = 'd#'", "DELETE FROM routes WHERE vlan = #",
	"postgres:INSERT INTO ports (id, name, vlan) VALUES (#, 'p#', #) ON CONFLICT (name) DO UPDATE SET vlan = EXCLUDED.vlan",
	"postgres:INSERT INTO ports (id, name, vlan) VALUES (#, 'p#', #) ON CONFLICT (id) DO UPDATE SET vlan = ports.vlan + 1 RETURNING *",
	"postgres:INSERT INTO ports (id, name, vlan) VALUES (#, 'p#', #), (#, NULL, #) ON CONFLICT DO NOTHING",
	"postgres:UPDATE ports p SET vlan = d.id FROM devices d WHERE d.id = p.device_id AND d.site = 's#' RETURNING p.id, d.id",
	"postgres:WITH moved AS (DELETE FROM ports WHERE id = # RETURNING vlan) UPDATE routes SET vlan = moved.vlan FROM moved",
	"postgres:UPDATE ports SET vlan = # WHERE id = (SELECT id FROM ports WHERE vlan = # LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id, name",
	"mysql:INSERT INTO ports (id, name, vlan) VALUES (#, 'p#', #) ON DUPLICATE KEY UPDATE vlan = VALUES(vlan)", "mysql:INSERT IGNORE INTO ports SET id = #, name = 'p#', vlan = #",
	"mysql:REPLACE INTO ports (id, name, vlan) VALUES (#, 'p#', #)", "mysql:UPDATE ports p JOIN devices d ON d.id = p.device_id SET p.vlan = #, d.site = 's#' WHERE p.id = #",
	"mysql:UPDATE ports SET vlan = # WHERE name = 'P# '", "mysql:UPDATE ports SET vlan = # WHERE vlan = # ORDER BY id LIMIT 1", "mysql:DELETE p FROM ports p JOIN devices d ON d.id = p.device_id WHERE d.site = 's#'",
}

var queries = []string{
	"SELECT * FROM ports WHERE id = #", "SELECT vlan FROM ports WHERE name = 'p#'", "SELECT id, vlan, load_factor FROM ports WHERE id IN (#, #)", "SELECT name FROM ports WHERE vlan = #",
	"SELECT count(*) FROM ports WHERE vlan < #", "SELECT max(vlan) FROM ports WHERE id = #", "SELECT id FROM ports WHERE vlan IS NULL ORDER BY id LIMIT 1", "SELECT 1 FROM ports WHERE id = # AND vlan <> #",
	"SELECT p.vlan, d.site FROM ports p JOIN devices d ON d.id = p.device_id WHERE p.id = #", "SELECT d.id, p.id, p.vlan FROM devices d LEFT JOIN ports p ON p.device_id = d.id AND p.vlan = #",
	"SELECT d.name FROM devices d LEFT JOIN ports p ON p.device_id = d.id WHERE p.id IS NULL", "SELECT name FROM devices d WHERE EXISTS (SELECT 1 FROM ports WHERE device_id = d.id AND vlan = #)",
	"WITH ports AS (SELECT id FROM ports WHERE vlan = #) SELECT count(*) FROM ports", "SELECT id FROM ports WHERE vlan = # UNION SELECT id FROM devices WHERE site = 's#'",
	"SELECT vlan FROM routes WHERE id = # AND tenant = 't#'", "SELECT tenant, vlan FROM routes WHERE (tenant, id) IN (('t#', #), ('t#', #))", "SELECT name, vlan + 1 FROM ports WHERE id = # OR id = #",
}

var rowKeyPattern = regexp.MustCompile(`=([^,]*)`)

// The server is the oracle: a write that changes the result of a query must overlap it, and every value that an operation claims must be in the table.
func TestFootprintsAgreeWithServers(t *testing.T) {
	for _, name := range []string{sqltest.PostgreSQL, sqltest.MySQL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, random := sqltest.StartServer(t, name), rand.New(rand.NewPCG(1, 2))
			client := server.Connect(t)
			client.RequireStatement(schema)
			fillNumbers := func(text string) string {
				return regexp.MustCompile("#").ReplaceAllStringFunc(text, func(string) string { return fmt.Sprint(1 + random.IntN(4)) })
			}
			changeCount, claimCount := 0, 0
			for range *writeCount {
				text := strings.TrimPrefix(writes[random.IntN(len(writes))], name+":")
				if strings.HasPrefix(text, "mysql:") || strings.HasPrefix(text, "postgres:") {
					continue
				}
				var before []sqltest.Exchange
				for _, query := range queries {
					before = append(before, client.RequireStatement(fillNumbers(query)))
				}
				claimCount += checkClaims(t, client, before[random.IntN(len(before))])
				write := client.RunStatement(fillNumbers(text))
				claimCount += checkClaims(t, client, write)
				for _, query := range before {
					client.SendBytes(query.Sent)
					if after := client.ReadReply(); !server.Protocol.CompareReplies(query.Sent, query.Reply, after.Reply) {
						changeCount++
						requireConflict(t, write, query)
						requireConflict(t, write, after)
					}
				}
			}
			if t.Logf("%d changed results and %d claimed values", changeCount, claimCount); min(changeCount, claimCount) < *writeCount/5 {
				t.Error("too few writes had an effect")
			}
		})
	}
}

func requireConflict(t *testing.T, write, query sqltest.Exchange) {
	t.Helper()
	for _, mutation := range write.Operations {
		if mutation.Kind.IsMutation() && slices.ContainsFunc(query.Operations, func(read protocol.Operation) bool { return protocol.MayOverlap(&mutation, &read) }) {
			return
		}
	}
	t.Errorf("%s changed the result of %s, but no footprints overlap", write.Summary, query.Summary)
}

// checkClaims compares the certain values of the last exchange with the table, and returns their number.
func checkClaims(t *testing.T, client *sqltest.Client, exchange sqltest.Exchange) (claimCount int) {
	t.Helper()
	for _, operation := range exchange.Operations {
		table, isTable := bytes.CutPrefix(operation.Namespace, []byte("fleet."))
		isLast := operation.Kind.IsMutation() || !slices.ContainsFunc(exchange.Operations, func(other protocol.Operation) bool { return other.Kind.IsMutation() })
		if !isTable || !isLast || operation.IsWide() || operation.IsUncertain || operation.Value.State == protocol.StateUnknown {
			continue
		}
		condition := strings.ReplaceAll(rowKeyPattern.ReplaceAllString(string(operation.Key), "='$1'"), ",", " AND ")
		if operation.Value.State == protocol.StateKnown {
			condition += fmt.Sprintf(" AND %s='%s'", operation.Field, operation.Value.Bytes)
		}
		condition = strings.ReplaceAll(condition, "='\x00null'", " IS NULL")
		check := client.RequireStatement(fmt.Sprintf("SELECT count(*) FROM %s WHERE %s", table, condition))
		if claimCount++; strings.HasSuffix(check.Summary, `["0"]`) != (operation.Value.State == protocol.StateAbsent) {
			t.Errorf("%s has the operation %s, but %s", exchange.Summary, &operation, check.Summary)
		}
	}
	return claimCount
}
