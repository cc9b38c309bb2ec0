package debugger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/klauspost/compress/snappy"
	"golang.org/x/sync/errgroup"

	"reprise/internal/display"
	"reprise/internal/protocol"
)

const (
	marksPerChunk  = 256
	maxLabelLength = 120
	maxLoadedLanes = 128
)

// The values of Mark.Kind.
const (
	MarkRead    = "read"    // a request that changes nothing
	MarkWrite   = "write"   // a request that changes a key
	MarkRequest = "request" // a request whose operations are unknown
	MarkOutput  = "output"
	MarkError   = "error"
	MarkSend    = "send"
	MarkOther   = "other"
)

// Mark is one access on the timeline. Its times are nanoseconds since the epoch.
type Mark struct {
	Access     uint64
	Start, End int64
	Thread     uint32
	Kind       string
	Call       string
	Label      string
	// A request to a hidden component has a ChannelID. ReplyTime is 0 without a reply.
	ChannelID uint64
	ReplyTime int64
	Outcome   protocol.Outcome
}

// lane is the timeline of one process, without the accesses that load code. It has two
// levels of detail: the summaries of its chunks, and the marks in them, which are decoded
// only for a window that spans few chunks.
type lane struct {
	Chunks []laneChunk
}

type laneChunk struct {
	FirstAccess, LastAccess uint64
	// Start is that of the first mark. End is the latest time of this and all earlier chunks.
	Start, End int64
	MarkCount  int
	// ErrorTime is the time of the first error, or 0.
	ErrorTime int64
	Encoded   []byte
}

func (c *laneChunk) encodeMarks(marks []Mark) error {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(marks)
	c.Encoded = bytes.Clone(snappy.Encode(nil, buffer.Bytes()))
	return err
}

func (c *laneChunk) decodeMarks() (marks []Mark, err error) {
	content, err := snappy.Decode(nil, c.Encoded)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(content)).Decode(&marks)
	}
	if err != nil {
		return nil, fmt.Errorf("decode cached accesses %d-%d: %w", c.FirstAccess, c.LastAccess, err)
	}
	return marks, nil
}

// selectChunks returns the chunks that may have marks between start and end.
func (l *lane) selectChunks(start, end int64) []laneChunk {
	chunks := l.Chunks[sort.Search(len(l.Chunks), func(index int) bool { return l.Chunks[index].End >= start }):]
	return chunks[:sort.Search(len(chunks), func(index int) bool { return chunks[index].Start > end })]
}

