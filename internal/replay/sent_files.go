package replay

import (
	"maps"
	"math"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// After sendfile or splice, a pipe or socket refers to the pages of the file until its reader takes them. That time is
// not recorded, so the output is uncertain if any replayed process later overwrites the file in place.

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
}

func (h *fileHistory) clone() fileHistory {
	return fileHistory{maps.Clone(h.firstSendTimes), maps.Clone(h.lastOverwriteTimes), h.hasQueuedOutput}
}

func raiseTime(times *map[fileKey]int64, key fileKey, time int64) {
	if *times == nil {
		*times = map[fileKey]int64{}
	}
	(*times)[key] = max((*times)[key], time)
}

// findFile returns nil unless the descriptor may be a regular file.
func (p *process) findFile(number int) (*descriptor.Description, fileKey) {
	switch file := p.table.Get(number); {
	case file == nil || file.Kind != descriptor.KindFile && file.Kind != descriptor.KindOther:
		return nil, fileKey{}
	case file.Inode == 0:
		return file, fileKey{description: file.ID}
	default:
		return file, fileKey{bootID: p.summary.Script.BootID, device: file.Device, inode: file.Inode}
	}
}

// noteFileUse updates p.files. entry and exit are the same for an input.
func (p *process) noteFileUse(entry, exit *event.Event) {
	if exit.GetErrno() != 0 {
		return
	}
	if entry.Call.IsKernelTransfer() && exit.Result > 0 {
		if source, key := p.findFile(entry.GetSourceDescriptor()); source != nil && p.files.firstSendTimes[key] == 0 {
			raiseTime(&p.files.firstSendTimes, key, entry.Time)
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

// markOverwrittenSources sets HasChangedSource for each process whose output came from a file that was then overwritten.
func (s *Session) markOverwrittenSources(statuses []ProcessStatus) {
	var overwriteTimes map[fileKey]int64
	for index := range statuses {
		sender := &s.processes[statuses[index].Process].files
		if !sender.hasQueuedOutput {
			continue
		}
		if overwriteTimes == nil {
			overwriteTimes = map[fileKey]int64{}
			for _, writer := range s.options.Selected {
				for key, time := range s.processes[writer].files.lastOverwriteTimes {
					raiseTime(&overwriteTimes, key, time)
				}
			}
		}
		for key, sendTime := range sender.firstSendTimes {
			if overwriteTimes[key] > sendTime {
				statuses[index].Output.HasChangedSource = true
			}
		}
	}
}
