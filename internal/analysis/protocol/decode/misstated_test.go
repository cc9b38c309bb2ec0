package decode

import (
	"bytes"
	"strings"
	"testing"

	"github.com/gosnmp/gosnmp"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
)

func TestRefusedJunosChangeIsNoCertainWrite(t *testing.T) {
	const set, prompt = "set interfaces ge-0/0/1 mtu 99999", "\r\n[edit]\r\nops@edge1# "
	for name, test := range map[string]struct {
		setOutput, commitOutput string
		isWritten               bool
	}{
		"accepted":        {"", "commit complete\r\n", true},
		"warning":         {"warning: the interface is absent\r\n", "commit complete\r\n", true},
		"marked value":    {"          ^\r\nValue 99999 is not within range (256..9216) at '99999'\r\n", "commit complete\r\n", false},
		"unknown message": {"Could not set the value\r\n", "commit complete\r\n", false},
		"late error":      {"", strings.Repeat("[edit interfaces]\r\n  'ge-0/0/2'\r\n    warning: the interface is absent\r\n", 10) + "error: configuration check-out failed\r\n", false},
	} {
		isWritten := false
		for _, operation := range listOperations(newCapture("<ops@edge1> ", ">configure private\n", "<configure private\r\n"+prompt,
			">"+set+"\n", "<"+set+"\r\n"+test.setOutput+prompt, ">commit\n", "<commit\r\n"+test.commitOutput+prompt), protocol.MaxBufferedSize) {
			isWritten = isWritten || operation.Kind == protocol.KindWrite && !operation.IsUncertain
		}
		if isWritten != test.isWritten {
			t.Errorf("%s: isWritten is %t, expected %t", name, isWritten, test.isWritten)
		}
	}
}

func TestCommunitySelectsTheBridgeOfAVLAN(t *testing.T) {
	for _, test := range []struct{ community, name, expectedNamespace string }{
		{"public@10", ".1.3.6.1.2.1.17.2.2.0", "vlan10"}, {"public@10", ".1.3.6.1.2.1.1.5.0", ""}, {"public@1", ".1.3.6.1.2.1.17.2.2.0", ""}, {"p@ssword", ".1.3.6.1.2.1.17.2.2.0", ""},
	} {
		packet := gosnmp.SnmpPacket{Version: gosnmp.Version2c, Community: test.community, PDUType: gosnmp.SetRequest, Variables: []gosnmp.SnmpPDU{{Name: test.name, Type: gosnmp.Integer, Value: 1}}}
		content, err := packet.MarshalMsg()
		if err != nil {
			t.Fatal(err)
		}
		if write := listOperations(capture{Options{IsDatagram: true}, []transfer{{true, content}}}, len(content))[0]; string(write.Namespace) != test.expectedNamespace {
			t.Errorf("%+v: the namespace is %q", test, write.Namespace)
		}
	}
}

func TestGETEXWritesTheTimeToLive(t *testing.T) {
	for _, command := range []string{"GETEX k PERSIST", "GETEX k EX 5"} {
		if actual := decodeCapture(newCapture(">"+command+"\r\n", "<$1\r\nv\r\n"), keepWhole); !strings.Contains(actual, "write ttl:k") {
			t.Errorf("%s has no write of the time to live:\n%s", command, actual)
		}
	}
}

func TestWriteWhoseResponseBodyTimesOutIsUnknown(t *testing.T) {
	for hasTimedOut, expected := range map[bool]protocol.Outcome{true: protocol.OutcomeUnknown, false: protocol.OutcomeAcknowledged} {
		var outcomes []protocol.Outcome
		connection := NewConnection(Options{}, func(request *protocol.Request) { outcomes = append(outcomes, request.Outcome) })
		connection.AddSent([]byte("PUT /image HTTP/1.1\r\n\r\n"), protocol.Tag{})
		if connection.AddReceived([]byte("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n10%\r\n"), protocol.Tag{}); hasTimedOut {
			connection.MarkTimeout()
		}
		if connection.Close(); len(outcomes) == 0 || outcomes[0] != expected {
			t.Errorf("with hasTimedOut %t the outcomes are %v, expected %s", hasTimedOut, outcomes, expected)
		}
	}
}

func TestFirstNETCONFCallStartsAfterTheHello(t *testing.T) {
	const hello = "<hello xmlns=\"urn:ietf:params:xml:ns:netconf:base:1.0\"/>]]>]]>\n"
	var firstAccess uint64
	connection := NewConnection(Options{}, func(request *protocol.Request) {
		if bytes.Contains(request.Send.Bytes, []byte("<get/>")) {
			firstAccess = request.Send.First.Access
		}
	})
	for index, next := range newCapture(">"+hello, "<"+hello, `><rpc message-id="1"><get/></rpc>]]>]]>`, `<<rpc-reply message-id="1"><data/></rpc-reply>]]>]]>`).transfers {
		addTransfer(connection, next, index+1)
	}
	if connection.Close(); firstAccess != 3 {
		t.Errorf("the call starts at access %d, expected 3", firstAccess)
	}
}

func TestShellCommandIsNoDeviceCommand(t *testing.T) {
	for line, expected := range map[string]bool{
		"sh deploy.sh": true, "sh -c 'echo 1 >state'": true, "sh": true, "dir / >/dev/null && reboot": true, "ping -c 1 a | tee log": true,
		"sh run": false, "sh ip int br | i up": false, "show ip bgp | include *>": false, "show platform": false, "ping 10.0.0.1": false,
	} {
		isOpaque := false
		connection := NewConnection(Options{Protocol: &device.ExecProtocol}, func(request *protocol.Request) { isOpaque = request.IsOpaque })
		connection.AddSent([]byte(line+"\n"), protocol.Tag{})
		connection.AddReceived([]byte("\n"), protocol.Tag{})
		connection.MarkEndOfStream()
		if connection.Close(); isOpaque != expected {
			t.Errorf("%q is opaque: %t, expected %t", line, isOpaque, expected)
		}
	}
}
