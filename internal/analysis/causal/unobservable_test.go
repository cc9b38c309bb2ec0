package causal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// expectMissingEdge takes a recording in which "write" took effect before "read".
func (s *scenario) expectMissingEdge(t *testing.T, issueName string) {
	t.Helper()
	var err error
	if edges := s.describeEdges(t); !slices.ContainsFunc(edges, func(edge string) bool { return strings.HasPrefix(edge, "write -> read") }) {
		err = fmt.Errorf("the true order is not among %q", edges)
	}
	knownissue.ExpectFailure(t, issueName, "the true order", err)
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
