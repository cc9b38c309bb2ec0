package check

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"

	"reprise/internal/check/proxy"
)

// forwarderNames are programs that only relay a port, so that their threads say nothing about the service.
var forwarderNames = []string{"docker-proxy", "rootlessport", "rootlesskit", "slirp4netns", "pasta", "conmon", "socat", "ssh", "kubectl"}

// serviceFinder finds the processes of the scratch services on this machine. --setup may restart them.
type serviceFinder struct {
	processes map[int][]procfs.Proc // by peer
}

// findProcesses omits a service that is remote, or whose descriptors the caller may not list.
func (f *serviceFinder) findProcesses(routes []proxy.Route) map[int][]string {
	if f.processes == nil {
		f.processes = map[int][]procfs.Proc{}
	}
	hasEnded := func(process procfs.Proc) bool {
		status, err := process.Stat()
		return err != nil || status.State == "Z"
	}
	found := map[int][]string{}
	for index, route := range routes {
		if route.Peer != index || route.IsPrivate() {
			continue
		}
		if known, isKnown := f.processes[index]; !isKnown || slices.ContainsFunc(known, hasEnded) {
			f.processes[index] = findListeners(route.Scratch[0])
		}
		for _, process := range f.processes[index] {
			found[index] = append(found[index], strconv.Itoa(process.PID))
		}
	}
	return found
}

// findListeners treats what it cannot read as empty.
func findListeners(address netip.AddrPort) (listeners []procfs.Proc) {
	const listenState = 10
	system, err := procfs.NewDefaultFS()
	if err != nil || !address.Addr().IsLoopback() {
		return nil
	}
	version4, _ := system.NetTCP()  //nolint:staticcheck // one read for each check does not justify a netlink library
	version6, _ := system.NetTCP6() //nolint:staticcheck // as above
	isListener := map[string]bool{}
	for _, socket := range slices.Concat(version4, version6) {
		isReached := socket.LocalAddr.IsUnspecified() || socket.LocalAddr.Equal(address.Addr().AsSlice())
		if socket.St == listenState && socket.LocalPort == uint64(address.Port()) && isReached {
			isListener[fmt.Sprintf("socket:[%d]", socket.Inode)] = true
		}
	}
	processes, _ := system.AllProcs()
	for _, process := range processes {
		targets, _ := process.FileDescriptorTargets()
		if !slices.ContainsFunc(targets, func(target string) bool { return isListener[target] }) {
			continue
		}
		if name, _ := process.Comm(); !isAncestor(process.PID) && !slices.Contains(forwarderNames, name) {
			listeners = append(listeners, process)
		}
	}
	return listeners
}

// isAncestor reports whether the tree of a process includes this one, and so is never idle.
func isAncestor(processID int) bool {
	for current := os.Getpid(); current > 0; {
		if current == processID {
			return true
		}
		process, _ := procfs.NewProc(current) // an unreadable process has no parent
		status, _ := process.Stat()
		current = status.PPID
	}
	return false
}
