package redis

import (
	"bytes"

	"reprise/internal/protocol"
)

// subscription tells pushed frames from replies. RESP2 does not mark them.
type subscription struct {
	// isSubscribed is true only in RESP2, where a subscriber can send no command that returns data.
	isSubscribed bool
	// confirmationCount is the number of further confirmations that the last (un)subscribe
	// command causes: the server sends one per channel.
	confirmationCount int
	subscribeTag      protocol.Tag
}

func isConfirmation(kind []byte) bool { return bytes.HasSuffix(kind, []byte("subscribe")) }

// isNotification reports whether frame is not the reply to the next command, which has arguments.
func (s *subscription) isNotification(frame value, arguments [][]byte) bool {
	isPush := frame.marker == '>'
	if !isPush && (!s.isSubscribed || frame.marker != '*') {
		return false
	}
	kind := frame.takeChild().content
	if isConfirmation(kind) {
		return s.confirmationCount > 0 || len(arguments) == 0 || !bytes.EqualFold(arguments[0], kind)
	}
	return isPush || bytes.HasSuffix(kind, []byte("message"))
}

func (s *subscription) updateSubscription(arguments [][]byte, confirmation value, sendTag protocol.Tag) {
	s.confirmationCount = max(len(arguments)-2, 0)
	if !bytes.Contains(confirmation.content, []byte("unsubscribe")) {
		s.subscribeTag = sendTag
	}
	s.applyConfirmation(confirmation)
}

// applyConfirmation reads [kind, channel, number of remaining subscriptions].
func (s *subscription) applyConfirmation(confirmation value) {
	confirmation.takeChild()
	confirmation.takeChild()
	remaining := confirmation.takeChild()
	s.isSubscribed = confirmation.marker == '*' && (remaining.getInteger() > 0 || s.confirmationCount > 0)
}

func (d *decoder) emitNotification(frame value, size int) {
	request := &d.request
	request.Send = protocol.Message{First: d.subscribeTag, Last: d.subscribeTag}
	d.conversation.Received.Consume(size, &request.Reply)
	d.resetOperations()
	children := frame
	switch kind := children.takeChild().content; {
	case isConfirmation(kind):
		d.confirmationCount = max(d.confirmationCount-1, 0)
		d.applyConfirmation(frame)
	case bytes.HasSuffix(kind, []byte("message")):
		if string(kind) == "pmessage" {
			children.takeChild() // the pattern
		}
		channel, payload := children.takeChild(), children.takeChild()
		d.addChannelOperation(protocol.KindDeliver, channel.content).Value = payload.getKeyValue()
	}
	request.Operations, request.Outcome = d.operations, protocol.OutcomeAcknowledged
	request.IsNotification, request.IsBlocking, request.IsOpaque = true, false, false
	d.conversation.Emit(request)
}

var channelNamespace = []byte(protocol.ChannelNamespace)

// addChannelOperation ignores the selected database, as channels do.
func (s *session) addChannelOperation(kind protocol.Kind, channel []byte) *protocol.Operation {
	operation := s.addOperation(kind, channel)
	operation.Namespace = channelNamespace
	return operation
}

func interpretSubscribe(s *session, arguments [][]byte, _ value) {
	for _, channel := range arguments[1:] {
		s.addChannelOperation(protocol.KindSubscribe, channel)
	}
}

// interpretPatternSubscribe covers every channel, since a key cannot hold a pattern.
func interpretPatternSubscribe(s *session, _ [][]byte, _ value) {
	s.addChannelOperation(protocol.KindSubscribe, nil).Key = nil
}

func interpretPublish(s *session, arguments [][]byte, reply value) {
	operation := s.addChannelOperation(protocol.KindPublish, arguments[1])
	operation.Value, operation.Length = protocol.NewValue(arguments[2]), max(reply.getInteger(), 0)
}
