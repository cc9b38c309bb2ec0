package traffic

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

const tlsAlertRecord = "\x17\x03\x03\x00\x13" + "0123456789012345678"

var fullTLSRecord = "\x17\x03\x03\x40\x11" + strings.Repeat("x", maxPlaintextSize+17)

// addTLSClient returns a client whose session has had one exchange.
func addTLSClient(log *eventtest.Log) *eventtest.Process {
	client := addClient(log, "client").SendPayload(storeSocket, clientHelloRecord)
	addHookedExchange(client, "*1\r\n$4\r\nPING\r\n", "+PONG\r\n")
	return client
}

func TestRequestsOfOneTLSWriteHaveTheSendsThatCarriedThem(t *testing.T) {
	encodeCommand := func(size int) string { // the length of the key makes the size exact
		value := strings.Repeat("v", size-50)
		suffix := fmt.Sprintf("\r\n$%d\r\n%s\r\n", len(value), value)
		key := strings.Repeat("k", size-len(suffix)-len("*3\r\n$3\r\nSET\r\n$00\r\n"))
		return fmt.Sprintf("*3\r\n$3\r\nSET\r\n$%d\r\n%s%s", len(key), key, suffix)
	}
	log := eventtest.NewLog()
	client := addTLSClient(log)
	for range 3 {
		client.SendPayload(storeSocket, fullTLSRecord)
	}
	client.SendPayload(storeSocket, "\x17\x03\x03\x00\xd9"+strings.Repeat("x", 217))
	// The second command ends with the second record.
	pipeline := encodeCommand(100) + encodeCommand(2*maxPlaintextSize-100) + encodeCommand(maxPlaintextSize+200)
	client.AddInput(event.CallTLSWrite, 1, eventtest.NewBuffers(event.RolePayload, pipeline), 0x1000, storeSocket)
	var previousAccess uint64
	distances := describeRequests(t, log, nil, func(request *Request) string {
		distance := request.Send.Last.Access - previousAccess
		previousAccess = request.Send.Last.Access
		return fmt.Sprint(distance)
	})
	requireEqual(t, distances[1:], "2", "1", "2")
}

func TestInterruptedTLSWriteIsAnUndecodedRequest(t *testing.T) {
	const smallRecord = "\x17\x03\x03\x00\x20" + "01234567890123456789012345678901"
	describeRequest := func(request *Request) string { return fmt.Sprint(request.IsOpaque, len(request.Send.Bytes)) }
	for _, ciphertext := range []string{fullTLSRecord, smallRecord} {
		log := eventtest.NewLog()
		addTLSClient(log).SendPayload(storeSocket, ciphertext)
		requireEqual(t, describeRequests(t, log, nil, describeRequest), "false 14", fmt.Sprint(true, len(ciphertext)))
	}

	log := eventtest.NewLog()
	addTLSClient(log).SendPayload(storeSocket, tlsAlertRecord)
	requireEqual(t, describeRequests(t, log, nil, describeRequest), "false 14")

	log = eventtest.NewLog() // with a memory BIO, the plaintext precedes all its sends
	client := addTLSClient(log).AddInput(event.CallTLSWrite, 1, eventtest.NewBuffers(event.RolePayload, "*1\r\n$4\r\nQUIT\r\n"), 0x1000, event.NoTLSDescriptor)
	client.SendPayload(storeSocket, smallRecord).SendPayload(storeSocket, smallRecord)
	requireEqual(t, describeRequests(t, log, nil, describeRequest), "false 14", "false 14")
}

