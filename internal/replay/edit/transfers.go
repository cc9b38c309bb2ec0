package edit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// FindChangedSource takes a recorded sendfile or splice, and returns the path of its source if an edit has changed what it moves.
// It returns an error if that cannot be decided.
func (p *Process) FindChangedSource(entry, exit *event.Event, table *descriptor.Table) (changedPath string, err error) {
	file := table.Get(entry.GetSourceDescriptor())
	if file == nil || file.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY || exit.Result < 0 {
		return "", nil
	}
	content, source := p.findServedSource(target{file.Path, file})
	if content == nil {
		return "", nil
	}
	source.isUsed.Store(true)
	offset, _ := p.files.getOffset(file.ID)
	offsetPointer, count := entry.Arguments[1], entry.Arguments[4]
	if entry.Call == unix.SYS_SENDFILE {
		offsetPointer, count = entry.Arguments[2], entry.Arguments[3]
	}
	if end := exit.Buffers.Find(event.RoleStruct); offsetPointer != 0 && len(end) == binary.Size(offset) {
		offset = int64(binary.LittleEndian.Uint64(end)) - exit.Result
	} else {
		p.files.offsets.Store(file.ID, offset+exit.Result)
	}
	rest, moved := content[min(uint64(offset), uint64(len(content))):], exit.Buffers.Find(event.RolePayloadRest)
	isEqual := bytes.HasPrefix(rest, moved)
	if exit.Result == 0 {
		isEqual = count == 0 || len(rest) == 0
	} else if moved == nil { // a copy to a file has no recorded bytes
		isEqual, err = p.isUnchanged(file, content)
	}
	if isEqual || err != nil {
		return "", err
	}
	return file.Path, nil
}

// isUnchanged compares content with a local file that has the recorded size and modification time.
func (p *Process) isUnchanged(file *descriptor.Description, content []byte) (bool, error) {
	path := file.Path
	recorded := cmp.Or(p.statuses[statusKey{path: path}].FileStatus, p.statuses[statusKey{path: path, isExtended: true}].FileStatus)
	if recorded.IsRegular() && recorded.Size != int64(len(content)) {
		return false, nil
	}
	for _, candidate := range []string{path, p.findFile(target{path, file}).localPath} {
		if hasRecordedStatus(candidate, recorded) {
			if original := p.sources.readFile(candidate); original != nil {
				return bytes.Equal(original, content), nil
			}
		}
	}
	return false, fmt.Errorf("--source cannot replace %q, which the script copies inside the kernel: its recorded content is unknown", path)
}
