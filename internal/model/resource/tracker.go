package resource

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/kernelstate"
)

// This file has the uses that one event does not show. A descriptor that was opened for reading
// suffices for flock, fchmod and fsetxattr, and a netlink message does not name its protocol.

const (
	maxTrackedDescriptor = 1 << 16
	// maxEndedCount is the number of ended processes whose state is kept, since a child's events can be read after its parent's last.
	maxEndedCount = 64
)

// ephemeralBinding is the element of Tracker.files for a socket that was bound to port 0.
var ephemeralBinding = newKernelUse("ephemeral port", 0)

// Tracker follows the descriptors of one process. The zero value knows none.
type Tracker struct {
	// files has the read of each descriptor that was opened for reading, or 0.
	// A close leaves it, since a stale use only keeps a run longer.
	files []Use
	// netlinkProtocols is indexed by descriptor.
	netlinkProtocols map[int]int
	// creations are the accesses that will return a descriptor.
	creations []creation
	// pid is set by ScriptTrackers.
	pid int32
	// hasUnknownFiles says that the tracker has missed earlier events of the process or of an ancestor.
	hasUnknownFiles bool
}

type creation struct {
	access   uint64
	thread   uint32
	call     event.Call
	file     Use
	protocol int
	// isNetlink is true if protocol is valid.
	isNetlink bool
}

// HasNetlinkSocket reports whether ApplyEvent needs the sends without an address too.
func (t *Tracker) HasNetlinkSocket() bool { return len(t.netlinkProtocols) > 0 }

// ApplyEvent takes the next event of the process, and passes its uses to addUse, with those of ListUses.
func (t *Tracker) ApplyEvent(e *event.Event, addUse func(Use)) {
	if t.pid != 0 && mayBeKilled(e) { // listing every process would exceed MaxCount
		addUse(newProcessUse(t.pid, 0))
		addUse(receivedSignal)
	}
	switch e.Kind {
	case event.KindExit:
		t.applyExit(e)
		if e.Call == unix.SYS_LISTEN {
			addLocalPort(e.Buffers.Find(event.RoleLocalAddress), addUse)
		}
		for _, use := range appendTableUses(nil, classifyError(e)) {
			addUse(use)
		}
	case event.KindEntry, event.KindInput:
		t.applyCall(e, addUse)
	default:
	}
}

// addLocalPort adds the use of a port that the kernel may have chosen. Two such uses do not conflict, since it chooses a free one.
func addLocalPort(sockaddr []byte, addUse func(Use)) {
	if use, isCounted := newAddressUse(descriptor.Address{IP: descriptor.ParseAddress(sockaddr).IP}, flagsRedirection); isCounted {
		addUse(use)
	}
}

// applyAddressCall follows a socket from its bind to port 0 to its getsockname. A client that only chooses its source
// address makes no getsockname, and its many ports would exceed MaxCount.
func (t *Tracker) applyAddressCall(e *event.Event, addUse func(Use)) {
	number, sockaddr := int(e.Arguments[0]), e.Buffers.Find(event.RolePeerAddress)
	if e.Call == unix.SYS_GETSOCKNAME && t.getFile(number) == ephemeralBinding {
		addLocalPort(sockaddr, addUse)
	} else if address := descriptor.ParseAddress(sockaddr).IP; e.Call == unix.SYS_BIND && address.IsValid() && address.Port() == 0 {
		t.setFile(number, ephemeralBinding)
	}
}

// classifyError returns the tables whose change may have caused the error of an Exit.
func classifyError(exit *event.Event) event.TableUse {
	switch exit.GetErrno() {
	case unix.ENETUNREACH, unix.EHOSTUNREACH, unix.ENETDOWN, unix.EADDRNOTAVAIL, unix.ECONNREFUSED:
		return event.TableUse{Read: event.TableRoutes | event.TableNetfilter}
	default:
		return event.TableUse{}
	}
}

