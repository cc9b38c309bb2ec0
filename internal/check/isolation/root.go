// Package isolation builds the hosts on which the scripts of an attempt run for real.
//
// Its callers are inside new user, PID, mount and network namespaces. Each host has a root directory in memory, in
// which this machine's directories are the lower layers of overlays. So a script sees the machine's programs and modules,
// changes no real file, and cannot connect to a real Unix socket. Its network has only a loopback interface.
package isolation

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// File is the initial state of one path.
type File struct {
	// Path is absolute.
	Path string
	// Mode has the permissions, and the type unless it is a regular file. Content is the target of a symbolic link.
	Mode    fs.FileMode
	Content []byte
	// Age is the time since the last modification.
	Age time.Duration
	// IsAbsent hides the machine's file.
	IsAbsent bool
}

// ResolvePath follows the machine's symbolic links in the part of path that exists.
func ResolvePath(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if directory := filepath.Dir(path); directory != path {
		return filepath.Join(ResolvePath(directory), filepath.Base(path))
	}
	return path
}

// IsKernelPath reports whether a path is in a file system that a host does not take from the machine or the recording.
func IsKernelPath(path string) bool {
	isBelow := func(directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }
	return isBelow("/proc") || isBelow("/sys") || isBelow("/dev") && !strings.HasPrefix(path, "/dev/shm/")
}

// rootBuilder builds the root directory of one host.
type rootBuilder struct {
	root, workDirectory string
	mountPoints         []string
	emptyDirectories    map[string]error
}

// ListMountPoints returns those of the caller's namespace.
func ListMountPoints() ([]string, error) {
	mounts, err := procfs.GetMounts()
	mountPoints := make([]string, len(mounts))
	for index, mount := range mounts {
		mountPoints[index] = mount.MountPoint
	}
	return mountPoints, err
}

func mount(source, target, fileSystem string, flags uintptr, options string) error {
	if err := unix.Mount(source, target, fileSystem, flags, options); err != nil {
		return fmt.Errorf("mount %s on %s: %w", source, target, err)
	}
	return nil
}

func mountDirectory(source, target, fileSystem string, flags uintptr, options string) error {
	if err := os.MkdirAll(target, 0o755); err != nil {
		return err
	}
	return mount(source, target, fileSystem, flags, options)
}

func bindFile(source, target string) error {
	return errors.Join(os.WriteFile(target, nil, 0o600), mount(source, target, "", unix.MS_BIND, ""))
}

func setReadOnly(target string) error {
	if err := unix.MountSetattr(unix.AT_FDCWD, target, unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return fmt.Errorf("make %s read-only: %w", target, err)
	}
	return nil
}

