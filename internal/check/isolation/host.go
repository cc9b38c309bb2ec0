package isolation

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Host describes one recorded host.
type Host struct {
	Name  string
	Files []File
}

// Namespaces are the open namespaces of a host, other than that of its mounts.
type Namespaces []*os.File

// GetRootDirectory returns the root directory of a host below the stageDirectory of PrepareNamespace.
func GetRootDirectory(stageDirectory, hostName string) string {
	return filepath.Join(GetHostsDirectory(stageDirectory), strings.TrimLeft(strings.ReplaceAll(hostName, "/", "_"), "."))
}

// GetHostsDirectory returns the parent of the root directories.
func GetHostsDirectory(stageDirectory string) string { return filepath.Join(stageDirectory, "hosts") }

// BuildRoot creates the root directory. mountPoints are those of the machine, and sharedDirectories stay the machine's own.
// It returns the directories of the machine that could not be mirrored, each with the reason.
func (h *Host) BuildRoot(stageDirectory string, mountPoints, sharedDirectories []string) (map[string]error, error) {
	builder := rootBuilder{
		GetRootDirectory(stageDirectory, h.Name), filepath.Join(stageDirectory, "work"), mountPoints, map[string]error{},
	}
	return builder.emptyDirectories, builder.build(h.Files, sharedDirectories)
}

// EnterNewNamespaces moves the calling thread to namespaces for the host. If hasOwnNetwork, that includes a network with the addresses.
func (h *Host) EnterNewNamespaces(hasOwnNetwork bool, addresses []netip.Addr) (namespaces Namespaces, err error) {
	const maxHostNameSize = 64
	flags := unix.CLONE_NEWUTS | unix.CLONE_NEWIPC
	if hasOwnNetwork {
		flags |= unix.CLONE_NEWNET
	}
	if err := unix.Unshare(flags); err != nil {
		return nil, fmt.Errorf("create the namespaces of host %q: %w", h.Name, err)
	}
	err = unix.Sethostname([]byte(h.Name[:min(len(h.Name), maxHostNameSize)]))
	if hasOwnNetwork {
		err = errors.Join(err, configureLoopback(addresses))
	}
	for _, name := range []string{"uts", "ipc", "net"} {
		namespace, openErr := os.Open("/proc/thread-self/ns/" + name)
		namespaces, err = append(namespaces, namespace), errors.Join(err, openErr)
	}
	return namespaces, err
}

// Enter moves the calling thread to the namespaces.
func (n Namespaces) Enter() error {
	for _, namespace := range n {
		if err := unix.Setns(int(namespace.Fd()), 0); err != nil {
			return fmt.Errorf("enter %s: %w", namespace.Name(), err)
		}
	}
	return nil
}

func configureLoopback(addresses []netip.Addr) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, _ := unix.NewIfreq("lo") // the name is short enough
	request.SetUint16(unix.IFF_UP)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request); err != nil {
		return fmt.Errorf("start the loopback interface: %w", err)
	}
	for index, address := range addresses {
		switch {
		case address.IsLoopback(), address.IsUnspecified(), address.IsLinkLocalUnicast() && address.Is6():
		case address.Is4():
			err = addIPv4Address(socket, fmt.Sprint("lo:", index), address)
		default:
			err = addIPv6Address(address)
		}
		if err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("add the address %s to the loopback interface: %w", address, err)
		}
	}
	return nil
}

func addIPv4Address(socket int, label string, address netip.Addr) error {
	request, err := unix.NewIfreq(label)
	if err != nil {
		return err
	}
	if err := errors.Join(request.SetInet4Addr(address.AsSlice()), unix.IoctlIfreq(socket, unix.SIOCSIFADDR, request)); err != nil {
		return err
	}
	return errors.Join(request.SetInet4Addr([]byte{0xff, 0xff, 0xff, 0xff}), unix.IoctlIfreq(socket, unix.SIOCSIFNETMASK, request))
}

func addIPv6Address(address netip.Addr) error {
	const loopbackIndex = 1
	socket, err := unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request := struct { // struct in6_ifreq
		address                      [16]byte
		prefixLength, interfaceIndex uint32
	}{address.As16(), uint32(address.BitLen()), loopbackIndex}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(socket), unix.SIOCSIFADDR, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return errno
	}
	return nil
}

// ConfineThread makes root the root directory of the caller's own mount namespace, and leaves the programs that the
// calling thread executes no capability to undo that or to control their supervisor.
func ConfineThread(root, workingDirectory string) error {
	return confineThread(root, workingDirectory, 0)
}

// confineThread also changes the user and the group of the process to id, unless that is 0.
func confineThread(root, workingDirectory string, id int) error {
	if err := errors.Join(mount(root, root, "", unix.MS_BIND|unix.MS_REC, ""), os.Chdir(root)); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return fmt.Errorf("pivot_root to %s: %w", root, err)
	}
	if err := errors.Join(unix.Unmount(".", unix.MNT_DETACH), os.Chdir(workingDirectory)); err != nil {
		return err
	}
	for _, capability := range []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_PTRACE, unix.CAP_DAC_READ_SEARCH, unix.CAP_SETFCAP} {
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0); err != nil {
			return fmt.Errorf("drop capability %d: %w", capability, err)
		}
	}
	if id != 0 {
		if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(id), syscall.Setuid(id)); err != nil {
			return fmt.Errorf("become the user %d: %w", id, err)
		}
	}
	// This also clears the ambient set. A program of root regains what the bounding set has.
	err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
	return errors.Join(err, installFilter())
}
