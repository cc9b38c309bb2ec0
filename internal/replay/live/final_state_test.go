package live

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay"
)

// requireStatus replays commands of one client, each with its start in seconds and its reply.
func requireStatus(t *testing.T, scratch scratchRedis, expected replay.Status, commands ...timedCommand) {
	t.Helper()
	log := eventtest.NewLog()
	client := addClient(log, "client")
	for _, command := range commands {
		addTimedCommand(client, command.seconds, command.text, command.reply)
	}
	if result, _, err := simulateReplay(t, newOptions(t, log, string(scratch), 0)); err != nil || result.Status != expected {
		t.Errorf("%v: status %v, divergence %+v, error %v, expected %v", commands, result.Status, result.Divergence, err, expected)
	}
}

type timedCommand struct {
	seconds     int
	text, reply string
}

func (r scratchRedis) requireOutput(t *testing.T, command, expected string) {
	t.Helper()
	if output := r.runCommand(t, command); output != expected {
		t.Errorf("%s gives %q, expected %q", command, output, expected)
	}
}

func TestRequestThatAnHTTP2ServerRefusedIsNotForwarded(t *testing.T) {
	scratch := startHTTP2Server(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			t.Errorf("the scratch service got %s %s", request.Method, request.URL)
		}
	})
	var goAway, reset bytes.Buffer
	requireNoError(t, http2.NewFramer(&goAway, nil).WriteGoAway(1, http2.ErrCodeNo, nil))
	requireNoError(t, http2.NewFramer(&reset, nil).WriteRSTStream(3, http2.ErrCodeRefusedStream))
	for _, refusal := range []string{goAway.String(), reset.String()} {
		for _, contentType := range []string{"text/plain", "application/grpc"} {
			log := newExchangeLog("", http2.ClientPreface+encodeStream(1, "", ":method", "GET", ":path", "/a"), encodeStream(1, "", ":status", "200"),
				encodeStream(3, "\x00\x00\x00\x00\x00", ":method", "POST", ":path", "/jobs.Queue/Add", "content-type", contentType), refusal)
			requireReproduced(t, newOptions(t, log, scratch, 0), 1)
		}
	}
}

func TestHeadersOfAnUnlistedHTTPMethodAreNotCompared(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "created") }))
	defer server.Close()
	for body, isReproduced := range map[string]bool{"created": true, "existed": false} {
		log := newExchangeLog("", "MKCOL /a/ HTTP/1.1\r\nHost: a\r\n\r\n", formatResponse("Date: Thu, 01 Jan 2015 00:00:00 GMT\r\n", body))
		requireVerdict(t, log, server.Listener.Addr().String(), isReproduced)
	}
}

func TestKeysThatExpiredBeforeTheLastRequestAreDeleted(t *testing.T) {
	scratch := startRedis(t)
	scratch.runCommand(t, "ACL SETUSER app on >secret ~* +@read +@write +@connection")
	for _, login := range []timedCommand{{999, "PING", "+PONG"}, {999, "AUTH app secret", "+OK"}} {
		scratch.runCommand(t, "FLUSHALL")
		requireStatus(t, scratch, replay.StatusReproduced, login, timedCommand{1000, "SET lock a EX 100", "+OK"}, timedCommand{1001, "SET lease a EX 900", "+OK"},
			timedCommand{1002, "SET kept a EX 100", "+OK"}, timedCommand{1003, "PERSIST kept", ":1"}, timedCommand{1200, "SET vlan 7", "+OK"})
		scratch.requireOutput(t, "EXISTS lock", "0")
		scratch.requireOutput(t, "EXISTS lease kept vlan", "3")
	}
}

