package traffic

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

const (
	// maxSharedSize bounds the traffic of one shared connection. Past it, each process is decoded alone.
	maxSharedSize = 64 << 20
	// chunkOverhead is charged for each chunk besides its content.
	chunkOverhead = 64
)

// family is a script and its descendants. It holds what no single process shows about the
// descriptions that they share across fork.
type family struct {
	members []int // process indexes, the script first

	mutex    sync.Mutex
	isLoaded bool
	// connections are those that several members transferred bytes on.
	connections map[descriptor.ID]*sharedConnection
	// isUndecoded has the other connections that a child has transferred bytes on.
	isUndecoded map[descriptor.ID]bool
	// lastHolders has an entry for each description that a member inherited and called flock on.
	lastHolders map[descriptor.ID]lastHolder
}

// lastHolder is the process that closed a description last. mode is the operation of the last flock, or 0 if it is unknown.
type lastHolder struct {
	process, mode int
}

// listFamilies returns the family of each process, or nil for a script without children.
func listFamilies(processes []event.Process) []*family {
	families := make([]*family, len(processes))
	for index, process := range processes {
		if parent := process.Parent; parent >= 0 && parent < index {
			if families[parent] == nil {
				families[parent] = &family{members: []int{parent}}
			}
			families[index] = families[parent]
			families[index].members = append(families[index].members, index)
		}
	}
	return families
}

// usage is what one process did with one description.
type usage struct {
	process     int
	description *descriptor.Description
	chunks      []chunk
	size        int
	// lockTime and lockMode are the time and the operation of the last flock.
	lockTime, closeTime             int64
	lockMode                        int
	isClosed, hasReachedEOF, hasGap bool
	// releaseTime is closeTime, or the end of a process that never closed the description.
	releaseTime int64
}

// isShareable reports whether a description is a client's stream socket, or a file that a script opened.
func isShareable(description *descriptor.Description) bool {
	if description.IsSocket() {
		return !description.IsDatagram() && !description.IsAccepted && !description.IsPair && !description.Remote.IsZero()
	}
	return description.Path != "" && description.ID.Access != 0 && (description.Kind == descriptor.KindFile || description.Kind == descriptor.KindDirectory)
}

// loadShared reads each child for as long as it holds an inherited description, and then all
// holders of the descriptions that a child used.
func (f *family) loadShared(ctx context.Context, resolver *Resolver) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isLoaded {
		return nil
	}
	isUsed, err := f.findUsedDescriptions(ctx, resolver.source)
	if err != nil {
		return err
	}
	selected := map[int][]descriptor.ID{}
	for id := range isUsed {
		selected[int(id.Process)] = append(selected[int(id.Process)], id)
	}
	if err := f.selectInherited(ctx, resolver.source, isUsed, selected); err != nil {
		return err
	}
	usages := map[descriptor.ID][]*usage{}
	if err := readUsages(ctx, resolver.source, selected, usages); err != nil {
		return err
	}
	f.connections, f.isUndecoded, f.lastHolders = map[descriptor.ID]*sharedConnection{}, map[descriptor.ID]bool{}, map[descriptor.ID]lastHolder{}
	script := resolver.source.ListProcesses()[f.members[0]].Script
	var scriptError error
	findScript := resolver.newScriptFinder(ctx, &scriptError)
	for id, users := range usages {
		slices.SortFunc(users, func(first, second *usage) int { return cmp.Compare(first.process, second.process) })
		// A child has a higher index than the creator, and has inherited the description.
		if description := users[len(users)-1].description; !description.IsSocket() {
			f.lastHolders[id] = findLastHolder(users)
		} else if shared := decodeShared(users, resolver.ResolveEndpoint(script, NewEndpoint(script, description.Remote, false), description.RemoteZone), findScript); shared != nil {
			f.connections[id] = shared
		} else {
			f.isUndecoded[id] = true
		}
	}
	f.isLoaded = scriptError == nil
	return scriptError
}

// selectInherited appends to selected the descriptions in isUsed with which each child starts.
func (f *family) selectInherited(ctx context.Context, source *access.Source, isUsed map[descriptor.ID]bool, selected map[int][]descriptor.ID) error {
	for position := 1; position < len(f.members) && len(isUsed) > 0; position++ {
		member := f.members[position]
		inherited, err := listInherited(ctx, source, member)
		if err != nil {
			return err
		}
		for _, id := range inherited {
			if isUsed[id] {
				selected[member] = append(selected[member], id)
			}
		}
	}
	return nil
}

// listInherited returns the shareable descriptions with which a child starts.
func listInherited(ctx context.Context, source *access.Source, member int) (ids []descriptor.ID, _ error) {
	table, err := source.NewStartTable(ctx, member)
	if err != nil {
		return nil, err
	}
	for _, description := range table.All() {
		if isShareable(description) {
			ids = append(ids, description.ID)
		}
	}
	return ids, nil
}

// findUsedDescriptions returns those on which a child transferred bytes or called flock. It keeps nothing for the others.
func (f *family) findUsedDescriptions(ctx context.Context, source *access.Source) (map[descriptor.ID]bool, error) {
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	isUsed := map[descriptor.ID]bool{}
	for _, member := range f.members[1:] {
		inherited, err := listInherited(ctx, source, member)
		if err != nil {
			return nil, errors.Join(err, group.Wait())
		} else if len(inherited) == 0 {
			continue
		}
		group.Go(func() error {
			open := make(map[descriptor.ID]*usage, len(inherited))
			for _, id := range inherited {
				open[id] = &usage{process: member}
			}
			err := readProcessUsages(ctx, source, member, open)
			mutex.Lock()
			defer mutex.Unlock()
			for id, used := range open {
				if used.size > 0 || used.lockTime != 0 {
					isUsed[id] = true
				}
			}
			return err
		})
	}
	return isUsed, group.Wait()
}

