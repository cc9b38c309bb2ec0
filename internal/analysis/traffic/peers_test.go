package traffic

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func describePeerRequest(request *Request) string {
	return request.Connection.Channel.Name + " " + request.GetSummary()
}

func TestJumpHostIsTheDestinationOfItsCommand(t *testing.T) {
	for command, expected := range map[string]string{
		"ssh east -q -W router:22":                "east",
		"ssh -W router:22 admin@east -p 22":       "east",
		"ssh -qW router:22 -p2222 east":           "east:2222",
		"ssh -o Port=2222 -l a east -W router:22": "east:2222",
		"sshpass -p secret ssh -W router:22 east": "east",
		"ssh -J outer -W router:22 east":          "east@outer",
	} {
		if target, relay := describeRelay(strings.Fields(command)); target != "router:22" || relay != expected {
			t.Errorf("%s reaches %s through %s, expected router:22 through %s", command, target, relay, expected)
		}
	}
}

func TestConcurrentRelaysEachHaveATunnel(t *testing.T) {
	log := eventtest.NewLog()
	client := log.AddScript("client", clientHost)
	for _, first := range []int{10, 20} {
		client.CreatePipe(first, first+1).CreatePipe(first+2, first+3).ForkChild().ExecProgram("nc", fmt.Sprint("router", first), "22")
	}
	client.WritePayload(11, "SSH-2.0-a\r\n").WritePayload(21, "SSH-2.0-a\r\n").ReadPayload(12, "SSH-2.0-b\r\n").ReadPayload(22, "SSH-2.0-b\r\n")
	if tunnels, err := NewSSHSource(access.NewSource(log)).listPipeTunnels(t.Context(), 0); err != nil || len(tunnels) != 2 {
		t.Errorf("found %d tunnels with the error %v, expected 2", len(tunnels), err)
	}
}

func TestLinkLocalAddressIsOnePeerOnEachLink(t *testing.T) {
	log := eventtest.NewLog()
	for _, zone := range []uint32{2, 3} {
		address := binary.LittleEndian.AppendUint32(eventtest.EncodeAddress("[fe80::1]:6379")[:24], zone)
		client := log.AddScript(fmt.Sprint("client", zone), clientHost).OpenSocket(storeSocket, unix.AF_INET6, unix.SOCK_STREAM)
		addCommand(client.EnterAccess(unix.SYS_CONNECT, eventtest.NewBuffers(event.RolePeerAddress, address), storeSocket).ExitAccess(0, nil), "+PONG", "PING")
	}
	requireEqual(t, describeRequests(t, log, nil, func(request *Request) string { return request.Connection.Channel.Name }), "[fe80::1%2]:6379", "[fe80::1%3]:6379")
}

const clientHelloRecord = "\x16\x03\x01\x00\x01\x01"

// addHookedExchange adds a request and its reply in the TLS session of storeSocket.
func addHookedExchange(client *eventtest.Process, request, reply string) {
	const ciphertext = "\x17\x03\x03\x00\x01x"
	client.SendPayload(storeSocket, ciphertext).AddInput(event.CallTLSWrite, 1, eventtest.NewBuffers(event.RolePayload, request), 0x1000, storeSocket)
	client.ReceivePayload(storeSocket, ciphertext).AddInput(event.CallTLSRead, 1, eventtest.NewBuffers(event.RolePayload, reply), 0x1000, storeSocket)
}

func TestPlaintextAfterSTARTTLSIsDecoded(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client").SendPayload(storeSocket, "STARTTLS\r\n").ReceivePayload(storeSocket, "220 ready\r\n")
	addHookedExchange(client.SendPayload(storeSocket, clientHelloRecord), "NOOP\r\n", "250 ok\r\n")
	requireEqual(t, describeRequests(t, log, nil, func(request *Request) string { return string(request.Send.Bytes) }), "STARTTLS\r\n", "NOOP\r\n")
}

func TestTunnelThroughAnEncryptedProxyIsDecoded(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client").SendPayload(storeSocket, clientHelloRecord)
	addHookedExchange(client, "CONNECT db:6379 HTTP/1.1\r\nHost: db\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n")
	addHookedExchange(client, encodeCommand("DEL", "mtu"), ":1\r\n")
	requireEqual(t, describeRequests(t, log, nil, describePeerRequest), "db:6379@"+storeAddress+" DEL mtu -> 1")
}

