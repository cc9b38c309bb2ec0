package indexfile

import (
	"encoding/binary"
)

// Ranks are Lamport timestamps of the order log of one period. A process has a bound, which each wait raises to the rank of what it
// awaits, and an Entry has the rank bound+1. Waiting for every Entry up to the bound therefore enforces all paths of the log,
// and needs only the ranks of the processes that take part. See journal/ranks.md.

// MinRankPageSize is the least number of encoded bytes in any page of a period but the last.
const MinRankPageSize = 8 << 10

// RankPage is a [][]byte with the encoded ranks of the positions from the previous page's EndPosition up to its own.
type RankPage struct {
	Location    BlockLocation
	EndPosition int
}

// RankedEntry is the last Entry of a process that has Rank and is the start of an edge.
type RankedEntry struct{ Access, Rank uint32 }

// RankedWait is an Entry or Exit that raises the bound of its process.
type RankedWait struct {
	Access, Bound uint32
	// EnteredCount is the operand of OpcodeEntered, or 0.
	EnteredCount uint32
	Phase        Phase
}

// Ranks has the entries and waits of one process, each in its event order.
type Ranks struct {
	Entries []RankedEntry
	Waits   []RankedWait
}

// A step is a varint of the difference to the previous step's access, shifted by stepKindBits and combined with its kind.
// A wait continues with the increase of the bound, and stepLateExit with the difference of EnteredCount to the access.
const (
	stepEntry = iota
	stepEntryWait
	stepExitWait
	stepLateExit
	stepKindBits = 2
)

// Ranker computes the ranks of an order log.
type Ranker struct {
	processes    []rankedProcess
	slotRanks    []uint32
	enteredCount uint32 // the operand of a pending OpcodeEntered, or 0
}

type rankedProcess struct {
	encoded              []byte
	bound, encodedAccess uint32
	// savedAccess is that of the last Entry with the rank bound+1, or 0.
	savedAccess uint32
}

// NewRanker returns a Ranker for a log with that many positions, whose highest slot is slotCount.
func NewRanker(positionCount, slotCount int) *Ranker {
	return &Ranker{processes: make([]rankedProcess, positionCount), slotRanks: make([]uint32, slotCount+1)}
}

// AddInstructions continues the log.
func (r *Ranker) AddInstructions(instructions []Instruction) {
	for _, next := range instructions {
		switch position := next.Header >> ProcessShift; next.Header & OpcodeMask {
		case OpcodeSave:
			r.processes[position].savedAccess, r.slotRanks[next.Slot] = next.Operand, r.processes[position].bound+1
		case OpcodeJoin:
			r.slotRanks[next.Operand] = max(r.slotRanks[next.Operand], r.slotRanks[next.Slot])
		case OpcodeEntered:
			r.enteredCount = next.Operand
		default:
			if rank := r.slotRanks[next.Slot]; rank > r.processes[position].bound {
				r.processes[position].appendWait(RankedWait{next.Operand, rank, r.enteredCount, Phase(next.Header / OpcodeExitFlag & 1)})
			}
			r.enteredCount = 0
		}
	}
}

func (p *rankedProcess) appendStep(kind int64, access uint32) {
	p.encoded, p.encodedAccess = binary.AppendVarint(p.encoded, int64(int32(access-p.encodedAccess))<<stepKindBits|kind), access
}

func (p *rankedProcess) appendSavedEntry() {
	if p.savedAccess != 0 {
		p.appendStep(stepEntry, p.savedAccess)
		p.savedAccess = 0
	}
}

func (p *rankedProcess) appendWait(wait RankedWait) {
	p.appendSavedEntry()
	kind := stepEntryWait + int64(wait.Phase)
	if wait.Phase == PhaseExit && wait.EnteredCount != 0 {
		kind = stepLateExit
	}
	p.appendStep(kind, wait.Access)
	p.encoded, p.bound = binary.AppendVarint(p.encoded, int64(wait.Bound-p.bound)), wait.Bound
	if kind == stepLateExit {
		p.encoded = binary.AppendVarint(p.encoded, int64(int32(wait.EnteredCount-wait.Access)))
	}
}

// WritePages ends the log.
func (r *Ranker) WritePages(file *BlockFile) (pages []RankPage, err error) {
	var page [][]byte
	size := 0
	for position := range r.processes {
		process := &r.processes[position]
		process.appendSavedEntry()
		page, size = append(page, process.encoded), size+len(process.encoded)
		if size < MinRankPageSize && position < len(r.processes)-1 {
			continue
		}
		location, err := file.WriteValue(page)
		if err != nil {
			return nil, err
		}
		pages, page, size = append(pages, RankPage{location, position + 1}), nil, 0
	}
	return pages, nil
}

// DecodeRanks takes an element of a RankPage.
func DecodeRanks(encoded []byte) (ranks Ranks, err error) {
	readVarint := func() int64 {
		value, size := binary.Varint(encoded)
		if size <= 0 {
			size, err = len(encoded), ErrCorruptIndex
		}
		encoded = encoded[size:]
		return value
	}
	var access, bound uint32
	for len(encoded) > 0 {
		header := readVarint()
		access += uint32(header >> stepKindBits)
		kind := header & (1<<stepKindBits - 1)
		if kind == stepEntry {
			ranks.Entries = append(ranks.Entries, RankedEntry{access, bound + 1})
			continue
		}
		bound += uint32(readVarint())
		wait := RankedWait{Access: access, Bound: bound, Phase: Phase(min(kind, stepExitWait) - stepEntryWait)}
		if kind == stepLateExit {
			wait.EnteredCount = access + uint32(readVarint())
		}
		ranks.Waits = append(ranks.Waits, wait)
	}
	return ranks, err
}
