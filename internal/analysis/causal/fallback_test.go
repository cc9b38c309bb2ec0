package causal_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
)

func TestConflictsThatOnlyTheSchemaShows(t *testing.T) {
	for name, statements := range map[string][3]string{
		"view":    {"UPDATE ports SET v = 1 WHERE id = 1", "UPDATE active SET v = 2 WHERE id = 1"},
		"trigger": {"UPDATE ports SET v = 1 WHERE id = 1", "SELECT count(*) FROM audit", "2"},
		"citext":  {"UPDATE hosts SET v = 1 WHERE id = 'Core'", "SELECT v FROM hosts WHERE id = 'core'", "1"},
	} {
		s := newScenario()
		s.hasUnseenConflicts = true
		p, q := s.addSQLClient("p"), s.addSQLClient("q")
		q.addStatement("earlier", 0, "UPDATE audit SET v = 1 WHERE id = 9", "")
		p.addStatement("write", 10, statements[0], "")
		q.addStatement("later", 20, statements[1], statements[2])
		t.Run(name, func(t *testing.T) {
			s.requireEdges(t, "earlier -> write unseen_conflict guess", "write -> later unseen_conflict guess")
		})
	}
}

// A table without transactions shows the write before its commit.
func TestUncommittedWritePrecedesALaterRead(t *testing.T) {
	s := newScenario()
	s.hasUnseenConflicts = true
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addStatement("begin", 0, "BEGIN", "")
	p.addStatement("update", 10, "UPDATE t SET v = 1 WHERE id = 1", "")
	q.addStatement("read", 20, "SELECT sum(v) FROM t", "1")
	p.addStatement("commit", 30, "COMMIT", "")
	s.requireEdges(t, "update -> read unseen_conflict guess", "read -> commit read_write likely")
}

func TestEveryWriteIsOrderedAgainstTheStatementsThatItDoesNotOverlap(t *testing.T) {
	const clientCount, statementCount = 4, 40
	type statement struct {
		name       string
		start, end int
		isWrite    bool
	}
	s, random := newScenario(), rand.New(rand.NewPCG(1, 2))
	var statements []statement
	successors := map[string][]string{}
	for clientIndex := range clientCount {
		client, start := s.addSQLClient(fmt.Sprint("client", clientIndex)), 0
		for index := range statementCount {
			client.duration, start = 1+random.IntN(9), start+1+random.IntN(9)
			added := statement{fmt.Sprint(clientIndex, "-", index), start, start + client.duration, random.IntN(3) == 0}
			if table := string(rune('a' + random.IntN(3))); added.isWrite {
				client.addStatement(added.name, start, fmt.Sprintf("UPDATE %s SET v = 1 WHERE id = %d", table, random.IntN(9)), "")
			} else {
				client.addStatement(added.name, start, fmt.Sprintf("SELECT v FROM %s WHERE id = %d", table, random.IntN(9)), "1")
			}
			statements, start, successors[added.name] = append(statements, added), added.end, []string{fmt.Sprint(clientIndex, "-", index+1)}
		}
	}
	edges, getName := listEdges(t, openIndex(t, s.Log, infer.Config{})), func(id causal.AccessID) string { return s.names[id.Format(s.ListProcesses())] }
	unseenCount := 0
	for _, edge := range edges {
		if edge.Rule == infer.RuleUnseenConflict {
			unseenCount++
		}
		if !edge.IsRejected {
			successors[getName(edge.From)] = append(successors[getName(edge.From)], getName(edge.To))
		}
	}
	for _, first := range statements {
		isReached := map[string]bool{}
		for queue := []string{first.name}; len(queue) > 0; queue = queue[1:] {
			if !isReached[queue[0]] {
				isReached[queue[0]], queue = true, append(queue, successors[queue[0]]...)
			}
		}
		for _, second := range statements {
			if first.end+1 < second.start && (first.isWrite || second.isWrite) && !isReached[second.name] { // the reply is read 1 ms after end
				t.Errorf("no path from %+v to %+v", first, second)
			}
		}
	}
	if unseenCount > 2*len(statements) {
		t.Errorf("%d edges for %d statements, expected at most two each", unseenCount, len(statements))
	}
}

func TestWritesToDifferentResourcesAndSettingsAreOrdered(t *testing.T) {
	const noContent, prompt = "HTTP/1.1 204 No Content\r\n\r\n", "\r\nr1(config)#"
	s := newScenario()
	s.hasUnseenConflicts = true
	s.addClient("p", "10.0.0.1", "10.0.0.100:80").addExchange("port", 0, 5, "DELETE /ports/1 HTTP/1.1\r\n\r\n", noContent)
	s.addClient("q", "10.0.0.1", "10.0.0.100:80").addExchange("link", 10, 15, "DELETE /links/2 HTTP/1.1\r\n\r\n", noContent)
	for index, line := range []string{"ip routing", "hostname r1"} {
		session := s.addClient(fmt.Sprint("session", index), "10.0.0.1", "10.0.0.101:23")
		session.ReceivePayload(storeSocket, "r1(config)#")
		session.addExchange(line, 100+20*index, 105+20*index, line+"\n", line+prompt)
	}
	s.requireEdges(t, "port -> link unseen_conflict guess", "ip routing -> hostname r1 unseen_conflict guess")
}
