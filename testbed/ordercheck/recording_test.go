package ordercheck

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"reprise/testbed/driver"
)

// TestBuildRequests joins a pipeline of two commands, the second of which spans two sends, with a proxy's ticks.
func TestBuildRequests(t *testing.T) {
	const address = "127.0.0.1:1"
	dump := dumpReader{addresses: []string{address}, streams: map[streamName]*stream{}, lastTimes: map[string]time.Time{}, steps: map[actorName][]step{}}
	for index, row := range []driver.DumpRow{
		{Call: "connect", Peer: address},
		{Call: "sendto", Peer: address, Payload: []byte("GET a\nSET")},
		{Call: "sendto", Peer: address, Payload: []byte(" b 1\n")},
		{Call: "write", Payload: []byte(`done {"kind": "pipeline", "commands": [{"reads": ["a"]}, {"writes": ["b"]}]}`)},
	} {
		row.Process, row.Access = "script0", index
		if err := dump.addRow(dumpRow{DumpRow: row, Result: len(row.Payload)}); err != nil {
			t.Fatal(err)
		}
	}
	client := &connection{digest: sha256.New(), exchanges: []*exchange{
		{endOffset: 6, view: Interval{2, 2}}, {endOffset: 14, Request: Request{Interval: Interval{8, 8}}},
	}}
	if _, _, err := dump.buildRequests([]*connection{client}); err == nil {
		t.Error("a connection with other bytes was matched")
	}
	client.digest.Write([]byte("GET a\nSET b 1\n"))
	requests, _, err := dump.buildRequests([]*connection{client})
	if err != nil || len(requests) != 2 {
		t.Fatalf("requests are %+v with error %v, expected 2", requests, err)
	}
	read, write := requests[0], requests[1]
	if !slices.Equal(read.Sends, []Access{{"script0", 1}}) || len(read.Reads) != 1 || read.Reads[0].First != 2 || len(read.Writes) != 0 {
		t.Errorf("first request is %+v, expected a read at tick 2 in access 1", read)
	}
	if !slices.Equal(write.Sends, []Access{{"script0", 1}, {"script0", 2}}) || len(write.Writes) != 1 || write.Writes[0].Tick != 8 || write.Completion.Number != 3 {
		t.Errorf("second request is %+v, expected a write at tick 8 in accesses 1 and 2", write)
	}
}