func TestEtcdKeyWhoseLeaseEndedBeforeTheLastRequestIsDeleted(t *testing.T) {
	scratch := startEtcd(t)
	for lifetime, isKept := range map[int]bool{5: false, 500: true} {
		log := eventtest.NewLog()
		client := addClient(log, "client")
		addGatewayCall(client, 100, "lease/grant", fmt.Sprintf(`{"TTL":%d}`, lifetime), formatResponse("", fmt.Sprintf(`{"header":{"revision":"1"},"ID":"%d","TTL":"%[1]d"}`, lifetime)))
		addGatewayCall(client, 101, "kv/put", fmt.Sprintf(`{"key":"YQ==","lease":%d}`, lifetime), formatResponse("", `{"header":{"revision":"2"}}`))
		addGatewayCall(client, 200, "kv/put", `{"key":"Yg=="}`, formatResponse("", `{"header":{"revision":"4"}}`))
		requireVerdict(t, log, scratch, true)
		response, err := http.Post("http://"+scratch+"/v3/kv/range", "application/json", strings.NewReader(`{"key":"YQ=="}`))
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || bytes.Contains(body, []byte("kvs")) != isKept {
			t.Errorf("with a lease of %d s the read gives %s and error %v, expected isKept to be %v", lifetime, body, err, isKept)
		}
	}
}

func TestKeyExpiresForARestrictedUserAndAfterATransfer(t *testing.T) {
	scratch := startRedis(t)
	scratch.runCommand(t, "ACL SETUSER app on >secret ~* +@read +@write +@connection")
	const dump = "\x00\xc0\x01\x09\x00\xf6\x8a\xb6\x7a\x85\x87\x72\x4d" // of the string 1
	for _, commands := range [][]timedCommand{
		{{999, "AUTH app secret", "+OK"}, {1000, "SET lock 1 EX 100", "+OK"}},
		{{998, "SELECT 1", "+OK"}, {999, "SET lock 1 EX 100", "+OK"}, {1000, "MOVE lock 0", ":1"}, {1001, "SELECT 0", "+OK"}},
		{{1000, "RESTORE lock 100000 " + dump, "+OK"}},
		{{1000, "RESTORE lock 1100000 " + dump + " ABSTTL", "+OK"}},
	} {
		scratch.runCommand(t, "FLUSHALL")
		log := eventtest.NewLog()
		client := addClient(log, "client")
		for _, command := range append(commands, timedCommand{1050, "EXISTS lock", ":1"}, timedCommand{1150, "EXISTS lock", ":0"}) {
			addTimedArguments(client, command.seconds, strings.Split(command.text, " "), command.reply)
		}
		requireVerdict(t, log, string(scratch), true)
	}
}

func TestScriptSeesTheRecordedTimeToLive(t *testing.T) {
	scratch := startRedis(t)
	for condition, expected := range map[string]string{
		"redis.call('TTL',KEYS[1])<320": "1", "redis.call('TTL',KEYS[1])<280": "0", "redis.pcall('pttl',KEYS[1])<320000": "1", "redis.call('TTL','absent')==-2": "1",
		"redis.call('EXPIRE',KEYS[1],400,'GT')==1": "1", "redis.call('EXPIRE',KEYS[1],400,'LT')==1": "0",
	} {
		scratch.runCommand(t, "FLUSHALL")
		script := "if(" + condition + ")then(redis.call)('SADD',KEYS[2],1)end;return(1)"
		requireStatus(t, scratch, replay.StatusReproduced, timedCommand{1000, "SET lease a EX 600", "+OK"}, timedCommand{1300, "EVAL " + script + " 2 lease result", ":1"})
		scratch.requireOutput(t, "EXISTS result", expected)
	}
}

func TestScriptWithATimeToLiveIsCachedOnceAndKeepsItsArguments(t *testing.T) {
	scratch := startRedis(t)
	const command = "EVAL redis.call('TTL',KEYS[1])return(#ARGV) "
	requireStatus(t, scratch, replay.StatusReproduced, timedCommand{1000, command + "1 a", ":0"}, timedCommand{1001, command + "1 a b c", ":2"},
		timedCommand{1002, command + "2 a", "-ERR Number of keys can't be greater than number of args"})
	if memory := scratch.runCommand(t, "INFO memory"); !strings.Contains(memory, "number_of_cached_scripts:1\r") {
		t.Errorf("INFO gives %q, expected one cached script", memory)
	}
}

