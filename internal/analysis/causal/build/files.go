package build

import (
	"context"
	"maps"
	"path"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/spill"
)

// This file finds the requests to a file system that conflict under different paths: a listing and the changes of
// its entries, a change of a name and the lookups through it, and the uses of one inode through hard links or after a rename.

// The kinds of shared state, which salt its key.
const (
	stateEntries uint64 = iota + 1
	stateName
	stateContent
	stateLocks
)

// fileScan is what the scan keeps of the paths of one process.
type fileScan struct {
	// lookupPaths has the paths through which the process has looked a file up, and changedNames the names that it has changed.
	lookupPaths  map[uint64]lookupPath
	changedNames map[uint64]bool
}

type lookupPath struct {
	channel *traffic.Channel
	name    string
}

// pathTable has the fileScan of all processes. A changed name is true until the end of a period, and then false until that of the next.
type pathTable fileScan

func (t *pathTable) takePaths(scanned *fileScan) {
	if t.lookupPaths == nil {
		*t = pathTable{map[uint64]lookupPath{}, map[uint64]bool{}}
	}
	maps.Copy(t.lookupPaths, scanned.lookupPaths)
	maps.Copy(t.changedNames, scanned.changedNames)
	*scanned = fileScan{}
}

func (t *pathTable) isRecentlyChanged(key uint64) bool { return t.changedNames[key] }

// dropUnused follows the compaction of h.
func (t *pathTable) dropUnused(h *history) {
	kept := pathTable{map[uint64]lookupPath{}, map[uint64]bool{}}
	for index := range h.shards {
		for _, lookup := range h.shards[index].lookups {
			kept.lookupPaths[lookup.Key] = t.lookupPaths[lookup.Key]
		}
		for key := range h.shards[index].sharedFiles.allActive {
			if _, isChanged := t.changedNames[key.hash]; isChanged {
				kept.changedNames[key.hash] = false
			}
		}
	}
	*t = kept
}

func hashPathState(state uint64, channel *traffic.Channel, name string) uint64 {
	return infer.CombineHashes(channel.ID+state, xxhash.Sum64String(name))
}

// addSharedState takes an operation of a request to the file system, after addOperation.
func (s *scanner) addSharedState(request *traffic.Request, source *protocol.Operation) {
	use, channel, isLock := request.File, request.Connection.Channel, len(source.Namespace) > 0
	addShared := func(conflict infer.FileConflict, key uint64) {
		shared := s.operation.ConvertToShared(conflict, key)
		if use.MayCreate && conflict == infer.ConflictInode {
			shared.MarkCreation()
		}
		s.sharedFiles.addOperation(s.worker, &shared)
	}
	s.kernelScanner.AddFileOperation(request, source)
	if use.Inode != 0 {
		state := stateContent
		if isLock {
			state = stateLocks
		}
		addShared(infer.ConflictInode, infer.CombineHashes(infer.CombineHashes(channel.ID+use.Device, use.Inode), state))
	}
	if isLock || !use.IsByName {
		return
	}
	if s.lookupPaths == nil {
		s.fileScan = fileScan{map[uint64]lookupPath{}, map[uint64]bool{}}
	}
	name := string(source.Key)
	switch {
	case use.IsListing:
		addShared(infer.ConflictDirectory, hashPathState(stateEntries, channel, name))
	case use.MayCreate:
		addShared(infer.ConflictDirectory, hashPathState(stateEntries, channel, path.Dir(name)))
	case use.ChangesNames:
		addShared(infer.ConflictDirectory, hashPathState(stateEntries, channel, path.Dir(name)))
		addShared(infer.ConflictDirectory, hashPathState(stateName, channel, name))
		s.changedNames[hashPathState(stateName, channel, name)] = true
	}
	for _, through := range [...]string{path.Dir(name), use.LinkPath} {
		if through != "" {
			lookup := s.operation.ConvertToShared(infer.ConflictDirectory, hashPathState(stateName, channel, through))
			lookup.Kind, s.lookupPaths[lookup.Key] = protocol.KindRead, lookupPath{channel, through}
			s.lookups.Append(s.worker.index, uint32(lookup.Key>>16), &lookup)
		}
	}
}

// listChangedAncestors returns, by the key of a lookup, the keys of the names in its path that some process has changed.
func (t *pathTable) listChangedAncestors() map[uint64][]uint64 {
	ancestors := map[uint64][]uint64{}
	for key, lookup := range t.lookupPaths {
		for name := lookup.name; len(t.changedNames) > 0 && len(name) > 1; name = path.Dir(name) {
			ancestor := hashPathState(stateName, lookup.channel, name)
			if _, isChanged := t.changedNames[ancestor]; isChanged {
				ancestors[key] = append(ancestors[key], ancestor)
			}
		}
	}
	return ancestors
}

func (i *inference) orderSharedFiles(ctx context.Context) error {
	defer spill.FreeBuffers(i.sharedFiles.reads, i.sharedFiles.writes, i.lookups)
	if ancestors := i.period.owner.history.paths.listChangedAncestors(); len(ancestors) > 0 {
		if err := i.visitOperations(ctx, func(w *worker, lookup *infer.Operation) {
			for _, key := range ancestors[lookup.Key] {
				i.sharedFiles.addOperation(w, new(lookup.ConvertToShared(infer.ConflictDirectory, key)))
			}
		}, i.lookups); err != nil {
			return err
		}
		for writer := range i.workers {
			i.sharedFiles.reads.Flush(writer)
		}
	}
	return i.runPass(ctx, &pass{
		input: i.sharedFiles.groupByKey(true), routes: i.listAllRoutes(),
		order: func(orderer *infer.Orderer, group []infer.Operation) {
			orderer.OrderShared(group, traffic.MayOverlapInInode)
		},
	})
}
