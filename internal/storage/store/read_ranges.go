package store

import (
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// readRanges serves a MethodRead with ranges. A reader that finds one missing or damaged reads whole entries,
// which reports the error and starts the repair.
func (e *engine) readRanges(runName string, payload []byte, response *storerpc.Response) error {
	ranges, err := storerpc.DecodeRanges(payload)
	if err != nil {
		return storerpc.CodeInvalid.Errorf("%v", err)
	}
	size := 0
	for _, selected := range ranges {
		size += object.EntryOverhead + len(storerpc.RangeMarker) + int(selected.Size)
	}
	response.Payload = make([]byte, 0, size)
	var file *objectFile
	var end object.Position
	for index, selected := range ranges {
		if index == 0 || selected.Name != ranges[index-1].Name {
			file, end = e.resolveGeneration(object.Key{Run: runName, Kind: object.KindDerived, Name: selected.Name})
		}
		entry := object.Entry{Metadata: []byte(storerpc.RangeMarker)}
		if file != nil {
			entry.Data = file.readContent(e.disk, selected, end)
		}
		response.Payload = object.AppendEntry(response.Payload, entry, object.Hash{})
	}
	e.metrics.readBytes.Add(float64(len(response.Payload)))
	return nil
}

// readContent returns a range of the data of a file whose entries are chunks, or nil if it cannot read all of it.
func (f *objectFile) readContent(disk Disk, selected storerpc.Range, end object.Position) []byte {
	if selected.Size == 0 || selected.Offset >= end.Size {
		return nil
	}
	getFileOffset := func(offset uint64) uint64 {
		return offset + offset/object.ChunkSize*object.EntryOverhead + object.EntryHeaderSize
	}
	first, next := getFileOffset(selected.Offset), getFileOffset(selected.Offset+selected.Size-1)+1
	if next+object.EntryOverhead-object.EntryHeaderSize > end.Size {
		return nil
	}
	stored, err := f.readBytes(disk, first, next-first)
	if err != nil || uint64(len(stored)) < next-first {
		return nil
	}
	size := min(selected.Size, object.ChunkSize-selected.Offset%object.ChunkSize)
	for rest := stored[size:]; len(rest) > 0; {
		chunk := rest[object.EntryOverhead:min(len(rest), object.EntryOverhead+object.ChunkSize)]
		size, rest = size+uint64(copy(stored[size:], chunk)), rest[object.EntryOverhead+len(chunk):]
	}
	return stored[:size]
}
