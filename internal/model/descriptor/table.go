package descriptor

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// maxDescriptor is the kernel's default fs.nr_open. Larger numbers are not tracked.
const maxDescriptor = 1 << 20

// handle is the state that duplicated descriptors of one process share.
type handle struct {
	description     *Description
	descriptorCount int
	interests       *interestList // of an epoll instance
}

type slot struct {
	handle        *handle
	isCloseOnExec bool
}

// Table is the descriptor table and working directory of one process.
type Table struct {
	// OnRelease, if set, is called when the process's last descriptor for a description
	// is closed. Fork does not copy it.
	OnRelease func(*Description)

	processIndex     int32 `snapshot:"process"`
	pid              uint32
	workingDirectory string
	slots            []slot // of the selected thread
	threads          threadTables
	outputs          []*Description // the standard output and error that the script inherited

	semaphoreFiles      map[uint64]*Description // by address
	controllingTerminal *Description
	isSessionLeader     bool
	network             NetworkNamespace
	clockOffset         int64
}

// GetClockOffset returns the nanoseconds by which the process's CLOCK_MONOTONIC exceeded event.Event.Time when it was last read.
func (t *Table) GetClockOffset() int64 { return t.clockOffset }

// NewTable returns the table with which a script's first process starts.
func NewTable(processIndex int, script *event.Script) *Table {
	table := &Table{processIndex: int32(processIndex), pid: script.PID, workingDirectory: script.WorkingDirectory}
	byNumber := func(left, right event.Inherited) int { return cmp.Compare(left.Descriptor, right.Descriptor) }
	for _, inherited := range slices.SortedFunc(slices.Values(script.Descriptors), byNumber) {
		description := &Description{
			ID:   ID{Process: int32(processIndex), Ordinal: int32(inherited.Descriptor)},
			Kind: getKindOfMode(inherited.Mode), Path: inherited.Path,
			Device: inherited.Device, Inode: inherited.Inode, SocketType: inherited.SocketType,
			Local: ParseAddress(inherited.LocalAddress), Remote: ParseAddress(inherited.RemoteAddress),
		}
		if len(inherited.LocalAddress) >= 2 {
			description.Family = int(binary.LittleEndian.Uint16(inherited.LocalAddress))
		}
		if inherited.Descriptor >= unix.Stdin && inherited.Descriptor <= unix.Stderr {
			description.Stream = Stdin + Stream(inherited.Descriptor)
		}
		if description.Stream > Stdin && description.Path != os.DevNull {
			table.outputs = append(table.outputs, description)
		}
		if output := table.findOutput(inherited.Device, inherited.Inode); output != nil && inherited.Descriptor > unix.Stderr {
			description.Stream = output.Stream // the launcher duplicated it, as 3>&1 does
		}
		table.install(inherited.Descriptor, &handle{description: description}, false)
	}
	if stdin := table.Get(unix.Stdin); stdin != nil && (stdin.Kind == KindDevice || stdin.Kind == KindSocket) {
		stdin.outputOfStdin = table.findOutput(stdin.Device, stdin.Inode).GetOutput()
	}
	return table
}

// RemoveOutputs makes ordinary files of the standard output streams that satisfy isRemoved, except for the null device.
// It must directly follow NewTable.
func (t *Table) RemoveOutputs(isRemoved func(Stream) bool) {
	t.outputs = slices.DeleteFunc(t.outputs, func(output *Description) bool { return isRemoved(output.Stream) })
	for _, description := range t.All() {
		if stream := description.GetOutput(); stream == NoStream || !isRemoved(stream) || description.Path == os.DevNull {
			continue
		} else if description.outputOfStdin = NoStream; description.Stream != Stdin {
			description.Stream = NoStream
		}
	}
}

// Fork returns the table of a child. Call it at the Entry of the fork.
func (t *Table) Fork(childIndex int, childPID uint32) *Table {
	return t.copySelected(childIndex, childPID, map[*handle]*handle{})
}

func (t *Table) copySelected(processIndex int, pid uint32, clones map[*handle]*handle) *Table {
	child := &Table{processIndex: int32(processIndex), pid: pid, workingDirectory: t.workingDirectory, slots: cloneSlots(t.slots, clones), outputs: t.outputs}
	child.controllingTerminal, child.semaphoreFiles = t.controllingTerminal, maps.Clone(t.semaphoreFiles)
	child.network, child.clockOffset = t.network, t.clockOffset
	return child
}

// cloneSlots returns slots with the handles in clones, to which it adds any that are missing.
func cloneSlots(slots []slot, clones map[*handle]*handle) []slot {
	cloned := make([]slot, len(slots))
	for number, original := range slots {
		if original.handle == nil {
			continue
		}
		clone := clones[original.handle]
		if clone == nil {
			clone = &handle{description: original.handle.description, interests: original.handle.interests.clone()}
			clones[original.handle] = clone
		}
		clone.descriptorCount++
		cloned[number] = slot{clone, original.isCloseOnExec}
	}
	return cloned
}

