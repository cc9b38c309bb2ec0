package live

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
)

// dialog builds the log of a client that sends one request each second.
type dialog struct {
	log          *eventtest.Log
	client       *eventtest.Process
	milliseconds int
	isUndecided  bool // set by requireDecision
}

func newDialog() *dialog {
	log := eventtest.NewLog()
	return &dialog{log: log, client: addClient(log, "client")}
}

func (d *dialog) addExchange(exchange sqltest.Exchange) {
	d.milliseconds += 1000
	addTimedExchange(d.client, exchange, d.milliseconds, d.milliseconds+1)
}

// addMessages takes requests and replies in turn.
func (d *dialog) addMessages(messages ...string) {
	for index := 0; index < len(messages); index += 2 {
		d.addExchange(sqltest.Exchange{Sent: []byte(messages[index]), Reply: []byte(messages[index+1])})
	}
}

// loseReply sends a request, receives partialReply and then errno, and reconnects.
func (d *dialog) loseReply(sent, partialReply string, errno syscall.Errno) {
	d.milliseconds += 1000
	start := 1000*time.Second + time.Duration(d.milliseconds)*time.Millisecond
	d.client.SendPayload(socketDescriptor, sent).SetInterval(start, start+1)
	if partialReply != "" {
		d.client.ReceivePayload(socketDescriptor, partialReply).SetInterval(start+2, start+3)
	}
	d.client.ReceivePayload(socketDescriptor, "").SetErrno(errno).SetInterval(start+4, start+500*time.Millisecond)
	d.client.CloseDescriptor(socketDescriptor).ConnectSocket(socketDescriptor, fmt.Sprint("192.0.2.1:", d.milliseconds), recordedPeer)
}

// The decisions that requireDecision tells apart.
const withheld, confirmed, unconfirmed = "withheld", "confirmed", "unconfirmed"

// requireDecision requires that the log, which has one write with an unknown outcome, is reproduced.
func (d *dialog) requireDecision(t *testing.T, scratch, expected string) {
	t.Helper()
	standIn, err := Prepare(t.Context(), newOptions(t, d.log, scratch))
	requireNoError(t, err)
	if divergence, _ := finishStandIn(t, standIn); divergence != nil {
		t.Fatalf("divergence %+v, expected none", divergence)
	}
	d.isUndecided = len(standIn.ListUndecidedWrites()) > 0
	actual := confirmed
	withheldWrites, unconfirmedWrites := standIn.ListUnknownWrites()
	if len(withheldWrites) > 0 {
		actual = withheld
	} else if len(unconfirmedWrites) > 0 {
		actual = unconfirmed
	}
	if actual != expected {
		t.Errorf("the write is %s, expected %s", actual, expected)
	}
}

func TestUnknownRedisWriteFollowsLaterReplies(t *testing.T) {
	t.Parallel()
	scratch := startRedis(t)
	for _, test := range []struct {
		lost, next, nextReply, query, expected, decision string
	}{
		{"SET mtu 9000", "GET mtu", "$-1", "EXISTS mtu", "0", withheld},
		{"SET mtu 9000", "GET mtu", encodeBulk("9000"), "GET mtu", "9000", confirmed},
		{"SET mtu 9000", "GET other", "$-1", "GET mtu", "9000", unconfirmed},
		{"SET vlan 8", "GET vlan", encodeBulk("7"), "GET vlan", "7", withheld},
		{"SET vlan 8", "EXISTS vlan", ":1", "GET vlan", "8", unconfirmed},
		{"SET lock a NX EX 600", "SET lock b NX EX 600", "+OK", "GET lock", "b", withheld},
		{"INCR vlan", "GET vlan", encodeBulk("7"), "GET vlan", "7", withheld},
		{"INCR vlan", "GET vlan", encodeBulk("8"), "GET vlan", "8", unconfirmed},
		{"RPUSH jobs b", "LLEN jobs", ":1", "LLEN jobs", "1", withheld},
		{"RPUSH jobs b", "RPUSH jobs b", ":2", "LLEN jobs", "2", withheld},
		{"RPUSH jobs b", "RPUSH jobs b", ":3", "LLEN jobs", "3", unconfirmed},
		{"LPOP jobs", "LLEN jobs", ":1", "LLEN jobs", "1", withheld},
		{"HSET port mtu 9000", "HGETALL port", "*0", "EXISTS port", "0", withheld},
		{"SADD tags a", "SADD tags a", ":1", "SCARD tags", "1", withheld},
		{"EXPIRE vlan 600", "TTL vlan", ":-1", "TTL vlan", "-1", withheld},
	} {
		for _, errno := range []syscall.Errno{syscall.ECONNRESET, syscall.EAGAIN} {
			t.Run(fmt.Sprint(test, errno), func(t *testing.T) {
				scratch.runCommand(t, "FLUSHALL")
				scratch.runCommand(t, "SET vlan 7")
				client := newDialog()
				client.addMessages(encodeCommand("RPUSH jobs a"), ":1\r\n")
				client.loseReply(encodeCommand(test.lost), "", errno)
				client.addMessages(encodeCommand(test.next), test.nextReply+"\r\n")
				client.requireDecision(t, string(scratch), test.decision)
				if expected := test.next == "GET other" || test.next == "EXISTS vlan"; client.isUndecided != expected {
					t.Errorf("isUndecided is %v, expected %v", client.isUndecided, expected)
				}
				if actual := scratch.runCommand(t, test.query); actual != test.expected {
					t.Errorf("%s returns %q, expected %q", test.query, actual, test.expected)
				}
			})
		}
	}
}

