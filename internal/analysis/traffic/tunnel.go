package traffic

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/proxy"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// A tunnel is a connection to a server through a proxy or a jump host. Its channel is TARGET@RELAY,
// because a name or a private address can be another machine behind each relay.

// tunnelPath is the Path of the result of newTunnelSocket.
const tunnelPath = "tunnel:"

// newTunnelSocket returns a description that stands for a tunnel without a socket of its own.
func newTunnelSocket(id descriptor.ID, target, relay string) *descriptor.Description {
	remote := descriptor.Address{Path: target + "@" + relay}
	return &descriptor.Description{ID: id, Kind: descriptor.KindSocket, SocketType: unix.SOCK_STREAM, Path: tunnelPath, Remote: remote}
}

// resolveTunnel returns the channel with name, which is TARGET@RELAY, or that of a named service with the address TARGET.
func (r *Resolver) resolveTunnel(script *event.Script, name string) *Channel {
	channel := Channel{Name: name}
	target, relay, _ := strings.Cut(name, "@")
	address, _ := netip.ParseAddrPort(target)
	index := slices.IndexFunc(r.services, func(service Service) bool {
		return service.matchAddress(script, descriptor.Address{IP: address})
	})
	if index >= 0 && address.IsValid() && !address.Addr().IsLoopback() {
		if r.services[index].Name != "" {
			return r.ResolveEndpoint(script, Endpoint{Address: descriptor.Address{IP: address}}, 0)
		}
		channel.protocol, channel.grammar = r.services[index].Protocol, r.services[index].Grammar
	}
	if host, isNETCONF := strings.CutSuffix(target, netconfPort); isNETCONF {
		channel.DeviceID = hashIdentity(tunnelPath + host + sshPort + "@" + relay)
	}
	return r.internChannel(tunnelPath+name, channel)
}

// proxyState holds back the handshake with a proxy. It is discarded if it succeeds, and otherwise decoded as traffic with the proxy.
type proxyState struct {
	handshake proxy.Handshake
	held      []chunk
	state     proxy.State
}

// addProxyChunk takes the chunks of a connection until it is known which protocol runs through its tunnel.
func (d *Decoder) addProxyChunk(ctx context.Context, connection *Connection, description *descriptor.Description, added chunk) error {
	tunnel := connection.proxy
	switch tunnel.state {
	case proxy.StateEstablished:
		connection.proxy = nil
		if err := d.startConnection(ctx, connection, description, added); err != nil {
			return err
		}
		return d.dispatchChunk(ctx, connection, description, added)
	case proxy.StateFailed:
		isHTTP := decode.GetTraits(connection.decoder.GetProtocolName()).HasAny(protocol.TraitResourcePaths)
		if !isHTTP || !added.isSent || !proxy.IsHandshakeStart(added.content) {
			connection.addChunk(added)
			return nil
		}
		// The client tries again, as with credentials after the status 407. The refusal stays with the proxy's channel.
		d.closeConnections([]*Connection{connection})
		connection = d.newConnection(description, description.Remote)
		d.sockets[description.ID].connections[description.Remote] = connection
		d.startDecoder(connection, connection.Channel.protocol)
		connection.proxy = &proxyState{}
		tunnel = connection.proxy
	case proxy.StatePending:
	}
	tunnel.held = append(tunnel.held, chunk{bytes.Clone(added.content), added.tag, added.isSent})
	tunnel.state = tunnel.handshake.AddBytes(added.content, added.isSent)
	switch tunnel.state {
	case proxy.StateEstablished:
		tunnel.held = nil
		connection.Channel = d.resolver.resolveTunnel(d.script, tunnel.handshake.Target+"@"+connection.Channel.Name)
		if len(tunnel.handshake.Remainder) > 0 {
			return d.addProxyChunk(ctx, connection, description, chunk{tunnel.handshake.Remainder, added.tag, false})
		}
	case proxy.StateFailed:
		connection.flushProxyHandshake()
	case proxy.StatePending:
	}
	return nil
}

func (c *Connection) flushProxyHandshake() {
	for _, held := range c.proxy.held {
		c.addChunk(held)
	}
	c.proxy.held = nil
}
