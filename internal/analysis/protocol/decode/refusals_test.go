package decode

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gosnmp/gosnmp"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
	"reprise/internal/analysis/protocol/netconf"
	"reprise/internal/analysis/protocol/opaque"
)

// newDialog returns transfers that alternate, starting with a send.
func newDialog(selected *protocol.Protocol, messages ...string) capture {
	input := capture{options: Options{Protocol: selected}}
	for index, message := range messages {
		input.transfers = append(input.transfers, transfer{index%2 == 0, []byte(message)})
	}
	return input
}

// requireDecoded also sees the possible operations of each request.
func requireDecoded(t *testing.T, input capture, expected ...string) {
	t.Helper()
	var actual string
	connection := NewConnection(input.options, func(request *protocol.Request) {
		actual += formatRequest(request)
		for _, operation := range request.PossibleOperations {
			actual += fmt.Sprintf("    possibly %s\n", &operation)
		}
	})
	for index, next := range input.transfers {
		addTransfer(connection, next, index+1)
	}
	connection.Close()
	for _, text := range expected {
		if !strings.Contains(actual, text) {
			t.Errorf("expected %q in:\n%s", text, actual)
		}
	}
}

func TestRefusedRequestsToDevicesFailAndAreOrdered(t *testing.T) {
	const refusal, stateRead = "<rpc-reply><rpc-error><error-tag>access-denied</error-tag></rpc-error></rpc-reply>]]>]]>", "possibly read server:state"
	const edit = "<rpc><edit-config><target><candidate/></target><config><port><mtu>9000</mtu><speed>10</speed></port></config></edit-config></rpc>]]>]]>"
	requireDecoded(t, newDialog(&netconf.Protocol, "<rpc><get-interface-information/></rpc>]]>]]>", refusal), "failed: get-interface", stateRead)
	requireDecoded(t, newDialog(&netconf.Protocol, edit, refusal), "failed: edit-config", "possibly write candidate:port/mtu uncertain", "possibly write candidate:port/speed uncertain")
	requireDecoded(t, newDialog(&netconf.Protocol, edit, "<rpc-reply><ok/></rpc-reply>]]>]]>", "<rpc><commit><confirmed/></commit></rpc>]]>]]>", refusal),
		"failed: commit", "read running:port/mtu rejected")
	requireDecoded(t, capture{Options{IsDatagram: true}, []transfer{
		newSNMPTransfer(t, gosnmp.SetRequest, gosnmp.NoError, ".1.3.1", 7), newSNMPTransfer(t, gosnmp.GetResponse, gosnmp.NoCreation, ".1.3.1", 7),
	}}, "failed: SetRequest", stateRead)
}

func TestDialogOnAnExecChannelHasTurns(t *testing.T) {
	requireDecoded(t, newDialog(&device.ExecProtocol, "sh\ncat vlan\n", "v10\n", "cat vlan\n", "v20\n"), "1-1 2-2 acknowledged opaque", "3-3 4-4 acknowledged opaque")
}

func TestSiblingSubsectionHasItsOwnKeys(t *testing.T) {
	requireDecoded(t, newDialog(&device.Protocol, "", "r1(config)#", "policy-map WAN\n", "policy-map WAN\r\nr1(config-pmap)#", "class VOICE\n", "class VOICE\r\nr1(config-pmap-c)#",
		"class BULK\n", "class BULK\r\nr1(config-pmap-c)#", "bandwidth 900\n", "bandwidth 900\r\nr1(config-pmap-c)#",
		"police 8000\n", "police 8000\r\nr1(config-pmap-c-police)#", "class WEB\n", "class WEB\r\nr1(config-pmap-c)#", "bandwidth 5\n", "bandwidth 5\r\nr1(config-pmap-c)#"),
		`policy-map WAN class BULK bandwidth "900"`, `policy-map WAN class WEB bandwidth "5"`)
}

