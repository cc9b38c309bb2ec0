package replay_test

import (
	"bufio"
	"crypto/rand"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
)

// startCacheDaemon serves one client. Before each reply it stores a random entry at the end of a mapped file of 9 MiB.
func startCacheDaemon(t *testing.T) (cachePath, address string) {
	t.Helper()
	const cacheSize = 9 << 20
	cachePath = writeFile(t, filepath.Join(t.TempDir(), "cache"), strings.Repeat("\xff", cacheSize))
	file, err := os.OpenFile(cachePath, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	cache, err := unix.Mmap(int(file.Fd()), 0, cacheSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		defer func() { _ = unix.Munmap(cache) }()
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		for requests := bufio.NewScanner(connection); requests.Scan(); {
			copy(cache[cacheSize-8:], rand.Text())
			_, _ = connection.Write([]byte("\n"))
		}
	}()
	return cachePath, listener.Addr().String()
}

func TestLargeCacheThatDaemonRewritesReplays(t *testing.T) {
	t.Parallel()
	cachePath, address := startCacheDaemon(t)
	log, recorded := shimtest.Record(t, python, "-c", `
import mmap, os, socket, sys
cache = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
daemon = socket.create_connection(sys.argv[2].split(":"))
for _ in range(2):
    daemon.sendall(b"lookup\n")
    daemon.recv(1)
    print(cache[0], cache[-8:].decode())`, cachePath, address)
	if strings.Count(recorded.Stdout, "255 ") != 2 {
		t.Fatalf("recorded %+v, expected 2 entries", recorded)
	}
	if gaps := log.ListProcesses()[0].Gaps; len(gaps) != 1 || !strings.Contains(gaps[0].Detail, "is being modified") {
		t.Errorf("the gaps are %+v, expected one for the changing file", gaps)
	}
	requireReproduced(t, log, recorded)
}

func TestSmallCacheThatChangesBetweenCallsIsListedAsGap(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, python, "-c", `
import mmap, os, sys, time
file = os.open(sys.argv[1], os.O_RDWR)
cache = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
is_spinning = mmap.mmap(-1, 1)
if not os.fork():
    while not is_spinning[0]: time.sleep(0.001)
    os.write(file, b"1")
    os._exit(0)
is_spinning[0] = 1
while cache[0] == ord("0"): pass
print("changed")`, writeFile(t, filepath.Join(t.TempDir(), "cache"), "0"))
	gaps := log.ListProcesses()[0].Gaps
	if !slices.ContainsFunc(gaps, func(gap event.Gap) bool { return strings.Contains(gap.Detail, "is being modified") }) {
		t.Errorf("the gaps are %+v, expected one for the changing file", gaps)
	}
}

func TestSSSDClientIsToldNotToMapItsCache(t *testing.T) {
	t.Parallel()
	for features, expected := range map[event.Features]string{event.AllFeatures: "b'NO'\n", event.FeatureMappedCaches - 1: "None\n"} {
		options := shimtest.Options{Ring: ring.DefaultParameters}
		options.Ring.Features = features
		log, recorded := shimtest.RecordWith(t, options, python, "-c", `
import ctypes
getenv = ctypes.CDLL(None).getenv
getenv.restype = ctypes.c_char_p
print(getenv(b"SSS_NSS_USE_MEMCACHE"))`)
		if recorded.Stdout != expected {
			t.Errorf("recorded %+v with the features %#x, expected the output %q", recorded, features, expected)
		}
		requireReproduced(t, log, recorded)
	}
}
