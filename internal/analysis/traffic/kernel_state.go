package traffic

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/kernelstate"
)

// This file turns the uses of the kernel's configuration into requests. The key is a whole table, such as the routes
// of one network namespace, since a dump, a lookup and the validation of a change all depend on many entries.

// routingErrors are those that a change of links, addresses, routes or filters can cause.
var routingErrors = []unix.Errno{
	unix.ENETUNREACH, unix.EHOSTUNREACH, unix.ENETDOWN, unix.EADDRNOTAVAIL, unix.ENODEV, unix.EPERM, unix.EACCES,
}

// IsRoutingError reports whether an access to a network socket that fails with errno is a request to the kernel.
func IsRoutingError(errno unix.Errno) bool { return slices.Contains(routingErrors, errno) }

// IsNetworkSocket reports whether description, which may be nil, sends packets.
func IsNetworkSocket(description *descriptor.Description) bool {
	return description.IsSocket() &&
		(description.Family == unix.AF_INET || description.Family == unix.AF_INET6 || description.Family == unix.AF_PACKET)
}

// kernelUse is what one call, or the inputs between two accesses, did to the kernel's configuration.
type kernelUse struct {
	event.TableUse
	network descriptor.NetworkNamespace
	// setting is the path of a file in /proc/sys or /sys that is in no table, or "".
	setting          string
	isSettingWritten bool
	// refusal is the error of a netlink change, which is then a read.
	refusal unix.Errno
}

// netlinkChange is a change whose acknowledgment may follow.
type netlinkChange struct {
	use    kernelUse
	span   callSpan
	socket descriptor.ID
}

// kernelState is the part of a Decoder that follows the kernel's configuration.
type kernelState struct {
	localRequest
	// inputUses has the uses by the inputs since the last access, and inputCall the last such input.
	inputUses []kernelUse
	inputCall event.Call
	// change is nil unless the last accesses were its send and peeks at its socket.
	change *netlinkChange
	// awaitsReply is true if the last netlink transfer was a send.
	awaitsReply bool
	// refusal is that of the request being emitted.
	refusal unix.Errno
}

func isNetlinkSocket(description *descriptor.Description) bool {
	return description.IsSocket() && description.Family == unix.AF_NETLINK
}

// addKernelPath notes an operation on a file in /proc or /sys.
func (u *kernelUse) addKernelPath(kind protocol.Kind, path string) {
	switch tables, isSetting := kernelstate.ClassifyPath(path); {
	case isSetting:
		u.setting, u.isSettingWritten = path, kind.IsMutation()
	case kind.IsMutation():
		u.Written |= tables
	default:
		u.Read |= tables
	}
}

// addInput notes an ioctl or a socket option.
func (k *kernelState) addInput(input *event.Event, table *descriptor.Table) {
	use := kernelUse{TableUse: kernelstate.ClassifyCall(input), network: table.GetNetworkNamespace()}
	if use.TableUse == (event.TableUse{}) {
		return
	}
	if input.GetErrno() != 0 {
		use.TableUse = use.ConvertToRead()
	}
	if socket := table.Get(int(input.Arguments[0])); socket.IsSocket() {
		use.network = socket.Network
	}
	k.inputCall = input.Call
	if last := len(k.inputUses) - 1; last >= 0 && k.inputUses[last].network == use.network {
		k.inputUses[last].Add(use.TableUse)
	} else {
		k.inputUses = append(k.inputUses, use)
	}
}

// flushKernelUses emits what precedes the Entry of an access.
func (d *Decoder) flushKernelUses(entered *access.Access) {
	kernel := &d.kernel
	if kernel.change != nil && (!entered.IsReceive() || entered.Description == nil || entered.Description.ID != kernel.change.socket) {
		d.finishNetlinkChange(0)
	}
	for _, use := range kernel.inputUses {
		d.emitKernelRequest(use, getInputSpan(kernel.inputCall, d.lastTime, entered.Entry))
	}
	kernel.inputUses = kernel.inputUses[:0]
}

// finishNetlinkChange emits the pending change, if there is one. The kernel serializes changes with one lock, so the sends of
// a race overlap, and only the refusal shows which came second: as a read, it follows every change that began before its end.
func (d *Decoder) finishNetlinkChange(errno unix.Errno) {
	change := d.kernel.change
	if change == nil {
		return
	}
	if errno != 0 {
		change.use.TableUse, change.use.refusal = change.use.ConvertToRead(), errno
	}
	d.kernel.change = nil
	d.emitKernelRequest(change.use, change.span)
}

// addNetlinkTransfer takes an access to a netlink socket. The kernel applies a request during its send.
func (d *Decoder) addNetlinkTransfer(ctx context.Context, transfer *access.Access) error {
	if transfer.Exit == nil {
		return nil
	}
	datagram, err := transfer.ReadPayload(ctx)
	if err != nil || len(datagram) == 0 {
		return err
	}
	socket := transfer.Description
	use, span := kernelUse{network: socket.Network}, getAccessSpan(transfer)
	isPipelined := d.kernel.awaitsReply // the next error may then belong to an earlier request
	d.kernel.awaitsReply = transfer.IsSend()
	if transfer.IsReceive() {
		var errno unix.Errno
		use.Read, errno = kernelstate.ClassifyReplies(socket.Protocol, datagram)
		if errno != 0 && d.kernel.change != nil {
			use.Read = 0 // the send is the read
		}
		d.finishNetlinkChange(errno)
	} else {
		var messageCount int
		use.TableUse, messageCount = kernelstate.ClassifyRequests(socket.Protocol, datagram)
		if use.Written != 0 && messageCount == 1 && !isPipelined {
			d.kernel.change = &netlinkChange{use, span, socket.ID}
			return nil
		}
	}
	d.emitKernelRequest(use, span)
	return nil
}