func TestExpiredKeysAreDeletedAfterAPauseOfWrites(t *testing.T) {
	scratch := startRedis(t)
	requireStatus(t, scratch, replay.StatusReproduced, timedCommand{1000, "SET lock a EX 100", "+OK"}, timedCommand{1001, "SET lease a EX 900", "+OK"},
		timedCommand{1200, "CLIENT PAUSE 600000 WRITE", "+OK"})
	scratch.requireOutput(t, "KEYS *", "lease")
}

func TestPauseOfAllCommandsDoesNotFailTheReplay(t *testing.T) {
	for _, pause := range []string{"CLIENT PAUSE 600000 ALL", "client pause 600000"} {
		scratch := startRedis(t)
		requireStatus(t, scratch, replay.StatusReproduced, timedCommand{1000, "SET lock a EX 100", "+OK"}, timedCommand{1001, "SET lease a EX 900", "+OK"},
			timedCommand{1002, "CLIENT PAUSE -1", "-ERR timeout is negative"}, timedCommand{1200, pause, "+OK"})
		if !t.Failed() { // a paused server would not reply
			scratch.requireOutput(t, "KEYS *", "lease")
		}
	}
}

func TestPauseOfWritesIsEndedWithItsOwnLogin(t *testing.T) {
	scratch := startRedis(t)
	scratch.runCommand(t, "ACL SETUSER app on >secret ~* +@read +@write +@scripting +ping +select +time")
	scratch.runCommand(t, "ACL SETUSER admin on >secret +@all")
	requireStatus(t, scratch, replay.StatusReproduced, timedCommand{999, "AUTH app secret", "+OK"}, timedCommand{1000, "SET lock a EX 100", "+OK"},
		timedCommand{1001, "SET lease a EX 900", "+OK"}, timedCommand{1002, "AUTH admin secret", "+OK"}, timedCommand{1200, "CLIENT PAUSE 600000 WRITE", "+OK"})
	scratch.requireOutput(t, "KEYS *", "lease")
}

func TestShutdownAfterAnExpiringKeyIsUndecided(t *testing.T) {
	scratch, log := startRedis(t), eventtest.NewLog()
	client := addClient(log, "client")
	addTimedCommand(client, 1000, "SET lease a EX 900", "+OK")
	client.SendPayload(socketDescriptor, encodeCommand("SHUTDOWN NOSAVE")).SetInterval(1001*time.Second, 1002*time.Second)
	client.ReceivePayload(socketDescriptor, "").SetInterval(1003*time.Second, 1004*time.Second)
	if result, _, err := simulateReplay(t, newOptions(t, log, string(scratch), 0)); err != nil || result.Status != replay.StatusUndecided {
		t.Errorf("status %v, divergence %+v, error %v, expected %v", result.Status, result.Divergence, err, replay.StatusUndecided)
	}
}

