// Package resource names, in 8 bytes each, the files, bound addresses and kernel objects that a process has used.
//
// Retention keeps a run that shared one with a failure, and has to decide that from segment headers.
// A header is written without the process's working directory or its host's mounts, so a file is named by
// hashes of the last two components of its path. Unrelated files can therefore match, which only keeps a run
// longer, and a file matches itself through a relative path, a linked directory or another mount point.
package resource

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"math"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/kernelstate"
)

// Use is one use of a resource. From the lowest bit: flagWrite, flagListing, 16 bits of the hash of the
// parent directory's name or 0 if that is unknown, and the 32 bits of the hash of its own name.
type Use uint64

const (
	flagWrite   Use = 1
	flagListing Use = 2
	// flagsRedirection is a write through an inherited descriptor. Two of those do not conflict, since many scripts log to one file.
	flagsRedirection = flagWrite | flagListing

	// Any stands for more than MaxCount uses.
	Any Use = 0
	// Unknown stands for the uses that a gap or a restart hides.
	Unknown Use = 1
	// MaxCount bounds the uses that are listed for a stream or a recording.
	MaxCount = 8192
)

// Reads of these are how programs start, so they would connect all scripts with one that installs software.
var (
	systemPrefixes = []string{"/lib/", "/lib64/", "/bin/", "/sbin/", "/etc/ld.so."}
	codeSuffixes   = []string{".py", ".pyc", ".so"}
	codeParts      = []string{"/site-packages", "/node_modules/"}
	// These are the directories of programs and libraries in /usr and /usr/local, and in the share directory of each.
	codeDirectories       = []string{"bin", "sbin", "games", "include", "lib", "lib32", "lib64", "libx32", "libexec"}
	sharedCodeDirectories = []string{"java", "locale", "locale-langpack", "nodejs", "perl", "perl5", "python", "python3", "terminfo", "zoneinfo"}
	// TLS libraries, git and others list these as they start, and ResolveRelativePaths takes a listed directory for that of a relative write.
	systemListingPrefixes = []string{"/etc/ssl/certs", "/usr/share/ca-certificates", "/usr/share/git-core"}
	// Neither reads nor writes of these count.
	privatePrefixes = []string{"/dev/null", "/dev/zero", "/dev/pts/", "/dev/ptmx", "/dev/std", "/dev/fd/", "/dev/urandom", "/dev/random"}
)

func hashName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) | 1 }

func newUse(name, parent string, flags Use) Use {
	use := Use(hashName(name))<<18 | flags
	if parent != "" && parent != "." && parent != ".." {
		use |= Use(uint16(hashName(parent))) << 2
	}
	return use
}

// GetName returns the hash of the resource's own name.
func (u Use) GetName() uint32 { return uint32(u >> 18) }

func (u Use) isListing() bool { return u&flagsRedirection == flagListing }

func (u Use) getParent() uint16 { return uint16(u >> 2) }

// isInstalledCode reports whether name is in a directory of programs or libraries under /usr, or on the path to one.
func isInstalledCode(name string) bool {
	if !strings.HasPrefix(name, "/usr/") {
		return false
	}
	relative := strings.TrimPrefix(path.Clean(name), "/usr/")
	if !strings.Contains(relative, "/") || relative == "local/share" {
		return true
	}
	relative, isShared := strings.CutPrefix(strings.TrimPrefix(relative, "local/"), "share/")
	directory, _, _ := strings.Cut(relative, "/")
	if isShared {
		return slices.Contains(sharedCodeDirectories, directory)
	}
	return slices.Contains(codeDirectories, directory)
}

// isPythonLibrary reports whether name is in lib/python, with or without a version.
func isPythonLibrary(name string) bool {
	_, suffix, isFound := strings.Cut(name, "/lib/python")
	return isFound && (suffix == "" || strings.Contains("/0123456789", suffix[:1]))
}

