package indexfile

import (
	"cmp"
	"slices"
	"strconv"
	"unsafe"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/spill"
	"reprise/internal/model/event"
)

// EdgeID identifies an edge by its position among those that end in a process.
type EdgeID struct {
	Process, Ordinal uint32
}

// Rejection is an edge that would have closed a cycle.
type Rejection struct {
	Cycle      FlatSlice[EdgeID] // starts with the rejected edge
	From       uint32            // the process in which that edge starts
	FromAccess uint32
	IsRecorded bool
}

// EdgeCount counts the edges from one process into another.
type EdgeCount struct {
	From               uint32
	Recorded, Inferred uint32
}

// FlatSlice is stored as its bytes in memory, which gob reads 20 times as fast. T has no pointers.
type FlatSlice[T any] []T

func (s FlatSlice[T]) viewBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*spill.GetRecordSize[T]())
}

// GobEncode implements gob.GobEncoder.
func (s FlatSlice[T]) GobEncode() ([]byte, error) { return s.viewBytes(), nil }

// GobDecode implements gob.GobDecoder.
func (s *FlatSlice[T]) GobDecode(content []byte) error {
	*s = make([]T, len(content)/spill.GetRecordSize[T]())
	copy(s.viewBytes(), content)
	return nil
}

// StoredGate says that an edge does not hold the Entry of its send, but the Exit of Access, or nothing if that is 0.
type StoredGate struct {
	Ordinal, Access uint32
}

// ProcessMetadata describes one process and the edges that end in it.
type ProcessMetadata struct {
	Span       Span
	EdgeBlocks FlatSlice[EdgeBlock]
	EdgeCounts FlatSlice[EdgeCount]
	MovedGates FlatSlice[StoredGate] // by ordinal
	// HasRefutedEdges means that an edge with EdgeHeader.IsRefuted ends in the process.
	HasRefutedEdges bool
	// BackwardSources are the processes in which such an edge starts if it is recorded.
	BackwardSources FlatSlice[uint32]
	// BlockPeriods has the period of each edge block.
	BlockPeriods FlatSlice[uint32]
	// OpenRequests has the final numbers of the requests that edges name with OpenRequestFlag, or 0 for one that is unknown.
	OpenRequests FlatSlice[uint32]
	Sections     FlatSlice[Section]
	ResumePoints FlatSlice[ResumePoint]
}

// OpenRequestFlag marks the number of a request that had not been decoded at the end of a period. The other bits index OpenRequests.
const OpenRequestFlag = 1 << 31

// ResolveRequest returns the traffic.RequestID.Number of the request that an edge names.
func (m *ProcessMetadata) ResolveRequest(stored uint32) uint32 {
	switch {
	case stored&OpenRequestFlag == 0:
		return stored
	case int(stored-OpenRequestFlag) < len(m.OpenRequests):
		return m.OpenRequests[stored-OpenRequestFlag]
	default:
		return 0
	}
}

// Section is the requests of a process that one period has decoded: those after the previous section, up to LastRequest.
type Section struct {
	Period, LastRequest, FirstAccess, LastAccess uint32
}

// ResumePoint describes the traffic.ResumePoint that a period has for a process.
type ResumePoint struct {
	Period, RequestCount, EnteredCount uint32
	HasDecoder                         bool
}

// Amendment says what a period has found about the edges of a channel in the earlier ones. An empty Channel stands for all.
type Amendment struct {
	Channel  string
	Period   int
	Findings infer.Findings
}

// WithdrawnGuess is an edge from a write that Period has found to follow the requests which guesses had put after it.
// It is no longer listed.
type WithdrawnGuess struct {
	GuessEnds
	Period uint32
}

// GuessEnds are the source of an edge and the process of its target.
type GuessEnds struct{ From, FromAccess, To uint32 }

// FindMovedGate returns the StoredGate.Access of an edge.
func (m *ProcessMetadata) FindMovedGate(ordinal uint32) (accessNumber uint32, isMoved bool) {
	index, isMoved := slices.BinarySearchFunc(m.MovedGates, ordinal, func(gate StoredGate, ordinal uint32) int { return cmp.Compare(gate.Ordinal, ordinal) })
	if !isMoved {
		return 0, false
	}
	return m.MovedGates[index].Access, true
}

// SortMovedGates keeps the last move of each edge.
func (m *ProcessMetadata) SortMovedGates() {
	slices.Reverse(m.MovedGates)
	slices.SortStableFunc(m.MovedGates, func(first, second StoredGate) int { return cmp.Compare(first.Ordinal, second.Ordinal) })
	m.MovedGates = slices.CompactFunc(m.MovedGates, func(first, second StoredGate) bool { return first.Ordinal == second.Ordinal })
}

