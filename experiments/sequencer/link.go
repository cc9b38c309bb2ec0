package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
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

// newLink returns a link that, if polls is set, never sleeps and flushes itself while it receives.
func newLink(connection net.Conn, polls bool) (*link, error) {
	created, source := &link{connection: connection}, io.Reader(connection)
	if polls {
		raw, err := connection.(syscall.Conn).SyscallConn()
		if err != nil {
			return nil, err
		}
		source = &pollingReader{raw, created.flush}
	}
	created.reader = bufio.NewReaderSize(source, 1<<16)
	return created, nil
}

// pollingReader repeats a nonblocking read, and calls beforeRead before each attempt.
type pollingReader struct {
	raw        syscall.RawConn
	beforeRead func()
}

func (r *pollingReader) Read(buffer []byte) (size int, err error) {
	read := func(descriptor uintptr) { size, err = syscall.Read(int(descriptor), buffer) }
	for err = syscall.EAGAIN; errors.Is(err, syscall.EAGAIN); {
		r.beforeRead()
		if closedErr := r.raw.Control(read); closedErr != nil {
			return 0, closedErr
		}
	}
	if err == nil && size == 0 {
		err = io.EOF
	}
	return max(0, size), err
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