func (t *Tracker) applyCall(e *event.Event, addUse func(Use)) {
	var named Use
	for named = range ListUses(e) {
		addUse(named)
	}
	number := int(e.Arguments[0])
	effect := e.GetFileEffect()
	// A signal through an unknown pidfd changes no file, and sentSignal matches each of its possible targets.
	isChange := effect == event.FileChangeStatus || effect == event.FileLock
	switch file := t.getFile(number); {
	case e.Call == unix.SYS_PIDFD_SEND_SIGNAL && file != 0:
		for _, use := range appendObjectChange(nil, file) {
			addUse(use)
		}
	case e.Call == unix.SYS_BIND, e.Call == unix.SYS_GETSOCKNAME:
		t.applyAddressCall(e, addUse)
	case effect == event.FileList && file != 0: // an open without O_DIRECTORY counts only as a read
		addUse(file | flagListing)
	case isChange && file != 0:
		addUse(file&^flagListing | flagWrite)
	case isChange && t.hasUnknownFiles && number >= 0 && number < maxTrackedDescriptor:
		addUse(Unknown)
	case effect == event.FileLock:
		addUse(newDescriptorLockUse(number))
	}
	protocol, isNetlink := t.netlinkProtocols[number]
	if isNetlink && e.Call.GetSpec().Flags&event.FlagSend != 0 {
		tables, _ := kernelstate.ClassifyRequests(protocol, e.Buffers.Find(event.RolePayload))
		for _, use := range appendTableUses(nil, tables) {
			addUse(use)
		}
	}
	switch e.GetEffects().Descriptor {
	case event.DescriptorOpen:
		t.addCreation(e, creation{file: named})
	case event.DescriptorDuplicate, event.DescriptorReplace:
		t.addCreation(e, creation{file: t.getFile(number), protocol: protocol, isNetlink: isNetlink})
	case event.DescriptorSocket:
		protocol = int(e.Arguments[2])
		t.addCreation(e, creation{protocol: protocol, isNetlink: number == unix.AF_NETLINK && kernelstate.HasTables(protocol)})
	case event.DescriptorOther:
		if e.Call == unix.SYS_PIDFD_OPEN {
			t.addCreation(e, creation{file: newProcessUse(int32(number), 0)})
		}
	case event.DescriptorClose:
		delete(t.netlinkProtocols, number)
	default:
	}
}

func (t *Tracker) getFile(number int) Use {
	if number < 0 || number >= len(t.files) {
		return 0
	}
	return t.files[number]
}

func (t *Tracker) setFile(number int, file Use) {
	if number >= 0 && number < maxTrackedDescriptor {
		t.files = append(t.files, make([]Use, max(number+1-len(t.files), 0))...)
		t.files[number] = file
	}
}

func (t *Tracker) addCreation(entry *event.Event, added creation) {
	added.access, added.thread, added.call = entry.Access, entry.Thread, entry.Call
	if added.file&flagWrite != 0 {
		added.file = 0 // it is listed as written already
	}
	t.creations = slices.DeleteFunc(t.creations, func(other creation) bool { return other.thread == entry.Thread }) // its Exit is in a gap
	t.creations = append(t.creations, added)
}

func (t *Tracker) applyExit(exit *event.Event) {
	index := slices.IndexFunc(t.creations, func(pending creation) bool {
		return pending.access == exit.Access && pending.call == exit.Call
	})
	if index < 0 {
		return
	}
	created, number := t.creations[index], int(exit.Result)
	t.creations = slices.Delete(t.creations, index, index+1)
	if number < 0 || number >= maxTrackedDescriptor {
		return
	}
	t.setFile(number, created.file)
	delete(t.netlinkProtocols, number)
	if created.isNetlink {
		if t.netlinkProtocols == nil {
			t.netlinkProtocols = map[int]int{}
		}
		t.netlinkProtocols[number] = created.protocol
	}
}

// ScriptTrackers holds the Tracker of each process of one script. The zero value is empty.
type ScriptTrackers struct {
	byNumber     map[uint32]*Tracker
	endedNumbers []uint32
}

// GetTracker returns the tracker to which e, the next event of the process with that event.ProcessKey.Number, must be applied.
func (s *ScriptTrackers) GetTracker(number uint32, e *event.Event) *Tracker {
	tracker := s.byNumber[number]
	if tracker == nil {
		tracker = &Tracker{}
		if parent := s.byNumber[uint32(e.Arguments[event.StartParent])]; e.Kind == event.KindStart && parent != nil {
			tracker.files, tracker.netlinkProtocols = slices.Clone(parent.files), maps.Clone(parent.netlinkProtocols)
			tracker.hasUnknownFiles = parent.hasUnknownFiles
		}
		if s.byNumber == nil {
			s.byNumber = map[uint32]*Tracker{}
		}
		s.byNumber[number] = tracker
	}
	if e.Kind == event.KindStart {
		tracker.pid = int32(e.Arguments[event.StartPID])
	}
	if e.Kind == event.KindEnd {
		s.endedNumbers = append(s.endedNumbers, number)
	}
	if len(s.endedNumbers) > maxEndedCount {
		delete(s.byNumber, s.endedNumbers[0])
		s.endedNumbers = s.endedNumbers[1:]
	}
	return tracker
}
