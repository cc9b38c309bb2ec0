package infer

// This file divides a group into the units of the search, and admits them as time passes.

func (o *Orderer) resetSearch() {
	s, g := &o.search, &o.group
	s.sequence, s.order, s.units = s.sequenceBuffer.Resize(len(g.operations))[:0], s.orderBuffer.Resize(len(g.operations))[:0],
		s.unitBuffer.Resize(len(g.operations))[:0]
	s.active, s.runs, s.saved, s.undone, s.refutations = s.active[:0], s.runs[:0], s.saved[:0], s.undone[:0], nil
	s.admittedCount, s.deadline, s.work, s.deepestSize, s.commonCount, s.levelSize, s.failureCount = 0, NoEnd, 0, 0, 0, 0, 0
	s.hasLongUnits, s.shortRunCount = false, 0
	o.resetRegisters()
	o.startPass()
	var last *Operation
	for rank := range g.operations {
		index := g.getIndex(rank)
		operation, position := &g.operations[index], int32(len(s.sequence))
		if g.entries[index].isTaken = false; g.entries[index].isExcluded {
			continue
		}
		s.sequence = append(s.sequence, index)
		if last == nil || operation.Start != last.Start || operation.End != last.End || !isSameConnection(last, operation) ||
			s.isInterleaved && !isSameRequest(last, operation) {
			s.units = append(s.units, unit{first: position, next: position, previous: o.linkUnit(operation), successor: -1})
		}
		added := &s.units[len(s.units)-1]
		added.end, last, s.hasLongUnits = position+1, operation, s.hasLongUnits ||
			position-added.first > maxScanCount && !isSameRequest(last, operation)
	}
}

func isSameConnection(first, second *Operation) bool {
	return isSameRequest(first, second) || first.Process == second.Process && first.Connection != 0 && first.Connection == second.Connection
}

// linkUnit returns the previous unit for the one that operation starts.
func (o *Orderer) linkUnit(operation *Operation) (previous int32) {
	s, state, added := &o.search, &o.processes[operation.Process], int32(len(o.search.units))
	if state.visitEpoch != o.epoch {
		state.visitEpoch, state.openUnits = o.epoch, state.openUnits[:0]
	}
	previous, kept := -1, state.openUnits[:0]
	for _, open := range state.openUnits {
		switch {
		case open.end < operation.Start:
		case open.request == operation.Request || open.connection == operation.Connection && open.connection != 0:
			previous, s.units[open.unit].successor = open.unit, added
		case open.connection != 0 || open.start == operation.Start:
			kept = append(kept, open)
		}
	}
	state.openUnits = append(kept, openUnit{operation.Start, operation.End, added, operation.Request, operation.Connection})
	return previous
}

type openUnit struct {
	start, end          int64
	unit                int32
	request, connection uint32
}

// seemsInterleaved reports whether the search has had to cut many pipelines into short parts.
func (o *Orderer) seemsInterleaved() bool {
	const unitsPerShortRun = 32
	s := &o.search
	return s.shortRunCount >= minRunSize && s.shortRunCount*unitsPerShortRun >= int(s.admittedCount) && len(o.group.estimates) == 0 &&
		!s.hasLongUnits
}

// spreadPipelines reports seemsInterleaved. If so, it spreads the estimated effects of each pipeline over its round trip.
func (o *Orderer) spreadPipelines() bool {
	s, g := &o.search, &o.group
	if !o.seemsInterleaved() {
		return false
	}
	s.isInterleaved, g.estimates = true, make([]int64, len(g.operations))
	for _, pipeline := range s.units {
		indexes := s.sequence[pipeline.first:pipeline.end]
		first := g.operations[indexes[0]].Request
		requestCount := int64(g.operations[indexes[len(indexes)-1]].Request-first) + 1
		for _, index := range indexes {
			operation := &g.operations[index]
			requestNumber := int64(operation.Request-first) + 1
			if g.estimates[index] = operation.estimateEffect(); operation.End != NoEnd && !operation.hasFlag(flagWaits) {
				// The reply follows the last request in a quarter of the time between two requests.
				g.estimates[index] = operation.Start + (operation.End-operation.Start)*4*requestNumber/(4*requestCount+1)
			}
		}
	}
	return true
}

func (s *search) isFinished(unitIndex int32) bool {
	return unitIndex < 0 || s.units[unitIndex].next == s.units[unitIndex].end
}

// getSearchSlack returns the clock error that the search may use.
func (o *Orderer) getSearchSlack() int64 {
	if o.search.level == levelRelaxed {
		return o.slack
	}
	return 0
}

// admitUnits adds the units that started before every active one had ended.
func (o *Orderer) admitUnits() {
	s, slack := &o.search, o.getSearchSlack()
	for ; int(s.admittedCount) < len(s.units); s.admittedCount++ {
		next := &s.units[s.admittedCount]
		if o.group.operations[s.sequence[next.first]].Start > s.deadline+slack {
			return
		}
		if s.isFinished(next.previous) {
			o.activateUnit(s.admittedCount)
		}
	}
}

func (o *Orderer) activateUnit(unitIndex int32) {
	s, g := &o.search, &o.group
	indexes := s.sequence[s.units[unitIndex].first:s.units[unitIndex].end]
	first := &g.operations[indexes[0]]
	added := candidate{first.Start, first.Start, first.End, unitIndex, g.entries[indexes[0]].region}
	if first.End == NoEnd {
		added.end = first.Start
	}
	for position, index := range indexes {
		if len(g.estimates) > 0 {
			added.estimate = max(added.estimate, g.estimates[index])
		} else if position == 0 || isSameRequest(first, &g.operations[index]) {
			added.estimate = max(added.estimate, g.operations[index].estimateEffect())
		}
		if g.operations[index].IsMutation() {
			added.region = regionOfMutation
		} else if position > 0 && added.region != regionOfMutation {
			added.region = regionOfReads
		}
	}
	position := len(s.active)
	for s.active = append(s.active, added); position > 0 && added.isEarlier(&s.active[position-1]); position-- {
		s.active[position] = s.active[position-1]
	}
	s.active[position], s.deadline = added, min(s.deadline, added.end)
}

func (c *candidate) isEarlier(other *candidate) bool {
	return c.estimate < other.estimate || c.estimate == other.estimate && c.unit < other.unit
}
