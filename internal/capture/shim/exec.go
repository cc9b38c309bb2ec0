package shim

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/launch"
	"reprise/internal/capture/ring"
)

// NoProgram is the descriptor that tells the shim to execute its own arguments, as the script's first access.
const NoProgram = 0xffffffff

// NoChunk is the ChunkIndex of a carrier, which client/record_exec.c describes.
const NoChunk = 0xffffffff

// ParameterPrefix starts the last environment variable of the shim, which client/record_exec.c describes.
const ParameterPrefix = "REPRISE_SHIM="

// Parameters follow ParameterPrefix in hexadecimal.
type Parameters struct {
	RingDescriptor int32
	// IsRingClosed is 1 if the shim is to open the ring by its path, in place of RingDescriptor.
	IsRingClosed uint16
	// IsRingKept is 1 if RingDescriptor is the first of the descriptors of client/record_isolation.c.
	IsRingKept uint16
	// Program is a descriptor or NoProgram.
	Program                      uint32
	ChunkIndex, MappedChunkCount uint32
	Denials                      Capabilities
	// ClockOffset and ClockOrigin follow time namespaces; see client/record_isolation.c.
	ClockOffset, ClockOrigin int64
	// PathSizes are the lengths of the paths that precede the program's. The shim takes no path from the ring, which a
	// process that has dropped its privileges can still write.
	PathSizes [PathCount]uint16
	_         [8 - PathCount]uint16
	// LauncherInode and LauncherModificationTime are those of ring.Launcher.
	LauncherInode            uint64
	LauncherModificationTime int64
}

// The indexes of Parameters.PathSizes.
const (
	PathRing = iota
	PathSiteTable
	PathScanner
	PathLauncher
	PathProfiles // empty on a host without AppArmor
	PathCount
)

// formatVariable returns the last environment variable of a script's first shim. No other process has the ring yet.
func formatVariable(parameters Parameters, header *ring.Header, programPath string) string {
	getPath := func(field []byte) string { return unix.ByteSliceToString(field[:len(field)-1]) }
	var paths string
	profilesPath := filepath.Join(filepath.Dir(getPath(header.Path[:])), ring.ProfilesName)
	if _, err := os.Stat(profilesPath); err != nil {
		profilesPath = ""
	}
	for index, path := range [PathCount]string{
		PathRing: getPath(header.Path[:]), PathSiteTable: getPath(header.SiteTablePath[:]),
		PathScanner: getPath(header.ScannerPath[:]), PathLauncher: getPath(header.Launcher.Path[:]),
		PathProfiles: profilesPath,
	} {
		paths, parameters.PathSizes[index] = paths+path, uint16(len(path))
	}
	parameters.LauncherInode = header.Launcher.Inode
	parameters.LauncherModificationTime = header.Launcher.ModificationTime
	encoded := unsafe.Slice((*byte)(unsafe.Pointer(&parameters)), unsafe.Sizeof(parameters))
	return fmt.Sprintf("%s%x%s%s", ParameterPrefix, encoded, paths, programPath)
}

// ThreadsVariable is an environment variable whose value "parallel" lets a script's threads run at the same time, so that they have
// their native speed and data races. It is off because replay then usually halts where two threads first
// interact. Turn it on to catch a failure that disappears under recording. See journal/threads.md.
const ThreadsVariable = "REPRISE_THREADS"

// Restrictions are what the recording policy and the sandbox forbid the shim.
type Restrictions struct {
	Exclusion []ring.AutomatonState
	Denied    Capabilities
	// Launcher is nil unless the programs of other users are recorded as steps.
	Launcher *ring.Launcher
}

// ExecRecorded replaces the calling process by the program at path, which records
// into the ring file at ringPath. image is the open RecordImage. It returns only on failure.
func ExecRecorded(image *os.File, ringPath string, restrictions Restrictions, path string, argv []string) error {
	ringDescriptor, err := unix.Open(ringPath, unix.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("open the ring %s: %w", ringPath, err)
	}
	if err = ring.CheckFile(ringDescriptor); err == nil {
		err = ring.SetOutputStreams(ringDescriptor)
	}
	if err == nil {
		err = ring.SetExclusion(ringDescriptor, restrictions.Exclusion)
	}
	if err == nil && restrictions.Launcher != nil {
		err = ring.SetLauncher(ringDescriptor, restrictions.Launcher)
	}
	if err == nil && os.Getenv(ThreadsVariable) == "parallel" {
		err = ring.SetParallelThreads(ringDescriptor)
	}
	var header *ring.Header
	if err == nil {
		header, err = ring.ReadHeader(ringDescriptor)
	}
	if err != nil {
		return errors.Join(err, unix.Close(ringDescriptor))
	}
	parameters := Parameters{
		RingDescriptor: int32(ringDescriptor), Program: NoProgram,
		MappedChunkCount: uint32(getMappedChunkCount()), Denials: restrictions.Denied,
	}
	err = launch.Exec(GetDescriptorPath(image), argv, formatVariable(parameters, header, path))
	runtime.KeepAlive(image) // its finalizer would close the descriptor before the exec
	return errors.Join(fmt.Errorf("execute the shim: %w", err), unix.Close(ringDescriptor))
}

// getMappedChunkCount returns how many chunks of the ring the script's processes map. The shim
// raises RLIMIT_AS by that size, which a hard limit prevents. The script then loses at most 1/64 of it.
func getMappedChunkCount() uint64 {
	const limitDivisor = 64
	limit := unix.Rlimit{Max: unix.RLIM_INFINITY}
	_ = unix.Getrlimit(unix.RLIMIT_AS, &limit) // cannot fail for this resource
	return min(ring.ChunkCount, limit.Max/limitDivisor/ring.ChunkSize)
}

// CheckKernel returns an error if the kernel lacks a feature that the shim needs.
func CheckKernel() error {
	if err := unix.Prctl(unix.PR_SET_SYSCALL_USER_DISPATCH, unix.PR_SYS_DISPATCH_OFF, 0, 0, 0); err != nil {
		return fmt.Errorf("the kernel lacks Syscall User Dispatch: %w", err)
	}
	// With a length of 0 the kernel only validates the advice.
	if _, _, errno := unix.RawSyscall(unix.SYS_MADVISE, 0, 0, unix.MADV_POPULATE_WRITE); errno != 0 {
		return fmt.Errorf("the kernel lacks MADV_POPULATE_WRITE (Linux 5.14): %w", errno)
	}
	return nil
}

// CheckHost returns an error if the shim could not run on this host.
func CheckHost() error {
	image, err := RecordImage.Open()
	if err != nil {
		return err
	}
	_, err = FindDeniedCapabilities()
	return errors.Join(CheckKernel(), err, image.Close())
}