func newFileUse(name string, flags Use) (use Use, isCounted bool) {
	matches := func(test func(string, string) bool, patterns []string) bool {
		return slices.ContainsFunc(patterns, func(pattern string) bool { return test(name, pattern) })
	}
	isSystem := matches(strings.HasPrefix, systemPrefixes) || isPythonLibrary(name) || isInstalledCode(name) ||
		flags.isListing() && matches(strings.HasPrefix, systemListingPrefixes)
	isCode := flags&flagWrite == 0 && (isSystem || matches(strings.HasSuffix, codeSuffixes) || matches(strings.Contains, codeParts))
	if name == "" || name == "/dev/tty" || isCode || matches(strings.HasPrefix, privatePrefixes) || strings.Contains(name, "__pycache__") {
		return 0, false
	}
	name = path.Clean(name)
	if kernelstate.IsKernelPath(name) {
		if _, isSetting := kernelstate.ClassifyPath(name); !isSetting {
			return 0, false
		}
	}
	return newUse(path.Base(name), path.Base(path.Dir(name)), flags), true
}

func formatPortName(port int) string { return "/" + strconv.Itoa(port) }

// newAddressUse names a port on any interface, since a server usually binds all of them.
func newAddressUse(address descriptor.Address, flags Use) (use Use, isCounted bool) {
	if address.Path != "" {
		return newFileUse(address.Path, flags)
	}
	return newUse(formatPortName(int(address.IP.Port())), "", flags), address.IP.Port() != 0
}

// NewPeerUse returns the use of a bound address that a peer, as descriptor.Address.String gives it, implies.
func NewPeerUse(peer string) (use Use, isCounted bool) {
	if address, err := netip.ParseAddrPort(peer); err == nil {
		return newAddressUse(descriptor.Address{IP: address}, 0)
	}
	return newFileUse(peer, 0)
}

// NewEndpointUse returns the use of a peer's address and port. isAlias says that the run has reached that port of that
// host through the loopback interface. Only an alias and a use that is none conflict.
func NewEndpointUse(endpoint netip.AddrPort, isAlias bool) Use {
	endpoint = netip.AddrPortFrom(endpoint.Addr().Unmap(), endpoint.Port())
	use := newKernelUse("endpoint "+endpoint.String(), 0) &^ (1 << 18) // with an even hash, it matches no file and no parent directory
	if isAlias {
		use |= flagsRedirection
	}
	return use
}

// debianHostAddress is the address of the host's own name in /etc/hosts on Debian and Ubuntu.
var debianHostAddress = netip.AddrFrom4([4]byte{127, 0, 1, 1})

// IsLocalHost reports whether address is one by which a script names its own host. Another loopback address may be a service of its own.
func IsLocalHost(address netip.Addr) bool {
	address = address.Unmap()
	return address == netip.AddrFrom4([4]byte{127, 0, 0, 1}) || address == debianHostAddress || address == netip.IPv6Loopback() || address.IsUnspecified()
}

// ListEndpointAliases returns an alias for each of hostAddresses and each port that peers has on the local host.
func ListEndpointAliases(peers, hostAddresses []string) (aliases []Use) {
	const dnsPort = 53
	for _, peer := range peers {
		local, err := netip.ParseAddrPort(peer)
		if err != nil || !IsLocalHost(local.Addr()) || local.Port() == dnsPort {
			continue
		}
		for _, text := range hostAddresses {
			if address, err := netip.ParseAddr(text); err == nil && address.IsGlobalUnicast() {
				aliases = append(aliases, NewEndpointUse(netip.AddrPortFrom(address, local.Port()), true))
			}
		}
		if len(aliases) > MaxCount {
			return []Use{Unknown}
		}
	}
	return aliases
}

// getFlags returns how the call of an Entry or Input uses a path on which it has effect.
func getFlags(e *event.Event, effect event.FileEffect) Use {
	switch openFlags := e.GetOpenFlags(); {
	case effect.IsChange(), effect == event.FileLink, openFlags&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC) != 0:
		return flagWrite
	case effect == event.FileWatch, openFlags&unix.O_DIRECTORY != 0:
		return flagListing
	default:
		return 0
	}
}

