package traffic

import (
	"cmp"
	"context"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/http1"
	"reprise/internal/analysis/protocol/mysql"
	"reprise/internal/analysis/protocol/opaque"
	"reprise/internal/analysis/protocol/proxy"
	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/analysis/protocol/tlsrecord"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
)

// getConnection returns nil if the process is not the client: the socket has no named
// peer, or a datagram came from an address to which the socket has sent nothing, or is the reply of a server. So it does after the close of SSH.
func (d *Decoder) getConnection(ctx context.Context, description *descriptor.Description, message access.Message, isSend bool, table *descriptor.Table) (*Connection, error) {
	if description == d.lastDescription {
		return d.lastConnection, nil
	}
	peer, isDatagram := description.Remote, description.IsDatagram()
	if isDatagram && len(message.Address) > 0 {
		peer = table.ResolveAddress(message.Address)
	}
	if peer.IsZero() || d.sshReader.released[description.ID] {
		return nil, nil
	}
	owner := d.sockets[description.ID]
	if owner == nil {
		owner = &socket{connections: map[descriptor.Address]*Connection{}}
		d.sockets[description.ID] = owner
	}
	connection, isKnown := owner.connections[peer]
	switch {
	case isKnown && (connection != nil || !isSend || !owner.hasSentFirst || peer.IP.Port() != owner.firstPort):
	case isDatagram && !isSend:
		if transfer := owner.fileTransfer; transfer != nil && transfer.server == peer.IP.Addr() {
			connection = transfer.connection
		}
		owner.connections[peer] = connection
	default:
		if len(owner.connections) == 0 {
			owner.hasSentFirst, owner.firstPort = peer.IP.IsValid() && !isAnnouncement(description, peer), peer.IP.Port()
		}
		if zone := descriptor.ParseZone(message.Address); isDatagram && zone != 0 {
			description = new(*description)
			description.RemoteZone = zone
		}
		connection = d.newConnection(description, peer)
		owner.connections[peer] = connection
		if shared := d.family.descriptions[description.ID]; shared != nil && shared.connection != nil &&
			shared.connection.endTime > d.lastTime {
			connection.SharedID = description.ID // a child will use it later
		}
		if err := d.startConnection(ctx, connection, description, chunk{content: message.Payload, isSent: isSend}); err != nil {
			return nil, err
		}
	}
	if !isDatagram {
		d.lastDescription, d.lastConnection = description, connection
	} else if isSend && isTFTPRequest(message.Payload) {
		owner.fileTransfer = &fileTransfer{peer.IP.Addr(), connection}
	}
	return connection, nil
}

// isAnnouncement reports whether the first send of a socket goes to its own port on one other host, as between two servers.
// A datagram from a third host is then no reply to it, although it has that port.
func isAnnouncement(description *descriptor.Description, peer descriptor.Address) bool {
	return description.Local.IP.Port() == peer.IP.Port() && !description.MayBroadcast && !peer.IP.Addr().IsMulticast()
}

// startConnection recognizes TLS and SSH by the first chunk.
func (d *Decoder) startConnection(ctx context.Context, connection *Connection, description *descriptor.Description, first chunk) error {
	d.startDecoder(connection, connection.Channel.protocol)
	if connection.Endpoint.IsDatagram || description.Path == consolePath {
		return nil
	}
	if description.HasLostTransfers && http1.MatchRequestLine(first.content) != protocol.MatchYes { // other protocols have a state, such as the database
		connection.decoder.MarkGap()
		return nil
	}
	if first.isSent && proxy.IsHandshakeStart(first.content) {
		connection.proxy = &proxyState{}
		return nil
	}
	socket, err := d.sshReader.openSocket(ctx, description, first.content)
	if socket != nil {
		connection.ssh = &sshState{socket: socket, channels: map[*ssh.Channel]*Connection{}, tunnels: map[*ssh.Channel]*descriptor.Description{}}
		d.startDecoder(connection, &opaque.Protocol)
	} else if first.isSent && isTLSHandshake(first.content) {
		connection.tls = &tlsState{}
	}
	return err
}

func (d *Decoder) newConnection(description *descriptor.Description, peer descriptor.Address) *Connection {
	d.connectionCount++
	endpoint := NewEndpoint(d.script, peer, description.IsDatagram())
	if description.Path == tunnelPath {
		return &Connection{Number: d.connectionCount, Channel: d.resolver.resolveTunnel(d.script, peer.Path), Endpoint: Endpoint{Address: peer}}
	}
	connection := &Connection{
		Number: d.connectionCount, Channel: d.resolver.ResolveEndpoint(d.script, endpoint, description.RemoteZone), Endpoint: endpoint, Local: description.Local,
		SocketID: description.ID,
	}
	if endpoint.Scope != "" && peer.IP.IsValid() && strings.HasPrefix(connection.Channel.Name, peer.String()) {
		connection.LoopbackNamespace = cmp.Or(description.Network.Inode, d.script.NetworkNamespace)
	}
	return connection
}

func (d *Decoder) startDecoder(connection *Connection, selected *protocol.Protocol) {
	options := decode.Options{Protocol: selected, IsDatagram: connection.Endpoint.IsDatagram, FindScript: d.findScript}
	options.Grammar = connection.Channel.grammar
	connection.decoder = decode.NewConnection(options, d.newRequestHandler(connection))
}

func (d *Decoder) newRequestHandler(connection *Connection) protocol.Handler {
	return func(request *protocol.Request) { d.emitRequest(connection, request) }
}

// dispatchChunk passes the bytes of a socket to the outermost protocol of its connection.
func (d *Decoder) dispatchChunk(ctx context.Context, connection *Connection, description *descriptor.Description, added chunk) error {
	switch {
	case connection.proxy != nil:
		return d.addProxyChunk(ctx, connection, description, added)
	case connection.ssh != nil:
		d.addSSHCiphertext(connection, added)
	case connection.tls != nil:
		d.addCiphertext(connection, added)
	case added.isSent && (mysql.IsTLSRequest(added.content) || tlsrecord.IsClientHello(added.content) && !connection.Endpoint.IsDatagram): // as after STARTTLS
		connection.tls = &tlsState{}
		d.addCiphertext(connection, added)
	default:
		connection.addChunk(added)
	}
	return nil
}
