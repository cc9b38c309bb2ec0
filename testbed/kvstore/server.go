// Package kvstore is a black-box key-value store that speaks RESP2, the Redis
// protocol. It stands in for a configuration database that nobody can instrument.
// It has strings, counters, lists, key expiry and optimistic transactions, and
// keeps nothing on disk.
package kvstore

import (
	"bytes"
	"fmt"

	"github.com/tidwall/redcon"

	"reprise/testbed/stub"
)

// Start starts an empty store.
func Start(config stub.Config) (*stub.Server, error) {
	shared := newDatabase()
	return stub.Start(config, func(session *stub.Session) {
		serveClient(session, &client{database: shared})
	})
}

func serveClient(session *stub.Session, client *client) {
	reader := redcon.NewReader(session.Connection)
	var reply []byte
	for {
		pipeline, err := reader.ReadCommands()
		if err != nil {
			return
		}
		reply = reply[:0]
		for _, request := range pipeline {
			if !session.Apply(request.Args, func() { reply = client.handleRequest(reply, request.Args) }) {
				return
			}
		}
		if _, err := session.Connection.Write(reply); err != nil {
			return
		}
	}
}

// client is the transaction state of one connection.
type client struct {
	database        *database
	isInTransaction bool
	queuedRequests  [][][]byte
	watchedVersions map[string]uint64
}

// handleRequest appends the reply to arguments, which holds at least the command name.
func (c *client) handleRequest(reply []byte, arguments [][]byte) []byte {
	var nameBuffer [16]byte
	name := appendUpperCase(nameBuffer[:0], arguments[0])
	switch string(name) {
	case "MULTI":
		c.isInTransaction = true
		return redcon.AppendOK(reply)
	case "EXEC":
		return c.executeTransaction(reply)
	case "DISCARD", "UNWATCH":
		*c = client{database: c.database}
		return redcon.AppendOK(reply)
	case "WATCH":
		c.watchKeys(arguments[1:])
		return redcon.AppendOK(reply)
	}
	command, isKnown := commands[string(name)]
	switch {
	case !isKnown:
		return redcon.AppendError(reply, fmt.Sprintf("ERR unknown command %q", arguments[0]))
	case len(arguments)-1 < command.minimumArgumentCount:
		return redcon.AppendError(reply, fmt.Sprintf("ERR wrong number of arguments for %q", arguments[0]))
	case c.isInTransaction:
		queued := make([][]byte, len(arguments))
		for index, argument := range arguments {
			queued[index] = bytes.Clone(argument)
		}
		c.queuedRequests = append(c.queuedRequests, queued)
		return redcon.AppendString(reply, "QUEUED")
	}
	return command.execute(c.database, reply, arguments[1:])
}

func (c *client) watchKeys(keys [][]byte) {
	if c.watchedVersions == nil {
		c.watchedVersions = map[string]uint64{}
	}
	for _, key := range keys {
		if _, isWatched := c.watchedVersions[string(key)]; !isWatched {
			c.watchedVersions[string(key)] = c.database.getEntry(key).version
		}
	}
}

func (c *client) executeTransaction(reply []byte) []byte {
	if !c.isInTransaction {
		return redcon.AppendError(reply, "ERR EXEC without MULTI")
	}
	transaction := *c
	*c = client{database: c.database}
	for key, version := range transaction.watchedVersions {
		if c.database.getEntry([]byte(key)).version != version {
			return redcon.AppendArray(reply, -1)
		}
	}
	reply = redcon.AppendArray(reply, len(transaction.queuedRequests))
	for _, arguments := range transaction.queuedRequests {
		reply = c.handleRequest(reply, arguments)
	}
	return reply
}

func appendUpperCase(destination, source []byte) []byte {
	for _, character := range source {
		if 'a' <= character && character <= 'z' {
			character -= 'a' - 'A'
		}
		destination = append(destination, character)
	}
	return destination
}