func findLastHolder(users []*usage) lastHolder {
	if slices.ContainsFunc(users, func(used *usage) bool { return used.hasGap }) {
		return lastHolder{}
	}
	locker := slices.MaxFunc(users, func(first, second *usage) int { return cmp.Compare(first.lockTime, second.lockTime) })
	closer := slices.MaxFunc(users, func(first, second *usage) int { return cmp.Compare(first.closeTime, second.closeTime) })
	return lastHolder{closer.process, locker.lockMode}
}

// FindReleaseTimes returns the monotonic time at which the last recorded holder of each of sockets closed it or ended.
// That is math.MaxInt64 if a gap may hide the close.
func (r *Resolver) FindReleaseTimes(ctx context.Context, sockets map[descriptor.ID]bool) (map[descriptor.ID]int64, error) {
	selected, families := map[int][]descriptor.ID{}, map[*family]bool{}
	for id := range sockets {
		selected[int(id.Process)] = append(selected[int(id.Process)], id)
		if creatorFamily := r.families[id.Process]; creatorFamily != nil {
			families[creatorFamily] = true
		}
	}
	for current := range families {
		if err := current.selectInherited(ctx, r.source, sockets, selected); err != nil {
			return nil, err
		}
	}
	usages, releaseTimes := map[descriptor.ID][]*usage{}, map[descriptor.ID]int64{}
	if err := readUsages(ctx, r.source, selected, usages); err != nil {
		return nil, err
	}
	for id, users := range usages {
		for _, used := range users {
			if releaseTimes[id] = max(releaseTimes[id], used.releaseTime); used.hasGap {
				releaseTimes[id] = math.MaxInt64
			}
		}
	}
	return releaseTimes, nil
}

// readUsages appends to usages what each process did with its selected descriptions.
func readUsages(ctx context.Context, source *access.Source, selected map[int][]descriptor.ID, usages map[descriptor.ID][]*usage) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for process, ids := range selected {
		open := map[descriptor.ID]*usage{}
		for _, id := range ids {
			if open[id] == nil {
				open[id] = &usage{process: process}
				usages[id] = append(usages[id], open[id])
			}
		}
		group.Go(func() error { return readProcessUsages(ctx, source, process, open) })
	}
	return group.Wait()
}

// readProcessUsages fills in the values of open, and stops once the process has closed them all.
func readProcessUsages(ctx context.Context, source *access.Source, process int, open map[descriptor.ID]*usage) error {
	reader, err := source.OpenTransient(ctx, process)
	if err != nil {
		return err
	}
	defer reader.Close()
	openCount, endTime := len(open), int64(0)
	reader.GetTable().OnRelease = func(description *descriptor.Description) {
		if used := open[description.ID]; used != nil && !used.isClosed {
			used.description, used.closeTime, used.isClosed = description, reader.GetLastEntry().Time, true
			used.releaseTime = max(used.closeTime, endTime)
			openCount--
		}
	}
	for openCount > 0 && err == nil {
		current, made, readErr := reader.ReadEvent()
		switch {
		case errors.Is(readErr, io.EOF):
			for _, unfinished := range reader.ListPending() {
				err = cmp.Or(err, addUsage(ctx, open, unfinished))
			}
			reader.GetTable().CloseAll()
			return err
		case readErr != nil:
			return readErr
		case current.Kind == event.KindEnd:
			endTime = current.Time
		case current.Kind == event.KindGap && current.GetNextIndex() > current.Index:
			for _, used := range open {
				used.hasGap = used.hasGap || !used.isClosed
			}
		case current.Kind == event.KindExit && made != nil:
			err = addUsage(ctx, open, made)
		}
	}
	return err
}

func addUsage(ctx context.Context, open map[descriptor.ID]*usage, made *access.Access) error {
	if made.Description == nil || open[made.Description.ID] == nil {
		return nil
	}
	used := open[made.Description.ID]
	if made.Entry.Call == unix.SYS_FLOCK && made.Exit != nil && made.GetErrno() == 0 {
		_, used.lockMode, _ = parseLockCall(made)
		used.lockTime = made.Exit.Time
	}
	if !made.Description.IsSocket() || made.IsPeek() || used.size > maxSharedSize {
		return nil
	}
	used.hasReachedEOF, used.hasGap = used.hasReachedEOF || isEndOfStream(made), used.hasGap || hasUnrecordedPayload(made)
	payload, err := made.ReadPayload(ctx)
	if len(payload) > 0 {
		used.chunks = append(used.chunks, chunk{bytes.Clone(payload), newTag(made), made.IsSend()})
		used.size += len(payload) + chunkOverhead
	}
	return err
}

// newTag returns the Tag of a send, or of a receive that has an Exit.
func newTag(made *access.Access) protocol.Tag {
	tag := protocol.Tag{Access: made.GetNumber(), Time: made.Entry.Time, Process: int32(made.GetProcessIndex()), Thread: made.Entry.Thread}
	if !made.IsSend() {
		tag.Time = made.Exit.Time
	}
	return tag
}
