package decode

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
)

// newCapture takes transfers that start with ">" if they were sent and "<" if they were received.
func newCapture(texts ...string) (input capture) {
	for _, text := range texts {
		input.transfers = append(input.transfers, transfer{text[0] == '>', []byte(text[1:])})
	}
	return input
}

const (
	getCommand = "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"
	setCommand = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n"
	noContent  = "HTTP/1.1 204 No Content\r\n\r\n"
)

func TestUnusualConversations(t *testing.T) {
	for name, test := range map[string]struct {
		input    capture
		expected string
	}{
		"request and reply split over accesses": {newCapture(">"+getCommand[:9], ">"+getCommand[9:]+setCommand, "<$1\r\n", "<v\r\n+O", "<K\r\n"),
			"1-2 3-4 acknowledged: GET k -> \"v\"\n    read k \"v\"\n2-2 4-5 acknowledged: SET k v -> OK\n"},
		"reply recorded before the exit of its send": {newCapture(">"+getCommand, "<$-1\r\n", "<+OK\r\n", ">"+setCommand), "4-4 3-3 acknowledged: SET k v -> OK"},
		"RESP3 reply that resembles a message":       {newCapture(">SUBSCRIBE c\r\nMGET k\r\n", "<>3\r\n+subscribe\r\n+c\r\n:1\r\n*1\r\n+message\r\n"), "read k \"message\""},
		"RESP2 reply after RESET":                    {newCapture(">SUBSCRIBE c\r\nRESET\r\nMGET k\r\n", "<*3\r\n+subscribe\r\n+c\r\n:1\r\n+RESET\r\n*1\r\n+message\r\n"), "read k \"message\""},
		"RESP3 attribute":                            {newCapture(">"+getCommand, "<|1\r\n+ttl\r\n*1\r\n:1\r\n$1\r\nv\r\n"), "read k \"v\""},
		"EXEC with no reply":                         {newCapture(">*1\r\n$5\r\nMULTI\r\n" + setCommand + "*1\r\n$4\r\nEXEC\r\n"), "unknown: SET k v -> (no reply)\n1-1 0-0 unknown: EXEC -> (no reply)\n    write k \"v\"\n"},
		"invalid reply":                              {newCapture(">"+setCommand, "<?\r\n", ">next", "<reply"), "write k \"v\"\n0-0 2-2 acknowledged opaque: <- ?\\r\\n\n3-3 4-4 acknowledged opaque: next -> reply\n{Protocol:redis DecodedSize:27 UndecodedSize:12 FallbackReason:unknown RESP type"},
		"MONITOR":                                    {newCapture(">*1\r\n$7\r\nMONITOR\r\n", "<+OK\r\n"), "DecodedSize:0 UndecodedSize:22 FallbackReason:after the command \"MONITOR\""},
		"line protocol's GET":                        {newCapture(">GET mtu\n", "<1500\n"), "{Protocol:opaque"},
		"greeting":                                   {newCapture("<login: ", ">ad", ">min\n", "<ok", "<\x1b[2J"), "0-0 1-1 acknowledged opaque: <- login: \n2-3 4-5 acknowledged opaque: admin\\n -> ok\\x1b[2J\n"},
		"TLS":                                        {newCapture(">\x16\x03\x01", "<\x16\x03\x03"), "{Protocol:opaque DecodedSize:0 UndecodedSize:6 FallbackReason: IsEncrypted:true}"},
		"PostgreSQL with TLS":                        {newCapture(">\x00\x00\x00\x08\x04\xd2\x16\x2f", "<S", ">\x16\x03\x01"), "FallbackReason:the connection is encrypted IsEncrypted:true}"},
		"HTTP pipeline": {newCapture(">GET /a HTTP/1.1\r\nHost: A.test:80\r\n\r\nPUT /b HTTP/1.1\r\nContent-Length: 1\r\n\r\nx", "<HTTP/1.1 200 OK\r\nAge: 5\r\nContent-Length: 1\r\n\r\n7HTTP/1.1 504 Timeout\r\nContent-Length: 0\r\n\r\n"),
			"    read a.test:/a \"7\" may_be_stale\n    read a.test:/a/* may_be_stale\n1-1 2-2 unknown: PUT /b x -> 504\n    write /b \"x\"\n"},
		"HTTP body until close":           {newCapture(">GET /a HTTP/1.0\n\n", "<HTTP/1.0 200 OK\n\nu", "<p\n"), "1-1 2-3 acknowledged: GET /a -> 200 up\n    read /a \"up\"\n"},
		"HTTP truncated body":             {newCapture(">GET /a HTTP/1.1\r\n\r\n", "<HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nup"), "read /a exists\n"},
		"HTTP merge patch":                {newCapture(">PATCH /a HTTP/1.1\r\nContent-Length: 22\r\n\r\n"+`{"a":{"x":1},"b":null}`, "<"+noContent), "    write /a[a]\n    write /a[b]\n"},
		"HTTP partial PUT":                {newCapture(">PUT /a HTTP/1.1\r\nContent-Range: bytes 1-1/3\r\nContent-Length: 1\r\n\r\nx", "<"+noContent), "write /a exists\n"},
		"HTTP Location on another server": {newCapture(">POST /a HTTP/1.1\r\nHost: one\r\n\r\n", "<HTTP/1.1 201 Created\r\nLocation: http://two/b\r\nContent-Length: 0\r\n\r\n"), "uncertain\n{Protocol"},
		"etcd put past the space quota":   {newCapture(">POST /v3/kv/put HTTP/1.1\r\nContent-Length: 14\r\n\r\n"+`{"key":"aw=="}`, "<HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\n\r\n"), "unknown: Put: write k"},
		"WebSocket":                       {newCapture(">GET /a HTTP/1.1\r\n\r\n", "<HTTP/1.1 101 Switching\r\n\r\n"), "FallbackReason:the connection left HTTP/1.1 with status 101"},
	} {
		if actual := decodeCapture(test.input, keepWhole); !strings.Contains(actual, test.expected) {
			t.Errorf("%s:\n%s\nexpected it to contain:\n%s", name, actual, test.expected)
		}
	}
}

