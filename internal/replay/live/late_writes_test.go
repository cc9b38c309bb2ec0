package live

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/testbed/knownissue"
)

func TestUnansweredWritePrecedesTheNextWriteOfItsProcess(t *testing.T) {
	client := newDialog()
	client.loseReply(encodeCommand("SET mtu 9000"), "", syscall.ECONNRESET)
	client.addMessages(encodeCommand("SET mtu 1500"), "+OK\r\n")
	standIn, err := Prepare(t.Context(), newOptions(t, client.log, string(startRedis(t))))
	requireNoError(t, err)
	if effects := standIn.clients[0].effects; !slices.Contains(effects[0].successors, effects[1]) {
		t.Error("the two writes are forwarded concurrently, expected the unanswered one first")
	}
}

func TestDroppedWriteIsWithheldAlthoughOthersChangeItsReader(t *testing.T) {
	t.Parallel()
	scratch := startRedis(t)
	for count, decision := range map[string]string{"7": withheld, "8": unconfirmed} {
		scratch.runCommand(t, "SET count 7")
		client := newDialog()
		client.loseReply(encodeCommand("INCR count"), "", syscall.EAGAIN)
		client.addMessages(encodeCommand("SET other "+decision), "+OK\r\n",
			encodeCommand("MGET count other"), "*2\r\n"+encodeBulk(count)+"\r\n"+encodeBulk(decision)+"\r\n")
		client.requireDecision(t, string(scratch), decision)
	}
}

func TestIDOfTheNextObjectPositionsAnUnansweredCreation(t *testing.T) {
	t.Parallel()
	const creation = "POST /vlans HTTP/1.1\r\nHost: a\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n"
	const created = "HTTP/1.1 201 Created\r\nContent-Type: application/json\r\nContent-Length: 16\r\n\r\n"
	const first, second, late = `{"id":1,"v":"a"}`, `{"id":2,"v":"c"}`, `{"id":3,"v":"b"}`
	for listed, decision := range map[string]string{"": withheld, first + "," + second: withheld, first + "," + second + "," + late: unconfirmed} {
		var mutex sync.Mutex
		var objects []string
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			if body, _ := io.ReadAll(request.Body); len(body) > 0 {
				objects = append(objects, fmt.Sprintf(`{"id":%d,%s`, len(objects)+1, body[1:]))
				response.WriteHeader(http.StatusCreated)
				fmt.Fprint(response, objects[len(objects)-1])
			} else {
				fmt.Fprint(response, "["+strings.Join(objects, ",")+"]")
			}
		}))
		t.Cleanup(server.Close)
		client := newDialog()
		client.addMessages(creation+`{"v":"a"}`, created+first)
		client.loseReply(creation+`{"v":"b"}`, "", syscall.EAGAIN)
		if client.addMessages(creation+`{"v":"c"}`, created+second); listed != "" {
			client.addMessages("GET /vlans HTTP/1.1\r\nHost: a\r\n\r\n", formatResponse("", "["+listed+"]"))
		}
		client.requireDecision(t, server.Listener.Addr().String(), decision)
	}
}

func TestDroppedAdditionToAListOfADeviceIsWithheld(t *testing.T) {
	const setting = "switchport trunk allowed vlan "
	for vlans, expected := range map[string]bool{"1,20": true, "1,20,30": false} {
		client := newDialog()
		enterInterface := func() {
			client.client.ReceivePayload(socketDescriptor, "core#")
			client.addMessages("configure terminal\n", "configure terminal\r\ncore(config)#", "interface Gi0/1\n", "interface Gi0/1\r\ncore(config-if)#")
		}
		enterInterface()
		client.loseReply(setting+"add 30\n", "", syscall.ECONNRESET)
		enterInterface()
		client.addMessages(setting+"add 20\n", setting+"add 20\r\ncore(config-if)#", "end\n", "end\r\ncore#",
			"show running-config\n", "show running-config\r\ninterface GigabitEthernet0/1\r\n "+setting+vlans+"\r\ncore#")
		standIn, err := Prepare(t.Context(), newOptions(t, client.log, "127.0.0.1:7000")) // it connects to nothing
		requireNoError(t, err)
		if actual := slices.ContainsFunc(standIn.clients[0].effects, (*effect).isWithheld); actual != expected {
			t.Errorf("with the VLANs %s, isWithheld is %v", vlans, actual)
		}
	}
}

func TestSQLWriteThatTakesEffectLateIsForwardedLate(t *testing.T) {
	const update, query = "UPDATE ports SET vlan = vlan + 5 WHERE id = 1", "SELECT id, vlan FROM ports ORDER BY id"
	for _, protocolName := range []string{sqltest.PostgreSQL, sqltest.MySQL} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			server := sqltest.StartServer(t, protocolName)
			client, first, second := newDialog(), server.Connect(t), server.Connect(t)
			first.RequireStatement(resetPorts)
			client.addExchange(first.Handshake)
			client.addExchange(first.RequireStatement(query))
			client.loseReply(string(server.Protocol.Trials.EncodeStatement(update)), "", syscall.ECONNRESET)
			client.addExchange(second.Handshake)
			client.addExchange(second.RequireStatement(query))
			first.RequireStatement(update)
			client.addExchange(second.RequireStatement(query))
			first.RequireStatement(resetPorts)
			requireVerdict(t, client.log, server.Address, true)
		})
	}
}

func TestNameOfATableDoesNotKeepACanceledBlockFromDrawingIDs(t *testing.T) {
	const text = "DO $$ BEGIN INSERT INTO clocks (drift) VALUES (1); PERFORM pg_sleep(9); END $$"
	info := statementInfo{isCanceled: true, footprints: []protocol.Operation{{Extent: protocol.ExtentComponent}}}
	block := step{effect: &effect{summary: text, statement: info, hasReply: true}, previous: &step{passState: passState{isDone: true}}}
	if !block.mayReserveIDs() {
		t.Errorf("mayReserveIDs is false for %s", text)
	}
}

func TestFirstCreationOfARunIsWithheldIfItsRetryGetsTheFirstID(t *testing.T) {
	const creation = "POST /vlans HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{}"
	client := newDialog()
	client.loseReply(creation, "", syscall.ECONNRESET)
	client.addMessages(creation, "HTTP/1.1 201 Created\r\nContent-Type: application/json\r\nContent-Length: 8\r\n\r\n"+`{"id":7}`,
		"GET /vlans HTTP/1.1\r\nHost: a\r\n\r\n", formatResponse("", `[{"id":7}]`))
	standIn, err := Prepare(t.Context(), newOptions(t, client.log, "127.0.0.1:7000")) // it connects to nothing
	if requireNoError(t, err); !standIn.clients[0].effects[0].isWithheld() {
		err = errors.New("the dropped creation is forwarded")
	}
	knownissue.ExpectFailure(t, "live-first-creation-diverges", "is forwarded", err)
}
