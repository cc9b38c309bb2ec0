package sites

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// Request is a message of one byte, which has the descriptor of a file. client/record_requests.c sends them.
type Request byte

const (
	// RequestScan asks for the file's entry. The server closes the connection once the table has it.
	RequestScan Request = iota
	// RequestScanWithPipe is for the connection that the processes of a container share. The server closes the second descriptor instead.
	RequestScanWithPipe
	// RequestKeepMapped precedes the event of a mapping whose file the agent cannot open. It has no reply.
	RequestKeepMapped
	// RequestKeepSource precedes the reads with a ring.FileRange in the file, once per second. It has no reply, and may use O_PATH.
	RequestKeepSource
	// RequestCloseFiles has a pipe instead of a file. The server closes it once it has closed the files that the connection has brought.
	RequestCloseFiles
	// RequestReleaseFile asks the agent to close a mapped file, so that it can be leased. The server then closes the second descriptor.
	RequestReleaseFile
	// RequestExcludePipe has a pipe that may carry an excluded script, and goes on with the ID of the sender's script
	// in hexadecimal. The server closes the connection once that script and all of its steps know the pipe.
	RequestExcludePipe
)

const (
	// A connection or request holds a descriptor of the agent, and a scan a few megabytes.
	maxRequestsPerUser, maxScansPerUser = 4096, 8
	acceptDelay                         = 100 * time.Millisecond
)

// userQueue keeps one user's requests, which may hang in a file system, from delaying those of others.
type userQueue struct {
	uid               uint32
	accepted, running *semaphore.Weighted
}

func (s *Server) acceptConnections(ctx context.Context) {
	for queues := map[uint32]userQueue{}; ; {
		connection, err := s.listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptDelay)
			continue
		}
		uid, err := readPeerUID(connection)
		queue, isKnown := queues[uid]
		if !isKnown {
			queue = userQueue{uid, semaphore.NewWeighted(maxRequestsPerUser), semaphore.NewWeighted(maxScansPerUser)}
			queues[uid] = queue
		}
		if err != nil || !queue.accepted.TryAcquire(1) {
			_ = connection.Close() // the shim finds no entry, and goes on
			continue
		}
		go func() {
			defer queue.accepted.Release(1)
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.CloseRead() })()
			s.serveConnection(connection, queue)
		}()
	}
}

// serveConnection has no timeout, since a container keeps its connection for as long as it runs.
func (s *Server) serveConnection(connection *net.UnixConn, queue userQueue) {
	for {
		message, files, err := receiveRequest(connection)
		switch {
		case err != nil:
			return
		case len(message) != 1 || Request(message[0]) == RequestScan:
			s.serveSlowRequest(message, files, queue)
			return
		case Request(message[0]) != RequestScanWithPipe:
			s.passFile(Request(message[0]), files[0], queue.uid)
			closeFiles(files)
		case queue.accepted.TryAcquire(1):
			go func() {
				defer queue.accepted.Release(1)
				s.serveSlowRequest(message, files, queue)
			}()
		default:
			closeFiles(files)
		}
	}
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		_ = file.Close() // nothing was written
	}
}

// serveSlowRequest closes files.
func (s *Server) serveSlowRequest(message []byte, files []*os.File, queue userQueue) {
	defer closeFiles(files)
	_ = queue.running.Acquire(context.Background(), 1) // that context never ends
	defer queue.running.Release(1)
	if err := s.serveRequest(message, files, queue.uid); err != nil {
		s.logger.Debug("cannot serve the request of a script", "uid", queue.uid, "error", err)
	}
}

func (s *Server) serveRequest(message []byte, files []*os.File, uid uint32) error {
	if serve := s.serveMessage.Load(); len(message) > 1 && serve != nil {
		return (*serve)(message, files)
	}
	version, err := readVersion(files[0])
	if err != nil {
		return err
	}
	_, err, _ = s.scans.Do(fmt.Sprint(version), func() (any, error) { return nil, s.scanFile(files[0], version) })
	s.passFile(RequestScan, files[0], uid)
	return err
}

func (s *Server) passFile(request Request, file *os.File, uid uint32) {
	if handle := s.handleFile.Load(); handle != nil {
		(*handle)(request, file, uid)
	}
}

func readPeerUID(connection *net.UnixConn) (uid uint32, err error) {
	socket, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlError := socket.Control(func(descriptor uintptr) {
		var credentials *unix.Ucred
		if credentials, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			uid = credentials.Uid
		}
	})
	return uid, errors.Join(controlError, err)
}

func receiveRequest(connection *net.UnixConn) (message []byte, files []*os.File, err error) {
	const maxMessageSize, maxDescriptorCount = 256, 3
	// The kernel discards the descriptors for which there is no room.
	message, control := make([]byte, maxMessageSize), make([]byte, unix.CmsgLen(4*maxDescriptorCount))
	size, controlSize, _, _, err := connection.ReadMsgUnix(message, control)
	if err != nil {
		return nil, nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlSize])
	if err != nil || len(messages) == 0 {
		return nil, nil, errors.Join(errors.New("the request has no descriptor"), err)
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) == 0 {
		return nil, nil, errors.Join(errors.New("the request has no descriptor"), err)
	}
	for _, descriptor := range descriptors {
		files = append(files, os.NewFile(uintptr(descriptor), "a file of the request"))
	}
	return message[:size], files, nil
}
