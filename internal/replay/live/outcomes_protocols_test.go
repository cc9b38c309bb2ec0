package live

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/gosnmp/gosnmp"

	"reprise/internal/model/event/eventtest"
)

func TestUnknownRedisTransactionFollowsLaterReplies(t *testing.T) {
	t.Parallel()
	scratch := startRedis(t)
	for reply, decision := range map[string]string{"$-1": withheld, encodeBulk("9000"): confirmed} {
		scratch.runCommand(t, "FLUSHALL")
		client := newDialog()
		client.addMessages(encodeCommand("SELECT 2"), "+OK\r\n", encodeCommand("MULTI"), "+OK\r\n",
			encodeCommand("SET mtu 9000"), "+QUEUED\r\n", encodeCommand("SET vlan 7"), "+QUEUED\r\n")
		client.loseReply(encodeCommand("EXEC"), "", syscall.ECONNRESET)
		client.addMessages(encodeCommand("SELECT 2"), "+OK\r\n", encodeCommand("GET mtu"), reply+"\r\n")
		client.requireDecision(t, string(scratch), decision)
		if vlan := scratch.runCommand(t, "-n 2 GET vlan"); (vlan == "7") != (decision == confirmed) {
			t.Errorf("vlan is %q after a transaction that is %s", vlan, decision)
		}
	}
}

func TestUnknownEtcdWriteFollowsLaterReplies(t *testing.T) {
	t.Parallel()
	formatCall := func(method, body string) string {
		return fmt.Sprintf("POST /v3/kv/%s HTTP/1.1\r\nHost: etcd\r\nContent-Length: %d\r\n\r\n%s", method, len(body), body)
	}
	const absent = `{"header":{"revision":"1"}}`
	const present = `{"header":{"revision":"2"},"kvs":[{"key":"YQ==","mod_revision":"2","version":"1","value":"Yg=="}],"count":"1"}`
	scratch := startEtcd(t)
	// The second replay diverges if the first has left the key.
	for _, test := range []struct{ reply, decision string }{{absent, withheld}, {absent, withheld}, {present, confirmed}} {
		client := newDialog()
		client.loseReply(formatCall("put", `{"key":"YQ==","value":"Yg=="}`), "", syscall.EAGAIN)
		client.addMessages(formatCall("range", `{"key":"YQ=="}`), formatResponse("", test.reply))
		client.requireDecision(t, scratch, test.decision)
	}
}

func encodeSNMP(kind gosnmp.PDUType, requestID uint32, value int) []byte {
	variable := gosnmp.SnmpPDU{Name: ".1.3.6.1.4.1.1.0", Type: gosnmp.Integer, Value: value}
	if kind == gosnmp.GetRequest {
		variable.Type, variable.Value = gosnmp.Null, nil
	}
	packet := gosnmp.SnmpPacket{Version: gosnmp.Version2c, Community: "c", PDUType: kind, RequestID: requestID}
	packet.Variables = []gosnmp.SnmpPDU{variable}
	content, _ := packet.MarshalMsg() // the variable is valid
	return content
}

func TestUnknownSNMPWriteFollowsLaterReplies(t *testing.T) {
	t.Parallel()
	write := string(encodeSNMP(gosnmp.SetRequest, 1, 9000))
	// An integer that the manager also reads may be a TestAndIncr, so the decoder states no value for it.
	for laterValue, decision := range map[int]string{1500: withheld, 9000: unconfirmed} {
		agent, err := net.ListenPacket("udp", "127.0.0.1:0")
		requireNoError(t, err)
		t.Cleanup(func() { agent.Close() })
		var stored atomic.Int64
		stored.Store(1500)
		go func() {
			for buffer := make([]byte, readBufferSize); ; {
				size, sender, err := agent.ReadFrom(buffer)
				if err != nil {
					return
				}
				requestID := uint32(2)
				if string(buffer[:size]) == write {
					stored.Store(9000)
					requestID = 1
				}
				_, _ = agent.WriteTo(encodeSNMP(gosnmp.GetResponse, requestID, int(stored.Load())), sender)
			}
		}()
		client := &dialog{log: eventtest.NewLog()}
		client.log.AddScript("client", "192.0.2.1").ConnectDatagramSocket(socketDescriptor, "192.0.2.1:40000", recordedPeer).
			SendPayload(socketDescriptor, write).SendPayload(socketDescriptor, string(encodeSNMP(gosnmp.GetRequest, 2, 0))).
			ReceivePayload(socketDescriptor, string(encodeSNMP(gosnmp.GetResponse, 2, laterValue)))
		client.requireDecision(t, agent.LocalAddr().String(), decision)
		if int(stored.Load()) != laterValue {
			t.Errorf("the scratch agent has %d, expected %d", stored.Load(), laterValue)
		}
	}
}

func TestUnknownNETCONFWriteFollowsLaterReplies(t *testing.T) {
	t.Parallel()
	const hello = `<hello xmlns="urn:ietf:params:xml:ns:netconf:base:1.0"/>]]>]]>`
	const write = "<rpc><edit-config><target><running/></target><config><port><mtu>9000</mtu></port></config></edit-config></rpc>]]>]]>"
	const read = "<rpc><get-config><source><running/></source></get-config></rpc>]]>]]>"
	const replyFormat = "<rpc-reply><data><port><mtu>%d</mtu></port></data></rpc-reply>]]>]]>"
	for laterValue, decision := range map[int64]string{1500: withheld, 9000: confirmed} {
		var stored atomic.Int64
		stored.Store(1500)
		scratch := startServer(t, func(connection net.Conn) {
			_, _ = io.WriteString(connection, hello)
			var call string
			for reader := bufio.NewReader(connection); !strings.HasSuffix(call, "</rpc>]]>]]>"); {
				element, err := reader.ReadString('>')
				if err != nil {
					return
				}
				call += element
			}
			if strings.HasSuffix(call, write) {
				stored.Store(9000)
			}
			fmt.Fprintf(connection, replyFormat, stored.Load())
		})
		client := newDialog()
		client.client.ReceivePayload(socketDescriptor, hello)
		client.loseReply(hello+write, "", syscall.ECONNRESET)
		client.client.ReceivePayload(socketDescriptor, hello)
		client.addMessages(hello+read, fmt.Sprintf(replyFormat, laterValue))
		client.requireDecision(t, scratch, decision)
		if stored.Load() != laterValue {
			t.Errorf("the scratch device has %d, expected %d", stored.Load(), laterValue)
		}
	}
}

// An agent that never answers a write closes the connection after it. A later output need not show the value at once, or at all.
func TestConsoleWriteIsKeptIfLaterOutputMayDependOnIt(t *testing.T) {
	for _, turns := range [][]string{
		{"set count 5\n", "", "add count 1\n", "", "get count\n", "6\n"},
		{"set count 5\n", "", "get count\n", "0\n", "get count\n", "5\n"},
	} {
		client := newDialog()
		for index := 0; index < len(turns); index += 2 {
			if turns[index+1] == "" {
				client.loseReply(turns[index], "", syscall.ECONNRESET)
			} else {
				client.addMessages(turns[index], turns[index+1])
			}
		}
		standIn, err := Prepare(t.Context(), newOptions(t, client.log, "127.0.0.1:7000")) // it connects to nothing
		requireNoError(t, err)
		if standIn.clients[0].effects[0].isWithheld() {
			t.Errorf("the first write of %q is withheld, expected it to be forwarded", turns)
		}
	}
}