func TestTimedOutWriteThatTakesEffectLateIsForwarded(t *testing.T) {
	t.Parallel()
	scratch := startRedis(t)
	for _, between := range [][]string{{encodeCommand("GET mtu"), "$-1\r\n"}, {encodeCommand("SETNX mtu 1500"), ":1\r\n"}} {
		scratch.runCommand(t, "FLUSHALL")
		client := newDialog()
		client.loseReply(encodeCommand("SET mtu 9000"), "", syscall.EAGAIN)
		client.addMessages(append(between, encodeCommand("GET mtu"), encodeBulk("9000")+"\r\n")...)
		requireVerdict(t, client.log, string(scratch), true)
	}
}

func TestUnknownHTTPWriteFollowsLaterReplies(t *testing.T) {
	t.Parallel()
	const read, gatewayError = "GET /mtu HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"
	for _, test := range []struct{ method, reply, laterValue, decision string }{
		{"PUT", "", "1500", withheld}, {"PUT", "", "9000", confirmed}, {"PUT", gatewayError, "1500", withheld},
		{"PUT", gatewayError, "9000", confirmed},
		{"POST", "", "1500", withheld}, {"POST", "", "9000", unconfirmed}, {"PATCH", "", "1500", withheld},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			var stored atomic.Value
			stored.Store("1500")
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if body, _ := io.ReadAll(request.Body); len(body) > 0 {
					stored.Store(string(body))
				}
				fmt.Fprint(response, stored.Load())
			}))
			defer server.Close()
			client, write := newDialog(), test.method+" /mtu HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\n9000"
			if test.reply == "" {
				client.loseReply(write, "", syscall.ECONNRESET)
			} else {
				client.addMessages(write, test.reply)
			}
			client.addMessages(read, formatResponse("", test.laterValue))
			client.requireDecision(t, server.Listener.Addr().String(), test.decision)
			if stored.Load() != test.laterValue {
				t.Errorf("the scratch service has %s, expected %s", stored.Load(), test.laterValue)
			}
		})
	}
}

// formatConsoleReply is the output of a console with one setting. It echoes each line.
func formatConsoleReply(line, mtu, prompt string) string {
	if strings.HasPrefix(line, "show") {
		line += "\r\ninterface GigabitEthernet0/1\r\n description uplink"
		if mtu != "" {
			line += "\r\n mtu " + mtu
		}
	}
	return line + "\r\n" + prompt
}

