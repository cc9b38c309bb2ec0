package scenario

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxFileSize bounds a file that is restored from the recording. A larger one is taken from this machine.
const maxFileSize = 64 << 20

// creationTolerance allows for the coarse clock of file times.
const creationTolerance = 50 * time.Millisecond

type fileState uint8

const (
	// stateUnknown means that the call replaced the file without showing it.
	stateUnknown fileState = iota
	stateAbsent
	stateExists
)

// observation is what one call showed of a path before it took effect.
type observation struct {
	path string
	// time is the host's CLOCK_MONOTONIC.
	time   int64
	state  fileState
	status event.FileStatus
	// content is the beginning of the file, as read after this open.
	content []byte
	offset  int64
	// isChanged says that the call changed the file, so its directory existed.
	isChanged bool
	// isRenamed says that it added, removed or replaced the directory entry, and isAppended that it only permits appends.
	isRenamed, isAppended bool
	// truncated is the status after an open with O_TRUNC.
	truncated event.FileStatus
}

// fileReader collects the observations of one process.
type fileReader struct {
	script *recordedScript
	opened map[descriptor.ID]*observation
}

func (r *fileReader) addAccess(ctx context.Context, completed *access.Access, table *descriptor.Table) error {
	entry, description := completed.Entry, completed.Description
	added := r.addCall(entry, completed.Exit, table, entry.Time)
	switch {
	case description == nil || completed.Exit.Result < 0:
	case entry.Call.IsOpen() && added != nil:
		isNew := added.status.Size == 0 && completed.GetEntryTime().Sub(time.Unix(0, added.status.ChangeTime)) < creationTolerance
		if flags := entry.GetOpenFlags(); flags&unix.O_CREAT != 0 && (flags&unix.O_EXCL != 0 || isNew && flags&unix.O_TRUNC == 0) {
			added.state = stateAbsent
		}
		r.opened[description.ID] = added
	case completed.IsReceive() && r.opened[description.ID] != nil:
		payload, err := completed.ReadPayload(ctx)
		r.opened[description.ID].addRead(entry, payload)
		return err
	case entry.GetFileEffect() == event.FileWrite:
		delete(r.opened, description.ID)
	}
	return nil
}

// addCall takes an access, or an input as both entry and exit. It returns the observation of the last path, or nil.
func (r *fileReader) addCall(entry, exit *event.Event, table *descriptor.Table, time int64) (added *observation) {
	if seeked := table.Get(int(int32(entry.Arguments[0]))); entry.GetFileEffect() == event.FileSeek && seeked != nil &&
		r.opened[seeked.ID] != nil {
		r.opened[seeked.ID].offset = exit.Result
	}
	resolved, errno := table.ResolvePaths(entry), exit.GetErrno()
	for index, named := range entry.ListPaths() {
		if len(named.Name) == 0 || errno != 0 && (errno != unix.ENOENT || index > 0) {
			continue
		}
		added = &observation{path: resolved[index], time: time, isChanged: errno == 0 && (named.Effect.IsChange() || entry.IsWritingOpen())}
		added.isRenamed = errno == 0 && named.Effect.ChangesName()
		added.isAppended = entry.GetOpenFlags()&(unix.O_APPEND|unix.O_TRUNC) == unix.O_APPEND
		switch {
		case errno != 0, named.Effect == event.FileCreate:
			added.state = stateAbsent
		case named.Effect != event.FileReplace && entry.GetOpenFlags()&unix.O_TRUNC == 0:
			added.state = stateExists
			added.status, _ = exit.GetFileStatus()
		case named.Effect != event.FileReplace:
			added.truncated, _ = exit.GetFileStatus()
		}
		r.script.observations = append(r.script.observations, added)
	}
	return added
}

func (o *observation) addRead(entry *event.Event, payload []byte) {
	offset, knownSize := o.offset, int64(len(o.content))
	if entry.Call == unix.SYS_PREAD64 {
		offset = int64(entry.Arguments[3])
	} else {
		o.offset += int64(len(payload))
	}
	if o.status.Size <= maxFileSize && offset >= 0 && offset <= knownSize && offset+int64(len(payload)) > knownSize {
		o.content = append(o.content, payload[knownSize-offset:]...)
	}
}

// showsContentOf reports whether o has the whole file as first has seen it.
func (o *observation) showsContentOf(first *observation) bool {
	isSameVersion := first.status.Mode == 0 ||
		o.status.Inode == first.status.Inode && o.status.ModificationTime == first.status.ModificationTime
	return o.state == stateExists && o.status.IsRegular() && int64(len(o.content)) >= o.status.Size && isSameVersion
}
