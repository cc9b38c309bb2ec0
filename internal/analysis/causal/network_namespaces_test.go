package causal_test

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLoopbackAddressIsOneComponentInEachNetworkNamespace(t *testing.T) {
	const address = "127.0.0.1:6379"
	s := newScenario()
	addClient := func(name string, startInode, enteredInode uint32) client {
		added := client{s.AddScript(name, "10.0.0.1"), s}
		if added.Script.NetworkNamespace = startInode; enteredInode != 0 {
			openInode(added.Process, "/proc/7/ns/net", "net:[200]", unix.O_RDONLY, unix.Stat_t{Ino: uint64(enteredInode)})
			added.AddInput(unix.SYS_SETNS, 0, nil, 3, unix.CLONE_NEWNET)
		}
		added.connectTo(address)
		return added
	}
	outer, inner, entered := addClient("outer", 100, 0), addClient("inner", 200, 0), addClient("entered", 100, 200)
	inner.addCommand("write", 0, 5, "SET vlans first", okReply)
	outer.addCommand("", 10, 15, "GET vlans", "$-1\r\n")
	outer.addCommand("", 20, 25, "SET vlans second", okReply)
	entered.addCommand("read", 30, 35, "GET vlans", encodeBulk("first"))
	s.requireEdges(t, "write -> read write_read proven")
	var names []string
	for _, component := range openIndex(t, s.Log, s.config).ListComponents() {
		if len(component.Addresses) > 0 {
			names = append(names, component.Name)
		}
	}
	if slices.Sort(names); !slices.Equal(names, []string{address, address + " in net:[200]"}) {
		t.Errorf("the components are %q, expected one for each namespace", names)
	}
}

func TestServerOfARestartedContainerKeepsItsEdges(t *testing.T) {
	s := newScenario()
	before, after := s.addClient("before", "10.0.0.1", "127.0.0.1:6379"), s.addClient("after", "10.0.0.1", "127.0.0.1:6379")
	before.Script.NetworkNamespace, after.Script.NetworkNamespace = 100, 200
	before.addCommand("write", 0, 5, "SET owner rollout-4711", okReply)
	after.addCommand("read", 10, 15, "GET owner", encodeBulk("rollout-4711"))
	s.requireEdges(t, "write -> read two_hops guess", "write -> read write_read guess")
}