func TestUnknownConsoleCommandFollowsLaterOutput(t *testing.T) {
	t.Parallel()
	type console struct {
		setup   []string
		write   string
		prompts map[string]string // by the preceding line; "" has the greeting
	}
	const show = "show running-config"
	device := console{[]string{"configure terminal", "interface GigabitEthernet0/1"}, "mtu 9000", map[string]string{
		"": "core#", show: "core#", "configure terminal": "core(config)#",
		"interface GigabitEthernet0/1": "core(config-if)#", "mtu 9000": "core(config-if)#"}}
	undecoded := console{write: "set mtu 9000", prompts: map[string]string{"": "ready\n", show: "ok\n", "set mtu 9000": "ok\n"}}
	relative := console{[]string{show}, "add 9000", map[string]string{"": "ready\n", show: "ok\n", "add 9000": "ok\n"}}
	for name, test := range map[string]struct {
		console
		echo, initialMTU, laterMTU, decision string
	}{
		"device omits the setting":   {device, "", "", "", withheld},
		"device has the old value":   {device, "", "1500", "1500", withheld},
		"device echoes the command":  {device, "mtu 9000\r\n", "1500", "1500", withheld},
		"device has the new value":   {device, "", "1500", "9000", confirmed},
		"console has the old value":  {undecoded, "", "1500", "1500", withheld},
		"console echoes the command": {undecoded, "set mtu 9000\r\n", "1500", "1500", withheld},
		"console has the new value":  {undecoded, "", "1500", "9000", unconfirmed},
		"output is unchanged":        {relative, "", "1500", "1500", withheld},
		"output has changed":         {relative, "", "1500", "9000", unconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			var session sync.Mutex // the console serves one connection at a time
			mtu := test.initialMTU
			scratch := startServer(t, func(connection net.Conn) {
				session.Lock()
				defer session.Unlock()
				_, _ = io.WriteString(connection, test.prompts[""])
				for lines := bufio.NewScanner(connection); lines.Scan(); {
					if lines.Text() == test.write {
						mtu = "9000"
					}
					_, _ = io.WriteString(connection, formatConsoleReply(lines.Text(), mtu, test.prompts[lines.Text()]))
				}
			})
			client := newDialog()
			client.client.ReceivePayload(socketDescriptor, test.prompts[""])
			for _, line := range test.setup {
				client.addMessages(line+"\n", formatConsoleReply(line, test.initialMTU, test.prompts[line]))
			}
			client.loseReply(test.write+"\n", test.echo, syscall.ECONNRESET)
			client.client.ReceivePayload(socketDescriptor, test.prompts[""])
			client.addMessages(show+"\n", formatConsoleReply(show, test.laterMTU, test.prompts[show]))
			client.requireDecision(t, scratch, test.decision)
			session.Lock()
			defer session.Unlock()
			if mtu != test.laterMTU {
				t.Errorf("the scratch console has the MTU %q, expected %q", mtu, test.laterMTU)
			}
		})
	}
}

func TestUnknownSQLWriteFollowsLaterReplies(t *testing.T) {
	const update, insert = "UPDATE ports SET vlan = vlan + 5 WHERE id = 1", "INSERT INTO ports VALUES (3, 3)"
	const sum, row = "SELECT sum(vlan) FROM ports", "SELECT vlan FROM ports WHERE id = 1"
	for _, protocolName := range []string{sqltest.PostgreSQL, sqltest.MySQL} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			server := sqltest.StartServer(t, protocolName)
			administrator := server.Connect(t)
			for _, test := range []struct {
				earlier    []string
				lost, next string
			}{
				{nil, update, row}, {nil, update, sum}, {nil, insert, insert}, {nil, "DELETE FROM ports WHERE id = 1", row},
				{[]string{"BEGIN", update}, "COMMIT", row}, {[]string{"BEGIN", insert}, "COMMIT", insert},
			} {
				for _, isExecuted := range []bool{false, true} {
					administrator.RequireStatement(resetPorts)
					client, first, second := newDialog(), server.Connect(t), server.Connect(t)
					client.addExchange(first.Handshake)
					for _, text := range test.earlier {
						client.addExchange(first.RequireStatement(text))
					}
					if isExecuted {
						first.RequireStatement(test.lost)
					}
					first.RequireStatement("ROLLBACK")
					client.loseReply(string(server.Protocol.Trials.EncodeStatement(test.lost)), "", syscall.ECONNRESET)
					client.addExchange(second.Handshake)
					second.SendStatement(test.next)
					client.addExchange(second.ReadReply())
					expected := administrator.RequireStatement(sum).Summary
					administrator.RequireStatement(resetPorts)
					requireVerdict(t, client.log, server.Address, true)
					if actual := administrator.RequireStatement(sum).Summary; actual != expected {
						t.Errorf("%+v with isExecuted = %v: %s, expected %s", test, isExecuted, actual, expected)
					}
				}
			}
		})
	}
}
