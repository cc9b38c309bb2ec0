package shim

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/base/cmdline"
	"reprise/internal/capture/launch"
)

const (
	// maxShebangSize is how much of a file the kernel examines (BINPRM_BUF_SIZE).
	maxShebangSize = 256
	// maxProgramCount bounds a chain of interpreters and wrappers, which may be circular.
	maxProgramCount = 12
)

// MainPackage identifies the reprise binary of any release, which is never recorded: it holds the private keys of its host.
const MainPackage = "reprise/cmd/reprise"

// ErrUnrecordable is wrapped by the error for a program that runs, but that the shim cannot enter.
var ErrUnrecordable = errors.New("it runs unrecorded, as a hidden component")

// ListPrograms returns the files that argv leads to, through "#!" lines and wrappers such as env(1).
// An error concerns the last of them.
func ListPrograms(argv []string) (paths []string, err error) {
	for len(argv) > 0 {
		path, resolvedArgv, err := launch.ResolveCommand(argv)
		if lookupError, isLookupError := errors.AsType[*exec.Error](err); isLookupError {
			return append(paths, argv[0]), lookupError.Err
		}
		if paths = append(paths, path); len(paths) > maxProgramCount {
			return paths, errors.New("too many levels of interpreters")
		}
		if argv, err = findNextCommand(path, resolvedArgv[1:]); err != nil {
			return paths, err
		}
	}
	return paths, nil
}

// findNextCommand returns the interpreter of a script, the command of a wrapper, or nil.
func findNextCommand(path string, arguments []string) ([]string, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("it is not readable, so %w", ErrUnrecordable)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, maxShebangSize))
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(header, []byte(elf.ELFMAG)) {
		return parseShebang(header)
	}
	if err := CheckExecutable(file); err != nil {
		return nil, err
	}
	return cmdline.FindWrappedCommand(slices.Concat([]string{path}, arguments)), nil
}

func parseShebang(header []byte) ([]string, error) {
	firstLine, _, _ := strings.Cut(string(header), "\n")
	line, hasShebang := strings.CutPrefix(firstLine, "#!")
	words := strings.Fields(line)
	switch {
	case !hasShebang || len(words) == 0:
		return nil, errors.New("neither an ELF file nor a script with a #! line")
	case strings.HasSuffix(line, "\r") && (len(words) == 1 || filepath.Base(words[0]) == "env"):
		return nil, errors.New("the #! line ends with a carriage return: convert the file to LF line endings")
	}
	return words, nil
}

// UserChangers are the programs that run a command as another user, and whether each is setuid. They read the
// host's password hashes and policy, so they are never recorded themselves.
var UserChangers = map[string]bool{"sudo": true, "su": true, "doas": true, "runuser": false}

// Obstacle is why the shim cannot enter a program.
type Obstacle uint8

// The results of find_obstacle in client/record_exec.c.
const (
	ObstaclePrivileges Obstacle = iota + 1
	ObstacleFormat
	ObstacleLoader
	ObstacleReprise
)

var obstacleErrors = map[Obstacle]error{
	ObstaclePrivileges: fmt.Errorf("it is setuid, setgid or has file capabilities, so %w; if it runs a command, put 'reprise record' inside it", ErrUnrecordable),
	ObstacleFormat:     fmt.Errorf("it is an invalid ELF file or not an x86-64 program, so %w", ErrUnrecordable),
	ObstacleLoader:     errors.New("its dynamic loader is missing or not readable"),
	ObstacleReprise:    fmt.Errorf("it is Reprise itself, so %w", ErrUnrecordable),
}

// CheckExecutable asks the shim whether it can enter an ELF file. Without an environment it examines its standard input and exits with any Obstacle.
func CheckExecutable(file *os.File) error {
	image, err := RecordImage.Open()
	if err != nil {
		return err
	}
	defer image.Close()
	const imagePath = "/proc/self/fd/1"
	pid, err := syscall.ForkExec(imagePath, []string{FileName}, &syscall.ProcAttr{Files: []uintptr{file.Fd(), image.Fd()}})
	if err != nil {
		return fmt.Errorf("start the shim: %w", err)
	}
	var status syscall.WaitStatus
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		_, err = syscall.Wait4(pid, &status, 0, nil)
	}
	if err != nil || !status.Exited() {
		return errors.Join(fmt.Errorf("the shim's check ended with the wait status %#x", status), err)
	}
	return obstacleErrors[Obstacle(status.ExitStatus())]
}

// CanReplaceExecutableLink reports whether /proc/PID/exe would name a program that the caller records. See client/record_identity.c.
// The chroot shows that a new user namespace has capabilities, which AppArmor may deny.
func CanReplaceExecutableLink(ctx context.Context) bool {
	if os.Geteuid() == 0 {
		return true
	}
	command := exec.CommandContext(ctx, "/bin/sh", "-c", "")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER, Chroot: "/"}
	mode, _ := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0)
	return mode <= 0 && command.Run() == nil
}