// PrepareNamespace mounts a tmpfs on stageDirectory, and the procfs of the caller's PID namespace on /proc.
func PrepareNamespace(stageDirectory string) error {
	if err := mount("none", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	return errors.Join(mount("tmpfs", stageDirectory, "tmpfs", 0, "mode=755"), mountProcfs("/proc"))
}

func mountProcfs(target string) error {
	return mountDirectory("proc", target, "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "")
}

// build writes the files before it mounts the overlays, whose upper layers they become. The caller thus owns their directories.
func (b *rootBuilder) build(files []File, sharedDirectories []string) error {
	if err := errors.Join(os.MkdirAll(b.root, 0o755), os.MkdirAll(b.workDirectory, 0o700)); err != nil {
		return err
	}
	root, err := os.OpenRoot(b.root)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, file := range files {
		if err := createFile(root, file); err != nil {
			return fmt.Errorf("restore %q: %w", file.Path, err)
		}
	}
	if err := b.mirrorChildren("/"); err != nil {
		return err
	}
	for _, file := range files {
		if file.IsAbsent {
			_ = root.RemoveAll("." + file.Path) // what the caller may not remove stays, as it would outside
		}
	}
	if err := b.mountKernelDirectories(); err != nil {
		return err
	}
	for _, directory := range sharedDirectories {
		if err := mountDirectory(directory, b.root+directory, "", unix.MS_BIND, ""); err != nil {
			return err
		}
	}
	return nil
}

func createFile(root *os.Root, file File) error {
	name := "." + file.Path
	if _, err := os.Lstat(file.Path); err != nil && file.IsAbsent {
		return nil //nolint:nilerr // there is nothing to hide
	}
	if err := root.MkdirAll(filepath.Dir(name), 0o755); err != nil || file.IsAbsent {
		return err
	}
	switch file.Mode.Type() { //nolint:exhaustive // the others are restored as regular files
	case fs.ModeDir:
		return root.MkdirAll(name, 0o755)
	case fs.ModeSymlink:
		return root.Symlink(string(file.Content), name)
	default:
		modificationTime := time.Now().Add(-file.Age)
		return errors.Join(
			root.WriteFile(name, file.Content, 0o600),
			root.Chmod(name, file.Mode),
			root.Chtimes(name, modificationTime, modificationTime),
		)
	}
}

// mirrorChildren adds the entries of a directory that contains a mount point. In a user namespace it cannot be a lower layer itself.
func (b *rootBuilder) mirrorChildren(directory string) error {
	entries, _ := os.ReadDir(directory) // the scripts could not read it either
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		restored, restoredErr := os.Lstat(b.root + path)
		var err error
		switch {
		case IsKernelPath(path):
		case entry.IsDir() && (restoredErr != nil || restored.IsDir()):
			err = b.mirrorDirectory(path)
		case restoredErr == nil:
		case entry.Type() == fs.ModeSymlink:
			target, _ := os.Readlink(path)
			err = os.Symlink(target, b.root+path)
		case entry.Type().IsRegular():
			err = errors.Join(bindFile(path, b.root+path), setReadOnly(b.root+path))
		}
		if _, statErr := os.Lstat(path); err != nil && statErr == nil {
			return err
		}
	}
	return nil
}

func (b *rootBuilder) mirrorDirectory(path string) error {
	target := b.root + path
	if err := os.MkdirAll(target, 0o755); err != nil {
		return err
	}
	if original, err := os.Stat(path); err == nil {
		_ = os.Chmod(target, original.Mode()|0o700) // the caller has just created it
	}
	if b.containsMount(path) {
		return b.mirrorChildren(path)
	}
	workDirectory, err := os.MkdirTemp(b.workDirectory, "")
	if err != nil {
		return err
	}
	escape := strings.NewReplacer(`\`, `\\`, `,`, `\,`, `:`, `\:`).Replace
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,userxattr", escape(path), escape(target), escape(workDirectory))
	err = mount("overlay", target, "overlay", 0, options)
	if err == nil || path == "/usr" || path == "/etc" {
		return err
	}
	if unix.Access(path, unix.X_OK) == nil { // otherwise the scripts could not use it either
		b.emptyDirectories[path] = errors.Unwrap(err) // as on autofs
	}
	return nil
}

func (b *rootBuilder) containsMount(directory string) bool {
	return slices.ContainsFunc(b.mountPoints, func(mountPoint string) bool { return strings.HasPrefix(mountPoint, directory+"/") })
}

// mountKernelDirectories leaves nothing writable that acts on the machine, also for scripts of root.
func (b *rootBuilder) mountKernelDirectories() error {
	err := errors.Join(
		mountProcfs(b.root+"/proc"), mountDirectory("/sys", b.root+"/sys", "", unix.MS_BIND|unix.MS_REC, ""), setReadOnly(b.root+"/sys"),
		mountDirectory("devpts", b.root+"/dev/pts", "devpts", 0, "newinstance,ptmxmode=666"), os.MkdirAll(b.root+"/dev/shm", 0o755),
	)
	for _, name := range []string{"sys", "sysrq-trigger", "irq", "bus", "fs", "acpi", "scsi", "dynamic_debug"} {
		path := b.root + "/proc/" + name
		if _, statErr := os.Lstat(path); statErr == nil {
			err = errors.Join(err, mount(path, path, "", unix.MS_BIND, ""), setReadOnly(path))
		}
	}
	for _, name := range []string{"null", "zero", "full", "random", "urandom", "tty"} {
		err = errors.Join(err, bindFile("/dev/"+name, b.root+"/dev/"+name), setReadOnly(b.root+"/dev/"+name))
	}
	for name, target := range map[string]string{
		"fd": "/proc/self/fd", "stdin": "/proc/self/fd/0", "stdout": "/proc/self/fd/1", "stderr": "/proc/self/fd/2", "ptmx": "pts/ptmx",
	} {
		err = errors.Join(err, os.Symlink(target, b.root+"/dev/"+name))
	}
	return err
}