// newKernelUse names an object of the kernel without its host or namespace, as a file is named without its mount.
func newKernelUse(name string, flags Use) Use {
	return newUse("/"+name, "/kernel", flags) // no file name has a slash
}

// newProcessUse takes a PID, or the negated ID of a process group, which is the PID of its leader.
func newProcessUse(pid int32, flags Use) Use {
	return newKernelUse("process "+strconv.Itoa(int(max(pid, -pid))), flags)
}

// findObjectUse returns the use of an address, process, queue or System V object that an Entry or Input names.
func findObjectUse(e *event.Event) (use Use, isCounted bool) {
	switch e.Call {
	case unix.SYS_BIND:
		return newAddressUse(descriptor.ParseAddress(e.Buffers.Find(event.RolePeerAddress)), flagWrite)
	case unix.SYS_KILL, unix.SYS_RT_SIGQUEUEINFO:
		return newProcessUse(int32(e.Arguments[0]), flagWrite), e.Arguments[0] != 0 && e.Arguments[1] != 0
	case unix.SYS_MQ_OPEN, unix.SYS_MQ_UNLINK:
		return newKernelUse("queue "+string(e.Buffers.Find(event.RolePath)), flagWrite), true
	case unix.SYS_SEMGET, unix.SYS_MSGGET, unix.SYS_SHMGET:
		return newKernelUse(fmt.Sprint(e.Call, " ", e.Arguments[0]), flagWrite), e.Arguments[0] != unix.IPC_PRIVATE
	default:
		return 0, false
	}
}

// appendObjectChange adds a read and a redirection, which conflict with all that a write does. A write would also stand for
// the change of a directory, and some PIDs, ports and keys have the 16-bit hash of each directory's name.
func appendObjectChange(uses []Use, object Use) []Use {
	return append(uses, object&^flagsRedirection, object|flagsRedirection)
}

func appendTableUses(uses []Use, tables event.TableUse) []Use {
	if tables == (event.TableUse{}) {
		return uses
	}
	for table, isWritten := range kernelstate.AllTables(tables) {
		use := newKernelUse(table.Name, 0)
		if isWritten {
			use |= flagWrite
		}
		uses = append(uses, use)
	}
	return uses
}

func appendPathUses(uses []Use, name string, flags Use) []Use {
	if use, isCounted := newFileUse(name, flags); isCounted {
		return append(uses, use)
	}
	if !kernelstate.IsKernelPath(name) {
		return uses
	}
	tables, _ := kernelstate.ClassifyPath(path.Clean(name))
	if flags&flagWrite != 0 {
		return appendTableUses(uses, event.TableUse{Written: tables})
	}
	return appendTableUses(uses, event.TableUse{Read: tables})
}

func appendUses(uses []Use, e *event.Event) []Use {
	uses = appendSignalUses(uses, e)
	if use, isCounted := findObjectUse(e); isCounted {
		return appendObjectChange(uses, use)
	}
	for _, listed := range e.ListPaths() {
		if len(listed.Name) > 0 {
			uses = appendPathUses(uses, string(listed.Name), getFlags(e, listed.Effect))
		}
	}
	if isPrivilegedExec(e) {
		tables, _ := kernelstate.ClassifyCommand(e)
		return appendTableUses(uses, tables)
	}
	return appendTableUses(uses, kernelstate.ClassifyCall(e))
}

// privilegedPrograms are not recorded, so only their command lines show which tables they use.
var privilegedPrograms = []string{"sudo", "su", "doas", "mount", "umount", "fusermount", "fusermount3"}

func isPrivilegedExec(e *event.Event) bool {
	return e.Call.IsExec() && slices.Contains(privilegedPrograms, path.Base(string(e.Buffers.Find(event.RolePath))))
}

