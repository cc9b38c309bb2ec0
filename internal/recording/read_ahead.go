package recording

// A published pack has the blocks of a script in hundreds of windows, and a shell script has hundreds of children. This file
// predicts which blocks and blobs will be read next, so that no caller waits for one round trip after another.
// A wrong prediction costs only bandwidth.

import (
	"context"
	"slices"
	"sort"
	"sync"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
)

const (
	// A cursor asks for the next minCursorAheadSize bytes, and twice as many after each block, up to maxCursorAheadSize.
	minCursorAheadSize, maxCursorAheadSize = 512 << 10, 4 << 20
	// Each child that has been opened lets processAheadFactor more of the following processes be prefetched, up to maxProcessAheadCount.
	processAheadFactor, maxProcessAheadCount = 32, 2048
	// replayProcessAheadCount is that number in a replay, which runs all children of its scripts.
	replayProcessAheadCount = 256
	// leadingSize bytes at the start of such a process are prefetched.
	leadingSize = 128 << 10
	// A command that has opened minScannedScriptCount scripts, and opens them in order, is taken to read the next scriptAheadCount too.
	minScannedScriptCount, scriptAheadCount = 16, 128
	// A replay prefetches replayBlobAheadCount blobs of each block, and any command blobAheadCount after two in a row.
	replayBlobAheadCount, blobAheadCount = 256, 32
)

// readHistory is what the readers of a recording have done so far.
type readHistory struct {
	mutex sync.Mutex
	// roots has the index of each script's first process. The processes of a script are consecutive.
	roots                 []int
	isOpened, isRequested []bool // by process index
	openedScriptCount     int
	openedChildCount      int
	// startedCount cursors have read a block that has a successor, and continuedCount a second one.
	startedCount, continuedCount int
	// blobPositions locates a blob in the list of the latest block that has named it.
	blobPositions map[event.Hash]blobPosition
	isBlobRead    map[event.Hash]bool
	// announced has the arguments of PrefetchAccesses, by process index.
	announced map[int][]event.AccessRange
}

type blobPosition struct {
	blobs []event.Hash
	index int
}

// cursorHistory is the part of an eventCursor that reads ahead.
type cursorHistory struct {
	// isReplay says that the caller will read to the end, and also needs the children and the blobs.
	isReplay  bool
	readCount int
	// The blocks before requestedIndex have been asked for.
	requestedIndex int
}

// locateBlock returns what must be downloaded to read a block of a published pack.
func (r *Recording) locateBlock(source *pack.Pack, block *pack.StoredBlock, isReplay bool) storedContent {
	if len(source.Windows) == 0 {
		return newStoredBlob(source.Chunks[block.Chunk])
	}
	stored := storedContent{hash: block.Hash, window: windowRange{source.Windows[block.Chunk], block.Offset, block.Size}}
	if isReplay {
		stored.onPrefetch = func(encoded []byte) { r.noteBlobs(encoded, true) }
	}
	return stored
}

// readAhead precedes the read of blocks[index].
func (c *eventCursor) readAhead(source *pack.Pack, blocks []pack.StoredBlock, index int) {
	if source.IsLocal() || len(source.Windows) > 0 && c.recording.scanCache.Load() != nil {
		return
	}
	r := c.recording
	c.readCount++
	aheadSize, endIndex := min(minCursorAheadSize<<min(c.readCount-1, 8), maxCursorAheadSize), index+1
	announcedEnd := r.history.findAnnouncedEnd(c.processIndex, blocks, index)
	isAnnounced := announcedEnd > index && !c.isReplay
	if isAnnounced {
		blocks, aheadSize = blocks[:announcedEnd], maxCursorAheadSize
	} else if !r.history.predictContinuation(c.readCount, index+1 < len(blocks)) && !c.isReplay {
		aheadSize = 0
	}
	isDue := false // once half is used up, so that a request has many blocks
	for size := 0; endIndex < len(blocks) && size < aheadSize && (isDue || size < aheadSize/2); endIndex++ {
		size, isDue = size+blocks[endIndex].Size, isDue || endIndex >= c.requestedIndex
	}
	if isDue {
		var contents []storedContent
		for c.requestedIndex = max(c.requestedIndex, index); c.requestedIndex < endIndex; c.requestedIndex++ {
			contents = append(contents, r.locateBlock(source, &blocks[c.requestedIndex], c.isReplay))
		}
		r.downloads.prefetchContents(priorityLater, contents)
	}
	if c.readCount > 1 || index > 0 && !c.isReplay || isAnnounced {
		return
	}
	if next := r.history.predictProcesses(r.processes, c.processIndex, blocks[index].FirstAccess, c.isReplay); len(next) > 0 {
		isReplay := c.isReplay
		r.downloads.startTask(func(ctx context.Context) { r.prefetchProcesses(ctx, source, next, isReplay) })
	}
}

