package traffic

import (
	"fmt"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// A change by path records no inode. But rm, mv, chmod and most other tools check the path first, and that shows it.

// noteLinkCount takes the result of a check by path.
func (f *fileState) noteLinkCount(path string, status event.FileStatus) {
	if !status.IsRegular() || status.LinkCount <= 1 {
		delete(f.linkedFiles, path)
		return
	}
	if f.linkedFiles == nil || len(f.linkedFiles) == maxCheckedPathCount {
		f.linkedFiles = map[string]event.FileStatus{}
	}
	f.linkedFiles[path] = status
}

// addLinkedChanges takes a call that succeeded, and emits a write of each inode with several names that it changes by path.
func (d *Decoder) addLinkedChanges(exited *access.Access, table *descriptor.Table) {
	files := &d.files
	for index, effect := range exited.Entry.GetEffects().Paths {
		if !effect.IsChange() && effect != event.FileLink {
			continue
		}
		path := table.ResolvePaths(exited.Entry)[index]
		if status, isLinked := files.linkedFiles[path]; isLinked {
			files.use = FileUse{Device: status.Device, Inode: status.Inode, IsOrderOnly: true}
			files.addOperation(protocol.KindWrite, "", fmt.Sprintf("file:[%d:%d]", status.Device, status.Inode), protocol.StateExists)
			d.emitFileRequest(getAccessSpan(exited))
		}
		if effect.ChangesName() {
			delete(files.linkedFiles, path)
		}
	}
}