// asyncio and Go record the plaintext of a write before its ciphertext.
func TestEarlyPlaintextHasTheSendsThatCompletedItsRecords(t *testing.T) {
	const ping, lastRecord = "*1\r\n$4\r\nPING\r\n", "\x17\x03\x03\x00\x1f" + "0123456789012345678901234567890"
	largeCommand := "*2\r\n$4\r\nECHO\r\n$32730\r\n" + strings.Repeat("v", 32730) + "\r\n" // ends with the second record
	for name, test := range map[string]struct{ sends, expected []string }{
		"one record per send": {[]string{fullTLSRecord, fullTLSRecord, lastRecord}, []string{"1", "2", "3"}},
		"split records":       {[]string{fullTLSRecord[:100], fullTLSRecord[100:] + fullTLSRecord[:2], fullTLSRecord[2:] + lastRecord[:9], lastRecord[9:]}, []string{"2", "3", "4"}},
		"interrupted":         {[]string{fullTLSRecord, fullTLSRecord[:100]}, []string{"1", "2", "2"}},
		"invalid framing":     {[]string{"plaintext", "plaintext"}, []string{"1", "1", "1"}},
	} {
		t.Run(name, func(t *testing.T) {
			hello := "\x16\x03\x01\x00\x26\x01\x00\x00\x22\x03\x03" + strings.Repeat("r", 32)
			helloID, _ := event.GetHelloID([]byte(hello))
			log := eventtest.NewLog()
			client := addClient(log, "client").SendPayload(storeSocket, hello)
			_, helloAccess, _ := strings.Cut(client.FormatLastAccess(), ":")
			firstAccess, err := strconv.ParseUint(helloAccess, 10, 64)
			if err != nil {
				t.Fatal(err)
			}
			client.AddInput(event.CallTLSWrite, 1, eventtest.NewBuffers(event.RolePayload, ping+largeCommand+ping), 0x1000, int(helloID))
			for _, ciphertext := range test.sends {
				client.SendPayload(storeSocket, ciphertext)
			}
			requireEqual(t, describeRequests(t, log, nil, func(request *Request) string { return fmt.Sprint(request.GetAccess() - firstAccess) }), test.expected...)
		})
	}
}

const changeCipherSpec = "\x14\x03\x03\x00\x01\x01"

// encodeRecord returns an encrypted record of TLS 1.3 whose padded plaintext has paddedSize bytes.
func encodeRecord(paddedSize int) string {
	size := paddedSize + 16
	return string([]byte{recordTypeData, 3, 3, byte(size >> 8), byte(size)}) + strings.Repeat("x", size)
}

func TestTLSAlertWithIrregularPaddingIsNoRequest(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client").SendPayload(storeSocket, clientHelloRecord).SendPayload(storeSocket, changeCipherSpec+encodeRecord(211))
	addHookedExchange(client, "*1\r\n$4\r\nPING\r\n", "+PONG\r\n")
	client.SendPayload(storeSocket, encodeRecord(97)).CloseDescriptor(storeSocket).ExitProcess(0)
	var err error
	if requests := describeRequests(t, log, nil, func(request *Request) string { return fmt.Sprint(request.IsOpaque) }); len(requests) != 1 {
		err = fmt.Errorf("decoded %d requests, expected 1", len(requests))
	}
	knownissue.ExpectFailure(t, "irregular-tls-alert-counts-as-request", "decoded 2 requests", err)
}

func TestPaddedTLSAlertIsNoRequest(t *testing.T) {
	paddedFinished := changeCipherSpec + encodeRecord(512)
	for _, testCase := range []struct {
		name                  string
		handshakeSends        []string
		lastSend              string
		expectedUndecodedSend bool
	}{
		{"alert", []string{paddedFinished}, encodeRecord(512), false},
		{"key update and alert", []string{paddedFinished}, encodeRecord(512) + encodeRecord(512), false},
		{"block below the size of Finished", []string{changeCipherSpec + encodeRecord(64)}, encodeRecord(16), false},
		{"client certificate", []string{changeCipherSpec + encodeRecord(1536) + encodeRecord(512) + encodeRecord(512)}, encodeRecord(512), false},
		{"second hello", []string{changeCipherSpec + clientHelloRecord, encodeRecord(512)}, encodeRecord(512), false},
		{"write of two blocks", []string{paddedFinished}, encodeRecord(1024), true},
		{"write after a key update", []string{paddedFinished}, encodeRecord(512) + fullTLSRecord, true},
		{"incomplete record", []string{paddedFinished}, fullTLSRecord[:len(encodeRecord(512))], true},
		{"no padding", []string{changeCipherSpec + encodeRecord(53)}, encodeRecord(53), true},
		{"client certificate without padding", []string{changeCipherSpec + encodeRecord(800) + encodeRecord(53)}, encodeRecord(100), true},
		{"TLS 1.2", []string{changeCipherSpec + "\x16\x03\x03\x00\x01x", encodeRecord(64)}, encodeRecord(64), true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			log := eventtest.NewLog()
			client := addClient(log, "client").SendPayload(storeSocket, clientHelloRecord)
			for _, ciphertext := range testCase.handshakeSends {
				client.SendPayload(storeSocket, ciphertext)
			}
			addHookedExchange(client, "*1\r\n$4\r\nPING\r\n", "+PONG\r\n")
			client.SendPayload(storeSocket, testCase.lastSend)
			expected := []string{"false"}
			if testCase.expectedUndecodedSend {
				expected = append(expected, "true")
			}
			requireEqual(t, describeRequests(t, log, nil, func(request *Request) string { return fmt.Sprint(request.IsOpaque) }), expected...)
		})
	}
}
