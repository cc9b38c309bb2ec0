package causal_test

import (
	"testing"

	"golang.org/x/sys/unix"
)

// The recording shows no namespace or the wrong one for a client, or a restart or port forwarding connects two namespaces.
func TestOneLoopbackServerKeepsItsEdgesAcrossNetworkNamespaces(t *testing.T) {
	const address, hostInode, serverInode = "127.0.0.1:6379", 100, 200
	for _, entryMethod := range []string{"none", "pidfd", "thread"} {
		t.Run(entryMethod, func(t *testing.T) {
			s := newScenario()
			writer, reader := s.addClient("writer", "10.0.0.1", address), client{s.AddScript("reader", "10.0.0.1"), s}
			writer.Script.NetworkNamespace, reader.Script.NetworkNamespace = serverInode, hostInode
			switch entryMethod {
			case "pidfd":
				reader.AddInput(unix.SYS_PIDFD_OPEN, 3, nil, 7)
				reader.AddInput(unix.SYS_SETNS, 0, nil, 3, unix.CLONE_NEWNET)
			case "thread":
				reader.SetThread(1)
				openInode(reader.Process, "/proc/7/ns/net", "net:[200]", unix.O_RDONLY, unix.Stat_t{Ino: serverInode})
				reader.AddInput(unix.SYS_SETNS, 0, nil, 3, unix.CLONE_NEWNET)
			}
			reader.connectTo(address)
			writer.addCommand("write", 0, 5, "SET vlans first", okReply)
			reader.addCommand("read", 10, 15, "GET vlans", encodeBulk("first"))
			s.requireEdges(t, "write -> read write_read proven")
		})
	}
}
