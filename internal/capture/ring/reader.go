package ring

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// chunkKey is the position of a chunk in the byte stream of a process.
type chunkKey struct{ process, sequence uint32 }

// Reader is the agent's side of one ring. Whatever the ring holds, and whatever happens
// to its file, each Process yields well-formed events with consecutive indexes. A Reader
// and its processes are not safe for concurrent use.
type Reader struct {
	mapping   Mapping
	processes []*Process
	known     [ChunkCount / 64]uint64 // the initialized chunks that scan has seen
	unread    map[chunkKey]int        // the known chunks that no Process has reached
	usedCount int
	isStopped bool
	// No chunk from allocatedCount on has pages, and none from peakCount on was used since the last Trim.
	allocatedCount, peakCount int
	// scanCount is the highest allocatedCount so far. While Trim holds chunks below it, the shim claims higher ones.
	scanCount int
	// retainedCount is the argument of RetainChunks.
	retainedCount int
}

// Counters are the totals that the shim keeps in the Header.
type Counters struct {
	LostProcessCount uint32
	StallTime        time.Duration
}

// NewReader reads a ring from the positions that an earlier Reader released, if any.
// The caller keeps ownership of mapping.
func NewReader(mapping Mapping) (*Reader, error) {
	var magic uint64
	var version uint32
	mapping.catchFault(func() { magic, version = mapping.GetHeader().Magic, mapping.GetHeader().Version })
	if err := checkVersion(magic, version); err != nil {
		return nil, err
	}
	r := &Reader{mapping: mapping, unread: map[chunkKey]int{}}
	mapping.catchFault(func() { r.isStopped = mapping.GetHeader().ChunkLimit == 0 })
	// One scan can see a chunk and miss its predecessor, which was claimed behind the scan.
	r.scan(ChunkCount)
	r.scan(ChunkCount)
	firstSequences := map[uint32]uint32{}
	for key := range r.unread {
		if sequence, exists := firstSequences[key.process]; !exists || key.sequence < sequence {
			firstSequences[key.process] = key.sequence
		}
	}
	for _, process := range r.processes {
		delete(firstSequences, process.Number)
	}
	for number, sequence := range firstSequences {
		key := chunkKey{number, sequence}
		r.processes = append(r.processes, newProcess(r, key, r.unread[key]))
		delete(r.unread, key)
	}
	slices.SortFunc(r.processes, func(a, b *Process) int { return cmp.Compare(a.Number, b.Number) }) // a parent precedes its children
	return r, nil
}

// ListProcesses looks for new processes and returns those that have events that are not
// yet released. An empty result is final. The slice is not modified afterwards.
func (r *Reader) ListProcesses() []*Process {
	r.scan(r.scanCount)
	return r.processes
}

// scan looks for new chunks among the first minCount, and beyond them as far as any is claimed.
func (r *Reader) scan(minCount int) {
	var added [ChunkCount / 64]uint64
	wordCount := 0
	r.mapping.catchFault(func() {
		claimed := &r.mapping.GetHeader().Claimed
		for ; wordCount < len(claimed); wordCount++ {
			current := atomic.LoadUint64(&claimed[wordCount])
			if current == 0 && wordCount*64 >= minCount {
				break // the shim claims the lowest free chunk, and none of these was ever in use
			}
			added[wordCount] = current &^ r.known[wordCount]
		}
	})
	for word, remaining := range added[:wordCount] {
		for ; remaining != 0; remaining &= remaining - 1 {
			r.addChunk(word*64 + bits.TrailingZeros64(remaining))
		}
	}
}

func (r *Reader) addChunk(chunk int) {
	var key chunkKey
	isInitialized := false
	r.mapping.catchFault(func() {
		header := r.mapping.GetChunkHeader(chunk)
		if atomic.LoadUint32(&header.State) != ChunkFree {
			key, isInitialized = chunkKey{header.Process, header.Sequence}, true
		}
	})
	if !isInitialized {
		return
	}
	r.known[chunk/64] |= 1 << (chunk % 64)
	r.usedCount++
	r.allocatedCount, r.peakCount, r.scanCount = max(r.allocatedCount, chunk+1), max(r.peakCount, chunk+1), max(r.scanCount, chunk+1)
	isDuplicate := func(process *Process) bool { return process.Number == key.process }
	if key.sequence != 0 {
		r.unread[key] = chunk
	} else if !slices.ContainsFunc(r.processes, isDuplicate) {
		r.processes = append(r.processes, newProcess(r, key, chunk))
	}
}

// takeChunk hands an unread chunk to its process.
func (r *Reader) takeChunk(key chunkKey) (chunk int, exists bool) {
	if _, exists := r.unread[key]; !exists {
		r.scan(r.scanCount)
	}
	chunk, exists = r.unread[key]
	delete(r.unread, key)
	return chunk, exists
}

func (r *Reader) freeChunk(chunk int) {
	r.mapping.catchFault(func() { r.mapping.freeChunk(chunk) })
	r.known[chunk/64] &^= 1 << (chunk % 64)
	r.usedCount--
}