// predictContinuation reports whether a cursor that reads its readCount-th block will read more. Many callers need only one.
func (h *readHistory) predictContinuation(readCount int, hasSuccessor bool) bool {
	if readCount > 2 {
		return true
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if readCount == 2 {
		h.continuedCount++
	} else if hasSuccessor {
		h.startedCount++
	}
	return readCount == 2 || 2*h.continuedCount > h.startedCount
}

// predictProcesses notes that the process opened is read from firstAccess on, and returns those that are to be prefetched now.
func (h *readHistory) predictProcesses(processes []event.Process, opened int, firstAccess uint64, isReplay bool) (next []int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.roots == nil {
		h.isOpened, h.isRequested = make([]bool, len(processes)), make([]bool, len(processes))
		for index := range processes {
			if processes[index].Parent == event.NoParent {
				h.roots = append(h.roots, index)
			}
		}
	}
	script, isRoot := slices.BinarySearch(h.roots, opened)
	if !isRoot {
		script--
	}
	if !h.isOpened[opened] && isRoot {
		h.openedScriptCount++
	} else if !h.isOpened[opened] {
		h.openedChildCount++
	}
	h.isOpened[opened], h.isRequested[opened] = true, true
	// addProcesses waits until half of the last prediction is used up, so that a request has many blocks.
	addProcesses := func(count, aheadCount int, getProcess func(int) int) {
		count = min(count, aheadCount)
		if count <= 0 || h.isRequested[getProcess(0)] && h.isRequested[getProcess(min(count-1, aheadCount/2))] {
			return
		}
		for offset := range count {
			if process := getProcess(offset); !h.isRequested[process] {
				h.isRequested[process], next = true, append(next, process)
			}
		}
	}
	isScan := !isReplay && h.openedScriptCount >= minScannedScriptCount && script > 0 && h.isOpened[h.roots[script-1]]
	first, end, aheadCount := opened+1, len(processes), min(processAheadFactor*h.openedChildCount, maxProcessAheadCount)
	if !isScan && script+1 < len(h.roots) {
		end = h.roots[script+1]
	}
	if isReplay {
		aheadCount = replayProcessAheadCount
		for first < end && (processes[first].Parent > opened || processes[first].Parent == opened && processes[first].ForkAccess+1 < firstAccess) {
			first++ // it precedes the checkpoint at which the replay starts
		}
	}
	if !isRoot || isReplay || isScan && 2*h.openedChildCount > opened-script {
		addProcesses(end-first, aheadCount, func(offset int) int { return first + offset })
	}
	if isRoot && isScan {
		addProcesses(len(h.roots)-script-1, scriptAheadCount, func(offset int) int { return h.roots[script+1+offset] })
	}
	return next
}

// prefetchProcesses fetches the leading blocks of processes.
func (r *Recording) prefetchProcesses(ctx context.Context, source *pack.Pack, processes []int, isReplay bool) {
	r.prefetchPages(source, processes)
	var contents []storedContent
	for _, process := range processes {
		blocks, _ := r.listBlocks(ctx, source, process) // the reader of that process reports an error
		for index, size := 0, 0; index < len(blocks) && (index == 0 || size+blocks[index].Size <= leadingSize); index++ {
			contents, size = append(contents, r.locateBlock(source, &blocks[index], isReplay)), size+blocks[index].Size
		}
	}
	r.downloads.prefetchContents(priorityLater, contents)
}

var _ event.PrefetchingLog = (*Recording)(nil)

// PrefetchAccesses implements event.PrefetchingLog. Of a long range it fetches as much as a cursor reads ahead.
func (r *Recording) PrefetchAccesses(processIndex int, ranges []event.AccessRange) {
	r, processIndex = r.findOrigin(processIndex)
	source := r.pack.Load()
	if source.IsLocal() {
		return
	}
	if ranges = r.history.announceRanges(processIndex, ranges); len(ranges) == 0 {
		return
	}
	r.downloads.startTask(func(ctx context.Context) {
		blocks, _ := r.listBlocks(ctx, source, processIndex) // the reader of the process reports an error
		var contents []storedContent
		for _, accesses := range ranges {
			index, end := findBlocks(blocks, accesses)
			for size := 0; index < end && size < maxCursorAheadSize; index++ {
				contents, size = append(contents, r.locateBlock(source, &blocks[index], false)), size+blocks[index].Size
			}
		}
		r.downloads.prefetchContents(priorityLater, contents)
	})
}

// findBlocks returns the blocks [first, end) that a reader of accesses needs, with the one in which the last may exit.
func findBlocks(blocks []pack.StoredBlock, accesses event.AccessRange) (first, end int) {
	countBlocks := func(access uint64) int {
		return sort.Search(len(blocks), func(index int) bool { return blocks[index].FirstAccess > access })
	}
	return max(countBlocks(accesses.First)-1, 0), min(countBlocks(accesses.Last)+1, len(blocks))
}

// announceRanges notes ranges, and returns those that are new.
func (h *readHistory) announceRanges(processIndex int, ranges []event.AccessRange) (added []event.AccessRange) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.announced == nil {
		h.announced = map[int][]event.AccessRange{}
	}
	for _, accesses := range ranges {
		if !slices.Contains(h.announced[processIndex], accesses) {
			added, h.announced[processIndex] = append(added, accesses), append(h.announced[processIndex], accesses)
		}
	}
	return added
}

