package store

import (
	"slices"
	"sort"
)

// changeChunkSize bounds the work of compacting the change log, which holds up all appends.
const changeChunkSize = 1024

// changeLog holds every open object that has changed, in the order of its latest change.
type changeLog struct {
	chunks       []*changeChunk
	lastSequence uint64
	// listedSequence is the highest cursor that a reader was given.
	listedSequence uint64
}

type changeChunk struct {
	changes      []change // some are stale
	staleCount   int
	lastSequence uint64
}

type change struct {
	sequence uint64
	file     *objectFile
}

func (c change) isStale() bool { return c.sequence != c.file.changeSequence }

// addChange makes every later listing from a cursor that was given so far include file.
func (l *changeLog) addChange(file *objectFile) {
	if file.changeSequence > l.listedSequence {
		return
	}
	l.removeChange(file)
	if len(l.chunks) == 0 || len(l.chunks[len(l.chunks)-1].changes) == changeChunkSize {
		l.chunks = append(l.chunks, &changeChunk{})
	}
	l.lastSequence++
	last := l.chunks[len(l.chunks)-1]
	last.changes, last.lastSequence = append(last.changes, change{l.lastSequence, file}), l.lastSequence
	file.changeSequence = l.lastSequence
}

func (l *changeLog) removeChange(file *objectFile) {
	if file.changeSequence == 0 {
		return
	}
	index := l.findChunk(file.changeSequence - 1)
	chunk := l.chunks[index]
	file.changeSequence = 0
	if chunk.staleCount++; chunk.staleCount == len(chunk.changes) {
		l.chunks = slices.Delete(l.chunks, index, index+1)
	} else if chunk.staleCount > len(chunk.changes)*3/4 {
		chunk.changes, chunk.staleCount = slices.Clone(slices.DeleteFunc(chunk.changes, change.isStale)), 0
	}
}

// takeEnd returns the cursor that follows all changes so far.
func (l *changeLog) takeEnd() uint64 {
	l.listedSequence = l.lastSequence
	return l.lastSequence
}

// findChunk returns the index of the first chunk that ends after cursor.
func (l *changeLog) findChunk(cursor uint64) int {
	return sort.Search(len(l.chunks), func(index int) bool { return l.chunks[index].lastSequence > cursor })
}

// listFiles returns up to limit objects that changed after cursor, and the cursor that follows them.
func (l *changeLog) listFiles(cursor uint64, limit int) (files []*objectFile, nextCursor uint64, hasMore bool) {
	defer func() { l.listedSequence = max(l.listedSequence, nextCursor) }()
	for _, chunk := range l.chunks[l.findChunk(cursor):] {
		for _, next := range chunk.changes {
			if next.sequence <= cursor || next.isStale() {
				continue
			}
			if len(files) == limit {
				return files, cursor, true
			}
			files, cursor = append(files, next.file), next.sequence
		}
	}
	return files, cursor, false
}
