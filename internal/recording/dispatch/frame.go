// Package dispatch runs the tasks of a follower on the other stores and on workers.
//
//	follower: Pool ─TLS─▶ store or worker: Server ─pipes─▶ child process: Execute
//
// A Pool keeps one connection for each task in flight, and repeats a task elsewhere if its machine fails, is silent or
// is slow. A Server only copies bytes between a connection and one of its child processes, which have a low
// priority and write no file. The name of the protocol has the build ID, so another build fails in the TLS handshake.
package dispatch

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"reprise/internal/base/version"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/task"
)

// A frame is its kind, the size of its payload as four bytes, and the payload.
type frameKind byte

const (
	// frameGreeting starts a connection. Its payload is the number of the Server's child processes, as one byte.
	frameGreeting frameKind = iota + 1
	// frameTask has the gob of a request. The Server sends frameHeartbeat until it answers with one of the other two.
	frameTask
	frameHeartbeat
	frameResult
	// frameError has the text of the error of a task.Handler.
	frameError
)

const (
	frameHeaderSize   = 5
	maxPayloadSize    = 256 << 20
	heartbeatInterval = 250 * time.Millisecond
	// silenceTimeout is how long a Pool waits for any byte, and stallTimeout how long a Server does within a frame.
	silenceTimeout, stallTimeout = 3 * time.Second, 15 * time.Second
	// idleTimeout ends a connection or a child process that has had no task.
	idleTimeout = time.Minute
	// revocationInterval is how long either side relies on a check of the other's certificate.
	revocationInterval = 5 * time.Second
)

// RevocationCheck reports whether a certificate is revoked.
type RevocationCheck func(context.Context, pki.Principal) (bool, error)

func (isRevoked RevocationCheck) requireValid(ctx context.Context, holder pki.Principal) error {
	revoked, err := isRevoked(ctx, holder)
	if revoked {
		return fmt.Errorf("certificate %s of %s %q is revoked", holder.Serial, holder.Role, holder.Name)
	}
	return err
}

func getOwnProtocol() string { return "reprise-task/" + version.GetBuildID() }

// request is a task.Task for another process. Log is nil or a result of ExportingLog.ExportReads.
type request struct {
	Kind       task.Kind
	Input, Log []byte
}

type frameHeader struct {
	kind frameKind
	size int
}

func (h frameHeader) write(writer io.Writer) error {
	_, err := writer.Write(binary.LittleEndian.AppendUint32([]byte{byte(h.kind)}, uint32(h.size)))
	return err
}

func readHeader(reader io.Reader) (frameHeader, error) {
	var encoded [frameHeaderSize]byte
	_, err := io.ReadFull(reader, encoded[:])
	header := frameHeader{frameKind(encoded[0]), int(binary.LittleEndian.Uint32(encoded[1:]))}
	if err == nil && header.size > maxPayloadSize {
		err = fmt.Errorf("frame has %d bytes, the limit is %d", header.size, maxPayloadSize)
	}
	return header, err
}

func writeFrame(writer io.Writer, kind frameKind, payload []byte) error {
	err := frameHeader{kind, len(payload)}.write(writer)
	if err == nil && len(payload) > 0 {
		_, err = writer.Write(payload)
	}
	return err
}

func readFrame(reader io.Reader) (frameKind, []byte, error) {
	header, err := readHeader(reader)
	if err != nil {
		return 0, nil, err
	}
	payload := make([]byte, header.size)
	_, err = io.ReadFull(reader, payload)
	return header.kind, payload, err
}

// copyFrame writes header, and then its payload from reader.
func copyFrame(writer io.Writer, header frameHeader, reader io.Reader) error {
	err := header.write(writer)
	if err == nil {
		_, err = io.CopyN(writer, reader, int64(header.size))
	}
	return err
}

// timedConnection fails a call that takes longer than timeout.
type timedConnection struct {
	connection net.Conn
	timeout    time.Duration
}

func (c timedConnection) Read(buffer []byte) (int, error) {
	_ = c.connection.SetReadDeadline(time.Now().Add(c.timeout)) // Read reports that it is closed
	return c.connection.Read(buffer)
}

func (c timedConnection) Write(buffer []byte) (int, error) {
	_ = c.connection.SetWriteDeadline(time.Now().Add(c.timeout)) // Write reports that it is closed
	return c.connection.Write(buffer)
}
