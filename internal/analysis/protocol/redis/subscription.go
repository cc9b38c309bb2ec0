package redis

import (
	"bytes"

	"reprise/internal/analysis/protocol"
)

// subscription tells pushed frames from replies. RESP2 does not mark them.
type subscription struct {
	// channelCount, patternCount and shardCount are the subscriptions of each type.
	channelCount, patternCount, shardCount int64
	// isSubscribed is true only in RESP2, where a subscriber can send no command that returns data.
	isSubscribed bool
	// confirmationCount is the number of further confirmations that the last (un)subscribe
	// command causes: the server sends one per channel.
	confirmationCount int64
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

// applyCommand takes an (un)subscribe command and its first confirmation.
func (s *subscription) applyCommand(arguments [][]byte, confirmation value, sendTag protocol.Tag) {
	if children := confirmation; !bytes.HasSuffix(children.takeChild().content, []byte("unsubscribe")) {
		s.subscribeTag = sendTag
	}
	s.confirmationCount = int64(len(arguments) - 2)
	if remainingCount := s.applyConfirmation(confirmation); len(arguments) == 1 { // it ends every subscription of its type
		s.confirmationCount = remainingCount
	}
}

// applyConfirmation reads [kind, channel, count], and returns the number of subscriptions of that
// type. The server counts channels and patterns together, and shard channels separately.
func (s *subscription) applyConfirmation(confirmation value) int64 {
	kind, _, total := confirmation.takeChild(), confirmation.takeChild(), confirmation.takeChild()
	count, otherCount := &s.channelCount, s.patternCount
	switch string(kind.content) {
	case "psubscribe", "punsubscribe":
		count, otherCount = &s.patternCount, s.channelCount
	case "ssubscribe", "sunsubscribe":
		count, otherCount = &s.shardCount, 0
	}
	*count = max(total.getInteger()-otherCount, 0)
	s.isSubscribed = confirmation.marker == '*' && (max(s.channelCount, s.patternCount, s.shardCount) > 0 || s.confirmationCount > 0)
	return *count
}

func (d *decoder) emitNotification(frame value, size int) {
	request := &d.request
	request.Summarize = summarizeRequest
	request.Send = protocol.Message{First: d.subscription.subscribeTag, Last: d.subscription.subscribeTag}
	d.conversation.Received.Consume(size, &request.Reply)
	d.resetOperations()
	children := frame
	switch kind := children.takeChild().content; {
	case isConfirmation(kind):
		d.subscription.confirmationCount--
		d.subscription.applyConfirmation(frame)
	case bytes.HasSuffix(kind, []byte("message")):
		if string(kind) == "pmessage" {
			children.takeChild() // the pattern
		}
		channel, payload := children.takeChild(), children.takeChild()
		d.addChannelOperation(protocol.KindDeliver, channel.content).Value = payload.getKeyValue()
		d.addKeyEvent(channel.content, payload)
	case string(kind) == "invalidate":
		d.addInvalidations(children.takeChild())
	}
	request.Operations, request.Queued, request.Outcome = d.operations, nil, protocol.OutcomeAcknowledged
	request.IsNotification, request.IsBlocking, request.IsOpaque = true, false, false
	d.conversation.Emit(request)
}

// addKeyEvent adds the delivery of a change of a key, if the server itself published the message.
func (s *session) addKeyEvent(channel []byte, payload value) {
	prefix, suffix, _ := bytes.Cut(channel, []byte("__:"))
	kind, database, _ := bytes.Cut(prefix, []byte("@"))
	databaseIndex, _ := parseInteger(database)
	switch string(kind) {
	case "__keyspace":
		s.addOperation(protocol.KindDeliver, suffix).Namespace = getNamespace(databaseIndex)
	case "__keyevent":
		s.addOperation(protocol.KindDeliver, payload.content).Namespace = getNamespace(databaseIndex)
	case "__redis":
		s.addInvalidations(payload)
	}
}

// addInvalidations takes the keys that CLIENT TRACKING reports as changed.
func (s *session) addInvalidations(keys value) {
	for keys.childCount > 0 {
		s.addOperation(protocol.KindDeliver, keys.takeChild().content)
	}
}

var channelNamespace = []byte(protocol.ChannelNamespace)

// addChannelOperation ignores the selected database, as channels do.
func (s *session) addChannelOperation(kind protocol.Kind, channel []byte) *protocol.Operation {
	operation := s.addOperation(kind, channel)
	operation.Namespace = channelNamespace
	return operation
}

// addChannelOperations covers every channel if channels is empty, which also stands for a pattern.
func (s *session) addChannelOperations(kind protocol.Kind, channels [][]byte) {
	for _, channel := range channels {
		s.addChannelOperation(kind, channel)
	}
	if len(channels) == 0 {
		s.addChannelOperation(kind, nil).Key = nil
	}
}

func interpretSubscribe(s *session, arguments [][]byte, _ value) {
	s.addChannelOperations(protocol.KindSubscribe, arguments[1:])
}

func interpretUnsubscribe(s *session, arguments [][]byte, _ value) {
	s.addChannelOperations(protocol.KindUnsubscribe, arguments[1:])
}

func interpretPatternSubscribe(s *session, _ [][]byte, _ value) {
	s.addChannelOperations(protocol.KindSubscribe, nil)
}

func interpretPatternUnsubscribe(s *session, _ [][]byte, _ value) {
	s.addChannelOperations(protocol.KindUnsubscribe, nil)
}

func interpretPublish(s *session, arguments [][]byte, reply value) {
	operation := s.addChannelOperation(protocol.KindPublish, arguments[1])
	operation.Value, operation.Length = protocol.NewValue(arguments[2]), max(reply.getInteger(), 0)
}

// interpretSubscriberQuery takes PUBSUB, with which a publisher can wait for its subscribers.
func interpretSubscriberQuery(s *session, _ [][]byte, _ value) {
	s.possibleOperations = append(s.possibleOperations, protocol.Operation{Kind: protocol.KindRead, Namespace: channelNamespace})
}
