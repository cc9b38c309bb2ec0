package live

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

func TestDeadlockOfNamedLocksKeepsTheTransaction(t *testing.T) {
	t.Parallel()
	if err := checkNamedLockDeadlock(t, "SELECT GET_LOCK('b', 600)"); err != nil {
		t.Error(err)
	}
}

func TestDeadlockOfNamedLocksInAQueryOfATableKeepsTheTransaction(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "named-lock-deadlock-with-table-diverges", "the replay diverges", checkNamedLockDeadlock(t, "SELECT GET_LOCK('b', 600) FROM ports WHERE id = 1"))
}

// checkNamedLockDeadlock replays a transaction that commits after victimStatement has failed with a deadlock.
func checkNamedLockDeadlock(t *testing.T, victimStatement string) error {
	t.Helper()
	server, log := sqltest.StartServer(t, sqltest.MySQL), eventtest.NewLog()
	administrator := server.Connect(t)
	administrator.RequireStatement(resetPorts)
	victim, waiter := server.Connect(t), server.Connect(t)
	victimProcess, waiterProcess := addClient(log, "victim"), addClient(log, "waiter")
	addTimedExchange(victimProcess, victim.Handshake, -2, -1)
	addTimedExchange(waiterProcess, waiter.Handshake, -2, -1)
	for index, text := range []string{"BEGIN", "UPDATE ports SET vlan = 7 WHERE id = 1", "SELECT GET_LOCK('a', 600)"} {
		addTimedExchange(victimProcess, victim.RequireStatement(text), 2*index, 2*index+1)
	}
	addTimedExchange(waiterProcess, waiter.RequireStatement("SELECT GET_LOCK('b', 600)"), 6, 7)
	waiter.SendStatement("SELECT GET_LOCK('a', 600)")
	for strings.HasSuffix(administrator.RequireStatement("SELECT count(*) FROM information_schema.processlist WHERE state = 'User lock'").Summary, `["0"]`) {
		time.Sleep(time.Millisecond)
	}
	deadlock := victim.RunStatement(victimStatement)
	if deadlock.ErrorClass != protocol.ErrorDeadlock {
		t.Fatalf("%s, expected a deadlock", deadlock.Summary)
	}
	addTimedExchange(victimProcess, deadlock, 10, 11)
	addTimedExchange(victimProcess, victim.RequireStatement("SELECT RELEASE_LOCK('a')"), 12, 13)
	addTimedExchange(waiterProcess, waiter.ReadReply(), 8, 14)
	addTimedExchange(victimProcess, victim.RequireStatement("COMMIT"), 15, 16)
	addTimedExchange(waiterProcess, waiter.RequireStatement("SELECT vlan FROM ports WHERE id = 1"), 17, 18)
	waiter.Close()
	administrator.RequireStatement("DO GET_LOCK('a', 600), GET_LOCK('b', 600), RELEASE_ALL_LOCKS(); " + resetPorts)
	result, _, err := simulateReplay(t, newOptions(t, log, server.Address, 0))
	if err == nil && result.Divergence != nil {
		return fmt.Errorf("the replay diverges: %w", result.Divergence)
	}
	return err
}
