package faults

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/testbed/driver"
	"reprise/testbed/faultcheck"
	"reprise/testbed/require"
)

// maxResidentSize is the cap on the peak memory of a node or a command. The damaged inputs claim 1 GiB or more.
const maxResidentSize = 768 << 20

// Sizes from docs/formats.md.
const (
	ringHeaderSize  = 4 << 10
	chunkSize       = 32 << 10
	chunkHeaderSize = 128
	spoolMagic      = "RPRSPOOL\x01"
)

func generateBytes(size int) []byte {
	contents := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(contents) // never fails
	return contents
}

func requireWithinMemoryCap(t *testing.T, name string, kibibytes string) {
	t.Helper()
	size, err := strconv.Atoi(strings.TrimSpace(kibibytes))
	require.NoError(t, err)
	if t.Logf("peak memory of %s: %d MiB", name, size>>10); size<<10 > maxResidentSize {
		t.Errorf("%s used %d bytes, expected at most %d", name, size<<10, maxResidentSize)
	}
}

// requireUnharmedFleet checks the peak memory of each node, the earlier recording, and that a new script is recorded.
func requireUnharmedFleet(t *testing.T, fleet *faultcheck.Fleet, recording string) {
	t.Helper()
	_, err := fleet.GetHost().NewRecordCommand("later", "script", driver.Command{Arguments: []string{"echo", secret}}).RunSuccessfully(t.Context())
	require.NoError(t, err)
	require.NoError(t, fleet.WaitUntilSaved(t.Context()))
	require.NoError(t, os.RemoveAll(filepath.Join(fleet.Admin.Home, "cache")))
	for _, name := range []string{recording, "later"} {
		if result := runReprise(t, fleet.Admin, "replay", name); result.ExitStatus != 0 || result.Stdout != secret+"\n" {
			t.Errorf("replay %s: %+v, expected the script's output", name, result)
		}
	}
	for index, pid := range append(fleet.ListStorePIDs(), fleet.GetAgentPID()) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		require.NoError(t, err)
		_, rest, _ := strings.Cut(string(status), "VmHWM:")
		kibibytes, _, _ := strings.Cut(rest, "kB")
		requireWithinMemoryCap(t, fmt.Sprint("node ", index), kibibytes)
	}
}

// requireReportedDamage requires each command to mark a gap or to fail with a message, within the memory cap.
func requireReportedDamage(t *testing.T, client driver.Client, run string) {
	t.Helper()
	// A child's ru_maxrss starts at that of its parent, so a small parent measures it.
	const measure = `import resource, subprocess, sys
status = subprocess.call(sys.argv[2:])
with open(sys.argv[1], "w") as file: print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=file)
sys.exit(status)`
	for _, name := range []string{"dump", "replay"} {
		command, path := client.NewCommand(name, run, "--json"), filepath.Join(t.TempDir(), "peak")
		command.Arguments = append([]string{"/usr/bin/python3", "-c", measure, path}, command.Arguments...)
		result, err := command.Run(t.Context())
		require.NoError(t, err)
		isError := result.ExitStatus == driver.ExitFailure && result.Stderr != ""
		isGap := name == "dump" && result.ExitStatus == 0 && strings.Contains(result.Stdout, `"data_loss"`) || result.ExitStatus == driver.ExitGap
		if !isError && !isGap || strings.Contains(result.Stderr, "goroutine ") {
			t.Errorf("%s %s: exit status %d, output ends with %q, expected a gap or an error", name, run, result.ExitStatus, result.Stdout[max(len(result.Stdout)-400, 0):])
		}
		t.Logf("%s %s: exit status %d: %.300s", name, run, result.ExitStatus, strings.TrimSpace(result.Stderr))
		kibibytes, err := os.ReadFile(path)
		require.NoError(t, err)
		requireWithinMemoryCap(t, name, string(kibibytes))
	}
}

// countingScript writes more than three chunks of events.
const countingScript = `i=0; while [ $i -lt 2000 ]; do echo $((i += 1)); done`

// recordAfterSignal starts a shell, stops or kills pids, and only then lets it run script.
func recordAfterSignal(t *testing.T, fleet *faultcheck.Fleet, run, script string, signal syscall.Signal, pids ...int) {
	t.Helper()
	fifoPath := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	script = `read -r line <"$0"; ` + script
	results := make(chan error, 1)
	go func() {
		_, err := fleet.GetHost().NewRecordCommand(run, "script", driver.Command{Arguments: []string{"sh", "-c", script, fifoPath}}).RunSuccessfully(t.Context())
		results <- err
	}()
	var fifo *os.File
	for err := error(syscall.ENXIO); errors.Is(err, syscall.ENXIO); time.Sleep(time.Millisecond) {
		if len(results) > 0 {
			t.Fatalf("the script ended before it opened %s: %v", fifoPath, <-results)
		}
		fifo, err = os.OpenFile(fifoPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
	}
	// On a busy machine, threads keep running for milliseconds after kill(2) returns.
	for _, pid := range pids {
		require.NoError(t, syscall.Kill(pid, signal))
		require.NoError(t, unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil))
	}
	require.NoError(t, errors.Join(fifo.Close(), <-results))
}

