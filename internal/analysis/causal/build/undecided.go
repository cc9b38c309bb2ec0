package build

import (
	"cmp"
	"maps"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
)

// Which of two overlapping writes was the last may show only when the key is read, any number of periods later. Until
// then the write that the guess puts first is undecided: provisional edges hold its reply for the sends of its rivals.
// If a read then returns its value, that period lists the edges from the rivals with this gate, and withdraws the
// guesses.

// maxUndecidedCount bounds the undecided writes that periods pass on. The guesses about older ones stay.
const maxUndecidedCount = 1 << 16

type undecidedWrite struct {
	period int
	reply  uint32
	// rivals has the first and the last access, by the number of their process.
	rivals map[uint32][2]uint32
	// guessTargets has the process of each listed guess that starts at the write.
	guessTargets []uint32
}

// addUndecided implements infer.Orderer.EmitUndecided.
func (i *inference) addUndecided(w *worker, write, rival *infer.Operation) {
	edge, hasReply := i.newReplyEdge(rival, write, infer.RuleWriteWrite)
	if hasReply && write.Access <= i.period.extents[write.Process].nearby.lastAccess {
		i.addEdge(w, &edge)
	}
}

// findDecidedWrite reports whether an edge shows that a rival preceded an undecided write, and returns the reply of
// that.
func (p *period) findDecidedWrite(edge *infer.Edge) (reply uint32, isDecided bool) {
	if edge.Confidence == infer.Guess || !isDataEdge(edge) {
		return 0, false
	}
	write := p.owner.history.undecided[p.getFollowedAccess(&edge.To)]
	accesses := write.rivals[p.numbers[edge.From.Process]]
	return write.reply, accesses[0] <= edge.From.Access && edge.From.Access <= accesses[1]
}

// noteGuess takes each edge that the period lists.
func (p *period) noteGuess(w *worker, edge *infer.Edge, flags indexfile.EdgeHeader) {
	if edge.Confidence == infer.Guess && !edge.IsTimeOrdered && !p.isLast && edge.Rule.StartsAtWrite() &&
		flags&indexfile.EdgeBackwardFlag == 0 {
		w.guesses = append(w.guesses,
			indexfile.GuessEnds{From: p.numbers[edge.From.Process], FromAccess: edge.From.Access,
				To: p.numbers[edge.To.Process]})
	}
}

// listWithdrawnGuesses returns those of the writes that the period has decided, with the numbers of the log.
func (p *period) listWithdrawnGuesses() (withdrawn []indexfile.WithdrawnGuess) {
	var decided []followedAccess
	for index := range p.workers {
		decided = append(decided, p.workers[index].decidedWrites...)
	}
	slices.SortFunc(decided, func(first, second followedAccess) int {
		return cmp.Or(cmp.Compare(first.number, second.number), cmp.Compare(first.access, second.access))
	})
	for _, write := range slices.Compact(decided) {
		for _, target := range slices.Sorted(slices.Values(p.owner.history.undecided[write].guessTargets)) {
			ends := indexfile.GuessEnds{From: write.number, FromAccess: write.access, To: target}
			withdrawn = append(withdrawn, indexfile.WithdrawnGuess{GuessEnds: ends, Period: uint32(p.number)})
		}
	}
	return withdrawn
}

// keepUndecided follows the writing of a period other than the last.
func (p *period) keepUndecided() {
	h := &p.owner.history
	if h.undecided == nil {
		h.undecided = map[followedAccess]undecidedWrite{}
	}
	for index := range p.workers {
		for _, write := range p.workers[index].decidedWrites {
			delete(h.undecided, write)
		}
	}
	for index := range p.workers {
		for _, found := range p.workers[index].rivals {
			write, isKnown := h.undecided[found.target]
			if !isKnown {
				write = undecidedWrite{p.number, found.reply, map[uint32][2]uint32{}, nil}
			}
			accesses, access := write.rivals[found.send.number], found.send.access
			write.rivals[found.send.number] = [2]uint32{min(cmp.Or(accesses[0], access), access), max(accesses[1], access)}
			write.reply = max(write.reply, found.reply) // of the requests of a pipeline
			h.undecided[found.target] = write
		}
	}
	for index := range p.workers {
		for _, guess := range p.workers[index].guesses {
			if write, isKnown := h.undecided[followedAccess{guess.From, guess.FromAccess}]; isKnown {
				write.guessTargets = append(write.guessTargets, guess.To)
				h.undecided[followedAccess{guess.From, guess.FromAccess}] = write
			}
		}
	}
	for len(h.undecided) > maxUndecidedCount {
		oldest := p.number
		for _, write := range h.undecided {
			oldest = min(oldest, write.period)
		}
		maps.DeleteFunc(h.undecided, func(_ followedAccess, write undecidedWrite) bool { return write.period == oldest })
	}
}