// IsEquivalent reports whether Fork returns equal tables for t and for other, a table of the same script.
func (t *Table) IsEquivalent(other *Table) bool {
	return t.workingDirectory == other.workingDirectory && t.controllingTerminal == other.controllingTerminal && maps.Equal(t.semaphoreFiles, other.semaphoreFiles) && slices.EqualFunc(t.slots, other.slots, func(first, second slot) bool {
		if first.handle == nil || second.handle == nil {
			return first == second
		}
		return first.isCloseOnExec == second.isCloseOnExec && first.handle.description == second.handle.description && first.handle.interests.isEqual(second.handle.interests)
	})
}

// Clone returns an independent table of the same process, without OnRelease.
func (t *Table) Clone() *Table {
	clones := map[*handle]*handle{}
	clone := t.copySelected(int(t.processIndex), t.pid, clones)
	clone.isSessionLeader, clone.threads = t.isSessionLeader, t.threads
	clone.threads.tableIDs, clone.threads.inactive = maps.Clone(t.threads.tableIDs), maps.Clone(t.threads.inactive)
	for id, slots := range t.threads.inactive {
		clone.threads.inactive[id] = cloneSlots(slots, clones)
	}
	return clone
}

// Get returns the description of a descriptor, or nil if it is not known to be open.
func (t *Table) Get(number int) *Description {
	if found := t.getHandle(number); found != nil {
		return found.description
	}
	return nil
}

// All iterates over the open descriptors in ascending order.
func (t *Table) All() iter.Seq2[int, *Description] {
	return func(yield func(int, *Description) bool) {
		for number, current := range t.slots {
			if current.handle != nil && !yield(number, current.handle.description) {
				return
			}
		}
	}
}

// ResolvePath makes name absolute relative to a directory descriptor or unix.AT_FDCWD.
// It does not follow symbolic links.
func (t *Table) ResolvePath(directoryNumber int, name string) string {
	if strings.HasPrefix(name, "/") {
		return path.Clean(name)
	}
	if directory := t.Get(directoryNumber); directory != nil {
		return path.Join(directory.Path, name)
	}
	return path.Join(t.workingDirectory, name)
}

// ResolvePaths returns the absolute paths of an Entry or Input, at their indexes in event.Effects.Paths. One that names no file is "".
func (t *Table) ResolvePaths(e *event.Event) (resolved [event.MaxPathCount]string) {
	for index, listed := range e.ListPaths() {
		if listed.Effect > event.FileText {
			resolved[index] = t.ResolvePath(listed.Directory, string(listed.Name))
		}
	}
	return resolved
}

// ResolveAddress decodes a sockaddr and makes the path of a Unix socket absolute.
func (t *Table) ResolveAddress(sockaddr []byte) Address {
	address := ParseAddress(sockaddr)
	if address.Path != "" && address.Path[0] != '@' {
		address.Path = t.ResolvePath(unix.AT_FDCWD, address.Path)
	}
	return address
}

// GetSemaphoreFile returns the file of the named semaphore that is mapped at address, or nil.
func (t *Table) GetSemaphoreFile(address uint64) *Description { return t.semaphoreFiles[address] }

// mapSemaphore ignores other files, and nil.
func (t *Table) mapSemaphore(address uint64, file *Description) {
	if file != nil && strings.HasPrefix(file.Path, event.SemaphorePathPrefix) {
		if t.semaphoreFiles == nil {
			t.semaphoreFiles = map[uint64]*Description{}
		}
		t.semaphoreFiles[address] = file
	}
}

// CloseAll closes every descriptor, as the end of the process does.
func (t *Table) CloseAll() {
	t.removeOtherThreads()
	t.closeActiveTable()
}

func (t *Table) getHandle(number int) *handle {
	if number < 0 || number >= len(t.slots) {
		return nil
	}
	return t.slots[number].handle
}

// install makes number refer to opened, which may be nil for an unknown description.
func (t *Table) install(number int, opened *handle, isCloseOnExec bool) {
	if number < 0 || number >= maxDescriptor {
		return
	}
	if opened != nil {
		opened.descriptorCount++
	}
	t.closeDescriptor(number)
	if missingCount := number + 1 - len(t.slots); missingCount > 0 {
		t.slots = append(t.slots, make([]slot, missingCount)...)
	}
	t.slots[number] = slot{opened, isCloseOnExec}
}

func (t *Table) closeDescriptor(number int) {
	closed := t.getHandle(number)
	if closed == nil {
		return
	}
	t.slots[number] = slot{}
	if closed.descriptorCount--; closed.descriptorCount == 0 && t.OnRelease != nil {
		t.OnRelease(closed.description)
	}
}

func (t *Table) setCloseOnExec(number int, isCloseOnExec bool) {
	if t.getHandle(number) != nil {
		t.slots[number].isCloseOnExec = isCloseOnExec
	}
}

// update replaces the description of a descriptor with a modified copy.
func (t *Table) update(number int, modify func(*Description)) {
	if found := t.getHandle(number); found != nil {
		modified := *found.description
		modify(&modified)
		found.description = &modified
	}
}