// addRoutingError takes an access to a socket. Package kernel orders those that have no such error.
func (d *Decoder) addRoutingError(used *access.Access) {
	if errno := used.GetErrno(); errno != 0 && IsRoutingError(errno) && IsNetworkSocket(used.Description) {
		use := kernelUse{TableUse: event.TableUse{Read: event.TableRoutes | event.TableNetfilter}, network: used.Description.Network}
		d.emitKernelRequest(use, getAccessSpan(used))
	}
}

// addUnrecordedCommand takes an exec that has no Exit. Its program ran unrecorded until the end of the process.
func (d *Decoder) addUnrecordedCommand(entry *event.Event, table *descriptor.Table) {
	use, arguments := kernelstate.ClassifyCommand(entry)
	span := callSpan{entry.Call, entry.Thread, entry.Access, entry.Time, d.lastTime, false}
	d.emitKernelRequest(kernelUse{TableUse: use, network: table.GetNetworkNamespace()}, span)
	readPaths, writtenPaths := kernelstate.ListCommandPaths(entry)
	for index, name := range slices.Concat(writtenPaths, readPaths) {
		if _, isSetting := kernelstate.ClassifyPath(name); isSetting {
			d.emitKernelRequest(kernelUse{setting: name, isSettingWritten: index < len(writtenPaths)}, span)
		}
	}
	for _, argument := range slices.Compact(slices.Sorted(slices.Values(arguments))) {
		name := table.ResolvePath(unix.AT_FDCWD, argument)
		if use.Written&event.TableMounts != 0 && !strings.HasPrefix(argument, "-") { // it may be the mount point
			d.files.use = FileUse{IsByName: true, ChangesNames: true, IsOrderOnly: true}
			d.files.addOperation(protocol.KindWrite, "", name, protocol.StateUnknown)
			d.emitFileRequest(span)
		}
	}
}

func (d *Decoder) emitKernelRequest(use kernelUse, span callSpan) {
	kernel := &d.kernel
	for table, isWritten := range kernelstate.AllTables(use.TableUse) {
		inodes := []uint32{0}
		if table.IsPerNamespace() {
			inodes = use.network.ListInodes(d.script)
		}
		for _, inode := range inodes {
			kernel.addOperation(formatTableKey(table, inode), isWritten)
		}
	}
	if use.setting != "" {
		kernel.addOperation(use.setting, use.isSettingWritten)
	}
	if len(kernel.request.Operations) > 0 {
		kernel.refusal = use.refusal
		if kernel.request.Summarize == nil {
			kernel.request.Summarize = kernel.summarizeRequest
		}
		shown := FileUse{IsKernel: true, IsRefused: use.refusal != 0, ChangesPackets: use.Written&kernelstate.PacketTables != 0}
		d.emitLocalRequest(&kernel.localRequest, KernelChannelName, shown, span)
	}
}

// summarizeRequest names the last changed table, or else the last table. Those before it are its dependencies.
func (k *kernelState) summarizeRequest(request *protocol.Request) protocol.Summary {
	verb, key := "reads", request.Operations[len(request.Operations)-1].Key
	for index := range request.Operations {
		if request.Operations[index].Kind.IsMutation() {
			verb, key = "changes", request.Operations[index].Key
		}
	}
	if k.refusal != 0 {
		return protocol.Summary{Sent: fmt.Sprintf("fails to change %s (%v, %s)", key, k.call, unix.ErrnoName(k.refusal))}
	} else if k.call.IsExec() || strings.HasPrefix(string(key), "generic netlink") { // neither shows whether it changed anything
		verb = "uses"
	}
	return protocol.Summary{Sent: fmt.Sprintf("%s %s (%v)", verb, key, k.call)}
}

func formatTableKey(table kernelstate.Table, namespaceInode uint32) string {
	if namespaceInode == 0 {
		return table.Name
	}
	return fmt.Sprintf("%s of net:[%d]", table.Name, namespaceInode)
}

// ParseTableNamespace returns the inode of the network namespace in the key of a table, or 0.
func ParseTableNamespace(key []byte) uint32 {
	_, digits, _ := strings.Cut(strings.TrimSuffix(string(key), "]"), "[")
	inode, _ := strconv.ParseUint(digits, 10, 32)
	return uint32(inode)
}

func (k *kernelState) addOperation(key string, isWritten bool) {
	operation := protocol.Operation{Kind: protocol.KindRead, Key: []byte(key)}
	if isWritten {
		operation.Kind, operation.Value.State = protocol.KindWrite, protocol.StateExists
	}
	k.request.Operations = append(k.request.Operations, operation)
}