func TestReplyBeforeTheExitOfItsSendKeepsItsRequest(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	for _, key := range []string{"a", "b"} {
		send := client.EnterAccess(unix.SYS_SENDTO, eventtest.NewBuffers(event.RolePayload, "show "+key+"\n"), storeSocket, 1, 7).GetLastAccess()
		client.SetThread(1).ReceivePayload(storeSocket, "value "+key+"\n")
		client.SetThread(0).AppendEvent(event.Event{Kind: event.KindExit, Call: unix.SYS_SENDTO, Access: send, Result: 7})
	}
	describeExchange := func(request *Request) string { return string(request.Send.Bytes) + string(request.Reply.Bytes) }
	requireEqual(t, describeRequests(t, log, nil, describeExchange), "show a\nvalue a\n", "show b\nvalue b\n")
}

func TestDeviceBehindANestedLoginHasItsOwnKeys(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client").ReceivePayload(storeSocket, "ops@core> ")
	const query = "show configuration system"
	for _, exchange := range [][2]string{{query, "core"}, {"ssh edge", "edge"}, {query, "edge"}, {"exit", "core"}, {query, "core"}} {
		client.SendPayload(storeSocket, exchange[0]+"\n").ReceivePayload(storeSocket, exchange[0]+"\r\nops@"+exchange[1]+"> ")
	}
	var keys []string
	describeRequests(t, log, nil, func(request *Request) string {
		if string(request.Send.Bytes) == query+"\n" {
			keys = append(keys, strings.TrimSpace(string(request.Operations[0].Key)))
		}
		return ""
	})
	requireEqual(t, keys, "system", "edge: system", "system")
}

func TestPassedSocketKeepsItsServerIfClientsReceiveOutOfOrder(t *testing.T) {
	log := eventtest.NewLog()
	broker := log.AddScript("broker", clientHost).ListenSocket(3, "@broker")
	rights := eventtest.NewBuffers(event.RolePayload, "x").Append(event.RoleControl, unix.UnixRights(5))
	var clients []*eventtest.Process
	for index, name := range []string{"a", "b"} {
		clients = append(clients, log.AddScript(name, clientHost).ConnectSocket(4, "@"+name, "@broker"))
		broker.AcceptConnection(3, 4, "@broker", "@"+name).ConnectSocket(5, clientHost+":5000", fmt.Sprintf("10.0.1.%d:6379", index+1))
		broker.EnterAccess(unix.SYS_SENDMSG, rights, 4).ExitAccess(1, nil).CloseDescriptor(4).CloseDescriptor(5)
	}
	status, _ := binary.Append(nil, binary.LittleEndian, unix.Stat_t{Mode: unix.S_IFSOCK}) // the type has a fixed size
	for _, client := range []*eventtest.Process{clients[1], clients[0]} {
		client.EnterAccess(unix.SYS_RECVMSG, nil, 4).ExitAccess(1, rights.Append(event.RoleFileStatus, status))
		client.SendPayload(5, encodeCommand("DEL", client.Name)).ReceivePayload(5, ":1\r\n")
	}
	requireEqual(t, describeRequests(t, log, nil, func(request *Request) string {
		if request.IsOpaque {
			return ""
		}
		return describePeerRequest(request)
	}), "10.0.1.1:6379 DEL a -> 1", "10.0.1.2:6379 DEL b -> 1")
}

func TestRepliesOfAnAnnouncedServerAreNoRequests(t *testing.T) {
	for name, test := range map[string]struct{ port, registry, client string }{
		"ephemeral port": {":0", "10.0.1.1:7001", "10.0.1.2:40000"},
		"fixed port":     {":7000", "10.0.1.1:7001", "10.0.1.2:40000"},
		"shared port":    {":7000", "10.0.1.1:7000", "10.0.1.2:7000"},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			server := log.AddScript("server", clientHost).BindDatagramSocket(3, clientHost+test.port).SendDatagram(3, test.registry, "hello")
			server.ReceiveDatagram(3, test.client, "question").SendDatagram(3, test.client, "reply")
			requireEqual(t, describeRequests(t, log, nil, func(request *Request) string { return string(request.Send.Bytes) }), "hello")
		})
	}
}

func TestDiscoveryFromASharedPortHasRequests(t *testing.T) {
	log := eventtest.NewLog()
	client := log.AddScript("client", clientHost).BindDatagramSocket(3, clientHost+":7000")
	client.AddInput(unix.SYS_SETSOCKOPT, 0, nil, 3, unix.SOL_SOCKET, unix.SO_BROADCAST).SendDatagram(3, "10.0.1.255:7000", "discover")
	client.ReceiveDatagram(3, "10.0.1.2:7000", "here").SendDatagram(3, "10.0.1.2:7000", "set")
	requireEqual(t, describeRequests(t, log, nil, func(request *Request) string { return string(request.Send.Bytes) }), "discover", "set")
}
