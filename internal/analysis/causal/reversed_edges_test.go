package causal_test

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/analysis/infer"
)

func TestHTTPRequestMayBeRefusedAtItsHeader(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	p.addExchange("header", 0, 0, "PUT /image HTTP/1.1\r\nHost: a\r\nIf-None-Match: *\r\nContent-Length: 8\r\n\r\nnew-", "")
	q.addHTTPRequest("delete", 10, "DELETE /image", "", "", "")
	p.addExchange("put", 20, 25, "data", "HTTP/1.1 412 Precondition Failed\r\nContent-Length: 0\r\n\r\n")
	s.requireNoConfidentEdge(t, "delete", "put")
	s.findEdge(t, "put", "delete")
}

func TestAcceptedUploadTakesEffectAfterItsBody(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	p.addExchange("header", 0, 0, "PUT /image HTTP/1.1\r\nHost: a\r\nContent-Length: 8\r\n\r\nnew-", "")
	q.addHTTPRequest("other", 700, "PUT /image", "1", "", "")
	p.addExchange("put", 1000, 1005, "data", "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
	s.findEdge(t, "other", "put")
}

// addEtcdSites has overlapping puts to two addresses with one cluster ID, after a range at each.
func addEtcdSites(eastRevision, westRevision int) *scenario {
	s := newScenario()
	east, west := s.addClient("east", "10.0.0.1", "10.0.1.2:2379"), s.addClient("west", "10.0.0.1", "10.0.2.2:2379")
	formatReply := func(revision int) string {
		return fmt.Sprintf(`{"header":{"cluster_id":"7","revision":"%d"}}`, revision)
	}
	east.addEtcdCall("east", 0, 5, "kv/range", `{"key":"aw=="}`, formatReply(eastRevision))
	west.addEtcdCall("west", 10, 15, "kv/range", `{"key":"aw=="}`, formatReply(westRevision))
	east.addEtcdCall("read", 20, 50, "kv/put", `{"key":"aw==","value":"YQ=="}`, formatReply(eastRevision+2))
	west.addEtcdCall("write", 30, 35, "kv/put", `{"key":"aw==","value":"Yg=="}`, formatReply(westRevision+1))
	return s
}

func TestRevisionsSeparateServersWithOneClusterID(t *testing.T) {
	addEtcdSites(4, 1).requireNoConfidentEdge(t, "write", "read")
}

func TestEdgeBetweenTwoAddressesAssumesOneServer(t *testing.T) {
	addEtcdSites(4, 4).requireAssumption(t, "same_server", "one server at both addresses")
}

func TestReadOfAbsentKeyAssumesNoEviction(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("read", 0, 1500, "SET owner p", okReply)
	q.addCommand("write", 1000, 1005, "GET owner", absentReply)
	s.requireAssumption(t, "no_eviction", "no eviction")
}

func TestReadOfEvictedKeyFollowsItsWrite(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("write", 0, 5, "SET owner p", okReply)
	q.addCommand("read", 1000, 1005, "GET owner", absentReply)
	s.requireEdges(t, "write -> read write_read likely")
}

// Hosts have no common clock after a restart of all stores. A consumer that is not in the recording has emptied the queue.
func TestQueueLengthsDoNotReverseDistantPushesOfUnmeasuredHosts(t *testing.T) {
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", storeAddress), s.addClient("q", "10.0.0.2", storeAddress)
	s.SetClockOffset("10.0.0.2", 28*time.Second, infer.UnknownError)
	p.addCommand("earlier", 10, 20, "RPUSH jobs first", ":3\r\n")
	q.addCommand("later", 30, 40, "RPUSH jobs second", ":1\r\n")
	s.requireEdges(t, "earlier -> later write_write guess")
}
