package timeline

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"

	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"

	"github.com/cespare/xxhash/v2"
)

const (
	// accessesPerChunk bounds the marks of a chunk.
	accessesPerChunk = 256
	maxLoadedLanes   = 128
)

// Lane is the timeline of one process, without the accesses that load code. It has two
// levels of detail: the summaries of its chunks, and the marks in them, which are decoded
// only for a window that spans few chunks.
type Lane struct {
	Chunks []laneChunk
}

type laneChunk struct {
	FirstAccess, LastAccess uint64
	// Start and Monotonic are those of the first mark. End is the latest time of this and all earlier chunks.
	Start, End, Monotonic int64
	MarkCount             int
	// ErrorTime is the time of the first error, or 0.
	ErrorTime int64
	// Accesses and Requests are compressed series of appendMark, in any order.
	Accesses, Requests []byte
}

// decodeMarks returns the marks by access.
func (c *laneChunk) decodeMarks() ([]Mark, error) {
	marks, marksErr := decompressMarks(c.Accesses)
	requests, requestsErr := decompressMarks(c.Requests)
	if err := cmp.Or(marksErr, requestsErr); err != nil || len(marks) != c.MarkCount {
		return nil, fmt.Errorf("the cached timeline of accesses %d-%d is damaged", c.FirstAccess, c.LastAccess)
	}
	slices.SortFunc(marks, func(first, second Mark) int { return compareMarkAccess(first, second.Access) })
	for _, request := range requests {
		if index, isFound := slices.BinarySearchFunc(marks, request.Access, compareMarkAccess); isFound && marks[index].Kind != MarkError {
			marks[index].addRequest(&request)
		}
	}
	return marks, nil
}

// selectChunks returns the chunks that may have marks between start and end.
func (l *Lane) selectChunks(start, end int64) []laneChunk {
	chunks := l.Chunks[sort.Search(len(l.Chunks), func(index int) bool { return l.Chunks[index].End >= start }):]
	return chunks[:sort.Search(len(chunks), func(index int) bool { return chunks[index].Start > end })]
}

// FindMark returns the first mark at or after an access or, if isBackward is true, the last at or before it. It returns nil if there is none.
func (l *Lane) FindMark(accessNumber uint64, isBackward bool) (*Mark, error) {
	index := sort.Search(len(l.Chunks), func(index int) bool { return l.Chunks[index].LastAccess >= accessNumber })
	if isBackward && (index == len(l.Chunks) || l.Chunks[index].FirstAccess > accessNumber) {
		index--
	}
	if index < 0 || index == len(l.Chunks) {
		return nil, nil
	}
	marks, err := l.Chunks[index].decodeMarks()
	if err != nil {
		return nil, err
	}
	position, isFound := slices.BinarySearchFunc(marks, accessNumber, compareMarkAccess)
	if isBackward && !isFound {
		position--
	}
	return &marks[position], nil
}

// FindLastMark returns the last mark whose Monotonic isBefore accepts, or nil. isBefore must accept all times up to a limit.
func (l *Lane) FindLastMark(isBefore func(monotonic int64) bool) (*Mark, error) {
	index := sort.Search(len(l.Chunks), func(index int) bool { return !isBefore(l.Chunks[index].Monotonic) })
	if index == 0 {
		return nil, nil
	}
	marks, err := l.Chunks[index-1].decodeMarks()
	if err != nil {
		return nil, err
	}
	return &marks[max(sort.Search(len(marks), func(index int) bool { return !isBefore(marks[index].Monotonic) }), 1)-1], nil
}

func compareMarkAccess(mark Mark, accessNumber uint64) int {
	return cmp.Compare(mark.Access, accessNumber)
}

// laneCache holds the lanes that were used last.
type laneCache struct {
	mutex   sync.Mutex
	loaders map[int]func() (*Lane, error)
	recent  []int
	kind    string // for LoadCachedForProcess
}

// GetLane builds the lane of a process on first use, which reads the process twice.
func (t *Timeline) GetLane(ctx context.Context, processIndex int) (*Lane, error) {
	cache := &t.lanes
	cache.mutex.Lock()
	load := cache.loaders[processIndex]
	if load == nil {
		// Other callers share the result, so this caller's cancellation must not affect it.
		ctx := context.WithoutCancel(ctx)
		load = sync.OnceValues(func() (*Lane, error) {
			return inspect.LoadCachedForProcess(ctx, t.Engine, cache.kind, processIndex, t.buildLane)
		})
		if cache.loaders == nil {
			cache.loaders, cache.kind = map[int]func() (*Lane, error){}, fmt.Sprintf("lane-%t-%t-%x", t.Formatter.Reveal, len(t.ClockSkews) > 0, t.hashComponents())
		}
		cache.loaders[processIndex] = load
	}
	cache.recent = append(slices.DeleteFunc(cache.recent, func(index int) bool { return index == processIndex }), processIndex)
	if len(cache.recent) > maxLoadedLanes {
		delete(cache.loaders, cache.recent[0])
		cache.recent = cache.recent[1:]
	}
	cache.mutex.Unlock()
	return load()
}

// LoadLanes builds the lanes of the processes, so that a later window or step finds them ready.
func (t *Timeline) LoadLanes(ctx context.Context, processIndexes []int) error {
	_, err := parallel.MapSlice(ctx, processIndexes, t.GetLane)
	return err
}

// hashComponents changes when the configuration regroups addresses into other components, or selects another decoder.
func (t *Timeline) hashComponents() uint64 {
	digest := xxhash.New()
	for _, component := range t.Index.ListComponents() {
		fmt.Fprintln(digest, component.ChannelID, component.Addresses, component.Statistics.Protocol, component.RequestCount)
	}
	return digest.Sum64()
}
