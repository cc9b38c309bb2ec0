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

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"reprise/internal/model/processor"
)

const (
	// tableVersion changes with the layout of a table and with the rules of Scan.
	tableVersion = 14
	// TablePattern matches the names of table files.
	TablePattern = "sites-*"
)

// Server scans the files that shims send it. It trusts nothing but the descriptor of each Request.
type Server struct {
	TablePath, SocketPath string
	// StopReceiving makes further requests fail, so that the shim puts the content of files in the ring. Those already sent are served.
	StopReceiving context.CancelFunc

	table    table
	listener *net.UnixListener
	logger   *slog.Logger
	scans    singleflight.Group

	serveMessage atomic.Pointer[func([]byte, []*os.File) error]
	handleFile   atomic.Pointer[func(Request, *os.File, uint32)]
}

// SetMessageHandler makes serve handle the requests of more than one byte, which are not for scans. The server closes their files.
func (s *Server) SetMessageHandler(serve func(message []byte, files []*os.File) error) {
	s.serveMessage.Store(&serve)
}

// SetFileHandler makes handle see each file that a user sends, after any scan and while the shim waits for that.
// The server closes the file.
func (s *Server) SetFileHandler(handle func(request Request, file *os.File, uid uint32)) {
	s.handleFile.Store(&handle)
}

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
	ctx, cancel := context.WithCancel(context.Background())
	s.StopReceiving = cancel
	if err := os.Chmod(socketPath, 0o666); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	go s.acceptConnections(ctx)
	return s, nil
}

// Close stops serving and leaves the table file. It does not wait for scans, since a file system may hang.
func (s *Server) Close() error {
	s.StopReceiving()
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	return errors.Join(s.listener.Close(), s.table.close())
}

func (s *Server) scanFile(file *os.File, version FileVersion) error {
	if s.table.hasEntry(version, file) {
		return nil
	}
	sites, scanError := Scan(file)
	// Whoever has no access to the content, as through O_PATH, must not decide the entry of every user.
	if _, isReadError := errors.AsType[*os.PathError](scanError); isReadError {
		return scanError
	}
	var samples []Sample
	if MayRecur(version.ChangeTime) {
		samples = readSamples(file, version.Size, sites)
	}
	if current, err := readVersion(file); err != nil || current != version {
		return errors.Join(errors.New("the file changed during its scan"), err)
	}
	return errors.Join(s.table.addEntry(version, sites, scanError == nil, samples...), scanError)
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