func (r *Reader) removeProcess(process *Process) {
	r.processes = slices.DeleteFunc(slices.Clone(r.processes), func(other *Process) bool { return other == process })
}

// GetUsedChunkCount returns how many chunks hold events that are not yet released, or are open.
func (r *Reader) GetUsedChunkCount() int { return r.usedCount }

// CountResidentChunks returns how many chunks have pages. A free one keeps them until Trim.
func (r *Reader) CountResidentChunks() int {
	count := 0
	r.mapping.catchFault(func() {
		allocated := &r.mapping.GetHeader().Allocated
		for word := range allocated {
			count += bits.OnesCount64(atomic.LoadUint64(&allocated[word]))
		}
	})
	return max(count, r.usedCount)
}

// GetCounters returns zeros if the control page is gone.
func (r *Reader) GetCounters() (counters Counters) {
	r.mapping.catchFault(func() {
		header := r.mapping.GetHeader()
		counters = Counters{atomic.LoadUint32(&header.LostProcessCount), time.Duration(atomic.LoadInt64(&header.StallTime))}
	})
	return counters
}

// SetChunkLimit changes Header.ChunkLimit, unless recording was stopped.
func (r *Reader) SetChunkLimit(chunkLimit int) {
	if r.isStopped {
		return
	}
	r.mapping.catchFault(func() { atomic.StoreUint32(&r.mapping.GetHeader().ChunkLimit, uint32(min(chunkLimit, ChunkCount))) })
}

// StopRecording makes each process overflow, without stalls, once its open chunk is full.
func (r *Reader) StopRecording() {
	r.mapping.catchFault(func() { atomic.StoreInt64(&r.mapping.GetHeader().MaxStall, 0) })
	r.SetChunkLimit(0)
	r.isStopped = true
}

// Trim returns to the kernel the pages of the free chunks that lie above every chunk
// that was claimed since the previous call. Pages that a steady load reuses thus stay allocated.
func (r *Reader) Trim() {
	const minRetainedCount = 8
	first, isTrimmed := max(r.peakCount, r.retainedCount, minRetainedCount), true
	for end := r.allocatedCount; end > first; {
		start := max((end-1)/64*64, first)
		if isTrimmed = r.trimChunks(start, end) && isTrimmed; isTrimmed {
			r.allocatedCount = start
		}
		end = start
	}
	r.peakCount = 0
}

// RetainChunks follows AllocateChunks. Trim keeps the pages of the first chunkCount chunks, until the next call.
func (r *Reader) RetainChunks(chunkCount int) {
	r.retainedCount, r.allocatedCount = chunkCount, max(r.allocatedCount, chunkCount)
	r.scanCount = max(r.scanCount, chunkCount)
}

// GetPeakChunkCount returns one more than the highest index of a chunk that was claimed since the last Trim.
func (r *Reader) GetPeakChunkCount() int { return r.peakCount }

// trimChunks reports whether all chunks in [start, end), which share a word of Header.Claimed,
// were free. It claims those that are, as the shim would, while it removes their pages. Each
// removal interrupts the script's processor, so adjacent chunks share one.
func (r *Reader) trimChunks(start, end int) (isTrimmed bool) {
	r.mapping.catchFault(func() {
		word, mask := &r.mapping.GetHeader().Claimed[start/64], ^uint64(0)>>(64-(end-start))<<(start%64)
		claimed := mask &^ atomic.OrUint64(word, mask)
		isTrimmed = claimed == mask
		atomic.AndUint64(&r.mapping.GetHeader().Allocated[start/64], ^claimed)
		held := &r.mapping.getReaderState().held
		held.word = uint64(start / 64)
		atomic.StoreUint64(&held.mask, claimed)
		for remaining := claimed; remaining != 0; {
			offset := bits.TrailingZeros64(remaining)
			count := bits.TrailingZeros64(^(remaining >> offset))
			pages := r.mapping[HeaderSize+(start/64*64+offset)*ChunkSize:][:count*ChunkSize]
			isTrimmed = unix.Madvise(pages, unix.MADV_REMOVE) == nil && isTrimmed
			remaining &= remaining + 1<<offset
		}
		r.mapping.releaseHeldChunks()
	})
	return isTrimmed
}

// RecoverFromTrim frees the chunks that an agent held when it was killed in Trim. No other Reader may be in use.
// It frees none that a process has initialized: an agent of 0.3.0 may have written process numbers over the heldChunks.
func (r *Reader) RecoverFromTrim() {
	r.mapping.catchFault(func() {
		held := &r.mapping.getReaderState().held
		for remaining := held.mask; remaining != 0; remaining &= remaining - 1 {
			offset := bits.TrailingZeros64(remaining)
			if atomic.LoadUint32(&r.mapping.GetChunkHeader(int(held.word%(ChunkCount/64))*64+offset).State) != ChunkFree {
				held.mask &^= 1 << offset
			}
		}
		r.mapping.releaseHeldChunks()
	})
}
