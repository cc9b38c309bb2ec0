package agent_test

import (
	"encoding/json"
	"errors"
	"net"
	"slices"
	"testing"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/segment"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
)

func TestClientThatEndsDuringItsAdmissionIsRefused(t *testing.T) {
	h := startHarness(t)
	h.admitScript("other") // the stores answer
	resume := h.PauseNode("agent")
	connection, err := net.Dial("unix", h.settings.SocketPath)
	h.requireNoError(err)
	// The close alone may come too late: a child of a parallel test has a copy of the socket until its execve.
	h.requireNoError(connection.(*net.UnixConn).CloseRead())
	request := admission.Request{Version: 1, Script: &event.Script{ID: event.ScriptID{1}, Run: "run", Name: "script"}}
	h.requireNoError(errors.Join(json.NewEncoder(connection).Encode(request), connection.Close()))
	resume()
	testcluster.WaitUntil(t, "a refusal follows the registration", func() bool {
		return slices.ContainsFunc(h.readRun("run").metadata, func(metadata segment.Metadata) bool { return len(metadata.Refusals) > 0 })
	})
}
