package replay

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

// fileHistory has the recorded times at which one process used files.
type fileHistory struct {
	firstSendTimes map[fileKey]int64
	// lastOverwriteTimes has 0 for a file in which the process has only moved its position.
	lastOverwriteTimes map[fileKey]int64
	hasQueuedOutput    bool // it made a kernel transfer to a stream that is a pipe or socket
	// hasSentInheritedMemory means that a source was a memfd of the unrecorded process that started the script, which can still write it.
	hasSentInheritedMemory bool
}

func (h *fileHistory) clone() fileHistory {
	return fileHistory{maps.Clone(h.firstSendTimes), maps.Clone(h.lastOverwriteTimes), h.hasQueuedOutput, h.hasSentInheritedMemory}
}

func raiseTime(times *map[fileKey]int64, key fileKey, time int64) {
	if *times == nil {
		*times = map[fileKey]int64{}
	}
	(*times)[key] = max((*times)[key], time)
}

// fileUser is the state of a process, replayed or not, after one of its calls.
type fileUser struct {
	files        *fileHistory
	table        *descriptor.Table
	bootID       string
	recordedTime int64
}

// findFile returns nil unless the descriptor may be a regular file.
func (p fileUser) findFile(number int) (*descriptor.Description, fileKey) {
	switch file := p.table.Get(number); {
	case file == nil || file.Kind != descriptor.KindFile && file.Kind != descriptor.KindOther:
		return nil, fileKey{}
	case file.Inode == 0:
		return file, fileKey{description: file.ID}
	default:
		return file, fileKey{bootID: p.bootID, device: file.Device, inode: file.Inode}
	}
}

// noteFileUse updates p.files. entry and exit are the same for an input.
func (p *process) noteFileUse(entry, exit *event.Event) {
	fileUser{&p.files, p.table, p.summary.Script.BootID, p.recordedTime}.addCall(entry, exit)
}

func (p fileUser) addCall(entry, exit *event.Event) {
	if exit.GetErrno() != 0 {
		return
	}
	if entry.Call.IsKernelTransfer() && exit.Result > 0 {
		if source, key := p.findFile(entry.GetSourceDescriptor()); source != nil && p.files.firstSendTimes[key] == 0 {
			raiseTime(&p.files.firstSendTimes, key, entry.Time)
			isInheritedMemory := source.ID.Access == 0 && strings.HasPrefix(source.Path, "/memfd:")
			p.files.hasSentInheritedMemory = p.files.hasSentInheritedMemory || isInheritedMemory
		}
		if target := p.table.Get(entry.GetTargetDescriptor()); target.GetOutput() != descriptor.NoStream && target.Kind != descriptor.KindFile {
			p.files.hasQueuedOutput = true
		}
	}
	arguments, number, time, isSequential := &entry.Arguments, entry.GetTargetDescriptor(), p.recordedTime, false
	switch entry.Call {
	case unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_FALLOCATE:
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDFILE, unix.SYS_SPLICE:
		isSequential = entry.Call != unix.SYS_SPLICE || arguments[3] == 0
	case unix.SYS_FTRUNCATE: // it detaches whole pages from the file, and clears the rest of the last one
		if arguments[1]%pageSize == 0 {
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
	if _, hasMoved := p.files.lastOverwriteTimes[key]; !isSequential || !wasEmpty || hasMoved {
		raiseTime(&p.files.lastOverwriteTimes, key, time)
	}
}

// markOverwrittenSources sets HasChangedSource for each process whose output came from a file that may then have been overwritten.
func (s *Session) markOverwrittenSources(statuses []ProcessStatus) {
	if !slices.ContainsFunc(statuses, func(status ProcessStatus) bool { return s.processes[status.Process].files.hasQueuedOutput }) {
		return
	}
	replayed := &fileHistory{}
	for _, writer := range s.options.Selected {
		replayed.addOverwrites(&s.processes[writer].files)
	}
	for index := range statuses {
		sender := s.processes[statuses[index].Process]
		if !sender.files.hasQueuedOutput || len(sender.files.firstSendTimes) == 0 {
			continue
		}
		omitted, isComplete := s.findOmittedOverwrites(sender.summary.Script.BootID)
		isOverwritten := sender.files.isOverwrittenBy(replayed) || sender.files.isOverwrittenBy(omitted)
		if isOverwritten || !isComplete || sender.files.hasSentInheritedMemory {
			statuses[index].Output.HasChangedSource = true
		}
	}
}

func (h *fileHistory) addOverwrites(writer *fileHistory) {
	for key, time := range writer.lastOverwriteTimes {
		raiseTime(&h.lastOverwriteTimes, key, time)
	}
}

func (h *fileHistory) isOverwrittenBy(writers *fileHistory) bool {
	for key, sendTime := range h.firstSendTimes {
		if writers.lastOverwriteTimes[key] > sendTime {
			return true
		}
	}
	return false
}

// omittedOverwrites is what the processes of one host that are not replayed have done to files.
type omittedOverwrites struct {
	fileHistory
	isComplete bool
}

// findOmittedOverwrites reads the events of those processes once. isComplete is false if they are too many or unreadable.
func (s *Session) findOmittedOverwrites(bootID string) (_ *fileHistory, isComplete bool) {
	if found := s.omittedOverwrites[bootID]; found != nil {
		return &found.fileHistory, found.isComplete
	}
	found, source, eventCount := &omittedOverwrites{isComplete: true}, access.NewSource(s.options.Log), uint64(0)
	for index, writer := range source.ListProcesses() {
		if writer.Script.BootID == bootID && found.isComplete && !slices.Contains(s.options.Selected, index) {
			eventCount += writer.EventCount
			found.isComplete = eventCount <= maxOmittedEventCount && found.readOverwrites(s.lifetime, source, index) == nil
		}
	}
	if s.omittedOverwrites == nil {
		s.omittedOverwrites = map[string]*omittedOverwrites{}
	}
	s.omittedOverwrites[bootID] = found
	return &found.fileHistory, found.isComplete
}

func (h *fileHistory) readOverwrites(ctx context.Context, source *access.Source, processIndex int) error {
	reader, err := source.OpenTransient(ctx, processIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	user := fileUser{&fileHistory{}, reader.GetTable(), source.ListProcesses()[processIndex].Script.BootID, 0}
	for {
		current, exited, err := reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			h.addOverwrites(user.files)
			return nil
		} else if err != nil {
			return err
		}
		user.recordedTime = max(user.recordedTime, current.Time)
		if current.Kind == event.KindInput {
			user.addCall(current, current)
		} else if current.Kind == event.KindExit && exited != nil {
			user.addCall(exited.Entry, current)
		}
	}
}
