package traffic

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/ssh"
)

const (
	// maxSharedSize bounds the traffic of one shared connection. Past it, each process is decoded alone.
	maxSharedSize = 64 << 20
	// chunkOverhead is charged for each chunk besides its content.
	chunkOverhead = 64
)

// sharedConnection is a connection that several processes used, as in `echo GET >&3; head -1 <&3`.
// Its bytes are merged in order of time, which is exact unless two processes transfer at once,
// and decoded once. A request belongs to the process whose access names it.
type sharedConnection struct {
	// merged has no decoder once that has been closed.
	merged     Connection
	cloneMutex sync.Mutex              `snapshot:"-"`
	requests   map[int][]sharedRequest // by process, in order of readyTime
	statistics decode.Statistics
	// firstProcess transferred the first byte.
	firstProcess, size int
	// lastTime is the exitTime of the last chunk. After endTime each process is decoded alone.
	lastTime, endTime int64
}

// sharedRequest is emitted at the first event of its process from readyTime on.
type sharedRequest struct {
	request   *protocol.Request
	readyTime int64
}

func sortChunks(chunks []exitedChunk) {
	slices.SortStableFunc(chunks, func(first, second exitedChunk) int {
		return cmp.Or(cmp.Compare(first.tag.Time, second.tag.Time), cmp.Compare(first.tag.Process, second.tag.Process))
	})
}

// newSharedConnection takes a description with its first chunks. Unless isStepwise, those are all.
func newSharedConnection(shared *sharedDescription, options decode.Options, isStepwise bool) *sharedConnection {
	sortChunks(shared.chunks)
	first := &shared.chunks[0]
	c := &sharedConnection{requests: map[int][]sharedRequest{}, firstProcess: int(first.tag.Process)}
	hasOneUser := !slices.ContainsFunc(shared.chunks, func(other exitedChunk) bool { return other.tag.Process != first.tag.Process })
	isEncrypted := isTLSHandshake(first.content) || ssh.IsVersionLine(first.content)
	if isEncrypted || !isStepwise && (hasOneUser || shared.gapTime != 0 || shared.size > maxSharedSize) {
		return c
	}
	c.endTime = math.MaxInt64
	c.merged.decoder = decode.NewConnection(options, c.newHandler(shared, isStepwise))
	return c
}

func (c *sharedConnection) newHandler(shared *sharedDescription, isStepwise bool) protocol.Handler {
	return func(request *protocol.Request) {
		tag, added := getNamingTag(request), sharedRequest{cloneRequest(request), c.lastTime}
		if !isStepwise {
			added.readyTime = tag.Time
		} else if c.lastTime < shared.firstUseTime { // the creator's own decoder has emitted it
			return
		}
		own := c.requests[int(tag.Process)]
		position := sort.Search(len(own), func(index int) bool { return own[index].readyTime > added.readyTime })
		c.requests[int(tag.Process)] = slices.Insert(own, position, added)
	}
}

// addChunks consumes the chunks of shared. isFinal says that no more follow.
func (c *sharedConnection) addChunks(shared *sharedDescription, isFinal bool) {
	chunks := shared.chunks
	shared.chunks = nil
	if c.merged.decoder == nil {
		return
	}
	sortChunks(chunks)
	c.endTime = cmp.Or(shared.gapTime, c.endTime)
	for _, added := range chunks {
		c.size += len(added.content) + chunkOverhead
		if c.size > maxSharedSize {
			c.endTime = min(c.endTime, added.exitTime-1)
		}
		if added.exitTime > c.endTime {
			break
		}
		c.lastTime = max(c.lastTime, added.exitTime)
		c.merged.addChunk(added.chunk)
	}
	c.statistics = c.merged.decoder.GetStatistics()
	if !isFinal && c.endTime == math.MaxInt64 {
		return
	}
	closeTime := c.endTime
	if shared.isClosed {
		closeTime = min(closeTime, shared.closeTime)
	}
	if shared.hasReachedEOF && c.endTime == math.MaxInt64 {
		c.merged.decoder.MarkEndOfStream()
	}
	c.lastTime = max(c.lastTime, closeTime)
	c.statistics, c.merged.decoder = c.merged.decoder.Close(), nil
}

func (c *sharedConnection) hasUnconsumedChunk(processIndex int) bool {
	return c.merged.decoder != nil && c.merged.decoder.HasUnconsumedChunk(int32(processIndex))
}

// cloneRequest returns a copy that stays valid after the handler returns.
func cloneRequest(request *protocol.Request) *protocol.Request {
	clone, summary := *request, request.GetRawSummary()
	if clone.Queued = bytes.Clone(request.Queued); request.FormatStandalone != nil {
		sent, reply := request.FormatStandalone()
		clone.FormatStandalone = func() ([]byte, []byte) { return sent, reply }
	}
	clone.Operations, clone.Summarize = slices.Clone(request.Operations), func(*protocol.Request) protocol.Summary { return summary }
	for _, message := range []*protocol.Message{&clone.Send, &clone.Reply} {
		message.Bytes, message.Chunks = bytes.Clone(message.Bytes), slices.Clone(message.Chunks)
	}
	clone.PossibleOperations = slices.Clone(request.PossibleOperations)
	for _, operations := range [][]protocol.Operation{clone.Operations, clone.PossibleOperations} {
		for index := range operations {
			operations[index] = operations[index].Clone()
		}
	}
	return &clone
}
