package live

import (
	"testing"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
)

func TestScriptsDoNotObserveTrialsOrCheckpoints(t *testing.T) {
	const update = "UPDATE ports SET vlan = vlan + 1"
	for protocolName, scripts := range map[string]map[string][]string{
		sqltest.PostgreSQL: {
			"lock timeout":       {"SET lock_timeout = 90000", "BEGIN", update, "SHOW lock_timeout", "COMMIT", update, "SHOW lock_timeout"},
			"local lock timeout": {"BEGIN", "SET LOCAL lock_timeout = 90000", update, "SHOW lock_timeout", "COMMIT", "SHOW lock_timeout"},
			"isolation level":    {"BEGIN ISOLATION LEVEL SERIALIZABLE", update, "SHOW transaction_isolation", "COMMIT"},
			"savepoint":          {"BEGIN ISOLATION LEVEL SERIALIZABLE", "SAVEPOINT nested", update, "COMMIT"},
			"catalog":            {"SELECT count(*) FROM pg_class", "SELECT count(*) FROM pg_proc", "SELECT count(*) FROM pg_namespace"},
		},
		sqltest.MySQL: {
			"lock timeout":     {"SET innodb_lock_wait_timeout = 90", update, "BEGIN", update, "COMMIT", "SELECT @@innodb_lock_wait_timeout"},
			"row count":        {update, "SELECT ROW_COUNT()", "BEGIN", update, "select row_count()", "COMMIT"},
			"stored row count": {update, "INSERT INTO ports VALUES (3, ROW_COUNT())", "SELECT vlan FROM ports WHERE id = 3"},
			"found rows":       {"SELECT SQL_CALC_FOUND_ROWS id FROM ports ORDER BY id LIMIT 1", "SELECT FOUND_ROWS()"},
			"warnings":         {"INSERT IGNORE INTO ports VALUES (1, 1)", "SHOW WARNINGS"},
		},
	} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			server := sqltest.StartServer(t, protocolName)
			for name, texts := range scripts {
				t.Run(name, func(t *testing.T) {
					var statements []timedStatement
					for index, text := range texts {
						statements = append(statements, timedStatement{text: text, start: 2 * index, end: 2*index + 1})
					}
					requireVerdict(t, recordStatements(t, server, statements), server.Address, true)
				})
			}
		})
	}
}

func TestEtcdReadOfACompactedRevisionIsNotForwarded(t *testing.T) {
	const body = `{"error":"etcdserver: mvcc: required revision has been compacted","code":11}`
	log := eventtest.NewLog()
	client := addClient(log, "client")
	addGatewayCall(client, 100, "kv/put", `{"key":"YQ=="}`, formatResponse("", `{"header":{"revision":"91"}}`))
	addGatewayCall(client, 101, "kv/range", `{"key":"YQ==","revision":91}`, "HTTP/1.1 400"+formatResponse("", body)[len("HTTP/1.1 200"):])
	requireVerdict(t, log, startEtcd(t), true)
}

func TestQueryBehindATableLockIsTriedAgain(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.MySQL)
	log := recordStatements(t, server, []timedStatement{{text: "LOCK TABLES ports WRITE", start: 1, end: 2}, {text: "UNLOCK TABLES", start: 20, end: 21},
		{client: 1, text: "SELECT count(*) FROM ports", start: 5, end: 22}})
	if divergence, _ := runSequencer(t, newOptions(t, log, server.Address, 0, 1), func(steps []*step) {
		query := findStep(steps, "SELECT count")
		query.predecessors, query.required = nil, nil
	}); divergence != nil {
		t.Errorf("divergence %+v, expected none", divergence)
	}
}
