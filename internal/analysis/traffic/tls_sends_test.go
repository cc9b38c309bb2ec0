package traffic

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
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
