package checkpoint

import (
	"bytes"
	"io"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func openOwnFile(t *testing.T, name string, flag int) *os.File {
	t.Helper()
	file, err := os.OpenFile("/proc/self/"+name, flag, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func newOwnTracker(t *testing.T) WriteTracker {
	const userModeOnly = 1
	var faults *os.File
	if descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, userModeOnly|unix.O_CLOEXEC, 0, 0); errno == 0 {
		faults = os.NewFile(descriptor, "userfaultfd")
		t.Cleanup(func() { _ = faults.Close() })
	}
	return NewWriteTracker(openOwnFile(t, "clear_refs", os.O_WRONLY), faults)
}

// describeMapping returns memory, with the flags of the mapping that contains it.
func describeMapping(t *testing.T, memory []byte) []ListedMapping {
	listing, _ := io.ReadAll(openOwnFile(t, "smaps", os.O_RDONLY))
	start := uint64(uintptr(unsafe.Pointer(&memory[0])))
	for _, mapping := range ParseMappings(string(listing)) {
		if mapping.Start <= start && start < mapping.End {
			mapping.Start, mapping.End = start, start+uint64(len(memory))
			return []ListedMapping{mapping}
		}
	}
	return nil
}

func TestSecondRoundReadsExactlyThePagesThatChanged(t *testing.T) {
	const size = 3 * maxChunkSize
	tracker := newOwnTracker(t)
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || tracker == nil {
		t.Skipf("the kernel tracks no writes, or mmap failed: %v", err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
	copy(memory, bytes.Repeat([]byte{1}, size-pageSize))
	copied := newMemoryCopy(openOwnFile(t, "pagemap", os.O_RDONLY), tracker)
	source, mappings := openOwnFile(t, "mem", os.O_RDONLY), describeMapping(t, memory)
	tracker.reset(mappings)
	if err := copied.copyMappings(mappings, source); err != nil {
		t.Fatal(err)
	}

	memory[maxChunkSize], memory[size-1] = 2, 3
	_, _ = unix.Getrandom(memory[5*pageSize:][:8], 0)
	_ = unix.Madvise(memory[:pageSize], unix.MADV_DONTNEED)
	expected, actual := bytes.Clone(memory), make([]byte, size) // which also maps the discarded page again
	if err := copied.copyMappings(describeMapping(t, memory), source); err != nil {
		t.Fatal(err)
	}
	if _, err := copied.ReadAt(actual, int64(mappings[0].Start)); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the copy differs from the memory; error %v", err)
	}
	if copied.reader.size != 4*pageSize {
		t.Errorf("the second round read %d bytes, expected 4 pages", copied.reader.size)
	}
}