// ListUses returns the uses of an Entry or an Input. A call that fails counts too, since a race may be why it did.
func ListUses(e *event.Event) iter.Seq[Use] {
	return func(yield func(Use) bool) {
		var storage [event.MaxPathCount]Use
		for _, use := range appendUses(storage[:0], e) {
			if !yield(use) {
				return
			}
		}
	}
}

// ListInheritedUses returns the uses of the files and bound addresses that a script starts with, as after a shell's redirection, and of its working directory.
func ListInheritedUses(script *event.Script) (uses []Use) {
	if use, isCounted := newFileUse(script.WorkingDirectory, 0); isCounted {
		uses = append(uses, use)
	}
	for _, inherited := range script.Descriptors {
		for _, flags := range listInheritedFlags(&inherited) {
			if use, isCounted := newFileUse(inherited.Path, flags); isCounted {
				uses = append(uses, use)
			}
		}
		if use, isCounted := newAddressUse(descriptor.ParseAddress(inherited.LocalAddress), flagsRedirection); isCounted { // as with socket activation
			uses = append(uses, use)
		}
	}
	return uses
}

// listInheritedFlags returns the flags of each use that a script can make of the file behind inherited.
func listInheritedFlags(inherited *event.Inherited) (flags []Use) {
	isReadable, isWritable, fileType := inherited.IsReadable, inherited.IsWritable, inherited.Mode&unix.S_IFMT
	if !isReadable && !isWritable && (fileType == unix.S_IFREG || fileType == unix.S_IFIFO && path.IsAbs(inherited.Path)) {
		isReadable, isWritable = inherited.Descriptor == unix.Stdin, inherited.Descriptor != unix.Stdin // as in the summaries of earlier releases
	}
	if isReadable && fileType == unix.S_IFDIR {
		return []Use{flagListing}
	}
	if isReadable {
		flags = append(flags, 0)
	}
	if isWritable {
		flags = append(flags, flagsRedirection)
	}
	return flags
}

// newDescriptorLockUse says that a process has locked a descriptor which it may have inherited. It conflicts with nothing.
func newDescriptorLockUse(number int) Use {
	return newKernelUse("locked descriptor "+strconv.Itoa(number), 0)
}

// ListInheritedLocks returns a write of each inherited file of a script whose descriptor is locked in the sorted uses of its run.
func ListInheritedLocks(script *event.Script, uses []Use) (locks []Use) {
	for _, inherited := range script.Descriptors {
		_, isLocked := slices.BinarySearch(uses, newDescriptorLockUse(inherited.Descriptor))
		if use, isCounted := newFileUse(inherited.Path, flagWrite); isCounted && isLocked {
			locks = append(locks, use)
		}
	}
	return locks
}

// listPortNames returns the sorted names of all ports, which have no parent either.
var listPortNames = sync.OnceValue(func() (names []uint32) {
	for port := range math.MaxUint16 + 1 {
		names = append(names, hashName(formatPortName(port)))
	}
	slices.Sort(names)
	return names
})

func (u Use) isPort() bool {
	if u.getParent() != 0 {
		return false
	}
	_, isFound := slices.BinarySearch(listPortNames(), u.GetName())
	return isFound
}

func (u Use) isDotName() bool { return u.GetName() == hashName(".") || u.GetName() == hashName("..") }