func TestScriptThatHidesAChoiceLeavesTheStateUndecided(t *testing.T) {
	scratch := startRedis(t)
	for _, test := range []struct {
		script, reply string
		status        replay.Status
	}{
		{"redis.call('SADD','result',redis.call('SPOP','pool'))return(1)", ":1", replay.StatusUndecided},
		{"redis.call('SADD','result',unpack(redis.call('SPOP','pool',1)))return(1)", ":1", replay.StatusUndecided},
		{"redis.call('XADD','log','*','f','v')return(1)", ":1", replay.StatusUndecided},
		{"redis.call('SET','stamp',redis.call('TIME')[1])return(1)", ":1", replay.StatusUndecided},
		{"redis.call('XADD','log','5-0','f','v')return(1)", ":1", replay.StatusReproduced},
		{"return(redis.call('SPOP','pool'))", encodeBulk("a"), replay.StatusReproduced},
		{"redis.call('SRANDMEMBER','pool')return(1)", ":1", replay.StatusReproduced},
		{"repeat(tostring)(redis.call('TIME'))until(pcall(redis.call,'SET','a',1))return(1)", ":1", replay.StatusUndecided},
		{"repeat(tostring)(redis.call('TIME'))until(redis.call('GET'..'SET','a',1)~=0)return(1)", ":1", replay.StatusUndecided},
		{"repeat(tostring)(redis.call('TIME'))until(redis.call('SET','a',1))return(1)", ":1", replay.StatusUndecided},
		{"repeat(tostring)(redis.call('TIME'))until(redis.pcall('scard','pool'))return(1)", ":1", replay.StatusReproduced},
		{"if(redis.call('GET','absent'))then(redis.call)('SET','a',1);redis.call('SPOP','pool')return(1)end;return(0)", ":0", replay.StatusReproduced},
	} {
		scratch.runCommand(t, "FLUSHALL")
		requireStatus(t, scratch, test.status, timedCommand{1000, "SADD pool a", ":1"}, timedCommand{1001, "EVAL " + test.script + " 0", test.reply})
	}
}

func TestCopiedRowsAreComparedInAnyOrder(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	for _, format := range []string{"text", "binary"} {
		for change, isReproduced := range map[string]bool{"vlan = vlan": true, "vlan = 9": false} {
			log := recordStatements(t, server, []timedStatement{{text: "COPY ports TO STDOUT (FORMAT " + format + ")", start: 1, end: 2}})
			server.Connect(t).RequireStatement("UPDATE ports SET " + change + " WHERE id = 1")
			requireVerdict(t, log, server.Address, isReproduced)
		}
	}
}

func TestUnreadRowsAreNotCompared(t *testing.T) {
	for _, protocolName := range []string{sqltest.PostgreSQL, sqltest.MySQL} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			server := sqltest.StartServer(t, protocolName)
			for change, isReproduced := range map[string]bool{"vlan = vlan": true, "vlan = 9": false} {
				log, client := eventtest.NewLog(), server.Connect(t)
				process := addClient(log, "client")
				client.RequireStatement(resetPorts)
				addTimedExchange(process, client.Handshake, 0, 1)
				exchange := client.RequireStatement("SELECT vlan, repeat('x', 1000) FROM ports")
				exchange.Reply = exchange.Reply[:len(exchange.Reply)-500] // within the second row
				addTimedExchange(process, exchange, 2, 3)
				process.ExitProcess(0)
				client.RequireStatement("UPDATE ports SET " + change + " WHERE id = 1")
				requireVerdict(t, log, server.Address, isReproduced)
			}
		})
	}
}

func TestConnectionWithOnlyAHandshakeIsNotForwarded(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	hello := "\x16\x03\x01\x00\x2d\x01\x00\x00\x29\x03\x03" + strings.Repeat("r", 32) + "\x00\x00\x02\x13\x01\x01\x00"
	for dataSize, isRefused := range map[int]bool{19: false, 40: true} { // an alert has 19 bytes
		log := newExchangeLog("", "PUT /a HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n", formatResponse("", ""))
		addClient(log, "checker").SendPayload(socketDescriptor, hello).ReceivePayload(socketDescriptor, "\x16\x03\x03\x00\x04\x0e\x00\x00\x00").
			SendPayload(socketDescriptor, "\x17\x03\x03\x00"+string(rune(dataSize))+strings.Repeat("c", dataSize)).ExitProcess(0)
		options := newOptions(t, log, server.Listener.Addr().String(), 0, 1)
		if !isRefused {
			requireReproduced(t, options, 1)
		} else if _, err := Prepare(t.Context(), options); err == nil || !strings.Contains(err.Error(), "is encrypted") {
			t.Errorf("error %v, expected a refusal of the encrypted data", err)
		}
	}
}
