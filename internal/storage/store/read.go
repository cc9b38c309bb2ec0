package store

import (
	"crypto/sha256"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// maxReadSize is where a response is cut. One entry may come on top.
const maxReadSize = 4 << 20

// readObject serves MethodRead and MethodReadMetadata.
func (e *engine) readObject(request *storerpc.Request, response *storerpc.Response) error {
	file, end := e.resolveGeneration(request.Key)
	return e.readFile(file, end, request, response)
}

// readFile is readObject for a result of resolveGeneration. It reads nothing past end.
func (e *engine) readFile(
	file *objectFile, end object.Position, request *storerpc.Request, response *storerpc.Response,
) error {
	offset := request.Position.Size
	switch {
	case file == nil && e.recoveryErr != nil:
		return e.recoveryErr
	case file == nil:
		return newAbsenceError(request.Key, response)
	case request.Key.Kind == object.KindDerived && len(joinParts(request.Payload)) > 0:
		return e.readRanges(request.Key.Run, joinParts(request.Payload), response)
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
	var summary object.Encoder
	for len(entries) > 0 {
		entry, head, rest, err := object.DecodeEntry(entries)
		if err != nil {
			return err
		}
		summary.Buffer = summary.Buffer[:0]
		summary.PutUint(uint64(len(entry.Data)))
		dataHash := sha256.Sum256(entry.Data)
		summary.Buffer = append(summary.Buffer, dataHash[:]...)
		entry.Data = summary.Buffer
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

// resolveGeneration returns the first generation, from that of key, that exists. The tombstones of earlier ones may be forgotten.
func (e *engine) resolveGeneration(key object.Key) (*objectFile, object.Position) {
	if file, end := e.findFile(key); file != nil || key.Run == "" {
		return file, end
	}
	var later []*objectFile
	e.visitFiles(key, true, func(file *objectFile) bool {
		isLater := file.key.Kind == key.Kind && file.key.Name == key.Name
		if isLater {
			later = append(later, file)
		}
		return isLater
	})
	if listed := e.listDurable(later); len(listed) > 0 {
		return listed[0].file, listed[0].end
	}
	return nil, object.Position{}
}
