package build

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"reprise/internal/analysis/kernel"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/base/snapshot"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// savedState is what a builder needs to continue after a step.
type savedState struct {
	periods     *periodState
	labels      *labelTable
	addresses   *addressTable
	kernelState *kernel.State
	resolver    *traffic.Resolver
	// readers has those of the processes that have a scanner, by number.
	readers map[int]savedReader
}

type savedReader struct {
	point traffic.ResumePoint
	// connections is scanner.connections by traffic.Connection.Number.
	connections map[uint32]*connectionState
}

func (p *PeriodBuilder) newSavedState() *savedState {
	return &savedState{p.periodState, p.scan.labels, p.scan.addresses, p.scan.kernelState, p.scan.resolver, map[int]savedReader{}}
}

func (p *PeriodBuilder) newStateCodec() *snapshot.Codec {
	codec := p.scan.resolver.NewCodec(nil)
	codec.MaxSize = 0
	return codec
}

// SaveState returns nil unless the last call has completed a step.
func (p *PeriodBuilder) SaveState(ctx context.Context) ([]byte, error) {
	if len(p.processes) == 0 || p.isInterrupted {
		return nil, nil
	}
	saved := p.newSavedState()
	points := make([]traffic.ResumePoint, len(p.processes))
	parallel.RunForEach(len(points), func(number int) {
		if s := p.processes[number].scanner; s != nil {
			points[number] = s.decoder.SaveResumePoint(s.reader)
		}
	})
	for number, process := range p.processes {
		if process.scanner == nil {
			continue
		}
		reader := savedReader{points[number], map[uint32]*connectionState{}}
		if reader.point.Position == nil {
			return nil, nil
		}
		for connection, state := range process.scanner.connections {
			reader.connections[getConnectionKey(connection)] = state
		}
		saved.readers[number] = reader
	}
	return p.newStateCodec().EncodeWithSchema(ctx, saved, traffic.HashResumeSchema())
}

// getConnectionKey tells the connections to the file system and to the kernel apart, which both have the number 0.
func getConnectionKey(connection *traffic.Connection) uint32 {
	return cmp.Or(connection.Number, uint32(connection.Channel.ID)|1<<31)
}

// RestoreState gives a new builder a result of SaveState. Its file needs no content. The error is growing.ErrChanged
// if log contradicts what the state has read.
func (p *PeriodBuilder) RestoreState(ctx context.Context, log event.Log, state []byte) error {
	p.scan = p.newScanBuilder()
	saved := p.newSavedState()
	if err := p.newStateCodec().DecodeWithSchema(state, saved, traffic.HashResumeSchema()); err != nil {
		return err
	}
	if err := p.advanceLog(log); err != nil {
		return err
	}
	b := p.scan
	b.processes = p.log.ListProcesses()
	b.source.AddProcesses()
	b.kernelState.BeginStep(kernel.Stage{Processes: b.processes[:len(p.processes)], AddChannelLabel: b.labels.addChannel})
	b.resolver.AttachFamilies(ctx)
	numbers := slices.Collect(maps.Keys(saved.readers))
	return b.runParallel(ctx, len(numbers), func(_ *worker, task int) error {
		return p.restoreScanner(ctx, numbers[task], saved.readers[numbers[task]])
	})
}

func (p *PeriodBuilder) restoreScanner(ctx context.Context, number int, saved savedReader) error {
	process, position := p.processes[number], &access.Position{}
	if err := p.scan.resolver.NewCodec(nil).Decode(saved.point.Position, position); err != nil {
		return err
	}
	start := process.lastResumePoint
	if saved.point.Decoder != nil {
		start = &saved.point
	}
	decoder, err := p.scan.resolver.RestoreDecoder(ctx, number, start, position)
	if err != nil {
		return err
	}
	reader, err := p.scan.source.OpenResumable(ctx, number, position, process.events)
	if err != nil {
		return err
	}
	s := process.scanner
	s.connections = map[*traffic.Connection]*connectionState{}
	for _, connection := range decoder.ListAllConnections() {
		if state := saved.connections[getConnectionKey(connection)]; state != nil {
			state.Connection, s.connections[connection] = connection, state
		}
	}
	p.scan.attachScanner(s, reader, decoder)
	return nil
}