// findAnnouncedEnd returns the end of the blocks of the longest announced range that has blocks[index], or 0.
func (h *readHistory) findAnnouncedEnd(processIndex int, blocks []pack.StoredBlock, index int) (lastEnd int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, accesses := range h.announced[processIndex] {
		if first, end := findBlocks(blocks, accesses); first <= index && index < end {
			lastEnd = max(lastEnd, end)
		}
	}
	return lastEnd
}

// noteBlobs follows the read of the encoded block.
func (r *Recording) noteBlobs(encoded []byte, isReplay bool) {
	if !r.hasBlobsInStores() || r.directory == nil {
		return
	}
	header, err := segment.DecodeHeader(encoded)
	if err != nil || len(header.Ranges) == 0 || len(header.Ranges[0].Blobs) == 0 {
		return
	}
	h, blobs := &r.history, header.Ranges[0].Blobs
	var next []event.Hash
	h.mutex.Lock()
	if h.blobPositions == nil {
		h.blobPositions, h.isBlobRead = map[event.Hash]blobPosition{}, map[event.Hash]bool{}
	}
	for index, hash := range blobs {
		if h.blobPositions[hash] = (blobPosition{blobs, index}); isReplay && index < replayBlobAheadCount && !h.isBlobRead[hash] {
			h.isBlobRead[hash], next = true, append(next, hash)
		}
	}
	h.mutex.Unlock()
	r.prefetchBlobs(next)
}

// predictBlobs notes that a blob is read, and returns those that are to be prefetched now.
func (h *readHistory) predictBlobs(hash event.Hash) []event.Hash {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	position, isKnown := h.blobPositions[hash]
	if !isKnown {
		return nil
	}
	if h.isBlobRead[hash] = true; position.index == 0 || !h.isBlobRead[position.blobs[position.index-1]] {
		return nil
	}
	following := position.blobs[position.index+1:]
	return slices.DeleteFunc(slices.Clone(following[:min(len(following), blobAheadCount)]), func(hash event.Hash) bool { return h.isBlobRead[hash] })
}

func (r *Recording) prefetchBlobs(hashes []event.Hash) {
	var contents []storedContent
	for _, hash := range hashes {
		if r.manifest.hasBlob(hash) {
			contents = append(contents, newStoredBlob(hash))
		}
	}
	r.downloads.prefetchContents(prioritySoon, contents)
}