func TestGapEndsOpenRequestsAndDecoding(t *testing.T) {
	var actual string
	connection := NewConnection(Options{}, func(request *protocol.Request) { actual += formatRequest(request) })
	connection.AddSent([]byte(setCommand), protocol.Tag{Access: 1})
	connection.MarkGap()
	connection.AddReceived([]byte("+OK\r\n"), protocol.Tag{Access: 9})
	statistics := connection.Close()
	if expected := "1-1 0-0 unknown: SET k v -> (no reply)\n    write k \"v\"\n0-0 9-9 acknowledged opaque: <- +OK\\r\\n\n"; actual != expected || statistics.FallbackReason == "" {
		t.Errorf("%s%+v\nexpected:\n%s", actual, statistics, expected)
	}
}

func TestFindProtocolNamesTheChoices(t *testing.T) {
	if found, err := FindProtocol("Redis"); err != nil || found.Name != "redis" {
		t.Errorf("found %v, error %v", found, err)
	}
	if _, err := FindProtocol("mongodb"); err == nil || !strings.Contains(err.Error(), `"mongodb": expected one of snmp, mysql, postgres`) {
		t.Errorf("error %v", err)
	}
}

func measureHeapSize() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestMemoryStaysBounded(t *testing.T) {
	const maxGrowth = 1 << 20
	large := strings.Repeat("x", 64<<10)
	for name, test := range map[string]struct {
		start, repeated capture
		repeatCount     int
		hasFallback     bool
	}{
		"one key read a million times": {repeated: newCapture(">"+getCommand, "<$1\r\nv\r\n"), repeatCount: 1_000_000},
		"commands that get no reply":   {repeated: newCapture(fmt.Sprintf(">*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%s\r\n", len(large), large)), repeatCount: 1100, hasFallback: true},
		"endless HTTP body":            {newCapture(">GET / HTTP/1.0\r\n\r\n", "<HTTP/1.0 200 OK\r\n\r\n"), newCapture("<" + large), 1100, true},
		"endless opaque upload":        {repeated: newCapture(">" + large), repeatCount: 1100},
	} {
		initialSize, connection := measureHeapSize(), NewConnection(Options{}, func(*protocol.Request) {})
		for _, next := range test.start.transfers {
			addTransfer(connection, next, 1)
		}
		for range test.repeatCount {
			for _, next := range test.repeated.transfers {
				addTransfer(connection, next, 1)
			}
		}
		growth := measureHeapSize() - initialSize
		if statistics := connection.Close(); growth > maxGrowth || (statistics.FallbackReason != "") != test.hasFallback {
			t.Errorf("%s: the heap grew by %d bytes; %+v", name, growth, statistics)
		}
	}
}

// newRedisRound returns a function that decodes requestCount requests.
func newRedisRound(texts ...string) (decodeRound func(), requestCount int) {
	input := newCapture(texts...)
	connection := NewConnection(Options{}, func(*protocol.Request) { requestCount++ })
	decodeRound = func() {
		for _, next := range input.transfers {
			addTransfer(connection, next, 1)
		}
	}
	decodeRound()
	return decodeRound, requestCount
}

