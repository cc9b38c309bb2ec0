package store

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// maxListPageSize is where a response is cut. One record may come on top.
	maxListPageSize = 2 << 20
	// listedSize is about the encoded size of an object in a listing, besides its names and data.
	listedSize = 80
	// maxCachedDataSize bounds the records that stay in memory, so that a listing opens no file for a run.
	maxCachedDataSize = 2 << 10
)

// runIndex has the names of the runs as of the latest listing of all of them.
type runIndex struct {
	mutex sync.Mutex // is taken before engine.mutex
	names []string   // sorted, and replaced instead of modified
}

// getRunNames returns the sorted names of the runs that exist now.
// It holds the engine's mutex only to take the names that have come or gone.
func (e *engine) getRunNames() []string {
	e.runIndex.mutex.Lock()
	defer e.runIndex.mutex.Unlock()
	e.mutex.Lock()
	isPresent := e.changedRuns
	e.changedRuns = map[string]bool{}
	e.mutex.Unlock()
	if delete(isPresent, ""); len(isPresent) == 0 {
		return e.runIndex.names
	}
	rest := e.runIndex.names
	names := make([]string, 0, len(rest)+len(isPresent))
	for _, name := range slices.Sorted(maps.Keys(isPresent)) {
		index, isFound := slices.BinarySearch(rest, name)
		if names, rest = append(names, rest[:index]...), rest[index:]; isFound {
			rest = rest[1:]
		}
		if isPresent[name] {
			names = append(names, name)
		}
	}
	e.runIndex.names = append(names, rest...)
	return e.runIndex.names
}

// listObjects serves MethodList.
func (e *engine) listObjects(request *storerpc.Request, response *storerpc.Response) {
	runs := []string{request.Run}
	if request.Run == "" {
		runs = e.getRunNames()
		first, _ := slices.BinarySearch(runs, request.Key.Run)
		runs = runs[first:]
		response.Objects = make([]storerpc.Listed, 0, min(4*len(runs), maxListPageSize/listedSize))
	}
	remainingSize := maxListPageSize
	for _, run := range runs {
		objects, size, isStale := e.listRun(response.Objects, run, request, remainingSize)
		for isStale {
			objects, size, isStale = e.listRun(response.Objects, run, request, remainingSize)
		}
		response.Objects = objects
		if remainingSize -= size; remainingSize <= 0 {
			response.HasMore = true
			return
		}
	}
}

// listRun appends to objects until their added size reaches sizeLimit. The result is stale
// if one was removed meanwhile, because it may then show a part of a removed run.
func (e *engine) listRun(objects []storerpc.Listed, run string, request *storerpc.Request, sizeLimit int) (_ []storerpc.Listed, size int, isStale bool) {
	type snapshot struct {
		file *objectFile
		end  object.Position
		data []byte
	}
	snapshots := make([]snapshot, 0, 16)
	e.mutex.Lock()
	for _, file := range e.runs[run] {
		isListed := file.durable.Size > 0 && (run != request.Key.Run || file.key.Compare(request.Key) > 0)
		if isListed && !e.isRemovedLocked(file.key.Kind, file.fingerprint, file.durable.Length) {
			snapshots = append(snapshots, snapshot{file, file.durable, file.listedData})
		}
	}
	e.mutex.Unlock()
	slices.SortFunc(snapshots, func(a, b snapshot) int { return a.file.key.Compare(b.file.key) })
	for _, next := range snapshots {
		listed := storerpc.Listed{Info: object.Info{Key: next.file.key, Position: next.end}}
		if storerpc.NeedsData(listed.Key, request.Prefixes) {
			var err error
			if listed.Data = next.data; listed.Data == nil {
				listed.Data, err = e.readListedData(next.file, next.end)
			}
			if errors.Is(err, storerpc.CodeRemoved) {
				return nil, 0, true
			}
			listed.HasData = err == nil
		}
		objects = append(objects, listed)
		if size += listedSize + len(run) + len(listed.Name) + len(listed.Data); size >= sizeLimit {
			break
		}
	}
	return objects, size, false
}

func (e *engine) readListedData(file *objectFile, end object.Position) ([]byte, error) {
	data, err := e.readData(file, end)
	if err == nil && len(data) <= maxCachedDataSize {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		file.listedData = data
	}
	return data, err
}
