package build

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/opaque"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/model/access"
)

// This file writes what lets a reader decode only some requests of a run: the key index of a period, and its resume points.

// section describes the requests that a process has emitted since the last period.
type section struct {
	firstAccess, lastAccess uint32
	// footprints has results of indexfile.AppendFootprint, each after its size as a uvarint. Some may be repeated.
	footprints []byte
	// previousSize is that of footprints in the previous section.
	previousSize int
}

// addFootprint takes the worker that has called startSection last for this section.
func (s *section) addFootprint(w *worker, channelID uint64, operation *protocol.Operation) {
	w.footprint = indexfile.AppendFootprint(w.footprint[:0], channelID, operation)
	if w.recentFootprints.addHash(xxhash.Sum64(w.footprint) + w.sectionCount<<8) {
		if s.footprints == nil {
			s.footprints = make([]byte, 0, s.previousSize+s.previousSize/8)
		}
		s.footprints = append(binary.AppendUvarint(s.footprints, uint64(len(w.footprint))), w.footprint...)
	}
}

// startSection precedes the calls of addFootprint for one process.
func (w *worker) startSection(eventCount uint64) {
	const maxEventCount = 256 << 10
	if size := min(eventCount, maxEventCount); w.recentFootprints == nil || size > w.maxSectionSize {
		w.recentFootprints, w.maxSectionSize = newHashCache(2*size), 2*size
	}
	w.sectionCount++
}

func (s *section) addAccesses(first, last uint32) {
	if first != 0 {
		s.firstAccess, s.lastAccess = min(cmp.Or(s.firstAccess, first), first), max(s.lastAccess, last)
	}
}

func (s *section) addRequest(w *worker, request *traffic.Request) {
	s.addAccesses(uint32(request.GetAccess()), uint32(request.GetAccess()))
	channelID := request.Connection.Channel.ID
	for index := range request.Operations {
		s.addFootprint(w, channelID, &request.Operations[index])
	}
	if request.MayWriteAnyKey() {
		s.addFootprint(w, channelID, &request.ListPossibleWrites()[0])
	}
	if len(request.Operations) > 0 && !request.IsOpaque {
		return
	}
	var guessed protocol.Operation
	if !request.IsOpaque || !opaque.GuessCommand(request.Request, &guessed) {
		opaque.GuessRefusedKey(request.Request, nil, &guessed)
	}
	s.addFootprint(w, channelID, &guessed)
	const maxOperandCount = 64
	operands := request.ListUnlistedOperands()
	if len(operands) > maxOperandCount {
		operands = nil
		s.addFootprint(w, channelID, nil)
	}
	for _, operand := range operands {
		s.addFootprint(w, channelID, &protocol.Operation{Kind: protocol.KindRead, Key: []byte(operand)})
	}
}

// listSections sets builder.footprints, and gives each process its indexfile.Section.
func (p *period) listSections() {
	p.footprints = make([][]byte, len(p.numbers))
	for index, number := range p.numbers {
		process, probed := p.getFollowed(index), p.probes[number]
		own, lastRequest := process.section, process.requestCount
		if p.isLast && probed != nil { // a reader closes the decoders, and so gets further requests
			own.footprints, lastRequest = append(append([]byte{}, own.footprints...), probed.section.footprints...),
				math.MaxUint32
			own.addAccesses(probed.section.firstAccess, probed.section.lastAccess)
			own.addAccesses(process.scan.lastAccess, process.scan.lastAccess)
		}
		if own.footprints == nil {
			continue
		}
		p.footprints[index] = own.footprints
		p.metadata.Processes[index].Sections = []indexfile.Section{{LastRequest: lastRequest, FirstAccess: own.firstAccess,
			LastAccess: own.lastAccess}}
	}
}

func (b *builder) writeKeyIndex() (err error) {
	footprints, users := indexfile.EncodeKeyIndex(b.footprints)
	if b.footprints = nil; b.hasKeySummary {
		b.stored.KeySummary = indexfile.SummarizeKeys(footprints)
	}
	if b.stored.Footprints, err = b.file.WriteCompressed(footprints); err != nil {
		return err
	}
	b.stored.Users, err = b.file.WriteCompressed(users)
	return err
}

// savedPosition is the traffic.ResumePoint.Position of a process at the end of a recent period.
type savedPosition struct {
	content      []byte
	enteredCount uint32
}

// saveResumePoints saves the state of each running process that has had an event since its last one.
func (p *period) saveResumePoints() {
	const keptPositionCount = 4
	var mutex sync.Mutex
	p.resumePoints = map[uint32]traffic.ResumePoint{}
	parallel.RunForEach(len(p.numbers), func(index int) {
		process := p.getFollowed(index)
		process.section = section{}
		if !process.hasEnded {
			process.section.previousSize = len(p.footprints[index])
		}
		if process.scanner == nil || process.hasEnded || len(process.marks) == 0 {
			return
		}
		point, enteredCount := process.scanner.decoder.SaveResumePoint(process.scanner.reader), process.scan.lastAccess
		if point.Position == nil {
			return
		}
		if point.Decoder != nil {
			process.lastResumePoint = &point
		}
		process.positions = append(process.positions[max(len(process.positions)+1-keptPositionCount, 0):],
			savedPosition{point.Position, enteredCount})
		p.metadata.Processes[index].ResumePoints = []indexfile.ResumePoint{
			{RequestCount: process.requestCount, EnteredCount: enteredCount, HasDecoder: point.Decoder != nil},
		}
		mutex.Lock()
		defer mutex.Unlock()
		p.resumePoints[uint32(index)] = point
	})
}

// findPosition implements access.PositionFinder.
func (p *PeriodBuilder) findPosition(number int, accessNumber uint64) (*access.Position, uint64) {
	for _, saved := range slices.Backward(p.processes[number].positions) {
		position := &access.Position{}
		if uint64(saved.enteredCount) < accessNumber && p.scan.resolver.NewCodec(nil).Decode(saved.content, position) == nil {
			return position, math.MaxUint64
		}
	}
	return nil, math.MaxUint64
}
