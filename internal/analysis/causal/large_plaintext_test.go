package causal_test

import (
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// The first write of the session takes many sends, and its plaintext is a blob.
func TestLargeTLSWriteIsDecoded(t *testing.T) {
	s := newScenario()
	p := s.addClient("p", "10.0.0.1", storeAddress)
	p.SendPayload(storeSocket, "\x16\x03\x01hello").ReceivePayload(storeSocket, "\x16\x03\x03hello")
	for range 100 {
		p.SendPayload(storeSocket, strings.Repeat("\x17", 1<<14))
	}
	request := encodeCommands("SET k v")
	hash := s.AddBlob([]byte(request))
	p.AddInput(event.CallTLSWrite, len(request), eventtest.NewBuffers(event.RolePayload|event.RoleReference, hash[:]), 0x1000, storeSocket)
	p.ReceivePayload(storeSocket, "\x17ciphertext")
	p.AddInput(event.CallTLSRead, len(okReply), eventtest.NewBuffers(event.RolePayload, okReply), 0x1000, storeSocket)
	var summaries []string
	err := openIndex(t, s.Log, s.config).ReadRequests(t.Context(), p.Index, func(request *traffic.Request) { summaries = append(summaries, request.GetSummary()) })
	if err != nil || !slices.Equal(summaries, []string{"SET k v -> OK"}) {
		t.Errorf("the %d requests are %.40q with error %v, expected only the SET", len(summaries), summaries, err)
	}
}
