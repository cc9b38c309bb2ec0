package causal_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/kvstore"
	"reprise/testbed/stub"
)

// These tests cover what a shell does: it shares connections and locks with its children, and polls with stat.

func TestReplyReceivedByChild(t *testing.T) {
	s := newScenario()
	shell, other, _ := s.addClients()
	other.addCommand("set", 0, 10, "SET k v", okReply)
	shell.addCommand("get", 20, 0, "GET k", "")
	head := shell.ForkChild()
	s.nameAccess("fork", shell.Process)
	s.nameAccess("start", head.ExecProgram("head"))
	s.nameAccess("reply", head.ReadPayload(storeSocket, encodeBulk("v")))
	other.addCommand("overwrite", 40, 50, "SET k w", okReply)
	s.requireEdges(t, "set -> get write_read proven", "fork -> start fork_start recorded", "get -> reply request_reply likely", "get -> overwrite read_write likely")
	component := openIndex(t, s.Log, s.config).ListComponents()[0]
	if component.ConnectionCount != 2 || component.RequestCount != 3 || component.Statistics.Protocol != "redis" || component.Statistics.UndecodedSize != 0 {
		t.Errorf("component is %+v, expected 3 decoded Redis requests on 2 connections", component)
	}
}

func TestChildrenContinueTheSessionOfTheirParent(t *testing.T) {
	s := newScenario()
	shell, other, _ := s.addClients()
	other.addCommand("set-in-0", 0, 5, "SET k v", okReply)
	other.addCommand("set-in-1", 6, 10, "SELECT 1; SET k v", okReply+okReply)
	shell.addCommand("select", 20, 25, "SELECT 1", okReply)
	subshell := client{shell.ForkChild(), s}
	s.nameAccess("fork", shell.Process)
	subshell.addCommand("get", 30, 35, "GET k", encodeBulk("v"))
	s.requireEdges(t, "fork -> get fork_start recorded", "set-in-1 -> get write_read proven")
}

// As in `printf 'GET /k HTTP/1.0\r\n\r\n' >&3; cat <&3`, where only the end of the stream ends the body.
func TestChildReadsReplyToTheEndOfTheStream(t *testing.T) {
	s := newScenario()
	shell, other := s.addClient("shell", "10.0.0.1", storeAddress), s.addClient("other", "10.0.0.1", storeAddress)
	other.addExchange("put", 0, 10, "PUT /k HTTP/1.1\r\nContent-Length: 1\r\n\r\nv", "HTTP/1.1 204 No Content\r\n\r\n")
	shell.addExchange("get", 20, 0, "GET /k HTTP/1.0\r\n\r\n", "")
	shell.ForkChild().ReadPayload(storeSocket, "HTTP/1.0 200 OK\r\n\r\nv").ReadPayload(storeSocket, "")
	if edge := s.findEdge(t, "put", "get"); edge.Evidence.Basis != infer.BasisUniqueValue {
		t.Errorf("edge is %+v, expected it to rest on the value", edge)
	}
}

func TestLockIsReleasedByTheLastClose(t *testing.T) {
	s := newScenario()
	shell, other := s.AddScript("shell", "10.0.0.1").OpenFile(9, "/run/lock", unix.O_RDONLY), s.AddScript("other", "10.0.0.1")
	locker := shell.ForkChild()
	s.nameAccess("first-fork", shell)
	s.nameAccess("lock", locker.LockFile(9, unix.LOCK_EX))
	locker.ExitProcess(0)
	background := shell.ForkChild()
	s.nameAccess("second-fork", shell)
	shell.CloseDescriptor(9)
	s.nameAccess("last-close", background.CloseDescriptor(9))
	s.nameAccess("acquire", other.OpenFile(3, "/run/lock", unix.O_RDONLY).LockFile(3, unix.LOCK_EX))
	s.requireEdges(t, "first-fork -> lock fork_start recorded", "second-fork -> last-close fork_start recorded",
		"lock -> last-close write_write likely", "last-close -> acquire release_acquire likely")
}

func TestPollingWithStat(t *testing.T) {
	s := newScenario()
	poller, producer := s.AddScript("poller", "10.0.0.1"), s.AddScript("producer", "10.0.0.1")
	checkPath := func(name string, result int) {
		poller.AddInput(unix.SYS_NEWFSTATAT, result, eventtest.NewBuffers(event.RolePath, "/run/ready"), unix.AT_FDCWD)
		s.nameAccess(name, poller.PollDescriptor(0, unix.POLLIN, 0))
	}
	checkPath("first-miss", -int(unix.ENOENT))
	checkPath("last-miss", -int(unix.ENOENT))
	s.nameAccess("create", producer.OpenFile(3, "/run/ready", unix.O_CREAT|unix.O_WRONLY))
	checkPath("found", 0)
	s.requireEdges(t, "last-miss -> create read_write likely", "create -> found write_read likely")
}

func TestRealShellScripts(t *testing.T) {
	t.Parallel()
	server, err := kvstore.Start(stub.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	cluster := testcluster.Start(t)
	directory, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var group errgroup.Group
	for _, role := range []string{"writer", "reader"} {
		command := cluster.NewCommand("record", "--required", "--run", testRun, "--name", role, "--", "/bin/bash",
			getTestdataPath(t, "handover.sh"), role, strings.Replace(server.GetAddress(), ":", "/", 1))
		command.Dir, command.Stderr = directory, os.Stderr
		group.Go(command.Run)
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	edges := testcluster.DecodeJSONLines[edgeLine](t, cluster.RequireSuccess("edges", testRun, "--inferred", "--json"))
	for key, rule := range map[string]string{"owner": "write_read", "lock:" + directory + "/lock": "release_acquire", directory + "/locked": "write_read"} {
		if !slices.ContainsFunc(edges, func(edge edgeLine) bool {
			return edge.Key == key && edge.Rule == rule && strings.HasPrefix(edge.From, "writer") && strings.HasPrefix(edge.To, "reader") && !edge.Rejected
		}) {
			t.Errorf("no %s edge on %q from the writer to the reader among %+v", rule, key, edges)
		}
	}
	tracePath := filepath.Join(directory, "trace")
	cluster.RequireSuccess("replay", testRun, "--trace", tracePath)
	checkTrace(t, testcluster.DecodeJSONLines[edgeLine](t, cluster.RequireSuccess("edges", testRun, "--json")), readTrace(t, tracePath))
}

func TestSharedConnectionKeepsEachImplicitRead(t *testing.T) {
	s := newScenario()
	shell, other, _ := s.addClients()
	other.addCommand("write", 0, 5, "SET source v", okReply)
	shell.addCommand("rename", 10, 15, "RENAMENX source target", ":0\r\n")
	shell.addCommand("", 20, 0, "RENAMENX second target", "")
	shell.ForkChild().ReadPayload(storeSocket, ":0\r\n")
	s.findEdge(t, "write", "rename")
}
