package decode

import (
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
)

// panickingDecoder consumes a request with its reply, and panics before it emits them.
type panickingDecoder struct{ conversation *protocol.Conversation }

func (d panickingDecoder) Decode() error {
	if d.conversation.Received.GetSize() > 0 {
		d.Finish()
	}
	return nil
}

func (d panickingDecoder) Finish() {
	var request protocol.Request
	d.conversation.Sent.Consume(d.conversation.Sent.GetSize(), &request.Send)
	d.conversation.Received.Consume(d.conversation.Received.GetSize(), &request.Reply)
	panic("index out of range")
}

func TestPanicOfADecoderLeavesOpaqueRequests(t *testing.T) {
	faulty := &protocol.Protocol{Name: "faulty", NewDecoder: func(conversation *protocol.Conversation) protocol.Decoder { return panickingDecoder{conversation} }}
	var summaries []string
	connection := NewConnection(Options{Protocol: faulty}, func(request *protocol.Request) { summaries = append(summaries, request.GetSummary()) })
	for _, text := range []string{"first", "second"} {
		connection.AddSent([]byte(text), protocol.Tag{})
		connection.AddReceived([]byte("ok"), protocol.Tag{})
	}
	statistics := connection.Close()
	if !slices.Equal(summaries, []string{"first -> ok", "second -> ok"}) || statistics.DecodedSize != 0 || !strings.Contains(statistics.FallbackReason, "index out of range") {
		t.Errorf("the requests are %q with %+v, expected both as opaque and the panic as the reason", summaries, statistics)
	}
}

func TestPanicOfAHandlerIsNotHidden(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the panic of the handler was recovered")
		}
	}()
	connection := NewConnection(Options{}, func(request *protocol.Request) {
		if !request.IsOpaque && request.Reply.IsPresent() {
			panic("handler")
		}
	})
	connection.AddSent([]byte("*1\r\n$4\r\nPING\r\n"), protocol.Tag{})
	connection.AddReceived([]byte("+PONG\r\n"), protocol.Tag{})
}

func TestPanicOfASummaryIsShown(t *testing.T) {
	request := protocol.Request{Summarize: func(*protocol.Request) protocol.Summary { panic("index out of range") }}
	if summary := request.GetSummary(); !strings.Contains(summary, "index out of range") {
		t.Errorf("the summary is %q, expected the panic", summary)
	}
}
