package traffic

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/base/parallel"
	"reprise/internal/model/descriptor"
)

// family is a script and its descendants. It holds what no single process shows about the descriptions that they share across fork.
//
// It reads each child for as long as that holds an inherited description, and the creator of each description that a child
// has used. If the log grows, it continues where each of those readings has paused.
type family struct {
	members []int // process indexes, the script first

	mutex    sync.Mutex `snapshot:"-"`
	isLoaded bool
	// openedCount is the number of members that have got their reading, and readings are those that have paused.
	openedCount int
	readings    []*usageReading
	// descriptions has those that a child holds or has used.
	descriptions map[descriptor.ID]*sharedDescription
	// hasSharedUse means that a child has used one.
	hasSharedUse bool
	// scriptError is the failure of a search for a Redis script.
	scriptError error
}

// sharedDescription sums the usages of one description.
type sharedDescription struct {
	usage
	// openCount is the number of readings that have not reached its close. hasCreator means that the creator has one.
	openCount  int
	hasCreator bool
	// connection is nil for a file, and before the first transfer.
	connection *sharedConnection
}

// lastHolder is the process that closed a description last. mode is the operation of the last flock, or 0 if it is unknown.
type lastHolder struct {
	process, mode int
}

// addFamilies gives a family to each process that lacks one.
func (r *Resolver) addFamilies() {
	processes := r.source.ListProcesses()
	for index := len(r.families); index < len(processes); index++ {
		if parent := processes[index].Parent; parent >= 0 && parent < index {
			r.families = append(r.families, r.families[parent])
		} else {
			r.families = append(r.families, &family{openedCount: 1, descriptions: map[descriptor.ID]*sharedDescription{}})
		}
		r.families[index].members = append(r.families[index].members, index)
	}
}

// isShareable reports whether a description is a client's stream socket, or a file that a script opened.
func isShareable(description *descriptor.Description) bool {
	if description.IsSocket() {
		return !description.IsDatagram() && !description.IsAccepted && !description.IsPair && !description.Remote.IsZero()
	}
	return description.Path != "" && description.ID.Access != 0 && (description.Kind == descriptor.KindFile || description.Kind == descriptor.KindDirectory)
}

// loadShared reads what the log has of the family, unless that has been done.
func (f *family) loadShared(ctx context.Context, resolver *Resolver) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isLoaded {
		return nil
	}
	err := f.readMembers(ctx, resolver)
	if err == nil {
		err = f.decodeConnections(ctx, resolver)
	}
	if err != nil { // the next call starts again
		f.openedCount, f.readings, f.scriptError, f.descriptions = 1, nil, nil, map[descriptor.ID]*sharedDescription{}
	}
	f.isLoaded = err == nil
	return err
}

func (f *family) readMembers(ctx context.Context, resolver *Resolver) error {
	readings := f.readings
	for ; f.openedCount < len(f.members); f.openedCount++ {
		child := f.members[f.openedCount]
		table, err := resolver.source.NewStartTable(ctx, child)
		if err != nil {
			return err
		}
		for _, description := range table.All() {
			if isShareable(description) {
				readings = append(readings, &usageReading{process: child})
				break
			}
		}
	}
	f.readings = nil
	if err := f.continueReadings(ctx, resolver, readings); err != nil {
		return err
	}
	creators := map[int32]*usageReading{}
	for id, shared := range f.descriptions {
		if shared.firstUseTime == 0 && shared.openCount == 0 && shared.gapTime == 0 {
			delete(f.descriptions, id)
		} else if shared.firstUseTime != 0 && !shared.hasCreator {
			creators[id.Process] = cmp.Or(creators[id.Process], &usageReading{process: int(id.Process), open: map[descriptor.ID]*usage{}})
			creators[id.Process].open[id] = &usage{}
			shared.openCount, shared.hasCreator, f.hasSharedUse = shared.openCount+1, true, true
		}
	}
	return f.continueReadings(ctx, resolver, slices.Collect(maps.Values(creators)))
}

// continueReadings adds what the readings find to f.descriptions, and keeps those that pause.
func (f *family) continueReadings(ctx context.Context, resolver *Resolver, readings []*usageReading) error {
	var mutex sync.Mutex
	return parallel.RunWithLimit(ctx, len(readings), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		reading, isNew := readings[index], readings[index].open == nil
		err := reading.readUsages(ctx, resolver.source, resolver.isStepwise)
		mutex.Lock()
		defer mutex.Unlock()
		for id, used := range reading.open {
			if f.descriptions[id] == nil {
				f.descriptions[id] = &sharedDescription{}
			}
			shared := f.descriptions[id]
			shared.addUsage(used)
			if isNew {
				shared.openCount++
			}
			if used.isClosed {
				shared.openCount--
				delete(reading.open, id)
			}
			*used = usage{}
		}
		if len(reading.open) > 0 {
			f.readings = append(f.readings, reading)
		}
		return err
	})
}

// decodeConnections also sets isClosed of the descriptions that no process has any longer.
func (f *family) decodeConnections(ctx context.Context, resolver *Resolver) error {
	script, findScript := resolver.source.ListProcesses()[f.members[0]].Script, resolver.newScriptFinder(ctx, &f.scriptError)
	for _, shared := range f.descriptions {
		if shared.firstUseTime == 0 || shared.isClosed {
			continue
		}
		shared.forks = slices.DeleteFunc(shared.forks, func(fork protocol.Tag) bool {
			return resolver.source.HasChild(int(fork.Process), fork.Access)
		})
		shared.isClosed = shared.openCount == 0 && (len(shared.forks) == 0 || !resolver.isStepwise)
		if shared.connection == nil && len(shared.chunks) > 0 {
			channel := resolver.ResolveEndpoint(script, NewEndpoint(script, shared.socket.Remote, false), shared.socket.RemoteZone)
			options := decode.Options{Protocol: channel.protocol, Grammar: channel.grammar, FindScript: findScript}
			shared.connection = newSharedConnection(shared, options, resolver.isStepwise)
		}
		if shared.connection != nil {
			shared.connection.addChunks(shared, shared.isClosed || !resolver.isGrowing)
		}
	}
	return f.scriptError
}

// findShared returns nil unless a child has used the description. In a stepwise decoding it must have done so by now.
func (d *Decoder) findShared(id descriptor.ID) *sharedDescription {
	if !d.family.hasSharedUse {
		return nil
	}
	shared := d.family.descriptions[id]
	if shared == nil || shared.firstUseTime == 0 || d.resolver.isStepwise && shared.firstUseTime > d.lastTime {
		return nil
	}
	return shared
}
