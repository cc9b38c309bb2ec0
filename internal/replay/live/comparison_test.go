package live

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/model/event/eventtest"
)

// requireVerdict replays the first process of log.
func requireVerdict(t *testing.T, log *eventtest.Log, scratch string, isReproduced bool) {
	t.Helper()
	if result, _, err := simulateReplay(t, newOptions(t, log, scratch, 0)); err != nil || result.Divergence == nil != isReproduced {
		t.Errorf("error %v, divergence %+v, expected isReproduced to be %v", err, result.Divergence, isReproduced)
	}
}

func TestOpaqueReplyIsComparedToTheEndOfTheStream(t *testing.T) {
	scratch := startServer(t, func(connection net.Conn) {
		_, _ = io.WriteString(connection, "vlan 10\nvlan 20\n")
		_, _ = io.Copy(io.Discard, connection)
	})
	for reply, isReproduced := range map[string]bool{"vlan 10\n": false, "vlan 10\nvlan 20\n": true} {
		log := eventtest.NewLog()
		addClient(log, "client").SendPayload(socketDescriptor, "list vlans\n").ReceivePayload(socketDescriptor, reply).ReceivePayload(socketDescriptor, "")
		requireVerdict(t, log, scratch, isReproduced)
	}
}

func TestBodiesInUnknownCodingAreForwardedAndCompared(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Encoding", request.Header.Get("Content-Encoding"))
		_, _ = io.Copy(writer, request.Body)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	for reply, isReproduced := range map[string]bool{"first": true, "second": false} {
		log := newExchangeLog("", http2.ClientPreface+encodeStream(1, "first", ":method", "PUT", ":path", "/a", "content-encoding", "compress"),
			encodeStream(1, reply, ":status", "200", "content-encoding", "compress"))
		requireVerdict(t, log, server.Listener.Addr().String(), isReproduced)
	}
}

func TestUnmodeledEtcdRepliesAndErrorsAreCompared(t *testing.T) {
	encodeMessage := func(message string) string {
		return string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))) + message
	}
	encodeError := func(text string) string {
		const frameHeaderSize, flagsOffset = 9, 4
		frames := []byte(encodeStream(1, "", ":status", "200", "grpc-status", "9", "grpc-message", text))
		frames[flagsOffset] |= byte(http2.FlagHeadersEndStream)
		return string(frames[:len(frames)-frameHeaderSize]) // without the empty DATA frame
	}
	const header = "\x0a\x02\x18\x5b"
	scratch := startEtcd(t)
	for _, test := range []struct {
		method, request, response string
		isReproduced              bool
	}{
		{"Auth/RoleList", "", encodeStream(1, encodeMessage(header), ":status", "200"), true},
		{"Auth/RoleList", "", encodeStream(1, encodeMessage(header+"\x12\x09operators"), ":status", "200"), false},
		{"Maintenance/Hash", "", encodeStream(1, encodeMessage(header+"\x10\x07"), ":status", "200"), true},
		{"Auth/RoleGet", "\x0a\x01a", encodeError("etcdserver: role name not found"), true},
		{"Auth/RoleGet", "\x0a\x01a", encodeError("etcdserver: permission denied"), false},
	} {
		request := encodeStream(1, encodeMessage(test.request), ":method", "POST", ":path", "/etcdserverpb."+test.method, "content-type", "application/grpc")
		requireVerdict(t, newExchangeLog("", http2.ClientPreface+request, test.response), scratch, test.isReproduced)
	}
}

// addGatewayCall lets the call start at a number of seconds.
func addGatewayCall(client *eventtest.Process, seconds int, method, request, response string) {
	start := time.Duration(seconds) * time.Second
	client.SendPayload(socketDescriptor, fmt.Sprintf("POST /v3/%s HTTP/1.1\r\nHost: etcd\r\nContent-Length: %d\r\n\r\n%s", method, len(request), request)).SetInterval(start, start+1)
	client.ReceivePayload(socketDescriptor, response).SetInterval(start+2, start+3)
}

func TestEtcdRevisionBoundsAreTranslated(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	addGatewayCall(client, 100, "kv/put", `{"key":"YQ=="}`, formatResponse("", `{"header":{"revision":"91"}}`))
	addGatewayCall(client, 101, "kv/range", `{"key":"YQ==","max_create_revision":90}`, formatResponse("", `{"header":{"revision":"91"},"count":"1"}`))
	requireVerdict(t, log, startEtcd(t), true)
}

