package causal_test

import "testing"

func (s *scenario) addNetconfClient(name string) client {
	added := s.addClient(name, "10.0.0.1", "10.0.0.200:830")
	added.ReceivePayload(storeSocket, "<hello/>]]>]]>")
	added.SendPayload(storeSocket, "<hello/>]]>]]>")
	return added
}

func (c client) addCall(name string, start, end int, call, reply string) {
	c.addExchange(name, start, end, "<rpc>"+call+"</rpc>]]>]]>", "<rpc-reply>"+reply+"</rpc-reply>]]>]]>")
}

func TestDelayedCommitIsNoSourceIfAnotherSessionCommitted(t *testing.T) {
	const read = "<get-config><source><running/></source></get-config>"
	s := newScenario()
	editor, other, audit := s.addNetconfClient("editor"), s.addNetconfClient("other"), s.addNetconfClient("audit")
	audit.addCall("", 1, 5, read, "<data><port><mtu>1500</mtu></port></data>")
	editor.addCall("", 10, 15, "<edit-config><target><candidate/></target><config><port><mtu>9000</mtu></port></config></edit-config>", "<ok/>")
	editor.addCall("delayed", 20, 90, "<commit/>", "<ok/>")
	other.addCall("commit", 30, 35, "<commit/>", "<ok/>")
	audit.addCall("read", 40, 45, read, "<data><port><mtu>9000</mtu></port></data>")
	s.requireNoConfidentEdge(t, "delayed", "read")
	s.requireEdgesInclude(t, "commit -> read write_read likely")
}
