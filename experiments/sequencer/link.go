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

// link is a connection whose messages are queued until flush.
type link struct {
	connection net.Conn
	reader     *bufio.Reader

	mutex  sync.Mutex
	queued []byte

	writeMutex sync.Mutex
	sending    []byte
}

func newLink(connection net.Conn) *link {
	return &link{connection: connection, reader: bufio.NewReaderSize(connection, 1<<16)}
}

func (l *link) queueMessage(process uint32, value uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queued = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(l.queued, process), value)
}

func (l *link) flush() {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	l.sending, l.queued = l.queued, l.sending[:0]
	l.mutex.Unlock()
	if len(l.sending) > 0 {
		_, _ = l.connection.Write(l.sending) // the reader sees the error too
	}
}

func (l *link) endStage() {
	l.queueMessage(endMarker, 0)
	l.flush()
}

// receiveStage calls handle until an endMarker. It calls endBatch whenever no further message has arrived yet.
func (l *link) receiveStage(handle func(process uint32, value uint64), endBatch func()) error {
	var message [messageSize]byte
	for {
		if _, err := io.ReadFull(l.reader, message[:]); err != nil {
			return err
		}
		process := binary.LittleEndian.Uint32(message[:])
		if process == endMarker {
			endBatch()
			return nil
		}
		if handle(process, binary.LittleEndian.Uint64(message[4:])); l.reader.Buffered() < messageSize {
			endBatch()
		}
	}
}