// Metadata is the root of an index.
type Metadata struct {
	Processes  []ProcessMetadata
	Components []Component
	Rejections []Rejection
	// Order has the blocks of the order logs of all periods, of which there is at least one.
	Order            FlatSlice[BlockLocation]
	Periods          []PeriodMetadata
	WithdrawnProofs  WithdrawnProofs
	Amendments       []Amendment
	WithdrawnGuesses FlatSlice[WithdrawnGuess]
	// LocalKeys has the keys of the edges of files and kernels, as a []string.
	LocalKeys BlockLocation
	Traffic   traffic.Findings
	// ResumeSchema is the traffic.HashResumeSchema of the resume points. They name a process by its position in ProcessIndexes.
	ResumeSchema   uint64
	ProcessIndexes FlatSlice[uint32]
}

// PeriodMetadata describes one period.
type PeriodMetadata struct {
	// Processes are those that have an event or an edge in the period, by position.
	Processes FlatSlice[PeriodProcess]
	// BlockCount is the number of blocks of the order log up to the end of the period.
	BlockCount int
	SlotCount  int
	// Labels is a []Label that the edges of the period index, and Progress the ProgressTable of its order log.
	Labels, Progress BlockLocation
	Levels           FlatSlice[LevelBlock]
	// Footprints and Users are the key index.
	Footprints, Users BlockLocation
	// KeySummary describes Footprints. The last period has none.
	KeySummary KeySummary
	// ResumePoints is a map from position to traffic.ResumePoint. The last period has none.
	ResumePoints BlockLocation
}

// PeriodProcess relates the Position of a process in the order log of a period to its Index in the recording.
type PeriodProcess struct {
	Position, Index uint32
	// StartCount and EndCount are the numbers of accesses that have been entered at the two boundaries.
	StartCount, EndCount uint32
	// FirstAccess and FirstPhase are the first Entry or Exit in the period. FirstAccess is 0 if there is none.
	FirstAccess, FirstPhase uint32
}

// Label is the channel and key of an edge, which stores only their number.
type Label struct {
	Channel, Key string
}

// Component summarizes the traffic of all scripts with one hidden component.
type Component struct {
	ChannelID uint64 // traffic.Channel.ID
	Name      string
	Addresses []string
	// Processes are the indexes of the processes that used the component.
	Processes                     []int
	ConnectionCount, RequestCount int64
	// Statistics sums the sizes of the connections. Protocol is the decoder of most bytes,
	// and FallbackReason the first that any connection gave.
	Statistics decode.Statistics
	// HasStaleReads is true if a cache or a replica may have served reads that its decoder did not mark.
	HasStaleReads bool
	// HasHiddenSchema is true if logic of the server, such as a trigger, may link requests that share no key. Those have no edge if they overlap.
	HasHiddenSchema bool
}

// Span is the CLOCK_MONOTONIC of the first and last timed event of a process.
type Span struct {
	FirstTime, LastTime int64
}

// AccessID identifies an access within a recording.
type AccessID struct {
	Process int // an index into event.Log.ListProcesses
	Number  uint64
}

// Format returns PROCESS:NUMBER.
func (a AccessID) Format(processes []event.Process) string {
	return processes[a.Process].Name + ":" + strconv.FormatUint(a.Number, 10)
}

// Phase selects the Entry or the Exit of an access.
type Phase uint8

// The phases of an access.
const (
	PhaseEntry Phase = iota
	PhaseExit
)

func (p Phase) String() string { return [...]string{"entry", "exit"}[p] }

// HasSameBlocks reports whether the blocks of other can stand in for those of m.
func (m *Metadata) HasSameBlocks(other *Metadata) bool {
	isSame := func(a, b BlockLocation) bool { return a.Size == b.Size && a.Checksum == b.Checksum }
	return slices.EqualFunc(m.Order, other.Order, isSame) && slices.Equal(m.ProcessIndexes, other.ProcessIndexes) &&
		slices.EqualFunc(m.Periods, other.Periods, func(a, b PeriodMetadata) bool {
			return slices.Equal(a.Processes, b.Processes) &&
				slices.EqualFunc(a.Levels, b.Levels, func(a, b LevelBlock) bool { return isSame(a.Location, b.Location) })
		}) &&
		slices.EqualFunc(m.Processes, other.Processes, func(a, b ProcessMetadata) bool {
			return slices.Equal(a.EdgeCounts, b.EdgeCounts) &&
				slices.EqualFunc(a.EdgeBlocks, b.EdgeBlocks, func(a, b EdgeBlock) bool { return isSame(a.Location, b.Location) })
		})
}

// ListBlocks returns the locations of all other blocks.
func (m *Metadata) ListBlocks() []BlockLocation {
	locations := append([]BlockLocation{m.LocalKeys}, m.Order...)
	for _, period := range m.Periods {
		locations = append(locations, period.Labels, period.Progress, period.Footprints, period.Users, period.ResumePoints)
		for _, block := range period.Levels {
			locations = append(locations, block.Location)
		}
	}
	for _, process := range m.Processes {
		for _, block := range process.EdgeBlocks {
			locations = append(locations, block.Location)
		}
	}
	return locations
}
