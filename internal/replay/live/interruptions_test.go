package live

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
)

func TestInterruptedStatementHasItsRecordedEffect(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	for _, test := range []struct{ name, severity, code, update, finalValue string }{
		{"canceled", "ERROR", "57014", "UPDATE ports SET vlan = 7 WHERE id = 1", "1"},
		{"idle session", "FATAL", "57P05", "UPDATE ports SET vlan = 7 WHERE id = 1", "1"},
		{"slow and unanswered", "", "", "UPDATE ports SET vlan = 7 + length(pg_sleep(1.5)::text) WHERE id = 1", "7"},
	} {
		t.Run(test.name, func(t *testing.T) {
			session, log := server.Connect(t), eventtest.NewLog()
			writer, reader := addClient(log, "writer"), addClient(log, "reader")
			addTimedExchange(writer, session.Handshake, 0, 1)
			addTimedExchange(reader, session.Handshake, 0, 1)
			update := sqltest.Exchange{Sent: server.Protocol.Trials.EncodeStatement(test.update)}
			if test.code != "" {
				update.Reply, _ = (&pgproto3.ErrorResponse{Severity: test.severity, Code: test.code}).Encode(nil)
			}
			if test.severity == "ERROR" {
				update.Reply, _ = (&pgproto3.ReadyForQuery{TxStatus: 'I'}).Encode(update.Reply)
			}
			if addTimedExchange(writer, update, 2, 10); test.name == "canceled" {
				addCancellation(log)
			}
			session.RequireStatement(strings.Replace(resetPorts, "(1, 1)", "(1, "+test.finalValue+")", 1))
			addTimedExchange(reader, session.RequireStatement("SELECT vlan FROM ports WHERE id = 1"), 2000, 2001)
			session.RequireStatement(resetPorts)
			requireVerdict(t, log, server.Address, true)
		})
	}
}

func TestRenamedKeyExpires(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	addTimedCommand(client, 1000, "SET staged 1 EX 2", "+OK")
	addTimedCommand(client, 1001, "RENAME staged cache", "+OK")
	addTimedCommand(client, 1005, "GET cache", "$-1")
	requireVerdict(t, log, string(startRedis(t)), true)
}

// Each request wrote one key before the other did. The scratch service gives the recorded replies in either order.
func TestLikelyEdgeThatCannotBeFollowedIsDivergence(t *testing.T) {
	log := eventtest.NewLog()
	first, second, auditor := addClient(log, "first"), addClient(log, "second"), addClient(log, "auditor")
	addOverlappingCommand(first, 0, 20, "MSET x a y a", "+OK")
	addOverlappingCommand(second, 5, 15, "MSET x b y b", "+OK")
	addOverlappingCommand(auditor, 30, 35, "MGET x y", "*2\r\n"+encodeBulk("a")+"\r\n"+encodeBulk("b"))
	scratch := startServer(t, func(connection net.Conn) {
		request := make([]byte, len(encodeCommand("MGET x y")))
		_, _ = io.ReadFull(connection, request)
		_, _ = io.WriteString(connection, map[bool]string{true: encodeCommand("a b"), false: "+OK\r\n"}[strings.Contains(string(request), "MGET")])
		_, _ = io.Copy(io.Discard, connection)
	})
	if result, _, err := simulateReplay(t, newOptions(t, log, scratch, 0)); err != nil || result.Divergence == nil || !strings.Contains(result.Divergence.Reason, "proven or likely edge") {
		t.Errorf("error %v and divergence %+v, expected one that names the edge", err, result.Divergence)
	}
}

func TestKilledHolderKeepsItsLockUntilItsDeath(t *testing.T) {
	t.Parallel()
	server, log := sqltest.StartServer(t, sqltest.PostgreSQL), eventtest.NewLog()
	holder, contender := addClient(log, "holder"), addClient(log, "contender")
	first, second := server.Connect(t), server.Connect(t)
	addTimedExchange(holder, first.Handshake, 0, 1)
	addTimedExchange(holder, first.RequireStatement("SELECT pg_advisory_lock(1)"), 2, 3)
	addTimedExchange(contender, second.Handshake, 10, 11)
	addTimedExchange(contender, second.RequireStatement("SELECT pg_try_advisory_lock(1)"), 12, 13)
	first.Close()
	addTimedExchange(contender, second.RequireStatement("SELECT pg_try_advisory_lock(1)"), 30, 31)
	holder.SetTime(1000*time.Second + 40*time.Millisecond).EndProcess(9)
	second.Close()
	requireVerdict(t, log, server.Address, true)
}

func TestRefusedLoginIsReproduced(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "unknown"}}).Encode(nil)
	refusal, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: "28000"}).Encode([]byte("R\x00\x00\x00\x08\x00\x00\x00\x00"))
	requireVerdict(t, newExchangeLog("", string(startup), string(refusal)), server.Address, true)
}