func TestModifiedCandidateHasNoLockHolder(t *testing.T) {
	for sessionID, expected := range map[string]string{"0": "read lock:candidate rejected=locked", "7": "read lock:candidate exists rejected=locked"} {
		requireDecoded(t, newDialog(&netconf.Protocol, "<rpc><lock><target><candidate/></target></lock></rpc>]]>]]>",
			"<rpc-reply><rpc-error><error-tag>lock-denied</error-tag><error-info><session-id>"+sessionID+"</session-id></error-info></rpc-error></rpc-reply>]]>]]>"), expected)
	}
}

func TestEchoBeforeATimeoutIsNoReply(t *testing.T) {
	for reply, expected := range map[string]string{"upgrade\r\n": "1-1 2-2 unknown", "upgrade\r\ndone\r\n": "1-1 2-2 acknowledged"} {
		var actual string
		connection := NewConnection(Options{Protocol: &opaque.Protocol}, func(request *protocol.Request) { actual += formatRequest(request) })
		addTransfer(connection, transfer{true, []byte("upgrade\n")}, 1)
		addTransfer(connection, transfer{false, []byte(reply)}, 2)
		connection.MarkTimeout()
		addTransfer(connection, transfer{true, []byte("quit\n")}, 3)
		if connection.Close(); !strings.HasPrefix(actual, expected) {
			t.Errorf("expected %q at the start of:\n%s", expected, actual)
		}
	}
}

func TestEchoIsNoReplyWhileTheProtocolIsUndetected(t *testing.T) {
	var actual string
	connection := NewConnection(Options{}, func(request *protocol.Request) { actual += formatRequest(request) })
	for index, next := range newDialog(nil, "", "<core1>", "upgrade\n", "upgrade\n", "quit\n", "quit\n").transfers {
		if addTransfer(connection, next, index); index == 3 {
			connection.MarkTimeout()
		}
	}
	if connection.Close(); !strings.Contains(actual, "2-2 3-3 unknown") {
		t.Errorf("expected an unknown outcome of the upgrade in:\n%s", actual)
	}
}

func TestCloseReleasesADeviceLockAfterAnUnansweredRequest(t *testing.T) {
	var actual string
	input := newDialog(&netconf.Protocol, "<rpc><lock><target><running/></target></lock></rpc>]]>]]>", "<rpc-reply><ok/></rpc-reply>]]>]]>", "<rpc><get/></rpc>]]>]]>")
	connection := NewConnection(input.options, func(request *protocol.Request) { actual += formatRequest(request) })
	for index, next := range input.transfers {
		addTransfer(connection, next, index+1)
	}
	connection.Disconnect(protocol.Tag{Access: 4})
	const expected = "get -> (no reply)\n4-4 0-0 unknown: (connection closed)\n    unlock lock:running\n"
	if connection.Close(); !strings.HasSuffix(actual, expected) {
		t.Errorf("expected %q at the end of:\n%s", expected, actual)
	}
}

func TestUnansweredShowCommandIsOrdered(t *testing.T) {
	requireDecoded(t, newDialog(&device.Protocol, "", "r1#", "show interfaces Gi0/1\n"), "(no reply)\n    read server:state")
}

func TestEntryWithACompoundKeyIsUncertain(t *testing.T) {
	const edit = "<rpc><edit-config><target><running/></target><config><protocol><type>static</type><name>red</name><mtu>9</mtu></protocol></config></edit-config></rpc>]]>]]>"
	requireDecoded(t, newDialog(&netconf.Protocol, edit, "<rpc-reply><ok/></rpc-reply>]]>]]>"), "write running:protocol/mtu* uncertain")
}

func TestOverridingLoadReplacesTheCandidate(t *testing.T) {
	const load = `<rpc><load-configuration action="override"><configuration><system><mtu>9</mtu></system></configuration></load-configuration></rpc>]]>]]>`
	requireDecoded(t, newDialog(&netconf.Protocol, load, "<rpc-reply><ok/></rpc-reply>]]>]]>"), "write candidate:* uncertain")
}
