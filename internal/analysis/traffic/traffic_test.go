package traffic

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol/redis"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// The addresses are in a range reserved for documentation. No test connects to them.
const (
	clientHost, storeAddress = "192.0.2.1", "192.0.2.9:6379"
	storeSocket              = 3
)

func addClient(log *eventtest.Log, name string) *eventtest.Process {
	return log.AddScript(name, clientHost).ConnectSocket(storeSocket, fmt.Sprint(clientHost, ":", 40000+len(log.ListProcesses())), storeAddress)
}

func encodeCommand(arguments ...string) string {
	encoded := fmt.Sprintf("*%d\r\n", len(arguments))
	for _, argument := range arguments {
		encoded += fmt.Sprintf("$%d\r\n%s\r\n", len(argument), argument)
	}
	return encoded
}

func addCommand(client *eventtest.Process, reply string, arguments ...string) {
	client.SendPayload(storeSocket, encodeCommand(arguments...)).ReceivePayload(storeSocket, reply+"\r\n")
}

// describeRequests returns describe's nonempty results for the requests of all processes.
func describeRequests(t *testing.T, log event.Log, services []Service, describe func(*Request) string) (descriptions []string) {
	t.Helper()
	resolver := NewResolver(access.NewSource(log), services)
	for index := range log.ListProcesses() {
		if err := resolver.ReadRequests(t.Context(), index, Handler{OnRequest: func(request *Request) {
			if description := describe(request); description != "" {
				descriptions = append(descriptions, description)
			}
		}}); err != nil {
			t.Fatal(err)
		}
	}
	return descriptions
}

// describeOperations has the actor, as PROCESS.THREAD, and the operations.
func describeOperations(request *Request) string {
	description := fmt.Sprintf("%d.%d", request.GetActor().Process, request.GetActor().Thread)
	for _, operation := range request.Operations {
		description += " " + operation.String()
	}
	if request.IsOpaque || request.HasUnknownEffects {
		description += " ?"
	}
	return description
}

func requireEqual(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("requests:\n%s\nexpected:\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func TestThreadsAndChildrenAreSeparateActors(t *testing.T) {
	log := eventtest.NewLog()
	parent := addClient(log, "pool")
	parent.SetThread(1).SendPayload(storeSocket, encodeCommand("SET", "k", "a")).ReceivePayload(storeSocket, "+OK\r\n")
	parent.SetThread(2).SendPayload(storeSocket, encodeCommand("SET", "k", "b")).ReceivePayload(storeSocket, "+OK\r\n")
	parent.OpenFile(4, "/var/state", unix.O_RDONLY)
	addCommand(parent.ForkChild(), "$1\r\nb", "GET", "k")
	requireEqual(t, describeRequests(t, log, nil, describeOperations), `0.1 write k "a"`, `0.2 write k "b"`, "0.2 read /var/state exists", `1.0 read k "b"`)
}

func TestReplyThatAChildReadsBelongsToTheSender(t *testing.T) {
	log := eventtest.NewLog()
	addClient(log, "shell").SendPayload(storeSocket, encodeCommand("GET", "k")).ForkChild().ReceivePayload(storeSocket, "$1\r\nv\r\n")
	requireEqual(t, describeRequests(t, log, nil, func(request *Request) string {
		return fmt.Sprint(describeOperations(request), " ", request.GetReplyAccess())
	}), `0.0 read k "v" 0`)
}

func TestDaemonIsDecodedAgainAfterAGap(t *testing.T) {
	log := eventtest.NewLog()
	daemon := addClient(log, "daemon")
	addCommand(daemon, "+OK", "SET", "k", "a")
	daemon.SendPayload(storeSocket, encodeCommand("SET", "k", "b")).AddGap(event.GapOverflow, 100).ReceivePayload(storeSocket, "+OK\r\n")
	addCommand(daemon, "$1\r\nc", "GET", "k")
	requireEqual(t, describeRequests(t, log, nil, describeOperations), `0.0 write k "a"`, `0.0 write k "b"`, "0.0 ?", `0.0 read k "c"`)
}

func TestScriptThatAnotherProcessLoadedIsDecoded(t *testing.T) {
	const script = "return redis.call('SET', ARGV[1], 1)"
	log, hash := eventtest.NewLog(), redis.HashScript([]byte(script))
	caller := addClient(log, "caller")
	addCommand(caller, "+OK", "EVALSHA", hash, "0", "k")
	addCommand(caller, "+OK", "EVALSHA", strings.Repeat("0", len(hash)), "0", "k")
	header, text, _ := strings.Cut(encodeCommand("SCRIPT", "LOAD", script), script)
	addClient(log, "loader").SendPayload(storeSocket, header).SendPayload(storeSocket, script).SendPayload(storeSocket, text)
	requireEqual(t, describeRequests(t, log, nil, describeOperations), `0.0 write k "1"`, "0.0 ?", "1.0")
}

func TestChannelsFollowHostsAndServices(t *testing.T) {
	log := eventtest.NewLog()
	for index, client := range [][2]string{{"192.0.2.1", "127.0.0.1:6379"}, {"192.0.2.2", "127.0.0.1:6379"}, {"192.0.2.1", storeAddress}, {"192.0.2.2", "192.0.2.10:6379"}} {
		addCommand(log.AddScript(fmt.Sprint("client", index), client[0]).ConnectSocket(storeSocket, client[0]+":40000", client[1]), "+PONG", "PING")
	}
	parseAddress := func(text string) descriptor.Address { return descriptor.ParseAddress(eventtest.EncodeAddress(text)) }
	services := []Service{{Name: "store", Addresses: []descriptor.Address{parseAddress(storeAddress), parseAddress("192.0.2.10:6379")}}}
	ids := describeRequests(t, log, services, func(request *Request) string { return fmt.Sprint(request.Connection.Channel.ID) })
	if len(ids) != 4 || ids[0] == ids[1] || ids[1] == ids[2] || ids[2] != ids[3] {
		t.Errorf("the channels are %v, expected one for each host's loopback and one for the service", ids)
	}
}

func TestLockEndsWithItsDescriptor(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("job", clientHost).OpenFile(4, "/var/lock", unix.O_RDONLY).LockFile(4, unix.LOCK_EX).CloseDescriptor(4)
	requireEqual(t, describeRequests(t, log, nil, describeOperations), "0.0 read /var/lock exists", "0.0 lock lock:/var/lock exists", "0.0 unlock lock:/var/lock absent")
}
