package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync"
)

// A message is a u32 process and a u64 value. Its meaning depends on the direction and the stage.
const (
	messageSize = 12
	// endMarker, in place of a process, ends a stage.
	endMarker = 1<<32 - 1
)

// link is a connection on which messages that are queued during one write share the next.
type link struct {
	reader    *bufio.Reader
	hasQueued chan struct{}

	mutex  sync.Mutex
	queued []byte
}

func newLink(connection net.Conn) *link {
	created := &link{reader: bufio.NewReaderSize(connection, 1<<16), hasQueued: make(chan struct{}, 1)}
	go func() {
		var sending []byte
		for range created.hasQueued {
			created.mutex.Lock()
			sending, created.queued = created.queued, sending[:0]
			created.mutex.Unlock()
			if len(sending) > 0 {
				_, _ = connection.Write(sending) // the reader sees the error too
			}
		}
	}()
	return created
}

func (l *link) sendMessage(process uint32, value uint64) {
	l.mutex.Lock()
	l.queued = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(l.queued, process), value)
	l.mutex.Unlock()
	select {
	case l.hasQueued <- struct{}{}:
	default:
	}
}

// receiveStage calls handle until an endMarker. isLast says that no further message has arrived yet.
func (l *link) receiveStage(handle func(process uint32, value uint64, isLast bool)) error {
	var message [messageSize]byte
	for {
		if _, err := io.ReadFull(l.reader, message[:]); err != nil {
			return err
		}
		process := binary.LittleEndian.Uint32(message[:])
		if process == endMarker {
			return nil
		}
		handle(process, binary.LittleEndian.Uint64(message[4:]), l.reader.Buffered() < messageSize)
	}
}
