package traffic

import (
	"slices"
	"testing"

	"reprise/internal/model/event/eventtest"
)

func TestRequestsThroughAProxyBelongToTheirTarget(t *testing.T) {
	const connect, established = "CONNECT db.example:6379 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 Connection established\r\n\r\n"
	const refusal = "HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 0\r\n\r\n"
	const socksSuccess = "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"
	const tunneled, refused = "db.example:6379@" + storeAddress + " GET vlan -> nil", storeAddress + " CONNECT db.example:6379 -> 407"
	command, reply := encodeCommand("GET", "vlan"), "$-1\r\n"
	for name, test := range map[string]struct{ turns, expected []string }{
		"CONNECT":        {[]string{connect, established, command, reply}, []string{tunneled}},
		"refusal":        {[]string{connect, refusal}, []string{refused}},
		"retry":          {[]string{connect, refusal, connect, established, command, reply}, []string{refused, tunneled}},
		"no reply":       {[]string{connect}, []string{storeAddress + " CONNECT db.example:6379 -> (no reply)"}},
		"greeting":       {[]string{connect, established + "ready"}, []string{"db.example:6379@" + storeAddress + " <- ready"}},
		"other protocol": {[]string{"CONNECT edge-1", "connected"}, []string{storeAddress + " CONNECT edge-1 -> connected"}},
		"SOCKS with a name": {[]string{"\x05\x01\x00", "\x05\x00", "\x05\x01\x00\x03\x0adb.example\x18\xeb", socksSuccess, command, reply},
			[]string{tunneled}},
		"SOCKS with a login": {[]string{"\x05\x01\x02", "\x05\x02", "\x01\x01a\x01b", "\x01\x00",
			"\x05\x01\x00\x01\xc0\x00\x02\x07\x18\xeb", socksSuccess, command, reply},
			[]string{"192.0.2.7:6379@" + storeAddress + " GET vlan -> nil"}},
	} {
		log := eventtest.NewLog()
		client := addClient(log, "client")
		for index, turn := range test.turns {
			if index%2 == 0 {
				client.SendPayload(storeSocket, turn)
			} else {
				client.ReceivePayload(storeSocket, turn[:1]).ReceivePayload(storeSocket, turn[1:])
			}
		}
		actual := describeRequests(t, log, nil, func(request *Request) string {
			return request.Connection.Channel.Name + " " + request.GetSummary()
		})
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the requests are %q, expected %q", name, actual, test.expected)
		}
	}
}
