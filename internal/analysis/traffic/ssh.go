package traffic

import (
	"bytes"
	"maps"
	"slices"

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
}

func (d *Decoder) addSSHCiphertext(connection *Connection, added chunk) {
	state := connection.ssh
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

// endSSH closes the channels, and leaves the connection to the opaque decoder.
func (d *Decoder) endSSH(connection *Connection) {
	state := connection.ssh
	for _, channel := range sortConnections(slices.Collect(maps.Values(state.channels))) {
		d.closeChannel(channel)
	}
	for _, held := range state.held {
		connection.addChunk(held)
	}
	state.channels, state.held = nil, nil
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
		d.emitSSHFailure(parent, message.Failure)
		return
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
	case message.Kind == ssh.KindEnd && message.Channel.Program == "exec":
		// A command has run when its output ends, even if that is empty.
		connection.addChunk(chunk{[]byte("\n"), message.Tag, false})
		connection.decoder.MarkEndOfStream()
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