func TestRedisDoesNotAllocate(t *testing.T) {
	decodeRound, requestCount := newRedisRound(">"+setCommand, "<+OK\r\n", ">INCR n\r\nHGETALL h\r\nLPUSH q a b\r\n", "<:2\r\n%1\r\n$1\r\nf\r\n$1\r\nv\r\n:2\r\n",
		">WATCH k\r\n"+getCommand+"MULTI\r\n"+setCommand+"EXEC\r\n", "<+OK\r\n$1\r\nv\r\n+OK\r\n+QUEUED\r\n*1\r\n+OK\r\n>3\r\n$7\r\nmessage\r\n$1\r\nc\r\n$1\r\nv\r\n")
	if allocationCount := testing.AllocsPerRun(100, decodeRound); allocationCount != 0 || requestCount != 10 {
		t.Errorf("%v allocations for %d requests, expected 0 for 10", allocationCount, requestCount)
	}
}

func BenchmarkRedisRequest(b *testing.B) {
	decodeRound, requestCount := newRedisRound(
		">*2\r\n$3\r\nGET\r\n$14\r\nport:4711:vlan\r\n", "<$12\r\nvalue-000042\r\n",
		">*3\r\n$3\r\nSET\r\n$14\r\nport:4711:vlan\r\n$12\r\nvalue-000043\r\n", "<+OK\r\n")
	for b.Loop() {
		decodeRound()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestCount), "ns/request")
}

func BenchmarkCapture(b *testing.B) {
	for _, name := range []string{"http", "etcd_grpc", "etcd_gateway", "postgres_psql", "snmp"} {
		b.Run(name, func(b *testing.B) {
			captures, requestCount := readCaptures(b, name)["testdata/"+name], 0
			for b.Loop() {
				for _, input := range captures {
					connection := NewConnection(input.options, func(*protocol.Request) { requestCount++ })
					for _, next := range input.transfers {
						addTransfer(connection, next, 1)
					}
					connection.Close()
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(requestCount), "ns/request")
		})
	}
}

func TestCompareRepliesIgnoresOnlyServerDetails(t *testing.T) {
	const (
		challenge = "R\x00\x00\x00\x0c\x00\x00\x00\x05salt"
		ready     = "Z\x00\x00\x00\x05I"
		etcdPut   = "POST /v3/kv/put HTTP/1.1\r\n\r\n"
		httpOK    = "HTTP/1.0 200 OK\r\n\r\n"
	)
	for _, test := range []struct {
		name, request, recorded, actual string
		isEqual                         bool
	}{
		{"redis", getCommand, "$1\r\na\r\n", "$1\r\nb\r\n", false},
		{"redis", "TTL k\r\n", ":10\r\n", ":9\r\n", true},
		{"redis", "TTL k\r\n", ":10\r\n", ":-2\r\n", false},
		{"redis", "SMEMBERS k\r\n", "*2\r\n+a\r\n+b\r\n", "*2\r\n+b\r\n+a\r\n", true},
		{"redis", "HGETALL k\r\n", "*2\r\n+a\r\n+b\r\n", "*2\r\n+b\r\n+a\r\n", false},
		{"http", "GET / HTTP/1.0\r\n\r\n", httpOK + "a", "HTTP/1.0 404 Not Found\r\n\r\na", false},
		{"etcd", etcdPut, httpOK + `{"header":{"member_id":"1"},"prev_kv":{"mod_revision":"2"}}`, httpOK + `{"header":{"member_id":"7"},"prev_kv":{"mod_revision":"3"}}`, true},
		{"etcd", etcdPut, httpOK + `{"prev_kv":{"value":"YQ=="}}`, httpOK + `{"prev_kv":{"value":"Yg=="}}`, false},
		{"postgres", "", challenge, "R\x00\x00\x00\x08\x00\x00\x00\x00" + ready, true},
		{"postgres", "", challenge, challenge, false},
		{"postgres", "", "C\x00\x00\x00\x0dUPDATE 1\x00" + ready, "C\x00\x00\x00\x0dUPDATE 0\x00" + ready, false},
	} {
		selected, _ := FindProtocol(test.name)
		if selected.CompareReplies([]byte(test.request), []byte(test.recorded), []byte(test.actual)) != test.isEqual {
			t.Errorf("%+v gives %t", test, !test.isEqual)
		}
	}
}
