package overwrite

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// After sendfile or splice, a pipe or socket refers to the pages of the file until its reader takes them. That time is
// not recorded, so the output is uncertain if any process later overwrites the file in place.

// maxOmittedEventCount bounds the search for such a write among the processes that are not replayed.
const maxOmittedEventCount = 5_000_000

// fileKey identifies a file. One whose inode is not recorded, such as a memfd, has the ID of its description.
type fileKey struct {
	bootID        string
	device, inode uint64
	description   descriptor.ID
}

// FileHistory has the recorded times at which one process used files.
type FileHistory struct {
	firstSendTimes map[fileKey]int64
	// lastOverwriteTimes has 0 for a file in which the process has only moved its position.
	lastOverwriteTimes map[fileKey]int64
	hasQueuedOutput    bool // it made a kernel transfer to a stream that is a pipe or socket
	// hasSentInheritedMemory means that a source was a memfd of the unrecorded process that started the script, which can still write it.
	hasSentInheritedMemory bool
}

// Clone returns a copy that shares nothing.
func (h *FileHistory) Clone() FileHistory {
	return FileHistory{maps.Clone(h.firstSendTimes), maps.Clone(h.lastOverwriteTimes), h.hasQueuedOutput, h.hasSentInheritedMemory}
}

func raiseTime(times *map[fileKey]int64, key fileKey, time int64) {
	if *times == nil {
		*times = map[fileKey]int64{}
	}
	(*times)[key] = max((*times)[key], time)
}

// FileUser is the state of a process, replayed or not, after one of its calls.
type FileUser struct {
	Files        *FileHistory
	Table        *descriptor.Table
	BootID       string
	RecordedTime int64
}

// findFile returns nil unless the descriptor may be a regular file.
func (p FileUser) findFile(number int) (*descriptor.Description, fileKey) {
	switch file := p.Table.Get(number); {
	case file == nil || file.Kind != descriptor.KindFile && file.Kind != descriptor.KindOther:
		return nil, fileKey{}
	case file.Inode == 0:
		return file, fileKey{description: file.ID}
	default:
		return file, fileKey{bootID: p.BootID, device: file.Device, inode: file.Inode}
	}
}

// AddCall updates p.Files. entry and exit are the same for an input.
func (p FileUser) AddCall(entry, exit *event.Event) {
	if exit.GetErrno() != 0 {
		return
	}
	if entry.Call.IsKernelTransfer() && exit.Result > 0 {
		if source, key := p.findFile(entry.GetSourceDescriptor()); source != nil && p.Files.firstSendTimes[key] == 0 {
			raiseTime(&p.Files.firstSendTimes, key, entry.Time)
			isInheritedMemory := source.ID.Access == 0 && strings.HasPrefix(source.Path, "/memfd:")
			p.Files.hasSentInheritedMemory = p.Files.hasSentInheritedMemory || isInheritedMemory
		}
		if target := p.Table.Get(entry.GetTargetDescriptor()); target.GetOutput() != descriptor.NoStream && target.Kind != descriptor.KindFile {
			p.Files.hasQueuedOutput = true
		}
	}
	arguments, number, time, isSequential := &entry.Arguments, entry.GetTargetDescriptor(), p.RecordedTime, false
	switch entry.Call {
	case unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_FALLOCATE:
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDFILE, unix.SYS_SPLICE:
		isSequential = entry.Call != unix.SYS_SPLICE || arguments[3] == 0
	case unix.SYS_FTRUNCATE: // it detaches whole pages from the file, and clears the rest of the last one
		if arguments[1]%uint64(unix.Getpagesize()) == 0 {
			return
		}
	case unix.SYS_LSEEK:
		if time = 0; arguments[1] == 0 && arguments[2] != unix.SEEK_SET {
			return
		}
	case unix.SYS_MMAP:
		if arguments[2]&unix.PROT_WRITE == 0 || arguments[3]&(unix.MAP_SHARED|unix.MAP_ANONYMOUS) != unix.MAP_SHARED {
			return
		}
		number, time = int(arguments[4]), math.MaxInt64
	default:
		return
	}
	file, key := p.findFile(number)
	if file == nil || isSequential && file.OpenFlags&unix.O_APPEND != 0 {
		return
	}
	wasEmpty := file.Inode == 0 || file.OpenFlags&(unix.O_TRUNC|unix.O_EXCL|unix.O_TMPFILE) != 0
	if _, hasMoved := p.Files.lastOverwriteTimes[key]; !isSequential || !wasEmpty || hasMoved {
		raiseTime(&p.Files.lastOverwriteTimes, key, time)
	}
}

// HasQueuedOutput reports whether the process has sent a file to a standard stream that is a pipe or socket.
func (h *FileHistory) HasQueuedOutput() bool { return h.hasQueuedOutput && len(h.firstSendTimes) > 0 }

// AddOverwrites adds those of another process.
func (h *FileHistory) AddOverwrites(writer *FileHistory) {
	for key, time := range writer.lastOverwriteTimes {
		raiseTime(&h.lastOverwriteTimes, key, time)
	}
}

// IsOverwrittenBy reports whether writers have changed a file after the process sent it.
func (h *FileHistory) IsOverwrittenBy(writers *FileHistory) bool {
	for key, sendTime := range h.firstSendTimes {
		if writers.lastOverwriteTimes[key] > sendTime {
			return true
		}
	}
	return false
}

// omittedOverwrites is what the processes of one host that are not replayed have done to files.
type omittedOverwrites struct {
	FileHistory
	isComplete bool
}

// OmittedWriters reads the events of the processes that are not replayed, once for each host.
type OmittedWriters struct {
	byBootID map[string]*omittedOverwrites
}

// MayHaveOverwritten reports whether a process outside selected may have changed a file that sender, on the host bootID, has sent.
// It may if its events are unreadable or too many, or if it was not recorded.
func (w *OmittedWriters) MayHaveOverwritten(ctx context.Context, log event.Log, selected []int, bootID string, sender *FileHistory) bool {
	if w.byBootID == nil {
		w.byBootID = map[string]*omittedOverwrites{}
	}
	if w.byBootID[bootID] == nil {
		w.byBootID[bootID] = readOmittedOverwrites(ctx, log, selected, bootID)
	}
	found := w.byBootID[bootID]
	return !found.isComplete || sender.hasSentInheritedMemory || sender.IsOverwrittenBy(&found.FileHistory)
}

func readOmittedOverwrites(ctx context.Context, log event.Log, selected []int, bootID string) *omittedOverwrites {
	found, source, eventCount := &omittedOverwrites{isComplete: true}, access.NewSource(log), uint64(0)
	for index, writer := range source.ListProcesses() {
		if writer.Script.BootID == bootID && found.isComplete && !slices.Contains(selected, index) {
			eventCount += writer.EventCount
			found.isComplete = eventCount <= maxOmittedEventCount && found.readOverwrites(ctx, source, index) == nil
		}
	}
	return found
}

func (h *FileHistory) readOverwrites(ctx context.Context, source *access.Source, processIndex int) error {
	reader, err := source.OpenTransient(ctx, processIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	user := FileUser{&FileHistory{}, reader.GetTable(), source.ListProcesses()[processIndex].Script.BootID, 0}
	for {
		current, exited, err := reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			h.AddOverwrites(user.Files)
			return nil
		} else if err != nil {
			return err
		}
		user.RecordedTime = max(user.RecordedTime, current.Time)
		if current.Kind == event.KindInput {
			user.AddCall(current, current)
		} else if current.Kind == event.KindExit && exited != nil {
			user.AddCall(exited.Entry, current)
		}
	}
}
