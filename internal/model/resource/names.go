package resource

import "net/netip"

// HashFileName returns the Use.GetName of the files with the given last component.
func HashFileName(name string) uint32 { return hashName(name) }

// HashPort returns the Use.GetName of the port of address.
func HashPort(address netip.AddrPort) uint32 { return hashName(formatPortName(int(address.Port()))) }

// IsSharedFile reports whether such a use of a path can connect two scripts. Loading code does not, and neither does
// /dev/null.
func IsSharedFile(path string, isWrite bool) bool {
	var flags Use
	if isWrite {
		flags = flagWrite
	}
	_, isCounted := newFileUse(path, flags)
	return isCounted
}

// IsWrite reports whether the use changes its resource.
func (u Use) IsWrite() bool { return u&flagWrite != 0 }

// IsPort reports whether the use is of a port.
func (u Use) IsPort() bool { return u.isPort() }

// IsKernelObject reports whether the use is of a process, a queue, a System V object or a table of the kernel.
func (u Use) IsKernelObject() bool { return u.getParent() == newKernelUse("", 0).getParent() }
