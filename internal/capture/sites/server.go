package sites

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"reprise/internal/model/processor"
)

const (
	// tableVersion changes with the layout of a table and with the rules of Scan.
	tableVersion = 10
	// TablePattern matches the names of table files.
	TablePattern = "sites-*"

	// A request holds a descriptor of the agent, and a scan a few megabytes.
	maxRequestsPerUser, maxScansPerUser = 4096, 8
	// requestTimeout only ends idle connections. A starved shim or agent must not exceed it, or the file stays unscanned.
	requestTimeout = time.Minute
	acceptDelay    = 100 * time.Millisecond
)

// Server scans the files that shims send it. A request is one message with a descriptor. The
// server closes the connection once the table has the file's entry. It trusts nothing but that descriptor.
type Server struct {
	TablePath, SocketPath string

	table    table
	listener *net.UnixListener
	logger   *slog.Logger
	scans    singleflight.Group

	serveMessage atomic.Pointer[func([]byte, []*os.File) error]
	noteFile     atomic.Pointer[func(*os.File, uint32)]
}

// SetMessageHandler makes serve handle the requests of more than one byte, which are not for scans. The server closes their files.
func (s *Server) SetMessageHandler(serve func(message []byte, files []*os.File) error) {
	s.serveMessage.Store(&serve)
}

// SetFileHandler makes note see each file that a user sends for a scan, while its shim waits. The server closes the file.
func (s *Server) SetFileHandler(note func(file *os.File, uid uint32)) { s.noteFile.Store(&note) }

// StartServer serves a table in directory, which must be on tmpfs. identity is what scripts
// are to see instead of the host's processor, or nil. The caller closes the server.
func StartServer(directory, socketPath string, identity processor.Identity, logger *slog.Logger) (*Server, error) {
	// The scripts of an earlier agent keep their table, and so their identity.
	digest := sha256.Sum256([]byte(identity.Encode()))
	tablePath := filepath.Join(directory, fmt.Sprintf("sites-%d-%x", tableVersion, digest[:4]))
	s := &Server{TablePath: tablePath, SocketPath: socketPath, table: table{path: tablePath, identity: identity}, logger: logger}
	if err := s.table.open(); err != nil {
		return nil, fmt.Errorf("open the table of instruction sites: %w", err)
	}
	_ = os.Remove(socketPath) // that of an earlier agent; Listen reports any that remains
	var err error
	if s.listener, err = net.ListenUnix("unixpacket", &net.UnixAddr{Name: socketPath, Net: "unixpacket"}); err != nil {
		return nil, errors.Join(err, s.table.close())
	}
	if err := os.Chmod(socketPath, 0o666); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	go s.acceptConnections()
	return s, nil
}

// Close stops serving and leaves the table file. It does not wait for scans, since a file system may hang.
func (s *Server) Close() error {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	return errors.Join(s.listener.Close(), s.table.close())
}

// userQueue keeps one user's requests, which may hang in a file system, from delaying those of others.
type userQueue struct{ accepted, running *semaphore.Weighted }

func (s *Server) acceptConnections() {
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
			queue = userQueue{semaphore.NewWeighted(maxRequestsPerUser), semaphore.NewWeighted(maxScansPerUser)}
			queues[uid] = queue
		}
		if err != nil || !queue.accepted.TryAcquire(1) {
			_ = connection.Close() // the shim finds no entry, and goes on
			continue
		}
		go func() {
			defer queue.accepted.Release(1)
			defer connection.Close()
			_ = queue.running.Acquire(context.Background(), 1) // that context never ends
			defer queue.running.Release(1)
			if err := s.serveRequest(connection, uid); err != nil {
				s.logger.Debug("cannot scan a file for instruction sites", "uid", uid, "error", err)
			}
		}()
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

func (s *Server) serveRequest(connection *net.UnixConn, uid uint32) error {
	message, files, err := receiveRequest(connection)
	for _, file := range files {
		defer file.Close()
	}
	if err != nil {
		return err
	}
	if serve := s.serveMessage.Load(); len(message) > 1 && serve != nil {
		return (*serve)(message, files)
	}
	file := files[0]
	version, err := readVersion(file)
	if err != nil {
		return err
	}
	_, err, _ = s.scans.Do(fmt.Sprint(version), func() (any, error) { return nil, s.scanFile(file, version) })
	if note := s.noteFile.Load(); note != nil {
		(*note)(file, uid)
	}
	return err
}

func (s *Server) scanFile(file *os.File, version FileVersion) error {
	if s.table.hasEntry(version) {
		return nil
	}
	sites, scanError := Scan(file)
	// Whoever has no access to the content, as through O_PATH, must not decide the entry of every user.
	if _, isReadError := errors.AsType[*os.PathError](scanError); isReadError {
		return scanError
	}
	if current, err := readVersion(file); err != nil || current != version {
		return errors.Join(errors.New("the file changed during its scan"), err)
	}
	return errors.Join(s.table.addEntry(version, sites, scanError == nil), scanError)
}

func receiveRequest(connection *net.UnixConn) (message []byte, files []*os.File, err error) {
	const maxMessageSize, maxDescriptorCount = 256, 3
	// The kernel discards the descriptors for which there is no room.
	message, control := make([]byte, maxMessageSize), make([]byte, unix.CmsgLen(4*maxDescriptorCount))
	if err := connection.SetReadDeadline(time.Now().Add(requestTimeout)); err != nil {
		return nil, nil, err
	}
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

func readVersion(file *os.File) (FileVersion, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return FileVersion{}, err
	}
	if status.Mode&unix.S_IFMT != unix.S_IFREG {
		return FileVersion{}, errors.New("the descriptor is not that of a regular file")
	}
	return FileVersion{status.Dev, status.Ino, status.Size, status.Ctim.Nano()}, nil
}
