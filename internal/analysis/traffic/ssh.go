package traffic

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/model/descriptor"
)

// sshState makes a Connection of each channel of an SSH connection. The Connection of the
// socket itself gets only the ciphertext that could not be decrypted.
type sshState struct {
	socket *sshSocket
	// held is ciphertext that is discarded once a key decrypts it.
	held []chunk
	// channels has a nil element for a channel that has ended.
	channels map[*ssh.Channel]*Connection
	// tunnels has the sockets that stand for the channels which carry SSH.
	tunnels map[*ssh.Channel]*descriptor.Description
	// lastChunkTime is the time of the last transfer. usesEpoll means that an epoll wait lay between a transfer and the next receive.
	lastChunkTime int64
	usesEpoll     bool
}

func (d *Decoder) addSSHCiphertext(connection *Connection, added chunk) {
	state := connection.ssh
	state.usesEpoll = state.usesEpoll || !added.isSent && state.lastChunkTime != 0 && d.sshReader.lastEpollTime > state.lastChunkTime
	state.lastChunkTime = added.tag.Time
	state.socket.addChunk(added)
	switch session := state.socket.session; {
	case state.socket.err != nil:
		d.endSSH(connection)
		connection.addChunk(added)
	case session.IsDecrypting() && !session.LacksKey():
		state.held = nil
	default:
		added.content = bytes.Clone(added.content)
		state.held = append(state.held, added)
	}
}

// compactChannels forgets the channels that both sides have closed, and frees the consumed bytes of the others.
func (s *sshState) compactChannels() {
	isOpen := s.socket.session.ListOpenChannels()
	maps.DeleteFunc(s.tunnels, func(channel *ssh.Channel, _ *descriptor.Description) bool { return !isOpen[channel] })
	for channel, connection := range s.channels {
		if connection != nil {
			connection.decoder.Compact()
		} else if !isOpen[channel] {
			delete(s.channels, channel)
		}
	}
}

// endSSH closes the channels, and leaves the connection to the opaque decoder.
func (d *Decoder) endSSH(connection *Connection) {
	state := connection.ssh
	isAborted := state.socket.err != nil || state.socket.session.AwaitsExitStatus()
	if state.socket.err == nil && connection.GetEnding() == decode.EndingPeerClose {
		isAborted = state.socket.session.ReportsExitStatus()
	}
	outputEnds := map[*Connection]*protocol.Tag{}
	for channel, decoded := range state.channels {
		if !isAborted && d.hasEndedWithOutput(connection, channel) {
			outputEnds[decoded] = channel.OutputEnd
		}
	}
	for _, channel := range sortConnections(slices.Collect(maps.Values(state.channels))) {
		if tag := outputEnds[channel]; tag != nil {
			channel.LacksExitStatus = true
			channel.endCommand(*tag)
		}
		d.closeChannel(channel)
	}
	for _, held := range state.held {
		connection.addChunk(held)
	}
	state.channels, state.held = nil, nil
}

// maxExitStatusDelay bounds the time from the EOF of a command that has exited to its exit status.
const maxExitStatusDelay = int64(time.Second)

// hasEndedWithOutput reports whether the EOF counts as the end of a command that has no exit status. It does
// if the client stopped reading before the status was due, as paramiko may after it has read the output.
func (d *Decoder) hasEndedWithOutput(connection *Connection, channel *ssh.Channel) bool {
	lastReadTime := max(connection.lastReceiveTime, connection.lastTimeoutTime)
	if connection.ssh.usesEpoll { // an event loop waits for the socket until it closes it
		lastReadTime = max(lastReadTime, d.sshReader.lastEpollTime)
	}
	return channel.OutputEnd != nil && min(lastReadTime, cmp.Or(channel.ClientCloseTime, lastReadTime))-channel.OutputEnd.Time < maxExitStatusDelay
}

// endCommand completes the reply of an exec channel, even if its output is empty.
func (c *Connection) endCommand(tag protocol.Tag) {
	c.addChunk(chunk{[]byte("\n"), tag, false})
	c.decoder.MarkEndOfStream()
}

// closeSSH sets the statistics of the socket's own Connection.
func (d *Decoder) closeSSH(connection *Connection) {
	socket := connection.ssh.socket
	d.endSSH(connection)
	if failure := socket.session.GetFinalFailure(); failure != nil {
		d.emitSSHFailure(connection, failure)
	}
	connection.Statistics = connection.decoder.Close()
	connection.Statistics.Protocol, connection.Statistics.IsEncrypted = ssh.Name, true
	if socket.err == nil && socket.session.LacksKey() {
		socket.err = ssh.ErrNoKey
	}
	if socket.err != nil {
		connection.Statistics.FallbackReason = socket.err.Error()
		connection.Statistics.UnreadableReason = socket.err.Error()
	}
}

// emitSSHFailure emits a failed request without bytes, which any write may have caused. What a failed command did is in the request of its channel.
func (d *Decoder) emitSSHFailure(connection *Connection, failure *ssh.Failure) {
	if int(failure.RequestTag.Process) != d.processIndex { // an ancestor has reported it
		return
	}
	d.emitRequest(connection, &protocol.Request{
		Send:    protocol.Message{End: 1, First: failure.RequestTag, Last: failure.RequestTag},
		Reply:   protocol.Message{End: 1, First: failure.ReplyTag, Last: failure.ReplyTag},
		Outcome: protocol.OutcomeFailed, PossibleOperations: []protocol.Operation{protocol.NewStateRead()},
		Action: failure.Action, ErrorClass: failure.ErrorClass, IsExitStatus: failure.IsExitStatus,
		Summarize: func(request *protocol.Request) protocol.Summary {
			return protocol.NewSummary(request, failure.Request, failure.Reply)
		},
	})
}

func (d *Decoder) addSSHMessage(description *descriptor.Description, message *ssh.Message) {
	parent := d.sockets[description.ID].connections[description.Remote]
	if message.Kind == ssh.KindFailure {
		defer d.emitSSHFailure(parent, message.Failure)
		if message.Channel.OutputEnd == nil {
			return
		}
	}
	if d.queueNestedMessage(parent, message) {
		return
	}
	connection, isKnown := parent.ssh.channels[message.Channel]
	if !isKnown && message.Kind == ssh.KindData {
		connection = d.newConnection(description, description.Remote)
		connection.IsSSH, connection.IsSecondary, connection.ClientProcess = true, true, d.sshReader.findClient(message)
		d.startDecoder(connection, decode.SelectChannelProtocol(message, parent.Channel.protocol))
		parent.ssh.channels[message.Channel] = connection
	}
	switch {
	case connection == nil:
		return
	case message.Kind == ssh.KindData:
		connection.addChunk(chunk{message.Content, message.Tag, message.IsSent})
		return
	case message.Kind != ssh.KindClose && message.Channel.Program == "exec":
		connection.endCommand(message.Tag)
	case d.hasEndedWithOutput(parent, message.Channel):
		connection.LacksExitStatus = true
		connection.endCommand(*message.Channel.OutputEnd)
	}
	d.closeChannel(connection)
	parent.ssh.channels[message.Channel] = nil
}

func (d *Decoder) closeChannel(connection *Connection) {
	connection.Statistics = connection.decoder.Close()
	if connection.Statistics.IsEncrypted = true; d.handler.OnClose != nil {
		d.handler.OnClose(connection)
	}
}