// findMark returns the first mark at or after an access or, if isBackward is true, the last at or before it. It returns nil if there is none.
func (l *lane) findMark(accessNumber uint64, isBackward bool) (*Mark, error) {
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

// findMarkByTime returns the first mark that starts after instant or, if isBackward is
// true, the last that starts before it. It returns nil if there is none.
func (l *lane) findMarkByTime(instant int64, isBackward bool) (*Mark, error) {
	if isBackward {
		instant--
	}
	index := sort.Search(len(l.Chunks), func(index int) bool { return l.Chunks[index].Start > instant })
	if index == 0 && isBackward {
		return nil, nil
	} else if index == 0 {
		return l.findMark(0, false)
	}
	marks, err := l.Chunks[index-1].decodeMarks()
	if err != nil {
		return nil, err
	}
	last := &marks[max(sort.Search(len(marks), func(index int) bool { return marks[index].Start > instant }), 1)-1]
	if isBackward {
		return last, nil
	}
	return l.findMark(last.Access+1, false)
}

func compareMarkAccess(mark Mark, accessNumber uint64) int {
	return cmp.Compare(mark.Access, accessNumber)
}

// laneCache holds the lanes that were used last.
type laneCache struct {
	mutex   sync.Mutex
	loaders map[int]func() (*lane, error)
	recent  []int
}

// getLane builds the lane of a process on first use, which reads the process twice.
func (a *Analyzer) getLane(ctx context.Context, processIndex int) (*lane, error) {
	cache := &a.lanes
	cache.mutex.Lock()
	load := cache.loaders[processIndex]
	if load == nil {
		// Other callers share the result, so this caller's cancellation must not affect it.
		ctx, kind := context.WithoutCancel(ctx), fmt.Sprintf("lane-%t-%x", a.Formatter.Reveal, a.hashComponents())
		load = sync.OnceValues(func() (*lane, error) { return loadCachedForProcess(ctx, a.Engine, kind, processIndex, a.buildLane) })
		if cache.loaders == nil {
			cache.loaders = map[int]func() (*lane, error){}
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
func (a *Analyzer) LoadLanes(ctx context.Context, processIndexes []int) error {
	_, err := mapInParallel(ctx, processIndexes, a.getLane)
	return err
}

// hashComponents changes when the configuration regroups addresses into other components.
func (a *Analyzer) hashComponents() (hash uint64) {
	for channelID := range a.isHidden {
		hash ^= channelID
	}
	return hash
}

func (a *Analyzer) buildLane(ctx context.Context, processIndex int) (*lane, error) {
	accessCount := a.processes[processIndex].AccessCount
	marks, requestMarks := make([]Mark, 0, accessCount), make([]Mark, 0, accessCount/2)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return a.visitRecords(ctx, processIndex, func(record *Record) (bool, error) {
			if record.Access == nil && record.getErrno() != 0 && len(marks) > 0 {
				marks[len(marks)-1].Kind, marks[len(marks)-1].Label = MarkError, display.Escape(record.getTarget())+": "+record.getErrorName()
			}
			if record.Access == nil || record.isCodeLoading() {
				return true, nil
			}
			mark, err := a.newMark(ctx, record)
			marks = append(marks, mark)
			return true, err
		})
	})
	group.Go(func() error {
		return a.visitRequests(ctx, processIndex, func(decoded *decodedRequest) {
			requestMarks = append(requestMarks, newRequestMark(a.keepRequest(decoded)))
		})
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(marks, func(first, second Mark) int { return compareMarkAccess(first, second.Access) })
	for _, request := range requestMarks {
		if index, isFound := slices.BinarySearchFunc(marks, request.Access, compareMarkAccess); isFound && marks[index].Kind != MarkError {
			marks[index].addRequest(&request)
		}
	}
	return newLane(marks)
}

func (a *Analyzer) newMark(ctx context.Context, record *Record) (Mark, error) {
	recorded := record.Access
	mark := Mark{Access: record.AccessNumber, Start: recorded.GetEntryTime().UnixNano(), Thread: recorded.Entry.Thread, Kind: MarkOther, Call: recorded.Entry.Call.String()}
	if mark.End = mark.Start; recorded.Exit != nil {
		mark.End += recorded.Exit.Time - recorded.Entry.Time
	}
	switch {
	case record.IsError():
		mark.Kind, mark.Label = MarkError, mark.Call+": "+record.getErrorName()
	case record.getStreamName() != "":
		payload, err := recorded.ReadPayload(ctx)
		mark.Kind, mark.Label = MarkOutput, display.Truncate(a.FormatOutputLine(&OutputLine{Payload: payload}), maxLabelLength)
		return mark, err
	case recorded.IsSend():
		mark.Kind = MarkSend
	}
	return mark, nil
}

func newRequestMark(request *Request) Mark {
	mark := Mark{Access: request.Access, Kind: MarkRequest, Label: request.Summary, ChannelID: request.ChannelID, Outcome: request.Outcome}
	if request.IsMutation() {
		mark.Kind = MarkWrite
	} else if len(request.Operations) > 0 {
		mark.Kind = MarkRead
	}
	if !request.ReplyTime.IsZero() {
		mark.ReplyTime = request.ReplyTime.UnixNano()
	}
	return mark
}

// addRequest makes the mark of an access stand for a request. One send may complete several.
func (m *Mark) addRequest(request *Mark) {
	if m.Kind != MarkWrite {
		m.Kind = request.Kind
	}
	m.Label = display.Truncate(strings.TrimPrefix(m.Label+"; "+request.Label, "; "), maxLabelLength)
	m.ChannelID, m.ReplyTime, m.Outcome = request.ChannelID, request.ReplyTime, request.Outcome
}

// newLane encodes the chunks in parallel.
func newLane(marks []Mark) (*lane, error) {
	built := &lane{Chunks: make([]laneChunk, 0, len(marks)/marksPerChunk+1)}
	var encoders errgroup.Group
	encoders.SetLimit(runtime.GOMAXPROCS(0))
	var end int64
	for marks := range slices.Chunk(marks, marksPerChunk) {
		built.Chunks = append(built.Chunks, laneChunk{FirstAccess: marks[0].Access, LastAccess: marks[len(marks)-1].Access, Start: marks[0].Start, MarkCount: len(marks)})
		chunk := &built.Chunks[len(built.Chunks)-1] // the capacity suffices, so it does not move
		for _, mark := range marks {
			if end = max(end, mark.End, mark.ReplyTime); mark.Kind == MarkError && chunk.ErrorTime == 0 {
				chunk.ErrorTime = mark.End
			}
		}
		chunk.End = end
		encoders.Go(func() error { return chunk.encodeMarks(marks) })
	}
	return built, encoders.Wait()
}
