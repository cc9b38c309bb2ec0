package isolation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// confinerName is argv[0] of the process that builds a host and becomes the program. argv[1] is its Confinement.
const confinerName = "reprise-check-confiner"

// NewNamespaceAttributes returns those of a process that builds hosts, and that ends with the calling thread.
func NewNamespaceAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNS, Setsid: true, Pdeathsig: unix.SIGKILL,
		UidMappings: listMappings("uid_map", os.Geteuid()), GidMappings: listMappings("gid_map", os.Getegid()),
		GidMappingsEnableSetgroups: os.Geteuid() == 0,
		AmbientCaps: []uintptr{
			unix.CAP_SYS_ADMIN, unix.CAP_NET_ADMIN, unix.CAP_NET_BIND_SERVICE, unix.CAP_SYS_PTRACE, unix.CAP_SETPCAP,
			unix.CAP_DAC_OVERRIDE,
		},
	}
}

// listMappings maps each ID to itself: all that exist for root, and otherwise the caller's.
func listMappings(fileName string, ownID int) (mappings []syscall.SysProcIDMap) {
	content, err := os.ReadFile("/proc/self/" + fileName)
	if err != nil || os.Geteuid() != 0 {
		return []syscall.SysProcIDMap{{ContainerID: ownID, HostID: ownID, Size: 1}}
	}
	for line := range strings.Lines(string(content)) {
		var first, outer, size int
		if _, err := fmt.Sscan(line, &first, &outer, &size); err == nil {
			mappings = append(mappings, syscall.SysProcIDMap{ContainerID: first, HostID: first, Size: size})
		}
	}
	return mappings
}

// Confinement describes a host for one program that acts for the scripts, such as a private server.
type Confinement struct {
	// StageDirectory is an empty directory, and SharedDirectories are the only real ones that the program can change.
	StageDirectory    string
	SharedDirectories []string
	WorkingDirectory  string
	// ID, unless it is 0, is the user and the group that root changes to.
	ID int
}

// NewCommand returns a command without an environment, whose process is the first of its PID namespace.
func (c *Confinement) NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	encoded, _ := json.Marshal(c) // it has only strings and a number
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args = append([]string{confinerName, string(encoded), path}, arguments...)
	command.Env, command.SysProcAttr = []string{}, NewNamespaceAttributes()
	return command
}

// An initializer runs on the first thread, whose namespaces the program gets.
func init() {
	if os.Args[0] == confinerName {
		fmt.Fprintln(os.Stderr, "reprise: enter the sandbox:", runConfiner())
		os.Exit(1)
	}
}

func runConfiner() error {
	var c Confinement
	mountPoints, err := ListMountPoints()
	if err = errors.Join(err, json.Unmarshal([]byte(os.Args[1]), &c)); err != nil {
		return err
	}
	if err := PrepareNamespace(c.StageDirectory); err != nil {
		return err
	}
	host := Host{Name: "server"}
	root := GetRootDirectory(c.StageDirectory, host.Name)
	unix.Umask(0o022) // another user must be able to enter the directories
	if _, err := host.BuildRoot(c.StageDirectory, mountPoints, c.SharedDirectories); err != nil {
		return err
	}
	_, err = host.EnterNewNamespaces(true, nil)
	if err = errors.Join(err, unix.Chmod(root+"/dev/shm", 0o1777)); err != nil {
		return err
	}
	if err := confineThread(root, c.WorkingDirectory, c.ID); err != nil {
		return err
	}
	// A change of the user has cleared the signal.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	return syscall.Exec(os.Args[2], os.Args[2:], os.Environ())
}
