package store

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"reprise/internal/object"
	"reprise/internal/storerpc"
)

// Responses are cut at these sizes. One entry or record may come on top.
const (
	maxReadSize     = 4 << 20
	maxListPageSize = 4 << 20
)

// readObject serves MethodRead and MethodReadMetadata.
func (e *engine) readObject(request *storerpc.Request, response *storerpc.Response) error {
	file, end := e.resolveGeneration(request.Key)
	offset := request.Position.Size
	switch {
	case file == nil && e.recoveryErr != nil:
		return e.recoveryErr
	case file == nil:
		return newAbsenceError(request.Key, response)
	case offset >= end.Size && end.IsFinal:
		return nil
	case offset >= end.Size:
		return storerpc.CodeBehind.Errorf("%s has %d entries here", request.Key, end.Length)
	}
	entries, err := file.readEntries(e.disk, offset, end.Size, min(request.Limit, maxReadSize))
	if err != nil {
		return e.classifyReadError(file, err)
	}
	e.metrics.readBytes.Add(float64(len(entries)))
	response.Size, response.Generation = end.Size, file.key.Generation
	response.HasMore = offset+uint64(len(entries)) < end.Size
	if request.Method == storerpc.MethodRead {
		response.Payload = entries
		return nil
	}
	for len(entries) > 0 {
		entry, head, rest, err := object.DecodeEntry(entries)
		if err != nil {
			return err
		}
		var summary object.Encoder
		summary.PutUint(uint64(len(entry.Data)))
		dataHash := sha256.Sum256(entry.Data)
		entry.Data = append(summary.Buffer, dataHash[:]...)
		response.Payload, entries = object.AppendEntry(response.Payload, entry, head), rest
	}
	return nil
}

func newAbsenceError(key object.Key, response *storerpc.Response) error {
	if response.IsCaughtUp {
		return storerpc.CodeAbsent.Errorf("%s", key)
	}
	return storerpc.CodeUnknown.Errorf("%s", key)
}

// resolveGeneration returns the first generation, from that of key, that is not removed.
func (e *engine) resolveGeneration(key object.Key) (*objectFile, object.Position) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for ; ; key.Generation++ {
		file, end := e.findFileLocked(key)
		if file != nil || key.Run == "" || !e.isRemovedLocked(key.Kind, key.GetFingerprint(), 0) {
			return file, end
		}
	}
}

// listObjects serves MethodList.
func (e *engine) listObjects(request *storerpc.Request, response *storerpc.Response) {
	runs := []string{request.Run}
	if request.Run == "" {
		e.mutex.Lock()
		runs = slices.Collect(maps.Keys(e.runs))
		e.mutex.Unlock()
		runs = slices.DeleteFunc(runs, func(run string) bool { return run == "" || run < request.Key.Run })
		slices.Sort(runs)
	}
	remainingSize := maxListPageSize
	for _, run := range runs {
		objects, size, isStale := e.listRun(run, request, remainingSize)
		for isStale {
			objects, size, isStale = e.listRun(run, request, remainingSize)
		}
		response.Objects = append(response.Objects, objects...)
		if remainingSize -= size; remainingSize <= 0 {
			response.HasMore = true
			return
		}
	}
}

// listRun lists objects until their size reaches sizeLimit. The result is stale
// if one was removed meanwhile, because it may then show a part of a removed run.
func (e *engine) listRun(run string, request *storerpc.Request, sizeLimit int) (objects []storerpc.Listed, size int, isStale bool) {
	const fixedSize = 80
	type snapshot struct {
		file *objectFile
		end  object.Position
	}
	e.mutex.Lock()
	snapshots := make([]snapshot, 0, len(e.runs[run]))
	for key, file := range e.runs[run] {
		if file.durable.Size > 0 && key.Compare(request.Key) > 0 && !e.isRemovedLocked(key.Kind, file.fingerprint, file.durable.Length) {
			snapshots = append(snapshots, snapshot{file, file.durable})
		}
	}
	e.mutex.Unlock()
	slices.SortFunc(snapshots, func(a, b snapshot) int { return a.file.key.Compare(b.file.key) })
	for _, next := range snapshots {
		listed := storerpc.Listed{Info: object.Info{Key: next.file.key, Position: next.end}}
		if storerpc.NeedsData(listed.Key, request.Prefixes) {
			data, err := e.readData(next.file, next.end)
			if errors.Is(err, storerpc.CodeRemoved) {
				return nil, 0, true
			}
			listed.Data, listed.HasData = data, err == nil
		}
		objects = append(objects, listed)
		if size += fixedSize + len(run) + len(listed.Name) + len(listed.Data); size >= sizeLimit {
			break
		}
	}
	return objects, size, false
}
