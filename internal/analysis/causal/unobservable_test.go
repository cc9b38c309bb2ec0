package causal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// In each of these recordings "read" took effect before "write". The same bytes at the same times also result
// from the opposite order without the unrecorded cause, so no rule can tell the two apart.

func (s *scenario) expectReversedEdge(t *testing.T, issueName string) {
	t.Helper()
	var err error
	if edge := s.findEdge(t, "write", "read"); edge.Confidence > infer.Guess {
		err = fmt.Errorf("the reversed edge is %s", edge.Confidence)
	}
	knownissue.ExpectFailure(t, issueName, "the reversed edge", err)
}

// An unrecorded client sets the same value at 12 ms.
func TestUnrecordedWriteOfTheSameValueIsNoProof(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	q.addCommand("initial", 0, 5, "GET state", encodeBulk("down"))
	p.addCommand("write", 10, 50, "SET state up", okReply)
	q.addCommand("read", 20, 25, "GET state", encodeBulk("up"))
	s.expectReversedEdge(t, "unrecorded-write-reverses-edge")
}

// A trigger of the table jobs stores 5 in the row of ports, and the reader gets its reply late.
func TestValueFromATriggerIsNoProof(t *testing.T) {
	s := newScenario()
	p, q, r := s.addSQLClient("p"), s.addSQLClient("q"), s.addSQLClient("r")
	q.addStatement("initial", 0, "SELECT v FROM ports WHERE id = 1", "0")
	r.addStatement("cause", 10, "UPDATE jobs SET state = 9 WHERE id = 7", "")
	p.addStatement("write", 22, "UPDATE ports SET v = 5 WHERE id = 1", "")
	q.duration = 30
	q.addStatement("read", 20, "SELECT v FROM ports WHERE id = 1", "5")
	s.expectReversedEdge(t, "trigger-reverses-edge")
}

// An unrecorded client refills the cache at 17 ms, between the two writes.
func TestListingFromASilentCacheIsNotLikely(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	q.addHTTPRequest("initial", 0, "GET /ports", "", "", "0")
	p.addHTTPRequest("earlier", 10, "PUT /ports/1", "", "", "")
	p.addHTTPRequest("write", 20, "PUT /ports/2", "", "", "")
	q.addHTTPRequest("read", 30, "GET /ports", "", "", "1")
	s.expectReversedEdge(t, "silent-cache-reverses-edge")
}

// The counter starts at 1, and a time to live from before the run ends at 1000 ms.
func TestCounterWithAnEarlierTimeToLiveIsNoProof(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("write", 0, 1500, "INCR k", ":1\r\n")
	q.addCommand("read", 10, 15, "INCR k", ":2\r\n")
	s.expectReversedEdge(t, "earlier-expiry-reverses-edge")
}

// The table is one of MyISAM, so the first UPDATE has applied at once and holds no lock.
func TestCommitOfMyISAMTableIsNotLikely(t *testing.T) {
	s := newScenario()
	p, q := s.addMySQLClients()
	p.addMySQLStatement("", 0, 5, "BEGIN", changeInTransaction)
	p.addMySQLStatement("", 10, 15, "UPDATE ports SET v = 3 WHERE id = 1", changeInTransaction)
	p.addMySQLStatement("write", 50, 70, "COMMIT", changeInAutocommit)
	q.addMySQLStatement("read", 55, 60, "UPDATE ports SET v = 4 WHERE id = 1", changeInAutocommit)
	edges := s.describeEdges(t)
	var err error
	if slices.Contains(edges, "write -> read release_acquire likely") {
		err = fmt.Errorf("the reversed edge is among %q", edges)
	}
	knownissue.ExpectFailure(t, "myisam-commit-reverses-edge", "the reversed edge", err)
}

// expectMissingEdge takes a recording in which "write" took effect before "read".
func (s *scenario) expectMissingEdge(t *testing.T, issueName string) {
	t.Helper()
	var err error
	if edges := s.describeEdges(t); !slices.ContainsFunc(edges, func(edge string) bool { return strings.HasPrefix(edge, "write -> read") }) {
		err = fmt.Errorf("the true order is not among %q", edges)
	}
	knownissue.ExpectFailure(t, issueName, "the true order", err)
}

