package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"reprise/internal/base/atomicfile"
	"reprise/internal/base/retry"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/sites"

	"golang.org/x/sys/unix"
)

// lockDirectory creates a directory that belongs to the agent, sets its mode, and holds an
// exclusive lock on it until unlockDirectory.
func lockDirectory(path string, mode fs.FileMode) (*os.File, error) {
	if err := atomicfile.MakeTraversableDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(claimDirectory(directory, mode), syncAncestors(path)); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// syncAncestors makes the directory at path durable, with its mode and the entries that lead to it.
func syncAncestors(path string) error {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		directory, err := os.Open(path)
		if err != nil {
			return nil //nolint:nilerr // the agent did not create what it cannot read
		}
		// A read-only or special file system has nothing to sync.
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EROFS) {
			return err
		}
	}
	return nil
}

// ownFilePatterns match the rings, the spool, and what the agent keeps beside its socket. Temporary files start with a dot.
var ownFilePatterns = []string{
	"*" + ringSuffix, "*" + registrationSuffix, "*" + sizeSuffix, "*" + stateSuffix, "*" + unsavedSuffix,
	ring.GroupDirectoryPrefix + "*", ring.ProfilesName,
	sites.TablePattern, "*" + segmentsSuffix, "*" + blobSuffix, "*" + damagedSuffix,
	"*.sock", "*.scan", "*.refusals", "agent", "agent.*", ".*", "lost+found",
}

// checkDedicated fails if changing the mode of the directory at path to mode could deny other programs access.
func checkDedicated(path string, mode fs.FileMode) error {
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() == mode {
		return nil //nolint:nilerr // lockDirectory creates it or reports the error
	}
	entries, _ := os.ReadDir(path) // likewise
	isForeign := func(entry fs.DirEntry) bool {
		return !slices.ContainsFunc(ownFilePatterns, func(pattern string) bool {
			isMatch, _ := filepath.Match(pattern, entry.Name()) // the patterns are valid
			return isMatch
		})
	}
	if slices.Contains([]string{"/dev/shm", "/tmp", "/var/tmp"}, filepath.Clean(path)) || slices.ContainsFunc(entries, isForeign) {
		return fmt.Errorf("other programs use %s, and the agent needs a directory of its own: configure %s", path, filepath.Join(path, "reprise"))
	}
	return nil
}

func claimDirectory(directory *os.File, mode fs.FileMode) error {
	info, err := directory.Stat()
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() {
		return fmt.Errorf("the directory belongs to user %d, and the agent runs as user %d", owner, os.Geteuid())
	}
	err = retry.AcquireReleased(func() error { return unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB) })
	if err != nil {
		return fmt.Errorf("another agent uses the directory: %w", err)
	}
	return directory.Chmod(mode)
}

// unlockDirectory does not rely on the close, since a child between its fork and its exec shares the lock.
func unlockDirectory(directory *os.File) error {
	return errors.Join(unix.Flock(int(directory.Fd()), unix.LOCK_UN), directory.Close())
}

// readMonotonicOffset returns the offset of CLOCK_MONOTONIC in the time namespace of a directory
// of /proc, which is unknown if the kernel has no time namespaces or hides the process.
func readMonotonicOffset(process string) (offset time.Duration, isKnown bool) {
	content, _ := os.ReadFile("/proc/" + process + "/timens_offsets")
	var seconds, nanoseconds int64
	_, err := fmt.Sscan(string(content), new(string), &seconds, &nanoseconds)
	return time.Duration(seconds)*time.Second + time.Duration(nanoseconds), err == nil
}

// getClockOffset returns the offset of the agent's own time namespace.
func getClockOffset() time.Duration {
	offset, _ := readMonotonicOffset("self")
	return offset
}

func getMemorySize() (int64, error) {
	var info unix.Sysinfo_t
	err := unix.Sysinfo(&info)
	return int64(info.Totalram) * int64(info.Unit), err
}
