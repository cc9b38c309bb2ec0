package infer

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/protocol"
)

// The result of an aggregate or a listing is the value of no write. This file orders such a read by what else its reply shows.

const resultBitCount = 31

// SetQueryResult takes a wide read. If it is all that the query did, it puts the hashes of the request and of its reply into Installed.
func (o *Operation) SetQueryResult(query *protocol.Request) {
	if o.Kind == protocol.KindRead && len(query.Operations) == 1 && query.Outcome == protocol.OutcomeAcknowledged {
		const shift = 64 - resultBitCount
		o.Installed = Digest(xxhash.Sum64(query.Send.Bytes)>>shift<<resultBitCount | xxhash.Sum64(query.Reply.Bytes)>>shift)
	}
}

// listOverlapWrites returns an operation of up to two requests that may have written the region between earlier and later.
func (o *Orderer) listOverlapWrites(current *region, earlier, later *Operation, isSelected func(*Operation) bool) (writes []*Operation) {
	for _, setIndex := range current.writtenSets {
		o.hasMutationBetween(&o.group.regionSets[setIndex^1].mutations.direct, earlier, later, func(write *Operation) bool {
			if len(writes) < 2 && isSelected(write) && (len(writes) == 0 || !isSameRequest(writes[0], write)) {
				writes = append(writes, write)
			}
			return len(writes) == 2
		})
	}
	return writes
}

// estimateByResults puts a write between two equal queries whose results differ, if no other write can lie there.
func (o *Orderer) estimateByResults() {
	g := &o.group
	if own := o.findOwnAddress(); len(g.regionSets) == 0 || own == nil || !own.isSQL() {
		return
	}
	estimates := map[requestName]int64{}
	for regionIndex := range g.regions {
		current := &g.regions[regionIndex]
		reads := g.getOperations(current)
		for index := 0; index < len(reads) && reads[0].hasFlag(flagWide); index++ {
			if earlier, later := findPreviousQuery(reads[:index], &reads[index]), &reads[index]; earlier != nil &&
				earlier.Installed != later.Installed {
				if writes := o.listOverlapWrites(current, earlier, later, (*Operation).changesValue); len(writes) == 1 &&
					writes[0].End != NoEnd && !o.hasIndirectRival(current, earlier, later, writes[0]) {
					fitRequestEstimates([]Operation{*earlier, *writes[0], *later}, estimates)
				}
			}
		}
	}
	for index := 0; len(estimates) > 0 && index < len(g.operations); index++ {
		if index == len(g.estimates) {
			g.estimates = append(g.estimates, g.operations[index].estimateEffect())
		}
		if estimate, isMoved := estimates[getRequestName(&g.operations[index])]; isMoved {
			g.estimates[index] = estimate
		}
	}
}

// hasIndirectRival reports whether a cascade or a trigger of another request than write can lie between earlier and later.
func (o *Orderer) hasIndirectRival(current *region, earlier, later, write *Operation) bool {
	return slices.ContainsFunc(current.writtenSets, func(setIndex int32) bool {
		return o.hasMutationBetween(&o.group.regionSets[setIndex^1].mutations.indirect, earlier, later, func(other *Operation) bool {
			return !isSameRequest(other, write)
		})
	})
}

// findPreviousQuery returns the last of reads that has the request of query and precedes it, or nil.
func findPreviousQuery(reads []Operation, query *Operation) *Operation {
	if query.IsMutation() || query.Installed>>resultBitCount == 0 {
		return nil
	}
	for index := len(reads) - 1; index >= max(len(reads)-maxScanCount, 0); index-- {
		if earlier := &reads[index]; earlier.Installed>>resultBitCount == query.Installed>>resultBitCount && isBefore(earlier, query) {
			return earlier
		}
	}
	return nil
}

// fitRequestEstimates is fitEstimates for whole requests. estimates has those that were moved.
func fitRequestEstimates(ordered []Operation, estimates map[requestName]int64) {
	keys, times := make([]sortKey, len(ordered)), make([]int64, len(ordered))
	for index := range ordered {
		estimate, isMoved := estimates[getRequestName(&ordered[index])]
		if keys[index].index, times[index] = int32(index), estimate; !isMoved {
			times[index] = ordered[index].estimateEffect()
		}
	}
	if slices.IsSorted(times) {
		return
	}
	fitEstimates(ordered, keys, times)
	for index := range ordered {
		estimates[getRequestName(&ordered[index])] = times[index]
	}
}

// emitStaleListings links a response to a write below its path that was made within its Age.
func (o *Orderer) emitStaleListings() {
	g := &o.group
	for regionIndex := range int32(len(g.regions)) {
		current := &g.regions[regionIndex]
		for index := current.start; index < current.end && !current.hasMutation; index++ {
			read := &g.operations[index]
			if read.appendedSize == 0 || read.Field != 0 || !read.Observed.isContent() || !o.isCacheable(read) {
				continue
			}
			// The Age may be rounded up. An equal earlier response shows nothing of the write either.
			filled, prefix := *read, o.getFootprint(regionIndex).Key
			filled.Start, filled.Connection, filled.Request = read.End-int64(read.appendedSize-1)*int64(time.Second), 0, 0
			if found := g.responses[getRequestName(read)]; found != nil && found.first != found.read {
				filled.Start = min(filled.Start, max(filled.Start-int64(time.Second), found.first.End))
			}
			filled.End = filled.Start
			prefix, _, _ = bytes.Cut(prefix, []byte("?"))
			for _, write := range o.listOverlapWrites(current, &filled, read, func(write *Operation) bool {
				return isBefore(&filled, write) && isBefore(write, read) && !write.hasFlag(flagUncertain) &&
					bytes.HasPrefix(o.context.getFootprint(write).Key, prefix)
			}) {
				o.addEdge(read, write, grade{RuleStaleRead, Guess, BasisMissedWrite, 0})
			}
		}
	}
}
