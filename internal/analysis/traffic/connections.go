package traffic

import (
	"cmp"
	"maps"
	"slices"
)

func (d *Decoder) listConnections() []*Connection {
	var connections []*Connection
	for _, owner := range d.sockets {
		connections = slices.AppendSeq(connections, maps.Values(owner.connections))
	}
	return sortConnections(connections)
}

// sortConnections fixes the order of map values, on which request numbers depend.
func sortConnections(connections []*Connection) []*Connection {
	connections = slices.DeleteFunc(connections, func(connection *Connection) bool { return connection == nil })
	slices.SortFunc(connections, func(first, second *Connection) int { return cmp.Compare(first.Number, second.Number) })
	return slices.Compact(connections) // a fileTransfer has two addresses
}

func (d *Decoder) closeConnections(connections []*Connection) {
	d.lastDescription, d.lastConnection = nil, nil
	for _, connection := range sortConnections(connections) {
		connection.KillTime = d.killTime
		if connection.proxy != nil {
			connection.flushProxyHandshake()
		}
		if connection.tls != nil {
			d.closeSession(connection)
		}
		if connection.ssh != nil {
			d.closeSSH(connection)
		} else {
			connection.Statistics = connection.decoder.Close()
		}
		connection.Statistics = d.addEncryption(connection, connection.Statistics)
		if d.handler.OnClose != nil {
			d.handler.OnClose(connection)
		}
	}
}
