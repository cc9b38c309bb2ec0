package decode

import (
	"testing"

	"reprise/internal/analysis/protocol"
)

func TestOutcomeOfRedirectedOrUnfinishedWrite(t *testing.T) {
	const redirection = "HTTP/1.1 302 Found\r\nContent-Length: 0\r\nLocation: "
	for response, expected := range map[string]protocol.Outcome{
		redirection + "/login?next=/ports/7\r\n\r\n":     protocol.OutcomeUnknown,
		redirection + "https://sso.example.com/\r\n\r\n": protocol.OutcomeUnknown,
		redirection + "/authors/7?from=login\r\n\r\n":    protocol.OutcomeAcknowledged,
		redirection + "/services/auth/jobs/7\r\n\r\n":    protocol.OutcomeAcknowledged,
		"HTTP/1.0 200 OK\r\n\r\ninstalling\n":            protocol.OutcomeUnknown,
	} {
		var outcomes []protocol.Outcome
		connection := NewConnection(Options{}, func(request *protocol.Request) { outcomes = append(outcomes, request.Outcome) })
		connection.AddSent([]byte("PUT /ports/7 HTTP/1.1\r\n\r\n"), protocol.Tag{})
		connection.AddReceived([]byte(response), protocol.Tag{})
		connection.MarkTimeout()
		if connection.Close(); len(outcomes) == 0 || outcomes[0] != expected {
			t.Errorf("the outcomes of %q are %v, expected %s", response, outcomes, expected)
		}
	}
}
