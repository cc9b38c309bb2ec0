package sites

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/testbed/require"
)

func startServer(t *testing.T, directory string) *Server {
	t.Helper()
	server, err := StartServer(directory, filepath.Join(directory, "scan"), nil, slog.Default())
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() }) // the test may have closed it
	return server
}

func createDirectory(t *testing.T) string {
	t.Helper()
	directory, err := os.MkdirTemp("/dev/shm", "sites")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// requestScan does what the shim does, with a descriptor that is opened with flags.
func requestScan(t *testing.T, server *Server, path string, flags int) FileVersion {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0)
	require.NoError(t, err)
	defer file.Close()
	connection, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: server.SocketPath})
	require.NoError(t, err)
	defer connection.Close()
	_, _, err = connection.WriteMsgUnix([]byte{0}, unix.UnixRights(int(file.Fd())), nil)
	require.NoError(t, err)
	_, err = io.ReadAll(connection)
	require.NoError(t, err)
	version, _ := readVersion(file) // the zero value is in no table
	return version
}

// readSiteCounts parses the table file as the shim does.
func readSiteCounts(t *testing.T, server *Server) map[FileVersion]uint64 {
	t.Helper()
	content, err := os.ReadFile(server.TablePath)
	require.NoError(t, err)
	var header TableHeader
	require.NoError(t, binary.Read(bytes.NewReader(content), binary.LittleEndian, &header))
	counts := map[FileVersion]uint64{}
	for rest := content[headerSize:header.Size]; len(rest) > 0; {
		var entry TableEntry
		require.NoError(t, binary.Read(bytes.NewReader(rest), binary.LittleEndian, &entry))
		if _, isDuplicate := counts[entry.Version]; isDuplicate {
			t.Fatalf("%+v has two entries", entry.Version)
		}
		counts[entry.Version], rest = entry.SiteCount, rest[entrySize+measureSites(entry.SiteCount):]
	}
	return counts
}

func TestServerAddsEachVersionOnce(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t)
	server, path := startServer(t, directory), filepath.Join(directory, "library")
	require.NoError(t, os.WriteFile(path, assemble(t, "rdtsc", "cpuid"), 0o600))
	requestScan(t, server, path, unix.O_PATH)
	requestScan(t, server, path, os.O_WRONLY)
	requestScan(t, server, directory, os.O_RDONLY)
	if counts := readSiteCounts(t, server); len(counts) > 0 {
		t.Fatalf("descriptors without content have the entries %v", counts)
	}
	first := requestScan(t, server, path, os.O_RDONLY)

	require.NoError(t, server.Close())
	server = startServer(t, directory)
	requestScan(t, server, path, os.O_RDONLY)
	require.NoError(t, os.WriteFile(path, []byte("no program"), 0o600))
	second := requestScan(t, server, path, os.O_RDONLY)
	if counts := readSiteCounts(t, server); len(counts) != 2 || counts[first] != 2 || counts[second] != Unscanned {
		t.Errorf("the entries are %v, expected 2 sites and then an unscanned file", counts)
	}
}

// Version 7 is the last whose scans omit the perlStepFunctions.
func TestServerIgnoresTableWithoutPerlSteps(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t)
	server := startServer(t, directory)
	require.NoError(t, server.table.addEntry(FileVersion{Inode: 1}, nil, true))
	require.NoError(t, server.Close())
	digestSuffix := server.TablePath[len(server.TablePath)-8:]
	require.NoError(t, os.Rename(server.TablePath, filepath.Join(filepath.Dir(server.TablePath), "sites-7-"+digestSuffix)))
	if counts := readSiteCounts(t, startServer(t, directory)); len(counts) > 0 {
		t.Errorf("the entries are %v, expected none from the table of version 7", counts)
	}
}

func TestFullTableIsReplaced(t *testing.T) {
	t.Parallel()
	server := startServer(t, createDirectory(t))
	for inode := range uint64(2 * TableSize / (maxSiteCount * event.SiteSize)) {
		require.NoError(t, server.table.addEntry(FileVersion{Inode: inode}, make([]event.Site, maxSiteCount), true))
		if counts := readSiteCounts(t, server); counts[FileVersion{Inode: inode}] != maxSiteCount {
			t.Fatalf("the entries are %v, expected one of inode %d", counts, inode)
		}
	}
}
