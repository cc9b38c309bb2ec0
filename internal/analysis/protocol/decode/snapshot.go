package decode

import (
	"reflect"
	"sync"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
	"reprise/internal/analysis/protocol/http1"
	"reprise/internal/base/snapshot"
)

// maxSnapshotSize bounds the cost of copying a connection that holds a large message.
const maxSnapshotSize = 1 << 20

// GetCodec returns the codec for graphs that contain a Connection. It supports the decoders whose state is plain
// data, which that of HTTP/2 is not. A restored Connection needs Attach.
func GetCodec() snapshot.Codec { return buildCodec() }

var buildCodec = sync.OnceValue(func() snapshot.Codec {
	codec := snapshot.Codec{
		Types:     []reflect.Type{reflect.TypeOf(http1.NewDecoder(nil, nil))},
		Constants: []any{&httpOptions}, MaxSize: maxSnapshotSize,
	}
	for _, listed := range append([]*protocol.Protocol{&device.ExecProtocol}, protocols...) {
		codec.Types = append(codec.Types, reflect.TypeOf(listed.NewDecoder(&protocol.Conversation{})))
		codec.Constants = append(codec.Constants, listed)
		for _, value := range listed.StateValues {
			codec.Types = append(codec.Types, reflect.TypeOf(value))
		}
	}
	return codec
})

// Compact frees the consumed bytes, so that a snapshot does not have them.
func (c *Connection) Compact() {
	c.conversation.Sent.Compact()
	c.conversation.Received.Compact()
}

// Clone returns an independent copy that passes its requests to handler, or nil if GetCodec does not support the state.
func (c *Connection) Clone(handler protocol.Handler) *Connection {
	c.Compact()
	codec, clone := GetCodec(), &Connection{}
	content, err := codec.Encode(c)
	if err != nil || codec.Decode(content, clone) != nil {
		return nil
	}
	clone.Attach(Options{FindScript: c.conversation.FindScript}, handler)
	return clone
}
