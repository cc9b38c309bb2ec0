package ssh

import (
	"net"
	"strconv"

	"reprise/internal/analysis/protocol"
)

const maxChannelCount = 1 << 16

// Channel is a session channel or a forwarded TCP connection.
type Channel struct {
	// Number counts the channels of the connection from 1.
	Number int
	// Program is "shell", "exec" or "subsystem" once a session has started, and otherwise empty.
	Program string
	// Subsystem is a name such as "netconf".
	Subsystem string
	// Target is the HOST:PORT to which the client has asked the server to connect the channel, or empty.
	Target string
	// OutputEnd is the server's EOF of an exec if that preceded the exit status, and otherwise nil. The command may have continued.
	OutputEnd *protocol.Tag
	// ClientCloseTime is the time at which the client closed the channel, or 0.
	ClientCloseTime int64

	// command and commandTag are those of an exec.
	command    string
	commandTag protocol.Tag
	// isHidden marks agent and X11 forwarding, which carry credentials.
	isHidden bool
	// isOutputUnreliable is set once the end of the output no longer shows that the program has run.
	isOutputUnreliable bool
	// hasExited is set by the exit status or signal of an exec.
	hasExited bool
}

// MessageKind is the type of a Message.
type MessageKind uint8

const (
	// KindData carries bytes, also those of standard error. The first of an exec channel are its command and a newline.
	KindData MessageKind = iota
	// KindEnd says that the program has ended its output and, for an exec, has exited or had its channel closed by the server.
	KindEnd
	// KindClose is the last message of a channel that has no KindEnd.
	KindClose
	// KindFailure says that the command of an exec has failed. After Channel.OutputEnd, it also stands for KindEnd.
	KindFailure
)

// Message is an event of a Channel. It is valid during the call of Session.Emit.
type Message struct {
	Channel *Channel
	Content []byte
	Failure *Failure
	// Tag is that of the access that transferred the last byte of the packet.
	Tag    protocol.Tag
	Kind   MessageKind
	IsSent bool
}

// channelTable finds channels by the number that each side gave them.
type channelTable struct {
	byNumber [2]map[uint32]*Channel
	count    int
	message  Message
}

// applyMessage returns what a message of the connection protocol emits, or nil.
func (t *channelTable) applyMessage(sender side, payload []byte, tag protocol.Tag) *Message {
	reader := fieldReader{rest: payload[1:]}
	if payload[0] == messageChannelOpen {
		kind := string(reader.readString())
		t.count++
		opened := &Channel{Number: t.count, isHidden: kind != "session" && kind != "direct-tcpip" && kind != "forwarded-tcpip"}
		t.byNumber[sender][reader.readNumber()] = opened
		if kind == "direct-tcpip" { // RFC 4254, section 7.2
			const windowAndPacketSize = 8
			reader.readBytes(windowAndPacketSize)
			host := string(reader.readString())
			opened.Target = net.JoinHostPort(host, strconv.Itoa(int(reader.readNumber())))
		}
		return nil
	}
	number := reader.readNumber()
	channel := t.byNumber[1-sender][number]
	if channel == nil {
		return nil
	}
	switch t.message = (Message{Channel: channel}); payload[0] {
	case messageChannelConfirmation:
		t.byNumber[sender][reader.readNumber()] = channel
	case messageChannelOpenFailure:
		delete(t.byNumber[1-sender], number)
	case messageChannelExtendedData:
		reader.readNumber()
		t.message.Content = reader.readString()
	case messageChannelData:
		t.message.Content = reader.readString()
	case messageChannelRequest:
		if sender == client {
			t.message.Content = channel.startProgram(&reader, tag)
		} else if t.message.Failure = channel.parseExit(&reader, tag); t.message.Failure != nil {
			t.message.Kind = KindFailure
		} else if channel.hasExited && channel.OutputEnd != nil {
			t.message.Kind = KindEnd
		}
	case messageChannelFailure:
		channel.isOutputUnreliable = channel.isOutputUnreliable || sender == server && channel.Program == "exec"
	case messageChannelClose:
		delete(t.byNumber[1-sender], number)
		if sender == client {
			channel.isOutputUnreliable, channel.ClientCloseTime = true, tag.Time
		}
		t.message.Kind = channel.endOutput(sender)
	case messageChannelEOF:
		if t.message.Kind = channel.endOutput(sender); t.message.Kind == KindEnd && channel.Program == "exec" && !channel.hasExited {
			channel.OutputEnd = new(tag)
			return nil
		}
	}
	if channel.isHidden || t.message.Kind == KindData && len(t.message.Content) == 0 {
		return nil
	}
	return &t.message
}

// startProgram applies a channel request, and returns the command of an exec.
func (c *Channel) startProgram(request *fieldReader, tag protocol.Tag) []byte {
	kind := string(request.readString())
	request.readBytes(1)
	switch argument := string(request.readString()); kind {
	case "shell":
		c.Program = kind
	case "subsystem":
		c.Program, c.Subsystem = kind, argument
	case "exec":
		c.Program, c.command, c.commandTag = kind, argument, tag
		return []byte(argument + "\n")
	}
	return nil
}

// endOutput returns KindData for the client's side. The server's side may end twice: by EOF and by the close.
func (c *Channel) endOutput(sender side) MessageKind {
	switch {
	case sender == client:
		return KindData
	case c.isOutputUnreliable:
		return KindClose
	default:
		return KindEnd
	}
}
