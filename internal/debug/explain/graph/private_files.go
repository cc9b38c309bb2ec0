package graph

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
)

// inodeUse is an operation on a path. inode is as Request.Inode, and zero if it is unknown.
type inodeUse struct {
	*Operation
	script int
	inode  [2]uint64
}

// separatePrivateFiles sets the schema of the operations on a path that names several files at once, as in two mount namespaces.
func (g *Graph) separatePrivateFiles() {
	for _, uses := range g.listInodeUses() {
		if hasWritesOnSeveralDevices(uses) {
			for _, use := range uses {
				if use.inode[0] != 0 {
					use.schema = fmt.Sprint(use.inode[0])
				}
			}
		} else if hasRecurringInode(uses) {
			separateByInodes(uses)
		}
	}
}

// listInodeUses returns them by path. A rename has the inode that its script last wrote under the old name.
func (g *Graph) listInodeUses() map[FootprintID][]inodeUse {
	type scriptPath struct {
		script int
		path   FootprintID
	}
	byPath, lastInodes := map[FootprintID][]inodeUse{}, map[scriptPath][2]uint64{}
	for _, current := range g.Requests {
		inode := current.Inode
		for index := 0; current.IsFile && index < len(current.Operations); index++ {
			own := current.Operations[index]
			id := scriptPath{g.GetScriptIndex(current.ID.Process), FootprintID{channelID: own.ChannelID, target: string(own.Key)}}
			if index == 0 && own.Call.IsRename() && own.Errno == 0 {
				inode = lastInodes[id]
				delete(lastInodes, id)
			} else if own.IsWrite() {
				lastInodes[id] = inode
			}
			byPath[id.path] = append(byPath[id.path], inodeUse{own, id.script, inode})
		}
	}
	return byPath
}

// hasWritesOnSeveralDevices ignores reads, since a file of an overlay changes its device at its first write.
func hasWritesOnSeveralDevices(uses []inodeUse) bool {
	var device uint64
	return slices.ContainsFunc(uses, func(use inodeUse) bool {
		if !use.IsWrite() || use.inode[0] == 0 {
			return false
		}
		device = cmp.Or(device, use.inode[0])
		return device != use.inode[0]
	})
}

// hasRecurringInode reports whether an open found an inode that its script had used before, although the path
// had another in another script, and was not changed since.
func hasRecurringInode(uses []inodeUse) bool {
	var last inodeUse // the last open or change of the name
	lastInodes, isOpened := map[int][2]uint64{}, map[causal.AccessID]bool{{}: true}
	for _, use := range uses {
		switch {
		case use.Inode[1] == 0 && use.IsWrite():
			last = use
		case use.Inode[1] != 0 && !isOpened[use.Opening]:
			isOpened[use.Opening] = true
			openTime, isKnown := use.getOpenTime()
			if !isKnown || last.Operation != nil && !last.ReplyTime.Before(openTime) {
				break
			}
			if last.inode[1] != 0 && last.inode != use.inode && last.script != use.script && lastInodes[use.script] == use.inode {
				return true
			}
			last = use
		}
		lastInodes[use.script] = cmp.Or(use.inode, lastInodes[use.script])
	}
	return false
}

// getOpenTime returns the SendTime of the open that the request is, or that was joined with it.
func (r *Request) getOpenTime() (openTime time.Time, isKnown bool) {
	for _, call := range append([]*Request{r}, r.leadingCalls...) {
		if call.GetAccessID() == r.Opening {
			return call.SendTime, true
		}
	}
	return time.Time{}, false
}

// separateByInodes gives one schema to the scripts that are connected by the inodes that they have used.
func separateByInodes(uses []inodeUse) {
	parents, firstUsers := map[int]int{}, map[[2]uint64]int{}
	findRoot := func(script int) int {
		for parents[script] != script {
			script = parents[script]
		}
		return script
	}
	for _, use := range slices.Backward(uses) {
		if use.inode[1] != 0 {
			parents[use.script], firstUsers[use.inode] = use.script, use.script
		}
	}
	for _, use := range uses {
		if use.inode[1] != 0 {
			parents[findRoot(use.script)] = findRoot(firstUsers[use.inode])
		}
	}
	for _, use := range uses {
		if _, hasInode := parents[use.script]; hasInode {
			use.schema = fmt.Sprint("script ", findRoot(use.script))
		}
	}
}