// overwriteChunks writes contents at offset in the ring's first 64 chunks, which hold the whole script.
func overwriteChunks(offset int, contents []byte) func(*os.File) error {
	return func(file *os.File) (err error) {
		for index := 0; index < 64 && err == nil; index++ {
			_, err = file.WriteAt(contents, int64(ringHeaderSize+index*chunkSize+offset))
		}
		return err
	}
}

func TestDamagedRingIsReported(t *testing.T) {
	t.Parallel()
	fleet, recording := recordSecret(t)
	for name, damage := range map[string]func(*os.File) error{
		"truncated":         func(file *os.File) error { return file.Truncate(ringHeaderSize) },
		"random-records":    overwriteChunks(chunkHeaderSize, generateBytes(chunkSize-chunkHeaderSize)),
		"saturated-records": overwriteChunks(chunkSize/2, bytes.Repeat([]byte{0xff}, chunkSize/2)),
		"saturated-headers": overwriteChunks(4, bytes.Repeat([]byte{0xff}, chunkHeaderSize-4)),
		"random-file":       func(file *os.File) error { _, err := file.Write(generateBytes(4 << 20)); return err },
	} {
		t.Run(name, func(t *testing.T) {
			recordAfterSignal(t, fleet, name, countingScript, syscall.SIGSTOP, fleet.GetAgentPID())
			paths, err := filepath.Glob(filepath.Join(fleet.GetRingDirectory(), "*.ring"))
			require.NoError(t, err)
			for _, path := range paths {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				require.NoError(t, damage(file))
				require.NoError(t, file.Close())
			}
			require.NoError(t, syscall.Kill(fleet.GetAgentPID(), syscall.SIGCONT))
			require.NoError(t, fleet.WaitUntilSaved(t.Context()))
			requireReportedDamage(t, fleet.Admin, name)
		})
	}
	requireUnharmedFleet(t, fleet, recording)
}

// encodeOversizedBody returns a zstd frame of run-length blocks that expands to 4 GiB.
func encodeOversizedBody() []byte {
	const blockSize, runLengthType = 128 << 10, 1
	frame := []byte{0x28, 0xb5, 0x2f, 0xfd, 0, 0x50} // no content size, and a window of 1 MiB
	for range 4 << 30 / blockSize {
		frame = binary.LittleEndian.AppendUint32(frame, blockSize<<3|runLengthType<<1) // the fourth byte is the one repeated
	}
	frame[len(frame)-4] |= 1 // the last block
	return frame
}

// rewriteSegments replaces each segment of a spool file that has a body. The checksums stay valid, so the stores accept them.
func rewriteSegments(contents []byte, damage func(header, body []byte) []byte) []byte {
	rewritten := []byte(spoolMagic)
	for index, rest := 0, contents[len(spoolMagic):]; len(rest) > 0; index++ {
		frame := rest[8 : 8+binary.LittleEndian.Uint32(rest)]
		rest = rest[8+len(frame):]
		headerSize, prefixSize := binary.Uvarint(frame[1:])
		if bodyOffset := 1 + prefixSize + int(headerSize); index > 0 && bodyOffset < len(frame) {
			frame = damage(frame[:bodyOffset], frame[bodyOffset:])
		}
		rewritten = binary.LittleEndian.AppendUint32(rewritten, uint32(len(frame)))
		rewritten = append(binary.LittleEndian.AppendUint32(rewritten, crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli))), frame...)
	}
	return rewritten
}

func TestDamagedSegmentIsReported(t *testing.T) {
	t.Parallel()
	hugeCount := binary.AppendUvarint(nil, 1<<40)
	for name, damage := range map[string]func(header, body []byte) []byte{
		"oversized-body":  func(header, _ []byte) []byte { return slices.Concat(header, encodeOversizedBody()) },
		"truncated-body":  func(header, body []byte) []byte { return slices.Concat(header, body[:len(body)/2]) },
		"unknown-version": func(header, body []byte) []byte { return slices.Concat([]byte{0xff}, header[1:], body) },
		"header-size":     func(header, body []byte) []byte { return slices.Concat(header[:1], hugeCount, header[1:], body) },
		// A time, no metadata and three empty columns precede the number of ranges.
		"range-count": func(_, body []byte) []byte {
			return slices.Concat([]byte{1, byte(12 + len(hugeCount))}, make([]byte, 12), hugeCount, body)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, recording := recordSecret(t)
			recordAfterSignal(t, fleet, name, countingScript, syscall.SIGKILL, fleet.ListStorePIDs()...)
			require.NoError(t, fleet.WaitUntilSpooled(t.Context()))
			require.NoError(t, fleet.RestartNodesAfter(t.Context(), func() {
				paths, err := filepath.Glob(filepath.Join(fleet.GetHost().Home, "data", "*", "*.segments"))
				require.NoError(t, err)
				for _, path := range paths {
					contents, err := os.ReadFile(path)
					require.NoError(t, err)
					require.NoError(t, os.WriteFile(path, rewriteSegments(contents, damage), 0o600))
				}
			}))
			require.NoError(t, fleet.WaitUntilSaved(t.Context()))
			requireReportedDamage(t, fleet.Admin, name)
			requireUnharmedFleet(t, fleet, recording)
		})
	}
}