// A trigger of the table jobs adds a row to the table audit.
func TestTriggerOrdersOverlappingStatements(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	q.addStatement("initial", 0, "UPDATE audit SET v = 0 WHERE id = 1", "")
	p.addStatement("write", 10, "UPDATE jobs SET v = 5 WHERE id = 1", "")
	q.addStatement("read", 12, "SELECT count(*) FROM audit", "2")
	s.expectMissingEdge(t, "trigger-leaves-overlap-unordered")
}

func TestTablesOfTwoSearchPathsDoNotConflict(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addStatement("", 0, "SET search_path = first", "")
	q.addStatement("", 0, "SET search_path = second", "")
	p.addStatement("write", 10, "UPDATE ports SET v = 5 WHERE id = 1", "")
	q.addStatement("read", 20, "SELECT v FROM ports WHERE id = 1", "0")
	var err error
	if edges := s.describeEdges(t); len(edges) > 0 {
		err = fmt.Errorf("unrelated tables conflict: %q", edges)
	}
	knownissue.ExpectFailure(t, "search-path-tables-conflict", "unrelated tables conflict", err)
}

func TestReadlinkOfARegularFileFollowsItsCreation(t *testing.T) {
	s, first, second := newScriptPair()
	s.nameAccess("write", changePath(first, unix.SYS_MKNOD, "/d/f"))
	s.nameAccess("read", second.AddInput(unix.SYS_READLINK, -int(unix.EINVAL), eventtest.NewBuffers(event.RolePath, "/d/f")).PollDescriptor(0, unix.POLLIN, 0))
	s.expectMissingEdge(t, "failed-readlink-unordered")
}

// The script has stored 105 before its error, and the search prefers the estimated times.
func TestIncrementFollowsTheFailedScriptThatItShows(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("", 0, 5, "EVAL redis.call('SET',KEYS[1],100)error('x') 1 k", "-ERR x\r\n")
	p.addCommand("write", 90, 95, "EVAL redis.call('SET',KEYS[1],105)error('x') 1 k", "-ERR x\r\n")
	q.addCommand("read", 10, 100, "INCR k", ":106\r\n")
	s.expectMissingEdge(t, "failed-script-reverses-guess")
}

func TestLinkCountOfAnOpenFileFollowsItsRemoval(t *testing.T) {
	s, first, second := newScriptPair()
	openInode(second, "/d/f", "/d/f", unix.O_RDONLY, unix.Stat_t{Ino: 7, Mode: unix.S_IFREG, Nlink: 1})
	s.nameAccess("write", changePath(first, unix.SYS_UNLINK, "/d/f"))
	status := eventtest.NewBuffers(event.RoleStruct, encodeFields(unix.Stat_t{Ino: 7, Mode: unix.S_IFREG}))
	s.nameAccess("read", second.AddInput(unix.SYS_FSTAT, 0, status, 3).PollDescriptor(0, unix.POLLIN, 0))
	s.expectMissingEdge(t, "link-count-unordered")
}

func TestCheckOfAnOutputFollowsItsFirstWriter(t *testing.T) {
	s, status := newScenario(), unix.Stat_t{Ino: 7, Mode: unix.S_IFREG, Size: 12}
	for _, name := range []string{"write", "second", "third"} {
		writer := s.AddScript(name, "10.0.0.1")
		writer.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stdout, Mode: unix.S_IFREG, Inode: 7, Path: "/log"}}
		s.nameAccess(name, writer.WritePayload(unix.Stdout, "line"))
	}
	reader := s.AddScript("reader", "10.0.0.1").AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, "/log").Append(event.RoleStruct, encodeFields(status)))
	s.nameAccess("read", reader.PollDescriptor(0, unix.POLLIN, 0))
	s.expectMissingEdge(t, "size-of-shared-log-unordered")
}
