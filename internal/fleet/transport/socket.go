package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"math/bits"
	"net"
	"sync"
)

const (
	tlsRecordSize    = 16 << 10
	minReadSize      = 8 << 10
	maxReadSize      = 128 << 10
	socketWriteSize  = 256 << 10
	minPooledLogSize = 15
)

// socket lies beneath TLS, which would otherwise make a system call for each record.
type socket struct {
	net.Conn
	readBuffer, unread []byte

	mutex   sync.Mutex
	pending []byte // not nil during writeFrames
}

func newSocket(connection net.Conn) *socket {
	return &socket{Conn: connection, readBuffer: make([]byte, minReadSize)}
}

// Read enlarges the read buffer once it was full. Most connections of a store never fill the first.
func (s *socket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		count, err := s.Conn.Read(s.readBuffer)
		if count == 0 {
			return 0, err
		}
		if s.unread = s.readBuffer[:count]; count == len(s.readBuffer) && count < maxReadSize {
			s.readBuffer = make([]byte, maxReadSize)
		}
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == nil {
		return s.Conn.Write(data)
	}
	if len(s.pending)+len(data) > socketWriteSize {
		if _, err := s.Conn.Write(s.pending); err != nil {
			return 0, err
		}
		s.pending = s.pending[:0]
	}
	s.pending = append(s.pending, data...)
	return len(data), nil
}

// frameWriter sends batches of frames on a TLS connection over a socket.
type frameWriter struct {
	socket    *socket
	plaintext *bufio.Writer // joins small frames into one record
}

func newFrameWriter(connection *tls.Conn) frameWriter {
	return frameWriter{socket: connection.NetConn().(*socket), plaintext: bufio.NewWriterSize(connection, tlsRecordSize)}
}

func (w frameWriter) writeFrames(frames []frame) error {
	buffer := allocateBuffer(socketWriteSize)
	defer releaseBuffer(buffer)
	w.socket.mutex.Lock()
	w.socket.pending = buffer[:0]
	w.socket.mutex.Unlock()
	for _, next := range frames {
		writeFrame(w.plaintext, next)
	}
	flushErr := w.plaintext.Flush()
	w.socket.mutex.Lock()
	defer w.socket.mutex.Unlock()
	_, writeErr := w.socket.Conn.Write(w.socket.pending)
	w.socket.pending = nil
	return errors.Join(flushErr, writeErr)
}

// bufferPools holds large buffers by the logarithm of their capacity. A store's
// heap is small, so without reuse it would collect garbage every few requests.
var bufferPools [bits.UintSize]sync.Pool

// allocateBuffer returns size bytes with arbitrary contents.
func allocateBuffer(size int) []byte {
	if size < 1<<minPooledLogSize {
		return make([]byte, size)
	}
	logSize := bits.Len(uint(size - 1))
	if pooled, isFound := bufferPools[logSize].Get().(*[]byte); isFound {
		return (*pooled)[:size]
	}
	return make([]byte, size, 1<<logSize)
}

func releaseBuffer(buffer []byte) {
	if cap(buffer) >= 1<<minPooledLogSize {
		bufferPools[bits.Len(uint(cap(buffer)-1))].Put(&buffer)
	}
}
