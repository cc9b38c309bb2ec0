package ssh

import (
	"slices"
	"testing"

	"reprise/internal/analysis/protocol"
)

func TestExitStatusOfACommandIsAFailure(t *testing.T) {
	number, table := []byte{0, 0, 0, 0}, NewSession().channels
	newRequest := func(kind string, argument []byte) []byte {
		return slices.Concat([]byte{messageChannelRequest}, number, encodeString([]byte(kind)), []byte{0}, argument)
	}
	table.applyMessage(client, slices.Concat([]byte{messageChannelOpen}, encodeString([]byte("session")), number), protocol.Tag{})
	table.applyMessage(server, slices.Concat([]byte{messageChannelConfirmation}, number, number), protocol.Tag{})
	table.applyMessage(client, newRequest("exec", encodeString([]byte("false"))), protocol.Tag{Access: 1})
	if message := table.applyMessage(server, newRequest("exit-status", number), protocol.Tag{}); message != nil {
		t.Errorf("the status 0 emitted %+v", message)
	}
	for reply, payload := range map[string][]byte{
		"exit status 3": newRequest("exit-status", []byte{0, 0, 0, 3}), "killed by SIGKILL": newRequest("exit-signal", encodeString([]byte("KILL"))),
	} {
		expected := Failure{"exec false", reply, protocol.Tag{Access: 1}, protocol.Tag{Access: 2}, 0, protocol.ErrorOther, true}
		if message := table.applyMessage(server, payload, protocol.Tag{Access: 2}); message == nil || message.Kind != KindFailure || *message.Failure != expected {
			t.Errorf("emitted %+v, expected %+v", message, expected)
		}
	}
}