func TestEtcdLeaseEndsOnlyAfterItsRecordedDeadline(t *testing.T) {
	scratch := startEtcd(t)
	response, err := http.Post("http://"+scratch+"/v3/kv/put", "application/json", strings.NewReader(`{"key":"YQ==","lease":1}`))
	requireNoError(t, err)
	defer response.Body.Close()
	notFound, err := httputil.DumpResponse(response, true)
	requireNoError(t, err)
	for seconds, isReproduced := range map[int]bool{101: false, 110: true} {
		log := eventtest.NewLog()
		client := addClient(log, "client")
		addGatewayCall(client, 100, "lease/grant", `{"TTL":5}`, formatResponse("", fmt.Sprintf(`{"header":{"revision":"1"},"ID":"%d","TTL":"5"}`, seconds)))
		addGatewayCall(client, seconds, "kv/put", fmt.Sprintf(`{"key":"YQ==","lease":%d}`, seconds), string(notFound))
		requireVerdict(t, log, scratch, isReproduced)
	}
}

func TestKeyWithVeryLongLifetimeIsKept(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	addTimedCommand(client, 1000, "SET k v EX 3153600000", "+OK")
	addTimedCommand(client, 1001, "APPEND k w", ":2")
	addTimedCommand(client, 1002, "SET lease a EX 600", "+OK")
	addTimedCommand(client, 1003, "EVAL return(redis.call('SET','copy','b','PX',tostring(redis.call('PTTL','lease')))) 0", "+OK")
	requireVerdict(t, log, string(startRedis(t)), true)
}

func TestUnreadRestOfABodyIsNotCompared(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "port up") }))
	defer server.Close()
	for prefix, isReproduced := range map[string]bool{"port": true, "vlan": false} {
		requireVerdict(t, newExchangeLog("", "GET /a HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\n"+prefix), server.Listener.Addr().String(), isReproduced)
	}
}

func TestFollowerOfAStreamGetsItsEntry(t *testing.T) {
	log := eventtest.NewLog()
	follower, producer := addClient(log, "follower"), addClient(log, "producer")
	addOverlappingCommand(producer, 0, 1, "XADD events * port up", encodeBulk("4-0"))
	addOverlappingCommand(producer, 10, 11, "XADD events * port down", encodeBulk("5-0"))
	addOverlappingCommand(follower, 5, 12, "XREAD BLOCK 100 STREAMS events $",
		"*1\r\n*2\r\n"+encodeBulk("events")+"\r\n*1\r\n*2\r\n"+encodeBulk("5-0")+"\r\n"+strings.TrimSpace(encodeCommand("port down")))
	requireVerdict(t, log, string(startRedis(t)), true)
}

func TestAllDataOfAReplyIsCompared(t *testing.T) {
	encodePackets := func(payloads ...string) (packets string) {
		for _, payload := range payloads {
			packets += string(binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))) + payload
		}
		return packets
	}
	const eof = "\xfe\x00\x00\x08\x00"
	pending := "*1\r\n*4\r\n" + encodeBulk("1-1") + "\r\n" + encodeBulk("worker") + "\r\n"
	for _, test := range []struct {
		protocolName, request, reply string
		isEqual                      bool
	}{
		{"postgres", "F", "V\x00\x00\x00\x09\x00\x00\x00\x01#Z\x00\x00\x00\x05T", false},
		{"mysql", encodePackets("\x03query"), encodePackets("\x01", "column", eof, "\x01#", eof, "\xff\x26\x04"), false},
		{"mysql", encodePackets("\x03query"), encodePackets("\x01", "column", eof, "\x01#", "\xff\x26\x04"), true},
		{"redis", encodeCommand("XPENDING jobs workers"), "*4\r\n:#\r\n$-1\r\n$-1\r\n*-1\r\n", false},
		{"redis", encodeCommand("XPENDING jobs workers - + 9"), pending + ":5\r\n:#\r\n", false},
		{"redis", encodeCommand("XPENDING jobs workers - + 9"), pending + ":#\r\n:1\r\n", true},
	} {
		selected, err := decode.FindProtocol(test.protocolName)
		requireNoError(t, err)
		if isEqual := selected.CompareReplies([]byte(test.request), []byte(strings.Replace(test.reply, "#", "1", 1)), []byte(strings.Replace(test.reply, "#", "2", 1))); isEqual != test.isEqual {
			t.Errorf("replies that differ at the # of %q are equal: %t, expected %t", test.reply, isEqual, test.isEqual)
		}
	}
}
