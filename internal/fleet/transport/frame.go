// Package transport carries requests and replies over mutual TLS.
//
// A connection multiplexes any number of calls. Requests reach the handler in
// the order in which they were sent, and replies may come in any order. The
// protocol and its version are negotiated with ALPN, for example
// "reprise-store/1". Each message is one frame, little-endian:
//
//	0  u32  payload length, at most MaxMessageSize
//	4  u64  call identifier, chosen by the client
//	12      payload
package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

// MaxMessageSize is the limit on the payload of a request or reply.
const MaxMessageSize = 16 << 20

const (
	frameHeaderSize = 12
	// stallTimeout closes a connection that has outstanding work and makes no progress.
	// For a client that includes the TLS handshake.
	stallTimeout = 15 * time.Second
)

type frame struct {
	callID uint64
	parts  [][]byte
}

func (f frame) getSize() int {
	size := 0
	for _, part := range f.parts {
		size += len(part)
	}
	return size
}

// writeFrame leaves any error for writer.Flush to report.
func writeFrame(writer *bufio.Writer, message frame) {
	header := binary.LittleEndian.AppendUint32(writer.AvailableBuffer(), uint32(message.getSize()))
	_, _ = writer.Write(binary.LittleEndian.AppendUint64(header, message.callID))
	for _, part := range message.parts {
		_, _ = writer.Write(part)
	}
}

func readFrameHeader(reader io.Reader) (callID uint64, size int, err error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, 0, err
	}
	size = int(binary.LittleEndian.Uint32(header[:]))
	return binary.LittleEndian.Uint64(header[4:]), size, checkMessageSize(size)
}

func checkMessageSize(size int) error {
	if size > MaxMessageSize {
		return fmt.Errorf("message has %d bytes, the limit is %d", size, MaxMessageSize)
	}
	return nil
}