// ResolveRelativePaths returns a copy of the uses of one run, with those that its relative paths may stand for. The directory
// of a write without a parent, and that of a listing of ".", is one that the run has opened, entered or started in.
func ResolveRelativePaths(uses []Use) []Use {
	hasRelativeWrite := slices.ContainsFunc(uses, func(use Use) bool {
		return use&flagWrite != 0 && use.getParent() == 0 && !use.isPort() && !use.IsGuess()
	})
	hasRelativeListing := slices.ContainsFunc(uses, func(use Use) bool { return use.isListing() && use.isDotName() })
	resolved := slices.Clone(uses)
	for _, directory := range uses {
		if directory&flagWrite != 0 || directory.isDotName() || directory.IsGuess() {
			continue
		}
		if name := directory.GetName(); hasRelativeWrite {
			// No file has an even hash, and two redirections do not conflict, so this conflicts only with a listing.
			resolved = append(resolved, Use(name&^1|2)<<18|Use(uint16(name))<<2|flagsRedirection)
		}
		if hasRelativeListing && !directory.isListing() {
			resolved = append(resolved, directory|flagListing)
		}
	}
	return resolved
}

// encodingPrefix is an address family that does not exist.
const encodingPrefix = "\xff\xff"

// Encode returns the use as a sockaddr, which is how a segment header lists it: release 0.1.0 skips an unknown family.
func (u Use) Encode() string {
	return string(binary.LittleEndian.AppendUint64([]byte(encodingPrefix), uint64(u)))
}

// Decode is the inverse of Encode. isUse is false for a real sockaddr.
func Decode(sockaddr []byte) (use Use, isUse bool) {
	if encoded, hasPrefix := bytes.CutPrefix(sockaddr, []byte(encodingPrefix)); hasPrefix && len(encoded) == 8 {
		return Use(binary.LittleEndian.Uint64(encoded)), true
	}
	return 0, false
}

// Set holds the uses of one run.
type Set struct {
	byName  map[uint32][]Use
	guesses map[Use]bool
	// The hashes are those of a Use's parent.
	isListed, hasWrittenChild, isWritten, hasChild map[uint16]bool
}

// NewSet returns the set of uses.
func NewSet(uses []Use) Set {
	set := Set{map[uint32][]Use{}, map[Use]bool{}, map[uint16]bool{}, map[uint16]bool{}, map[uint16]bool{}, map[uint16]bool{}}
	for _, use := range uses {
		if use.IsGuess() {
			set.guesses[use] = true
			continue
		}
		set.byName[use.GetName()] = append(set.byName[use.GetName()], use)
		set.isWritten[use.getWrittenName()], set.hasChild[use.getNamedParent()] = true, true
		if use.isListing() {
			set.isListed[uint16(use.GetName())] = true
		} else if use&flagWrite != 0 {
			set.hasWrittenChild[use.getParent()] = true
		}
	}
	return set
}

// Conflicts reports whether use and one in the set may be of the same resource, which at least one of them changes.
func (s Set) Conflicts(use Use) bool {
	if use.IsGuess() {
		return false
	}
	return len(s.byName) > 0 && use == Any || s.byName[Any.GetName()] != nil ||
		use&flagWrite != 0 && s.isListed[use.getParent()] || use.isListing() && s.hasWrittenChild[uint16(use.GetName())] ||
		slices.ContainsFunc(s.byName[use.GetName()], func(other Use) bool {
			return (use|other)&flagWrite != 0 && use&other&flagsRedirection != flagsRedirection &&
				(use.getParent() == other.getParent() || use.getParent() == 0 || other.getParent() == 0)
		})
}

// getWrittenName returns the hash that the children of a changed file would have as their parent, or 0.
func (u Use) getWrittenName() uint16 {
	if u&flagsRedirection != flagWrite {
		return 0
	}
	return uint16(u.GetName())
}

// getNamedParent is getParent, but 0 for a use that ResolveRelativePaths has added.
func (u Use) getNamedParent() uint16 {
	if u.GetName()&1 == 0 {
		return 0
	}
	return u.getParent()
}

// ConflictsThroughParent reports whether, of use and one in the set, one may have renamed, created or removed the directory of the other.
// It is true more often than Conflicts, as for each 'mkdir -p'.
func (s Set) ConflictsThroughParent(use Use) bool {
	name, parent := use.getWrittenName(), use.getNamedParent()
	return name != 0 && s.hasChild[name] || parent != 0 && s.isWritten[parent]
}
